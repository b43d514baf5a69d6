; A search claims a vertex and then asks whether it is claimed. The runahead slice swaps nothing, so it takes the old value for the new.
; holds: select i1
; holds: farside.want
; lacks: Unpredictable

define void @f(ptr %edges, ptr %depths, ptr %paths, i32 %depth, i64 %n) {
entry:
  br label %loop
loop:
  %i = phi i64 [ 0, %entry ], [ %next, %latch ]
  %at = getelementptr i64, ptr %edges, i64 %i
  %vertex = load i64, ptr %at ; plan: tile
  %depth.at = getelementptr i32, ptr %depths, i64 %vertex
  %claim = cmpxchg ptr %depth.at, i32 0, i32 %depth monotonic monotonic ; plan: shared in depths
  %now = load atomic i32, ptr %depth.at monotonic, align 4 ; plan: shared in depths
  %is_new = icmp eq i32 %now, %depth
  br i1 %is_new, label %add, label %latch
add:
  %paths.at = getelementptr i64, ptr %paths, i64 %vertex
  %old = atomicrmw add ptr %paths.at, i64 1 monotonic ; plan: shared in paths
  br label %latch
latch:
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  ret void
}

; ---- Output ----
; Tile [3]
; Shared [5, 6]
; Shared [10]
; @farside.sections: (1, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (7, 0, 0, 0, 0, 0.000000e+00, 2.000000e+00) (7, 0, 0, 0, 0, 0.000000e+00, 1.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (0, 0, 8, 0, 0, 0, -1) (1, 3, 4, 0, 0, 0, -1) (2, 3, 8, 0, 0, 0, -1)
define void @f(ptr %edges, ptr %depths, ptr %paths, i32 %depth, i64 %n) #0 {
before:
  %sector = alloca [16 x i8], align 16
  %0 = alloca [6 x i64], align 8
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
  %1 = phi i64 [ 0, %before ], [ %22, %switch ], [ %i, %switch14 ]
  %2 = call i1 @farside.enter(ptr %frame, ptr %countdown, ptr %done, ptr %allowance, ptr @farside.nest, i1 false)
  br i1 %2, label %switch, label %switch14
switch14:
  %i = phi i64 [ %next, %latch ], [ %1, %choose ]
  %3 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 true)
  br i1 %3, label %choose, label %count, !prof !0
count:
  %4 = load ptr, ptr %frame, align 8
  %5 = getelementptr i8, ptr %4, i64 384
  %6 = call i1 @farside.look_due(ptr %5)
  br i1 %6, label %look, label %before16, !prof !0
look:
  store ptr %edges, ptr %0, align 8
  %7 = getelementptr i8, ptr %0, i64 8
  store i64 %i, ptr %7, align 8
  %8 = getelementptr i8, ptr %0, i64 16
  store ptr %depths, ptr %8, align 8
  %9 = getelementptr i8, ptr %0, i64 24
  store i32 %depth, ptr %9, align 8
  %10 = getelementptr i8, ptr %0, i64 32
  store ptr %paths, ptr %10, align 8
  %11 = getelementptr i8, ptr %0, i64 40
  store i64 %n, ptr %11, align 8
  call void @farside.look_ahead(ptr %5, ptr @farside.slice, ptr %0)
  br label %before16
before16:
  %at = getelementptr i64, ptr %edges, i64 %i
  %12 = load ptr, ptr %frame, align 8
  call void @farside.mapped(ptr %12, ptr %at, i64 8)
  %vertex = load i64, ptr %at, align 8
  %depth.at = getelementptr i32, ptr %depths, i64 %vertex
  %13 = load ptr, ptr %frame, align 8
  %14 = getelementptr i8, ptr %13, i64 128
  call void @farside.mapped(ptr %14, ptr %depth.at, i64 4)
  br label %attempt
attempt:
  %15 = call ptr @farside.attempt(ptr %depth.at, i64 4, ptr %sector)
  %claim = cmpxchg ptr %15, i32 0, i32 %depth monotonic monotonic, align 4
  %16 = call i1 @farside.commit(ptr %depth.at, i64 4, ptr %sector, ptr %15)
  br i1 %16, label %loop, label %attempt, !prof !1
loop:
  %17 = call ptr @farside.attempt(ptr %depth.at, i64 4, ptr %sector)
  %now = load atomic i32, ptr %17 monotonic, align 4
  %is_new = icmp eq i32 %now, %depth
  br i1 %is_new, label %before17, label %latch
before17:
  %paths.at = getelementptr i64, ptr %paths, i64 %vertex
  %18 = load ptr, ptr %frame, align 8
  %19 = getelementptr i8, ptr %18, i64 256
  call void @farside.mapped(ptr %19, ptr %paths.at, i64 8)
  br label %attempt18
attempt18:
  %20 = call ptr @farside.attempt(ptr %paths.at, i64 8, ptr %sector)
  %old = atomicrmw add ptr %20, i64 1 monotonic, align 8
  %21 = call i1 @farside.commit(ptr %paths.at, i64 8, ptr %sector, ptr %20)
  br i1 %21, label %latch, label %attempt18, !prof !1
latch:
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %switch14, label %exit
exit:
  call void @farside.leave(ptr %frame, ptr %countdown)
  call void @farside.ran(ptr %done, ptr %allowance, ptr @farside.nest)
  ret void
switch:
  %22 = phi i64 [ %next12, %plain3 ], [ %1, %choose ]
  %23 = load i64, ptr %done, align 8
  %24 = load i64, ptr %allowance, align 8
  %25 = icmp uge i64 %23, %24
  br i1 %25, label %choose, label %plain1, !prof !0
}
define internal void @f.runahead(ptr %frame, ptr %0) #7 {
entry:
  %runahead = getelementptr i8, ptr %frame, i64 384
  %1 = load ptr, ptr %0, align 8
  %2 = getelementptr i8, ptr %0, i64 8
  %3 = load i64, ptr %2, align 8
  %4 = getelementptr i8, ptr %0, i64 16
  %5 = load ptr, ptr %4, align 8
  %6 = getelementptr i8, ptr %0, i64 24
  %7 = load i32, ptr %6, align 8
  %8 = getelementptr i8, ptr %0, i64 32
  %9 = load ptr, ptr %8, align 8
  %10 = getelementptr i8, ptr %0, i64 40
  %11 = load i64, ptr %10, align 8
  %12 = call i64 @farside.runahead.first(ptr %runahead)
  %13 = call i32 @farside.runahead.order(i64 %12)
  %14 = call ptr @farside.runahead.waiting(ptr %runahead)
  %15 = icmp eq ptr %14, null
  br i1 %15, label %next, label %dispatch
stop:
  %.025 = phi i32 [ %18, %begin ], [ %18, %suspend ], [ %.1, %pause ], [ %68, %suspend17 ], [ %.2, %pause23 ], [ %.2, %resume ]
  call void @farside.runahead.return(ptr %runahead, i32 %.025)
  ret void
next:
  %.026 = phi i64 [ %36, %edge8 ], [ %44, %edge13 ], [ %3, %entry ]
  %.1 = phi i32 [ %18, %edge8 ], [ %18, %edge13 ], [ %13, %entry ]
  %.024 = phi i64 [ %17, %edge8 ], [ %17, %edge13 ], [ %12, %entry ]
  %16 = call i1 @farside.runahead.may_begin(ptr %runahead, i64 %.024)
  br i1 %16, label %begin, label %pause
begin:
  %17 = add i64 %.024, 1
  %18 = call i32 @farside.runahead.order(i64 %.024)
  %19 = getelementptr i64, ptr %1, i64 %.026
  %20 = freeze ptr %19
  %21 = call ptr @farside.load_ahead(ptr %frame, ptr %20, i32 %18)
  %22 = icmp eq ptr %21, null
  br i1 %22, label %stop, label %found
pause:
  %23 = freeze i64 %.026
  %24 = getelementptr i8, ptr %0, i64 8
  store i64 %23, ptr %24, align 8
  call void @farside.runahead.pause(ptr %runahead)
  br label %stop
found:
  %25 = load i64, ptr %21, align 1
  %26 = getelementptr i32, ptr %5, i64 %25
  %27 = getelementptr i8, ptr %frame, i64 128
  %28 = freeze ptr %26
  %29 = call ptr @farside.load_ahead(ptr %27, ptr %28, i32 %18)
  %30 = icmp eq ptr %29, null
  br i1 %30, label %suspend, label %found5
found5:
  %31 = load i32, ptr %29, align 1
  %32 = icmp eq i32 %31, 0
  %33 = select i1 %32, i32 %7, i32 %31
  %34 = icmp eq i32 %33, %7
  %35 = freeze i1 %34
  br i1 %35, label %edge, label %run2
run2:
  %36 = add i64 %.026, 1
  %37 = icmp ult i64 %36, %11
  %38 = freeze i1 %37
  br i1 %38, label %edge8, label %end, !prof !1
suspend:
  %39 = call ptr @farside.runahead.suspend(ptr %runahead, i64 24)
  %40 = icmp eq ptr %39, null
  br i1 %40, label %stop, label %save
save:
  store i16 0, ptr %39, align 2
  %41 = getelementptr i8, ptr %39, i64 4
  store i32 %18, ptr %41, align 1
  %42 = getelementptr i8, ptr %39, i64 8
  store i64 %25, ptr %42, align 1
  %43 = getelementptr i8, ptr %39, i64 16
  store ptr %26, ptr %43, align 1
  %44 = add i64 %.026, 1
  %45 = icmp ult i64 %44, %11
  %46 = freeze i1 %45
  br i1 %46, label %edge13, label %end11, !prof !1
edge:
  %47 = getelementptr i64, ptr %9, i64 %25
  %48 = getelementptr i8, ptr %frame, i64 256
  %49 = freeze ptr %47
  call void @farside.want(ptr %48, ptr %49, i32 %18)
  br label %run2
end:
  call void @farside.runahead.end(ptr %runahead, i32 %18)
  br label %edge8
edge8:
  br label %next
end11:
  call void @farside.runahead.end(ptr %runahead, i32 %18)
  br label %edge13
edge13:
  br label %next
dispatch:
  %.2 = phi i32 [ %13, %entry ], [ %68, %save18 ], [ %68, %rest15 ]
  %.0 = phi ptr [ %14, %entry ], [ %64, %save18 ], [ %64, %rest15 ]
  %50 = call i1 @farside.runahead.may_resume(ptr %runahead, ptr %.0)
  br i1 %50, label %resume, label %pause23
found19:
  %51 = load i32, ptr %75, align 1
  %52 = icmp eq i32 %51, 0
  %53 = select i1 %52, i32 %7, i32 %51
  %54 = icmp eq i32 %53, %7
  %55 = freeze i1 %54
  br i1 %55, label %edge20, label %rest15
rest15:
  br label %dispatch
suspend17:
  %56 = call ptr @farside.runahead.suspend(ptr %runahead, i64 24)
  %57 = icmp eq ptr %56, null
  br i1 %57, label %stop, label %save18
save18:
  store i16 0, ptr %56, align 2
  %58 = getelementptr i8, ptr %56, i64 4
  store i32 %68, ptr %58, align 1
  %59 = getelementptr i8, ptr %56, i64 8
  store i64 %70, ptr %59, align 1
  %60 = getelementptr i8, ptr %56, i64 16
  store ptr %72, ptr %60, align 1
  br label %dispatch
edge20:
  %61 = getelementptr i64, ptr %9, i64 %70
  %62 = getelementptr i8, ptr %frame, i64 256
  %63 = freeze ptr %61
  call void @farside.want(ptr %62, ptr %63, i32 %68)
  br label %rest15
resume:
  %64 = getelementptr i8, ptr %.0, i64 24
  call void @farside.runahead.prefetch_contexts(ptr %.0, i64 24)
  %65 = load i16, ptr %.0, align 2
  %66 = icmp eq i16 %65, 0
  br i1 %66, label %restore, label %stop
pause23:
  call void @farside.runahead.pause(ptr %runahead)
  br label %stop
restore:
  %67 = getelementptr i8, ptr %.0, i64 4
  %68 = load i32, ptr %67, align 1
  %69 = getelementptr i8, ptr %.0, i64 8
  %70 = load i64, ptr %69, align 1
  %71 = getelementptr i8, ptr %.0, i64 16
  %72 = load ptr, ptr %71, align 1
  %73 = getelementptr i8, ptr %frame, i64 128
  %74 = freeze ptr %72
  %75 = call ptr @farside.load_ahead(ptr %73, ptr %74, i32 %68)
  %76 = icmp eq ptr %75, null
  br i1 %76, label %suspend17, label %found19
}
