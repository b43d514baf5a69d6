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
; @farside.accesses: (0, 0, 4, 0, 0, 0, -1) (1, 0, 8, 0, 0, 0, -1)
define void @f(ptr %a, ptr %b, i64 %n) #0 {
choose:
  %0 = alloca [4 x i64], align 8
  %1 = alloca [8 x i64], align 8
  %frame = alloca ptr, align 8
  store ptr null, ptr %frame, align 8
  %2 = call i1 @farside.enter(ptr %frame, ptr @farside.nest, i1 false)
  br i1 %2, label %plain1, label %count
count:
  %i = phi i64 [ %next15, %end ], [ %next, %loop ], [ 0, %choose ]
  %3 = load ptr, ptr %frame, align 8
  %4 = getelementptr i8, ptr %3, i64 256
  %5 = call i1 @farside.look_due(ptr %4)
  br i1 %5, label %look, label %head, !prof !0
look:
  store ptr %b, ptr %0, align 8
  %6 = getelementptr i8, ptr %0, i64 8
  store i64 %i, ptr %6, align 8
  %7 = getelementptr i8, ptr %0, i64 16
  store ptr %a, ptr %7, align 8
  %8 = getelementptr i8, ptr %0, i64 24
  store i64 %n, ptr %8, align 8
  call void @farside.look_ahead(ptr %4, ptr @farside.route, ptr %0)
  br label %head
head:
  call void @farside.poll(ptr %frame, ptr @farside.nest)
  %9 = load ptr, ptr %frame, align 8
  %10 = getelementptr i8, ptr %9, i64 128
  %11 = call i1 @farside.is_open(ptr %10)
  br i1 %11, label %stretch9, label %checked
checked:
  %at = getelementptr i32, ptr %b, i64 %i
  %12 = load ptr, ptr %frame, align 8
  %13 = call ptr @farside.stream(ptr %12, ptr %at)
  %index = load i32, ptr %13, align 1
  %wide = zext i32 %index to i64
  %place = getelementptr i64, ptr %a, i64 %wide
  %14 = load ptr, ptr %frame, align 8
  %15 = getelementptr i8, ptr %14, i64 128
  br label %loop
loop:
  %.025 = phi i64 [ %69, %end21 ], [ %i, %checked ]
  %.024 = phi ptr [ %place13, %end21 ], [ %place, %checked ]
  %.0 = phi ptr [ %73, %end21 ], [ %15, %checked ]
  %16 = call ptr @farside.gather(ptr %.0, ptr %.024, i64 0)
  %value = load i64, ptr %16, align 1
  store i64 %value, ptr @result, align 8
  %next = add i64 %.025, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %count, label %exit
exit:
  call void @farside.leave(ptr %frame)
  ret void
stretch9:
  %18 = load ptr, ptr %frame, align 8
  %19 = ptrtoint ptr %b to i64
  %20 = mul i64 %19, 1
  %21 = add i64 0, %20
  %22 = mul i64 %i, 4
  %23 = add i64 %21, %22
  %24 = freeze i64 %23
  %25 = inttoptr i64 %24 to ptr
  %26 = call i1 @farside.is_far(ptr %25)
  %27 = call i64 @farside.steps_inside(ptr %18, ptr %25, i64 4)
  %28 = call ptr @farside.buffered(ptr %18, ptr %25)
  %29 = call i64 @farside.less(i64 %27, i64 48)
  %30 = load ptr, ptr %frame, align 8
  %31 = getelementptr i8, ptr %30, i64 256
  %32 = call i64 @farside.credit(ptr %31)
  %33 = mul i64 %i, 1
  %34 = add i64 1, %33
  %35 = freeze i64 %34
  %36 = freeze i64 %n
  %37 = sub i64 %36, %35
  %38 = icmp ult i64 %35, %36
  %39 = select i1 %38, i64 %37, i64 0
  %40 = udiv i64 %39, 1
  %41 = add i64 %40, 1
  %42 = call i64 @farside.least(i64 65536, i64 %29)
  %43 = call i64 @farside.least(i64 %42, i64 %32)
  %length = call i64 @farside.least(i64 %43, i64 %41)
  %44 = load ptr, ptr %frame, align 8
  %45 = getelementptr i8, ptr %44, i64 128
  %46 = load i64, ptr %45, align 8
  store i64 %46, ptr %1, align 8
  %47 = getelementptr i8, ptr %45, i64 8
  %48 = load i64, ptr %47, align 8
  %49 = getelementptr i8, ptr %1, i64 8
  store i64 %48, ptr %49, align 8
  %50 = getelementptr i8, ptr %45, i64 16
  %51 = load i64, ptr %50, align 8
  %52 = getelementptr i8, ptr %1, i64 16
  store i64 %51, ptr %52, align 8
  %53 = getelementptr i8, ptr %45, i64 24
  %54 = load i64, ptr %53, align 8
  %55 = getelementptr i8, ptr %1, i64 24
  store i64 %54, ptr %55, align 8
  %56 = getelementptr i8, ptr %45, i64 32
  %57 = load i64, ptr %56, align 8
  %58 = getelementptr i8, ptr %1, i64 32
  store i64 %57, ptr %58, align 8
  %59 = getelementptr i8, ptr %45, i64 40
  %60 = load i64, ptr %59, align 8
  %61 = getelementptr i8, ptr %1, i64 40
  store i64 %60, ptr %61, align 8
  %62 = getelementptr i8, ptr %45, i64 48
  %63 = load i64, ptr %62, align 8
  %64 = getelementptr i8, ptr %1, i64 48
  store i64 %63, ptr %64, align 8
  %65 = getelementptr i8, ptr %45, i64 56
  %66 = load i64, ptr %65, align 8
  %67 = getelementptr i8, ptr %1, i64 56
  store i64 %66, ptr %67, align 8
  %68 = icmp ne i64 %length, 0
  br i1 %68, label %quick22, label %checked, !prof !1
quick22:
  %done = phi i64 [ %82, %quick20 ], [ 0, %stretch9 ]
  %69 = phi i64 [ %next15, %quick20 ], [ %i, %stretch9 ]
  %70 = mul i64 4, %done
  %71 = getelementptr i8, ptr %28, i64 %70
  %index11 = load i32, ptr %71, align 1
  %wide12 = zext i32 %index11 to i64
  %place13 = getelementptr i64, ptr %a, i64 %wide12
  %72 = load ptr, ptr %frame, align 8
  %73 = getelementptr i8, ptr %72, i64 128
  %74 = select i1 %26, i64 48, i64 0
  %75 = mul i64 4, %74
  %76 = getelementptr i8, ptr %28, i64 %75
  %77 = mul i64 4, %done
  %78 = getelementptr i8, ptr %76, i64 %77
  %79 = load i32, ptr %78, align 1
  %wide17 = zext i32 %79 to i64
  %place18 = getelementptr i64, ptr %a, i64 %wide17
  call void @farside.prefetch(ptr %place18)
  %80 = call i1 @farside.in_view(ptr %1, ptr %place13)
  br i1 %80, label %quick20, label %end21, !prof !2
quick20:
  %81 = freeze ptr %place13
  %value14 = load i64, ptr %81, align 1
  store i64 %value14, ptr @result, align 8
  %next15 = add i64 %69, 1
  %more16 = icmp ult i64 %next15, %n
  %82 = add i64 %done, 1
  %83 = icmp ne i64 %82, %length
  br i1 %83, label %quick22, label %quick
quick:
  br i1 %more16, label %end, label %end19
end:
  %84 = load ptr, ptr %frame, align 8
  %85 = getelementptr i8, ptr %84, i64 256
  call void @farside.spend(ptr %85, i64 %done)
  br label %count
end19:
  %86 = load ptr, ptr %frame, align 8
  %87 = getelementptr i8, ptr %86, i64 256
  call void @farside.spend(ptr %87, i64 %done)
  br label %exit
end21:
  %88 = load ptr, ptr %frame, align 8
  %89 = getelementptr i8, ptr %88, i64 256
  call void @farside.spend(ptr %89, i64 %done)
  br label %loop
}
define internal void @f.scout(ptr %frame, ptr %0) #8 {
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
