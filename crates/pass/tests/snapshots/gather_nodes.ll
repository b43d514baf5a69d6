; Two nodes of one arena are read through different pointers. They share aligned lines that hold a whole node.
; holds: i64 32, i64 0, i1 true

@result = global i64 0

define void @f(ptr %a, ptr %b, i64 %n) {
entry:
  br label %loop
loop:
  %i = phi i64 [ 0, %entry ], [ %next, %loop ]
  %at = getelementptr ptr, ptr %b, i64 %i
  %node = load ptr, ptr %at ; plan: stream
  %other = load ptr, ptr %node ; plan: gather 8 in nodes
  %value.at = getelementptr i8, ptr %other, i64 16
  %value = load i64, ptr %value.at ; plan: gather 8 in nodes
  store i64 %value, ptr @result
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  ret void
}
