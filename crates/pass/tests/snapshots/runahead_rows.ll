; The edges of consecutive vertices are one array, so the runahead slice runs along it, and knows of no end.
; holds: farside.want
; lacks: farside.runahead.end
; lacks: farside.runahead.fuel

@result = global i32 0

define void @f(ptr %a, ptr %b, ptr %offsets, i64 %n) {
entry:
  br label %loop
loop:
  %i = phi i64 [ 0, %entry ], [ %next, %latch ]
  %first.at = getelementptr i64, ptr %offsets, i64 %i
  %first = load i64, ptr %first.at ; plan: stream in offsets
  %last.at = getelementptr i8, ptr %first.at, i64 8
  %last = load i64, ptr %last.at ; plan: stream in offsets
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
; Stream [9]
; Gather [12] of [(0, 4)]
; @farside.sections: (2, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (2, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (5, 0, 0, 4, 0, 0.000000e+00, 1.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (0, 0, 16, 0, 0, 0, -1) (1, 0, 4, 0, 0, 0, -1) (2, 0, 4, 0, 0, 0, -1)
define void @f(ptr %a, ptr %b, ptr %offsets, i64 %n) #0 {
before:
  %0 = alloca [3 x i64], align 8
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
  %2 = phi i64 [ 0, %before ], [ %23, %switch ], [ %i, %switch33 ]
  %3 = call i1 @farside.enter(ptr %frame, ptr %countdown, ptr %done, ptr %allowance, ptr @farside.nest, i1 false)
  br i1 %3, label %switch, label %switch33
switch33:
  %i = phi i64 [ %next, %latch ], [ %2, %choose ]
  %4 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 true)
  br i1 %4, label %choose, label %loop, !prof !0
loop:
  %first.at = getelementptr i64, ptr %offsets, i64 %i
  %5 = load ptr, ptr %frame, align 8
  %6 = call ptr @farside.stream(ptr %5, ptr %first.at)
  %7 = getelementptr i8, ptr %6, i64 8
  %last = load i64, ptr %7, align 1
  %first = load i64, ptr %6, align 1
  br label %count
count:
  %e = phi i64 [ %first, %loop ], [ %e.next, %edges ], [ %e.next24, %end ]
  %8 = load ptr, ptr %frame, align 8
  %9 = getelementptr i8, ptr %8, i64 384
  %10 = call i1 @farside.look_due(ptr %9)
  br i1 %10, label %look, label %head, !prof !0
look:
  store ptr %b, ptr %0, align 8
  %11 = getelementptr i8, ptr %0, i64 8
  store i64 %e, ptr %11, align 8
  %12 = getelementptr i8, ptr %0, i64 16
  store ptr %a, ptr %12, align 8
  call void @farside.note_strips_prefetch(ptr %9)
  call void @farside.look_ahead(ptr %9, ptr @farside.slice, ptr %0)
  br label %head
head:
  %13 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 false)
  %14 = load ptr, ptr %frame, align 8
  %15 = getelementptr i8, ptr %14, i64 256
  %16 = call i1 @farside.is_open(ptr %15)
  br i1 %16, label %strip17, label %checked
checked:
  %at = getelementptr i32, ptr %b, i64 %e
  %17 = load ptr, ptr %frame, align 8
  %18 = getelementptr i8, ptr %17, i64 128
  %19 = call ptr @farside.stream(ptr %18, ptr %at)
  %index = load i32, ptr %19, align 1
  %wide = zext i32 %index to i64
  %share.at = getelementptr i32, ptr %a, i64 %wide
  %20 = load ptr, ptr %frame, align 8
  %21 = getelementptr i8, ptr %20, i64 256
  br label %edges
edges:
  %.035 = phi i64 [ %88, %end30 ], [ %e, %checked ]
  %.034 = phi ptr [ %share.at22, %end30 ], [ %share.at, %checked ]
  %.0 = phi ptr [ %92, %end30 ], [ %21, %checked ]
  %22 = call ptr @farside.gather(ptr %.0, ptr %.034, i64 0)
  %share = load i32, ptr %22, align 1
  store i32 %share, ptr @result, align 4
  %e.next = add i64 %.035, 1
  %more.edges = icmp ult i64 %e.next, %last
  br i1 %more.edges, label %count, label %latch
latch:
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %switch33, label %exit
exit:
  call void @farside.leave(ptr %frame, ptr %countdown)
  call void @farside.ran(ptr %done, ptr %allowance, ptr @farside.nest)
  ret void
switch:
  %23 = phi i64 [ %next15, %plain3 ], [ %2, %choose ]
  %24 = load i64, ptr %done, align 8
  %25 = load i64, ptr %allowance, align 8
  %26 = icmp uge i64 %24, %25
  br i1 %26, label %choose, label %plain1, !prof !0
strip17:
  %32 = load ptr, ptr %frame, align 8
  %33 = getelementptr i8, ptr %32, i64 128
  %34 = ptrtoint ptr %b to i64
  %35 = mul i64 %34, 1
  %36 = add i64 0, %35
  %37 = mul i64 %e, 4
  %38 = add i64 %36, %37
  %39 = freeze i64 %38
  %40 = inttoptr i64 %39 to ptr
  %41 = call i64 @farside.steps_inside(ptr %33, ptr %40, i64 4)
  %42 = call ptr @farside.buffered(ptr %33, ptr %40)
  %43 = icmp ne ptr %42, %40
  %44 = call i64 @farside.reach(ptr %33, i64 4, i1 %43)
  %45 = call i64 @farside.least(i64 256, i64 %44)
  %46 = call i64 @farside.greatest(i64 %45, i64 48)
  %47 = call i64 @farside.less(i64 %41, i64 %46)
  %48 = load ptr, ptr %frame, align 8
  %49 = getelementptr i8, ptr %48, i64 384
  %50 = call i64 @farside.iterations_left(ptr %49)
  %51 = call i64 @farside.iterations_left(ptr %countdown)
  %52 = mul i64 %e, 1
  %53 = add i64 1, %52
  %54 = freeze i64 %53
  %55 = freeze i64 %last
  %56 = sub i64 %55, %54
  %57 = icmp ult i64 %54, %55
  %58 = select i1 %57, i64 %56, i64 0
  %59 = udiv i64 %58, 1
  %60 = add i64 %59, 1
  %61 = call i64 @farside.least(i64 %47, i64 %50)
  %62 = call i64 @farside.least(i64 %61, i64 %51)
  %length = call i64 @farside.least(i64 %62, i64 %60)
  %63 = load ptr, ptr %frame, align 8
  %64 = getelementptr i8, ptr %63, i64 256
  %65 = load i64, ptr %64, align 8
  store i64 %65, ptr %1, align 8
  %66 = getelementptr i8, ptr %64, i64 8
  %67 = load i64, ptr %66, align 8
  %68 = getelementptr i8, ptr %1, i64 8
  store i64 %67, ptr %68, align 8
  %69 = getelementptr i8, ptr %64, i64 16
  %70 = load i64, ptr %69, align 8
  %71 = getelementptr i8, ptr %1, i64 16
  store i64 %70, ptr %71, align 8
  %72 = getelementptr i8, ptr %64, i64 24
  %73 = load i64, ptr %72, align 8
  %74 = getelementptr i8, ptr %1, i64 24
  store i64 %73, ptr %74, align 8
  %75 = getelementptr i8, ptr %64, i64 32
  %76 = load i64, ptr %75, align 8
  %77 = getelementptr i8, ptr %1, i64 32
  store i64 %76, ptr %77, align 8
  %78 = getelementptr i8, ptr %64, i64 40
  %79 = load i64, ptr %78, align 8
  %80 = getelementptr i8, ptr %1, i64 40
  store i64 %79, ptr %80, align 8
  %81 = getelementptr i8, ptr %64, i64 48
  %82 = load i64, ptr %81, align 8
  %83 = getelementptr i8, ptr %1, i64 48
  store i64 %82, ptr %83, align 8
  %84 = getelementptr i8, ptr %64, i64 56
  %85 = load i64, ptr %84, align 8
  %86 = getelementptr i8, ptr %1, i64 56
  store i64 %85, ptr %86, align 8
  %87 = icmp ne i64 %length, 0
  br i1 %87, label %quick31, label %checked, !prof !1
quick31:
  %done18 = phi i64 [ %101, %quick29 ], [ 0, %strip17 ]
  %88 = phi i64 [ %e.next24, %quick29 ], [ %e, %strip17 ]
  %89 = mul i64 4, %done18
  %90 = getelementptr i8, ptr %42, i64 %89
  %index20 = load i32, ptr %90, align 1
  %wide21 = zext i32 %index20 to i64
  %share.at22 = getelementptr i32, ptr %a, i64 %wide21
  %91 = load ptr, ptr %frame, align 8
  %92 = getelementptr i8, ptr %91, i64 256
  %93 = mul i64 4, %done18
  %94 = getelementptr i8, ptr %42, i64 %93
  %95 = mul i64 4, %46
  %96 = getelementptr i8, ptr %94, i64 %95
  %97 = call ptr @farside.readable_ahead(ptr %94, ptr %96, i64 4, i1 %43)
  %98 = load i32, ptr %97, align 1
  %wide26 = zext i32 %98 to i64
  %share.at27 = getelementptr i32, ptr %a, i64 %wide26
  call void @farside.prefetch(ptr %share.at27)
  %99 = call i1 @farside.in_view(ptr %1, ptr %share.at22)
  br i1 %99, label %quick29, label %end30, !prof !2
quick29:
  %100 = freeze ptr %share.at22
  %share23 = load i32, ptr %100, align 1
  store i32 %share23, ptr @result, align 4
  %e.next24 = add i64 %88, 1
  %more.edges25 = icmp ult i64 %e.next24, %last
  %101 = add i64 %done18, 1
  %102 = icmp ne i64 %101, %length
  br i1 %102, label %quick31, label %quick
quick:
  br i1 %more.edges25, label %end, label %end28
end:
  %103 = load ptr, ptr %frame, align 8
  %104 = getelementptr i8, ptr %103, i64 384
  call void @farside.count_iterations(ptr %104, i64 %done18)
  call void @farside.count_iterations(ptr %countdown, i64 %done18)
  br label %count
end28:
  %105 = load ptr, ptr %frame, align 8
  %106 = getelementptr i8, ptr %105, i64 384
  call void @farside.count_iterations(ptr %106, i64 %done18)
  call void @farside.count_iterations(ptr %countdown, i64 %done18)
  br label %latch
end30:
  %107 = load ptr, ptr %frame, align 8
  %108 = getelementptr i8, ptr %107, i64 384
  call void @farside.count_iterations(ptr %108, i64 %done18)
  call void @farside.count_iterations(ptr %countdown, i64 %done18)
  br label %edges
}
define internal void @f.runahead(ptr %frame, ptr %0) #8 {
entry:
  %runahead = getelementptr i8, ptr %frame, i64 384
  %1 = load ptr, ptr %0, align 8
  %2 = getelementptr i8, ptr %0, i64 8
  %3 = load i64, ptr %2, align 8
  %4 = getelementptr i8, ptr %0, i64 16
  %5 = load ptr, ptr %4, align 8
  %6 = call i64 @farside.runahead.first(ptr %runahead)
  %7 = call i32 @farside.runahead.order(i64 %6)
  br label %next
stop:
  %.02 = phi i32 [ %10, %begin ], [ %.1, %pause ]
  call void @farside.runahead.return(ptr %runahead, i32 %.02)
  ret void
next:
  %.03 = phi i64 [ %3, %entry ], [ %23, %found ]
  %.1 = phi i32 [ %7, %entry ], [ %10, %found ]
  %.0 = phi i64 [ %6, %entry ], [ %9, %found ]
  %8 = call i1 @farside.runahead.may_begin(ptr %runahead, i64 %.0)
  br i1 %8, label %begin, label %pause
begin:
  %9 = add i64 %.0, 1
  %10 = call i32 @farside.runahead.order(i64 %.0)
  %11 = getelementptr i32, ptr %1, i64 %.03
  %12 = getelementptr i8, ptr %frame, i64 128
  %13 = freeze ptr %11
  %14 = call ptr @farside.load_ahead(ptr %12, ptr %13, i32 %10)
  %15 = icmp eq ptr %14, null
  br i1 %15, label %stop, label %found
pause:
  %16 = freeze i64 %.03
  %17 = getelementptr i8, ptr %0, i64 8
  store i64 %16, ptr %17, align 8
  call void @farside.runahead.pause(ptr %runahead)
  br label %stop
found:
  %18 = load i32, ptr %14, align 1
  %19 = zext i32 %18 to i64
  %20 = getelementptr i32, ptr %5, i64 %19
  %21 = getelementptr i8, ptr %frame, i64 256
  %22 = freeze ptr %20
  call void @farside.want_gather(ptr %21, ptr %22, i32 %10, i64 0)
  %23 = add i64 %.03, 1
  br label %next
}
