; The inline half of every call that compiled loops make. `farside-abi` describes the layouts and the slow halves.
;
; %access is an access slot, %slice a runahead slice's slot, and arguments after %address are constants. A function that returns a
; pointer stands immediately before its access, which uses that pointer with an alignment of one.
;
; The runtime's functions are bound at the start: the first call may come from a signal handler, on a small stack.

declare { ptr, i64 } @farside_enter_2(ptr) nounwind nonlazybind
declare void @farside_ran(ptr, i64) nounwind nonlazybind
declare ptr @farside_resume(ptr) nounwind nonlazybind
declare void @farside_leave(ptr) nounwind nonlazybind
declare ptr @farside_poll(ptr, ptr, i1 zeroext) nounwind cold nonlazybind
declare void @farside_acquire(ptr) nounwind nonlazybind
declare void @farside_guard_block(ptr, ptr) nounwind nonlazybind
declare void @farside_expect(ptr, i64, i32) nounwind nonlazybind
declare void @farside_reach(ptr, ptr, i64) nounwind cold nonlazybind
declare ptr @farside_miss(ptr, ptr) nounwind cold nonlazybind
declare i32 @farside_validate(ptr, ptr) nounwind nonlazybind
declare void @farside_look_ahead(ptr, ptr, ptr) nounwind cold nonlazybind
declare ptr @farside_miss_ahead(ptr, ptr, i32) nounwind cold nonlazybind

declare void @llvm.assume(i1)
declare i64 @llvm.fshr.i64(i64, i64, i64)
declare i64 @llvm.umin.i64(i64, i64)
declare void @llvm.memcpy.p0.p0.i64(ptr, ptr, i64, i1)
declare void @llvm.memset.p0.i64(ptr, i8, i64, i1)
declare void @llvm.prefetch.p0(ptr, i32, i32, i32)

; ---- Pieces ----

define linkonce_odr hidden i64 @farside.get(ptr %slot, i64 %offset) alwaysinline nounwind {
  %field = getelementptr i8, ptr %slot, i64 %offset
  %value = load i64, ptr %field, align 8
  ret i64 %value
}

define linkonce_odr hidden void @farside.set(ptr %slot, i64 %offset, i64 %value) alwaysinline nounwind {
  %field = getelementptr i8, ptr %slot, i64 %offset
  store i64 %value, ptr %field, align 8
  ret void
}

define linkonce_odr hidden i1 @farside.in_view(ptr %view, ptr %address) alwaysinline nounwind {
  %a = ptrtoint ptr %address to i64
  %low = call i64 @farside.get(ptr %view, i64 $View.low)
  %span = call i64 @farside.get(ptr %view, i64 $View.span)
  %distance = sub i64 %a, %low
  %inside = icmp ult i64 %distance, %span
  ret i1 %inside
}

define linkonce_odr hidden ptr @farside.rebase(ptr %address, i64 %base) alwaysinline nounwind {
  %a = ptrtoint ptr %address to i64
  %moved = add i64 %a, %base
  %pointer = inttoptr i64 %moved to ptr
  ret ptr %pointer
}

; |stride| = odd << %twos, and %inverse * odd = 1. An address between two rows gives a row far beyond any span.
define linkonce_odr hidden i64 @farside.row(ptr %view, ptr %address, i64 %inverse, i64 %twos) alwaysinline nounwind {
  %a = ptrtoint ptr %address to i64
  %low = call i64 @farside.get(ptr %view, i64 $View.low)
  %distance = sub i64 %a, %low
  %scaled = mul i64 %distance, %inverse
  %row = call i64 @llvm.fshr.i64(i64 %scaled, i64 %scaled, i64 %twos)
  ret i64 %row
}

define linkonce_odr hidden ptr @farside.cell(ptr %view, i64 %row) alwaysinline nounwind {
  %base = call i64 @farside.get(ptr %view, i64 $View.base)
  %pitch = call i64 @farside.get(ptr %view, i64 $View.pitch)
  %offset = mul i64 %row, %pitch
  %cell = add i64 %base, %offset
  %pointer = inttoptr i64 %cell to ptr
  ret ptr %pointer
}

define linkonce_odr hidden ptr @farside.head(ptr %access) alwaysinline nounwind {
  %bits = call i64 @farside.get(ptr %access, i64 $slot.ordered.trace)
  %head = inttoptr i64 %bits to ptr
  ret ptr %head
}

; The entry of a trace at a cursor or just after it, if that has the record at %start; else null. The cursor moves to it.
define linkonce_odr hidden ptr @farside.follow(ptr %cursor.at, i64 %start) alwaysinline nounwind {
  %cursor = load ptr, ptr %cursor.at, align 8
  %next = getelementptr i8, ptr %cursor, i64 $GatherEntry
  %there = call i64 @farside.get(ptr %next, i64 $GatherEntry.record)
  %moves = icmp eq i64 %there, %start
  br i1 %moves, label %move, label %stay, !prof !1
move:
  store ptr %next, ptr %cursor.at, align 8
  call void @farside.prefetch_after(ptr %next)
  %moved = call ptr @farside.nonnull(ptr %next)
  ret ptr %moved
stay:
  %here = call i64 @farside.get(ptr %cursor, i64 $GatherEntry.record)
  %remains = icmp eq i64 %here, %start
  br i1 %remains, label %same, label %absent, !prof !1
same:
  %stayed = call ptr @farside.nonnull(ptr %cursor)
  ret ptr %stayed
absent:
  ret ptr null
}

; Starts to load the bytes of the record that comes some entries after this one of a trace.
define linkonce_odr hidden void @farside.prefetch_after(ptr %entry) alwaysinline nounwind {
  %place = call i64 @farside.get(ptr %entry, i64 $PLACE_AHEAD)
  %bytes = inttoptr i64 %place to ptr
  call void @llvm.prefetch.p0(ptr %bytes, i32 0, i32 3, i32 1)
  ret void
}

define linkonce_odr hidden ptr @farside.nonnull(ptr %pointer) alwaysinline nounwind {
  %known = icmp ne ptr %pointer, null
  call void @llvm.assume(i1 %known)
  ret ptr %pointer
}

; ---- The loop ----

; %holder is a stack slot with the nest's frame, or with null while the frame is left. True: run the original loop.
; That counts its iterations in %done, and is timed unless %allowance holds `UNTIMED_ALLOWANCE`.
define linkonce_odr hidden i1 @farside.enter(ptr %holder, ptr %countdown, ptr %done, ptr %allowance, ptr %nest, i1 %declines) alwaysinline nounwind {
  call void @farside.ran(ptr %done, ptr %allowance, ptr %nest)
  store i64 0, ptr %done
  br i1 %declines, label %decline, label %ask, !prof !2
decline:
  ret i1 true
ask:
  %entry = call { ptr, i64 } @farside_enter_2(ptr %nest)
  %frame = extractvalue { ptr, i64 } %entry, 0
  store ptr %frame, ptr %holder
  %plain = icmp eq ptr %frame, null
  br i1 %plain, label %original, label %planned
original:
  %allowed = extractvalue { ptr, i64 } %entry, 1
  store i64 %allowed, ptr %allowance
  ret i1 true
planned:
  call void @farside.take_countdown(ptr %frame, ptr %countdown)
  ret i1 false
}

; While the frame is held, its header's countdown lives in the stack slot %countdown.
define linkonce_odr hidden void @farside.take_countdown(ptr %frame, ptr %countdown) alwaysinline nounwind {
  %left = call i64 @farside.get(ptr %frame, i64 $COUNTDOWN)
  store i64 %left, ptr %countdown
  ret void
}

define linkonce_odr hidden void @farside.return_countdown(ptr %frame, ptr %countdown) alwaysinline nounwind {
  %left = load i64, ptr %countdown
  call void @farside.set(ptr %frame, i64 $COUNTDOWN, i64 %left)
  ret void
}

define linkonce_odr hidden void @farside.ran(ptr %done, ptr %allowance, ptr %nest) alwaysinline nounwind {
  %allowed = load i64, ptr %allowance
  %untimed = icmp eq i64 %allowed, $UNTIMED_ALLOWANCE
  br i1 %untimed, label %end, label %report
report:
  %iterations = load i64, ptr %done
  call void @farside_ran(ptr %nest, i64 %iterations)
  br label %end
end:
  store i64 $UNTIMED_ALLOWANCE, ptr %allowance
  ret void
}

define linkonce_odr hidden void @farside.leave(ptr %holder, ptr %countdown) alwaysinline nounwind {
  %frame = load ptr, ptr %holder
  %left = icmp eq ptr %frame, null
  br i1 %left, label %done, label %leave
leave:
  call void @farside.return_countdown(ptr %frame, ptr %countdown)
  call void @farside_leave(ptr %frame)
  br label %done
done:
  store ptr null, ptr %holder
  ret void
}

define linkonce_odr hidden void @farside.leave_if(ptr %holder, ptr %countdown, i1 %condition) alwaysinline nounwind {
  br i1 %condition, label %leave, label %done, !prof !2
leave:
  call void @farside.leave(ptr %holder, ptr %countdown)
  br label %done
done:
  ret void
}

define linkonce_odr hidden void @farside.resume(ptr %holder, ptr %countdown, ptr %nest) alwaysinline nounwind {
  %frame = load ptr, ptr %holder
  %left = icmp eq ptr %frame, null
  br i1 %left, label %resume, label %done
resume:
  %resumed = call nonnull ptr @farside_resume(ptr %nest)
  call void @farside.take_countdown(ptr %resumed, ptr %countdown)
  store ptr %resumed, ptr %holder
  br label %done
done:
  ret void
}

; At the top of an iteration. True if the frame has been left, so that the nest can switch to another version.
define linkonce_odr hidden i1 @farside.poll(ptr %holder, ptr %countdown, ptr %nest, i1 %may_switch) alwaysinline nounwind {
  %due = call i1 @farside.count_down(ptr %countdown, i64 0)
  br i1 %due, label %poll, label %done, !prof !2
poll:
  %frame = load ptr, ptr %holder
  call void @farside.return_countdown(ptr %frame, ptr %countdown)
  %resumed = call ptr @farside_poll(ptr %frame, ptr %nest, i1 zeroext %may_switch)
  store ptr %resumed, ptr %holder
  %is_null = icmp eq ptr %resumed, null
  %left = and i1 %is_null, %may_switch
  br i1 %left, label %switch, label %stay
switch:
  ret i1 true
stay:
  call void @farside.take_countdown(ptr %resumed, ptr %countdown)
  br label %done
done:
  ret i1 false
}

define linkonce_odr hidden void @farside.acquire(ptr %holder) alwaysinline nounwind {
  %frame = load ptr, ptr %holder
  call void @farside_acquire(ptr %frame)
  ret void
}

; %address may be one that the loop never uses.
define linkonce_odr hidden i1 @farside.is_far(ptr %address) alwaysinline nounwind {
  %a = ptrtoint ptr %address to i64
  %range = lshr i64 %a, $FAR_BITS
  %far = icmp eq i64 %range, $FAR_PREFIX
  %defined = freeze i1 %far
  ret i1 %defined
}

; Before the allocator frees or moves a block, and after it has filled one.
define linkonce_odr hidden void @farside.guard_block(ptr %holder, ptr %block) alwaysinline nounwind {
  %far = call i1 @farside.is_far(ptr %block)
  br i1 %far, label %guard, label %done
guard:
  %frame = load ptr, ptr %holder
  call void @farside_guard_block(ptr %frame, ptr %block)
  br label %done
done:
  ret void
}

; A guard that is needed only if %far, which does not change in the loop.
define linkonce_odr hidden void @farside.mapped_if(ptr %access, ptr %address, i64 %width, i1 %far) alwaysinline nounwind {
  br i1 %far, label %guard, label %done
guard:
  call void @farside.mapped(ptr %access, ptr %address, i64 %width)
  br label %done
done:
  ret void
}

; Guards and tiles: a subtraction and a comparison. The access itself is unchanged.
define linkonce_odr hidden void @farside.mapped(ptr %access, ptr %address, i64 %width) alwaysinline nounwind {
  %hit = call i1 @farside.in_view(ptr %access, ptr %address)
  br i1 %hit, label %done, label %slow, !prof !0
slow:
  call void @farside_reach(ptr %access, ptr %address, i64 %width)
  br label %done
done:
  ret void
}

; The guard of a range, whose %bytes need not be constant.
define linkonce_odr hidden void @farside.mapped_range(ptr %access, ptr %address, i64 %bytes) alwaysinline nounwind {
  %end = getelementptr i8, ptr %address, i64 %bytes
  %first = call i1 @farside.in_view(ptr %access, ptr %address)
  %last = call i1 @farside.in_view(ptr %access, ptr %end)
  %hit = and i1 %first, %last
  br i1 %hit, label %done, label %slow, !prof !0
slow:
  call void @farside_reach(ptr %access, ptr %address, i64 %bytes)
  br label %done
done:
  ret void
}

; Stream loads: a guard and an addition.
define linkonce_odr hidden ptr @farside.stream(ptr %access, ptr %address) alwaysinline nounwind {
  %hit = call i1 @farside.in_view(ptr %access, ptr %address)
  br i1 %hit, label %fast, label %slow, !prof !0
fast:
  %base = call i64 @farside.get(ptr %access, i64 $View.base)
  %pointer = call ptr @farside.rebase(ptr %address, i64 %base)
  ret ptr %pointer
slow:
  %found = call ptr @farside_miss(ptr %access, ptr %address)
  ret ptr %found
}

; Field loads and stores: a rotation finds the row, and a store marks it.
define linkonce_odr hidden ptr @farside.field(ptr %access, ptr %address, i64 %inverse, i64 %twos, i1 %stores) alwaysinline nounwind {
  %row = call i64 @farside.row(ptr %access, ptr %address, i64 %inverse, i64 %twos)
  %rows = call i64 @farside.get(ptr %access, i64 $View.span)
  %hit = icmp ult i64 %row, %rows
  br i1 %hit, label %fast, label %slow, !prof !0
fast:
  %pointer = call ptr @farside.cell(ptr %access, i64 %row)
  br i1 %stores, label %mark, label %done
mark:
  %marks = call i64 @farside.get(ptr %access, i64 $slot.fields.marks)
  %flag.bits = add i64 %marks, %row
  %flag = inttoptr i64 %flag.bits to ptr
  store i8 -1, ptr %flag
  br label %done
done:
  ret ptr %pointer
slow:
  %found = call ptr @farside_miss(ptr %access, ptr %address)
  ret ptr %found
}

; Write-combined stores: a guard, then one direct-mapped entry.
define linkonce_odr hidden ptr @farside.append(ptr %access, ptr %address, i64 %width) alwaysinline nounwind {
  %mapped = call i1 @farside.in_view(ptr %access, ptr %address)
  br i1 %mapped, label %direct, label %look
direct:
  ret ptr %address
look:
  %hit = call i1 @farside.is_next(ptr %access, ptr %address, i64 %width)
  br i1 %hit, label %fast, label %slow, !prof !0
fast:
  %pointer = call ptr @farside.append_next(ptr %access, ptr %address, i64 %width)
  ret ptr %pointer
slow:
  %found = call ptr @farside_miss(ptr %access, ptr %address)
  ret ptr %found
}

; A partition's stores: a guard, then the entry that the key chooses.
define linkonce_odr hidden ptr @farside.append_keyed(ptr %access, ptr %address, i64 %width, i64 %key) alwaysinline nounwind {
  %mapped = call i1 @farside.in_view(ptr %access, ptr %address)
  br i1 %mapped, label %direct, label %look
direct:
  ret ptr %address
look:
  %hit = call i1 @farside.is_next_of(ptr %access, ptr %address, i64 %width, i64 %key)
  br i1 %hit, label %fast, label %slow, !prof !0
fast:
  %pointer = call ptr @farside.append_next_of(ptr %access, ptr %address, i64 %width, i64 %key)
  ret ptr %pointer
slow:
  call void @farside.set(ptr %access, i64 $slot.combining.key, i64 %key)
  %found = call ptr @farside_miss(ptr %access, ptr %address)
  ret ptr %found
}

; Where an atomic load of at most eight bytes reads, once a gather has found them at %found. A buffer is not aligned.
define linkonce_odr hidden ptr @farside.latest(ptr %access, ptr %address, ptr %found, i64 %width, ptr %copy) alwaysinline nounwind {
  %in_place = icmp eq ptr %found, %address
  br i1 %in_place, label %direct, label %ask
ask:
  call void @llvm.memcpy.p0.p0.i64(ptr %copy, ptr %found, i64 %width, i1 false)
  %answer = call i32 @farside_validate(ptr %access, ptr %address)
  %current = icmp ne i32 %answer, 0
  br i1 %current, label %copied, label %direct
copied:
  ret ptr %copy
direct:
  ret ptr %address
}

; Gather loads: a guard, then a step along the trace. An access is usually the first to its record.
define linkonce_odr hidden ptr @farside.gather(ptr %access, ptr %address, i64 %offset) alwaysinline nounwind {
  %is_local = call i1 @farside.in_view(ptr %access, ptr %address)
  br i1 %is_local, label %direct, label %step
direct:
  ret ptr %address
step:
  %a = ptrtoint ptr %address to i64
  %start = sub i64 %a, %offset
  %head = call ptr @farside.head(ptr %access)
  %cursor.at = getelementptr i8, ptr %head, i64 $TraceHead.cursor
  %usual = call ptr @farside.follow(ptr %cursor.at, i64 %start)
  %is_usual = icmp ne ptr %usual, null
  br i1 %is_usual, label %found, label %aside, !prof !1
aside:
  %stragglers.at = getelementptr i8, ptr %head, i64 $TraceHead.stragglers
  %stragglers = load ptr, ptr %stragglers.at, align 8
  %any = icmp ne ptr %stragglers, null
  br i1 %any, label %straggle, label %slow, !prof !0
straggle:
  %straggler = call ptr @farside.follow(ptr %stragglers.at, i64 %start)
  %is_straggler = icmp ne ptr %straggler, null
  br i1 %is_straggler, label %found, label %slow, !prof !0
found:
  %entry = phi ptr [ %usual, %step ], [ %straggler, %straggle ]
  %place = call i64 @farside.get(ptr %entry, i64 $GatherEntry.place)
  %bytes = add i64 %place, %offset
  %pointer = inttoptr i64 %bytes to ptr
  ret ptr %pointer
slow:
  %missed = call ptr @farside_miss(ptr %access, ptr %address)
  ret ptr %missed
}

; Whether a store can be logged without the runtime.
define linkonce_odr hidden i1 @farside.may_log(ptr %access, ptr %address, i64 %width) alwaysinline nounwind {
  %a = ptrtoint ptr %address to i64
  %low = call i64 @farside.get(ptr %access, i64 $slot.log.low)
  %span = call i64 @farside.get(ptr %access, i64 $slot.log.span)
  %distance = sub i64 %a, %low
  %claimed = icmp ult i64 %distance, %span
  br i1 %claimed, label %measure, label %refuse, !prof !0
measure:
  %within = and i64 %a, $LINE_MASK
  %last = sub i64 $LINE_BYTES, %width
  %fits = icmp ule i64 %within, %last
  br i1 %fits, label %look, label %refuse, !prof !0
look:
  %head.bits = call i64 @farside.get(ptr %access, i64 $slot.log.head)
  %head = inttoptr i64 %head.bits to ptr
  %next = call i64 @farside.get(ptr %head, i64 $LogHead.next)
  %end = call i64 @farside.get(ptr %head, i64 $LogHead.end)
  %room = icmp ne i64 %next, %end
  ret i1 %room
refuse:
  ret i1 false
}

; Logs it, and returns where its bytes go.
define linkonce_odr hidden ptr @farside.log(ptr %access, ptr %address, i64 %width) alwaysinline nounwind {
  %head.bits = call i64 @farside.get(ptr %access, i64 $slot.log.head)
  %head = inttoptr i64 %head.bits to ptr
  %next = call i64 @farside.get(ptr %head, i64 $LogHead.next)
  %entry = inttoptr i64 %next to ptr
  %padded = add i64 %width, 15
  %bytes = and i64 %padded, -8
  %after = add i64 %next, %bytes
  call void @farside.set(ptr %head, i64 $LogHead.next, i64 %after)
  store ptr %address, ptr %entry, align 8
  %pointer = getelementptr i8, ptr %entry, i64 8
  ret ptr %pointer
}

; Scattered stores: a guard, then an entry in the log.
define linkonce_odr hidden ptr @farside.scatter(ptr %access, ptr %address, i64 %width) alwaysinline nounwind {
  %hit = call i1 @farside.may_scatter(ptr %access, ptr %address, i64 %width)
  br i1 %hit, label %fast, label %slow, !prof !0
fast:
  %pointer = call ptr @farside.scatter_next(ptr %access, ptr %address, i64 %width)
  ret ptr %pointer
slow:
  %found = call ptr @farside_miss(ptr %access, ptr %address)
  ret ptr %found
}

; After an atomic store through %pointer. If it went to the log, another thread may now send it, and the entries before it.
define linkonce_odr hidden void @farside.publish(ptr %access, ptr %address, ptr %pointer) alwaysinline nounwind {
  %in_place = icmp eq ptr %pointer, %address
  br i1 %in_place, label %done, label %logged
logged:
  %head.bits = call i64 @farside.get(ptr %access, i64 $slot.log.head)
  %head = inttoptr i64 %head.bits to ptr
  %published = getelementptr i8, ptr %head, i64 $LogHead.published
  %end = getelementptr i8, ptr %pointer, i64 8
  store atomic ptr %end, ptr %published release, align 8
  br label %done
done:
  ret void
}

; Counts an iteration. True if the countdown at %offset has run out.
define linkonce_odr hidden i1 @farside.count_down(ptr %slice, i64 %offset) alwaysinline nounwind {
  %before = call i64 @farside.get(ptr %slice, i64 %offset)
  %left = sub i64 %before, 1
  call void @farside.set(ptr %slice, i64 %offset, i64 %left)
  %due = icmp slt i64 %left, 0
  ret i1 %due
}

; In a covered loop's header. If true, spill the slice's arguments and look ahead.
define linkonce_odr hidden i1 @farside.look_due(ptr %slice) alwaysinline nounwind {
  %due = call i1 @farside.count_down(ptr %slice, i64 $Runahead.countdown)
  ret i1 %due
}

; Before a loop whose slice only takes over from another: so many iterations need no call.
define linkonce_odr hidden void @farside.grant(ptr %slice, i64 %iterations) alwaysinline nounwind {
  call void @farside.set(ptr %slice, i64 $Runahead.countdown, i64 %iterations)
  ret void
}

define linkonce_odr hidden void @farside.look_ahead(ptr %slice, ptr %route, ptr %arguments) alwaysinline nounwind {
  call void @farside_look_ahead(ptr %slice, ptr %route, ptr %arguments)
  ret void
}

; Before a sweep outside any nest. Only one of a line or more is worth a call.
define linkonce_odr hidden void @farside.expect(ptr %address, i64 %bytes, i32 %writes) alwaysinline nounwind {
  %length = freeze i64 %bytes
  %long = icmp sge i64 %length, $LINE_BYTES
  br i1 %long, label %hint, label %done, !prof !2
hint:
  call void @farside_expect(ptr %address, i64 %length, i32 %writes)
  br label %done
done:
  ret void
}

!0 = !{!"branch_weights", i32 2000, i32 1}
!1 = !{!"branch_weights", i32 8, i32 1}
!2 = !{!"branch_weights", i32 1, i32 2000}
