; Each list has a block of its own, so no scout can run on from one into the next.
; holds: farside.scout.end
; holds: farside.scout.fuel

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
choose:
  %0 = alloca [4 x i64], align 8
  %1 = alloca [5 x i64], align 8
  %2 = alloca [8 x i64], align 8
  %frame = alloca ptr, align 8
  store ptr null, ptr %frame, align 8
  %3 = call i1 @farside.enter(ptr %frame, ptr @farside.nest, i1 false)
  br i1 %3, label %plain1, label %count
count:
  %i = phi i64 [ %next, %latch ], [ 0, %choose ]
  %4 = load ptr, ptr %frame, align 8
  %5 = getelementptr i8, ptr %4, i64 512
  %6 = call i1 @farside.look_due(ptr %5)
  br i1 %6, label %look, label %loop, !prof !0
look:
  store ptr %offsets, ptr %1, align 8
  %7 = getelementptr i8, ptr %1, i64 8
  store i64 %i, ptr %7, align 8
  %8 = getelementptr i8, ptr %1, i64 16
  store ptr %lists, ptr %8, align 8
  %9 = getelementptr i8, ptr %1, i64 24
  store ptr %a, ptr %9, align 8
  %10 = getelementptr i8, ptr %1, i64 32
  store i64 %n, ptr %10, align 8
  call void @farside.look_ahead(ptr %5, ptr @farside.route, ptr %1)
  br label %loop
loop:
  call void @farside.poll(ptr %frame, ptr @farside.nest)
  %first.at = getelementptr i64, ptr %offsets, i64 %i
  %11 = load ptr, ptr %frame, align 8
  %12 = call ptr @farside.stream(ptr %11, ptr %first.at)
  %13 = getelementptr i8, ptr %12, i64 8
  %last = load i64, ptr %13, align 1
  %first = load i64, ptr %12, align 1
  %list.at = getelementptr ptr, ptr %lists, i64 %i
  %14 = load ptr, ptr %frame, align 8
  %15 = getelementptr i8, ptr %14, i64 128
  %16 = call ptr @farside.stream(ptr %15, ptr %list.at)
  %b = load ptr, ptr %16, align 1
  %17 = load ptr, ptr %frame, align 8
  %18 = getelementptr i8, ptr %17, i64 640
  call void @farside.grant(ptr %18, i64 256)
  br label %count34
count34:
  %e = phi i64 [ %first, %loop ], [ %e.next, %edges ], [ %e.next25, %end ]
  %19 = load ptr, ptr %frame, align 8
  %20 = getelementptr i8, ptr %19, i64 640
  %21 = call i1 @farside.look_due(ptr %20)
  br i1 %21, label %look35, label %stretch, !prof !0
look35:
  store ptr %b, ptr %0, align 8
  %22 = getelementptr i8, ptr %0, i64 8
  store i64 %e, ptr %22, align 8
  %23 = getelementptr i8, ptr %0, i64 16
  store ptr %a, ptr %23, align 8
  %24 = getelementptr i8, ptr %0, i64 24
  store i64 %last, ptr %24, align 8
  call void @farside.look_ahead(ptr %20, ptr @farside.route.6, ptr %0)
  br label %stretch
checked:
  %at = getelementptr i32, ptr %b, i64 %e
  %25 = load ptr, ptr %frame, align 8
  %26 = getelementptr i8, ptr %25, i64 256
  %27 = call ptr @farside.stream(ptr %26, ptr %at)
  %index = load i32, ptr %27, align 1
  %wide = zext i32 %index to i64
  %share.at = getelementptr i32, ptr %a, i64 %wide
  %28 = load ptr, ptr %frame, align 8
  %29 = getelementptr i8, ptr %28, i64 384
  br label %edges
edges:
  %.037 = phi i64 [ %88, %end31 ], [ %e, %checked ]
  %.036 = phi ptr [ %share.at23, %end31 ], [ %share.at, %checked ]
  %.0 = phi ptr [ %92, %end31 ], [ %29, %checked ]
  %30 = call ptr @farside.gather(ptr %.0, ptr %.036, i64 0)
  %share = load i32, ptr %30, align 1
  store i32 %share, ptr @result, align 4
  %e.next = add i64 %.037, 1
  %more.edges = icmp ult i64 %e.next, %last
  br i1 %more.edges, label %count34, label %latch
latch:
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %count, label %exit
exit:
  call void @farside.leave(ptr %frame)
  ret void
stretch:
  %33 = load ptr, ptr %frame, align 8
  %34 = getelementptr i8, ptr %33, i64 384
  %35 = call i1 @farside.is_open(ptr %34)
  br i1 %35, label %stretch19, label %checked
stretch19:
  %36 = load ptr, ptr %frame, align 8
  %37 = getelementptr i8, ptr %36, i64 256
  %38 = ptrtoint ptr %b to i64
  %39 = mul i64 %38, 1
  %40 = add i64 0, %39
  %41 = mul i64 %e, 4
  %42 = add i64 %40, %41
  %43 = freeze i64 %42
  %44 = inttoptr i64 %43 to ptr
  %45 = call i1 @farside.is_far(ptr %44)
  %46 = call i64 @farside.steps_inside(ptr %37, ptr %44, i64 4)
  %47 = call ptr @farside.buffered(ptr %37, ptr %44)
  %48 = call i64 @farside.less(i64 %46, i64 48)
  %49 = load ptr, ptr %frame, align 8
  %50 = getelementptr i8, ptr %49, i64 640
  %51 = call i64 @farside.credit(ptr %50)
  %52 = mul i64 %e, 1
  %53 = add i64 1, %52
  %54 = freeze i64 %53
  %55 = freeze i64 %last
  %56 = sub i64 %55, %54
  %57 = icmp ult i64 %54, %55
  %58 = select i1 %57, i64 %56, i64 0
  %59 = udiv i64 %58, 1
  %60 = add i64 %59, 1
  %61 = call i64 @farside.least(i64 65536, i64 %48)
  %62 = call i64 @farside.least(i64 %61, i64 %51)
  %length = call i64 @farside.least(i64 %62, i64 %60)
  %63 = load ptr, ptr %frame, align 8
  %64 = getelementptr i8, ptr %63, i64 384
  %65 = load i64, ptr %64, align 8
  store i64 %65, ptr %2, align 8
  %66 = getelementptr i8, ptr %64, i64 8
  %67 = load i64, ptr %66, align 8
  %68 = getelementptr i8, ptr %2, i64 8
  store i64 %67, ptr %68, align 8
  %69 = getelementptr i8, ptr %64, i64 16
  %70 = load i64, ptr %69, align 8
  %71 = getelementptr i8, ptr %2, i64 16
  store i64 %70, ptr %71, align 8
  %72 = getelementptr i8, ptr %64, i64 24
  %73 = load i64, ptr %72, align 8
  %74 = getelementptr i8, ptr %2, i64 24
  store i64 %73, ptr %74, align 8
  %75 = getelementptr i8, ptr %64, i64 32
  %76 = load i64, ptr %75, align 8
  %77 = getelementptr i8, ptr %2, i64 32
  store i64 %76, ptr %77, align 8
  %78 = getelementptr i8, ptr %64, i64 40
  %79 = load i64, ptr %78, align 8
  %80 = getelementptr i8, ptr %2, i64 40
  store i64 %79, ptr %80, align 8
  %81 = getelementptr i8, ptr %64, i64 48
  %82 = load i64, ptr %81, align 8
  %83 = getelementptr i8, ptr %2, i64 48
  store i64 %82, ptr %83, align 8
  %84 = getelementptr i8, ptr %64, i64 56
  %85 = load i64, ptr %84, align 8
  %86 = getelementptr i8, ptr %2, i64 56
  store i64 %85, ptr %86, align 8
  %87 = icmp ne i64 %length, 0
  br i1 %87, label %quick32, label %checked, !prof !1
quick32:
  %done = phi i64 [ %101, %quick30 ], [ 0, %stretch19 ]
  %88 = phi i64 [ %e.next25, %quick30 ], [ %e, %stretch19 ]
  %89 = mul i64 4, %done
  %90 = getelementptr i8, ptr %47, i64 %89
  %index21 = load i32, ptr %90, align 1
  %wide22 = zext i32 %index21 to i64
  %share.at23 = getelementptr i32, ptr %a, i64 %wide22
  %91 = load ptr, ptr %frame, align 8
  %92 = getelementptr i8, ptr %91, i64 384
  %93 = select i1 %45, i64 48, i64 0
  %94 = mul i64 4, %93
  %95 = getelementptr i8, ptr %47, i64 %94
  %96 = mul i64 4, %done
  %97 = getelementptr i8, ptr %95, i64 %96
  %98 = load i32, ptr %97, align 1
  %wide27 = zext i32 %98 to i64
  %share.at28 = getelementptr i32, ptr %a, i64 %wide27
  call void @farside.prefetch(ptr %share.at28)
  %99 = call i1 @farside.in_view(ptr %2, ptr %share.at23)
  br i1 %99, label %quick30, label %end31, !prof !2
quick30:
  %100 = freeze ptr %share.at23
  %share24 = load i32, ptr %100, align 1
  store i32 %share24, ptr @result, align 4
  %e.next25 = add i64 %88, 1
  %more.edges26 = icmp ult i64 %e.next25, %last
  %101 = add i64 %done, 1
  %102 = icmp ne i64 %101, %length
  br i1 %102, label %quick32, label %quick
quick:
  br i1 %more.edges26, label %end, label %end29
end:
  %103 = load ptr, ptr %frame, align 8
  %104 = getelementptr i8, ptr %103, i64 640
  call void @farside.spend(ptr %104, i64 %done)
  br label %count34
end29:
  %105 = load ptr, ptr %frame, align 8
  %106 = getelementptr i8, ptr %105, i64 640
  call void @farside.spend(ptr %106, i64 %done)
  br label %latch
end31:
  %107 = load ptr, ptr %frame, align 8
  %108 = getelementptr i8, ptr %107, i64 640
  call void @farside.spend(ptr %108, i64 %done)
  br label %edges
}
define internal void @f.scout(ptr %frame, ptr %0) #8 {
entry:
  %scout = getelementptr i8, ptr %frame, i64 512
  %1 = load ptr, ptr %0, align 8
  %2 = getelementptr i8, ptr %0, i64 8
  %3 = load i64, ptr %2, align 8
  %4 = getelementptr i8, ptr %0, i64 16
  %5 = load ptr, ptr %4, align 8
  %6 = getelementptr i8, ptr %0, i64 24
  %7 = load ptr, ptr %6, align 8
  %8 = getelementptr i8, ptr %0, i64 32
  %9 = load i64, ptr %8, align 8
  %10 = call i64 @farside.scout.first(ptr %scout)
  %11 = call i32 @farside.scout.order(i64 %10)
  br label %next
stop:
  %.016 = phi i32 [ %14, %begin ], [ %14, %found ], [ %14, %found5 ], [ %14, %run1 ], [ %14, %edge8 ], [ %.1, %pause ]
  call void @farside.scout.return(ptr %scout, i32 %.016)
  ret void
next:
  %.017 = phi i64 [ %3, %entry ], [ %49, %edge10 ]
  %.1 = phi i32 [ %11, %entry ], [ %14, %edge10 ]
  %.0 = phi i64 [ %10, %entry ], [ %13, %edge10 ]
  %12 = call i1 @farside.scout.may_begin(ptr %scout, i64 %.0)
  br i1 %12, label %begin, label %pause
begin:
  %13 = add i64 %.0, 1
  %14 = call i32 @farside.scout.order(i64 %.0)
  %15 = getelementptr i64, ptr %1, i64 %.017
  %16 = freeze ptr %15
  %17 = call ptr @farside.peek(ptr %frame, ptr %16, i32 %14)
  %18 = icmp eq ptr %17, null
  br i1 %18, label %stop, label %found
pause:
  %19 = freeze i64 %.017
  %20 = getelementptr i8, ptr %0, i64 8
  store i64 %19, ptr %20, align 8
  call void @farside.scout.pause(ptr %scout)
  br label %stop
found:
  %21 = load i64, ptr %17, align 1
  %22 = getelementptr i8, ptr %15, i64 8
  %23 = freeze ptr %22
  %24 = getelementptr i8, ptr %23, i64 -8
  %25 = call ptr @farside.peek(ptr %frame, ptr %24, i32 %14)
  %26 = icmp eq ptr %25, null
  br i1 %26, label %stop, label %found5
found5:
  %27 = getelementptr i8, ptr %25, i64 8
  %28 = load i64, ptr %27, align 1
  %29 = getelementptr ptr, ptr %5, i64 %.017
  %30 = getelementptr i8, ptr %frame, i64 128
  %31 = freeze ptr %29
  %32 = call ptr @farside.peek(ptr %30, ptr %31, i32 %14)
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
  %38 = call ptr @farside.peek(ptr %36, ptr %37, i32 %14)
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
  %48 = call i1 @farside.scout.fuel(ptr %scout)
  br i1 %48, label %run1, label %stop
edge9:
  %49 = add i64 %.017, 1
  %50 = icmp ult i64 %49, %9
  %51 = freeze i1 %50
  br i1 %51, label %edge10, label %end, !prof !2
end:
  call void @farside.scout.end(ptr %scout, i32 %14)
  br label %edge10
edge10:
  br label %next
}
define internal void @f.scout.1(ptr %frame, ptr %0) #8 {
entry:
  %scout = getelementptr i8, ptr %frame, i64 640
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
  %.05 = phi i64 [ %3, %entry ], [ %25, %edge ]
  %.1 = phi i32 [ %9, %entry ], [ %12, %edge ]
  %.0 = phi i64 [ %8, %entry ], [ %11, %edge ]
  %10 = call i1 @farside.scout.may_begin(ptr %scout, i64 %.0)
  br i1 %10, label %begin, label %pause
begin:
  %11 = add i64 %.0, 1
  %12 = call i32 @farside.scout.order(i64 %.0)
  %13 = getelementptr i32, ptr %1, i64 %.05
  %14 = getelementptr i8, ptr %frame, i64 256
  %15 = freeze ptr %13
  %16 = call ptr @farside.peek(ptr %14, ptr %15, i32 %12)
  %17 = icmp eq ptr %16, null
  br i1 %17, label %stop, label %found
pause:
  %18 = freeze i64 %.05
  %19 = getelementptr i8, ptr %0, i64 8
  store i64 %18, ptr %19, align 8
  call void @farside.scout.pause(ptr %scout)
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
  call void @farside.scout.end(ptr %scout, i32 %12)
  br label %edge
edge:
  br label %next
}
