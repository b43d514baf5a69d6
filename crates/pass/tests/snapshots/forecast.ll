; The first loop notes row numbers, which the second reads a column at. The first loop's scout asks for those lines too.
; holds: farside.origin
; holds: farside.set_origin

@result = global i64 0

define void @f(ptr %keys, ptr %table, ptr %column, ptr %rows, i64 %n) {
entry:
  br label %batch
batch: ; plan: trips 16 nest
  %first = phi i64 [ 0, %entry ], [ %last, %done ]
  %last = add i64 %first, 1024
  br label %probe
probe: ; plan: trips 1024
  %i = phi i64 [ %first, %batch ], [ %i.next, %probe ]
  %noted = phi i64 [ 0, %batch ], [ %noted.next, %probe ]
  %key.at = getelementptr i64, ptr %keys, i64 %i
  %key = load i64, ptr %key.at ; plan: stream
  %slot = getelementptr i64, ptr %table, i64 %key
  %row = load i64, ptr %slot ; plan: gather 8
  %note = getelementptr i64, ptr %rows, i64 %noted
  store i64 %row, ptr %note
  %noted.next = add i64 %noted, 1
  %i.next = add i64 %i, 1
  %probing = icmp ne i64 %i.next, %last
  br i1 %probing, label %probe, label %between
between:
  br label %read
read: ; plan: trips 1024
  %j = phi i64 [ 0, %between ], [ %j.next, %read ]
  %match = getelementptr i64, ptr %rows, i64 %j
  %index = load i64, ptr %match
  %cell = getelementptr i64, ptr %column, i64 %index
  %value = load i64, ptr %cell ; plan: gather 8
  store i64 %value, ptr @result
  %j.next = add i64 %j, 1
  %reading = icmp ne i64 %j.next, 1024
  br i1 %reading, label %read, label %done
done:
  %more = icmp ult i64 %last, %n
  br i1 %more, label %batch, label %exit
exit:
  ret void
}

; ---- Output ----
; Stream [7]
; Gather [9] of [(0, 8)]
; Gather [21] of [(0, 8)]
; @farside.sections: (2, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (5, 0, 0, 8, 0, 0.000000e+00, 1.000000e+00) (5, 1, 0, 8, 0, 0.000000e+00, 1.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (0, 0, 8, 0, 0, 0, -1) (1, 0, 8, 0, 0, 0, -1) (3, 1, 8, 0, 0, 0, -1) (2, 0, 8, 0, 0, 0, -1) (2, 0, 8, 0, 0, 0, 0) (3, 0, 8, 0, 0, 0, -1)
define void @f(ptr %keys, ptr %table, ptr %column, ptr %rows, i64 %n) #0 {
choose:
  %0 = alloca [3 x i64], align 8
  %1 = alloca [4 x i64], align 8
  %2 = alloca [8 x i64], align 8
  %frame = alloca ptr, align 8
  store ptr null, ptr %frame, align 8
  %3 = call i1 @farside.enter(ptr %frame, ptr @farside.nest, i1 false)
  br i1 %3, label %plain1, label %batch
batch:
  %first = phi i64 [ %last, %done ], [ 0, %choose ]
  %last = add i64 %first, 1024
  br label %count
count:
  %i = phi i64 [ %first, %batch ], [ %i.next, %probe ], [ %i.next30, %end ]
  %noted = phi i64 [ 0, %batch ], [ %noted.next, %probe ], [ %noted.next29, %end ]
  %4 = load ptr, ptr %frame, align 8
  %5 = getelementptr i8, ptr %4, i64 768
  %6 = call i1 @farside.look_due(ptr %5)
  br i1 %6, label %look, label %stretch, !prof !0
look:
  store ptr %keys, ptr %1, align 8
  %7 = getelementptr i8, ptr %1, i64 8
  store i64 %i, ptr %7, align 8
  %8 = getelementptr i8, ptr %1, i64 16
  store ptr %table, ptr %8, align 8
  %9 = getelementptr i8, ptr %1, i64 24
  store i64 %last, ptr %9, align 8
  call void @farside.look_ahead(ptr %5, ptr @farside.route, ptr %1)
  br label %stretch
checked:
  %key.at = getelementptr i64, ptr %keys, i64 %i
  %10 = load ptr, ptr %frame, align 8
  %11 = call ptr @farside.stream(ptr %10, ptr %key.at)
  %key = load i64, ptr %11, align 1
  %slot = getelementptr i64, ptr %table, i64 %key
  %12 = load ptr, ptr %frame, align 8
  %13 = getelementptr i8, ptr %12, i64 128
  br label %probe
probe:
  %.042 = phi i64 [ %95, %end35 ], [ %i, %checked ]
  %.041 = phi i64 [ %96, %end35 ], [ %noted, %checked ]
  %.040 = phi ptr [ %slot26, %end35 ], [ %slot, %checked ]
  %.0 = phi ptr [ %100, %end35 ], [ %13, %checked ]
  %14 = call ptr @farside.gather(ptr %.0, ptr %.040, i64 0)
  %row = load i64, ptr %14, align 1
  %note = getelementptr i64, ptr %rows, i64 %.041
  %15 = load ptr, ptr %frame, align 8
  %16 = getelementptr i8, ptr %15, i64 256
  call void @farside.mapped(ptr %16, ptr %note, i64 8)
  store i64 %row, ptr %note, align 8
  %noted.next = add i64 %.041, 1
  %i.next = add i64 %.042, 1
  %probing = icmp ne i64 %i.next, %last
  br i1 %probing, label %count, label %between
between:
  br label %count38
count38:
  %j = phi i64 [ 0, %between ], [ %j.next, %read ]
  %17 = load ptr, ptr %frame, align 8
  %18 = getelementptr i8, ptr %17, i64 896
  %19 = call i1 @farside.look_due(ptr %18)
  br i1 %19, label %look39, label %read, !prof !0
look39:
  store ptr %rows, ptr %0, align 8
  %20 = getelementptr i8, ptr %0, i64 8
  store i64 %j, ptr %20, align 8
  %21 = getelementptr i8, ptr %0, i64 16
  store ptr %column, ptr %21, align 8
  call void @farside.look_ahead(ptr %18, ptr @farside.route.5, ptr %0)
  br label %read
read:
  %match = getelementptr i64, ptr %rows, i64 %j
  %index = load i64, ptr %match, align 8
  %cell = getelementptr i64, ptr %column, i64 %index
  %22 = load ptr, ptr %frame, align 8
  %23 = getelementptr i8, ptr %22, i64 384
  %24 = call ptr @farside.gather(ptr %23, ptr %cell, i64 0)
  %value = load i64, ptr %24, align 1
  store i64 %value, ptr @result, align 8
  %j.next = add i64 %j, 1
  %reading = icmp ne i64 %j.next, 1024
  br i1 %reading, label %count38, label %done
done:
  %more = icmp ult i64 %last, %n
  br i1 %more, label %batch, label %exit
exit:
  call void @farside.leave(ptr %frame)
  ret void
stretch:
  %29 = load ptr, ptr %frame, align 8
  %30 = getelementptr i8, ptr %29, i64 128
  %31 = call i1 @farside.is_open(ptr %30)
  br i1 %31, label %stretch22, label %checked
stretch22:
  %32 = load ptr, ptr %frame, align 8
  %33 = ptrtoint ptr %keys to i64
  %34 = mul i64 %33, 1
  %35 = add i64 0, %34
  %36 = mul i64 %i, 8
  %37 = add i64 %35, %36
  %38 = freeze i64 %37
  %39 = inttoptr i64 %38 to ptr
  %40 = call i1 @farside.is_far(ptr %39)
  %41 = call i64 @farside.steps_inside(ptr %32, ptr %39, i64 8)
  %42 = call ptr @farside.buffered(ptr %32, ptr %39)
  %43 = load ptr, ptr %frame, align 8
  %44 = getelementptr i8, ptr %43, i64 256
  %45 = ptrtoint ptr %rows to i64
  %46 = mul i64 %45, 1
  %47 = add i64 0, %46
  %48 = mul i64 %noted, 8
  %49 = add i64 %47, %48
  %50 = freeze i64 %49
  %51 = inttoptr i64 %50 to ptr
  %52 = call i1 @farside.is_far(ptr %51)
  %53 = call i64 @farside.steps_inside(ptr %44, ptr %51, i64 8)
  %54 = call i64 @farside.less(i64 %41, i64 48)
  %55 = call i64 @farside.less(i64 %53, i64 0)
  %56 = load ptr, ptr %frame, align 8
  %57 = getelementptr i8, ptr %56, i64 768
  %58 = call i64 @farside.credit(ptr %57)
  %59 = mul i64 %i, 1
  %60 = add i64 1, %59
  %61 = freeze i64 %60
  %62 = freeze i64 %last
  %63 = sub i64 %62, %61
  %64 = icmp ne i64 %61, %62
  %65 = select i1 %64, i64 %63, i64 0
  %66 = udiv i64 %65, 1
  %67 = add i64 %66, 1
  %68 = call i64 @farside.least(i64 %54, i64 %55)
  %69 = call i64 @farside.least(i64 %68, i64 %58)
  %length = call i64 @farside.least(i64 %69, i64 %67)
  %70 = load ptr, ptr %frame, align 8
  %71 = getelementptr i8, ptr %70, i64 128
  %72 = load i64, ptr %71, align 8
  store i64 %72, ptr %2, align 8
  %73 = getelementptr i8, ptr %71, i64 8
  %74 = load i64, ptr %73, align 8
  %75 = getelementptr i8, ptr %2, i64 8
  store i64 %74, ptr %75, align 8
  %76 = getelementptr i8, ptr %71, i64 16
  %77 = load i64, ptr %76, align 8
  %78 = getelementptr i8, ptr %2, i64 16
  store i64 %77, ptr %78, align 8
  %79 = getelementptr i8, ptr %71, i64 24
  %80 = load i64, ptr %79, align 8
  %81 = getelementptr i8, ptr %2, i64 24
  store i64 %80, ptr %81, align 8
  %82 = getelementptr i8, ptr %71, i64 32
  %83 = load i64, ptr %82, align 8
  %84 = getelementptr i8, ptr %2, i64 32
  store i64 %83, ptr %84, align 8
  %85 = getelementptr i8, ptr %71, i64 40
  %86 = load i64, ptr %85, align 8
  %87 = getelementptr i8, ptr %2, i64 40
  store i64 %86, ptr %87, align 8
  %88 = getelementptr i8, ptr %71, i64 48
  %89 = load i64, ptr %88, align 8
  %90 = getelementptr i8, ptr %2, i64 48
  store i64 %89, ptr %90, align 8
  %91 = getelementptr i8, ptr %71, i64 56
  %92 = load i64, ptr %91, align 8
  %93 = getelementptr i8, ptr %2, i64 56
  store i64 %92, ptr %93, align 8
  %94 = icmp ne i64 %length, 0
  br i1 %94, label %quick36, label %checked, !prof !1
quick36:
  %done23 = phi i64 [ %109, %quick34 ], [ 0, %stretch22 ]
  %95 = phi i64 [ %i.next30, %quick34 ], [ %i, %stretch22 ]
  %96 = phi i64 [ %noted.next29, %quick34 ], [ %noted, %stretch22 ]
  %97 = mul i64 8, %done23
  %98 = getelementptr i8, ptr %42, i64 %97
  %key25 = load i64, ptr %98, align 1
  %slot26 = getelementptr i64, ptr %table, i64 %key25
  %99 = load ptr, ptr %frame, align 8
  %100 = getelementptr i8, ptr %99, i64 128
  %101 = select i1 %40, i64 48, i64 0
  %102 = mul i64 8, %101
  %103 = getelementptr i8, ptr %42, i64 %102
  %104 = mul i64 8, %done23
  %105 = getelementptr i8, ptr %103, i64 %104
  %106 = load i64, ptr %105, align 1
  %slot32 = getelementptr i64, ptr %table, i64 %106
  call void @farside.prefetch(ptr %slot32)
  %107 = call i1 @farside.in_view(ptr %2, ptr %slot26)
  br i1 %107, label %quick34, label %end35, !prof !2
quick34:
  %108 = freeze ptr %slot26
  %row27 = load i64, ptr %108, align 1
  %note28 = getelementptr i64, ptr %rows, i64 %96
  store i64 %row27, ptr %note28, align 8
  %noted.next29 = add i64 %96, 1
  %i.next30 = add i64 %95, 1
  %probing31 = icmp ne i64 %i.next30, %last
  %109 = add i64 %done23, 1
  %110 = icmp ne i64 %109, %length
  br i1 %110, label %quick36, label %quick
quick:
  br i1 %probing31, label %end, label %end33
end:
  %111 = load ptr, ptr %frame, align 8
  %112 = getelementptr i8, ptr %111, i64 768
  call void @farside.spend(ptr %112, i64 %done23)
  br label %count
end33:
  %113 = load ptr, ptr %frame, align 8
  %114 = getelementptr i8, ptr %113, i64 768
  call void @farside.spend(ptr %114, i64 %done23)
  br label %between
end35:
  %115 = load ptr, ptr %frame, align 8
  %116 = getelementptr i8, ptr %115, i64 768
  call void @farside.spend(ptr %116, i64 %done23)
  br label %probe
}
define internal void @f.scout(ptr %frame, ptr %0) #4 {
entry:
  %scout = getelementptr i8, ptr %frame, i64 768
  %1 = load ptr, ptr %0, align 8
  %2 = getelementptr i8, ptr %0, i64 8
  %3 = load i64, ptr %2, align 8
  %4 = getelementptr i8, ptr %0, i64 16
  %5 = load ptr, ptr %4, align 8
  %6 = alloca i16, align 2
  store i16 0, ptr %6, align 2
  %7 = getelementptr i8, ptr %0, i64 24
  %8 = load i64, ptr %7, align 8
  %9 = call i64 @farside.scout.first(ptr %scout)
  %10 = call i32 @farside.scout.order(i64 %9)
  %11 = call ptr @farside.scout.waiting(ptr %scout)
  %12 = icmp eq ptr %11, null
  br i1 %12, label %next, label %dispatch
stop:
  %.011 = phi i32 [ %15, %begin ], [ %15, %suspend ], [ %.1, %pause ], [ %65, %suspend6 ], [ %.2, %pause9 ], [ %.2, %resume ]
  call void @farside.scout.return(ptr %scout, i32 %.011)
  ret void
next:
  %.012 = phi i64 [ %34, %edge ], [ %43, %edge4 ], [ %3, %entry ]
  %.1 = phi i32 [ %15, %edge ], [ %15, %edge4 ], [ %10, %entry ]
  %.010 = phi i64 [ %14, %edge ], [ %14, %edge4 ], [ %9, %entry ]
  %13 = call i1 @farside.scout.may_begin(ptr %scout, i64 %.010)
  br i1 %13, label %begin, label %pause
begin:
  %14 = add i64 %.010, 1
  %15 = call i32 @farside.scout.order(i64 %.010)
  store i16 -1, ptr %6, align 2
  %16 = getelementptr i64, ptr %1, i64 %.012
  %17 = freeze ptr %16
  %18 = call ptr @farside.peek(ptr %frame, ptr %17, i32 %15)
  %19 = icmp eq ptr %18, null
  br i1 %19, label %stop, label %found
pause:
  %20 = freeze i64 %.012
  %21 = getelementptr i8, ptr %0, i64 8
  store i64 %20, ptr %21, align 8
  call void @farside.scout.pause(ptr %scout)
  br label %stop
found:
  %22 = load i64, ptr %18, align 1
  %23 = getelementptr i64, ptr %5, i64 %22
  %24 = getelementptr i8, ptr %frame, i64 128
  %25 = freeze ptr %23
  %26 = call ptr @farside.peek_gather(ptr %24, ptr %25, i32 %15, i64 0, ptr %6)
  %27 = icmp eq ptr %26, null
  br i1 %27, label %suspend, label %found1
found1:
  %28 = load i64, ptr %26, align 1
  %29 = getelementptr i8, ptr %frame, i64 512
  %30 = freeze i64 %28
  %31 = mul i64 %30, 8
  %32 = call ptr @farside.origin(ptr %29)
  %33 = getelementptr i8, ptr %32, i64 %31
  call void @farside.want_gather(ptr %29, ptr %33, i32 %15, i64 0)
  %34 = add i64 %.012, 1
  %35 = icmp ne i64 %34, %8
  %36 = freeze i1 %35
  br i1 %36, label %edge, label %end, !prof !2
suspend:
  %37 = call ptr @farside.scout.suspend(ptr %scout, i64 16)
  %38 = icmp eq ptr %37, null
  br i1 %38, label %stop, label %save
save:
  store i16 0, ptr %37, align 2
  %39 = getelementptr i8, ptr %37, i64 2
  %40 = load i16, ptr %6, align 2
  store i16 %40, ptr %39, align 1
  %41 = getelementptr i8, ptr %37, i64 4
  store i32 %15, ptr %41, align 1
  %42 = getelementptr i8, ptr %37, i64 8
  store ptr %23, ptr %42, align 1
  %43 = add i64 %.012, 1
  %44 = icmp ne i64 %43, %8
  %45 = freeze i1 %44
  br i1 %45, label %edge4, label %end2, !prof !2
end:
  call void @farside.scout.end(ptr %scout, i32 %15)
  br label %edge
edge:
  br label %next
end2:
  call void @farside.scout.end(ptr %scout, i32 %15)
  br label %edge4
edge4:
  br label %next
dispatch:
  %.2 = phi i32 [ %10, %entry ], [ %65, %save7 ], [ %65, %found8 ]
  %.0 = phi ptr [ %11, %entry ], [ %59, %save7 ], [ %59, %found8 ]
  %46 = call i1 @farside.scout.may_resume(ptr %scout, ptr %.0)
  br i1 %46, label %resume, label %pause9
found8:
  %47 = load i64, ptr %70, align 1
  %48 = getelementptr i8, ptr %frame, i64 512
  %49 = freeze i64 %47
  %50 = mul i64 %49, 8
  %51 = call ptr @farside.origin(ptr %48)
  %52 = getelementptr i8, ptr %51, i64 %50
  call void @farside.want_gather(ptr %48, ptr %52, i32 %65, i64 0)
  br label %dispatch
suspend6:
  %53 = call ptr @farside.scout.suspend(ptr %scout, i64 16)
  %54 = icmp eq ptr %53, null
  br i1 %54, label %stop, label %save7
save7:
  store i16 0, ptr %53, align 2
  %55 = getelementptr i8, ptr %53, i64 2
  %56 = load i16, ptr %6, align 2
  store i16 %56, ptr %55, align 1
  %57 = getelementptr i8, ptr %53, i64 4
  store i32 %65, ptr %57, align 1
  %58 = getelementptr i8, ptr %53, i64 8
  store ptr %67, ptr %58, align 1
  br label %dispatch
resume:
  %59 = getelementptr i8, ptr %.0, i64 16
  call void @farside.scout.prefetch_records(ptr %.0, i64 16)
  %60 = load i16, ptr %.0, align 2
  %61 = icmp eq i16 %60, 0
  br i1 %61, label %restore, label %stop
pause9:
  call void @farside.scout.pause(ptr %scout)
  br label %stop
restore:
  %62 = getelementptr i8, ptr %.0, i64 2
  %63 = load i16, ptr %62, align 1
  store i16 %63, ptr %6, align 2
  %64 = getelementptr i8, ptr %.0, i64 4
  %65 = load i32, ptr %64, align 1
  %66 = getelementptr i8, ptr %.0, i64 8
  %67 = load ptr, ptr %66, align 1
  %68 = getelementptr i8, ptr %frame, i64 128
  %69 = freeze ptr %67
  %70 = call ptr @farside.peek_gather(ptr %68, ptr %69, i32 %65, i64 0, ptr %6)
  %71 = icmp eq ptr %70, null
  br i1 %71, label %suspend6, label %found8
}
define internal void @f.scout.1(ptr %frame, ptr %0) #4 {
entry:
  %scout = getelementptr i8, ptr %frame, i64 896
  %1 = load ptr, ptr %0, align 8
  %2 = getelementptr i8, ptr %0, i64 8
  %3 = load i64, ptr %2, align 8
  %4 = getelementptr i8, ptr %0, i64 16
  %5 = load ptr, ptr %4, align 8
  %6 = call i64 @farside.scout.first(ptr %scout)
  %7 = call i32 @farside.scout.order(i64 %6)
  br label %next
stop:
  %.04 = phi i32 [ %10, %begin ], [ %.1, %pause ]
  call void @farside.scout.return(ptr %scout, i32 %.04)
  ret void
next:
  %.05 = phi i64 [ %3, %entry ], [ %27, %edge ]
  %.1 = phi i32 [ %7, %entry ], [ %10, %edge ]
  %.0 = phi i64 [ %6, %entry ], [ %9, %edge ]
  %8 = call i1 @farside.scout.may_begin(ptr %scout, i64 %.0)
  br i1 %8, label %begin, label %pause
begin:
  %9 = add i64 %.0, 1
  %10 = call i32 @farside.scout.order(i64 %.0)
  %11 = getelementptr i64, ptr %1, i64 %.05
  %12 = getelementptr i8, ptr %frame, i64 640
  %13 = freeze ptr %11
  %14 = call ptr @farside.peek(ptr %12, ptr %13, i32 %10)
  %15 = icmp eq ptr %14, null
  br i1 %15, label %stop, label %found
pause:
  %16 = freeze i64 %.05
  %17 = getelementptr i8, ptr %0, i64 8
  store i64 %16, ptr %17, align 8
  call void @farside.scout.pause(ptr %scout)
  br label %stop
found:
  %18 = load i64, ptr %14, align 1
  %19 = getelementptr i64, ptr %5, i64 %18
  %20 = getelementptr i8, ptr %frame, i64 384
  %21 = freeze ptr %19
  call void @farside.want_gather(ptr %20, ptr %21, i32 %10, i64 0)
  %22 = freeze i64 %18
  %23 = mul i64 %22, -8
  %24 = getelementptr i8, ptr %19, i64 %23
  %25 = freeze ptr %24
  %26 = getelementptr i8, ptr %frame, i64 512
  call void @farside.set_origin(ptr %26, ptr %25)
  %27 = add i64 %.05, 1
  %28 = icmp ne i64 %27, 1024
  %29 = freeze i1 %28
  br i1 %29, label %edge, label %end, !prof !2
end:
  call void @farside.scout.end(ptr %scout, i32 %10)
  br label %edge
edge:
  br label %next
}
