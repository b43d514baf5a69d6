; A small copy becomes a load and a store; a long one is checked as a range.
; holds: load <24 x i8>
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
choose:
  %allowance = alloca i64, align 8
  store i64 65536, ptr %allowance, align 8
  %countdown = alloca i64, align 8
  store i64 0, ptr %countdown, align 8
  %done = alloca i64, align 8
  store i64 0, ptr %done, align 8
  %frame = alloca ptr, align 8
  store ptr null, ptr %frame, align 8
  %0 = call i1 @farside.enter(ptr %frame, ptr %countdown, ptr %done, ptr %allowance, ptr @farside.nest, i1 false)
  br i1 %0, label %plain1, label %loop
loop:
  %i = phi i64 [ %next, %loop ], [ 0, %choose ]
  %1 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 false)
  %from = getelementptr [24 x i8], ptr %b, i64 %i
  %to = getelementptr [24 x i8], ptr %a, i64 %i
  %2 = load ptr, ptr %frame, align 8
  %3 = call ptr @farside.stream(ptr %2, ptr %from)
  %4 = load <24 x i8>, ptr %3, align 1
  %5 = load ptr, ptr %frame, align 8
  %6 = getelementptr i8, ptr %5, i64 128
  %7 = call ptr @farside.append(ptr %6, ptr %to, i64 24)
  store <24 x i8> %4, ptr %7, align 1
  %8 = load ptr, ptr %frame, align 8
  %9 = getelementptr i8, ptr %8, i64 256
  call void @farside.mapped_range(ptr %9, ptr %c, i64 %i)
  call void @llvm.memset.p0.i64(ptr %c, i8 0, i64 %i, i1 false)
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  call void @farside.leave(ptr %frame, ptr %countdown)
  call void @farside.ran(ptr %done, ptr %allowance, ptr @farside.nest)
  ret void
}
