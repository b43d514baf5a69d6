; The frame is left before a call that may throw. A pad in the loop resumes it; one outside finds it left.
; holds: farside.resume

declare void @risky()
declare i32 @personality(...)

define void @f(ptr %a, ptr %b, i64 %n) personality ptr @personality {
entry:
  br label %loop
loop:
  %i = phi i64 [ 0, %entry ], [ %next, %latch ]
  %to = getelementptr i64, ptr %a, i64 %i
  store i64 %i, ptr %to ; plan: cursor
  invoke void @risky() to label %again unwind label %caught
again:
  invoke void @risky() to label %latch unwind label %escaped
caught:
  %ignored = landingpad { ptr, i32 } catch ptr null
  br label %latch
latch:
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  ret void
escaped:
  %error = landingpad { ptr, i32 } cleanup
  resume { ptr, i32 } %error
}

; ---- Output ----
; Cursor [3]
; @farside.sections: (4, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (0, 1, 8, 0, 0, 0, -1)
define void @f(ptr %a, ptr %b, i64 %n) #0 personality ptr @personality {
choose:
  %frame = alloca ptr, align 8
  store ptr null, ptr %frame, align 8
  %0 = call i1 @farside.enter(ptr %frame, ptr @farside.nest, i1 false)
  br i1 %0, label %plain1, label %loop
loop:
  %i = phi i64 [ %next, %latch ], [ 0, %choose ]
  call void @farside.poll(ptr %frame, ptr @farside.nest)
  %to = getelementptr i64, ptr %a, i64 %i
  %1 = load ptr, ptr %frame, align 8
  %2 = call ptr @farside.append(ptr %1, ptr %to, i64 8)
  store i64 %i, ptr %2, align 1
  call void @farside.leave(ptr %frame)
  invoke void @risky()
          to label %again unwind label %caught
again:
  call void @farside.resume(ptr %frame, ptr @farside.nest)
  call void @farside.leave(ptr %frame)
  invoke void @risky()
          to label %latch unwind label %escaped
caught:
  %ignored = landingpad { ptr, i32 }
          catch ptr null
  call void @farside.resume(ptr %frame, ptr @farside.nest)
  br label %latch
latch:
  call void @farside.resume(ptr %frame, ptr @farside.nest)
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  call void @farside.leave(ptr %frame)
  ret void
escaped:
  %error = landingpad { ptr, i32 }
          cleanup
  call void @farside.leave(ptr %frame)
  resume { ptr, i32 } %error
}
