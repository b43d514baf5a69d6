; The best value so far depends on gathered ones, so the scout cannot know it, and expects the branch on it to be taken.
; holds: farside.want
; lacks: Unpredictable
; lacks: farside.peek_gather

define void @f(ptr %a, ptr %b, i64 %n) {
entry:
  br label %loop
loop:
  %i = phi i64 [ 0, %entry ], [ %next, %latch ]
  %best = phi i64 [ 0, %entry ], [ %best.next, %latch ]
  %at = getelementptr i32, ptr %b, i64 %i
  %index = load i32, ptr %at ; plan: stream
  %wide = zext i32 %index to i64
  %better = icmp ult i64 %best, %wide
  br i1 %better, label %look, label %latch
look:
  %place = getelementptr i64, ptr %a, i64 %wide
  %value = load i64, ptr %place ; plan: gather 8
  br label %latch
latch:
  %best.next = phi i64 [ %best, %loop ], [ %value, %look ]
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  ret void
}
