; A small copy becomes a load and a store; a long one is checked as a range.
; holds: load <16 x i8>
; holds: farside.mapped_range

define void @f(ptr %a, ptr %b, ptr %c, i64 %n) {
entry:
  br label %loop
loop:
  %i = phi i64 [ 0, %entry ], [ %next, %loop ]
  %from = getelementptr [24 x i8], ptr %b, i64 %i
  %to = getelementptr [24 x i8], ptr %a, i64 %i
  call void @llvm.memcpy.p0.p0.i64(ptr %to, ptr %from, i64 24, i1 false) ; plan: combining from stream
  call void @llvm.memset.p0.i64(ptr %c, i8 0, i64 %i, i1 false)
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  ret void
}

; ---- Output ----
; Stream [4]
; Combining [4]
; @farside.sections: (2, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (4, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (0, 0, 24, 0, 0, 0, -1) (1, 1, 24, 0, 0, 0, -1) (2, 1, 0, 0, 0, 0, -1)
define void @f(ptr %a, ptr %b, ptr %c, i64 %n) #0 {
before:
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
  %0 = phi i64 [ 0, %before ], [ %16, %switch ], [ %i, %switch6 ]
  %1 = call i1 @farside.enter(ptr %frame, ptr %countdown, ptr %done, ptr %allowance, ptr @farside.nest, i1 false)
  br i1 %1, label %switch, label %switch6
switch6:
  %i = phi i64 [ %next, %loop ], [ %0, %choose ]
  %2 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 true)
  br i1 %2, label %choose, label %loop, !prof !0
loop:
  %from = getelementptr [24 x i8], ptr %b, i64 %i
  %to = getelementptr [24 x i8], ptr %a, i64 %i
  %3 = load ptr, ptr %frame, align 8
  %4 = call ptr @farside.stream(ptr %3, ptr %from)
  %5 = load <16 x i8>, ptr %4, align 1
  %6 = getelementptr i8, ptr %4, i64 16
  %7 = load <8 x i8>, ptr %6, align 1
  %8 = load ptr, ptr %frame, align 8
  %9 = getelementptr i8, ptr %8, i64 128
  %10 = call ptr @farside.append(ptr %9, ptr %to, i64 24)
  store <16 x i8> %5, ptr %10, align 1
  %11 = getelementptr i8, ptr %10, i64 16
  store <8 x i8> %7, ptr %11, align 1
  %12 = freeze i64 %i
  %13 = icmp ugt i64 %12, 1048576
  %14 = load ptr, ptr %frame, align 8
  %15 = getelementptr i8, ptr %14, i64 256
  call void @farside.mapped_range(ptr %15, ptr %c, i64 %i)
  call void @farside.leave_if(ptr %frame, ptr %countdown, i1 %13)
  call void @llvm.memset.p0.i64(ptr %c, i8 0, i64 %i, i1 false)
  call void @farside.resume(ptr %frame, ptr %countdown, ptr @farside.nest)
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %switch6, label %exit
exit:
  call void @farside.leave(ptr %frame, ptr %countdown)
  call void @farside.ran(ptr %done, ptr %allowance, ptr @farside.nest)
  ret void
switch:
  %16 = phi i64 [ %next4, %plain1 ], [ %0, %choose ]
  %17 = load i64, ptr %done, align 8
  %18 = load i64, ptr %allowance, align 8
  %19 = icmp uge i64 %17, %18
  br i1 %19, label %choose, label %plain1, !prof !0
}
