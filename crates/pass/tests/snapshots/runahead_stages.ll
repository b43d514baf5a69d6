; Three stages of a short batch hand values on in one array. The runahead slice of the batches computes those itself.
; lacks: farside.origin

@result = global i64 0

define void @f(ptr %keys, ptr %table, ptr %column, i64 %n) {
entry:
  %rows = alloca [32 x i64]
  br label %batch
batch: ; plan: trips 4096 nest
  %first = phi i64 [ 0, %entry ], [ %last, %done ]
  %last = add i64 %first, 32
  br label %hash
hash: ; plan: trips 32
  %i = phi i64 [ %first, %batch ], [ %i.next, %hash ]
  %end = phi ptr [ %rows, %batch ], [ %end.next, %hash ]
  %key.at = getelementptr i64, ptr %keys, i64 %i
  %key = load i64, ptr %key.at ; plan: stream
  %hashed = urem i64 %key, %n
  store i64 %hashed, ptr %end
  %end.next = getelementptr i8, ptr %end, i64 8
  %i.next = add i64 %i, 1
  %hashing = icmp ne i64 %i.next, %last
  br i1 %hashing, label %hash, label %hashes
hashes:
  br label %probe
probe: ; plan: trips 32
  %j = phi i64 [ 0, %hashes ], [ %j.next, %probe ]
  %own = getelementptr i64, ptr %rows, i64 %j
  %bucket = load i64, ptr %own
  %slot = getelementptr i64, ptr %table, i64 %bucket
  %row = load i64, ptr %slot ; plan: gather 8
  store i64 %row, ptr %own
  %j.next = add i64 %j, 1
  %probing = icmp ne i64 %j.next, 32
  br i1 %probing, label %probe, label %matches
matches:
  br label %read
read: ; plan: trips 32
  %k = phi i64 [ 0, %matches ], [ %k.next, %read ]
  %match = getelementptr i64, ptr %rows, i64 %k
  %index = load i64, ptr %match
  %cell = getelementptr i64, ptr %column, i64 %index
  %value = load i64, ptr %cell ; plan: gather 8
  store i64 %value, ptr @result
  %k.next = add i64 %k, 1
  %reading = icmp ne i64 %k.next, 32
  br i1 %reading, label %read, label %done
done:
  %more = icmp ult i64 %last, %n
  br i1 %more, label %batch, label %exit
exit:
  ret void
}

; ---- Output ----
; Stream [8]
; Gather [20] of [(0, 8)]
; Gather [30] of [(0, 8)]
; @farside.sections: (2, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (5, 0, 0, 8, 0, 0.000000e+00, 1.000000e+00) (5, 0, 0, 8, 0, 0.000000e+00, 1.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (0, 0, 8, 0, 0, 0, -1) (1, 0, 8, 0, 0, 0, -1) (2, 0, 8, 0, 0, 0, -1) (3, 0, 8, 0, 0, 0, -1)
define void @f(ptr %keys, ptr %table, ptr %column, i64 %n) #0 {
before:
  %0 = alloca [3 x i64], align 8
  %1 = alloca [5 x i64], align 8
  %allowance = alloca i64, align 8
  store i64 65536, ptr %allowance, align 8
  %countdown = alloca i64, align 8
  store i64 0, ptr %countdown, align 8
  %done1 = alloca i64, align 8
  store i64 0, ptr %done1, align 8
  %frame = alloca ptr, align 8
  store ptr null, ptr %frame, align 8
  %rows = alloca [32 x i64], align 8
  br label %choose
choose:
  %2 = phi i64 [ 0, %before ], [ %53, %switch ], [ %first, %switch41 ]
  %3 = call i1 @farside.enter(ptr %frame, ptr %countdown, ptr %done1, ptr %allowance, ptr @farside.nest, i1 false)
  br i1 %3, label %switch, label %switch41
switch41:
  %first = phi i64 [ %last, %done ], [ %2, %choose ]
  %4 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 true)
  br i1 %4, label %choose, label %count, !prof !0
count:
  %5 = load ptr, ptr %frame, align 8
  %6 = getelementptr i8, ptr %5, i64 512
  %7 = call i1 @farside.look_due(ptr %6)
  br i1 %7, label %look, label %batch, !prof !0
look:
  store i64 %first, ptr %1, align 8
  %8 = getelementptr i8, ptr %1, i64 8
  store ptr %keys, ptr %8, align 8
  %9 = getelementptr i8, ptr %1, i64 16
  store i64 %n, ptr %9, align 8
  %10 = getelementptr i8, ptr %1, i64 24
  store ptr %table, ptr %10, align 8
  %11 = getelementptr i8, ptr %1, i64 32
  store ptr %column, ptr %11, align 8
  call void @farside.look_ahead(ptr %6, ptr @farside.slice, ptr %1)
  br label %batch
batch:
  %last = add i64 %first, 32
  br label %head
head:
  %i = phi i64 [ %first, %batch ], [ %i.next, %hash ], [ %i.next35, %end37 ]
  %end = phi ptr [ %rows, %batch ], [ %end.next, %hash ], [ %end.next34, %end37 ]
  %12 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 false)
  %13 = load ptr, ptr %frame, align 8
  %14 = ptrtoint ptr %keys to i64
  %15 = mul i64 %14, 1
  %16 = add i64 0, %15
  %17 = mul i64 %i, 8
  %18 = add i64 %16, %17
  %19 = freeze i64 %18
  %20 = inttoptr i64 %19 to ptr
  %21 = call i64 @farside.steps_inside(ptr %13, ptr %20, i64 8)
  %22 = call ptr @farside.buffered(ptr %13, ptr %20)
  %23 = call i64 @farside.less(i64 %21, i64 0)
  %24 = call i64 @farside.iterations_left(ptr %countdown)
  %25 = mul i64 %i, 1
  %26 = add i64 1, %25
  %27 = freeze i64 %26
  %28 = freeze i64 %last
  %29 = sub i64 %28, %27
  %30 = icmp ne i64 %27, %28
  %31 = select i1 %30, i64 %29, i64 0
  %32 = udiv i64 %31, 1
  %33 = add i64 %32, 1
  %34 = call i64 @farside.least(i64 %23, i64 %24)
  %length = call i64 @farside.least(i64 %34, i64 %33)
  %35 = icmp ne i64 %length, 0
  br i1 %35, label %quick39, label %hash, !prof !1
hash:
  %key.at = getelementptr i64, ptr %keys, i64 %i
  %36 = load ptr, ptr %frame, align 8
  %37 = call ptr @farside.stream(ptr %36, ptr %key.at)
  %key = load i64, ptr %37, align 1
  %hashed = urem i64 %key, %n
  store i64 %hashed, ptr %end, align 8
  %end.next = getelementptr i8, ptr %end, i64 8
  %i.next = add i64 %i, 1
  %hashing = icmp ne i64 %i.next, %last
  br i1 %hashing, label %head, label %hashes
hashes:
  br label %probe
probe:
  %j = phi i64 [ 0, %hashes ], [ %j.next, %probe ]
  %38 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 false)
  %own = getelementptr i64, ptr %rows, i64 %j
  %bucket = load i64, ptr %own, align 8
  %slot = getelementptr i64, ptr %table, i64 %bucket
  %39 = load ptr, ptr %frame, align 8
  %40 = getelementptr i8, ptr %39, i64 128
  %41 = call ptr @farside.gather(ptr %40, ptr %slot, i64 0)
  %row = load i64, ptr %41, align 1
  store i64 %row, ptr %own, align 8
  %j.next = add i64 %j, 1
  %probing = icmp ne i64 %j.next, 32
  br i1 %probing, label %probe, label %matches
matches:
  %42 = load ptr, ptr %frame, align 8
  %43 = getelementptr i8, ptr %42, i64 640
  call void @farside.grant(ptr %43, i64 256)
  br label %count42
count42:
  %k = phi i64 [ 0, %matches ], [ %k.next, %read ]
  %44 = load ptr, ptr %frame, align 8
  %45 = getelementptr i8, ptr %44, i64 640
  %46 = call i1 @farside.look_due(ptr %45)
  br i1 %46, label %look43, label %read, !prof !0
look43:
  store ptr %rows, ptr %0, align 8
  %47 = getelementptr i8, ptr %0, i64 8
  store i64 %k, ptr %47, align 8
  %48 = getelementptr i8, ptr %0, i64 16
  store ptr %column, ptr %48, align 8
  call void @farside.look_ahead(ptr %45, ptr @farside.slice.5, ptr %0)
  br label %read
read:
  %49 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 false)
  %match = getelementptr i64, ptr %rows, i64 %k
  %index = load i64, ptr %match, align 8
  %cell = getelementptr i64, ptr %column, i64 %index
  %50 = load ptr, ptr %frame, align 8
  %51 = getelementptr i8, ptr %50, i64 256
  %52 = call ptr @farside.gather(ptr %51, ptr %cell, i64 0)
  %value = load i64, ptr %52, align 1
  store i64 %value, ptr @result, align 8
  %k.next = add i64 %k, 1
  %reading = icmp ne i64 %k.next, 32
  br i1 %reading, label %count42, label %done
done:
  %more = icmp ult i64 %last, %n
  br i1 %more, label %switch41, label %exit
exit:
  call void @farside.leave(ptr %frame, ptr %countdown)
  call void @farside.ran(ptr %done1, ptr %allowance, ptr @farside.nest)
  ret void
switch:
  %53 = phi i64 [ %last9, %plain8 ], [ %2, %choose ]
  %54 = load i64, ptr %done1, align 8
  %55 = load i64, ptr %allowance, align 8
  %56 = icmp uge i64 %54, %55
  br i1 %56, label %choose, label %plain2, !prof !0
quick39:
  %done30 = phi i64 [ %73, %quick39 ], [ 0, %head ]
  %69 = phi i64 [ %i.next35, %quick39 ], [ %i, %head ]
  %70 = phi ptr [ %end.next34, %quick39 ], [ %end, %head ]
  %71 = mul i64 8, %done30
  %72 = getelementptr i8, ptr %22, i64 %71
  %key32 = load i64, ptr %72, align 1
  %hashed33 = urem i64 %key32, %n
  store i64 %hashed33, ptr %70, align 8
  %end.next34 = getelementptr i8, ptr %70, i64 8
  %i.next35 = add i64 %69, 1
  %hashing36 = icmp ne i64 %i.next35, %last
  %73 = add i64 %done30, 1
  %74 = icmp ne i64 %73, %length
  br i1 %74, label %quick39, label %quick
quick:
  br i1 %hashing36, label %end37, label %end38
end37:
  call void @farside.count_iterations(ptr %countdown, i64 %done30)
  br label %head
end38:
  call void @farside.count_iterations(ptr %countdown, i64 %done30)
  br label %hashes
}
define internal void @f.runahead(ptr %frame, ptr %0) #8 {
entry:
  %runahead = getelementptr i8, ptr %frame, i64 512
  %1 = load i64, ptr %0, align 8
  %2 = getelementptr i8, ptr %0, i64 8
  %3 = load ptr, ptr %2, align 8
  %4 = getelementptr i8, ptr %0, i64 16
  %5 = load i64, ptr %4, align 8
  %6 = getelementptr i8, ptr %0, i64 24
  %7 = load ptr, ptr %6, align 8
  %8 = alloca i16, align 2
  store i16 0, ptr %8, align 2
  %9 = getelementptr i8, ptr %0, i64 32
  %10 = load ptr, ptr %9, align 8
  %11 = call i64 @farside.runahead.first(ptr %runahead)
  %12 = call i32 @farside.runahead.order(i64 %11)
  %13 = call ptr @farside.runahead.waiting(ptr %runahead)
  %14 = icmp eq ptr %13, null
  br i1 %14, label %next, label %dispatch
stop:
  %.039 = phi i32 [ %.2, %run5 ], [ %.2, %suspend ], [ %58, %edge31 ], [ %.2, %edge19 ], [ %.1, %pause ], [ %82, %suspend34 ], [ %.4, %pause37 ], [ %.4, %resume ]
  call void @farside.runahead.return(ptr %runahead, i32 %.039)
  ret void
next:
  %.040 = phi i64 [ %18, %edge21 ], [ %1, %entry ]
  %.1 = phi i32 [ %.3, %edge21 ], [ %12, %entry ]
  %.038 = phi i64 [ %16, %edge21 ], [ %11, %entry ]
  %15 = call i1 @farside.runahead.may_begin(ptr %runahead, i64 %.038)
  br i1 %15, label %begin, label %pause
begin:
  %16 = add i64 %.038, 1
  %17 = call i32 @farside.runahead.order(i64 %.038)
  store i16 -1, ptr %8, align 2
  %18 = add i64 %.040, 32
  br label %run5
pause:
  %19 = freeze i64 %.040
  store i64 %19, ptr %0, align 8
  call void @farside.runahead.pause(ptr %runahead)
  br label %stop
run5:
  %.041 = phi i64 [ 0, %begin ], [ %59, %edge31 ], [ %46, %edge19 ]
  %.2 = phi i32 [ %17, %begin ], [ %58, %edge31 ], [ %.2, %edge19 ]
  %20 = sub i64 %.041, 0
  %21 = sdiv i64 %20, 1
  %22 = mul i64 %21, 1
  %23 = add i64 0, %22
  %24 = sub i64 %23, 0
  %25 = sdiv i64 %24, 1
  %26 = mul i64 %25, 1
  %27 = add i64 %.040, %26
  %28 = getelementptr i64, ptr %3, i64 %27
  %29 = freeze ptr %28
  %30 = call ptr @farside.load_ahead(ptr %frame, ptr %29, i32 %.2)
  %31 = icmp eq ptr %30, null
  br i1 %31, label %stop, label %found
found:
  %32 = load i64, ptr %30, align 1
  %33 = freeze i64 %5
  %34 = icmp ugt i64 %33, 0
  %35 = select i1 %34, i64 %33, i64 1
  %36 = urem i64 %32, %35
  %37 = getelementptr i64, ptr %7, i64 %36
  %38 = getelementptr i8, ptr %frame, i64 128
  %39 = freeze ptr %37
  %40 = call ptr @farside.load_gathered_ahead(ptr %38, ptr %39, i32 %.2, i64 0, ptr %8)
  %41 = icmp eq ptr %40, null
  br i1 %41, label %suspend, label %found18
found18:
  %42 = load i64, ptr %40, align 1
  %43 = getelementptr i64, ptr %10, i64 %42
  %44 = getelementptr i8, ptr %frame, i64 256
  %45 = freeze ptr %43
  call void @farside.want_gather(ptr %44, ptr %45, i32 %.2, i64 0)
  %46 = add i64 %.041, 1
  %47 = icmp ne i64 %46, 32
  %48 = freeze i1 %47
  br i1 %48, label %edge19, label %run6
run6:
  %.3 = phi i32 [ %.2, %found18 ], [ %58, %save ]
  %49 = icmp ult i64 %18, %5
  %50 = freeze i1 %49
  br i1 %50, label %edge21, label %end, !prof !3
suspend:
  %51 = call ptr @farside.runahead.suspend(ptr %runahead, i64 24)
  %52 = icmp eq ptr %51, null
  br i1 %52, label %stop, label %save
save:
  store i16 0, ptr %51, align 2
  %53 = getelementptr i8, ptr %51, i64 2
  %54 = load i16, ptr %8, align 2
  store i16 %54, ptr %53, align 1
  %55 = getelementptr i8, ptr %51, i64 4
  store i32 %.2, ptr %55, align 1
  %56 = getelementptr i8, ptr %51, i64 8
  store i64 %.041, ptr %56, align 1
  %57 = getelementptr i8, ptr %51, i64 16
  store ptr %37, ptr %57, align 1
  %58 = add i32 %.2, 1
  %59 = add i64 %.041, 1
  %60 = icmp ne i64 %59, 32
  %61 = freeze i1 %60
  br i1 %61, label %edge31, label %run6
edge19:
  %62 = call i1 @farside.runahead.fuel(ptr %runahead)
  br i1 %62, label %run5, label %stop
end:
  call void @farside.runahead.end(ptr %runahead, i32 %.3)
  br label %edge21
edge21:
  br label %next
edge31:
  %63 = call i1 @farside.runahead.fuel(ptr %runahead)
  br i1 %63, label %run5, label %stop
dispatch:
  %.4 = phi i32 [ %12, %entry ], [ %82, %save35 ], [ %82, %found36 ]
  %.0 = phi ptr [ %13, %entry ], [ %76, %save35 ], [ %76, %found36 ]
  %64 = call i1 @farside.runahead.may_resume(ptr %runahead, ptr %.0)
  br i1 %64, label %resume, label %pause37
found36:
  %65 = load i64, ptr %89, align 1
  %66 = getelementptr i64, ptr %10, i64 %65
  %67 = getelementptr i8, ptr %frame, i64 256
  %68 = freeze ptr %66
  call void @farside.want_gather(ptr %67, ptr %68, i32 %82, i64 0)
  br label %dispatch
suspend34:
  %69 = call ptr @farside.runahead.suspend(ptr %runahead, i64 24)
  %70 = icmp eq ptr %69, null
  br i1 %70, label %stop, label %save35
save35:
  store i16 0, ptr %69, align 2
  %71 = getelementptr i8, ptr %69, i64 2
  %72 = load i16, ptr %8, align 2
  store i16 %72, ptr %71, align 1
  %73 = getelementptr i8, ptr %69, i64 4
  store i32 %82, ptr %73, align 1
  %74 = getelementptr i8, ptr %69, i64 8
  store i64 %84, ptr %74, align 1
  %75 = getelementptr i8, ptr %69, i64 16
  store ptr %86, ptr %75, align 1
  br label %dispatch
resume:
  %76 = getelementptr i8, ptr %.0, i64 24
  call void @farside.runahead.prefetch_contexts(ptr %.0, i64 24)
  %77 = load i16, ptr %.0, align 2
  %78 = icmp eq i16 %77, 0
  br i1 %78, label %restore, label %stop
pause37:
  call void @farside.runahead.pause(ptr %runahead)
  br label %stop
restore:
  %79 = getelementptr i8, ptr %.0, i64 2
  %80 = load i16, ptr %79, align 1
  store i16 %80, ptr %8, align 2
  %81 = getelementptr i8, ptr %.0, i64 4
  %82 = load i32, ptr %81, align 1
  %83 = getelementptr i8, ptr %.0, i64 8
  %84 = load i64, ptr %83, align 1
  %85 = getelementptr i8, ptr %.0, i64 16
  %86 = load ptr, ptr %85, align 1
  %87 = getelementptr i8, ptr %frame, i64 128
  %88 = freeze ptr %86
  %89 = call ptr @farside.load_gathered_ahead(ptr %87, ptr %88, i32 %82, i64 0, ptr %8)
  %90 = icmp eq ptr %89, null
  br i1 %90, label %suspend34, label %found36
}
define internal void @f.runahead.1(ptr %frame, ptr %0) #8 {
entry:
  %runahead = getelementptr i8, ptr %frame, i64 640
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
  %.05 = phi i64 [ %3, %entry ], [ %22, %edge ]
  %.1 = phi i32 [ %7, %entry ], [ %10, %edge ]
  %.0 = phi i64 [ %6, %entry ], [ %9, %edge ]
  %8 = call i1 @farside.runahead.may_begin(ptr %runahead, i64 %.0)
  br i1 %8, label %begin, label %pause
begin:
  %9 = add i64 %.0, 1
  %10 = call i32 @farside.runahead.order(i64 %.0)
  %11 = getelementptr i64, ptr %1, i64 %.05
  %12 = getelementptr i8, ptr %frame, i64 384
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
  %20 = getelementptr i8, ptr %frame, i64 256
  %21 = freeze ptr %19
  call void @farside.want_gather(ptr %20, ptr %21, i32 %10, i64 0)
  %22 = add i64 %.05, 1
  %23 = icmp ne i64 %22, 32
  %24 = freeze i1 %23
  br i1 %24, label %edge, label %end, !prof !3
end:
  call void @farside.runahead.end(ptr %runahead, i32 %10)
  br label %edge
edge:
  br label %next
}
