; The stream is checked once a strip, and read ahead to prefetch the gather, which is tested each time.
; holds: farside.steps_inside
; holds: farside.prefetch
; holds: farside.count_iterations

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
before:
  %0 = alloca [4 x i64], align 8
  %1 = alloca [8 x i64], align 8
  %allowance = alloca i64, align 8
  store i64 65536, ptr %allowance, align 8
  %countdown = alloca i64, align 8
  store i64 0, ptr %countdown, align 8
  %done = alloca i64, align 8
  store i64 0, ptr %done, align 8
  %frame = alloca ptr, align 8
  store ptr null, ptr %frame, align 8
  br label %choose
choose:
  %2 = phi i64 [ 0, %before ], [ %16, %switch ], [ %i, %switch25 ]
  %3 = call i1 @farside.enter(ptr %frame, ptr %countdown, ptr %done, ptr %allowance, ptr @farside.nest, i1 false)
  br i1 %3, label %switch, label %switch25
switch25:
  %i = phi i64 [ %next16, %end ], [ %next, %loop ], [ %2, %choose ]
  %4 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 true)
  br i1 %4, label %choose, label %count, !prof !0
count:
  %5 = load ptr, ptr %frame, align 8
  %6 = getelementptr i8, ptr %5, i64 256
  %7 = call i1 @farside.look_due(ptr %6)
  br i1 %7, label %look, label %strip, !prof !0
look:
  store ptr %b, ptr %0, align 8
  %8 = getelementptr i8, ptr %0, i64 8
  store i64 %i, ptr %8, align 8
  %9 = getelementptr i8, ptr %0, i64 16
  store ptr %a, ptr %9, align 8
  %10 = getelementptr i8, ptr %0, i64 24
  store i64 %n, ptr %10, align 8
  call void @farside.note_strips_prefetch(ptr %6)
  call void @farside.look_ahead(ptr %6, ptr @farside.slice, ptr %0)
  br label %strip
checked:
  %at = getelementptr i32, ptr %b, i64 %i
  %11 = load ptr, ptr %frame, align 8
  %12 = call ptr @farside.stream(ptr %11, ptr %at)
  %index = load i32, ptr %12, align 1
  %wide = zext i32 %index to i64
  %place = getelementptr i64, ptr %a, i64 %wide
  %13 = load ptr, ptr %frame, align 8
  %14 = getelementptr i8, ptr %13, i64 128
  br label %loop
loop:
  %.027 = phi i64 [ %80, %end22 ], [ %i, %checked ]
  %.026 = phi ptr [ %place14, %end22 ], [ %place, %checked ]
  %.0 = phi ptr [ %84, %end22 ], [ %14, %checked ]
  %15 = call ptr @farside.gather(ptr %.0, ptr %.026, i64 0)
  %value = load i64, ptr %15, align 1
  store i64 %value, ptr @result, align 8
  %next = add i64 %.027, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %switch25, label %exit
exit:
  call void @farside.leave(ptr %frame, ptr %countdown)
  call void @farside.ran(ptr %done, ptr %allowance, ptr @farside.nest)
  ret void
switch:
  %16 = phi i64 [ %next7, %plain1 ], [ %2, %choose ]
  %17 = load i64, ptr %done, align 8
  %18 = load i64, ptr %allowance, align 8
  %19 = icmp uge i64 %17, %18
  br i1 %19, label %choose, label %plain1, !prof !0
strip:
  %22 = load ptr, ptr %frame, align 8
  %23 = getelementptr i8, ptr %22, i64 128
  %24 = call i1 @farside.is_open(ptr %23)
  br i1 %24, label %strip9, label %checked
strip9:
  %25 = load ptr, ptr %frame, align 8
  %26 = ptrtoint ptr %b to i64
  %27 = mul i64 %26, 1
  %28 = add i64 0, %27
  %29 = mul i64 %i, 4
  %30 = add i64 %28, %29
  %31 = freeze i64 %30
  %32 = inttoptr i64 %31 to ptr
  %33 = call i64 @farside.steps_inside(ptr %25, ptr %32, i64 4)
  %34 = call ptr @farside.buffered(ptr %25, ptr %32)
  %35 = icmp ne ptr %34, %32
  %36 = call i64 @farside.reach(ptr %25, i64 4, i1 %35)
  %37 = call i64 @farside.least(i64 273, i64 %36)
  %38 = call i64 @farside.greatest(i64 %37, i64 48)
  %39 = call i64 @farside.less(i64 %33, i64 %38)
  %40 = load ptr, ptr %frame, align 8
  %41 = getelementptr i8, ptr %40, i64 256
  %42 = call i64 @farside.iterations_left(ptr %41)
  %43 = call i64 @farside.iterations_left(ptr %countdown)
  %44 = mul i64 %i, 1
  %45 = add i64 1, %44
  %46 = freeze i64 %45
  %47 = freeze i64 %n
  %48 = sub i64 %47, %46
  %49 = icmp ult i64 %46, %47
  %50 = select i1 %49, i64 %48, i64 0
  %51 = udiv i64 %50, 1
  %52 = add i64 %51, 1
  %53 = call i64 @farside.least(i64 %39, i64 %42)
  %54 = call i64 @farside.least(i64 %53, i64 %43)
  %length = call i64 @farside.least(i64 %54, i64 %52)
  %55 = load ptr, ptr %frame, align 8
  %56 = getelementptr i8, ptr %55, i64 128
  %57 = load i64, ptr %56, align 8
  store i64 %57, ptr %1, align 8
  %58 = getelementptr i8, ptr %56, i64 8
  %59 = load i64, ptr %58, align 8
  %60 = getelementptr i8, ptr %1, i64 8
  store i64 %59, ptr %60, align 8
  %61 = getelementptr i8, ptr %56, i64 16
  %62 = load i64, ptr %61, align 8
  %63 = getelementptr i8, ptr %1, i64 16
  store i64 %62, ptr %63, align 8
  %64 = getelementptr i8, ptr %56, i64 24
  %65 = load i64, ptr %64, align 8
  %66 = getelementptr i8, ptr %1, i64 24
  store i64 %65, ptr %66, align 8
  %67 = getelementptr i8, ptr %56, i64 32
  %68 = load i64, ptr %67, align 8
  %69 = getelementptr i8, ptr %1, i64 32
  store i64 %68, ptr %69, align 8
  %70 = getelementptr i8, ptr %56, i64 40
  %71 = load i64, ptr %70, align 8
  %72 = getelementptr i8, ptr %1, i64 40
  store i64 %71, ptr %72, align 8
  %73 = getelementptr i8, ptr %56, i64 48
  %74 = load i64, ptr %73, align 8
  %75 = getelementptr i8, ptr %1, i64 48
  store i64 %74, ptr %75, align 8
  %76 = getelementptr i8, ptr %56, i64 56
  %77 = load i64, ptr %76, align 8
  %78 = getelementptr i8, ptr %1, i64 56
  store i64 %77, ptr %78, align 8
  %79 = icmp ne i64 %length, 0
  br i1 %79, label %quick23, label %checked, !prof !1
quick23:
  %done10 = phi i64 [ %93, %quick21 ], [ 0, %strip9 ]
  %80 = phi i64 [ %next16, %quick21 ], [ %i, %strip9 ]
  %81 = mul i64 4, %done10
  %82 = getelementptr i8, ptr %34, i64 %81
  %index12 = load i32, ptr %82, align 1
  %wide13 = zext i32 %index12 to i64
  %place14 = getelementptr i64, ptr %a, i64 %wide13
  %83 = load ptr, ptr %frame, align 8
  %84 = getelementptr i8, ptr %83, i64 128
  %85 = mul i64 4, %done10
  %86 = getelementptr i8, ptr %34, i64 %85
  %87 = mul i64 4, %38
  %88 = getelementptr i8, ptr %86, i64 %87
  %89 = call ptr @farside.readable_ahead(ptr %86, ptr %88, i64 4, i1 %35)
  %90 = load i32, ptr %89, align 1
  %wide18 = zext i32 %90 to i64
  %place19 = getelementptr i64, ptr %a, i64 %wide18
  call void @farside.prefetch(ptr %place19)
  %91 = call i1 @farside.in_view(ptr %1, ptr %place14)
  br i1 %91, label %quick21, label %end22, !prof !2
quick21:
  %92 = freeze ptr %place14
  %value15 = load i64, ptr %92, align 1
  store i64 %value15, ptr @result, align 8
  %next16 = add i64 %80, 1
  %more17 = icmp ult i64 %next16, %n
  %93 = add i64 %done10, 1
  %94 = icmp ne i64 %93, %length
  br i1 %94, label %quick23, label %quick
quick:
  br i1 %more17, label %end, label %end20
end:
  %95 = load ptr, ptr %frame, align 8
  %96 = getelementptr i8, ptr %95, i64 256
  call void @farside.count_iterations(ptr %96, i64 %done10)
  call void @farside.count_iterations(ptr %countdown, i64 %done10)
  br label %switch25
end20:
  %97 = load ptr, ptr %frame, align 8
  %98 = getelementptr i8, ptr %97, i64 256
  call void @farside.count_iterations(ptr %98, i64 %done10)
  call void @farside.count_iterations(ptr %countdown, i64 %done10)
  br label %exit
end22:
  %99 = load ptr, ptr %frame, align 8
  %100 = getelementptr i8, ptr %99, i64 256
  call void @farside.count_iterations(ptr %100, i64 %done10)
  call void @farside.count_iterations(ptr %countdown, i64 %done10)
  br label %loop
}
define internal void @f.runahead(ptr %frame, ptr %0) #8 {
entry:
  %runahead = getelementptr i8, ptr %frame, i64 256
  %1 = load ptr, ptr %0, align 8
  %2 = getelementptr i8, ptr %0, i64 8
  %3 = load i64, ptr %2, align 8
  %4 = getelementptr i8, ptr %0, i64 16
  %5 = load ptr, ptr %4, align 8
  %6 = getelementptr i8, ptr %0, i64 24
  %7 = load i64, ptr %6, align 8
  %8 = call i64 @farside.runahead.first(ptr %runahead)
  %9 = call i32 @farside.runahead.order(i64 %8)
  br label %next
stop:
  %.04 = phi i32 [ %12, %begin ], [ %.1, %pause ]
  call void @farside.runahead.return(ptr %runahead, i32 %.04)
  ret void
next:
  %.05 = phi i64 [ %3, %entry ], [ %24, %edge ]
  %.1 = phi i32 [ %9, %entry ], [ %12, %edge ]
  %.0 = phi i64 [ %8, %entry ], [ %11, %edge ]
  %10 = call i1 @farside.runahead.may_begin(ptr %runahead, i64 %.0)
  br i1 %10, label %begin, label %pause
begin:
  %11 = add i64 %.0, 1
  %12 = call i32 @farside.runahead.order(i64 %.0)
  %13 = getelementptr i32, ptr %1, i64 %.05
  %14 = freeze ptr %13
  %15 = call ptr @farside.load_ahead(ptr %frame, ptr %14, i32 %12)
  %16 = icmp eq ptr %15, null
  br i1 %16, label %stop, label %found
pause:
  %17 = freeze i64 %.05
  %18 = getelementptr i8, ptr %0, i64 8
  store i64 %17, ptr %18, align 8
  call void @farside.runahead.pause(ptr %runahead)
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
  call void @farside.runahead.end(ptr %runahead, i32 %12)
  br label %edge
edge:
  br label %next
}
