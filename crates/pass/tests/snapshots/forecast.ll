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
  %matches = icmp ne i64 %row, 0
  %kept = zext i1 %matches to i64
  %noted.next = add i64 %noted, %kept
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
; Gather [23] of [(0, 8)]
; @farside.sections: (2, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (5, 0, 0, 8, 0, 0.000000e+00, 1.000000e+00) (5, 1, 0, 8, 0, 0.000000e+00, 1.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (0, 0, 8, 0, 0, 0, -1) (1, 0, 8, 0, 0, 0, -1) (3, 1, 8, 0, 0, 0, -1) (2, 0, 8, 0, 0, 0, -1) (2, 0, 8, 0, 0, 0, 0) (3, 0, 8, 0, 0, 0, -1)
define void @f(ptr %keys, ptr %table, ptr %column, ptr %rows, i64 %n) #0 {
choose:
  %0 = alloca [3 x i64], align 8
  %1 = alloca [4 x i64], align 8
  %2 = alloca [8 x i64], align 8
  %3 = alloca [8 x i64], align 8
  %frame = alloca ptr, align 8
  store ptr null, ptr %frame, align 8
  %4 = call i1 @farside.enter(ptr %frame, ptr @farside.nest, i1 false)
  br i1 %4, label %plain1, label %batch
batch:
  %first = phi i64 [ %last, %done ], [ 0, %choose ]
  call void @farside.poll(ptr %frame, ptr @farside.nest)
  %last = add i64 %first, 1024
  br label %count
count:
  %i = phi i64 [ %first, %batch ], [ %i.next, %probe ], [ %i.next34, %end ]
  %noted = phi i64 [ 0, %batch ], [ %noted.next, %probe ], [ %noted.next33, %end ]
  %5 = load ptr, ptr %frame, align 8
  %6 = getelementptr i8, ptr %5, i64 768
  %7 = call i1 @farside.look_due(ptr %6)
  br i1 %7, label %look, label %head, !prof !0
look:
  store ptr %keys, ptr %1, align 8
  %8 = getelementptr i8, ptr %1, i64 8
  store i64 %i, ptr %8, align 8
  %9 = getelementptr i8, ptr %1, i64 16
  store ptr %table, ptr %9, align 8
  %10 = getelementptr i8, ptr %1, i64 24
  store i64 %last, ptr %10, align 8
  call void @farside.look_ahead(ptr %6, ptr @farside.route, ptr %1)
  br label %head
head:
  call void @farside.poll(ptr %frame, ptr @farside.nest)
  %11 = load ptr, ptr %frame, align 8
  %12 = getelementptr i8, ptr %11, i64 128
  %13 = call i1 @farside.is_open(ptr %12)
  br i1 %13, label %stretch24, label %checked
checked:
  %key.at = getelementptr i64, ptr %keys, i64 %i
  %14 = load ptr, ptr %frame, align 8
  %15 = call ptr @farside.stream(ptr %14, ptr %key.at)
  %key = load i64, ptr %15, align 1
  %slot = getelementptr i64, ptr %table, i64 %key
  %16 = load ptr, ptr %frame, align 8
  %17 = getelementptr i8, ptr %16, i64 128
  br label %checked44
checked44:
  %.153 = phi i64 [ %108, %end39 ], [ %i, %checked ]
  %.1 = phi i64 [ %109, %end39 ], [ %noted, %checked ]
  %.050 = phi ptr [ %slot28, %end39 ], [ %slot, %checked ]
  %.049 = phi ptr [ %113, %end39 ], [ %17, %checked ]
  %18 = call ptr @farside.gather(ptr %.049, ptr %.050, i64 0)
  %row = load i64, ptr %18, align 1
  %note = getelementptr i64, ptr %rows, i64 %.1
  %19 = load ptr, ptr %frame, align 8
  %20 = getelementptr i8, ptr %19, i64 256
  br label %probe
probe:
  %.052 = phi i64 [ %108, %end41 ], [ %.153, %checked44 ]
  %.051 = phi i64 [ %109, %end41 ], [ %.1, %checked44 ]
  %.048 = phi i64 [ %row29, %end41 ], [ %row, %checked44 ]
  %.047 = phi ptr [ %note30, %end41 ], [ %note, %checked44 ]
  %.0 = phi ptr [ %123, %end41 ], [ %20, %checked44 ]
  call void @farside.mapped(ptr %.0, ptr %.047, i64 8)
  store i64 %.048, ptr %.047, align 8
  %matches = icmp ne i64 %.048, 0
  %kept = zext i1 %matches to i64
  %noted.next = add i64 %.051, %kept
  %i.next = add i64 %.052, 1
  %probing = icmp ne i64 %i.next, %last
  br i1 %probing, label %count, label %between
between:
  br label %count45
count45:
  %j = phi i64 [ 0, %between ], [ %j.next, %read ]
  %21 = load ptr, ptr %frame, align 8
  %22 = getelementptr i8, ptr %21, i64 896
  %23 = call i1 @farside.look_due(ptr %22)
  br i1 %23, label %look46, label %read, !prof !0
look46:
  store ptr %rows, ptr %0, align 8
  %24 = getelementptr i8, ptr %0, i64 8
  store i64 %j, ptr %24, align 8
  %25 = getelementptr i8, ptr %0, i64 16
  store ptr %column, ptr %25, align 8
  call void @farside.look_ahead(ptr %22, ptr @farside.route.5, ptr %0)
  br label %read
read:
  call void @farside.poll(ptr %frame, ptr @farside.nest)
  %match = getelementptr i64, ptr %rows, i64 %j
  %index = load i64, ptr %match, align 8
  %cell = getelementptr i64, ptr %column, i64 %index
  %26 = load ptr, ptr %frame, align 8
  %27 = getelementptr i8, ptr %26, i64 384
  %28 = call ptr @farside.gather(ptr %27, ptr %cell, i64 0)
  %value = load i64, ptr %28, align 1
  store i64 %value, ptr @result, align 8
  %j.next = add i64 %j, 1
  %reading = icmp ne i64 %j.next, 1024
  br i1 %reading, label %count45, label %done
done:
  %more = icmp ult i64 %last, %n
  br i1 %more, label %batch, label %exit
exit:
  call void @farside.leave(ptr %frame)
  ret void
stretch24:
  %33 = load ptr, ptr %frame, align 8
  %34 = ptrtoint ptr %keys to i64
  %35 = mul i64 %34, 1
  %36 = add i64 0, %35
  %37 = mul i64 %i, 8
  %38 = add i64 %36, %37
  %39 = freeze i64 %38
  %40 = inttoptr i64 %39 to ptr
  %41 = call i1 @farside.is_far(ptr %40)
  %42 = call i64 @farside.steps_inside(ptr %33, ptr %40, i64 8)
  %43 = call ptr @farside.buffered(ptr %33, ptr %40)
  %44 = call i64 @farside.less(i64 %42, i64 48)
  %45 = load ptr, ptr %frame, align 8
  %46 = getelementptr i8, ptr %45, i64 768
  %47 = call i64 @farside.credit(ptr %46)
  %48 = mul i64 %i, 1
  %49 = add i64 1, %48
  %50 = freeze i64 %49
  %51 = freeze i64 %last
  %52 = sub i64 %51, %50
  %53 = icmp ne i64 %50, %51
  %54 = select i1 %53, i64 %52, i64 0
  %55 = udiv i64 %54, 1
  %56 = add i64 %55, 1
  %57 = call i64 @farside.least(i64 65536, i64 %44)
  %58 = call i64 @farside.least(i64 %57, i64 %47)
  %length = call i64 @farside.least(i64 %58, i64 %56)
  %59 = load ptr, ptr %frame, align 8
  %60 = getelementptr i8, ptr %59, i64 128
  %61 = load i64, ptr %60, align 8
  store i64 %61, ptr %3, align 8
  %62 = getelementptr i8, ptr %60, i64 8
  %63 = load i64, ptr %62, align 8
  %64 = getelementptr i8, ptr %3, i64 8
  store i64 %63, ptr %64, align 8
  %65 = getelementptr i8, ptr %60, i64 16
  %66 = load i64, ptr %65, align 8
  %67 = getelementptr i8, ptr %3, i64 16
  store i64 %66, ptr %67, align 8
  %68 = getelementptr i8, ptr %60, i64 24
  %69 = load i64, ptr %68, align 8
  %70 = getelementptr i8, ptr %3, i64 24
  store i64 %69, ptr %70, align 8
  %71 = getelementptr i8, ptr %60, i64 32
  %72 = load i64, ptr %71, align 8
  %73 = getelementptr i8, ptr %3, i64 32
  store i64 %72, ptr %73, align 8
  %74 = getelementptr i8, ptr %60, i64 40
  %75 = load i64, ptr %74, align 8
  %76 = getelementptr i8, ptr %3, i64 40
  store i64 %75, ptr %76, align 8
  %77 = getelementptr i8, ptr %60, i64 48
  %78 = load i64, ptr %77, align 8
  %79 = getelementptr i8, ptr %3, i64 48
  store i64 %78, ptr %79, align 8
  %80 = getelementptr i8, ptr %60, i64 56
  %81 = load i64, ptr %80, align 8
  %82 = getelementptr i8, ptr %3, i64 56
  store i64 %81, ptr %82, align 8
  %83 = load ptr, ptr %frame, align 8
  %84 = getelementptr i8, ptr %83, i64 256
  %85 = load i64, ptr %84, align 8
  store i64 %85, ptr %2, align 8
  %86 = getelementptr i8, ptr %84, i64 8
  %87 = load i64, ptr %86, align 8
  %88 = getelementptr i8, ptr %2, i64 8
  store i64 %87, ptr %88, align 8
  %89 = getelementptr i8, ptr %84, i64 16
  %90 = load i64, ptr %89, align 8
  %91 = getelementptr i8, ptr %2, i64 16
  store i64 %90, ptr %91, align 8
  %92 = getelementptr i8, ptr %84, i64 24
  %93 = load i64, ptr %92, align 8
  %94 = getelementptr i8, ptr %2, i64 24
  store i64 %93, ptr %94, align 8
  %95 = getelementptr i8, ptr %84, i64 32
  %96 = load i64, ptr %95, align 8
  %97 = getelementptr i8, ptr %2, i64 32
  store i64 %96, ptr %97, align 8
  %98 = getelementptr i8, ptr %84, i64 40
  %99 = load i64, ptr %98, align 8
  %100 = getelementptr i8, ptr %2, i64 40
  store i64 %99, ptr %100, align 8
  %101 = getelementptr i8, ptr %84, i64 48
  %102 = load i64, ptr %101, align 8
  %103 = getelementptr i8, ptr %2, i64 48
  store i64 %102, ptr %103, align 8
  %104 = getelementptr i8, ptr %84, i64 56
  %105 = load i64, ptr %104, align 8
  %106 = getelementptr i8, ptr %2, i64 56
  store i64 %105, ptr %106, align 8
  %107 = icmp ne i64 %length, 0
  br i1 %107, label %quick40, label %checked, !prof !1
quick40:
  %done25 = phi i64 [ %125, %quick38 ], [ 0, %stretch24 ]
  %108 = phi i64 [ %i.next34, %quick38 ], [ %i, %stretch24 ]
  %109 = phi i64 [ %noted.next33, %quick38 ], [ %noted, %stretch24 ]
  %110 = mul i64 8, %done25
  %111 = getelementptr i8, ptr %43, i64 %110
  %key27 = load i64, ptr %111, align 1
  %slot28 = getelementptr i64, ptr %table, i64 %key27
  %112 = load ptr, ptr %frame, align 8
  %113 = getelementptr i8, ptr %112, i64 128
  %114 = select i1 %41, i64 48, i64 0
  %115 = mul i64 8, %114
  %116 = getelementptr i8, ptr %43, i64 %115
  %117 = mul i64 8, %done25
  %118 = getelementptr i8, ptr %116, i64 %117
  %119 = load i64, ptr %118, align 1
  %slot36 = getelementptr i64, ptr %table, i64 %119
  call void @farside.prefetch(ptr %slot36)
  %120 = call i1 @farside.in_view(ptr %3, ptr %slot28)
  br i1 %120, label %quick42, label %end39, !prof !2
quick42:
  %121 = freeze ptr %slot28
  %row29 = load i64, ptr %121, align 1
  %note30 = getelementptr i64, ptr %rows, i64 %109
  %122 = load ptr, ptr %frame, align 8
  %123 = getelementptr i8, ptr %122, i64 256
  %124 = call i1 @farside.in_view(ptr %2, ptr %note30)
  br i1 %124, label %quick38, label %end41, !prof !2
quick38:
  store i64 %row29, ptr %note30, align 8
  %matches31 = icmp ne i64 %row29, 0
  %kept32 = zext i1 %matches31 to i64
  %noted.next33 = add i64 %109, %kept32
  %i.next34 = add i64 %108, 1
  %probing35 = icmp ne i64 %i.next34, %last
  %125 = add i64 %done25, 1
  %126 = icmp ne i64 %125, %length
  br i1 %126, label %quick40, label %quick
quick:
  br i1 %probing35, label %end, label %end37
end:
  %127 = load ptr, ptr %frame, align 8
  %128 = getelementptr i8, ptr %127, i64 768
  call void @farside.spend(ptr %128, i64 %done25)
  br label %count
end37:
  %129 = load ptr, ptr %frame, align 8
  %130 = getelementptr i8, ptr %129, i64 768
  call void @farside.spend(ptr %130, i64 %done25)
  br label %between
end39:
  %131 = load ptr, ptr %frame, align 8
  %132 = getelementptr i8, ptr %131, i64 768
  call void @farside.spend(ptr %132, i64 %done25)
  br label %checked44
end41:
  %133 = load ptr, ptr %frame, align 8
  %134 = getelementptr i8, ptr %133, i64 768
  call void @farside.spend(ptr %134, i64 %done25)
  br label %probe
}
define internal void @f.scout(ptr %frame, ptr %0) #8 {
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
define internal void @f.scout.1(ptr %frame, ptr %0) #8 {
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
