; The input's base is reloaded, so the stretch tests that it is the same. Appends to many cursors are tested too.
; holds: farside.steps_inside
; holds: farside.append_next

define void @f(ptr %input, ptr %out, ptr %ends, i64 %n) {
entry:
  br label %loop
loop: ; plan: trips 100000
  %i = phi i64 [ 0, %entry ], [ %next, %loop ]
  %base = load ptr, ptr %input
  %at = getelementptr i64, ptr %base, i64 %i
  %value = load i64, ptr %at ; plan: stream
  %bin = and i64 %value, 255
  %counter = getelementptr i64, ptr %ends, i64 %bin
  %end = load i64, ptr %counter
  %longer = add i64 %end, 1
  store i64 %longer, ptr %counter
  %place = getelementptr i64, ptr %out, i64 %end
  store i64 %value, ptr %place ; plan: cursor 256
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  ret void
}
