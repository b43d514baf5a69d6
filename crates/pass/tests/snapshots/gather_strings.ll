; Each row's string is compared with a pattern. The scout asks for all its lines, and the call gets a copy.
; holds: @farside.range
; holds: @farside.want_list

@matches = global i32 0

declare i32 @bcmp(ptr, ptr, i64) nounwind willreturn memory(argmem: read)

define void @f(ptr %rows, i64 %n) {
entry:
  %pattern = alloca [64 x i8]
  br label %loop
loop:
  %i = phi i64 [ 0, %entry ], [ %next, %loop ]
  %at = getelementptr [2 x i64], ptr %rows, i64 %i
  %string = load ptr, ptr %at ; plan: stream in rows
  %length.at = getelementptr i8, ptr %at, i64 8
  %length = load i64, ptr %length.at ; plan: stream in rows
  %differs = tail call i32 @bcmp(ptr %string, ptr %pattern, i64 %length) ; plan: gather 16 in strings
  store i32 %differs, ptr @matches
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  ret void
}
