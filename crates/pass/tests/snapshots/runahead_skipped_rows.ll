; Some vertices are skipped, so the runahead slice replays the loop over them, and knows where that ends.
; holds: farside.runahead.end
; holds: farside.runahead.fuel

@result = global i32 0

define void @f(ptr %a, ptr %b, ptr %offsets, ptr %flags, i64 %n) {
entry:
  br label %loop
loop:
  %i = phi i64 [ 0, %entry ], [ %next, %latch ]
  %first.at = getelementptr i64, ptr %offsets, i64 %i
  %first = load i64, ptr %first.at ; plan: stream in offsets
  %last.at = getelementptr i8, ptr %first.at, i64 8
  %last = load i64, ptr %last.at ; plan: stream in offsets
  %flag.at = getelementptr i8, ptr %flags, i64 %i
  %flag = load i8, ptr %flag.at ; plan: stream in flags
  %is_done = icmp eq i8 %flag, 0
  br i1 %is_done, label %latch, label %active
active:
  br label %edges
edges: ; plan: trips 16
  %e = phi i64 [ %first, %active ], [ %e.next, %edges ]
  %at = getelementptr i32, ptr %b, i64 %e
  %index = load i32, ptr %at ; plan: stream
  %wide = zext i32 %index to i64
  %share.at = getelementptr i32, ptr %a, i64 %wide
  %share = load i32, ptr %share.at ; plan: gather 4
  store i32 %share, ptr @result
  %e.next = add i64 %e, 1
  %more.edges = icmp ult i64 %e.next, %last
  br i1 %more.edges, label %edges, label %latch
latch:
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  ret void
}

; ---- Output ----
; Stream [3, 5]
; Stream [7]
; Stream [13]
; Gather [16] of [(0, 4)]
; @farside.sections: (2, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (2, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (2, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (5, 0, 0, 4, 0, 0.000000e+00, 1.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (0, 0, 16, 0, 0, 0, -1) (1, 0, 1, 0, 0, 0, -1) (2, 0, 4, 0, 0, 0, -1) (3, 0, 4, 0, 0, 0, -1)
define void @f(ptr %a, ptr %b, ptr %offsets, ptr %flags, i64 %n) #0 {
before:
  %0 = alloca [4 x i64], align 8
  %1 = alloca [6 x i64], align 8
  %2 = alloca [8 x i64], align 8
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
  %3 = phi i64 [ 0, %before ], [ %38, %switch ], [ %i, %switch37 ]
  %4 = call i1 @farside.enter(ptr %frame, ptr %countdown, ptr %done, ptr %allowance, ptr @farside.nest, i1 false)
  br i1 %4, label %switch, label %switch37
switch37:
  %i = phi i64 [ %next, %latch ], [ %3, %choose ]
  %5 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 true)
  br i1 %5, label %choose, label %count, !prof !0
count:
  %6 = load ptr, ptr %frame, align 8
  %7 = getelementptr i8, ptr %6, i64 512
  %8 = call i1 @farside.look_due(ptr %7)
  br i1 %8, label %look, label %loop, !prof !0
look:
  store ptr %offsets, ptr %1, align 8
  %9 = getelementptr i8, ptr %1, i64 8
  store i64 %i, ptr %9, align 8
  %10 = getelementptr i8, ptr %1, i64 16
  store ptr %flags, ptr %10, align 8
  %11 = getelementptr i8, ptr %1, i64 24
  store ptr %b, ptr %11, align 8
  %12 = getelementptr i8, ptr %1, i64 32
  store ptr %a, ptr %12, align 8
  %13 = getelementptr i8, ptr %1, i64 40
  store i64 %n, ptr %13, align 8
  call void @farside.look_ahead(ptr %7, ptr @farside.slice, ptr %1)
  br label %loop
loop:
  %first.at = getelementptr i64, ptr %offsets, i64 %i
  %14 = load ptr, ptr %frame, align 8
  %15 = call ptr @farside.stream(ptr %14, ptr %first.at)
  %16 = getelementptr i8, ptr %15, i64 8
  %last = load i64, ptr %16, align 1
  %first = load i64, ptr %15, align 1
  %flag.at = getelementptr i8, ptr %flags, i64 %i
  %17 = load ptr, ptr %frame, align 8
  %18 = getelementptr i8, ptr %17, i64 128
  %19 = call ptr @farside.stream(ptr %18, ptr %flag.at)
  %flag = load i8, ptr %19, align 1
  %is_done = icmp eq i8 %flag, 0
  br i1 %is_done, label %latch, label %active
active:
  %20 = load ptr, ptr %frame, align 8
  %21 = getelementptr i8, ptr %20, i64 640
  call void @farside.grant(ptr %21, i64 256)
  br label %count38
count38:
  %e = phi i64 [ %first, %active ], [ %e.next, %edges ], [ %e.next28, %end ]
  %22 = load ptr, ptr %frame, align 8
  %23 = getelementptr i8, ptr %22, i64 640
  %24 = call i1 @farside.look_due(ptr %23)
  br i1 %24, label %look39, label %head, !prof !0
look39:
  store ptr %b, ptr %0, align 8
  %25 = getelementptr i8, ptr %0, i64 8
  store i64 %e, ptr %25, align 8
  %26 = getelementptr i8, ptr %0, i64 16
  store ptr %a, ptr %26, align 8
  %27 = getelementptr i8, ptr %0, i64 24
  store i64 %last, ptr %27, align 8
  call void @farside.note_strips_prefetch(ptr %23)
  call void @farside.look_ahead(ptr %23, ptr @farside.slice.6, ptr %0)
  br label %head
head:
  %28 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 false)
  %29 = load ptr, ptr %frame, align 8
  %30 = getelementptr i8, ptr %29, i64 384
  %31 = call i1 @farside.is_open(ptr %30)
  br i1 %31, label %strip21, label %checked
checked:
  %at = getelementptr i32, ptr %b, i64 %e
  %32 = load ptr, ptr %frame, align 8
  %33 = getelementptr i8, ptr %32, i64 256
  %34 = call ptr @farside.stream(ptr %33, ptr %at)
  %index = load i32, ptr %34, align 1
  %wide = zext i32 %index to i64
  %share.at = getelementptr i32, ptr %a, i64 %wide
  %35 = load ptr, ptr %frame, align 8
  %36 = getelementptr i8, ptr %35, i64 384
  br label %edges
edges:
  %.041 = phi i64 [ %103, %end34 ], [ %e, %checked ]
  %.040 = phi ptr [ %share.at26, %end34 ], [ %share.at, %checked ]
  %.0 = phi ptr [ %107, %end34 ], [ %36, %checked ]
  %37 = call ptr @farside.gather(ptr %.0, ptr %.040, i64 0)
  %share = load i32, ptr %37, align 1
  store i32 %share, ptr @result, align 4
  %e.next = add i64 %.041, 1
  %more.edges = icmp ult i64 %e.next, %last
  br i1 %more.edges, label %count38, label %latch
latch:
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %switch37, label %exit
exit:
  call void @farside.leave(ptr %frame, ptr %countdown)
  call void @farside.ran(ptr %done, ptr %allowance, ptr @farside.nest)
  ret void
switch:
  %38 = phi i64 [ %next19, %plain4 ], [ %3, %choose ]
  %39 = load i64, ptr %done, align 8
  %40 = load i64, ptr %allowance, align 8
  %41 = icmp uge i64 %39, %40
  br i1 %41, label %choose, label %plain1, !prof !0
strip21:
  %47 = load ptr, ptr %frame, align 8
  %48 = getelementptr i8, ptr %47, i64 256
  %49 = ptrtoint ptr %b to i64
  %50 = mul i64 %49, 1
  %51 = add i64 0, %50
  %52 = mul i64 %e, 4
  %53 = add i64 %51, %52
  %54 = freeze i64 %53
  %55 = inttoptr i64 %54 to ptr
  %56 = call i64 @farside.steps_inside(ptr %48, ptr %55, i64 4)
  %57 = call ptr @farside.buffered(ptr %48, ptr %55)
  %58 = icmp ne ptr %57, %55
  %59 = call i64 @farside.reach(ptr %48, i64 4, i1 %58)
  %60 = call i64 @farside.least(i64 256, i64 %59)
  %61 = call i64 @farside.greatest(i64 %60, i64 48)
  %62 = call i64 @farside.less(i64 %56, i64 %61)
  %63 = load ptr, ptr %frame, align 8
  %64 = getelementptr i8, ptr %63, i64 640
  %65 = call i64 @farside.iterations_left(ptr %64)
  %66 = call i64 @farside.iterations_left(ptr %countdown)
  %67 = mul i64 %e, 1
  %68 = add i64 1, %67
  %69 = freeze i64 %68
  %70 = freeze i64 %last
  %71 = sub i64 %70, %69
  %72 = icmp ult i64 %69, %70
  %73 = select i1 %72, i64 %71, i64 0
  %74 = udiv i64 %73, 1
  %75 = add i64 %74, 1
  %76 = call i64 @farside.least(i64 %62, i64 %65)
  %77 = call i64 @farside.least(i64 %76, i64 %66)
  %length = call i64 @farside.least(i64 %77, i64 %75)
  %78 = load ptr, ptr %frame, align 8
  %79 = getelementptr i8, ptr %78, i64 384
  %80 = load i64, ptr %79, align 8
  store i64 %80, ptr %2, align 8
  %81 = getelementptr i8, ptr %79, i64 8
  %82 = load i64, ptr %81, align 8
  %83 = getelementptr i8, ptr %2, i64 8
  store i64 %82, ptr %83, align 8
  %84 = getelementptr i8, ptr %79, i64 16
  %85 = load i64, ptr %84, align 8
  %86 = getelementptr i8, ptr %2, i64 16
  store i64 %85, ptr %86, align 8
  %87 = getelementptr i8, ptr %79, i64 24
  %88 = load i64, ptr %87, align 8
  %89 = getelementptr i8, ptr %2, i64 24
  store i64 %88, ptr %89, align 8
  %90 = getelementptr i8, ptr %79, i64 32
  %91 = load i64, ptr %90, align 8
  %92 = getelementptr i8, ptr %2, i64 32
  store i64 %91, ptr %92, align 8
  %93 = getelementptr i8, ptr %79, i64 40
  %94 = load i64, ptr %93, align 8
  %95 = getelementptr i8, ptr %2, i64 40
  store i64 %94, ptr %95, align 8
  %96 = getelementptr i8, ptr %79, i64 48
  %97 = load i64, ptr %96, align 8
  %98 = getelementptr i8, ptr %2, i64 48
  store i64 %97, ptr %98, align 8
  %99 = getelementptr i8, ptr %79, i64 56
  %100 = load i64, ptr %99, align 8
  %101 = getelementptr i8, ptr %2, i64 56
  store i64 %100, ptr %101, align 8
  %102 = icmp ne i64 %length, 0
  br i1 %102, label %quick35, label %checked, !prof !1
quick35:
  %done22 = phi i64 [ %116, %quick33 ], [ 0, %strip21 ]
  %103 = phi i64 [ %e.next28, %quick33 ], [ %e, %strip21 ]
  %104 = mul i64 4, %done22
  %105 = getelementptr i8, ptr %57, i64 %104
  %index24 = load i32, ptr %105, align 1
  %wide25 = zext i32 %index24 to i64
  %share.at26 = getelementptr i32, ptr %a, i64 %wide25
  %106 = load ptr, ptr %frame, align 8
  %107 = getelementptr i8, ptr %106, i64 384
  %108 = mul i64 4, %done22
  %109 = getelementptr i8, ptr %57, i64 %108
  %110 = mul i64 4, %61
  %111 = getelementptr i8, ptr %109, i64 %110
  %112 = call ptr @farside.readable_ahead(ptr %109, ptr %111, i64 4, i1 %58)
  %113 = load i32, ptr %112, align 1
  %wide30 = zext i32 %113 to i64
  %share.at31 = getelementptr i32, ptr %a, i64 %wide30
  call void @farside.prefetch(ptr %share.at31)
  %114 = call i1 @farside.in_view(ptr %2, ptr %share.at26)
  br i1 %114, label %quick33, label %end34, !prof !2
quick33:
  %115 = freeze ptr %share.at26
  %share27 = load i32, ptr %115, align 1
  store i32 %share27, ptr @result, align 4
  %e.next28 = add i64 %103, 1
  %more.edges29 = icmp ult i64 %e.next28, %last
  %116 = add i64 %done22, 1
  %117 = icmp ne i64 %116, %length
  br i1 %117, label %quick35, label %quick
quick:
  br i1 %more.edges29, label %end, label %end32
end:
  %118 = load ptr, ptr %frame, align 8
  %119 = getelementptr i8, ptr %118, i64 640
  call void @farside.count_iterations(ptr %119, i64 %done22)
  call void @farside.count_iterations(ptr %countdown, i64 %done22)
  br label %count38
end32:
  %120 = load ptr, ptr %frame, align 8
  %121 = getelementptr i8, ptr %120, i64 640
  call void @farside.count_iterations(ptr %121, i64 %done22)
  call void @farside.count_iterations(ptr %countdown, i64 %done22)
  br label %latch
end34:
  %122 = load ptr, ptr %frame, align 8
  %123 = getelementptr i8, ptr %122, i64 640
  call void @farside.count_iterations(ptr %123, i64 %done22)
  call void @farside.count_iterations(ptr %countdown, i64 %done22)
  br label %edges
}
define internal void @f.runahead(ptr %frame, ptr %0) #8 {
entry:
  %runahead = getelementptr i8, ptr %frame, i64 512
  %1 = load ptr, ptr %0, align 8
  %2 = getelementptr i8, ptr %0, i64 8
  %3 = load i64, ptr %2, align 8
  %4 = getelementptr i8, ptr %0, i64 16
  %5 = load ptr, ptr %4, align 8
  %6 = getelementptr i8, ptr %0, i64 24
  %7 = load ptr, ptr %6, align 8
  %8 = getelementptr i8, ptr %0, i64 32
  %9 = load ptr, ptr %8, align 8
  %10 = getelementptr i8, ptr %0, i64 40
  %11 = load i64, ptr %10, align 8
  %12 = call i64 @farside.runahead.first(ptr %runahead)
  %13 = call i32 @farside.runahead.order(i64 %12)
  br label %next
stop:
  %.021 = phi i32 [ %16, %begin ], [ %16, %found ], [ %16, %found7 ], [ %16, %run2 ], [ %16, %edge12 ], [ %.1, %pause ]
  call void @farside.runahead.return(ptr %runahead, i32 %.021)
  ret void
next:
  %.022 = phi i64 [ %3, %entry ], [ %52, %edge14 ]
  %.1 = phi i32 [ %13, %entry ], [ %16, %edge14 ]
  %.0 = phi i64 [ %12, %entry ], [ %15, %edge14 ]
  %14 = call i1 @farside.runahead.may_begin(ptr %runahead, i64 %.0)
  br i1 %14, label %begin, label %pause
begin:
  %15 = add i64 %.0, 1
  %16 = call i32 @farside.runahead.order(i64 %.0)
  %17 = getelementptr i64, ptr %1, i64 %.022
  %18 = freeze ptr %17
  %19 = call ptr @farside.load_ahead(ptr %frame, ptr %18, i32 %16)
  %20 = icmp eq ptr %19, null
  br i1 %20, label %stop, label %found
pause:
  %21 = freeze i64 %.022
  %22 = getelementptr i8, ptr %0, i64 8
  store i64 %21, ptr %22, align 8
  call void @farside.runahead.pause(ptr %runahead)
  br label %stop
found:
  %23 = load i64, ptr %19, align 1
  %24 = getelementptr i8, ptr %17, i64 8
  %25 = freeze ptr %24
  %26 = getelementptr i8, ptr %25, i64 -8
  %27 = call ptr @farside.load_ahead(ptr %frame, ptr %26, i32 %16)
  %28 = icmp eq ptr %27, null
  br i1 %28, label %stop, label %found7
found7:
  %29 = getelementptr i8, ptr %27, i64 8
  %30 = load i64, ptr %29, align 1
  %31 = getelementptr i8, ptr %5, i64 %.022
  %32 = getelementptr i8, ptr %frame, i64 128
  %33 = freeze ptr %31
  %34 = call ptr @farside.load_ahead(ptr %32, ptr %33, i32 %16)
  %35 = icmp eq ptr %34, null
  br i1 %35, label %stop, label %found8
found8:
  %36 = load i8, ptr %34, align 1
  %37 = icmp eq i8 %36, 0
  %38 = freeze i1 %37
  br i1 %38, label %run3, label %run2
run2:
  %.023 = phi i64 [ %49, %edge12 ], [ %23, %found8 ]
  %39 = getelementptr i32, ptr %7, i64 %.023
  %40 = getelementptr i8, ptr %frame, i64 256
  %41 = freeze ptr %39
  %42 = call ptr @farside.load_ahead(ptr %40, ptr %41, i32 %16)
  %43 = icmp eq ptr %42, null
  br i1 %43, label %stop, label %found11
found11:
  %44 = load i32, ptr %42, align 1
  %45 = zext i32 %44 to i64
  %46 = getelementptr i32, ptr %9, i64 %45
  %47 = getelementptr i8, ptr %frame, i64 384
  %48 = freeze ptr %46
  call void @farside.want_gather(ptr %47, ptr %48, i32 %16, i64 0)
  %49 = add i64 %.023, 1
  %50 = icmp ult i64 %49, %30
  %51 = freeze i1 %50
  br i1 %51, label %edge12, label %run3
run3:
  %52 = add i64 %.022, 1
  %53 = icmp ult i64 %52, %11
  %54 = freeze i1 %53
  br i1 %54, label %edge14, label %end, !prof !2
edge12:
  %55 = call i1 @farside.runahead.fuel(ptr %runahead)
  br i1 %55, label %run2, label %stop
end:
  call void @farside.runahead.end(ptr %runahead, i32 %16)
  br label %edge14
edge14:
  br label %next
}
define internal void @f.runahead.1(ptr %frame, ptr %0) #8 {
entry:
  %runahead = getelementptr i8, ptr %frame, i64 640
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
  %.05 = phi i64 [ %3, %entry ], [ %25, %edge ]
  %.1 = phi i32 [ %9, %entry ], [ %12, %edge ]
  %.0 = phi i64 [ %8, %entry ], [ %11, %edge ]
  %10 = call i1 @farside.runahead.may_begin(ptr %runahead, i64 %.0)
  br i1 %10, label %begin, label %pause
begin:
  %11 = add i64 %.0, 1
  %12 = call i32 @farside.runahead.order(i64 %.0)
  %13 = getelementptr i32, ptr %1, i64 %.05
  %14 = getelementptr i8, ptr %frame, i64 256
  %15 = freeze ptr %13
  %16 = call ptr @farside.load_ahead(ptr %14, ptr %15, i32 %12)
  %17 = icmp eq ptr %16, null
  br i1 %17, label %stop, label %found
pause:
  %18 = freeze i64 %.05
  %19 = getelementptr i8, ptr %0, i64 8
  store i64 %18, ptr %19, align 8
  call void @farside.runahead.pause(ptr %runahead)
  br label %stop
found:
  %20 = load i32, ptr %16, align 1
  %21 = zext i32 %20 to i64
  %22 = getelementptr i32, ptr %5, i64 %21
  %23 = getelementptr i8, ptr %frame, i64 384
  %24 = freeze ptr %22
  call void @farside.want_gather(ptr %23, ptr %24, i32 %12, i64 0)
  %25 = add i64 %.05, 1
  %26 = icmp ult i64 %25, %7
  %27 = freeze i1 %26
  br i1 %27, label %edge, label %end, !prof !2
end:
  call void @farside.runahead.end(ptr %runahead, i32 %12)
  br label %edge
edge:
  br label %next
}
