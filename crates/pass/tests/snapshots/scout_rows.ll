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
  %1 = call i1 @farside.enter(ptr %frame, ptr @farside.nest)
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
  %e = phi i64 [ %first, %loop ], [ %e.next, %edges ]
  %5 = load ptr, ptr %frame, align 8
  %6 = getelementptr i8, ptr %5, i64 384
  %7 = call i1 @farside.look_due(ptr %6)
  br i1 %7, label %look, label %edges, !prof !0
look:
  store ptr %b, ptr %0, align 8
  %8 = getelementptr i8, ptr %0, i64 8
  store i64 %e, ptr %8, align 8
  %9 = getelementptr i8, ptr %0, i64 16
  store ptr %a, ptr %9, align 8
  call void @farside.look_ahead(ptr %6, ptr @f.scout, ptr %0)
  br label %edges
edges:
  %at = getelementptr i32, ptr %b, i64 %e
  %10 = load ptr, ptr %frame, align 8
  %11 = getelementptr i8, ptr %10, i64 128
  %12 = call ptr @farside.stream(ptr %11, ptr %at)
  %index = load i32, ptr %12, align 1
  %wide = zext i32 %index to i64
  %share.at = getelementptr i32, ptr %a, i64 %wide
  %13 = load ptr, ptr %frame, align 8
  %14 = getelementptr i8, ptr %13, i64 256
  %15 = call ptr @farside.gather(ptr %14, ptr %share.at, i64 4, i64 4, i64 0, i1 false, i1 false)
  %share = load i32, ptr %15, align 1
  store i32 %share, ptr @result, align 4
  %e.next = add i64 %e, 1
  %more.edges = icmp ult i64 %e.next, %last
  br i1 %more.edges, label %count, label %latch
latch:
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  call void @farside.leave(ptr %frame)
  ret void
}
define internal void @f.scout(ptr %frame, ptr %0) #2 {
entry:
  %scout = getelementptr i8, ptr %frame, i64 384
  %1 = load ptr, ptr %0, align 8
  %2 = getelementptr i8, ptr %0, i64 8
  %3 = load i64, ptr %2, align 8
  %4 = getelementptr i8, ptr %0, i64 16
  %5 = load ptr, ptr %4, align 8
  br label %next
stop:
  ret void
skip:
  %6 = add i64 %.02, 1
  br label %next
run:
  %7 = getelementptr i32, ptr %1, i64 %.02
  %8 = getelementptr i8, ptr %frame, i64 128
  %9 = freeze ptr %7
  %10 = call ptr @farside.peek(ptr %8, ptr %9)
  %11 = icmp eq ptr %10, null
  br i1 %11, label %abandon, label %found
found:
  %12 = load i32, ptr %10, align 1
  %13 = zext i32 %12 to i64
  %14 = getelementptr i32, ptr %5, i64 %13
  %15 = getelementptr i8, ptr %frame, i64 256
  %16 = freeze ptr %14
  call void @farside.want(ptr %15, ptr %16)
  %17 = add i64 %.02, 1
  br label %next
next:
  %.02 = phi i64 [ %3, %entry ], [ %6, %skip ], [ %17, %found ]
  %.0 = phi i64 [ 0, %entry ], [ %18, %skip ], [ %18, %found ]
  %18 = add i64 %.0, 1
  %19 = call i8 @farside.scout.begin(ptr %scout, i64 %.0)
  switch i8 %19, label %stop [
    i8 0, label %run
    i8 1, label %skip
  ]
abandon:
  call void @farside.scout.abandon(ptr %scout)
  br label %skip
}
