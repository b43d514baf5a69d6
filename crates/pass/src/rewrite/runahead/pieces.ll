; What runahead slices ask of their slots and of windows. It continues `../fast_paths.ll`, and uses its pieces and its names.
; %order is the slice's place in program order.

; ---- Iterations ----

define linkonce_odr hidden i64 @farside.runahead.iteration(i32 %order) alwaysinline nounwind {
  %high = lshr i32 %order, 16
  %iteration = zext i32 %high to i64
  ret i64 %iteration
}

define linkonce_odr hidden i32 @farside.runahead.order(i64 %iteration) alwaysinline nounwind {
  %low = trunc i64 %iteration to i32
  %order = shl i32 %low, 16
  ret i32 %order
}

define linkonce_odr hidden i64 @farside.runahead.first(ptr %s) alwaysinline nounwind {
  %first = call i64 @farside.get(ptr %s, i64 16)
  ret i64 %first
}

define linkonce_odr hidden i1 @farside.runahead.may_begin(ptr %s, i64 %iteration) alwaysinline nounwind {
  %limit = call i64 @farside.get(ptr %s, i64 8)
  %more = icmp ult i64 %iteration, %limit
  ret i1 %more
}

define linkonce_odr hidden void @farside.runahead.pause(ptr %s) alwaysinline nounwind {
  call void @farside.set(ptr %s, i64 24, i64 1)
  ret void
}

define linkonce_odr hidden void @farside.runahead.return(ptr %s, i32 %order) alwaysinline nounwind {
  %at = call i64 @farside.runahead.iteration(i32 %order)
  call void @farside.set(ptr %s, i64 16, i64 %at)
  ret void
}

; The real loop would take its counted exit in this iteration. The slice goes on, and its limit decides.
define linkonce_odr hidden void @farside.runahead.end(ptr %s, i32 %order) alwaysinline nounwind {
  %at = call i64 @farside.runahead.iteration(i32 %order)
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

; On every back edge of an inner loop. If false, return from the slice.
define linkonce_odr hidden i1 @farside.runahead.fuel(ptr %s) alwaysinline nounwind {
  %fuel = call i64 @farside.get(ptr %s, i64 32)
  %left = sub i64 %fuel, 1
  call void @farside.set(ptr %s, i64 32, i64 %left)
  %more = icmp sgt i64 %left, 0
  ret i1 %more
}

; ---- Suspended iterations ----

; Records are read and written in order, but more quickly than a processor fetches ahead by itself.
define linkonce_odr hidden void @farside.runahead.prefetch_records(ptr %record, i64 %bytes) alwaysinline nounwind {
  %ahead = getelementptr i8, ptr %record, i64 2048
  call void @llvm.prefetch.p0(ptr %ahead, i32 0, i32 3, i32 1)
  %is_long = icmp ugt i64 %bytes, 64
  br i1 %is_long, label %more, label %done
more:
  %further = getelementptr i8, ptr %ahead, i64 64
  call void @llvm.prefetch.p0(ptr %further, i32 0, i32 3, i32 1)
  br label %done
done:
  ret void
}

; A new record of %bytes, or null if there is no room.
define linkonce_odr hidden ptr @farside.runahead.suspend(ptr %s, i64 %bytes) alwaysinline nounwind {
  %next = call i64 @farside.get(ptr %s, i64 56)
  %end = call i64 @farside.get(ptr %s, i64 64)
  %room = icmp ult i64 %next, %end
  br i1 %room, label %take, label %full, !prof !10
take:
  %after = add i64 %next, %bytes
  call void @farside.set(ptr %s, i64 56, i64 %after)
  %pointer = inttoptr i64 %next to ptr
  %record = call ptr @farside.nonnull(ptr %pointer)
  call void @farside.runahead.prefetch_records(ptr %record, i64 %bytes)
  ret ptr %record
full:
  ret ptr null
}

; The first record to resume. Null in a first round.
define linkonce_odr hidden ptr @farside.runahead.waiting(ptr %s) alwaysinline nounwind {
  %first = call i64 @farside.get(ptr %s, i64 72)
  %record = inttoptr i64 %first to ptr
  ret ptr %record
}

define linkonce_odr hidden i1 @farside.runahead.may_resume(ptr %s, ptr %record) alwaysinline nounwind {
  %at = ptrtoint ptr %record to i64
  %end = call i64 @farside.get(ptr %s, i64 80)
  %more = icmp ult i64 %at, %end
  ret i1 %more
}

; ---- Accesses ----

; Any load of a guard, tile or stream section, wherever it points. Null: return from the slice.
define linkonce_odr hidden ptr @farside.peek(ptr %w, ptr %address, i32 %order) alwaysinline nounwind {
  %view = getelementptr i8, ptr %w, i64 64
  %hit = call i1 @farside.in_view(ptr %view, ptr %address)
  br i1 %hit, label %fast, label %slow, !prof !10
fast:
  %base = call i64 @farside.get(ptr %view, i64 16)
  %moved = call ptr @farside.rebase(ptr %address, i64 %base)
  %pointer = call ptr @farside.nonnull(ptr %moved)
  ret ptr %pointer
slow:
  %found = call ptr @farside_peek(ptr %w, ptr %address, i32 %order)
  ret ptr %found
}

; The same for a fields section.
define linkonce_odr hidden ptr @farside.peek_field(ptr %w, ptr %address, i32 %order, i64 %inverse, i64 %twos) alwaysinline nounwind {
  %view = getelementptr i8, ptr %w, i64 64
  %row = call i64 @farside.row(ptr %view, ptr %address, i64 %inverse, i64 %twos)
  %rows = call i64 @farside.get(ptr %view, i64 8)
  %hit = icmp ult i64 %row, %rows
  br i1 %hit, label %fast, label %slow, !prof !10
fast:
  %cell = call ptr @farside.cell(ptr %view, i64 %row)
  %pointer = call ptr @farside.nonnull(ptr %cell)
  ret ptr %pointer
slow:
  %found = call ptr @farside_peek(ptr %w, ptr %address, i32 %order)
  ret ptr %found
}

; The trace's entry with this index, if there is one and it has the line at %start; else null.
define linkonce_odr hidden ptr @farside.entry(ptr %head, i64 %index, i64 %start) alwaysinline nounwind {
  %len = call i64 @farside.get(ptr %head, i64 8)
  %exists = icmp ult i64 %index, %len
  br i1 %exists, label %compare, label %absent
compare:
  %entries = getelementptr i8, ptr %head, i64 64
  %element = getelementptr [2 x i64], ptr %entries, i64 %index
  %line = call i64 @farside.get(ptr %element, i64 0)
  %matches = icmp eq i64 %line, %start
  br i1 %matches, label %found, label %absent
found:
  %entry = call ptr @farside.nonnull(ptr %element)
  ret ptr %entry
absent:
  ret ptr null
}

; Appends a line to a trace, if the runtime need not be asked.
define linkonce_odr hidden i1 @farside.note(ptr %w, ptr %head, i64 %start, i32 %order) alwaysinline nounwind {
  %len = call i64 @farside.get(ptr %head, i64 8)
  %room = call i64 @farside.get(ptr %head, i64 16)
  %has_room = icmp ult i64 %len, %room
  br i1 %has_room, label %check, label %refuse, !prof !10
check:
  %low = call i64 @farside.get(ptr %head, i64 24)
  %span = call i64 @farside.get(ptr %head, i64 32)
  %distance = sub i64 %start, %low
  %claimed = icmp ult i64 %distance, %span
  br i1 %claimed, label %note, label %other, !prof !11
other:
  %table.bits = call i64 @farside.get(ptr %w, i64 40)
  %table = inttoptr i64 %table.bits to ptr
  %mask = call i64 @farside.get(ptr %w, i64 56)
  %number = lshr i64 %start, 21
  %index = and i64 %number, %mask
  %listed.at = getelementptr i32, ptr %table, i64 %index
  %listed.short = load i32, ptr %listed.at, align 4
  %listed = zext i32 %listed.short to i64
  %expected = add i64 %number, 1
  %is_listed = icmp eq i64 %listed, %expected
  br i1 %is_listed, label %note, label %refuse, !prof !10
note:
  %orders.bits = call i64 @farside.get(ptr %head, i64 40)
  %orders = inttoptr i64 %orders.bits to ptr
  %own = getelementptr i32, ptr %orders, i64 %len
  store i32 %order, ptr %own, align 4
  %entries = getelementptr i8, ptr %head, i64 64
  %entry = getelementptr [2 x i64], ptr %entries, i64 %len
  call void @farside.set(ptr %entry, i64 0, i64 %start)
  call void @farside.set(ptr %entry, i64 8, i64 0)
  %longer = add i64 %len, 1
  call void @farside.set(ptr %head, i64 8, i64 %longer)
  ret i1 true
refuse:
  ret i1 false
}

; A gathered load whose value the slice needs. Null: suspend the iteration.
;
; %latest is the slice's variable, with the entry that the section last used. An index that has gone stale is harmless.
define linkonce_odr hidden ptr @farside.peek_gather(ptr %w, ptr %address, i32 %order, i64 %offset, ptr %latest) alwaysinline nounwind {
  %view = getelementptr i8, ptr %w, i64 64
  %resident = call i1 @farside.in_view(ptr %view, ptr %address)
  br i1 %resident, label %direct, label %look
direct:
  %in_place = call ptr @farside.nonnull(ptr %address)
  ret ptr %in_place
look:
  %a = ptrtoint ptr %address to i64
  %start = sub i64 %a, %offset
  %head = call ptr @farside.head(ptr %w)
  %latest.short = load i16, ptr %latest
  %latest.index = zext i16 %latest.short to i64
  %entry = call ptr @farside.entry(ptr %head, i64 %latest.index, i64 %start)
  %is_latest = icmp ne ptr %entry, null
  br i1 %is_latest, label %same, label %note
note:
  %len = call i64 @farside.get(ptr %head, i64 8)
  %noted = call i1 @farside.note(ptr %w, ptr %head, i64 %start, i32 %order)
  br i1 %noted, label %remember, label %slow
remember:
  %index = trunc i64 %len to i16
  store i16 %index, ptr %latest
  br label %later
same:
  %place = call i64 @farside.get(ptr %entry, i64 8)
  call void @farside.prefetch_after(ptr %entry)
  %is_there = icmp ne i64 %place, 0
  br i1 %is_there, label %there, label %later
there:
  %bytes = add i64 %place, %offset
  %buffered = inttoptr i64 %bytes to ptr
  %pointer = call ptr @farside.nonnull(ptr %buffered)
  ret ptr %pointer
later:
  ret ptr null
slow:
  %found = call ptr @farside_peek(ptr %w, ptr %address, i32 %order)
  %new.head = call ptr @farside.head(ptr %w)
  %new.len = call i64 @farside.get(ptr %new.head, i64 8)
  %last = sub i64 %new.len, 1
  %last.short = trunc i64 %last to i16
  store i16 %last.short, ptr %latest
  ret ptr %found
}

define linkonce_odr hidden ptr @farside.origin(ptr %w) alwaysinline nounwind {
  %field = getelementptr i8, ptr %w, i64 120
  %origin = load ptr, ptr %field, align 8
  ret ptr %origin
}

define linkonce_odr hidden void @farside.set_origin(ptr %w, ptr %origin) alwaysinline nounwind {
  %field = getelementptr i8, ptr %w, i64 120
  store ptr %origin, ptr %field, align 8
  ret void
}

; A scattered store, or a random tile's access. If it is pinned, the processor prefetches it.
define linkonce_odr hidden void @farside.want(ptr %w, ptr %address, i32 %order) alwaysinline nounwind {
  %view = getelementptr i8, ptr %w, i64 64
  %resident = call i1 @farside.in_view(ptr %view, ptr %address)
  br i1 %resident, label %direct, label %slow
direct:
  call void @llvm.prefetch.p0(ptr %address, i32 0, i32 2, i32 1)
  ret void
slow:
  call ptr @farside_peek(ptr %w, ptr %address, i32 %order)
  ret void
}

; A gathered load whose value the slice does not need. One for each record is enough.
define linkonce_odr hidden void @farside.want_gather(ptr %w, ptr %address, i32 %order, i64 %offset) alwaysinline nounwind {
  %view = getelementptr i8, ptr %w, i64 64
  %resident = call i1 @farside.in_view(ptr %view, ptr %address)
  br i1 %resident, label %direct, label %note
direct:
  call void @llvm.prefetch.p0(ptr %address, i32 0, i32 2, i32 1)
  ret void
note:
  %a = ptrtoint ptr %address to i64
  %start = sub i64 %a, %offset
  %head = call ptr @farside.head(ptr %w)
  %noted = call i1 @farside.note(ptr %w, ptr %head, i64 %start, i32 %order)
  br i1 %noted, label %done, label %slow
done:
  ret void
slow:
  call ptr @farside_peek(ptr %w, ptr %address, i32 %order)
  ret void
}

!10 = !{!"branch_weights", i32 2000, i32 1}
!11 = !{!"branch_weights", i32 20, i32 1}

; A length that a slice may use. For a longer range it predicts wrongly.
define linkonce_odr hidden i64 @farside.bounded(i64 %length) alwaysinline nounwind {
  %defined = freeze i64 %length
  %bounded = call i64 @llvm.umin.i64(i64 %defined, i64 256)
  ret i64 %bounded
}

; Copies a range of such a length to %copy, and returns that, or null. No piece leaves the sector that it starts in.
define linkonce_odr hidden ptr @farside.peek_bytes(ptr %w, ptr %from, i32 %order, i64 %length, ptr %copy) alwaysinline nounwind {
entry:
  br label %test
test:
  %done = phi i64 [ 0, %entry ], [ %next, %piece ]
  %left = sub i64 %length, %done
  %ends = icmp eq i64 %left, 0
  br i1 %ends, label %whole, label %look
look:
  %address = getelementptr i8, ptr %from, i64 %done
  %found = call ptr @farside.peek(ptr %w, ptr %address, i32 %order)
  %absent = icmp eq ptr %found, null
  br i1 %absent, label %missing, label %piece
piece:
  %a = ptrtoint ptr %address to i64
  %within = and i64 %a, 63
  %room = sub i64 64, %within
  %bytes = call i64 @llvm.umin.i64(i64 %room, i64 %left)
  %into = getelementptr i8, ptr %copy, i64 %done
  call void @llvm.memcpy.p0.p0.i64(ptr %into, ptr %found, i64 %bytes, i1 false)
  %next = add i64 %done, %bytes
  br label %test
whole:
  ret ptr %copy
missing:
  ret ptr null
}
