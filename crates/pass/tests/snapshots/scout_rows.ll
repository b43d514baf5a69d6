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
; @farside.accesses: (0, 0, 16, 0, 0, 0) (1, 0, 4, 0, 0, 0) (2, 0, 4, 0, 0, 0)
define void @f(ptr %a, ptr %b, ptr %offsets, i64 %n) #0 {
choose:
  %0 = alloca [3 x i64], align 8
  %frame = alloca ptr, align 8
  store ptr null, ptr %frame, align 8
  %1 = call i1 @farside.enter(ptr %frame, ptr @farside.nest, i1 false)
  br i1 %1, label %plain1, label %loop
loop:
  %i = phi i64 [ %next, %latch ], [ 0, %choose ]
  %first.at = getelementptr i64, ptr %offsets, i64 %i
  %2 = load ptr, ptr %frame, align 8
  %3 = call ptr @farside.stream(ptr %2, ptr %first.at)
  %4 = getelementptr i8, ptr %3, i64 8
  %last = load i64, ptr %4, align 1
  %first = load i64, ptr %3, align 1
  br label %count
count:
  %e = phi i64 [ %first, %loop ], [ %e.next, %edges ], [ %e.next23, %end ]
  %5 = load ptr, ptr %frame, align 8
  %6 = getelementptr i8, ptr %5, i64 384
  %7 = call i1 @farside.look_due(ptr %6)
  br i1 %7, label %look, label %stretch, !prof !0
look:
  store ptr %b, ptr %0, align 8
  %8 = getelementptr i8, ptr %0, i64 8
  store i64 %e, ptr %8, align 8
  %9 = getelementptr i8, ptr %0, i64 16
  store ptr %a, ptr %9, align 8
  call void @farside.look_ahead(ptr %6, ptr @farside.route, ptr %0)
  br label %stretch
checked:
  %at = getelementptr i32, ptr %b, i64 %e
  %10 = load ptr, ptr %frame, align 8
  %11 = getelementptr i8, ptr %10, i64 128
  %12 = call ptr @farside.stream(ptr %11, ptr %at)
  %index = load i32, ptr %12, align 1
  %wide = zext i32 %index to i64
  %share.at = getelementptr i32, ptr %a, i64 %wide
  %13 = load ptr, ptr %frame, align 8
  %14 = getelementptr i8, ptr %13, i64 256
  br label %edges
edges:
  %.033 = phi i64 [ %48, %end29 ], [ %e, %checked ]
  %.032 = phi ptr [ %share.at21, %end29 ], [ %share.at, %checked ]
  %.0 = phi ptr [ %52, %end29 ], [ %14, %checked ]
  %15 = call ptr @farside.gather(ptr %.0, ptr %.032, i64 0)
  %share = load i32, ptr %15, align 1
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
  %18 = load ptr, ptr %frame, align 8
  %19 = getelementptr i8, ptr %18, i64 256
  %20 = call i1 @farside.is_open(ptr %19)
  br i1 %20, label %stretch17, label %checked
stretch17:
  %21 = load ptr, ptr %frame, align 8
  %22 = getelementptr i8, ptr %21, i64 128
  %23 = ptrtoint ptr %b to i64
  %24 = mul i64 %23, 1
  %25 = add i64 0, %24
  %26 = mul i64 %e, 4
  %27 = add i64 %25, %26
  %28 = freeze i64 %27
  %29 = inttoptr i64 %28 to ptr
  %30 = call i1 @farside.is_far(ptr %29)
  %31 = call i64 @farside.steps_inside(ptr %22, ptr %29, i64 4)
  %32 = call ptr @farside.buffered(ptr %22, ptr %29)
  %33 = call i64 @farside.less(i64 %31, i64 48)
  %34 = load ptr, ptr %frame, align 8
  %35 = getelementptr i8, ptr %34, i64 384
  %36 = call i64 @farside.credit(ptr %35)
  %37 = mul i64 %e, 1
  %38 = add i64 1, %37
  %39 = freeze i64 %38
  %40 = freeze i64 %last
  %41 = sub i64 %40, %39
  %42 = icmp ult i64 %39, %40
  %43 = select i1 %42, i64 %41, i64 0
  %44 = udiv i64 %43, 1
  %45 = add i64 %44, 1
  %46 = call i64 @farside.least(i64 %33, i64 %36)
  %length = call i64 @farside.least(i64 %46, i64 %45)
  %47 = icmp ne i64 %length, 0
  br i1 %47, label %quick30, label %checked, !prof !1
quick30:
  %done = phi i64 [ %61, %quick28 ], [ 0, %stretch17 ]
  %48 = phi i64 [ %e.next23, %quick28 ], [ %e, %stretch17 ]
  %49 = mul i64 4, %done
  %50 = getelementptr i8, ptr %32, i64 %49
  %index19 = load i32, ptr %50, align 1
  %wide20 = zext i32 %index19 to i64
  %share.at21 = getelementptr i32, ptr %a, i64 %wide20
  %51 = load ptr, ptr %frame, align 8
  %52 = getelementptr i8, ptr %51, i64 256
  %53 = select i1 %30, i64 48, i64 0
  %54 = mul i64 4, %53
  %55 = getelementptr i8, ptr %32, i64 %54
  %56 = mul i64 4, %done
  %57 = getelementptr i8, ptr %55, i64 %56
  %58 = load i32, ptr %57, align 1
  %wide25 = zext i32 %58 to i64
  %share.at26 = getelementptr i32, ptr %a, i64 %wide25
  call void @farside.prefetch(ptr %share.at26)
  %59 = call i1 @farside.in_view(ptr %52, ptr %share.at21)
  br i1 %59, label %quick28, label %end29, !prof !2
quick28:
  %60 = freeze ptr %share.at21
  %share22 = load i32, ptr %60, align 1
  store i32 %share22, ptr @result, align 4
  %e.next23 = add i64 %48, 1
  %more.edges24 = icmp ult i64 %e.next23, %last
  %61 = add i64 %done, 1
  %62 = icmp ne i64 %61, %length
  br i1 %62, label %quick30, label %quick
quick:
  br i1 %more.edges24, label %end, label %end27
end:
  %63 = load ptr, ptr %frame, align 8
  %64 = getelementptr i8, ptr %63, i64 384
  call void @farside.spend(ptr %64, i64 %done)
  br label %count
end27:
  %65 = load ptr, ptr %frame, align 8
  %66 = getelementptr i8, ptr %65, i64 384
  call void @farside.spend(ptr %66, i64 %done)
  br label %latch
end29:
  %67 = load ptr, ptr %frame, align 8
  %68 = getelementptr i8, ptr %67, i64 384
  call void @farside.spend(ptr %68, i64 %done)
  br label %edges
}
define internal void @f.scout(ptr %frame, ptr %0) #4 {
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
