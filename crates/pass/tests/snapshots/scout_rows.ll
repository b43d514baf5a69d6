; The edges of consecutive vertices are one array, so the scout runs along it, and knows of no end.
; holds: farside.want
; lacks: farside.scout.end
; lacks: farside.scout.fuel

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
choose:
  %0 = alloca [3 x i64], align 8
  %1 = alloca [8 x i64], align 8
  %frame = alloca ptr, align 8
  store ptr null, ptr %frame, align 8
  %2 = call i1 @farside.enter(ptr %frame, ptr @farside.nest, i1 false)
  br i1 %2, label %plain1, label %loop
loop:
  %i = phi i64 [ %next, %latch ], [ 0, %choose ]
  call void @farside.poll(ptr %frame, ptr @farside.nest)
  %first.at = getelementptr i64, ptr %offsets, i64 %i
  %3 = load ptr, ptr %frame, align 8
  %4 = call ptr @farside.stream(ptr %3, ptr %first.at)
  %5 = getelementptr i8, ptr %4, i64 8
  %last = load i64, ptr %5, align 1
  %first = load i64, ptr %4, align 1
  br label %count
count:
  %e = phi i64 [ %first, %loop ], [ %e.next, %edges ], [ %e.next23, %end ]
  %6 = load ptr, ptr %frame, align 8
  %7 = getelementptr i8, ptr %6, i64 384
  %8 = call i1 @farside.look_due(ptr %7)
  br i1 %8, label %look, label %stretch, !prof !0
look:
  store ptr %b, ptr %0, align 8
  %9 = getelementptr i8, ptr %0, i64 8
  store i64 %e, ptr %9, align 8
  %10 = getelementptr i8, ptr %0, i64 16
  store ptr %a, ptr %10, align 8
  call void @farside.look_ahead(ptr %7, ptr @farside.route, ptr %0)
  br label %stretch
checked:
  %at = getelementptr i32, ptr %b, i64 %e
  %11 = load ptr, ptr %frame, align 8
  %12 = getelementptr i8, ptr %11, i64 128
  %13 = call ptr @farside.stream(ptr %12, ptr %at)
  %index = load i32, ptr %13, align 1
  %wide = zext i32 %index to i64
  %share.at = getelementptr i32, ptr %a, i64 %wide
  %14 = load ptr, ptr %frame, align 8
  %15 = getelementptr i8, ptr %14, i64 256
  br label %edges
edges:
  %.033 = phi i64 [ %74, %end29 ], [ %e, %checked ]
  %.032 = phi ptr [ %share.at21, %end29 ], [ %share.at, %checked ]
  %.0 = phi ptr [ %78, %end29 ], [ %15, %checked ]
  %16 = call ptr @farside.gather(ptr %.0, ptr %.032, i64 0)
  %share = load i32, ptr %16, align 1
  store i32 %share, ptr @result, align 4
  %e.next = add i64 %.033, 1
  %more.edges = icmp ult i64 %e.next, %last
  br i1 %more.edges, label %count, label %latch
latch:
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  call void @farside.leave(ptr %frame)
  ret void
stretch:
  %19 = load ptr, ptr %frame, align 8
  %20 = getelementptr i8, ptr %19, i64 256
  %21 = call i1 @farside.is_open(ptr %20)
  br i1 %21, label %stretch17, label %checked
stretch17:
  %22 = load ptr, ptr %frame, align 8
  %23 = getelementptr i8, ptr %22, i64 128
  %24 = ptrtoint ptr %b to i64
  %25 = mul i64 %24, 1
  %26 = add i64 0, %25
  %27 = mul i64 %e, 4
  %28 = add i64 %26, %27
  %29 = freeze i64 %28
  %30 = inttoptr i64 %29 to ptr
  %31 = call i1 @farside.is_far(ptr %30)
  %32 = call i64 @farside.steps_inside(ptr %23, ptr %30, i64 4)
  %33 = call ptr @farside.buffered(ptr %23, ptr %30)
  %34 = call i64 @farside.less(i64 %32, i64 48)
  %35 = load ptr, ptr %frame, align 8
  %36 = getelementptr i8, ptr %35, i64 384
  %37 = call i64 @farside.credit(ptr %36)
  %38 = mul i64 %e, 1
  %39 = add i64 1, %38
  %40 = freeze i64 %39
  %41 = freeze i64 %last
  %42 = sub i64 %41, %40
  %43 = icmp ult i64 %40, %41
  %44 = select i1 %43, i64 %42, i64 0
  %45 = udiv i64 %44, 1
  %46 = add i64 %45, 1
  %47 = call i64 @farside.least(i64 65536, i64 %34)
  %48 = call i64 @farside.least(i64 %47, i64 %37)
  %length = call i64 @farside.least(i64 %48, i64 %46)
  %49 = load ptr, ptr %frame, align 8
  %50 = getelementptr i8, ptr %49, i64 256
  %51 = load i64, ptr %50, align 8
  store i64 %51, ptr %1, align 8
  %52 = getelementptr i8, ptr %50, i64 8
  %53 = load i64, ptr %52, align 8
  %54 = getelementptr i8, ptr %1, i64 8
  store i64 %53, ptr %54, align 8
  %55 = getelementptr i8, ptr %50, i64 16
  %56 = load i64, ptr %55, align 8
  %57 = getelementptr i8, ptr %1, i64 16
  store i64 %56, ptr %57, align 8
  %58 = getelementptr i8, ptr %50, i64 24
  %59 = load i64, ptr %58, align 8
  %60 = getelementptr i8, ptr %1, i64 24
  store i64 %59, ptr %60, align 8
  %61 = getelementptr i8, ptr %50, i64 32
  %62 = load i64, ptr %61, align 8
  %63 = getelementptr i8, ptr %1, i64 32
  store i64 %62, ptr %63, align 8
  %64 = getelementptr i8, ptr %50, i64 40
  %65 = load i64, ptr %64, align 8
  %66 = getelementptr i8, ptr %1, i64 40
  store i64 %65, ptr %66, align 8
  %67 = getelementptr i8, ptr %50, i64 48
  %68 = load i64, ptr %67, align 8
  %69 = getelementptr i8, ptr %1, i64 48
  store i64 %68, ptr %69, align 8
  %70 = getelementptr i8, ptr %50, i64 56
  %71 = load i64, ptr %70, align 8
  %72 = getelementptr i8, ptr %1, i64 56
  store i64 %71, ptr %72, align 8
  %73 = icmp ne i64 %length, 0
  br i1 %73, label %quick30, label %checked, !prof !1
quick30:
  %done = phi i64 [ %87, %quick28 ], [ 0, %stretch17 ]
  %74 = phi i64 [ %e.next23, %quick28 ], [ %e, %stretch17 ]
  %75 = mul i64 4, %done
  %76 = getelementptr i8, ptr %33, i64 %75
  %index19 = load i32, ptr %76, align 1
  %wide20 = zext i32 %index19 to i64
  %share.at21 = getelementptr i32, ptr %a, i64 %wide20
  %77 = load ptr, ptr %frame, align 8
  %78 = getelementptr i8, ptr %77, i64 256
  %79 = select i1 %31, i64 48, i64 0
  %80 = mul i64 4, %79
  %81 = getelementptr i8, ptr %33, i64 %80
  %82 = mul i64 4, %done
  %83 = getelementptr i8, ptr %81, i64 %82
  %84 = load i32, ptr %83, align 1
  %wide25 = zext i32 %84 to i64
  %share.at26 = getelementptr i32, ptr %a, i64 %wide25
  call void @farside.prefetch(ptr %share.at26)
  %85 = call i1 @farside.in_view(ptr %1, ptr %share.at21)
  br i1 %85, label %quick28, label %end29, !prof !2
quick28:
  %86 = freeze ptr %share.at21
  %share22 = load i32, ptr %86, align 1
  store i32 %share22, ptr @result, align 4
  %e.next23 = add i64 %74, 1
  %more.edges24 = icmp ult i64 %e.next23, %last
  %87 = add i64 %done, 1
  %88 = icmp ne i64 %87, %length
  br i1 %88, label %quick30, label %quick
quick:
  br i1 %more.edges24, label %end, label %end27
end:
  %89 = load ptr, ptr %frame, align 8
  %90 = getelementptr i8, ptr %89, i64 384
  call void @farside.spend(ptr %90, i64 %done)
  br label %count
end27:
  %91 = load ptr, ptr %frame, align 8
  %92 = getelementptr i8, ptr %91, i64 384
  call void @farside.spend(ptr %92, i64 %done)
  br label %latch
end29:
  %93 = load ptr, ptr %frame, align 8
  %94 = getelementptr i8, ptr %93, i64 384
  call void @farside.spend(ptr %94, i64 %done)
  br label %edges
}
define internal void @f.scout(ptr %frame, ptr %0) #8 {
entry:
  %scout = getelementptr i8, ptr %frame, i64 384
  %1 = load ptr, ptr %0, align 8
  %2 = getelementptr i8, ptr %0, i64 8
  %3 = load i64, ptr %2, align 8
  %4 = getelementptr i8, ptr %0, i64 16
  %5 = load ptr, ptr %4, align 8
  %6 = call i64 @farside.scout.first(ptr %scout)
  %7 = call i32 @farside.scout.order(i64 %6)
  br label %next
stop:
  %.02 = phi i32 [ %10, %begin ], [ %.1, %pause ]
  call void @farside.scout.return(ptr %scout, i32 %.02)
  ret void
next:
  %.03 = phi i64 [ %3, %entry ], [ %23, %found ]
  %.1 = phi i32 [ %7, %entry ], [ %10, %found ]
  %.0 = phi i64 [ %6, %entry ], [ %9, %found ]
  %8 = call i1 @farside.scout.may_begin(ptr %scout, i64 %.0)
  br i1 %8, label %begin, label %pause
begin:
  %9 = add i64 %.0, 1
  %10 = call i32 @farside.scout.order(i64 %.0)
  %11 = getelementptr i32, ptr %1, i64 %.03
  %12 = getelementptr i8, ptr %frame, i64 128
  %13 = freeze ptr %11
  %14 = call ptr @farside.peek(ptr %12, ptr %13, i32 %10)
  %15 = icmp eq ptr %14, null
  br i1 %15, label %stop, label %found
pause:
  %16 = freeze i64 %.03
  %17 = getelementptr i8, ptr %0, i64 8
  store i64 %16, ptr %17, align 8
  call void @farside.scout.pause(ptr %scout)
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
