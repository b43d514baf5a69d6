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
  %at = getelementptr i32, ptr %lists, i64 %e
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
  %0 = alloca [3 x i64], align 8
  %1 = alloca [8 x i64], align 8
  %frame = alloca ptr, align 8
  store ptr null, ptr %frame, align 8
  %2 = call i1 @farside.enter(ptr %frame, ptr @farside.nest, i1 false)
  br i1 %2, label %plain1, label %loop
loop:
  %i = phi i64 [ %next, %latch ], [ 0, %choose ]
  %first.at = getelementptr i64, ptr %offsets, i64 %i
  %3 = load ptr, ptr %frame, align 8
  %4 = call ptr @farside.stream(ptr %3, ptr %first.at)
  %5 = getelementptr i8, ptr %4, i64 8
  %last = load i64, ptr %5, align 1
  %first = load i64, ptr %4, align 1
  %list.at = getelementptr ptr, ptr %lists, i64 %i
  %6 = load ptr, ptr %frame, align 8
  %7 = getelementptr i8, ptr %6, i64 128
  %8 = call ptr @farside.stream(ptr %7, ptr %list.at)
  br label %count
count:
  %e = phi i64 [ %first, %loop ], [ %e.next, %edges ], [ %e.next25, %end ]
  %9 = load ptr, ptr %frame, align 8
  %10 = getelementptr i8, ptr %9, i64 512
  %11 = call i1 @farside.look_due(ptr %10)
  br i1 %11, label %look, label %stretch, !prof !0
look:
  store ptr %lists, ptr %0, align 8
  %12 = getelementptr i8, ptr %0, i64 8
  store i64 %e, ptr %12, align 8
  %13 = getelementptr i8, ptr %0, i64 16
  store ptr %a, ptr %13, align 8
  call void @farside.look_ahead(ptr %10, ptr @farside.route, ptr %0)
  br label %stretch
checked:
  %at = getelementptr i32, ptr %lists, i64 %e
  %14 = load ptr, ptr %frame, align 8
  %15 = getelementptr i8, ptr %14, i64 256
  %16 = call ptr @farside.stream(ptr %15, ptr %at)
  %index = load i32, ptr %16, align 1
  %wide = zext i32 %index to i64
  %share.at = getelementptr i32, ptr %a, i64 %wide
  %17 = load ptr, ptr %frame, align 8
  %18 = getelementptr i8, ptr %17, i64 384
  br label %edges
edges:
  %.035 = phi i64 [ %76, %end31 ], [ %e, %checked ]
  %.034 = phi ptr [ %share.at23, %end31 ], [ %share.at, %checked ]
  %.0 = phi ptr [ %80, %end31 ], [ %18, %checked ]
  %19 = call ptr @farside.gather(ptr %.0, ptr %.034, i64 0)
  %share = load i32, ptr %19, align 1
  store i32 %share, ptr @result, align 4
  %e.next = add i64 %.035, 1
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
  %22 = load ptr, ptr %frame, align 8
  %23 = getelementptr i8, ptr %22, i64 384
  %24 = call i1 @farside.is_open(ptr %23)
  br i1 %24, label %stretch19, label %checked
stretch19:
  %25 = load ptr, ptr %frame, align 8
  %26 = getelementptr i8, ptr %25, i64 256
  %27 = ptrtoint ptr %lists to i64
  %28 = mul i64 %27, 1
  %29 = add i64 0, %28
  %30 = mul i64 %e, 4
  %31 = add i64 %29, %30
  %32 = freeze i64 %31
  %33 = inttoptr i64 %32 to ptr
  %34 = call i1 @farside.is_far(ptr %33)
  %35 = call i64 @farside.steps_inside(ptr %26, ptr %33, i64 4)
  %36 = call ptr @farside.buffered(ptr %26, ptr %33)
  %37 = call i64 @farside.less(i64 %35, i64 48)
  %38 = load ptr, ptr %frame, align 8
  %39 = getelementptr i8, ptr %38, i64 512
  %40 = call i64 @farside.credit(ptr %39)
  %41 = mul i64 %e, 1
  %42 = add i64 1, %41
  %43 = freeze i64 %42
  %44 = freeze i64 %last
  %45 = sub i64 %44, %43
  %46 = icmp ult i64 %43, %44
  %47 = select i1 %46, i64 %45, i64 0
  %48 = udiv i64 %47, 1
  %49 = add i64 %48, 1
  %50 = call i64 @farside.least(i64 %37, i64 %40)
  %length = call i64 @farside.least(i64 %50, i64 %49)
  %51 = load ptr, ptr %frame, align 8
  %52 = getelementptr i8, ptr %51, i64 384
  %53 = load i64, ptr %52, align 8
  store i64 %53, ptr %1, align 8
  %54 = getelementptr i8, ptr %52, i64 8
  %55 = load i64, ptr %54, align 8
  %56 = getelementptr i8, ptr %1, i64 8
  store i64 %55, ptr %56, align 8
  %57 = getelementptr i8, ptr %52, i64 16
  %58 = load i64, ptr %57, align 8
  %59 = getelementptr i8, ptr %1, i64 16
  store i64 %58, ptr %59, align 8
  %60 = getelementptr i8, ptr %52, i64 24
  %61 = load i64, ptr %60, align 8
  %62 = getelementptr i8, ptr %1, i64 24
  store i64 %61, ptr %62, align 8
  %63 = getelementptr i8, ptr %52, i64 32
  %64 = load i64, ptr %63, align 8
  %65 = getelementptr i8, ptr %1, i64 32
  store i64 %64, ptr %65, align 8
  %66 = getelementptr i8, ptr %52, i64 40
  %67 = load i64, ptr %66, align 8
  %68 = getelementptr i8, ptr %1, i64 40
  store i64 %67, ptr %68, align 8
  %69 = getelementptr i8, ptr %52, i64 48
  %70 = load i64, ptr %69, align 8
  %71 = getelementptr i8, ptr %1, i64 48
  store i64 %70, ptr %71, align 8
  %72 = getelementptr i8, ptr %52, i64 56
  %73 = load i64, ptr %72, align 8
  %74 = getelementptr i8, ptr %1, i64 56
  store i64 %73, ptr %74, align 8
  %75 = icmp ne i64 %length, 0
  br i1 %75, label %quick32, label %checked, !prof !1
quick32:
  %done = phi i64 [ %89, %quick30 ], [ 0, %stretch19 ]
  %76 = phi i64 [ %e.next25, %quick30 ], [ %e, %stretch19 ]
  %77 = mul i64 4, %done
  %78 = getelementptr i8, ptr %36, i64 %77
  %index21 = load i32, ptr %78, align 1
  %wide22 = zext i32 %index21 to i64
  %share.at23 = getelementptr i32, ptr %a, i64 %wide22
  %79 = load ptr, ptr %frame, align 8
  %80 = getelementptr i8, ptr %79, i64 384
  %81 = select i1 %34, i64 48, i64 0
  %82 = mul i64 4, %81
  %83 = getelementptr i8, ptr %36, i64 %82
  %84 = mul i64 4, %done
  %85 = getelementptr i8, ptr %83, i64 %84
  %86 = load i32, ptr %85, align 1
  %wide27 = zext i32 %86 to i64
  %share.at28 = getelementptr i32, ptr %a, i64 %wide27
  call void @farside.prefetch(ptr %share.at28)
  %87 = call i1 @farside.in_view(ptr %1, ptr %share.at23)
  br i1 %87, label %quick30, label %end31, !prof !2
quick30:
  %88 = freeze ptr %share.at23
  %share24 = load i32, ptr %88, align 1
  store i32 %share24, ptr @result, align 4
  %e.next25 = add i64 %76, 1
  %more.edges26 = icmp ult i64 %e.next25, %last
  %89 = add i64 %done, 1
  %90 = icmp ne i64 %89, %length
  br i1 %90, label %quick32, label %quick
quick:
  br i1 %more.edges26, label %end, label %end29
end:
  %91 = load ptr, ptr %frame, align 8
  %92 = getelementptr i8, ptr %91, i64 512
  call void @farside.spend(ptr %92, i64 %done)
  br label %count
end29:
  %93 = load ptr, ptr %frame, align 8
  %94 = getelementptr i8, ptr %93, i64 512
  call void @farside.spend(ptr %94, i64 %done)
  br label %latch
end31:
  %95 = load ptr, ptr %frame, align 8
  %96 = getelementptr i8, ptr %95, i64 512
  call void @farside.spend(ptr %96, i64 %done)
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
  %12 = getelementptr i8, ptr %frame, i64 256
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
  %21 = getelementptr i8, ptr %frame, i64 384
  %22 = freeze ptr %20
  call void @farside.want_gather(ptr %21, ptr %22, i32 %10, i64 0)
  %23 = add i64 %.03, 1
  br label %next
}
