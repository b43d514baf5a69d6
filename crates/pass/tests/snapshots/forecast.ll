; The first loop notes row numbers, which the second reads a column at. The first loop's runahead slice asks for those lines too.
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
before:
  %0 = alloca [3 x i64], align 8
  %1 = alloca [4 x i64], align 8
  %2 = alloca [8 x i64], align 8
  %3 = alloca [8 x i64], align 8
  %allowance = alloca i64, align 8
  store i64 65536, ptr %allowance, align 8
  %countdown = alloca i64, align 8
  store i64 0, ptr %countdown, align 8
  %done1 = alloca i64, align 8
  store i64 0, ptr %done1, align 8
  %frame = alloca ptr, align 8
  store ptr null, ptr %frame, align 8
  br label %choose
choose:
  %4 = phi i64 [ 0, %before ], [ %33, %switch ], [ %first, %switch46 ]
  %5 = call i1 @farside.enter(ptr %frame, ptr %countdown, ptr %done1, ptr %allowance, ptr @farside.nest, i1 false)
  br i1 %5, label %switch, label %switch46
switch46:
  %first = phi i64 [ %last, %done ], [ %4, %choose ]
  %6 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 true)
  br i1 %6, label %choose, label %batch, !prof !0
batch:
  %last = add i64 %first, 1024
  br label %count
count:
  %i = phi i64 [ %first, %batch ], [ %i.next, %probe ], [ %i.next35, %end ]
  %noted = phi i64 [ 0, %batch ], [ %noted.next, %probe ], [ %noted.next34, %end ]
  %7 = load ptr, ptr %frame, align 8
  %8 = getelementptr i8, ptr %7, i64 768
  %9 = call i1 @farside.look_due(ptr %8)
  br i1 %9, label %look, label %head, !prof !0
look:
  store ptr %keys, ptr %1, align 8
  %10 = getelementptr i8, ptr %1, i64 8
  store i64 %i, ptr %10, align 8
  %11 = getelementptr i8, ptr %1, i64 16
  store ptr %table, ptr %11, align 8
  %12 = getelementptr i8, ptr %1, i64 24
  store i64 %last, ptr %12, align 8
  call void @farside.note_strips_prefetch(ptr %8)
  call void @farside.look_ahead(ptr %8, ptr @farside.slice, ptr %1)
  br label %head
head:
  %13 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 false)
  %14 = load ptr, ptr %frame, align 8
  %15 = getelementptr i8, ptr %14, i64 128
  %16 = call i1 @farside.is_open(ptr %15)
  br i1 %16, label %strip25, label %checked
checked:
  %key.at = getelementptr i64, ptr %keys, i64 %i
  %17 = load ptr, ptr %frame, align 8
  %18 = call ptr @farside.stream(ptr %17, ptr %key.at)
  %key = load i64, ptr %18, align 1
  %slot = getelementptr i64, ptr %table, i64 %key
  %19 = load ptr, ptr %frame, align 8
  %20 = getelementptr i8, ptr %19, i64 128
  br label %checked45
checked45:
  %.155 = phi i64 [ %125, %end40 ], [ %i, %checked ]
  %.1 = phi i64 [ %126, %end40 ], [ %noted, %checked ]
  %.052 = phi ptr [ %slot29, %end40 ], [ %slot, %checked ]
  %.051 = phi ptr [ %130, %end40 ], [ %20, %checked ]
  %21 = call ptr @farside.gather(ptr %.051, ptr %.052, i64 0)
  %row = load i64, ptr %21, align 1
  %note = getelementptr i64, ptr %rows, i64 %.1
  %22 = load ptr, ptr %frame, align 8
  %23 = getelementptr i8, ptr %22, i64 256
  br label %probe
probe:
  %.054 = phi i64 [ %125, %end42 ], [ %.155, %checked45 ]
  %.053 = phi i64 [ %126, %end42 ], [ %.1, %checked45 ]
  %.050 = phi i64 [ %row30, %end42 ], [ %row, %checked45 ]
  %.049 = phi ptr [ %note31, %end42 ], [ %note, %checked45 ]
  %.0 = phi ptr [ %140, %end42 ], [ %23, %checked45 ]
  call void @farside.mapped(ptr %.0, ptr %.049, i64 8)
  store i64 %.050, ptr %.049, align 8
  %matches = icmp ne i64 %.050, 0
  %kept = zext i1 %matches to i64
  %noted.next = add i64 %.053, %kept
  %i.next = add i64 %.054, 1
  %probing = icmp ne i64 %i.next, %last
  br i1 %probing, label %count, label %between
between:
  br label %count47
count47:
  %j = phi i64 [ 0, %between ], [ %j.next, %read ]
  %24 = load ptr, ptr %frame, align 8
  %25 = getelementptr i8, ptr %24, i64 896
  %26 = call i1 @farside.look_due(ptr %25)
  br i1 %26, label %look48, label %read, !prof !0
look48:
  store ptr %rows, ptr %0, align 8
  %27 = getelementptr i8, ptr %0, i64 8
  store i64 %j, ptr %27, align 8
  %28 = getelementptr i8, ptr %0, i64 16
  store ptr %column, ptr %28, align 8
  call void @farside.look_ahead(ptr %25, ptr @farside.slice.5, ptr %0)
  br label %read
read:
  %29 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 false)
  %match = getelementptr i64, ptr %rows, i64 %j
  %index = load i64, ptr %match, align 8
  %cell = getelementptr i64, ptr %column, i64 %index
  %30 = load ptr, ptr %frame, align 8
  %31 = getelementptr i8, ptr %30, i64 384
  %32 = call ptr @farside.gather(ptr %31, ptr %cell, i64 0)
  %value = load i64, ptr %32, align 1
  store i64 %value, ptr @result, align 8
  %j.next = add i64 %j, 1
  %reading = icmp ne i64 %j.next, 1024
  br i1 %reading, label %count47, label %done
done:
  %more = icmp ult i64 %last, %n
  br i1 %more, label %switch46, label %exit
exit:
  call void @farside.leave(ptr %frame, ptr %countdown)
  call void @farside.ran(ptr %done1, ptr %allowance, ptr @farside.nest)
  ret void
switch:
  %33 = phi i64 [ %last7, %plain6 ], [ %4, %choose ]
  %34 = load i64, ptr %done1, align 8
  %35 = load i64, ptr %allowance, align 8
  %36 = icmp uge i64 %34, %35
  br i1 %36, label %choose, label %plain2, !prof !0
strip25:
  %46 = load ptr, ptr %frame, align 8
  %47 = ptrtoint ptr %keys to i64
  %48 = mul i64 %47, 1
  %49 = add i64 0, %48
  %50 = mul i64 %i, 8
  %51 = add i64 %49, %50
  %52 = freeze i64 %51
  %53 = inttoptr i64 %52 to ptr
  %54 = call i64 @farside.steps_inside(ptr %46, ptr %53, i64 8)
  %55 = call ptr @farside.buffered(ptr %46, ptr %53)
  %56 = icmp ne ptr %55, %53
  %57 = call i64 @farside.reach(ptr %46, i64 8, i1 %56)
  %58 = call i64 @farside.least(i64 186, i64 %57)
  %59 = call i64 @farside.greatest(i64 %58, i64 48)
  %60 = call i64 @farside.less(i64 %54, i64 %59)
  %61 = load ptr, ptr %frame, align 8
  %62 = getelementptr i8, ptr %61, i64 768
  %63 = call i64 @farside.iterations_left(ptr %62)
  %64 = call i64 @farside.iterations_left(ptr %countdown)
  %65 = mul i64 %i, 1
  %66 = add i64 1, %65
  %67 = freeze i64 %66
  %68 = freeze i64 %last
  %69 = sub i64 %68, %67
  %70 = icmp ne i64 %67, %68
  %71 = select i1 %70, i64 %69, i64 0
  %72 = udiv i64 %71, 1
  %73 = add i64 %72, 1
  %74 = call i64 @farside.least(i64 %60, i64 %63)
  %75 = call i64 @farside.least(i64 %74, i64 %64)
  %length = call i64 @farside.least(i64 %75, i64 %73)
  %76 = load ptr, ptr %frame, align 8
  %77 = getelementptr i8, ptr %76, i64 128
  %78 = load i64, ptr %77, align 8
  store i64 %78, ptr %3, align 8
  %79 = getelementptr i8, ptr %77, i64 8
  %80 = load i64, ptr %79, align 8
  %81 = getelementptr i8, ptr %3, i64 8
  store i64 %80, ptr %81, align 8
  %82 = getelementptr i8, ptr %77, i64 16
  %83 = load i64, ptr %82, align 8
  %84 = getelementptr i8, ptr %3, i64 16
  store i64 %83, ptr %84, align 8
  %85 = getelementptr i8, ptr %77, i64 24
  %86 = load i64, ptr %85, align 8
  %87 = getelementptr i8, ptr %3, i64 24
  store i64 %86, ptr %87, align 8
  %88 = getelementptr i8, ptr %77, i64 32
  %89 = load i64, ptr %88, align 8
  %90 = getelementptr i8, ptr %3, i64 32
  store i64 %89, ptr %90, align 8
  %91 = getelementptr i8, ptr %77, i64 40
  %92 = load i64, ptr %91, align 8
  %93 = getelementptr i8, ptr %3, i64 40
  store i64 %92, ptr %93, align 8
  %94 = getelementptr i8, ptr %77, i64 48
  %95 = load i64, ptr %94, align 8
  %96 = getelementptr i8, ptr %3, i64 48
  store i64 %95, ptr %96, align 8
  %97 = getelementptr i8, ptr %77, i64 56
  %98 = load i64, ptr %97, align 8
  %99 = getelementptr i8, ptr %3, i64 56
  store i64 %98, ptr %99, align 8
  %100 = load ptr, ptr %frame, align 8
  %101 = getelementptr i8, ptr %100, i64 256
  %102 = load i64, ptr %101, align 8
  store i64 %102, ptr %2, align 8
  %103 = getelementptr i8, ptr %101, i64 8
  %104 = load i64, ptr %103, align 8
  %105 = getelementptr i8, ptr %2, i64 8
  store i64 %104, ptr %105, align 8
  %106 = getelementptr i8, ptr %101, i64 16
  %107 = load i64, ptr %106, align 8
  %108 = getelementptr i8, ptr %2, i64 16
  store i64 %107, ptr %108, align 8
  %109 = getelementptr i8, ptr %101, i64 24
  %110 = load i64, ptr %109, align 8
  %111 = getelementptr i8, ptr %2, i64 24
  store i64 %110, ptr %111, align 8
  %112 = getelementptr i8, ptr %101, i64 32
  %113 = load i64, ptr %112, align 8
  %114 = getelementptr i8, ptr %2, i64 32
  store i64 %113, ptr %114, align 8
  %115 = getelementptr i8, ptr %101, i64 40
  %116 = load i64, ptr %115, align 8
  %117 = getelementptr i8, ptr %2, i64 40
  store i64 %116, ptr %117, align 8
  %118 = getelementptr i8, ptr %101, i64 48
  %119 = load i64, ptr %118, align 8
  %120 = getelementptr i8, ptr %2, i64 48
  store i64 %119, ptr %120, align 8
  %121 = getelementptr i8, ptr %101, i64 56
  %122 = load i64, ptr %121, align 8
  %123 = getelementptr i8, ptr %2, i64 56
  store i64 %122, ptr %123, align 8
  %124 = icmp ne i64 %length, 0
  br i1 %124, label %quick41, label %checked, !prof !1
quick41:
  %done26 = phi i64 [ %142, %quick39 ], [ 0, %strip25 ]
  %125 = phi i64 [ %i.next35, %quick39 ], [ %i, %strip25 ]
  %126 = phi i64 [ %noted.next34, %quick39 ], [ %noted, %strip25 ]
  %127 = mul i64 8, %done26
  %128 = getelementptr i8, ptr %55, i64 %127
  %key28 = load i64, ptr %128, align 1
  %slot29 = getelementptr i64, ptr %table, i64 %key28
  %129 = load ptr, ptr %frame, align 8
  %130 = getelementptr i8, ptr %129, i64 128
  %131 = mul i64 8, %done26
  %132 = getelementptr i8, ptr %55, i64 %131
  %133 = mul i64 8, %59
  %134 = getelementptr i8, ptr %132, i64 %133
  %135 = call ptr @farside.readable_ahead(ptr %132, ptr %134, i64 8, i1 %56)
  %136 = load i64, ptr %135, align 1
  %slot37 = getelementptr i64, ptr %table, i64 %136
  call void @farside.prefetch(ptr %slot37)
  %137 = call i1 @farside.in_view(ptr %3, ptr %slot29)
  br i1 %137, label %quick43, label %end40, !prof !2
quick43:
  %138 = freeze ptr %slot29
  %row30 = load i64, ptr %138, align 1
  %note31 = getelementptr i64, ptr %rows, i64 %126
  %139 = load ptr, ptr %frame, align 8
  %140 = getelementptr i8, ptr %139, i64 256
  %141 = call i1 @farside.in_view(ptr %2, ptr %note31)
  br i1 %141, label %quick39, label %end42, !prof !2
quick39:
  store i64 %row30, ptr %note31, align 8
  %matches32 = icmp ne i64 %row30, 0
  %kept33 = zext i1 %matches32 to i64
  %noted.next34 = add i64 %126, %kept33
  %i.next35 = add i64 %125, 1
  %probing36 = icmp ne i64 %i.next35, %last
  %142 = add i64 %done26, 1
  %143 = icmp ne i64 %142, %length
  br i1 %143, label %quick41, label %quick
quick:
  br i1 %probing36, label %end, label %end38
end:
  %144 = load ptr, ptr %frame, align 8
  %145 = getelementptr i8, ptr %144, i64 768
  call void @farside.count_iterations(ptr %145, i64 %done26)
  call void @farside.count_iterations(ptr %countdown, i64 %done26)
  br label %count
end38:
  %146 = load ptr, ptr %frame, align 8
  %147 = getelementptr i8, ptr %146, i64 768
  call void @farside.count_iterations(ptr %147, i64 %done26)
  call void @farside.count_iterations(ptr %countdown, i64 %done26)
  br label %between
end40:
  %148 = load ptr, ptr %frame, align 8
  %149 = getelementptr i8, ptr %148, i64 768
  call void @farside.count_iterations(ptr %149, i64 %done26)
  call void @farside.count_iterations(ptr %countdown, i64 %done26)
  br label %checked45
end42:
  %150 = load ptr, ptr %frame, align 8
  %151 = getelementptr i8, ptr %150, i64 768
  call void @farside.count_iterations(ptr %151, i64 %done26)
  call void @farside.count_iterations(ptr %countdown, i64 %done26)
  br label %probe
}
define internal void @f.runahead(ptr %frame, ptr %0) #8 {
entry:
  %runahead = getelementptr i8, ptr %frame, i64 768
  %1 = load ptr, ptr %0, align 8
  %2 = getelementptr i8, ptr %0, i64 8
  %3 = load i64, ptr %2, align 8
  %4 = getelementptr i8, ptr %0, i64 16
  %5 = load ptr, ptr %4, align 8
  %6 = alloca i16, align 2
  store i16 0, ptr %6, align 2
  %7 = getelementptr i8, ptr %0, i64 24
  %8 = load i64, ptr %7, align 8
  %9 = call i64 @farside.runahead.first(ptr %runahead)
  %10 = call i32 @farside.runahead.order(i64 %9)
  %11 = call ptr @farside.runahead.waiting(ptr %runahead)
  %12 = icmp eq ptr %11, null
  br i1 %12, label %next, label %dispatch
stop:
  %.011 = phi i32 [ %15, %begin ], [ %15, %suspend ], [ %.1, %pause ], [ %65, %suspend6 ], [ %.2, %pause9 ], [ %.2, %resume ]
  call void @farside.runahead.return(ptr %runahead, i32 %.011)
  ret void
next:
  %.012 = phi i64 [ %34, %edge ], [ %43, %edge4 ], [ %3, %entry ]
  %.1 = phi i32 [ %15, %edge ], [ %15, %edge4 ], [ %10, %entry ]
  %.010 = phi i64 [ %14, %edge ], [ %14, %edge4 ], [ %9, %entry ]
  %13 = call i1 @farside.runahead.may_begin(ptr %runahead, i64 %.010)
  br i1 %13, label %begin, label %pause
begin:
  %14 = add i64 %.010, 1
  %15 = call i32 @farside.runahead.order(i64 %.010)
  store i16 -1, ptr %6, align 2
  %16 = getelementptr i64, ptr %1, i64 %.012
  %17 = freeze ptr %16
  %18 = call ptr @farside.load_ahead(ptr %frame, ptr %17, i32 %15)
  %19 = icmp eq ptr %18, null
  br i1 %19, label %stop, label %found
pause:
  %20 = freeze i64 %.012
  %21 = getelementptr i8, ptr %0, i64 8
  store i64 %20, ptr %21, align 8
  call void @farside.runahead.pause(ptr %runahead)
  br label %stop
found:
  %22 = load i64, ptr %18, align 1
  %23 = getelementptr i64, ptr %5, i64 %22
  %24 = getelementptr i8, ptr %frame, i64 128
  %25 = freeze ptr %23
  %26 = call ptr @farside.load_gathered_ahead(ptr %24, ptr %25, i32 %15, i64 0, ptr %6)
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
  %37 = call ptr @farside.runahead.suspend(ptr %runahead, i64 16)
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
  call void @farside.runahead.end(ptr %runahead, i32 %15)
  br label %edge
edge:
  br label %next
end2:
  call void @farside.runahead.end(ptr %runahead, i32 %15)
  br label %edge4
edge4:
  br label %next
dispatch:
  %.2 = phi i32 [ %10, %entry ], [ %65, %save7 ], [ %65, %found8 ]
  %.0 = phi ptr [ %11, %entry ], [ %59, %save7 ], [ %59, %found8 ]
  %46 = call i1 @farside.runahead.may_resume(ptr %runahead, ptr %.0)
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
  %53 = call ptr @farside.runahead.suspend(ptr %runahead, i64 16)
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
  call void @farside.runahead.prefetch_contexts(ptr %.0, i64 16)
  %60 = load i16, ptr %.0, align 2
  %61 = icmp eq i16 %60, 0
  br i1 %61, label %restore, label %stop
pause9:
  call void @farside.runahead.pause(ptr %runahead)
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
  %70 = call ptr @farside.load_gathered_ahead(ptr %68, ptr %69, i32 %65, i64 0, ptr %6)
  %71 = icmp eq ptr %70, null
  br i1 %71, label %suspend6, label %found8
}
define internal void @f.runahead.1(ptr %frame, ptr %0) #8 {
entry:
  %runahead = getelementptr i8, ptr %frame, i64 896
  %1 = load ptr, ptr %0, align 8
  %2 = getelementptr i8, ptr %0, i64 8
  %3 = load i64, ptr %2, align 8
  %4 = getelementptr i8, ptr %0, i64 16
  %5 = load ptr, ptr %4, align 8
  %6 = call i64 @farside.runahead.first(ptr %runahead)
  %7 = call i32 @farside.runahead.order(i64 %6)
  br label %next
stop:
  %.04 = phi i32 [ %10, %begin ], [ %.1, %pause ]
  call void @farside.runahead.return(ptr %runahead, i32 %.04)
  ret void
next:
  %.05 = phi i64 [ %3, %entry ], [ %27, %edge ]
  %.1 = phi i32 [ %7, %entry ], [ %10, %edge ]
  %.0 = phi i64 [ %6, %entry ], [ %9, %edge ]
  %8 = call i1 @farside.runahead.may_begin(ptr %runahead, i64 %.0)
  br i1 %8, label %begin, label %pause
begin:
  %9 = add i64 %.0, 1
  %10 = call i32 @farside.runahead.order(i64 %.0)
  %11 = getelementptr i64, ptr %1, i64 %.05
  %12 = getelementptr i8, ptr %frame, i64 640
  %13 = freeze ptr %11
  %14 = call ptr @farside.load_ahead(ptr %12, ptr %13, i32 %10)
  %15 = icmp eq ptr %14, null
  br i1 %15, label %stop, label %found
pause:
  %16 = freeze i64 %.05
  %17 = getelementptr i8, ptr %0, i64 8
  store i64 %16, ptr %17, align 8
  call void @farside.runahead.pause(ptr %runahead)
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
  call void @farside.runahead.end(ptr %runahead, i32 %10)
  br label %edge
edge:
  br label %next
}
