; The runahead slice repeats the address's arithmetic with a safe divisor, and without what the loop promises about its values.
; It leaves out the volatile load, the assembly, the atomic addition's store, the call, the trap and the stack array.
; holds: @f.runahead
; holds: icmp sgt i64

declare void @llvm.assume(i1)
declare void @llvm.trap()
declare i64 @llvm.ctlz.i64(i64, i1)
declare void @log(ptr) nounwind willreturn nosync memory(argmem: read)

define i64 @f(ptr %table, ptr %keys, ptr %device, ptr %counter, i64 %n) {
entry:
  br label %loop
loop:
  %i = phi i64 [ 0, %entry ], [ %next, %wanted ]
  %sum = phi i64 [ 0, %entry ], [ %total, %wanted ]
  %is_ready = load volatile i1, ptr %device
  br i1 %is_ready, label %wanted, label %fail
wanted:
  %at = getelementptr inbounds i64, ptr %keys, i64 %i
  %key = load i64, ptr %at, align 8, !range !{i64 1, i64 100}, !noundef !{} ; plan: stream
  %is_positive = icmp sgt i64 %key, 0
  call void @llvm.assume(i1 %is_positive)
  %array = alloca i8, i64 %key
  call void @log(ptr %array) ; plan: often
  %noise = call i64 asm "divq $1", "={ax},r"(i64 %key)
  %ticket = atomicrmw add ptr %counter, i64 1 monotonic
  %zeros = call noundef i64 @llvm.ctlz.i64(i64 noundef %key, i1 true)
  %quotient = sdiv exact i64 %ticket, %key
  %index = add nsw i64 %quotient, %zeros
  %place = getelementptr inbounds i64, ptr %table, i64 %index
  %value = load i64, ptr %place ; plan: gather 8
  %noisy = add i64 %value, %noise
  %total = add i64 %sum, %noisy
  %next = add nuw i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
fail:
  call void @llvm.trap()
  unreachable
exit:
  ret i64 %total
}

; ---- Output ----
; Stream [6]
; Gather [17] of [(0, 8)]
; @farside.sections: (2, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (5, 0, 0, 8, 0, 0.000000e+00, 1.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (0, 0, 8, 0, 0, 0, -1) (2, 1, 8, 0, 0, 0, -1) (1, 0, 8, 0, 0, 0, -1)
define i64 @f(ptr %table, ptr %keys, ptr %device, ptr %counter, i64 %n) #3 {
before:
  %0 = alloca [5 x i64], align 8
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
  %1 = phi i64 [ 0, %before ], [ %20, %switch ], [ %i, %switch19 ]
  %2 = phi i64 [ 0, %before ], [ %21, %switch ], [ %sum, %switch19 ]
  %3 = call i1 @farside.enter(ptr %frame, ptr %countdown, ptr %done, ptr %allowance, ptr @farside.nest, i1 false)
  br i1 %3, label %switch, label %entry
entry:
  %4 = call i1 @farside.is_far(ptr %counter)
  br label %switch19
switch19:
  %i = phi i64 [ %1, %entry ], [ %next, %wanted ]
  %sum = phi i64 [ %2, %entry ], [ %total, %wanted ]
  %5 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 true)
  br i1 %5, label %choose, label %count, !prof !0
count:
  %6 = load ptr, ptr %frame, align 8
  %7 = getelementptr i8, ptr %6, i64 384
  %8 = call i1 @farside.look_due(ptr %7)
  br i1 %8, label %look, label %loop, !prof !0
look:
  store ptr %keys, ptr %0, align 8
  %9 = getelementptr i8, ptr %0, i64 8
  store i64 %i, ptr %9, align 8
  %10 = getelementptr i8, ptr %0, i64 16
  store ptr %counter, ptr %10, align 8
  %11 = getelementptr i8, ptr %0, i64 24
  store ptr %table, ptr %11, align 8
  %12 = getelementptr i8, ptr %0, i64 32
  store i64 %n, ptr %12, align 8
  call void @farside.look_ahead(ptr %7, ptr @farside.slice, ptr %0)
  br label %loop
loop:
  %is_ready = load volatile i1, ptr %device, align 1
  br i1 %is_ready, label %wanted, label %fail
wanted:
  %at = getelementptr inbounds i64, ptr %keys, i64 %i
  %13 = load ptr, ptr %frame, align 8
  %14 = call ptr @farside.stream(ptr %13, ptr %at)
  %key = load i64, ptr %14, align 1, !range !1, !noundef !2
  %is_positive = icmp sgt i64 %key, 0
  call void @llvm.assume(i1 %is_positive)
  call void @farside.leave(ptr %frame, ptr %countdown)
  %noise = call i64 asm "divq $1", "={ax},r"(i64 %key)
  call void @farside.resume(ptr %frame, ptr %countdown, ptr @farside.nest)
  %15 = load ptr, ptr %frame, align 8
  %16 = getelementptr i8, ptr %15, i64 128
  call void @farside.mapped_if(ptr %16, ptr %counter, i64 8, i1 %4)
  %ticket = atomicrmw add ptr %counter, i64 1 monotonic, align 8
  %zeros = call noundef i64 @llvm.ctlz.i64(i64 noundef %key, i1 true)
  %quotient = sdiv exact i64 %ticket, %key
  %index = add nsw i64 %quotient, %zeros
  %place = getelementptr inbounds i64, ptr %table, i64 %index
  %17 = load ptr, ptr %frame, align 8
  %18 = getelementptr i8, ptr %17, i64 256
  %19 = call ptr @farside.gather(ptr %18, ptr %place, i64 0)
  %value = load i64, ptr %19, align 1
  %noisy = add i64 %value, %noise
  %total = add i64 %sum, %noisy
  %next = add nuw i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %switch19, label %exit
fail:
  call void @farside.leave(ptr %frame, ptr %countdown)
  call void @farside.ran(ptr %done, ptr %allowance, ptr @farside.nest)
  call void @llvm.trap()
  unreachable
exit:
  %.0 = phi i64 [ %total16, %plain2 ], [ %total, %wanted ]
  call void @farside.leave(ptr %frame, ptr %countdown)
  call void @farside.ran(ptr %done, ptr %allowance, ptr @farside.nest)
  ret i64 %.0
switch:
  %20 = phi i64 [ %next17, %plain2 ], [ %1, %choose ]
  %21 = phi i64 [ %total16, %plain2 ], [ %2, %choose ]
  %22 = load i64, ptr %done, align 8
  %23 = load i64, ptr %allowance, align 8
  %24 = icmp uge i64 %22, %23
  br i1 %24, label %choose, label %plain1, !prof !0
}
define internal void @f.runahead(ptr %frame, ptr %0) #9 {
entry:
  %runahead = getelementptr i8, ptr %frame, i64 384
  %1 = load ptr, ptr %0, align 8
  %2 = getelementptr i8, ptr %0, i64 8
  %3 = load i64, ptr %2, align 8
  %4 = getelementptr i8, ptr %0, i64 16
  %5 = load ptr, ptr %4, align 8
  %6 = getelementptr i8, ptr %0, i64 24
  %7 = load ptr, ptr %6, align 8
  %8 = getelementptr i8, ptr %0, i64 32
  %9 = load i64, ptr %8, align 8
  %10 = call i64 @farside.runahead.first(ptr %runahead)
  %11 = call i32 @farside.runahead.order(i64 %10)
  br label %next
stop:
  %.09 = phi i32 [ %14, %begin ], [ %14, %found ], [ %.1, %pause ]
  call void @farside.runahead.return(ptr %runahead, i32 %.09)
  ret void
next:
  %.010 = phi i64 [ %3, %entry ], [ %36, %edge4 ]
  %.1 = phi i32 [ %11, %entry ], [ %14, %edge4 ]
  %.0 = phi i64 [ %10, %entry ], [ %13, %edge4 ]
  %12 = call i1 @farside.runahead.may_begin(ptr %runahead, i64 %.0)
  br i1 %12, label %begin, label %pause
begin:
  %13 = add i64 %.0, 1
  %14 = call i32 @farside.runahead.order(i64 %.0)
  %15 = getelementptr inbounds i64, ptr %1, i64 %.010
  %16 = freeze ptr %15
  %17 = call ptr @farside.load_ahead(ptr %frame, ptr %16, i32 %14)
  %18 = icmp eq ptr %17, null
  br i1 %18, label %stop, label %found
pause:
  %19 = freeze i64 %.010
  %20 = getelementptr i8, ptr %0, i64 8
  store i64 %19, ptr %20, align 8
  call void @farside.runahead.pause(ptr %runahead)
  br label %stop
found:
  %21 = load i64, ptr %17, align 1
  %22 = getelementptr i8, ptr %frame, i64 128
  %23 = freeze ptr %5
  %24 = call ptr @farside.load_ahead(ptr %22, ptr %23, i32 %14)
  %25 = icmp eq ptr %24, null
  br i1 %25, label %stop, label %found3
found3:
  %26 = load i64, ptr %24, align 1
  %27 = call i64 @llvm.ctlz.i64(i64 %21, i1 true)
  %28 = freeze i64 %21
  %29 = icmp sgt i64 %28, 0
  %30 = select i1 %29, i64 %28, i64 1
  %31 = sdiv exact i64 %26, %30
  %32 = add nsw i64 %31, %27
  %33 = getelementptr inbounds i64, ptr %7, i64 %32
  %34 = getelementptr i8, ptr %frame, i64 256
  %35 = freeze ptr %33
  call void @farside.want_gather(ptr %34, ptr %35, i32 %14, i64 0)
  %36 = add nuw i64 %.010, 1
  %37 = icmp ult i64 %36, %9
  %38 = freeze i1 %37
  br i1 %38, label %edge4, label %end, !prof !4
end:
  call void @farside.runahead.end(ptr %runahead, i32 %14)
  br label %edge4
edge4:
  br label %next
}
