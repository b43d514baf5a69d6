; The load in between could be of the record itself.
; holds: Tile
; lacks: farside.append

define void @f(ptr %a, ptr %b, i64 %n) {
entry:
  br label %loop
loop: ; plan: trips 1000
  %i = phi i64 [ 0, %entry ], [ %next, %loop ]
  %row = getelementptr [32 x i8], ptr %a, i64 %i
  %rest = getelementptr i8, ptr %row, i64 8
  call void @llvm.memset.p0.i64(ptr align 8 %rest, i8 0, i64 24, i1 false) ; plan: tile in rows
  %flag = getelementptr i8, ptr %row, i64 16
  store i8 1, ptr %flag ; plan: tile in rows
  %id.at = getelementptr i64, ptr %b, i64 %i
  %id = load i64, ptr %id.at
  store i64 %id, ptr %row ; plan: tile in rows
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  ret void
}

; ---- Output ----
; Tile [4, 6, 9]
; @farside.sections: (1, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (0, 1, 24, 0, 0, 0, -1) (0, 1, 17, 0, 0, 0, -1)
define void @f(ptr %a, ptr %b, i64 %n) #0 {
choose:
  %frame = alloca ptr, align 8
  store ptr null, ptr %frame, align 8
  %0 = call i1 @farside.enter(ptr %frame, ptr @farside.nest, i1 false)
  br i1 %0, label %plain1, label %head
head:
  %i = phi i64 [ 0, %choose ], [ %next, %loop ], [ %next15, %quick ]
  call void @farside.poll(ptr %frame, ptr @farside.nest)
  %1 = load ptr, ptr %frame, align 8
  %2 = ptrtoint ptr %a to i64
  %3 = mul i64 %2, 1
  %4 = add i64 8, %3
  %5 = mul i64 %i, 32
  %6 = add i64 %4, %5
  %7 = freeze i64 %6
  %8 = inttoptr i64 %7 to ptr
  %9 = call i1 @farside.is_far(ptr %8)
  %10 = call i64 @farside.steps_inside(ptr %1, ptr %8, i64 32)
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
  br i1 %22, label %quick18, label %loop, !prof !0
loop:
  %row = getelementptr [32 x i8], ptr %a, i64 %i
  %rest = getelementptr i8, ptr %row, i64 8
  %23 = load ptr, ptr %frame, align 8
  call void @farside.mapped(ptr %23, ptr %rest, i64 24)
  call void @llvm.memset.p0.i64(ptr align 8 %rest, i8 0, i64 24, i1 false)
  %flag = getelementptr i8, ptr %row, i64 16
  store i8 1, ptr %flag, align 1
  %id.at = getelementptr i64, ptr %b, i64 %i
  %id = load i64, ptr %id.at, align 8
  store i64 %id, ptr %row, align 8
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %head, label %exit
exit:
  call void @farside.leave(ptr %frame)
  ret void
quick18:
  %done = phi i64 [ %26, %quick18 ], [ 0, %head ]
  %25 = phi i64 [ %next15, %quick18 ], [ %i, %head ]
  %row10 = getelementptr [32 x i8], ptr %a, i64 %25
  %rest11 = getelementptr i8, ptr %row10, i64 8
  call void @llvm.memset.p0.i64(ptr align 8 %rest11, i8 0, i64 24, i1 false)
  %flag12 = getelementptr i8, ptr %row10, i64 16
  store i8 1, ptr %flag12, align 1
  %id.at13 = getelementptr i64, ptr %b, i64 %25
  %id14 = load i64, ptr %id.at13, align 8
  store i64 %id14, ptr %row10, align 8
  %next15 = add i64 %25, 1
  %more16 = icmp ult i64 %next15, %n
  %26 = add i64 %done, 1
  %27 = icmp ne i64 %26, %length
  br i1 %27, label %quick18, label %quick
quick:
  br i1 %more16, label %head, label %exit
}
