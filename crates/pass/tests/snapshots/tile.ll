; Without buffers, a record needs one hint, and nothing else is checked.
; holds: Tile [3, 9]
; lacks: farside.mapped_if

define void @f(ptr %a, ptr %b, i64 %n) {
entry:
  br label %loop
loop: ; plan: trips 1000
  %i = phi i64 [ 0, %entry ], [ %next, %latch ]
  %row = getelementptr [2 x i64], ptr %a, i64 %i
  %key = load i64, ptr %row ; plan: tile in rows
  %limit = load i64, ptr %b
  %small = icmp ult i64 %key, %limit
  br i1 %small, label %update, label %latch
update:
  %field = getelementptr i8, ptr %row, i64 8
  %twice = add i64 %key, %key
  store i64 %twice, ptr %field ; plan: tile in rows
  br label %latch
latch:
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  ret void
}

; ---- Output ----
; Tile [3, 9]
; @farside.sections: (1, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (0, 1, 8, 0, 0, 0, -1) (0, 1, 8, 0, 0, 0, -1)
define void @f(ptr %a, ptr %b, i64 %n) #0 {
choose:
  %frame = alloca ptr, align 8
  store ptr null, ptr %frame, align 8
  %0 = call i1 @farside.enter(ptr %frame, ptr @farside.nest, i1 false)
  br i1 %0, label %plain1, label %head
head:
  %i = phi i64 [ 0, %choose ], [ %next, %latch ], [ %next21, %quick14 ]
  call void @farside.poll(ptr %frame, ptr @farside.nest)
  %1 = load ptr, ptr %frame, align 8
  %2 = ptrtoint ptr %a to i64
  %3 = mul i64 %2, 1
  %4 = add i64 0, %3
  %5 = mul i64 %i, 16
  %6 = add i64 %4, %5
  %7 = freeze i64 %6
  %8 = inttoptr i64 %7 to ptr
  %9 = call i1 @farside.is_far(ptr %8)
  %10 = call i64 @farside.steps_inside(ptr %1, ptr %8, i64 16)
  %11 = call i64 @farside.less(i64 %10, i64 0)
  %12 = mul i64 %i, 1
  %13 = add i64 1, %12
  %14 = freeze i64 %13
  %15 = freeze i64 %n
  %16 = sub i64 %15, %14
  %17 = icmp ult i64 %14, %15
  %18 = select i1 %17, i64 %16, i64 0
  %19 = udiv i64 %18, 1
  %20 = add i64 %19, 1
  %21 = call i64 @farside.least(i64 65536, i64 %11)
  %length = call i64 @farside.least(i64 %21, i64 %20)
  %22 = icmp ne i64 %length, 0
  br i1 %22, label %quick, label %loop, !prof !0
loop:
  %row = getelementptr [2 x i64], ptr %a, i64 %i
  %23 = load ptr, ptr %frame, align 8
  call void @farside.mapped(ptr %23, ptr %row, i64 8)
  %key = load i64, ptr %row, align 8
  %limit = load i64, ptr %b, align 8
  %small = icmp ult i64 %key, %limit
  br i1 %small, label %update, label %latch
update:
  %field = getelementptr i8, ptr %row, i64 8
  %twice = add i64 %key, %key
  store i64 %twice, ptr %field, align 8
  br label %latch
latch:
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %head, label %exit
exit:
  call void @farside.leave(ptr %frame)
  ret void
quick:
  %done = phi i64 [ %26, %quick24 ], [ 0, %head ]
  %25 = phi i64 [ %next21, %quick24 ], [ %i, %head ]
  %row15 = getelementptr [2 x i64], ptr %a, i64 %25
  %key16 = load i64, ptr %row15, align 8
  %limit17 = load i64, ptr %b, align 8
  %small18 = icmp ult i64 %key16, %limit17
  br i1 %small18, label %quick13, label %quick24
quick13:
  %field19 = getelementptr i8, ptr %row15, i64 8
  %twice20 = add i64 %key16, %key16
  store i64 %twice20, ptr %field19, align 8
  br label %quick24
quick24:
  %next21 = add i64 %25, 1
  %more22 = icmp ult i64 %next21, %n
  %26 = add i64 %done, 1
  %27 = icmp ne i64 %26, %length
  br i1 %27, label %quick, label %quick14
quick14:
  br i1 %more22, label %head, label %exit
}
