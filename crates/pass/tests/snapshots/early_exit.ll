; Every exit leaves the frame, and gets its value from whichever version ran.
; holds: found:
; holds: farside.leave

define void @f(ptr %a, ptr %b, i64 %n) {
entry:
  br label %loop
loop:
  %i = phi i64 [ 0, %entry ], [ %next, %latch ]
  %at = getelementptr i64, ptr %a, i64 %i
  %value = load i64, ptr %at ; plan: stream
  %zero = icmp eq i64 %value, 0
  br i1 %zero, label %found, label %latch
latch:
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  ret void
found:
  store i64 %i, ptr %b
  ret void
}

; ---- Output ----
; Stream [3]
; @farside.sections: (2, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (0, 0, 8, 0, 0, 0, -1)
define void @f(ptr %a, ptr %b, i64 %n) #0 {
choose:
  %allowance = alloca i64, align 8
  store i64 65536, ptr %allowance, align 8
  %countdown = alloca i64, align 8
  store i64 0, ptr %countdown, align 8
  %done = alloca i64, align 8
  store i64 0, ptr %done, align 8
  %frame = alloca ptr, align 8
  store ptr null, ptr %frame, align 8
  %0 = call i1 @farside.enter(ptr %frame, ptr %countdown, ptr %done, ptr %allowance, ptr @farside.nest, i1 false)
  br i1 %0, label %plain1, label %loop
loop:
  %i = phi i64 [ %next, %latch ], [ 0, %choose ]
  %1 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 false)
  %at = getelementptr i64, ptr %a, i64 %i
  %2 = load ptr, ptr %frame, align 8
  %3 = call ptr @farside.stream(ptr %2, ptr %at)
  %value = load i64, ptr %3, align 1
  %zero = icmp eq i64 %value, 0
  br i1 %zero, label %found, label %latch
latch:
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
common.ret:
  ret void
exit:
  call void @farside.leave(ptr %frame, ptr %countdown)
  call void @farside.ran(ptr %done, ptr %allowance, ptr @farside.nest)
  br label %common.ret
found:
  %.0 = phi i64 [ %4, %plain1 ], [ %i, %loop ]
  call void @farside.leave(ptr %frame, ptr %countdown)
  call void @farside.ran(ptr %done, ptr %allowance, ptr @farside.nest)
  store i64 %.0, ptr %b, align 8
  br label %common.ret
}
