; The C standard fixes only the sign of this result, so the library has to compute it.
; lacks: text.byte

@result = global i32 0

declare i32 @strcmp(ptr, ptr) nounwind willreturn memory(argmem: read)

define void @f(ptr %names, ptr %key, i64 %n) {
entry:
  br label %loop
loop:
  %i = phi i64 [ 0, %entry ], [ %next, %loop ]
  %name.at = getelementptr ptr, ptr %names, i64 %i
  %name = load ptr, ptr %name.at ; plan: stream
  %order = call i32 @strcmp(ptr %name, ptr %key) ; plan: gather 16
  store i32 %order, ptr @result
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  ret void
}

; ---- Output ----
; Stream [3]
; @farside.sections: (2, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (0, 0, 8, 0, 0, 0, -1)
define void @f(ptr %names, ptr %key, i64 %n) #1 {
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
  %0 = phi i64 [ 0, %before ], [ %5, %switch ], [ %i, %switch7 ]
  %1 = call i1 @farside.enter(ptr %frame, ptr %countdown, ptr %done, ptr %allowance, ptr @farside.nest, i1 false)
  br i1 %1, label %switch, label %switch7
switch7:
  %i = phi i64 [ %next, %loop ], [ %0, %choose ]
  %2 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 true)
  br i1 %2, label %choose, label %loop, !prof !0
loop:
  %name.at = getelementptr ptr, ptr %names, i64 %i
  %3 = load ptr, ptr %frame, align 8
  %4 = call ptr @farside.stream(ptr %3, ptr %name.at)
  %name = load ptr, ptr %4, align 1
  %order = call i32 @strcmp(ptr %name, ptr %key)
  store i32 %order, ptr @result, align 4
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %switch7, label %exit
exit:
  call void @farside.leave(ptr %frame, ptr %countdown)
  call void @farside.ran(ptr %done, ptr %allowance, ptr @farside.nest)
  ret void
switch:
  %5 = phi i64 [ %next5, %plain1 ], [ %0, %choose ]
  %6 = load i64, ptr %done, align 8
  %7 = load i64, ptr %allowance, align 8
  %8 = icmp uge i64 %6, %7
  br i1 %8, label %choose, label %plain1, !prof !0
}
