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
  store i64 %i, ptr %to ; plan: cursor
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
; Cursor [3]
; Stream [5]
; Tile [8] because Atomic
; @farside.sections: (4, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (2, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (1, 0, 0, 0, 0, 0.000000e+00, 1.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (0, 1, 8, 0, 0, 0) (1, 0, 4, 0, 0, 0) (2, 1, 8, 0, 0, 0)
define void @f(ptr %a, ptr %b, ptr %c, i64 %n) #0 {
choose:
  %0 = alloca [4 x i64], align 8
  %frame = alloca ptr, align 8
  store ptr null, ptr %frame, align 8
  %1 = call i1 @farside.enter(ptr %frame, ptr @farside.nest, i1 false)
  br i1 %1, label %plain1, label %count
count:
  %i = phi i64 [ %next, %latch ], [ 0, %choose ]
  %2 = load ptr, ptr %frame, align 8
  %3 = getelementptr i8, ptr %2, i64 384
  %4 = call i1 @farside.look_due(ptr %3)
  br i1 %4, label %look, label %loop, !prof !0
look:
  store ptr %b, ptr %0, align 8
  %5 = getelementptr i8, ptr %0, i64 8
  store i64 %i, ptr %5, align 8
  %6 = getelementptr i8, ptr %0, i64 16
  store ptr %c, ptr %6, align 8
  %7 = getelementptr i8, ptr %0, i64 24
  store i64 %n, ptr %7, align 8
  call void @farside.look_ahead(ptr %3, ptr @f.scout, ptr %0, i64 4, i32 1)
  br label %loop
loop:
  %to = getelementptr i64, ptr %a, i64 %i
  %8 = load ptr, ptr %frame, align 8
  %9 = call ptr @farside.append(ptr %8, ptr %to, i64 8)
  store i64 %i, ptr %9, align 1
  %at = getelementptr i32, ptr %b, i64 %i
  %10 = load ptr, ptr %frame, align 8
  %11 = getelementptr i8, ptr %10, i64 128
  %12 = call ptr @farside.stream(ptr %11, ptr %at)
  %index = load i32, ptr %12, align 1
  %wide = zext i32 %index to i64
  %counter = getelementptr i64, ptr %c, i64 %wide
  %13 = load ptr, ptr %frame, align 8
  %14 = getelementptr i8, ptr %13, i64 256
  call void @farside.mapped(ptr %14, ptr %counter, i64 8)
  %old = atomicrmw add ptr %counter, i64 1 monotonic, align 8
  %first = icmp eq i64 %old, 0
  br i1 %first, label %publish, label %latch
publish:
  call void @farside.leave(ptr %frame)
  store atomic i64 %i, ptr @ready release, align 8
  call void @farside.resume(ptr %frame, ptr @farside.nest)
  br label %latch
latch:
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %count, label %exit
exit:
  call void @farside.leave(ptr %frame)
  ret void
}
define internal void @f.scout(ptr %frame, ptr %0) #3 {
entry:
  %scout = getelementptr i8, ptr %frame, i64 384
  %1 = load ptr, ptr %0, align 8
  %2 = getelementptr i8, ptr %0, i64 8
  %3 = load i64, ptr %2, align 8
  %4 = getelementptr i8, ptr %0, i64 16
  %5 = load ptr, ptr %4, align 8
  %6 = getelementptr i8, ptr %0, i64 24
  %7 = load i64, ptr %6, align 8
  %8 = call i64 @farside.scout.first(ptr %scout)
  br label %next
run:
  %9 = getelementptr i32, ptr %1, i64 %.012
  %10 = getelementptr i8, ptr %frame, i64 128
  %11 = freeze ptr %9
  %12 = call ptr @farside.peek(ptr %10, ptr %11)
  %13 = icmp eq ptr %12, null
  br i1 %13, label %abandon, label %found
found:
  %14 = load i32, ptr %12, align 1
  %15 = zext i32 %14 to i64
  %16 = getelementptr i64, ptr %5, i64 %15
  %17 = getelementptr i8, ptr %frame, i64 256
  %18 = freeze ptr %16
  call void @farside.want(ptr %17, ptr %18, i64 0)
  %19 = add i64 %.012, 1
  %20 = icmp ult i64 %19, %7
  %21 = freeze i1 %20
  br i1 %21, label %edge6, label %end, !prof !1
next:
  %.012 = phi i64 [ %3, %entry ], [ %26, %edge11 ], [ %19, %edge6 ]
  %.0 = phi i64 [ %8, %entry ], [ %22, %edge11 ], [ %22, %edge6 ]
  %22 = add i64 %.0, 1
  %23 = call i8 @farside.scout.begin(ptr %scout, i64 %.0)
  switch i8 %23, label %pause [
    i8 0, label %run
    i8 1, label %edge7
  ]
pause:
  %24 = freeze i64 %.012
  %25 = getelementptr i8, ptr %0, i64 8
  store i64 %24, ptr %25, align 8
  ret void
abandon:
  call void @farside.scout.abandon(ptr %scout)
  br label %edge7
end:
  call void @farside.scout.end(ptr %scout)
  br label %edge6
edge6:
  br label %next
edge7:
  %26 = add i64 %.012, 1
  %27 = icmp ult i64 %26, %7
  %28 = freeze i1 %27
  br i1 %28, label %edge11, label %end9, !prof !1
end9:
  call void @farside.scout.end(ptr %scout)
  br label %edge11
edge11:
  br label %next
}
