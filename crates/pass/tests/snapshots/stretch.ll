; The stream is checked once a stretch, and read ahead to prefetch the gather, which is tested each time.
; holds: farside.steps_inside
; holds: farside.prefetch
; holds: farside.spend

@result = global i64 0

define void @f(ptr %a, ptr %b, i64 %n) {
entry:
  br label %loop
loop: ; plan: trips 100000
  %i = phi i64 [ 0, %entry ], [ %next, %loop ]
  %at = getelementptr i32, ptr %b, i64 %i
  %index = load i32, ptr %at ; plan: stream
  %wide = zext i32 %index to i64
  %place = getelementptr i64, ptr %a, i64 %wide
  %value = load i64, ptr %place ; plan: gather 8
  store i64 %value, ptr @result
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  ret void
}

; ---- Output ----
; Stream [3]
; Gather [6] of [(0, 8)]
; @farside.sections: (2, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (5, 0, 0, 8, 0, 0.000000e+00, 1.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (0, 0, 4, 0, 0, 0) (1, 0, 8, 0, 0, 0)
define void @f(ptr %a, ptr %b, i64 %n) #0 {
choose:
  %0 = alloca [4 x i64], align 8
  %frame = alloca ptr, align 8
  store ptr null, ptr %frame, align 8
  %1 = call i1 @farside.enter(ptr %frame, ptr @farside.nest, i1 false)
  br i1 %1, label %plain1, label %count
count:
  %i = phi i64 [ %next15, %end ], [ %next, %loop ], [ 0, %choose ]
  %2 = load ptr, ptr %frame, align 8
  %3 = getelementptr i8, ptr %2, i64 256
  %4 = call i1 @farside.look_due(ptr %3)
  br i1 %4, label %look, label %stretch, !prof !0
look:
  store ptr %b, ptr %0, align 8
  %5 = getelementptr i8, ptr %0, i64 8
  store i64 %i, ptr %5, align 8
  %6 = getelementptr i8, ptr %0, i64 16
  store ptr %a, ptr %6, align 8
  %7 = getelementptr i8, ptr %0, i64 24
  store i64 %n, ptr %7, align 8
  call void @farside.look_ahead(ptr %3, ptr @farside.route, ptr %0)
  br label %stretch
checked:
  %at = getelementptr i32, ptr %b, i64 %i
  %8 = load ptr, ptr %frame, align 8
  %9 = call ptr @farside.stream(ptr %8, ptr %at)
  %index = load i32, ptr %9, align 1
  %wide = zext i32 %index to i64
  %place = getelementptr i64, ptr %a, i64 %wide
  %10 = load ptr, ptr %frame, align 8
  %11 = getelementptr i8, ptr %10, i64 128
  br label %loop
loop:
  %.025 = phi i64 [ %43, %end21 ], [ %i, %checked ]
  %.024 = phi ptr [ %place13, %end21 ], [ %place, %checked ]
  %.0 = phi ptr [ %47, %end21 ], [ %11, %checked ]
  %12 = call ptr @farside.gather(ptr %.0, ptr %.024, i64 0)
  %value = load i64, ptr %12, align 1
  store i64 %value, ptr @result, align 8
  %next = add i64 %.025, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %count, label %exit
exit:
  call void @farside.leave(ptr %frame)
  ret void
stretch:
  %14 = load ptr, ptr %frame, align 8
  %15 = getelementptr i8, ptr %14, i64 128
  %16 = call i1 @farside.is_open(ptr %15)
  br i1 %16, label %stretch9, label %checked
stretch9:
  %17 = load ptr, ptr %frame, align 8
  %18 = ptrtoint ptr %b to i64
  %19 = mul i64 %18, 1
  %20 = add i64 0, %19
  %21 = mul i64 %i, 4
  %22 = add i64 %20, %21
  %23 = freeze i64 %22
  %24 = inttoptr i64 %23 to ptr
  %25 = call i1 @farside.is_far(ptr %24)
  %26 = call i64 @farside.steps_inside(ptr %17, ptr %24, i64 4)
  %27 = call ptr @farside.buffered(ptr %17, ptr %24)
  %28 = call i64 @farside.less(i64 %26, i64 48)
  %29 = load ptr, ptr %frame, align 8
  %30 = getelementptr i8, ptr %29, i64 256
  %31 = call i64 @farside.credit(ptr %30)
  %32 = mul i64 %i, 1
  %33 = add i64 1, %32
  %34 = freeze i64 %33
  %35 = freeze i64 %n
  %36 = sub i64 %35, %34
  %37 = icmp ult i64 %34, %35
  %38 = select i1 %37, i64 %36, i64 0
  %39 = udiv i64 %38, 1
  %40 = add i64 %39, 1
  %41 = call i64 @farside.least(i64 %28, i64 %31)
  %length = call i64 @farside.least(i64 %41, i64 %40)
  %42 = icmp ne i64 %length, 0
  br i1 %42, label %quick22, label %checked, !prof !1
quick22:
  %done = phi i64 [ %56, %quick20 ], [ 0, %stretch9 ]
  %43 = phi i64 [ %next15, %quick20 ], [ %i, %stretch9 ]
  %44 = mul i64 4, %done
  %45 = getelementptr i8, ptr %27, i64 %44
  %index11 = load i32, ptr %45, align 1
  %wide12 = zext i32 %index11 to i64
  %place13 = getelementptr i64, ptr %a, i64 %wide12
  %46 = load ptr, ptr %frame, align 8
  %47 = getelementptr i8, ptr %46, i64 128
  %48 = select i1 %25, i64 48, i64 0
  %49 = mul i64 4, %48
  %50 = getelementptr i8, ptr %27, i64 %49
  %51 = mul i64 4, %done
  %52 = getelementptr i8, ptr %50, i64 %51
  %53 = load i32, ptr %52, align 1
  %wide17 = zext i32 %53 to i64
  %place18 = getelementptr i64, ptr %a, i64 %wide17
  call void @farside.prefetch(ptr %place18)
  %54 = call i1 @farside.in_view(ptr %47, ptr %place13)
  br i1 %54, label %quick20, label %end21, !prof !2
quick20:
  %55 = freeze ptr %place13
  %value14 = load i64, ptr %55, align 1
  store i64 %value14, ptr @result, align 8
  %next15 = add i64 %43, 1
  %more16 = icmp ult i64 %next15, %n
  %56 = add i64 %done, 1
  %57 = icmp ne i64 %56, %length
  br i1 %57, label %quick22, label %quick
quick:
  br i1 %more16, label %end, label %end19
end:
  %58 = load ptr, ptr %frame, align 8
  %59 = getelementptr i8, ptr %58, i64 256
  call void @farside.spend(ptr %59, i64 %done)
  br label %count
end19:
  %60 = load ptr, ptr %frame, align 8
  %61 = getelementptr i8, ptr %60, i64 256
  call void @farside.spend(ptr %61, i64 %done)
  br label %exit
end21:
  %62 = load ptr, ptr %frame, align 8
  %63 = getelementptr i8, ptr %62, i64 256
  call void @farside.spend(ptr %63, i64 %done)
  br label %loop
}
define internal void @f.scout(ptr %frame, ptr %0) #4 {
entry:
  %scout = getelementptr i8, ptr %frame, i64 256
  %1 = load ptr, ptr %0, align 8
  %2 = getelementptr i8, ptr %0, i64 8
  %3 = load i64, ptr %2, align 8
  %4 = getelementptr i8, ptr %0, i64 16
  %5 = load ptr, ptr %4, align 8
  %6 = getelementptr i8, ptr %0, i64 24
  %7 = load i64, ptr %6, align 8
  %8 = call i64 @farside.scout.first(ptr %scout)
  %9 = call i32 @farside.scout.order(i64 %8)
  br label %next
stop:
  %.04 = phi i32 [ %12, %begin ], [ %.1, %pause ]
  call void @farside.scout.return(ptr %scout, i32 %.04)
  ret void
next:
  %.05 = phi i64 [ %3, %entry ], [ %24, %edge ]
  %.1 = phi i32 [ %9, %entry ], [ %12, %edge ]
  %.0 = phi i64 [ %8, %entry ], [ %11, %edge ]
  %10 = call i1 @farside.scout.may_begin(ptr %scout, i64 %.0)
  br i1 %10, label %begin, label %pause
begin:
  %11 = add i64 %.0, 1
  %12 = call i32 @farside.scout.order(i64 %.0)
  %13 = getelementptr i32, ptr %1, i64 %.05
  %14 = freeze ptr %13
  %15 = call ptr @farside.peek(ptr %frame, ptr %14, i32 %12)
  %16 = icmp eq ptr %15, null
  br i1 %16, label %stop, label %found
pause:
  %17 = freeze i64 %.05
  %18 = getelementptr i8, ptr %0, i64 8
  store i64 %17, ptr %18, align 8
  call void @farside.scout.pause(ptr %scout)
  br label %stop
found:
  %19 = load i32, ptr %15, align 1
  %20 = zext i32 %19 to i64
  %21 = getelementptr i64, ptr %5, i64 %20
  %22 = getelementptr i8, ptr %frame, i64 128
  %23 = freeze ptr %21
  call void @farside.want_gather(ptr %22, ptr %23, i32 %12, i64 0)
  %24 = add i64 %.05, 1
  %25 = icmp ult i64 %24, %7
  %26 = freeze i1 %25
  br i1 %26, label %edge, label %end, !prof !2
end:
  call void @farside.scout.end(ptr %scout, i32 %12)
  br label %edge
edge:
  br label %next
}
