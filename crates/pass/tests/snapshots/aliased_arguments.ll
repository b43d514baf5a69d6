; Any pointer might point into the buffered array, so each is guarded; a fixed one only if it is far at all.
; holds: farside.mapped_if
; holds: farside.mapped(
; lacks: readonly

define void @f(ptr %a, ptr readonly %b, ptr %c, i64 %n) {
entry:
  br label %loop
loop:
  %i = phi i64 [ 0, %entry ], [ %next, %loop ]
  %step = load i64, ptr %c
  %from = getelementptr i64, ptr %b, i64 %i
  %old = load i64, ptr %from
  %new = add i64 %old, %step
  %to = getelementptr i64, ptr %a, i64 %i
  store i64 %new, ptr %to ; plan: combining
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  ret void
}

; ---- Output ----
; Combining [7]
; @farside.sections: (4, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (1, 0, 8, 0, 0, 0, -1) (1, 0, 8, 0, 0, 0, -1) (0, 1, 8, 0, 0, 0, -1)
define void @f(ptr %a, ptr %b, ptr %c, i64 %n) #0 {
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
  br i1 %0, label %plain1, label %entry
entry:
  %1 = call i1 @farside.is_far(ptr %c)
  br label %loop
loop:
  %i = phi i64 [ 0, %entry ], [ %next, %loop ]
  %2 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 false)
  %3 = load ptr, ptr %frame, align 8
  call void @farside.mapped_if(ptr %3, ptr %c, i64 8, i1 %1)
  %step = load i64, ptr %c, align 8
  %from = getelementptr i64, ptr %b, i64 %i
  %4 = load ptr, ptr %frame, align 8
  %5 = getelementptr i8, ptr %4, i64 128
  call void @farside.mapped(ptr %5, ptr %from, i64 8)
  %old = load i64, ptr %from, align 8
  %new = add i64 %old, %step
  %to = getelementptr i64, ptr %a, i64 %i
  %6 = load ptr, ptr %frame, align 8
  %7 = getelementptr i8, ptr %6, i64 256
  %8 = call ptr @farside.append(ptr %7, ptr %to, i64 8)
  store i64 %new, ptr %8, align 1
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  call void @farside.leave(ptr %frame, ptr %countdown)
  call void @farside.ran(ptr %done, ptr %allowance, ptr @farside.nest)
  ret void
}
