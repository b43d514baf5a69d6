; Without a plan, a counted loop only announces its range.
; untuned
; holds: farside.expect
; lacks: farside.enter

define void @f(ptr %a, ptr %b, i64 %n) {
entry:
  br label %loop
loop:
  %i = phi i64 [ 0, %entry ], [ %next, %loop ]
  %at = getelementptr i64, ptr %a, i64 %i
  store i64 %i, ptr %at
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  ret void
}

; ---- Output ----
define void @f(ptr %a, ptr %b, i64 %n) {
entry:
  %0 = sub i64 %n, 0
  %1 = udiv i64 %0, 1
  %2 = ptrtoint ptr %a to i64
  %3 = mul i64 %2, 1
  %4 = add i64 0, %3
  %5 = add i64 %4, 0
  %6 = inttoptr i64 %5 to ptr
  %7 = mul i64 %1, 8
  call void @farside.expect(ptr %6, i64 %7, i32 1)
  br label %loop
loop:
  %i = phi i64 [ 0, %entry ], [ %next, %loop ]
  %at = getelementptr i64, ptr %a, i64 %i
  store i64 %i, ptr %at, align 8
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  ret void
}
