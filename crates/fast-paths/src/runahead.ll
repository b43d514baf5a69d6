; What runahead slices ask of their slots and of access slots. It continues `nest.ll`, and uses its pieces and its names.
; %order is the slice's place in program order.

; ---- Iterations ----

define linkonce_odr hidden i64 @farside.runahead.iteration(i32 %order) alwaysinline nounwind {
  %high = lshr i32 %order, $Order.INNER_BITS
  %iteration = zext i32 %high to i64
  ret i64 %iteration
}

define linkonce_odr hidden i32 @farside.runahead.order(i64 %iteration) alwaysinline nounwind {
  %low = trunc i64 %iteration to i32
  %order = shl i32 %low, $Order.INNER_BITS
  ret i32 %order
}

define linkonce_odr hidden i64 @farside.runahead.first(ptr %slice) alwaysinline nounwind {
  %first = call i64 @farside.get(ptr %slice, i64 $Runahead.at)
  ret i64 %first
}

define linkonce_odr hidden i1 @farside.runahead.may_begin(ptr %slice, i64 %iteration) alwaysinline nounwind {
  %limit = call i64 @farside.get(ptr %slice, i64 $Runahead.limit)
  %more = icmp ult i64 %iteration, %limit
  ret i1 %more
}

define linkonce_odr hidden void @farside.runahead.pause(ptr %slice) alwaysinline nounwind {
  call void @farside.set(ptr %slice, i64 $Runahead.paused, i64 1)
  ret void
}

define linkonce_odr hidden void @farside.runahead.return(ptr %slice, i32 %order) alwaysinline nounwind {
  %at = call i64 @farside.runahead.iteration(i32 %order)
  call void @farside.set(ptr %slice, i64 $Runahead.at, i64 %at)
  ret void
}

; The loop would take its counted exit in this iteration. The slice goes on, and its limit decides.
define linkonce_odr hidden void @farside.runahead.end(ptr %slice, i32 %order) alwaysinline nounwind {
  %at = call i64 @farside.runahead.iteration(i32 %order)
  %count = add i64 %at, 1
  %seen = call i64 @farside.get(ptr %slice, i64 $Runahead.end)
  %end = call i64 @llvm.umin.i64(i64 %seen, i64 %count)
  call void @farside.set(ptr %slice, i64 $Runahead.end, i64 %end)
  %past_end = call i64 @farside.get(ptr %slice, i64 $Runahead.past_end)
  %stops = icmp eq i64 %past_end, 0
  br i1 %stops, label %stop, label %done
stop:
  call void @farside.set(ptr %slice, i64 $Runahead.limit, i64 0)
  br label %done
done:
  ret void
}

; On every back edge of an inner loop. If false, return from the slice.
define linkonce_odr hidden i1 @farside.runahead.fuel(ptr %slice) alwaysinline nounwind {
  %fuel = call i64 @farside.get(ptr %slice, i64 $Runahead.fuel)
  %left = sub i64 %fuel, 1
  call void @farside.set(ptr %slice, i64 $Runahead.fuel, i64 %left)
  %more = icmp sgt i64 %left, 0
  ret i1 %more
}

; ---- Suspended iterations ----

; Contexts are read and written in order, but more quickly than a processor fetches ahead by itself.
define linkonce_odr hidden void @farside.runahead.prefetch_contexts(ptr %context, i64 %bytes) alwaysinline nounwind {
  %ahead = getelementptr i8, ptr %context, i64 2048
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

; A new context of %bytes, or null if there is no room.
define linkonce_odr hidden ptr @farside.runahead.suspend(ptr %slice, i64 %bytes) alwaysinline nounwind {
  %next = call i64 @farside.get(ptr %slice, i64 $Runahead.contexts)
  %end = call i64 @farside.get(ptr %slice, i64 $Runahead.contexts_end)
  %room = icmp ult i64 %next, %end
  br i1 %room, label %take, label %full, !prof !10
take:
  %after = add i64 %next, %bytes
  call void @farside.set(ptr %slice, i64 $Runahead.contexts, i64 %after)
  %pointer = inttoptr i64 %next to ptr
  %context = call ptr @farside.nonnull(ptr %pointer)
  call void @farside.runahead.prefetch_contexts(ptr %context, i64 %bytes)
  ret ptr %context
full:
  ret ptr null
}

; The first context to resume. Null in a first round.
define linkonce_odr hidden ptr @farside.runahead.waiting(ptr %slice) alwaysinline nounwind {
  %first = call i64 @farside.get(ptr %slice, i64 $Runahead.waiting)
  %context = inttoptr i64 %first to ptr
  ret ptr %context
}

define linkonce_odr hidden i1 @farside.runahead.may_resume(ptr %slice, ptr %context) alwaysinline nounwind {
  %at = ptrtoint ptr %context to i64
  %end = call i64 @farside.get(ptr %slice, i64 $Runahead.waiting_end)
  %more = icmp ult i64 %at, %end
  ret i1 %more
}

; ---- Accesses ----

; Any load of a guard, tile or stream section, wherever it points. Null: return from the slice.
define linkonce_odr hidden ptr @farside.load_ahead(ptr %access, ptr %address, i32 %order) alwaysinline nounwind {
  %view = getelementptr i8, ptr %access, i64 $AccessSlot.slice_view
  %hit = call i1 @farside.in_view(ptr %view, ptr %address)
  br i1 %hit, label %fast, label %slow, !prof !10
fast:
  %base = call i64 @farside.get(ptr %view, i64 $View.base)
  %moved = call ptr @farside.rebase(ptr %address, i64 %base)
  %pointer = call ptr @farside.nonnull(ptr %moved)
  ret ptr %pointer
slow:
  %found = call ptr @farside_miss_ahead(ptr %access, ptr %address, i32 %order)
  ret ptr %found
}

; A load of a fields section. Null: return from the slice.
define linkonce_odr hidden ptr @farside.load_field_ahead(ptr %access, ptr %address, i32 %order, i64 %inverse, i64 %twos) alwaysinline nounwind {
  %view = getelementptr i8, ptr %access, i64 $AccessSlot.slice_view
  %row = call i64 @farside.row(ptr %view, ptr %address, i64 %inverse, i64 %twos)
  %rows = call i64 @farside.get(ptr %view, i64 $View.span)
  %hit = icmp ult i64 %row, %rows
  br i1 %hit, label %fast, label %slow, !prof !10
fast:
  %cell = call ptr @farside.cell(ptr %view, i64 %row)
  %pointer = call ptr @farside.nonnull(ptr %cell)
  ret ptr %pointer
slow:
  %found = call ptr @farside_miss_ahead(ptr %access, ptr %address, i32 %order)
  ret ptr %found
}

; The trace's entry with this index, if there is one and it has the record at %start; else null.
define linkonce_odr hidden ptr @farside.entry(ptr %head, i64 %index, i64 %start) alwaysinline nounwind {
  %len = call i64 @farside.get(ptr %head, i64 $TraceHead.len)
  %exists = icmp ult i64 %index, %len
  br i1 %exists, label %compare, label %absent
compare:
  %entries = getelementptr i8, ptr %head, i64 $TraceHead
  %element = getelementptr [$GatherEntry x i8], ptr %entries, i64 %index
  %line = call i64 @farside.get(ptr %element, i64 $GatherEntry.record)
  %matches = icmp eq i64 %line, %start
  br i1 %matches, label %found, label %absent
found:
  %entry = call ptr @farside.nonnull(ptr %element)
  ret ptr %entry
absent:
  ret ptr null
}

; Appends a record to a trace, if the runtime need not be asked.
define linkonce_odr hidden i1 @farside.note(ptr %access, ptr %head, i64 %start, i32 %order) alwaysinline nounwind {
  %len = call i64 @farside.get(ptr %head, i64 $TraceHead.len)
  %room = call i64 @farside.get(ptr %head, i64 $TraceHead.room)
  %has_room = icmp ult i64 %len, %room
  br i1 %has_room, label %check, label %refuse, !prof !10
check:
  %low = call i64 @farside.get(ptr %head, i64 $TraceHead.low)
  %span = call i64 @farside.get(ptr %head, i64 $TraceHead.span)
  %distance = sub i64 %start, %low
  %claimed = icmp ult i64 %distance, %span
  br i1 %claimed, label %note, label %other, !prof !11
other:
  %table.bits = call i64 @farside.get(ptr %access, i64 $slot.ordered.claimed_lines)
  %table = inttoptr i64 %table.bits to ptr
  %mask = call i64 @farside.get(ptr %access, i64 $slot.ordered.mask)
  %number = lshr i64 %start, $LINE_BITS
  %index = and i64 %number, %mask
  %listed.at = getelementptr i32, ptr %table, i64 %index
  %listed.short = load i32, ptr %listed.at, align 4
  %listed = zext i32 %listed.short to i64
  %expected = add i64 %number, 1
  %is_listed = icmp eq i64 %listed, %expected
  br i1 %is_listed, label %note, label %refuse, !prof !10
note:
  %orders.bits = call i64 @farside.get(ptr %head, i64 $TraceHead.orders)
  %orders = inttoptr i64 %orders.bits to ptr
  %own = getelementptr i32, ptr %orders, i64 %len
  store i32 %order, ptr %own, align 4
  %entries = getelementptr i8, ptr %head, i64 $TraceHead
  %entry = getelementptr [$GatherEntry x i8], ptr %entries, i64 %len
  call void @farside.set(ptr %entry, i64 $GatherEntry.record, i64 %start)
  call void @farside.set(ptr %entry, i64 $GatherEntry.place, i64 0)
  %longer = add i64 %len, 1
  call void @farside.set(ptr %head, i64 $TraceHead.len, i64 %longer)
  ret i1 true
refuse:
  ret i1 false
}

; A gathered load whose value the slice needs. Null: suspend the iteration.
;
; %latest is the slice's variable, with the entry that the section last used. An index that has gone stale is harmless.
define linkonce_odr hidden ptr @farside.load_gathered_ahead(ptr %access, ptr %address, i32 %order, i64 %offset, ptr %latest) alwaysinline nounwind {
  %view = getelementptr i8, ptr %access, i64 $AccessSlot.slice_view
  %is_local = call i1 @farside.in_view(ptr %view, ptr %address)
  br i1 %is_local, label %direct, label %look
direct:
  %in_place = call ptr @farside.nonnull(ptr %address)
  ret ptr %in_place
look:
  %a = ptrtoint ptr %address to i64
  %start = sub i64 %a, %offset
  %head = call ptr @farside.head(ptr %access)
  %latest.short = load i16, ptr %latest
  %latest.index = zext i16 %latest.short to i64
  %entry = call ptr @farside.entry(ptr %head, i64 %latest.index, i64 %start)
  %is_latest = icmp ne ptr %entry, null
  br i1 %is_latest, label %same, label %note
note:
  %len = call i64 @farside.get(ptr %head, i64 $TraceHead.len)
  %noted = call i1 @farside.note(ptr %access, ptr %head, i64 %start, i32 %order)
  br i1 %noted, label %remember, label %slow
remember:
  %index = trunc i64 %len to i16
  store i16 %index, ptr %latest
  br label %later
same:
  %place = call i64 @farside.get(ptr %entry, i64 $GatherEntry.place)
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
  %found = call ptr @farside_miss_ahead(ptr %access, ptr %address, i32 %order)
  %new.head = call ptr @farside.head(ptr %access)
  %new.len = call i64 @farside.get(ptr %new.head, i64 $TraceHead.len)
  %last = sub i64 %new.len, 1
  %last.short = trunc i64 %last to i16
  store i16 %last.short, ptr %latest
  ret ptr %found
}

define linkonce_odr hidden ptr @farside.origin(ptr %access) alwaysinline nounwind {
  %field = getelementptr i8, ptr %access, i64 $slot.ordered.origin
  %origin = load ptr, ptr %field, align 8
  ret ptr %origin
}

define linkonce_odr hidden void @farside.set_origin(ptr %access, ptr %origin) alwaysinline nounwind {
  %field = getelementptr i8, ptr %access, i64 $slot.ordered.origin
  store ptr %origin, ptr %field, align 8
  ret void
}

; A scattered store, or a random tile's access. If it is pinned, the processor prefetches it.
define linkonce_odr hidden void @farside.want(ptr %access, ptr %address, i32 %order) alwaysinline nounwind {
  %view = getelementptr i8, ptr %access, i64 $AccessSlot.slice_view
  %is_local = call i1 @farside.in_view(ptr %view, ptr %address)
  br i1 %is_local, label %direct, label %slow
direct:
  call void @llvm.prefetch.p0(ptr %address, i32 0, i32 2, i32 1)
  ret void
slow:
  call ptr @farside_miss_ahead(ptr %access, ptr %address, i32 %order)
  ret void
}

; A gathered load whose value the slice does not need. One for each record is enough.
define linkonce_odr hidden void @farside.want_gather(ptr %access, ptr %address, i32 %order, i64 %offset) alwaysinline nounwind {
  %view = getelementptr i8, ptr %access, i64 $AccessSlot.slice_view
  %is_local = call i1 @farside.in_view(ptr %view, ptr %address)
  br i1 %is_local, label %direct, label %note
direct:
  call void @llvm.prefetch.p0(ptr %address, i32 0, i32 2, i32 1)
  ret void
note:
  %a = ptrtoint ptr %address to i64
  %start = sub i64 %a, %offset
  %head = call ptr @farside.head(ptr %access)
  %noted = call i1 @farside.note(ptr %access, ptr %head, i64 %start, i32 %order)
  br i1 %noted, label %done, label %slow
done:
  ret void
slow:
  call ptr @farside_miss_ahead(ptr %access, ptr %address, i32 %order)
  ret void
}

!10 = !{!"branch_weights", i32 2000, i32 1}
!11 = !{!"branch_weights", i32 20, i32 1}

; A length that a slice may use. For a longer range it predicts wrongly.
define linkonce_odr hidden i64 @farside.bounded(i64 %length) alwaysinline nounwind {
  %defined = freeze i64 %length
  %bounded = call i64 @llvm.umin.i64(i64 %defined, i64 $MAX_WIDTH)
  ret i64 %bounded
}

; Copies a range of such a length to %copy, and returns that, or null. No piece leaves the sector that it starts in.
define linkonce_odr hidden ptr @farside.copy_ahead(ptr %access, ptr %from, i32 %order, i64 %length, ptr %copy) alwaysinline nounwind {
entry:
  br label %test
test:
  %done = phi i64 [ 0, %entry ], [ %next, %piece ]
  %left = sub i64 %length, %done
  %ends = icmp eq i64 %left, 0
  br i1 %ends, label %whole, label %look
look:
  %address = getelementptr i8, ptr %from, i64 %done
  %found = call ptr @farside.load_ahead(ptr %access, ptr %address, i32 %order)
  %absent = icmp eq ptr %found, null
  br i1 %absent, label %missing, label %piece
piece:
  %a = ptrtoint ptr %address to i64
  %within = and i64 %a, $SECTOR_MASK
  %room = sub i64 $SECTOR_BYTES, %within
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
