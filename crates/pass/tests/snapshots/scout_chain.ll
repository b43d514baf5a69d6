; A chained table. The scout guards the division, follows the chain on fuel, and goes on to the next key when a node has
; not arrived.
; holds: farside.peek_gather
; holds: farside.scout.fuel
; holds: select i1

define void @f(ptr %a, ptr %b, i64 %n) {
entry:
  br label %loop
loop:
  %i = phi i64 [ 0, %entry ], [ %next, %latch ]
  %at = getelementptr i64, ptr %b, i64 %i
  %key = load i64, ptr %at ; plan: stream
  %hash = urem i64 %key, %n
  %bucket = getelementptr ptr, ptr %a, i64 %hash
  br label %walk
walk: ; plan: trips 2
  %link = phi ptr [ %bucket, %loop ], [ %node, %compare ]
  %node = load ptr, ptr %link ; plan: gather 8 in links
  %none = icmp eq ptr %node, null
  br i1 %none, label %latch, label %compare
compare:
  %key.at = getelementptr i8, ptr %node, i64 8
  %found = load i64, ptr %key.at ; plan: gather 8 in nodes
  %same = icmp eq i64 %found, %key
  br i1 %same, label %latch, label %walk
latch:
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  ret void
}

; ---- Output ----
; Stream [3]
; Gather [8] of [(0, 8)]
; Gather [12] of [(0, 8)]
; @farside.sections: (2, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (5, 0, 0, 8, 0, 0.000000e+00, 1.000000e+00) (5, 0, 0, 8, 0, 0.000000e+00, 1.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (0, 0, 8, 0, 0, 0) (1, 0, 8, 0, 0, 0) (2, 0, 8, 0, 0, 0)
define void @f(ptr %a, ptr %b, i64 %n) #0 {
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
  store i64 %n, ptr %6, align 8
  %7 = getelementptr i8, ptr %0, i64 24
  store ptr %a, ptr %7, align 8
  call void @farside.look_ahead(ptr %3, ptr @f.scout, ptr %0, i64 4, i32 1)
  br label %loop
loop:
  %at = getelementptr i64, ptr %b, i64 %i
  %8 = load ptr, ptr %frame, align 8
  %9 = call ptr @farside.stream(ptr %8, ptr %at)
  %key = load i64, ptr %9, align 1
  %hash = urem i64 %key, %n
  %bucket = getelementptr ptr, ptr %a, i64 %hash
  br label %walk
walk:
  %link = phi ptr [ %bucket, %loop ], [ %node, %compare ]
  %10 = load ptr, ptr %frame, align 8
  %11 = getelementptr i8, ptr %10, i64 128
  %12 = call ptr @farside.gather(ptr %11, ptr %link, i64 8, i64 8, i64 0, i1 false, i1 false)
  %node = load ptr, ptr %12, align 1
  %none = icmp eq ptr %node, null
  br i1 %none, label %latch, label %compare
compare:
  %key.at = getelementptr i8, ptr %node, i64 8
  %13 = load ptr, ptr %frame, align 8
  %14 = getelementptr i8, ptr %13, i64 256
  %15 = call ptr @farside.gather(ptr %14, ptr %key.at, i64 8, i64 8, i64 0, i1 false, i1 false)
  %found = load i64, ptr %15, align 1
  %same = icmp eq i64 %found, %key
  br i1 %same, label %latch, label %walk
latch:
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %count, label %exit
exit:
  call void @farside.leave(ptr %frame)
  ret void
}
define internal void @f.scout(ptr %frame, ptr %0) #4 {
entry:
  %scout = getelementptr i8, ptr %frame, i64 384
  %1 = load ptr, ptr %0, align 8
  %2 = getelementptr i8, ptr %0, i64 8
  %3 = load i64, ptr %2, align 8
  %4 = getelementptr i8, ptr %0, i64 16
  %5 = load i64, ptr %4, align 8
  %6 = getelementptr i8, ptr %0, i64 24
  %7 = load ptr, ptr %6, align 8
  %8 = call i64 @farside.scout.first(ptr %scout)
  br label %next
stop:
  ret void
run:
  %9 = getelementptr i64, ptr %1, i64 %.022
  %10 = freeze ptr %9
  %11 = call ptr @farside.peek(ptr %frame, ptr %10)
  %12 = icmp eq ptr %11, null
  br i1 %12, label %abandon, label %found
found:
  %13 = load i64, ptr %11, align 1
  %14 = freeze i64 %5
  %15 = icmp ugt i64 %14, 0
  %16 = select i1 %15, i64 %14, i64 1
  %17 = urem i64 %13, %16
  %18 = getelementptr ptr, ptr %7, i64 %17
  br label %run4
run4:
  %.023 = phi ptr [ %18, %found ], [ %23, %edge14 ]
  %19 = getelementptr i8, ptr %frame, i64 128
  %20 = freeze ptr %.023
  %21 = call ptr @farside.peek_gather(ptr %19, ptr %20, i64 8, i64 8, i64 0, i1 false)
  %22 = icmp eq ptr %21, null
  br i1 %22, label %abandon7, label %found8
found8:
  %23 = load ptr, ptr %21, align 1
  %24 = icmp eq ptr %23, null
  %25 = freeze i1 %24
  br i1 %25, label %run6, label %edge10
found12:
  %26 = load i64, ptr %39, align 1
  %27 = icmp eq i64 %26, %13
  %28 = freeze i1 %27
  br i1 %28, label %run6, label %edge14
run6:
  %29 = add i64 %.022, 1
  %30 = icmp ult i64 %29, %5
  %31 = freeze i1 %30
  br i1 %31, label %edge15, label %end, !prof !1
next:
  %.022 = phi i64 [ %3, %entry ], [ %42, %edge21 ], [ %29, %edge15 ]
  %.0 = phi i64 [ %8, %entry ], [ %32, %edge21 ], [ %32, %edge15 ]
  %32 = add i64 %.0, 1
  %33 = call i8 @farside.scout.begin(ptr %scout, i64 %.0)
  switch i8 %33, label %pause [
    i8 0, label %run
    i8 1, label %edge17
  ]
pause:
  %34 = freeze i64 %.022
  %35 = getelementptr i8, ptr %0, i64 8
  store i64 %34, ptr %35, align 8
  br label %stop
abandon:
  call void @farside.scout.abandon(ptr %scout)
  br label %edge17
abandon7:
  call void @farside.scout.abandon(ptr %scout)
  br label %edge17
edge10:
  %36 = getelementptr i8, ptr %23, i64 8
  %37 = getelementptr i8, ptr %frame, i64 256
  %38 = freeze ptr %36
  %39 = call ptr @farside.peek_gather(ptr %37, ptr %38, i64 8, i64 8, i64 0, i1 false)
  %40 = icmp eq ptr %39, null
  br i1 %40, label %abandon11, label %found12
abandon11:
  call void @farside.scout.abandon(ptr %scout)
  br label %edge17
edge14:
  %41 = call i1 @farside.scout.fuel(ptr %scout)
  br i1 %41, label %run4, label %stop
end:
  call void @farside.scout.end(ptr %scout)
  br label %edge15
edge15:
  br label %next
edge17:
  %42 = add i64 %.022, 1
  %43 = icmp ult i64 %42, %5
  %44 = freeze i1 %43
  br i1 %44, label %edge21, label %end19, !prof !1
end19:
  call void @farside.scout.end(ptr %scout)
  br label %edge21
edge21:
  br label %next
}
