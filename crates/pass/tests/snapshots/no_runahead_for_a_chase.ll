; Each address is the last one's value, and the list is too short for list ranking, so there is nothing to run ahead with.
; holds: because Unpredictable
; lacks: look_due

define void @f(ptr %a, ptr %b, i64 %n) {
entry:
  br label %loop
loop:
  %i = phi i64 [ 0, %entry ], [ %next, %loop ]
  %node = phi ptr [ %a, %entry ], [ %link, %loop ]
  %link = load ptr, ptr %node ; plan: gather 8
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  ret void
}

; ---- Output ----
; Gather [3] of [(0, 8)] because Unpredictable
; @farside.sections: (5, -1, 0, 8, 0, 0.000000e+00, 1.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (0, 0, 8, 0, 0, 0, -1)
define void @f(ptr %a, ptr %b, i64 %n) #0 {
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
  %0 = phi i64 [ 0, %before ], [ %6, %switch ], [ %i, %switch5 ]
  %1 = phi ptr [ %a, %before ], [ %7, %switch ], [ %node, %switch5 ]
  %2 = call i1 @farside.enter(ptr %frame, ptr %countdown, ptr %done, ptr %allowance, ptr @farside.nest, i1 false)
  br i1 %2, label %switch, label %switch5
switch5:
  %i = phi i64 [ %next, %loop ], [ %0, %choose ]
  %node = phi ptr [ %link, %loop ], [ %1, %choose ]
  %3 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 true)
  br i1 %3, label %choose, label %loop, !prof !0
loop:
  %4 = load ptr, ptr %frame, align 8
  %5 = call ptr @farside.gather(ptr %4, ptr %node, i64 0)
  %link = load ptr, ptr %5, align 1
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %switch5, label %exit
exit:
  call void @farside.leave(ptr %frame, ptr %countdown)
  call void @farside.ran(ptr %done, ptr %allowance, ptr @farside.nest)
  ret void
switch:
  %6 = phi i64 [ %next3, %plain1 ], [ %0, %choose ]
  %7 = phi ptr [ %link2, %plain1 ], [ %1, %choose ]
  %8 = load i64, ptr %done, align 8
  %9 = load i64, ptr %allowance, align 8
  %10 = icmp uge i64 %8, %9
  br i1 %10, label %choose, label %plain1, !prof !0
}
