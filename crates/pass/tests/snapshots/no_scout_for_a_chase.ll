; Each address is the last one's value, and the list is too short for a trail, so there is nothing to run ahead with.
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
choose:
  %frame = alloca ptr, align 8
  store ptr null, ptr %frame, align 8
  %0 = call i1 @farside.enter(ptr %frame, ptr @farside.nest, i1 false)
  br i1 %0, label %plain1, label %loop
loop:
  %i = phi i64 [ %next, %loop ], [ 0, %choose ]
  %node = phi ptr [ %link, %loop ], [ %a, %choose ]
  call void @farside.poll(ptr %frame, ptr @farside.nest)
  %1 = load ptr, ptr %frame, align 8
  %2 = call ptr @farside.gather(ptr %1, ptr %node, i64 0)
  %link = load ptr, ptr %2, align 1
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  call void @farside.leave(ptr %frame)
  ret void
}
