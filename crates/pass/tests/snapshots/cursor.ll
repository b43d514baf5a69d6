; The stores of a pair become one append, in whatever order they come. The counters are guarded, once.
; holds: i64 16, i64 %bin)

define void @f(ptr %a, ptr %b, i64 %n) {
entry:
  br label %loop
loop:
  %i = phi i64 [ 0, %entry ], [ %next, %loop ]
  %bin = and i64 %i, 255
  %counter = getelementptr i64, ptr %b, i64 %bin
  %length = load i64, ptr %counter
  %longer = add i64 %length, 1
  store i64 %longer, ptr %counter
  %pair = getelementptr [2 x i64], ptr %a, i64 %length
  %second = getelementptr i8, ptr %pair, i64 8
  store i64 %i, ptr %second ; plan: cursor 256 in bins
  store i64 %bin, ptr %pair ; plan: cursor 256 in bins
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  ret void
}

; ---- Output ----
; Cursor [9, 10]
; @farside.sections: (8, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (1, 1, 8, 0, 0, 0, -1) (0, 1, 16, 0, 0, 0, -1)
define void @f(ptr %a, ptr %b, i64 %n) #0 {
choose:
  %frame = alloca ptr, align 8
  store ptr null, ptr %frame, align 8
  %0 = call i1 @farside.enter(ptr %frame, ptr @farside.nest, i1 false)
  br i1 %0, label %plain1, label %loop
loop:
  %i = phi i64 [ %next, %loop ], [ 0, %choose ]
  call void @farside.poll(ptr %frame, ptr @farside.nest)
  %bin = and i64 %i, 255
  %counter = getelementptr i64, ptr %b, i64 %bin
  %1 = load ptr, ptr %frame, align 8
  call void @farside.mapped(ptr %1, ptr %counter, i64 8)
  %length = load i64, ptr %counter, align 8
  %longer = add i64 %length, 1
  store i64 %longer, ptr %counter, align 8
  %pair = getelementptr [2 x i64], ptr %a, i64 %length
  %2 = load ptr, ptr %frame, align 8
  %3 = getelementptr i8, ptr %2, i64 128
  %4 = call ptr @farside.deal(ptr %3, ptr %pair, i64 16, i64 %bin)
  %5 = getelementptr i8, ptr %4, i64 8
  store i64 %i, ptr %5, align 1
  store i64 %bin, ptr %4, align 1
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  call void @farside.leave(ptr %frame)
  ret void
}
