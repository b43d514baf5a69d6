; Each list has a block of its own, so no runahead slice can run on from one into the next.
; holds: farside.runahead.end
; holds: farside.runahead.fuel

@result = global i32 0

define void @f(ptr %a, ptr %lists, ptr %offsets, i64 %n) {
entry:
  br label %loop
loop:
  %i = phi i64 [ 0, %entry ], [ %next, %latch ]
  %first.at = getelementptr i64, ptr %offsets, i64 %i
  %first = load i64, ptr %first.at ; plan: stream in offsets
  %last.at = getelementptr i8, ptr %first.at, i64 8
  %last = load i64, ptr %last.at ; plan: stream in offsets
  %list.at = getelementptr ptr, ptr %lists, i64 %i
  %b = load ptr, ptr %list.at ; plan: stream in lists
  br label %edges
edges: ; plan: trips 16
  %e = phi i64 [ %first, %loop ], [ %e.next, %edges ]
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
; Stream [11]
; Gather [14] of [(0, 4)]
; @farside.sections: (2, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (2, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (2, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (5, 0, 0, 4, 0, 0.000000e+00, 1.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (0, 0, 16, 0, 0, 0, -1) (1, 0, 8, 0, 0, 0, -1) (2, 0, 4, 0, 0, 0, -1) (3, 0, 4, 0, 0, 0, -1)
define void @f(ptr %a, ptr %lists, ptr %offsets, i64 %n) #0 {
before:
  %0 = alloca [4 x i64], align 8
  %1 = alloca [5 x i64], align 8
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
  %3 = phi i64 [ 0, %before ], [ %37, %switch ], [ %i, %switch35 ]
  %4 = call i1 @farside.enter(ptr %frame, ptr %countdown, ptr %done, ptr %allowance, ptr @farside.nest, i1 false)
  br i1 %4, label %switch, label %switch35
switch35:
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
  store ptr %lists, ptr %10, align 8
  %11 = getelementptr i8, ptr %1, i64 24
  store ptr %a, ptr %11, align 8
  %12 = getelementptr i8, ptr %1, i64 32
  store i64 %n, ptr %12, align 8
  call void @farside.look_ahead(ptr %7, ptr @farside.slice, ptr %1)
  br label %loop
loop:
  %first.at = getelementptr i64, ptr %offsets, i64 %i
  %13 = load ptr, ptr %frame, align 8
  %14 = call ptr @farside.stream(ptr %13, ptr %first.at)
  %15 = getelementptr i8, ptr %14, i64 8
  %last = load i64, ptr %15, align 1
  %first = load i64, ptr %14, align 1
  %list.at = getelementptr ptr, ptr %lists, i64 %i
  %16 = load ptr, ptr %frame, align 8
  %17 = getelementptr i8, ptr %16, i64 128
  %18 = call ptr @farside.stream(ptr %17, ptr %list.at)
  %b = load ptr, ptr %18, align 1
  %19 = load ptr, ptr %frame, align 8
  %20 = getelementptr i8, ptr %19, i64 640
  call void @farside.grant(ptr %20, i64 256)
  br label %count36
count36:
  %e = phi i64 [ %first, %loop ], [ %e.next, %edges ], [ %e.next26, %end ]
  %21 = load ptr, ptr %frame, align 8
  %22 = getelementptr i8, ptr %21, i64 640
  %23 = call i1 @farside.look_due(ptr %22)
  br i1 %23, label %look37, label %head, !prof !0
look37:
  store ptr %b, ptr %0, align 8
  %24 = getelementptr i8, ptr %0, i64 8
  store i64 %e, ptr %24, align 8
  %25 = getelementptr i8, ptr %0, i64 16
  store ptr %a, ptr %25, align 8
  %26 = getelementptr i8, ptr %0, i64 24
  store i64 %last, ptr %26, align 8
  call void @farside.note_strips_prefetch(ptr %22)
  call void @farside.look_ahead(ptr %22, ptr @farside.slice.6, ptr %0)
  br label %head
head:
  %27 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 false)
  %28 = load ptr, ptr %frame, align 8
  %29 = getelementptr i8, ptr %28, i64 384
  %30 = call i1 @farside.is_open(ptr %29)
  br i1 %30, label %strip19, label %checked
checked:
  %at = getelementptr i32, ptr %b, i64 %e
  %31 = load ptr, ptr %frame, align 8
  %32 = getelementptr i8, ptr %31, i64 256
  %33 = call ptr @farside.stream(ptr %32, ptr %at)
  %index = load i32, ptr %33, align 1
  %wide = zext i32 %index to i64
  %share.at = getelementptr i32, ptr %a, i64 %wide
  %34 = load ptr, ptr %frame, align 8
  %35 = getelementptr i8, ptr %34, i64 384
  br label %edges
edges:
  %.039 = phi i64 [ %102, %end32 ], [ %e, %checked ]
  %.038 = phi ptr [ %share.at24, %end32 ], [ %share.at, %checked ]
  %.0 = phi ptr [ %106, %end32 ], [ %35, %checked ]
  %36 = call ptr @farside.gather(ptr %.0, ptr %.038, i64 0)
  %share = load i32, ptr %36, align 1
  store i32 %share, ptr @result, align 4
  %e.next = add i64 %.039, 1
  %more.edges = icmp ult i64 %e.next, %last
  br i1 %more.edges, label %count36, label %latch
latch:
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %switch35, label %exit
exit:
  call void @farside.leave(ptr %frame, ptr %countdown)
  call void @farside.ran(ptr %done, ptr %allowance, ptr @farside.nest)
  ret void
switch:
  %37 = phi i64 [ %next17, %plain3 ], [ %3, %choose ]
  %38 = load i64, ptr %done, align 8
  %39 = load i64, ptr %allowance, align 8
  %40 = icmp uge i64 %38, %39
  br i1 %40, label %choose, label %plain1, !prof !0
strip19:
  %46 = load ptr, ptr %frame, align 8
  %47 = getelementptr i8, ptr %46, i64 256
  %48 = ptrtoint ptr %b to i64
  %49 = mul i64 %48, 1
  %50 = add i64 0, %49
  %51 = mul i64 %e, 4
  %52 = add i64 %50, %51
  %53 = freeze i64 %52
  %54 = inttoptr i64 %53 to ptr
  %55 = call i64 @farside.steps_inside(ptr %47, ptr %54, i64 4)
  %56 = call ptr @farside.buffered(ptr %47, ptr %54)
  %57 = icmp ne ptr %56, %54
  %58 = call i64 @farside.reach(ptr %47, i64 4, i1 %57)
  %59 = call i64 @farside.least(i64 256, i64 %58)
  %60 = call i64 @farside.greatest(i64 %59, i64 48)
  %61 = call i64 @farside.less(i64 %55, i64 %60)
  %62 = load ptr, ptr %frame, align 8
  %63 = getelementptr i8, ptr %62, i64 640
  %64 = call i64 @farside.iterations_left(ptr %63)
  %65 = call i64 @farside.iterations_left(ptr %countdown)
  %66 = mul i64 %e, 1
  %67 = add i64 1, %66
  %68 = freeze i64 %67
  %69 = freeze i64 %last
  %70 = sub i64 %69, %68
  %71 = icmp ult i64 %68, %69
  %72 = select i1 %71, i64 %70, i64 0
  %73 = udiv i64 %72, 1
  %74 = add i64 %73, 1
  %75 = call i64 @farside.least(i64 %61, i64 %64)
  %76 = call i64 @farside.least(i64 %75, i64 %65)
  %length = call i64 @farside.least(i64 %76, i64 %74)
  %77 = load ptr, ptr %frame, align 8
  %78 = getelementptr i8, ptr %77, i64 384
  %79 = load i64, ptr %78, align 8
  store i64 %79, ptr %2, align 8
  %80 = getelementptr i8, ptr %78, i64 8
  %81 = load i64, ptr %80, align 8
  %82 = getelementptr i8, ptr %2, i64 8
  store i64 %81, ptr %82, align 8
  %83 = getelementptr i8, ptr %78, i64 16
  %84 = load i64, ptr %83, align 8
  %85 = getelementptr i8, ptr %2, i64 16
  store i64 %84, ptr %85, align 8
  %86 = getelementptr i8, ptr %78, i64 24
  %87 = load i64, ptr %86, align 8
  %88 = getelementptr i8, ptr %2, i64 24
  store i64 %87, ptr %88, align 8
  %89 = getelementptr i8, ptr %78, i64 32
  %90 = load i64, ptr %89, align 8
  %91 = getelementptr i8, ptr %2, i64 32
  store i64 %90, ptr %91, align 8
  %92 = getelementptr i8, ptr %78, i64 40
  %93 = load i64, ptr %92, align 8
  %94 = getelementptr i8, ptr %2, i64 40
  store i64 %93, ptr %94, align 8
  %95 = getelementptr i8, ptr %78, i64 48
  %96 = load i64, ptr %95, align 8
  %97 = getelementptr i8, ptr %2, i64 48
  store i64 %96, ptr %97, align 8
  %98 = getelementptr i8, ptr %78, i64 56
  %99 = load i64, ptr %98, align 8
  %100 = getelementptr i8, ptr %2, i64 56
  store i64 %99, ptr %100, align 8
  %101 = icmp ne i64 %length, 0
  br i1 %101, label %quick33, label %checked, !prof !1
quick33:
  %done20 = phi i64 [ %115, %quick31 ], [ 0, %strip19 ]
  %102 = phi i64 [ %e.next26, %quick31 ], [ %e, %strip19 ]
  %103 = mul i64 4, %done20
  %104 = getelementptr i8, ptr %56, i64 %103
  %index22 = load i32, ptr %104, align 1
  %wide23 = zext i32 %index22 to i64
  %share.at24 = getelementptr i32, ptr %a, i64 %wide23
  %105 = load ptr, ptr %frame, align 8
  %106 = getelementptr i8, ptr %105, i64 384
  %107 = mul i64 4, %done20
  %108 = getelementptr i8, ptr %56, i64 %107
  %109 = mul i64 4, %60
  %110 = getelementptr i8, ptr %108, i64 %109
  %111 = call ptr @farside.readable_ahead(ptr %108, ptr %110, i64 4, i1 %57)
  %112 = load i32, ptr %111, align 1
  %wide28 = zext i32 %112 to i64
  %share.at29 = getelementptr i32, ptr %a, i64 %wide28
  call void @farside.prefetch(ptr %share.at29)
  %113 = call i1 @farside.in_view(ptr %2, ptr %share.at24)
  br i1 %113, label %quick31, label %end32, !prof !2
quick31:
  %114 = freeze ptr %share.at24
  %share25 = load i32, ptr %114, align 1
  store i32 %share25, ptr @result, align 4
  %e.next26 = add i64 %102, 1
  %more.edges27 = icmp ult i64 %e.next26, %last
  %115 = add i64 %done20, 1
  %116 = icmp ne i64 %115, %length
  br i1 %116, label %quick33, label %quick
quick:
  br i1 %more.edges27, label %end, label %end30
end:
  %117 = load ptr, ptr %frame, align 8
  %118 = getelementptr i8, ptr %117, i64 640
  call void @farside.count_iterations(ptr %118, i64 %done20)
  call void @farside.count_iterations(ptr %countdown, i64 %done20)
  br label %count36
end30:
  %119 = load ptr, ptr %frame, align 8
  %120 = getelementptr i8, ptr %119, i64 640
  call void @farside.count_iterations(ptr %120, i64 %done20)
  call void @farside.count_iterations(ptr %countdown, i64 %done20)
  br label %latch
end32:
  %121 = load ptr, ptr %frame, align 8
  %122 = getelementptr i8, ptr %121, i64 640
  call void @farside.count_iterations(ptr %122, i64 %done20)
  call void @farside.count_iterations(ptr %countdown, i64 %done20)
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
  %9 = load i64, ptr %8, align 8
  %10 = call i64 @farside.runahead.first(ptr %runahead)
  %11 = call i32 @farside.runahead.order(i64 %10)
  br label %next
stop:
  %.016 = phi i32 [ %14, %begin ], [ %14, %found ], [ %14, %found5 ], [ %14, %run1 ], [ %14, %edge8 ], [ %.1, %pause ]
  call void @farside.runahead.return(ptr %runahead, i32 %.016)
  ret void
next:
  %.017 = phi i64 [ %3, %entry ], [ %49, %edge10 ]
  %.1 = phi i32 [ %11, %entry ], [ %14, %edge10 ]
  %.0 = phi i64 [ %10, %entry ], [ %13, %edge10 ]
  %12 = call i1 @farside.runahead.may_begin(ptr %runahead, i64 %.0)
  br i1 %12, label %begin, label %pause
begin:
  %13 = add i64 %.0, 1
  %14 = call i32 @farside.runahead.order(i64 %.0)
  %15 = getelementptr i64, ptr %1, i64 %.017
  %16 = freeze ptr %15
  %17 = call ptr @farside.load_ahead(ptr %frame, ptr %16, i32 %14)
  %18 = icmp eq ptr %17, null
  br i1 %18, label %stop, label %found
pause:
  %19 = freeze i64 %.017
  %20 = getelementptr i8, ptr %0, i64 8
  store i64 %19, ptr %20, align 8
  call void @farside.runahead.pause(ptr %runahead)
  br label %stop
found:
  %21 = load i64, ptr %17, align 1
  %22 = getelementptr i8, ptr %15, i64 8
  %23 = freeze ptr %22
  %24 = getelementptr i8, ptr %23, i64 -8
  %25 = call ptr @farside.load_ahead(ptr %frame, ptr %24, i32 %14)
  %26 = icmp eq ptr %25, null
  br i1 %26, label %stop, label %found5
found5:
  %27 = getelementptr i8, ptr %25, i64 8
  %28 = load i64, ptr %27, align 1
  %29 = getelementptr ptr, ptr %5, i64 %.017
  %30 = getelementptr i8, ptr %frame, i64 128
  %31 = freeze ptr %29
  %32 = call ptr @farside.load_ahead(ptr %30, ptr %31, i32 %14)
  %33 = icmp eq ptr %32, null
  br i1 %33, label %stop, label %found6
found6:
  %34 = load ptr, ptr %32, align 1
  br label %run1
run1:
  %.018 = phi i64 [ %21, %found6 ], [ %45, %edge8 ]
  %35 = getelementptr i32, ptr %34, i64 %.018
  %36 = getelementptr i8, ptr %frame, i64 256
  %37 = freeze ptr %35
  %38 = call ptr @farside.load_ahead(ptr %36, ptr %37, i32 %14)
  %39 = icmp eq ptr %38, null
  br i1 %39, label %stop, label %found7
found7:
  %40 = load i32, ptr %38, align 1
  %41 = zext i32 %40 to i64
  %42 = getelementptr i32, ptr %7, i64 %41
  %43 = getelementptr i8, ptr %frame, i64 384
  %44 = freeze ptr %42
  call void @farside.want_gather(ptr %43, ptr %44, i32 %14, i64 0)
  %45 = add i64 %.018, 1
  %46 = icmp ult i64 %45, %28
  %47 = freeze i1 %46
  br i1 %47, label %edge8, label %edge9
edge8:
  %48 = call i1 @farside.runahead.fuel(ptr %runahead)
  br i1 %48, label %run1, label %stop
edge9:
  %49 = add i64 %.017, 1
  %50 = icmp ult i64 %49, %9
  %51 = freeze i1 %50
  br i1 %51, label %edge10, label %end, !prof !2
end:
  call void @farside.runahead.end(ptr %runahead, i32 %14)
  br label %edge10
edge10:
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
