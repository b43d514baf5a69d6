; Hashed gathers: aligned records, found by their addresses. It continues `nest.ll`, and uses its pieces and names.

declare ptr @farside_copy_out(ptr, ptr, i64, ptr) nounwind nonlazybind
declare i64 @llvm.cttz.i64(i64, i1)

define linkonce_odr hidden ptr @farside.index.head(ptr %access) alwaysinline nounwind {
  %bits = call i64 @farside.get(ptr %access, i64 $slot.hashed.index)
  %head = inttoptr i64 %bits to ptr
  ret ptr %head
}

define linkonce_odr hidden ptr @farside.index.entry(ptr %head, i64 %number) alwaysinline nounwind {
  %bits = call i64 @farside.get(ptr %head, i64 $IndexHead.list)
  %list = inttoptr i64 %bits to ptr
  %entry = getelementptr [$GatherEntry x i8], ptr %list, i64 %number
  ret ptr %entry
}

; The entry of the record at %start and true, or else the vacant bucket where its number would go.
define linkonce_odr hidden { ptr, i1 } @farside.index.probe(ptr %access, i64 %start, i64 %record_bytes) alwaysinline nounwind {
entry:
  %head = call ptr @farside.index.head(ptr %access)
  %buckets = getelementptr i8, ptr %head, i64 $IndexHead
  %shift = call i64 @farside.get(ptr %access, i64 $slot.hashed.shift)
  %mask = call i64 @farside.get(ptr %access, i64 $slot.hashed.mask)
  %twos = call i64 @llvm.cttz.i64(i64 %record_bytes, i1 true)
  %key = lshr i64 %start, %twos
  %hash = mul i64 %key, $INDEX_FACTOR
  %first = lshr i64 %hash, %shift
  br label %probe
probe:
  %unwrapped = phi i64 [ %first, %entry ], [ %next, %compare ]
  %index = and i64 %unwrapped, %mask
  %bucket = getelementptr i16, ptr %buckets, i64 %index
  %short = load i16, ptr %bucket, align 2
  %is_vacant = icmp eq i16 %short, 0
  br i1 %is_vacant, label %vacant, label %compare
compare:
  %number = zext i16 %short to i64
  %at = call ptr @farside.index.entry(ptr %head, i64 %number)
  %its = call i64 @farside.get(ptr %at, i64 $GatherEntry.record)
  %next = add i64 %index, 1
  %matches = icmp eq i64 %its, %start
  br i1 %matches, label %found, label %probe, !prof !1
found:
  %present = insertvalue { ptr, i1 } { ptr poison, i1 true }, ptr %at, 0
  ret { ptr, i1 } %present
vacant:
  %absent = insertvalue { ptr, i1 } { ptr poison, i1 false }, ptr %bucket, 0
  ret { ptr, i1 } %absent
}

; Whether an access lies within the record at %start.
define linkonce_odr hidden i1 @farside.index.holds(i64 %start, ptr %address, i64 %width, i64 %record_bytes) alwaysinline nounwind {
  %a = ptrtoint ptr %address to i64
  %within = sub i64 %a, %start
  %slack = sub i64 %record_bytes, %width
  %fits = icmp ule i64 %within, %slack
  %is_narrow = icmp ule i64 %width, %record_bytes
  %holds = and i1 %fits, %is_narrow
  ret i1 %holds
}

; Points %view, and the index's last record, at an entry's record. Records are listed much as they are used, so the bytes of a
; later one start to load. A view in place stays, for the top of a tree may be pinned while its leaves are not.
define linkonce_odr hidden i64 @farside.index.open(ptr %access, ptr %view, ptr %entry, i64 %width, i64 %record_bytes) alwaysinline nounwind {
  %head = call ptr @farside.index.head(ptr %access)
  %start = call i64 @farside.get(ptr %entry, i64 $GatherEntry.record)
  %place = call i64 @farside.get(ptr %entry, i64 $GatherEntry.place)
  call void @farside.prefetch_after(ptr %entry)
  %base = sub i64 %place, %start
  %is_wide = call i1 @farside.is_open(ptr %view)
  br i1 %is_wide, label %done, label %point, !prof !2
point:
  %slack = sub i64 %record_bytes, %width
  %span = add i64 %slack, 1
  call void @farside.set(ptr %view, i64 $View.low, i64 %start)
  call void @farside.set(ptr %view, i64 $View.span, i64 %span)
  call void @farside.set(ptr %view, i64 $View.base, i64 %base)
  br label %done
done:
  call void @farside.set(ptr %head, i64 $IndexHead.last_record, i64 %start)
  call void @farside.set(ptr %head, i64 $IndexHead.last_base, i64 %base)
  ret i64 %base
}

; Adds a record that the runahead slice wants at a vacant %bucket, if the runtime need not be asked.
define linkonce_odr hidden i1 @farside.index.note(ptr %head, ptr %bucket, i64 %start) alwaysinline nounwind {
  %len = call i64 @farside.get(ptr %head, i64 $IndexHead.len)
  %room = call i64 @farside.get(ptr %head, i64 $IndexHead.room)
  %low = call i64 @farside.get(ptr %head, i64 $IndexHead.low)
  %span = call i64 @farside.get(ptr %head, i64 $IndexHead.span)
  %has_room = icmp ult i64 %len, %room
  %distance = sub i64 %start, %low
  %claimed = icmp ult i64 %distance, %span
  %allowed = and i1 %has_room, %claimed
  br i1 %allowed, label %note, label %done, !prof !0
note:
  %number = add i64 %len, 1
  %entry = call ptr @farside.index.entry(ptr %head, i64 %number)
  call void @farside.set(ptr %entry, i64 $GatherEntry.record, i64 %start)
  call void @farside.set(ptr %entry, i64 $GatherEntry.place, i64 0)
  call void @farside.set(ptr %head, i64 $IndexHead.len, i64 %number)
  %short = trunc i64 %number to i16
  store i16 %short, ptr %bucket, align 2
  br label %done
done:
  ret i1 %allowed
}

; The loop's loads and stores: a guard and an addition, and a probe for each new record. An access usually
; falls in the record that was found last.
define linkonce_odr hidden ptr @farside.hashed(ptr %access, ptr %address, i64 %width, i64 %record_bytes, i1 %stores) alwaysinline nounwind {
  %hit = call i1 @farside.in_view(ptr %access, ptr %address)
  br i1 %hit, label %own, label %recall
own:
  %own.base = call i64 @farside.get(ptr %access, i64 $View.base)
  br label %fast
recall:
  %head = call ptr @farside.index.head(ptr %access)
  %last = call i64 @farside.get(ptr %head, i64 $IndexHead.last_record)
  %is_last = call i1 @farside.index.holds(i64 %last, ptr %address, i64 %width, i64 %record_bytes)
  br i1 %is_last, label %same, label %measure
same:
  %last.base = call i64 @farside.get(ptr %head, i64 $IndexHead.last_base)
  br label %fast
measure:
  %a = ptrtoint ptr %address to i64
  %high_bits = sub i64 0, %record_bytes
  %start = and i64 %a, %high_bits
  %fits = call i1 @farside.index.holds(i64 %start, ptr %address, i64 %width, i64 %record_bytes)
  br i1 %fits, label %look, label %slow, !prof !0
look:
  %probed = call { ptr, i1 } @farside.index.probe(ptr %access, i64 %start, i64 %record_bytes)
  %entry = extractvalue { ptr, i1 } %probed, 0
  %is_listed = extractvalue { ptr, i1 } %probed, 1
  br i1 %is_listed, label %listed, label %slow, !prof !0
listed:
  %place = call i64 @farside.get(ptr %entry, i64 $GatherEntry.place)
  %is_there = icmp ne i64 %place, 0
  br i1 %is_there, label %open, label %slow, !prof !0
open:
  %new.base = call i64 @farside.index.open(ptr %access, ptr %access, ptr %entry, i64 %width, i64 %record_bytes)
  br label %fast
fast:
  %base = phi i64 [ %own.base, %own ], [ %last.base, %same ], [ %new.base, %open ]
  %pointer = call ptr @farside.rebase(ptr %address, i64 %base)
  %buffered = icmp ne i64 %base, 0
  %marked = and i1 %stores, %buffered
  br i1 %marked, label %mark, label %done
mark:
  %distance = call i64 @farside.get(ptr %access, i64 $slot.hashed.marks_distance)
  %flags = call ptr @farside.rebase(ptr %pointer, i64 %distance)
  call void @llvm.memset.p0.i64(ptr %flags, i8 -1, i64 %width, i1 false)
  br label %done
done:
  ret ptr %pointer
slow:
  %found = call ptr @farside_miss(ptr %access, ptr %address)
  ret ptr %found
}

; A range that a call reads: in place, or else in %copy. Its view is never on a buffered record.
define linkonce_odr hidden ptr @farside.range(ptr %access, ptr %address, i64 %bytes, ptr %copy) alwaysinline nounwind {
  %end = getelementptr i8, ptr %address, i64 %bytes
  %first = call i1 @farside.in_view(ptr %access, ptr %address)
  %last = call i1 @farside.in_view(ptr %access, ptr %end)
  %hit = and i1 %first, %last
  br i1 %hit, label %direct, label %slow
direct:
  ret ptr %address
slow:
  %found = call ptr @farside_copy_out(ptr %access, ptr %address, i64 %bytes, ptr %copy)
  ret ptr %found
}

; A load whose value the slice needs. Null: suspend the iteration.
define linkonce_odr hidden ptr @farside.load_hashed_ahead(ptr %access, ptr %address, i32 %order, i64 %width, i64 %record_bytes) alwaysinline nounwind {
  %view = getelementptr i8, ptr %access, i64 $AccessSlot.slice_view
  %hit = call i1 @farside.in_view(ptr %view, ptr %address)
  br i1 %hit, label %own, label %measure
own:
  %own.base = call i64 @farside.get(ptr %view, i64 $View.base)
  br label %fast
measure:
  %a = ptrtoint ptr %address to i64
  %high_bits = sub i64 0, %record_bytes
  %start = and i64 %a, %high_bits
  %fits = call i1 @farside.index.holds(i64 %start, ptr %address, i64 %width, i64 %record_bytes)
  br i1 %fits, label %look, label %slow, !prof !0
look:
  %probed = call { ptr, i1 } @farside.index.probe(ptr %access, i64 %start, i64 %record_bytes)
  %at = extractvalue { ptr, i1 } %probed, 0
  %is_listed = extractvalue { ptr, i1 } %probed, 1
  br i1 %is_listed, label %listed, label %wanted
listed:
  %place = call i64 @farside.get(ptr %at, i64 $GatherEntry.place)
  %is_there = icmp ne i64 %place, 0
  br i1 %is_there, label %open, label %later
open:
  %new.base = call i64 @farside.index.open(ptr %access, ptr %view, ptr %at, i64 %width, i64 %record_bytes)
  br label %fast
fast:
  %base = phi i64 [ %own.base, %own ], [ %new.base, %open ]
  %moved = call ptr @farside.rebase(ptr %address, i64 %base)
  %pointer = call ptr @farside.nonnull(ptr %moved)
  ret ptr %pointer
wanted:
  %head = call ptr @farside.index.head(ptr %access)
  %noted = call i1 @farside.index.note(ptr %head, ptr %at, i64 %start)
  br i1 %noted, label %later, label %slow, !prof !0
later:
  ret ptr null
slow:
  %found = call ptr @farside_miss_ahead(ptr %access, ptr %address, i32 %order)
  ret ptr %found
}

; An access whose value the slice does not need. If it is at hand, the processor prefetches it.
define linkonce_odr hidden void @farside.want_hashed(ptr %access, ptr %address, i32 %order, i64 %width, i64 %record_bytes) alwaysinline nounwind {
  %pointer = call ptr @farside.load_hashed_ahead(ptr %access, ptr %address, i32 %order, i64 %width, i64 %record_bytes)
  %is_local = icmp eq ptr %pointer, %address
  br i1 %is_local, label %prefetch, label %done
prefetch:
  call void @llvm.prefetch.p0(ptr %address, i32 0, i32 2, i32 1)
  br label %done
done:
  ret void
}

; The records of a list that an inner loop is about to scan, or the first 32 KiB of a long one. True if none is missing.
define linkonce_odr hidden i1 @farside.want_list(ptr %access, ptr %from, i32 %order, i64 %length, i64 %record_bytes) alwaysinline nounwind {
entry:
  %a = ptrtoint ptr %from to i64
  %any = icmp sgt i64 %length, 0
  br i1 %any, label %first, label %done
first:
  %most = call i64 @llvm.umin.i64(i64 %length, i64 32768)
  %end = add i64 %a, %most
  %mask = sub i64 0, %record_bytes
  %start = and i64 %a, %mask
  br label %each
each:
  %at = phi i64 [ %start, %first ], [ %next, %on ]
  %so_far = phi i1 [ true, %first ], [ %all, %on ]
  %address = inttoptr i64 %at to ptr
  %pointer = call ptr @farside.load_hashed_ahead(ptr %access, ptr %address, i32 %order, i64 1, i64 %record_bytes)
  %is_local = icmp eq ptr %pointer, %address
  br i1 %is_local, label %prefetch, label %on
prefetch:
  call void @llvm.prefetch.p0(ptr %address, i32 0, i32 2, i32 1)
  br label %on
on:
  %here = icmp ne ptr %pointer, null
  %all = and i1 %so_far, %here
  %next = add i64 %at, %record_bytes
  %left = sub i64 %end, %next
  %more = icmp sgt i64 %left, 0
  br i1 %more, label %each, label %done
done:
  %whole = phi i1 [ true, %entry ], [ %all, %on ]
  ret i1 %whole
}
