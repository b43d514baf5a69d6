; The inline half of every call that compiled loops make. `farside-abi` describes the layouts and the slow halves.
;
; %w is an access's window, %s a scout's slot, and arguments after %address are constants. A function that returns a
; pointer stands immediately before its access, which uses that pointer with an alignment of one.

declare ptr @farside_enter(ptr) nounwind
declare ptr @farside_resume(ptr) nounwind
declare void @farside_leave(ptr) nounwind
declare void @farside_expect(ptr, i64, i32) nounwind
declare void @farside_reach(ptr, ptr, i64) nounwind cold
declare ptr @farside_miss(ptr, ptr) nounwind cold
declare void @farside_look_ahead(ptr, ptr, ptr, i64, i32) nounwind cold
declare ptr @farside_peek(ptr, ptr) nounwind

declare void @llvm.assume(i1)
declare i64 @llvm.fshr.i64(i64, i64, i64)
declare i64 @llvm.umin.i64(i64, i64)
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
  %low = call i64 @farside.get(ptr %view, i64 0)
  %span = call i64 @farside.get(ptr %view, i64 8)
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
  %low = call i64 @farside.get(ptr %view, i64 0)
  %distance = sub i64 %a, %low
  %scaled = mul i64 %distance, %inverse
  %row = call i64 @llvm.fshr.i64(i64 %scaled, i64 %scaled, i64 %twos)
  ret i64 %row
}

define linkonce_odr hidden ptr @farside.cell(ptr %view, i64 %row) alwaysinline nounwind {
  %base = call i64 @farside.get(ptr %view, i64 16)
  %pitch = call i64 @farside.get(ptr %view, i64 24)
  %offset = mul i64 %row, %pitch
  %cell = add i64 %base, %offset
  %pointer = inttoptr i64 %cell to ptr
  ret ptr %pointer
}

; How far into its gathered line an access starts.
define linkonce_odr hidden i64 @farside.within(ptr %address, i64 %line, i64 %offset, i1 %aligned) alwaysinline nounwind {
  %a = ptrtoint ptr %address to i64
  %mask = sub i64 %line, 1
  %low_bits = and i64 %a, %mask
  %within = select i1 %aligned, i64 %low_bits, i64 %offset
  ret i64 %within
}

define linkonce_odr hidden ptr @farside.numbered(i64 %data, i64 %traced, i64 %line) alwaysinline nounwind {
  %number = and i64 %traced, u0xfffff
  %skip = mul i64 %number, %line
  %bytes = add i64 %data, %skip
  %pointer = inttoptr i64 %bytes to ptr
  ret ptr %pointer
}

; Notes that the scout wants the line at %start, if the runtime need not be asked.
define linkonce_odr hidden i1 @farside.note(ptr %w, i64 %start) alwaysinline nounwind {
  %head.bits = call i64 @farside.get(ptr %w, i64 96)
  %head = inttoptr i64 %head.bits to ptr
  %next = call i64 @farside.get(ptr %head, i64 8)
  %end = call i64 @farside.get(ptr %head, i64 16)
  %room = icmp ult i64 %next, %end
  br i1 %room, label %check, label %refuse
check:
  %low = call i64 @farside.get(ptr %head, i64 24)
  %span = call i64 @farside.get(ptr %head, i64 32)
  %distance = sub i64 %start, %low
  %claimed = icmp ult i64 %distance, %span
  br i1 %claimed, label %note, label %refuse, !prof !0
note:
  %scout.bits = call i64 @farside.get(ptr %w, i64 120)
  %scout = inttoptr i64 %scout.bits to ptr
  %at = call i64 @farside.get(ptr %scout, i64 16)
  %iteration = and i64 %at, u0xffff
  %rest = shl i64 %iteration, 32
  %traced = shl i64 %start, 20
  %want = inttoptr i64 %next to ptr
  call void @farside.set(ptr %want, i64 0, i64 %traced)
  call void @farside.set(ptr %want, i64 8, i64 %rest)
  %after = add i64 %next, 16
  call void @farside.set(ptr %head, i64 8, i64 %after)
  ret i1 true
refuse:
  ret i1 false
}

; An access's bytes, if its line is at the trace's cursor or just after; else null. Nor may it straddle two lines.
define linkonce_odr hidden ptr @farside.traced(ptr %w, ptr %address, i64 %width, i64 %line, i64 %within) alwaysinline nounwind {
entry:
  %end = add i64 %within, %width
  %fits = icmp ule i64 %end, %line
  br i1 %fits, label %look, label %absent, !prof !0
look:
  %a = ptrtoint ptr %address to i64
  %start = sub i64 %a, %within
  %key = sub i64 %start, u0x100000000000
  %head.bits = call i64 @farside.get(ptr %w, i64 96)
  %head = inttoptr i64 %head.bits to ptr
  %cursor = load ptr, ptr %head, align 8
  %data = call i64 @farside.get(ptr %w, i64 56)
  %here = load i64, ptr %cursor, align 8
  %here.key = lshr i64 %here, 20
  %stays = icmp eq i64 %here.key, %key
  br i1 %stays, label %found, label %step
step:
  %next = getelementptr i8, ptr %cursor, i64 8
  %there = load i64, ptr %next, align 8
  %there.key = lshr i64 %there, 20
  %moves = icmp eq i64 %there.key, %key
  br i1 %moves, label %move, label %absent, !prof !1
move:
  store ptr %next, ptr %head, align 8
  %later = call i64 @farside.get(ptr %next, i64 128)
  %later.bytes = call ptr @farside.numbered(i64 %data, i64 %later, i64 %line)
  %later.key = lshr i64 %later, 20
  %later.line = or i64 %later.key, u0x100000000000
  %later.place = inttoptr i64 %later.line to ptr
  %later.number = and i64 %later, u0xfffff
  %later.in_place = icmp eq i64 %later.number, 0
  %ahead = select i1 %later.in_place, ptr %later.place, ptr %later.bytes
  call void @llvm.prefetch.p0(ptr %ahead, i32 0, i32 3, i32 1)
  br label %found
found:
  %traced = phi i64 [ %here, %look ], [ %there, %move ]
  %bytes = call ptr @farside.numbered(i64 %data, i64 %traced, i64 %line)
  %buffered = getelementptr i8, ptr %bytes, i64 %within
  %number = and i64 %traced, u0xfffff
  %in_place = icmp eq i64 %number, 0
  %pointer = select i1 %in_place, ptr %address, ptr %buffered, !prof !3
  %known = icmp ne ptr %pointer, null
  call void @llvm.assume(i1 %known)
  ret ptr %pointer
absent:
  ret ptr null
}

; ---- The real loop ----

; %holder is a stack slot with the nest's frame, or with null while the frame is left. True: run the original loop.
define linkonce_odr hidden i1 @farside.enter(ptr %holder, ptr %nest, i1 %declines) alwaysinline nounwind {
  br i1 %declines, label %decline, label %ask, !prof !2
decline:
  ret i1 true
ask:
  %frame = call ptr @farside_enter(ptr %nest)
  store ptr %frame, ptr %holder
  %plain = icmp eq ptr %frame, null
  ret i1 %plain
}

define linkonce_odr hidden void @farside.leave(ptr %holder) alwaysinline nounwind {
  %frame = load ptr, ptr %holder
  %left = icmp eq ptr %frame, null
  br i1 %left, label %done, label %leave
leave:
  call void @farside_leave(ptr %frame)
  br label %done
done:
  store ptr null, ptr %holder
  ret void
}

define linkonce_odr hidden void @farside.resume(ptr %holder, ptr %nest) alwaysinline nounwind {
  %frame = load ptr, ptr %holder
  %left = icmp eq ptr %frame, null
  br i1 %left, label %resume, label %done
resume:
  %resumed = call nonnull ptr @farside_resume(ptr %nest)
  store ptr %resumed, ptr %holder
  br label %done
done:
  ret void
}

; %address may be one that the loop never uses.
define linkonce_odr hidden i1 @farside.is_far(ptr %address) alwaysinline nounwind {
  %a = ptrtoint ptr %address to i64
  %range = lshr i64 %a, 44
  %far = icmp eq i64 %range, 1
  %defined = freeze i1 %far
  ret i1 %defined
}

; A guard that is needed only if %far, which does not change in the loop.
define linkonce_odr hidden void @farside.mapped_if(ptr %w, ptr %address, i64 %width, i1 %far) alwaysinline nounwind {
  br i1 %far, label %guard, label %done
guard:
  call void @farside.mapped(ptr %w, ptr %address, i64 %width)
  br label %done
done:
  ret void
}

; Guards and tiles: a subtraction and a comparison. The access itself is unchanged.
define linkonce_odr hidden void @farside.mapped(ptr %w, ptr %address, i64 %width) alwaysinline nounwind {
  %hit = call i1 @farside.in_view(ptr %w, ptr %address)
  br i1 %hit, label %done, label %slow, !prof !0
slow:
  call void @farside_reach(ptr %w, ptr %address, i64 %width)
  br label %done
done:
  ret void
}

; The same for an access of width zero, whose %bytes need not be constant.
define linkonce_odr hidden void @farside.mapped_range(ptr %w, ptr %address, i64 %bytes) alwaysinline nounwind {
  %end = getelementptr i8, ptr %address, i64 %bytes
  %first = call i1 @farside.in_view(ptr %w, ptr %address)
  %last = call i1 @farside.in_view(ptr %w, ptr %end)
  %hit = and i1 %first, %last
  br i1 %hit, label %done, label %slow, !prof !0
slow:
  call void @farside_reach(ptr %w, ptr %address, i64 %bytes)
  br label %done
done:
  ret void
}

; Stream loads: a guard and an addition.
define linkonce_odr hidden ptr @farside.stream(ptr %w, ptr %address) alwaysinline nounwind {
  %hit = call i1 @farside.in_view(ptr %w, ptr %address)
  br i1 %hit, label %fast, label %slow, !prof !0
fast:
  %base = call i64 @farside.get(ptr %w, i64 16)
  %pointer = call ptr @farside.rebase(ptr %address, i64 %base)
  ret ptr %pointer
slow:
  %found = call ptr @farside_miss(ptr %w, ptr %address)
  ret ptr %found
}

; Field loads and stores: a rotation finds the row, and a store marks it.
define linkonce_odr hidden ptr @farside.field(ptr %w, ptr %address, i64 %inverse, i64 %twos, i1 %stores) alwaysinline nounwind {
  %row = call i64 @farside.row(ptr %w, ptr %address, i64 %inverse, i64 %twos)
  %rows = call i64 @farside.get(ptr %w, i64 8)
  %hit = icmp ult i64 %row, %rows
  br i1 %hit, label %fast, label %slow, !prof !0
fast:
  %pointer = call ptr @farside.cell(ptr %w, i64 %row)
  br i1 %stores, label %mark, label %done
mark:
  %marks = call i64 @farside.get(ptr %w, i64 32)
  %flag.bits = add i64 %marks, %row
  %flag = inttoptr i64 %flag.bits to ptr
  store i8 -1, ptr %flag
  br label %done
done:
  ret ptr %pointer
slow:
  %found = call ptr @farside_miss(ptr %w, ptr %address)
  ret ptr %found
}

; Cursor stores: a guard, then one direct-mapped entry.
define linkonce_odr hidden ptr @farside.append(ptr %w, ptr %address, i64 %width) alwaysinline nounwind {
  %mapped = call i1 @farside.in_view(ptr %w, ptr %address)
  br i1 %mapped, label %direct, label %look
direct:
  ret ptr %address
look:
  %a = ptrtoint ptr %address to i64
  %end = add i64 %a, %width
  %cursor = call ptr @farside.cursor(ptr %w, ptr %address, i64 %width)
  %next = call i64 @farside.get(ptr %cursor, i64 0)
  %hit = icmp eq i64 %next, %a
  br i1 %hit, label %fast, label %slow, !prof !0
fast:
  call void @farside.set(ptr %cursor, i64 0, i64 %end)
  %base = call i64 @farside.get(ptr %cursor, i64 8)
  %pointer = call ptr @farside.rebase(ptr %address, i64 %base)
  ; No processor follows a thousand cursors by itself.
  %ahead = getelementptr i8, ptr %pointer, i64 64
  call void @llvm.prefetch.p0(ptr %ahead, i32 0, i32 2, i32 1)
  ret ptr %pointer
slow:
  %found = call ptr @farside_miss(ptr %w, ptr %address)
  ret ptr %found
}

; Gather loads and stores: a guard, then a step along the trace. %aligned is the section's.
define linkonce_odr hidden ptr @farside.gather(ptr %w, ptr %address, i64 %width, i64 %line, i64 %offset, i1 %aligned, i1 %stores) alwaysinline nounwind {
  %resident = call i1 @farside.in_view(ptr %w, ptr %address)
  br i1 %resident, label %direct, label %look
direct:
  ret ptr %address
look:
  %within = call i64 @farside.within(ptr %address, i64 %line, i64 %offset, i1 %aligned)
  %pointer = call ptr @farside.traced(ptr %w, ptr %address, i64 %width, i64 %line, i64 %within)
  %hit = icmp ne ptr %pointer, null
  br i1 %hit, label %fast, label %slow, !prof !0
fast:
  %buffered = icmp ne ptr %pointer, %address
  %marked = and i1 %stores, %buffered
  br i1 %marked, label %mark, label %done
mark:
  %distance = call i64 @farside.get(ptr %w, i64 32)
  %flags = call ptr @farside.rebase(ptr %pointer, i64 %distance)
  call void @llvm.memset.p0.i64(ptr %flags, i8 -1, i64 %width, i1 false)
  br label %done
done:
  ret ptr %pointer
slow:
  %found = call ptr @farside_miss(ptr %w, ptr %address)
  ret ptr %found
}

; Scatter stores: a guard; the runtime appends the rest to its log.
define linkonce_odr hidden ptr @farside.scatter(ptr %w, ptr %address) alwaysinline nounwind {
  %resident = call i1 @farside.in_view(ptr %w, ptr %address)
  br i1 %resident, label %direct, label %log
direct:
  ret ptr %address
log:
  %found = call ptr @farside_miss(ptr %w, ptr %address)
  ret ptr %found
}

; In a scouted loop's header. If true, spill the scout's arguments and look ahead.
define linkonce_odr hidden i1 @farside.look_due(ptr %s) alwaysinline nounwind {
  %credit = call i64 @farside.get(ptr %s, i64 0)
  %left = sub i64 %credit, 1
  call void @farside.set(ptr %s, i64 0, i64 %left)
  %due = icmp slt i64 %left, 0
  ret i1 %due
}

define linkonce_odr hidden void @farside.look_ahead(ptr %s, ptr %scout, ptr %arguments, i64 %words, i32 %resumes) alwaysinline nounwind {
  call void @farside_look_ahead(ptr %s, ptr %scout, ptr %arguments, i64 %words, i32 %resumes)
  ret void
}

; Before a sweep outside any nest. Only one of a line or more is worth a call.
define linkonce_odr hidden void @farside.expect(ptr %address, i64 %bytes, i32 %writes) alwaysinline nounwind {
  %length = freeze i64 %bytes
  %long = icmp sge i64 %length, u0x200000
  br i1 %long, label %hint, label %done, !prof !2
hint:
  call void @farside_expect(ptr %address, i64 %length, i32 %writes)
  br label %done
done:
  ret void
}

; ---- The scout ----

; Begins iteration %i, counted from `farside.scout.first`. Returns 0 to run it, 1 if it may be skipped, 2 to return from the scout.
define linkonce_odr hidden i8 @farside.scout.begin(ptr %s, i64 %i) alwaysinline nounwind {
  %limit = call i64 @farside.get(ptr %s, i64 8)
  %more = icmp ult i64 %i, %limit
  br i1 %more, label %visit, label %stop, !prof !0
visit:
  call void @farside.set(ptr %s, i64 16, i64 %i)
  %done = call i64 @farside.get(ptr %s, i64 24)
  %flag.bits = add i64 %done, %i
  %flag = inttoptr i64 %flag.bits to ptr
  %finished = load i8, ptr %flag
  %fresh = icmp eq i8 %finished, 0
  br i1 %fresh, label %run, label %skip
run:
  store i8 1, ptr %flag
  ret i8 0
skip:
  ret i8 1
stop:
  call void @farside.set(ptr %s, i64 64, i64 %i)
  ret i8 2
}

define linkonce_odr hidden i64 @farside.scout.first(ptr %s) alwaysinline nounwind {
  %first = call i64 @farside.get(ptr %s, i64 16)
  ret i64 %first
}

; A value that the current iteration needs has not arrived: a later round must run it again.
define linkonce_odr hidden void @farside.scout.abandon(ptr %s) alwaysinline nounwind {
  %at = call i64 @farside.get(ptr %s, i64 16)
  %done = call i64 @farside.get(ptr %s, i64 24)
  %flag.bits = add i64 %done, %at
  %flag = inttoptr i64 %flag.bits to ptr
  store i8 0, ptr %flag
  call void @farside.set(ptr %s, i64 56, i64 1)
  ret void
}

; The real loop would take its counted exit in this iteration. The scout goes on, and `begin` decides.
define linkonce_odr hidden void @farside.scout.end(ptr %s) alwaysinline nounwind {
  %at = call i64 @farside.get(ptr %s, i64 16)
  %count = add i64 %at, 1
  %seen = call i64 @farside.get(ptr %s, i64 40)
  %end = call i64 @llvm.umin.i64(i64 %seen, i64 %count)
  call void @farside.set(ptr %s, i64 40, i64 %end)
  %past_end = call i64 @farside.get(ptr %s, i64 48)
  %stops = icmp eq i64 %past_end, 0
  br i1 %stops, label %stop, label %done
stop:
  call void @farside.set(ptr %s, i64 8, i64 0)
  br label %done
done:
  ret void
}

; On every back edge of an inner loop. If false, return from the scout.
define linkonce_odr hidden i1 @farside.scout.fuel(ptr %s) alwaysinline nounwind {
  %fuel = call i64 @farside.get(ptr %s, i64 32)
  %left = sub i64 %fuel, 1
  call void @farside.set(ptr %s, i64 32, i64 %left)
  %more = icmp sgt i64 %left, 0
  ret i1 %more
}

; Any load of a guard, tile or stream section, wherever it points. Null: abandon the iteration.
define linkonce_odr hidden ptr @farside.peek(ptr %w, ptr %address) alwaysinline nounwind {
  %view = getelementptr i8, ptr %w, i64 64
  %hit = call i1 @farside.in_view(ptr %view, ptr %address)
  br i1 %hit, label %fast, label %slow, !prof !0
fast:
  %base = call i64 @farside.get(ptr %view, i64 16)
  %pointer = call ptr @farside.rebase(ptr %address, i64 %base)
  ret ptr %pointer
slow:
  %found = call ptr @farside_peek(ptr %w, ptr %address)
  ret ptr %found
}

; A load of a fields section. Null: abandon the iteration.
define linkonce_odr hidden ptr @farside.peek_field(ptr %w, ptr %address, i64 %inverse, i64 %twos) alwaysinline nounwind {
  %view = getelementptr i8, ptr %w, i64 64
  %row = call i64 @farside.row(ptr %view, ptr %address, i64 %inverse, i64 %twos)
  %rows = call i64 @farside.get(ptr %view, i64 8)
  %hit = icmp ult i64 %row, %rows
  br i1 %hit, label %fast, label %slow, !prof !0
fast:
  %pointer = call ptr @farside.cell(ptr %view, i64 %row)
  ret ptr %pointer
slow:
  %found = call ptr @farside_peek(ptr %w, ptr %address)
  ret ptr %found
}

; A gathered load whose value the scout needs. Null: abandon the iteration.
define linkonce_odr hidden ptr @farside.peek_gather(ptr %w, ptr %address, i64 %width, i64 %line, i64 %offset, i1 %aligned) alwaysinline nounwind {
  %view = getelementptr i8, ptr %w, i64 64
  %resident = call i1 @farside.in_view(ptr %view, ptr %address)
  br i1 %resident, label %direct, label %look
direct:
  ret ptr %address
look:
  %within = call i64 @farside.within(ptr %address, i64 %line, i64 %offset, i1 %aligned)
  %pointer = call ptr @farside.traced(ptr %w, ptr %address, i64 %width, i64 %line, i64 %within)
  %hit = icmp ne ptr %pointer, null
  br i1 %hit, label %fast, label %wanted
fast:
  ret ptr %pointer
wanted:
  %a = ptrtoint ptr %address to i64
  %start = sub i64 %a, %offset
  %noted = call i1 @farside.note(ptr %w, i64 %start)
  br i1 %noted, label %later, label %slow
later:
  ret ptr null
slow:
  %found = call ptr @farside_peek(ptr %w, ptr %address)
  ret ptr %found
}

; An access whose value the scout does not need: a gathered load or store (one for each record is enough if the section
; is read-only), a scattered store, or a random tile's access. If it is resident, the processor prefetches it.
define linkonce_odr hidden void @farside.want(ptr %w, ptr %address, i64 %offset) alwaysinline nounwind {
  %view = getelementptr i8, ptr %w, i64 64
  %resident = call i1 @farside.in_view(ptr %view, ptr %address)
  br i1 %resident, label %direct, label %wanted
direct:
  call void @llvm.prefetch.p0(ptr %address, i32 0, i32 2, i32 1)
  ret void
wanted:
  %a = ptrtoint ptr %address to i64
  %start = sub i64 %a, %offset
  %noted = call i1 @farside.note(ptr %w, i64 %start)
  br i1 %noted, label %done, label %slow
done:
  ret void
slow:
  call ptr @farside_peek(ptr %w, ptr %address)
  ret void
}

!0 = !{!"branch_weights", i32 2000, i32 1}
!1 = !{!"branch_weights", i32 8, i32 1}
!2 = !{!"branch_weights", i32 1, i32 2000}
!3 = !{!"branch_weights", i32 1, i32 8}
