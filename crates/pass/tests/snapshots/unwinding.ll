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
  store i64 %i, ptr %to ; plan: combining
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
; Combining [3]
; @farside.sections: (4, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (0, 1, 8, 0, 0, 0, -1)
define void @f(ptr %a, ptr %b, i64 %n) #0 personality ptr @personality {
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
  %0 = phi i64 [ 0, %before ], [ %5, %switch ], [ %i, %switch9 ]
  %1 = call i1 @farside.enter(ptr %frame, ptr %countdown, ptr %done, ptr %allowance, ptr @farside.nest, i1 false)
  br i1 %1, label %switch, label %switch9
switch9:
  %i = phi i64 [ %next, %latch ], [ %0, %choose ]
  %2 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 true)
  br i1 %2, label %choose, label %loop, !prof !0
loop:
  %to = getelementptr i64, ptr %a, i64 %i
  %3 = load ptr, ptr %frame, align 8
  %4 = call ptr @farside.append(ptr %3, ptr %to, i64 8)
  store i64 %i, ptr %4, align 1
  call void @farside.leave(ptr %frame, ptr %countdown)
  invoke void @risky()
          to label %again unwind label %caught
again:
  call void @farside.resume(ptr %frame, ptr %countdown, ptr @farside.nest)
  call void @farside.leave(ptr %frame, ptr %countdown)
  invoke void @risky()
          to label %latch unwind label %escaped
caught:
  %ignored = landingpad { ptr, i32 }
          catch ptr null
  call void @farside.resume(ptr %frame, ptr %countdown, ptr @farside.nest)
  br label %latch
latch:
  call void @farside.resume(ptr %frame, ptr %countdown, ptr @farside.nest)
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %switch9, label %exit
exit:
  call void @farside.leave(ptr %frame, ptr %countdown)
  call void @farside.ran(ptr %done, ptr %allowance, ptr @farside.nest)
  ret void
escaped:
  %error = landingpad { ptr, i32 }
          cleanup
  call void @farside.leave(ptr %frame, ptr %countdown)
  call void @farside.ran(ptr %done, ptr %allowance, ptr @farside.nest)
  resume { ptr, i32 } %error
switch:
  %5 = phi i64 [ %next7, %plain4 ], [ %0, %choose ]
  %6 = load i64, ptr %done, align 8
  %7 = load i64, ptr %allowance, align 8
  %8 = icmp uge i64 %6, %7
  br i1 %8, label %choose, label %plain1, !prof !0
}
