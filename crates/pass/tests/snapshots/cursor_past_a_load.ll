; A store does not move past a load that might read it.
; lacks: i64 16)

define void @f(ptr %a, ptr %b, i64 %n) {
entry:
  br label %loop
loop:
  %i = phi i64 [ 0, %entry ], [ %next, %loop ]
  %pair = getelementptr [2 x i64], ptr %a, i64 %i
  store i64 %i, ptr %pair ; plan: combining in pairs
  %other.at = getelementptr i64, ptr %b, i64 %i
  %other = load i64, ptr %other.at
  %second = getelementptr i8, ptr %pair, i64 8
  store i64 %other, ptr %second ; plan: combining in pairs
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  ret void
}

; ---- Output ----
; Combining [3, 7]
; @farside.sections: (4, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (0, 1, 8, 0, 0, 0, -1) (1, 0, 8, 0, 0, 0, -1) (0, 1, 8, 0, 0, 0, -1)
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
  %i = phi i64 [ %next, %loop ], [ 0, %choose ]
  %1 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 false)
  %pair = getelementptr [2 x i64], ptr %a, i64 %i
  %2 = load ptr, ptr %frame, align 8
  %3 = call ptr @farside.append(ptr %2, ptr %pair, i64 8)
  store i64 %i, ptr %3, align 1
  %other.at = getelementptr i64, ptr %b, i64 %i
  %4 = load ptr, ptr %frame, align 8
  %5 = getelementptr i8, ptr %4, i64 128
  call void @farside.mapped(ptr %5, ptr %other.at, i64 8)
  %other = load i64, ptr %other.at, align 8
  %second = getelementptr i8, ptr %pair, i64 8
  %6 = load ptr, ptr %frame, align 8
  %7 = getelementptr i8, ptr %6, i64 256
  %8 = call ptr @farside.append(ptr %7, ptr %second, i64 8)
  store i64 %other, ptr %8, align 1
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  call void @farside.leave(ptr %frame, ptr %countdown)
  call void @farside.ran(ptr %done, ptr %allowance, ptr @farside.nest)
  ret void
}
