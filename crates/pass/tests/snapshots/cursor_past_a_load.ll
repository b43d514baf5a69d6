; A store does not move past a load that might read it.
; lacks: i64 16)

define void @f(ptr %a, ptr %b, i64 %n) {
entry:
  br label %loop
loop:
  %i = phi i64 [ 0, %entry ], [ %next, %loop ]
  %pair = getelementptr [2 x i64], ptr %a, i64 %i
  store i64 %i, ptr %pair ; plan: cursor in pairs
  %other.at = getelementptr i64, ptr %b, i64 %i
  %other = load i64, ptr %other.at
  %second = getelementptr i8, ptr %pair, i64 8
  store i64 %other, ptr %second ; plan: cursor in pairs
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  ret void
}

; ---- Output ----
; Cursor [3, 7]
; @farside.sections: (4, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (0, 1, 8, 0, 0, 0, -1) (1, 0, 8, 0, 0, 0, -1) (0, 1, 8, 0, 0, 0, -1)
define void @f(ptr %a, ptr %b, i64 %n) #0 {
choose:
  %frame = alloca ptr, align 8
  store ptr null, ptr %frame, align 8
  %0 = call i1 @farside.enter(ptr %frame, ptr @farside.nest, i1 false)
  br i1 %0, label %plain1, label %loop
loop:
  %i = phi i64 [ %next, %loop ], [ 0, %choose ]
  call void @farside.poll(ptr %frame, ptr @farside.nest)
  %pair = getelementptr [2 x i64], ptr %a, i64 %i
  %1 = load ptr, ptr %frame, align 8
  %2 = call ptr @farside.append(ptr %1, ptr %pair, i64 8)
  store i64 %i, ptr %2, align 1
  %other.at = getelementptr i64, ptr %b, i64 %i
  %3 = load ptr, ptr %frame, align 8
  %4 = getelementptr i8, ptr %3, i64 128
  call void @farside.mapped(ptr %4, ptr %other.at, i64 8)
  %other = load i64, ptr %other.at, align 8
  %second = getelementptr i8, ptr %pair, i64 8
  %5 = load ptr, ptr %frame, align 8
  %6 = getelementptr i8, ptr %5, i64 256
  %7 = call ptr @farside.append(ptr %6, ptr %second, i64 8)
  store i64 %other, ptr %7, align 1
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  call void @farside.leave(ptr %frame)
  ret void
}
