; Some vertices are skipped, so the scout replays the loop over them, and knows where that ends.
; holds: farside.scout.end
; holds: farside.scout.fuel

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
choose:
  %0 = alloca [4 x i64], align 8
  %1 = alloca [6 x i64], align 8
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
  store ptr %flags, ptr %8, align 8
  %9 = getelementptr i8, ptr %1, i64 24
  store ptr %b, ptr %9, align 8
  %10 = getelementptr i8, ptr %1, i64 32
  store ptr %a, ptr %10, align 8
  %11 = getelementptr i8, ptr %1, i64 40
  store i64 %n, ptr %11, align 8
  call void @farside.look_ahead(ptr %5, ptr @farside.route, ptr %1)
  br label %loop
loop:
  call void @farside.poll(ptr %frame, ptr @farside.nest)
  %first.at = getelementptr i64, ptr %offsets, i64 %i
  %12 = load ptr, ptr %frame, align 8
  %13 = call ptr @farside.stream(ptr %12, ptr %first.at)
  %14 = getelementptr i8, ptr %13, i64 8
  %last = load i64, ptr %14, align 1
  %first = load i64, ptr %13, align 1
  %flag.at = getelementptr i8, ptr %flags, i64 %i
  %15 = load ptr, ptr %frame, align 8
  %16 = getelementptr i8, ptr %15, i64 128
  %17 = call ptr @farside.stream(ptr %16, ptr %flag.at)
  %flag = load i8, ptr %17, align 1
  %is_done = icmp eq i8 %flag, 0
  br i1 %is_done, label %latch, label %active
active:
  %18 = load ptr, ptr %frame, align 8
  %19 = getelementptr i8, ptr %18, i64 640
  call void @farside.grant(ptr %19, i64 256)
  br label %count36
count36:
  %e = phi i64 [ %first, %active ], [ %e.next, %edges ], [ %e.next27, %end ]
  %20 = load ptr, ptr %frame, align 8
  %21 = getelementptr i8, ptr %20, i64 640
  %22 = call i1 @farside.look_due(ptr %21)
  br i1 %22, label %look37, label %stretch, !prof !0
look37:
  store ptr %b, ptr %0, align 8
  %23 = getelementptr i8, ptr %0, i64 8
  store i64 %e, ptr %23, align 8
  %24 = getelementptr i8, ptr %0, i64 16
  store ptr %a, ptr %24, align 8
  %25 = getelementptr i8, ptr %0, i64 24
  store i64 %last, ptr %25, align 8
  call void @farside.look_ahead(ptr %21, ptr @farside.route.6, ptr %0)
  br label %stretch
checked:
  %at = getelementptr i32, ptr %b, i64 %e
  %26 = load ptr, ptr %frame, align 8
  %27 = getelementptr i8, ptr %26, i64 256
  %28 = call ptr @farside.stream(ptr %27, ptr %at)
  %index = load i32, ptr %28, align 1
  %wide = zext i32 %index to i64
  %share.at = getelementptr i32, ptr %a, i64 %wide
  %29 = load ptr, ptr %frame, align 8
  %30 = getelementptr i8, ptr %29, i64 384
  br label %edges
edges:
  %.039 = phi i64 [ %89, %end33 ], [ %e, %checked ]
  %.038 = phi ptr [ %share.at25, %end33 ], [ %share.at, %checked ]
  %.0 = phi ptr [ %93, %end33 ], [ %30, %checked ]
  %31 = call ptr @farside.gather(ptr %.0, ptr %.038, i64 0)
  %share = load i32, ptr %31, align 1
  store i32 %share, ptr @result, align 4
  %e.next = add i64 %.039, 1
  %more.edges = icmp ult i64 %e.next, %last
  br i1 %more.edges, label %count36, label %latch
latch:
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %count, label %exit
exit:
  call void @farside.leave(ptr %frame)
  ret void
stretch:
  %34 = load ptr, ptr %frame, align 8
  %35 = getelementptr i8, ptr %34, i64 384
  %36 = call i1 @farside.is_open(ptr %35)
  br i1 %36, label %stretch21, label %checked
stretch21:
  %37 = load ptr, ptr %frame, align 8
  %38 = getelementptr i8, ptr %37, i64 256
  %39 = ptrtoint ptr %b to i64
  %40 = mul i64 %39, 1
  %41 = add i64 0, %40
  %42 = mul i64 %e, 4
  %43 = add i64 %41, %42
  %44 = freeze i64 %43
  %45 = inttoptr i64 %44 to ptr
  %46 = call i1 @farside.is_far(ptr %45)
  %47 = call i64 @farside.steps_inside(ptr %38, ptr %45, i64 4)
  %48 = call ptr @farside.buffered(ptr %38, ptr %45)
  %49 = call i64 @farside.less(i64 %47, i64 48)
  %50 = load ptr, ptr %frame, align 8
  %51 = getelementptr i8, ptr %50, i64 640
  %52 = call i64 @farside.credit(ptr %51)
  %53 = mul i64 %e, 1
  %54 = add i64 1, %53
  %55 = freeze i64 %54
  %56 = freeze i64 %last
  %57 = sub i64 %56, %55
  %58 = icmp ult i64 %55, %56
  %59 = select i1 %58, i64 %57, i64 0
  %60 = udiv i64 %59, 1
  %61 = add i64 %60, 1
  %62 = call i64 @farside.least(i64 65536, i64 %49)
  %63 = call i64 @farside.least(i64 %62, i64 %52)
  %length = call i64 @farside.least(i64 %63, i64 %61)
  %64 = load ptr, ptr %frame, align 8
  %65 = getelementptr i8, ptr %64, i64 384
  %66 = load i64, ptr %65, align 8
  store i64 %66, ptr %2, align 8
  %67 = getelementptr i8, ptr %65, i64 8
  %68 = load i64, ptr %67, align 8
  %69 = getelementptr i8, ptr %2, i64 8
  store i64 %68, ptr %69, align 8
  %70 = getelementptr i8, ptr %65, i64 16
  %71 = load i64, ptr %70, align 8
  %72 = getelementptr i8, ptr %2, i64 16
  store i64 %71, ptr %72, align 8
  %73 = getelementptr i8, ptr %65, i64 24
  %74 = load i64, ptr %73, align 8
  %75 = getelementptr i8, ptr %2, i64 24
  store i64 %74, ptr %75, align 8
  %76 = getelementptr i8, ptr %65, i64 32
  %77 = load i64, ptr %76, align 8
  %78 = getelementptr i8, ptr %2, i64 32
  store i64 %77, ptr %78, align 8
  %79 = getelementptr i8, ptr %65, i64 40
  %80 = load i64, ptr %79, align 8
  %81 = getelementptr i8, ptr %2, i64 40
  store i64 %80, ptr %81, align 8
  %82 = getelementptr i8, ptr %65, i64 48
  %83 = load i64, ptr %82, align 8
  %84 = getelementptr i8, ptr %2, i64 48
  store i64 %83, ptr %84, align 8
  %85 = getelementptr i8, ptr %65, i64 56
  %86 = load i64, ptr %85, align 8
  %87 = getelementptr i8, ptr %2, i64 56
  store i64 %86, ptr %87, align 8
  %88 = icmp ne i64 %length, 0
  br i1 %88, label %quick34, label %checked, !prof !1
quick34:
  %done = phi i64 [ %102, %quick32 ], [ 0, %stretch21 ]
  %89 = phi i64 [ %e.next27, %quick32 ], [ %e, %stretch21 ]
  %90 = mul i64 4, %done
  %91 = getelementptr i8, ptr %48, i64 %90
  %index23 = load i32, ptr %91, align 1
  %wide24 = zext i32 %index23 to i64
  %share.at25 = getelementptr i32, ptr %a, i64 %wide24
  %92 = load ptr, ptr %frame, align 8
  %93 = getelementptr i8, ptr %92, i64 384
  %94 = select i1 %46, i64 48, i64 0
  %95 = mul i64 4, %94
  %96 = getelementptr i8, ptr %48, i64 %95
  %97 = mul i64 4, %done
  %98 = getelementptr i8, ptr %96, i64 %97
  %99 = load i32, ptr %98, align 1
  %wide29 = zext i32 %99 to i64
  %share.at30 = getelementptr i32, ptr %a, i64 %wide29
  call void @farside.prefetch(ptr %share.at30)
  %100 = call i1 @farside.in_view(ptr %2, ptr %share.at25)
  br i1 %100, label %quick32, label %end33, !prof !2
quick32:
  %101 = freeze ptr %share.at25
  %share26 = load i32, ptr %101, align 1
  store i32 %share26, ptr @result, align 4
  %e.next27 = add i64 %89, 1
  %more.edges28 = icmp ult i64 %e.next27, %last
  %102 = add i64 %done, 1
  %103 = icmp ne i64 %102, %length
  br i1 %103, label %quick34, label %quick
quick:
  br i1 %more.edges28, label %end, label %end31
end:
  %104 = load ptr, ptr %frame, align 8
  %105 = getelementptr i8, ptr %104, i64 640
  call void @farside.spend(ptr %105, i64 %done)
  br label %count36
end31:
  %106 = load ptr, ptr %frame, align 8
  %107 = getelementptr i8, ptr %106, i64 640
  call void @farside.spend(ptr %107, i64 %done)
  br label %latch
end33:
  %108 = load ptr, ptr %frame, align 8
  %109 = getelementptr i8, ptr %108, i64 640
  call void @farside.spend(ptr %109, i64 %done)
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
  %9 = load ptr, ptr %8, align 8
  %10 = getelementptr i8, ptr %0, i64 40
  %11 = load i64, ptr %10, align 8
  %12 = call i64 @farside.scout.first(ptr %scout)
  %13 = call i32 @farside.scout.order(i64 %12)
  br label %next
stop:
  %.021 = phi i32 [ %16, %begin ], [ %16, %found ], [ %16, %found7 ], [ %16, %run2 ], [ %16, %edge12 ], [ %.1, %pause ]
  call void @farside.scout.return(ptr %scout, i32 %.021)
  ret void
next:
  %.022 = phi i64 [ %3, %entry ], [ %52, %edge14 ]
  %.1 = phi i32 [ %13, %entry ], [ %16, %edge14 ]
  %.0 = phi i64 [ %12, %entry ], [ %15, %edge14 ]
  %14 = call i1 @farside.scout.may_begin(ptr %scout, i64 %.0)
  br i1 %14, label %begin, label %pause
begin:
  %15 = add i64 %.0, 1
  %16 = call i32 @farside.scout.order(i64 %.0)
  %17 = getelementptr i64, ptr %1, i64 %.022
  %18 = freeze ptr %17
  %19 = call ptr @farside.peek(ptr %frame, ptr %18, i32 %16)
  %20 = icmp eq ptr %19, null
  br i1 %20, label %stop, label %found
pause:
  %21 = freeze i64 %.022
  %22 = getelementptr i8, ptr %0, i64 8
  store i64 %21, ptr %22, align 8
  call void @farside.scout.pause(ptr %scout)
  br label %stop
found:
  %23 = load i64, ptr %19, align 1
  %24 = getelementptr i8, ptr %17, i64 8
  %25 = freeze ptr %24
  %26 = getelementptr i8, ptr %25, i64 -8
  %27 = call ptr @farside.peek(ptr %frame, ptr %26, i32 %16)
  %28 = icmp eq ptr %27, null
  br i1 %28, label %stop, label %found7
found7:
  %29 = getelementptr i8, ptr %27, i64 8
  %30 = load i64, ptr %29, align 1
  %31 = getelementptr i8, ptr %5, i64 %.022
  %32 = getelementptr i8, ptr %frame, i64 128
  %33 = freeze ptr %31
  %34 = call ptr @farside.peek(ptr %32, ptr %33, i32 %16)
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
  %42 = call ptr @farside.peek(ptr %40, ptr %41, i32 %16)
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
  %55 = call i1 @farside.scout.fuel(ptr %scout)
  br i1 %55, label %run2, label %stop
end:
  call void @farside.scout.end(ptr %scout, i32 %16)
  br label %edge14
edge14:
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
