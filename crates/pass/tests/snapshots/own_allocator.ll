; A program's own `free` may do anything.
; defines: free
; holds: farside.resume

declare void @free(ptr) nounwind

define void @f(ptr %a, ptr %b, i64 %n) {
entry:
  br label %loop
loop:
  %i = phi i64 [ 0, %entry ], [ %next, %loop ]
  %to = getelementptr i64, ptr %a, i64 %i
  store i64 %i, ptr %to ; plan: combining
  call void @free(ptr %b)
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  ret void
}

; ---- Output ----
; Combining [3]
; @farside.sections: (4, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (0, 1, 8, 0, 0, 0, -1)
define void @f(ptr %a, ptr %b, i64 %n) #1 {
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
  %0 = phi i64 [ 0, %before ], [ %5, %switch ], [ %i, %switch5 ]
  %1 = call i1 @farside.enter(ptr %frame, ptr %countdown, ptr %done, ptr %allowance, ptr @farside.nest, i1 false)
  br i1 %1, label %switch, label %switch5
switch5:
  %i = phi i64 [ %next, %loop ], [ %0, %choose ]
  %2 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 true)
  br i1 %2, label %choose, label %loop, !prof !0
loop:
  %to = getelementptr i64, ptr %a, i64 %i
  %3 = load ptr, ptr %frame, align 8
  %4 = call ptr @farside.append(ptr %3, ptr %to, i64 8)
  store i64 %i, ptr %4, align 1
  call void @farside.leave(ptr %frame, ptr %countdown)
  call void @free(ptr %b)
  call void @farside.resume(ptr %frame, ptr %countdown, ptr @farside.nest)
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %switch5, label %exit
exit:
  call void @farside.leave(ptr %frame, ptr %countdown)
  call void @farside.ran(ptr %done, ptr %allowance, ptr @farside.nest)
  ret void
switch:
  %5 = phi i64 [ %next3, %plain1 ], [ %0, %choose ]
  %6 = load i64, ptr %done, align 8
  %7 = load i64, ptr %allowance, align 8
  %8 = icmp uge i64 %6, %7
  br i1 %8, label %choose, label %plain1, !prof !0
}
