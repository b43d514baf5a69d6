; A scout calls nothing.
; holds: because Unpredictable
; lacks: look_due

@result = global i64 0
declare i64 @hash(i64)

define void @f(ptr %a, ptr %b, i64 %n) {
entry:
  br label %loop
loop:
  %i = phi i64 [ 0, %entry ], [ %next, %loop ]
  %hash = call i64 @hash(i64 %i) ; plan: often
  %place = getelementptr i64, ptr %a, i64 %hash
  %value = load i64, ptr %place ; plan: gather 8
  store i64 %value, ptr @result
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  ret void
}

; ---- Output ----
; Gather [4] of [(0, 8)] because Unpredictable
; @farside.sections: (5, -1, 0, 8, 0, 0.000000e+00, 1.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (0, 0, 8, 0, 0, 0, -1)
define void @f(ptr %a, ptr %b, i64 %n) #0 {
choose:
  %frame = alloca ptr, align 8
  store ptr null, ptr %frame, align 8
  %0 = call i1 @farside.enter(ptr %frame, ptr @farside.nest, i1 false)
  br i1 %0, label %plain1, label %loop
loop:
  %i = phi i64 [ %next, %loop ], [ 0, %choose ]
  call void @farside.poll(ptr %frame, ptr @farside.nest)
  call void @farside.leave(ptr %frame)
  %hash = call i64 @hash(i64 %i)
  call void @farside.resume(ptr %frame, ptr @farside.nest)
  %place = getelementptr i64, ptr %a, i64 %hash
  %1 = load ptr, ptr %frame, align 8
  %2 = call ptr @farside.gather(ptr %1, ptr %place, i64 0)
  %value = load i64, ptr %2, align 1
  store i64 %value, ptr @result, align 8
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  call void @farside.leave(ptr %frame)
  ret void
}
