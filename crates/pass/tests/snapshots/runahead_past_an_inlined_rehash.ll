; A table grows in a loop that never ran, once its count has reached a limit. The slice does not go there, so the
; table's address does not depend on what the probes find.
; holds: f.runahead
; lacks: Unpredictable

define void @f(ptr %map, ptr %keys, i64 %n) {
entry:
  %count.at = getelementptr i8, ptr %map, i64 8
  %limit.at = getelementptr i8, ptr %map, i64 16
  br label %loop
loop: ; plan: trips 100000
  %i = phi i64 [ 0, %entry ], [ %next, %latch ]
  %at = getelementptr i64, ptr %keys, i64 %i
  %key = load i64, ptr %at ; plan: stream
  %count = load i64, ptr %count.at
  %limit = load i64, ptr %limit.at
  %is_full = icmp uge i64 %count, %limit
  br i1 %is_full, label %grow, label %probe
grow:
  %old = load ptr, ptr %map
  %list.at = getelementptr i8, ptr %old, i64 -8
  %list = load ptr, ptr %list.at
  br label %move
move: ; plan: never
  %node = phi ptr [ %list, %grow ], [ %link, %move ]
  %link = load ptr, ptr %node
  %is_last = icmp eq ptr %link, null
  br i1 %is_last, label %grown, label %move
grown:
  %new = phi ptr [ %node, %move ]
  store ptr %new, ptr %map
  br label %probe
probe:
  %table = load ptr, ptr %map
  %slot = getelementptr i64, ptr %table, i64 %key
  %found = load i64, ptr %slot ; plan: gather in table
  %is_vacant = icmp eq i64 %found, 0
  br i1 %is_vacant, label %insert, label %latch
insert:
  store i64 %key, ptr %slot ; plan: gather in table
  %before = load i64, ptr %count.at
  %after = add i64 %before, 1
  store i64 %after, ptr %count.at
  br label %latch
latch:
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  ret void
}

; ---- Output ----
; Stream [5]
; Gather [23, 26]
; @farside.sections: (2, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (5, 0, 0, 8, 1, 0.000000e+00, 2.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (0, 0, 8, 0, 0, 0, -1) (2, 0, 16, 0, 0, 0, -1) (2, 0, 8, 0, 0, 0, -1) (2, 0, 8, 0, 0, 0, -1) (2, 0, 8, 0, 0, 0, -1) (2, 1, 8, 0, 0, 0, -1) (2, 0, 8, 0, 0, 0, -1) (1, 0, 8, 0, 0, 0, -1) (1, 1, 8, 0, 0, 0, -1) (2, 1, 8, 0, 0, 0, -1)
define void @f(ptr %map, ptr %keys, i64 %n) #0 {
before8:
  %0 = alloca [4 x i64], align 8
  %allowance = alloca i64, align 8
  store i64 65536, ptr %allowance, align 8
  %countdown = alloca i64, align 8
  store i64 0, ptr %countdown, align 8
  %done = alloca i64, align 8
  store i64 0, ptr %done, align 8
  %frame = alloca ptr, align 8
  store ptr null, ptr %frame, align 8
  %count.at = getelementptr i8, ptr %map, i64 8
  %limit.at = getelementptr i8, ptr %map, i64 16
  br label %choose
choose:
  %1 = phi i64 [ 0, %before8 ], [ %42, %switch ], [ %i, %switch27 ]
  %2 = call i1 @farside.enter(ptr %frame, ptr %countdown, ptr %done, ptr %allowance, ptr @farside.nest, i1 false)
  br i1 %2, label %switch, label %entry
entry:
  %3 = call i1 @farside.is_far(ptr %map)
  %4 = call i1 @farside.is_far(ptr %map)
  %5 = or i1 %3, %4
  %6 = call i1 @farside.is_far(ptr %map)
  %7 = or i1 %5, %6
  %8 = call i1 @farside.is_far(ptr %map)
  %9 = or i1 %7, %8
  %10 = call i1 @farside.is_far(ptr %map)
  %11 = or i1 %9, %10
  br label %switch27
switch27:
  %i = phi i64 [ %1, %entry ], [ %next, %latch ]
  %12 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 true)
  br i1 %12, label %choose, label %count28, !prof !0
count28:
  %13 = load ptr, ptr %frame, align 8
  %14 = getelementptr i8, ptr %13, i64 1280
  %15 = call i1 @farside.look_due(ptr %14)
  br i1 %15, label %look, label %loop, !prof !0
look:
  store ptr %map, ptr %0, align 8
  %16 = getelementptr i8, ptr %0, i64 8
  store ptr %keys, ptr %16, align 8
  %17 = getelementptr i8, ptr %0, i64 16
  store i64 %i, ptr %17, align 8
  %18 = getelementptr i8, ptr %0, i64 24
  store i64 %n, ptr %18, align 8
  call void @farside.look_ahead(ptr %14, ptr @farside.slice, ptr %0)
  br label %loop
loop:
  %at = getelementptr i64, ptr %keys, i64 %i
  %19 = load ptr, ptr %frame, align 8
  %20 = call ptr @farside.stream(ptr %19, ptr %at)
  %key = load i64, ptr %20, align 1
  %21 = load ptr, ptr %frame, align 8
  %22 = getelementptr i8, ptr %21, i64 128
  call void @farside.mapped_if(ptr %22, ptr %count.at, i64 16, i1 %11)
  %count = load i64, ptr %count.at, align 8
  %limit = load i64, ptr %limit.at, align 8
  %is_full = icmp uge i64 %count, %limit
  br i1 %is_full, label %grow, label %probe
grow:
  %23 = load ptr, ptr %frame, align 8
  %24 = getelementptr i8, ptr %23, i64 256
  call void @farside.mapped_if(ptr %24, ptr %map, i64 8, i1 %11)
  %old = load ptr, ptr %map, align 8
  %list.at = getelementptr i8, ptr %old, i64 -8
  %25 = load ptr, ptr %frame, align 8
  %26 = getelementptr i8, ptr %25, i64 384
  call void @farside.mapped(ptr %26, ptr %list.at, i64 8)
  %list = load ptr, ptr %list.at, align 8
  br label %move
move:
  %node = phi ptr [ %list, %grow ], [ %link, %move ]
  %27 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 false)
  %28 = load ptr, ptr %frame, align 8
  %29 = getelementptr i8, ptr %28, i64 512
  call void @farside.mapped(ptr %29, ptr %node, i64 8)
  %link = load ptr, ptr %node, align 8
  %is_last = icmp eq ptr %link, null
  br i1 %is_last, label %grown, label %move
grown:
  %new = phi ptr [ %node, %move ]
  %30 = load ptr, ptr %frame, align 8
  %31 = getelementptr i8, ptr %30, i64 640
  call void @farside.mapped_if(ptr %31, ptr %map, i64 8, i1 %11)
  store ptr %new, ptr %map, align 8
  br label %probe
probe:
  %32 = load ptr, ptr %frame, align 8
  %33 = getelementptr i8, ptr %32, i64 768
  call void @farside.mapped_if(ptr %33, ptr %map, i64 8, i1 %11)
  %table = load ptr, ptr %map, align 8
  %slot = getelementptr i64, ptr %table, i64 %key
  %34 = load ptr, ptr %frame, align 8
  %35 = getelementptr i8, ptr %34, i64 896
  %36 = call ptr @farside.hashed(ptr %35, ptr %slot, i64 8, i64 8, i1 false)
  %found = load i64, ptr %36, align 1
  %is_vacant = icmp eq i64 %found, 0
  br i1 %is_vacant, label %insert, label %latch
insert:
  %37 = load ptr, ptr %frame, align 8
  %38 = getelementptr i8, ptr %37, i64 1024
  %39 = call ptr @farside.hashed(ptr %38, ptr %slot, i64 8, i64 8, i1 true)
  store i64 %key, ptr %39, align 1
  %40 = load ptr, ptr %frame, align 8
  %41 = getelementptr i8, ptr %40, i64 1152
  call void @farside.mapped_if(ptr %41, ptr %count.at, i64 8, i1 %11)
  %before = load i64, ptr %count.at, align 8
  %after = add i64 %before, 1
  store i64 %after, ptr %count.at, align 8
  br label %latch
latch:
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %switch27, label %exit
exit:
  call void @farside.leave(ptr %frame, ptr %countdown)
  call void @farside.ran(ptr %done, ptr %allowance, ptr @farside.nest)
  ret void
switch:
  %42 = phi i64 [ %next25, %plain7 ], [ %1, %choose ]
  %43 = load i64, ptr %done, align 8
  %44 = load i64, ptr %allowance, align 8
  %45 = icmp uge i64 %43, %44
  br i1 %45, label %choose, label %plain1, !prof !0
}
define internal void @f.runahead(ptr %frame, ptr %0) #9 {
entry:
  %runahead = getelementptr i8, ptr %frame, i64 1280
  %1 = load ptr, ptr %0, align 8
  %2 = getelementptr i8, ptr %0, i64 8
  %3 = load ptr, ptr %2, align 8
  %4 = getelementptr i8, ptr %0, i64 16
  %5 = load i64, ptr %4, align 8
  %6 = getelementptr i8, ptr %0, i64 24
  %7 = load i64, ptr %6, align 8
  %8 = call i64 @farside.runahead.first(ptr %runahead)
  %9 = call i32 @farside.runahead.order(i64 %8)
  %10 = getelementptr i8, ptr %frame, i64 768
  %11 = freeze ptr %1
  %12 = call ptr @farside.load_ahead(ptr %10, ptr %11, i32 %9)
  %13 = icmp eq ptr %12, null
  br i1 %13, label %stop, label %found
found:
  %14 = load ptr, ptr %12, align 1
  br label %next
stop:
  %.017 = phi i32 [ %9, %entry ], [ %17, %begin ], [ %.1, %pause ]
  call void @farside.runahead.return(ptr %runahead, i32 %.017)
  ret void
next:
  %.018 = phi i64 [ %5, %found ], [ %28, %edge10 ]
  %.1 = phi i32 [ %9, %found ], [ %17, %edge10 ]
  %.0 = phi i64 [ %8, %found ], [ %16, %edge10 ]
  %15 = call i1 @farside.runahead.may_begin(ptr %runahead, i64 %.0)
  br i1 %15, label %begin, label %pause
begin:
  %16 = add i64 %.0, 1
  %17 = call i32 @farside.runahead.order(i64 %.0)
  %18 = getelementptr i64, ptr %3, i64 %.018
  %19 = freeze ptr %18
  %20 = call ptr @farside.load_ahead(ptr %frame, ptr %19, i32 %17)
  %21 = icmp eq ptr %20, null
  br i1 %21, label %stop, label %found7
pause:
  %22 = freeze i64 %.018
  %23 = getelementptr i8, ptr %0, i64 16
  store i64 %22, ptr %23, align 8
  call void @farside.runahead.pause(ptr %runahead)
  br label %stop
found7:
  %24 = load i64, ptr %20, align 1
  %25 = getelementptr i64, ptr %14, i64 %24
  %26 = getelementptr i8, ptr %frame, i64 896
  %27 = freeze ptr %25
  call void @farside.want_hashed(ptr %26, ptr %27, i32 %17, i64 8, i64 8)
  %28 = add i64 %.018, 1
  %29 = icmp ult i64 %28, %7
  %30 = freeze i1 %29
  br i1 %30, label %edge10, label %end, !prof !1
end:
  call void @farside.runahead.end(ptr %runahead, i32 %17)
  br label %edge10
edge10:
  br label %next
}
