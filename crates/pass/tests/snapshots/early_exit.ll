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
  %frame = alloca ptr, align 8
  store ptr null, ptr %frame, align 8
  %0 = call i1 @farside.enter(ptr %frame, ptr @farside.nest, i1 false)
  br i1 %0, label %plain1, label %loop
loop:
  %i = phi i64 [ %next, %latch ], [ 0, %choose ]
  call void @farside.poll(ptr %frame, ptr @farside.nest)
  %at = getelementptr i64, ptr %a, i64 %i
  %1 = load ptr, ptr %frame, align 8
  %2 = call ptr @farside.stream(ptr %1, ptr %at)
  %value = load i64, ptr %2, align 1
  %zero = icmp eq i64 %value, 0
  br i1 %zero, label %found, label %latch
latch:
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
common.ret:
  ret void
exit:
  call void @farside.leave(ptr %frame)
  br label %common.ret
found:
  %.0 = phi i64 [ %3, %plain1 ], [ %i, %loop ]
  call void @farside.leave(ptr %frame)
  store i64 %.0, ptr %b, align 8
  br label %common.ret
}
