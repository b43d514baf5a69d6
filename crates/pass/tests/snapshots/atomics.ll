; An atomic update always goes to its home. A relaxed one is only guarded; a rare release drains the buffers.
; holds: because Atomic
; holds: farside.append

@ready = global i64 0

define void @f(ptr %a, ptr %b, ptr %c, i64 %n) {
entry:
  br label %loop
loop:
  %i = phi i64 [ 0, %entry ], [ %next, %latch ]
  %to = getelementptr i64, ptr %a, i64 %i
  store i64 %i, ptr %to ; plan: combining
  %at = getelementptr i32, ptr %b, i64 %i
  %index = load i32, ptr %at ; plan: stream
  %wide = zext i32 %index to i64
  %counter = getelementptr i64, ptr %c, i64 %wide
  %old = atomicrmw add ptr %counter, i64 1 monotonic ; plan: gather 8
  %first = icmp eq i64 %old, 0
  br i1 %first, label %publish, label %latch
publish:
  store atomic i64 %i, ptr @ready release, align 8
  br label %latch
latch:
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  ret void
}

; ---- Output ----
; Combining [3]
; Stream [5]
; Tile [8] because Atomic
; @farside.sections: (4, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (2, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (1, 0, 0, 0, 0, 0.000000e+00, 1.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (0, 1, 8, 0, 0, 0, -1) (1, 0, 4, 0, 0, 0, -1) (2, 1, 8, 0, 0, 0, -1)
define void @f(ptr %a, ptr %b, ptr %c, i64 %n) #0 {
before:
  %0 = alloca [4 x i64], align 8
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
  %1 = phi i64 [ 0, %before ], [ %20, %switch ], [ %i, %switch15 ]
  %2 = call i1 @farside.enter(ptr %frame, ptr %countdown, ptr %done, ptr %allowance, ptr @farside.nest, i1 false)
  br i1 %2, label %switch, label %switch15
switch15:
  %i = phi i64 [ %next, %latch ], [ %1, %choose ]
  %3 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 true)
  br i1 %3, label %choose, label %count, !prof !0
count:
  %4 = load ptr, ptr %frame, align 8
  %5 = getelementptr i8, ptr %4, i64 384
  %6 = call i1 @farside.look_due(ptr %5)
  br i1 %6, label %look, label %loop, !prof !0
look:
  store ptr %b, ptr %0, align 8
  %7 = getelementptr i8, ptr %0, i64 8
  store i64 %i, ptr %7, align 8
  %8 = getelementptr i8, ptr %0, i64 16
  store ptr %c, ptr %8, align 8
  %9 = getelementptr i8, ptr %0, i64 24
  store i64 %n, ptr %9, align 8
  call void @farside.note_strips_prefetch(ptr %5)
  call void @farside.look_ahead(ptr %5, ptr @farside.slice, ptr %0)
  br label %loop
loop:
  %to = getelementptr i64, ptr %a, i64 %i
  %10 = load ptr, ptr %frame, align 8
  %11 = call ptr @farside.append(ptr %10, ptr %to, i64 8)
  store i64 %i, ptr %11, align 1
  %at = getelementptr i32, ptr %b, i64 %i
  %12 = load ptr, ptr %frame, align 8
  %13 = getelementptr i8, ptr %12, i64 128
  %14 = call ptr @farside.stream(ptr %13, ptr %at)
  %index = load i32, ptr %14, align 1
  %15 = getelementptr i8, ptr %14, i64 192
  %16 = call ptr @farside.readable_ahead(ptr %14, ptr %15, i64 4, i1 false)
  %17 = load i32, ptr %16, align 1
  %wide = zext i32 %index to i64
  %counter = getelementptr i64, ptr %c, i64 %wide
  %18 = load ptr, ptr %frame, align 8
  %19 = getelementptr i8, ptr %18, i64 256
  %wide13 = zext i32 %17 to i64
  %counter14 = getelementptr i64, ptr %c, i64 %wide13
  call void @farside.prefetch(ptr %counter14)
  call void @farside.mapped(ptr %19, ptr %counter, i64 8)
  %old = atomicrmw add ptr %counter, i64 1 monotonic, align 8
  %first = icmp eq i64 %old, 0
  br i1 %first, label %publish, label %latch
publish:
  call void @farside.leave(ptr %frame, ptr %countdown)
  store atomic i64 %i, ptr @ready release, align 8
  call void @farside.resume(ptr %frame, ptr %countdown, ptr @farside.nest)
  br label %latch
latch:
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %switch15, label %exit
exit:
  call void @farside.leave(ptr %frame, ptr %countdown)
  call void @farside.ran(ptr %done, ptr %allowance, ptr @farside.nest)
  ret void
switch:
  %20 = phi i64 [ %next11, %plain3 ], [ %1, %choose ]
  %21 = load i64, ptr %done, align 8
  %22 = load i64, ptr %allowance, align 8
  %23 = icmp uge i64 %21, %22
  br i1 %23, label %choose, label %plain1, !prof !0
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
  %7 = load i64, ptr %6, align 8
  %8 = call i64 @farside.runahead.first(ptr %runahead)
  %9 = call i32 @farside.runahead.order(i64 %8)
  br label %next
stop:
  %.012 = phi i32 [ %12, %begin ], [ %.1, %pause ]
  call void @farside.runahead.return(ptr %runahead, i32 %.012)
  ret void
next:
  %.013 = phi i64 [ %3, %entry ], [ %25, %edge6 ]
  %.1 = phi i32 [ %9, %entry ], [ %12, %edge6 ]
  %.0 = phi i64 [ %8, %entry ], [ %11, %edge6 ]
  %10 = call i1 @farside.runahead.may_begin(ptr %runahead, i64 %.0)
  br i1 %10, label %begin, label %pause
begin:
  %11 = add i64 %.0, 1
  %12 = call i32 @farside.runahead.order(i64 %.0)
  %13 = getelementptr i32, ptr %1, i64 %.013
  %14 = getelementptr i8, ptr %frame, i64 128
  %15 = freeze ptr %13
  %16 = call ptr @farside.load_ahead(ptr %14, ptr %15, i32 %12)
  %17 = icmp eq ptr %16, null
  br i1 %17, label %stop, label %found
pause:
  %18 = freeze i64 %.013
  %19 = getelementptr i8, ptr %0, i64 8
  store i64 %18, ptr %19, align 8
  call void @farside.runahead.pause(ptr %runahead)
  br label %stop
found:
  %20 = load i32, ptr %16, align 1
  %21 = zext i32 %20 to i64
  %22 = getelementptr i64, ptr %5, i64 %21
  %23 = getelementptr i8, ptr %frame, i64 256
  %24 = freeze ptr %22
  call void @farside.want(ptr %23, ptr %24, i32 %12)
  %25 = add i64 %.013, 1
  %26 = icmp ult i64 %25, %7
  %27 = freeze i1 %26
  br i1 %27, label %edge6, label %end, !prof !1
end:
  call void @farside.runahead.end(ptr %runahead, i32 %12)
  br label %edge6
edge6:
  br label %next
}
