; Neighbouring loads of a record share a check. Loads of other memory need none while no store is buffered.
; holds: Stream [3, 6]
; holds: %total = add

@result = global i32 0

define void @f(ptr %a, ptr %b, i64 %n) {
entry:
  br label %loop
loop:
  %i = phi i64 [ 0, %entry ], [ %next, %loop ]
  %row = getelementptr [2 x i32], ptr %a, i64 %i
  %x = load i32, ptr %row ; plan: stream in rows
  %scale = load i32, ptr %b
  %second = getelementptr i8, ptr %row, i64 4
  %y = load i32, ptr %second ; plan: stream in rows
  %product = mul i32 %x, %scale
  %total = add i32 %product, %y
  store i32 %total, ptr @result
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  ret void
}

; ---- Output ----
; Stream [3, 6]
; @farside.sections: (2, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (0, 0, 8, 0, 0, 0, -1)
define void @f(ptr %a, ptr %b, i64 %n) #0 {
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
  %row = getelementptr [2 x i32], ptr %a, i64 %i
  %2 = load ptr, ptr %frame, align 8
  %3 = call ptr @farside.stream(ptr %2, ptr %row)
  %4 = getelementptr i8, ptr %3, i64 4
  %y = load i32, ptr %4, align 1
  %x = load i32, ptr %3, align 1
  %scale = load i32, ptr %b, align 4
  %product = mul i32 %x, %scale
  %total = add i32 %product, %y
  store i32 %total, ptr @result, align 4
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  call void @farside.leave(ptr %frame, ptr %countdown)
  call void @farside.ran(ptr %done, ptr %allowance, ptr @farside.nest)
  ret void
}
