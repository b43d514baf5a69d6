; The inline half of accesses that may go through sectors. `farside-abi` describes the slow halves.
;
; Each takes the address that the program would use, and stack memory to use instead if the line is not mapped. Both are
; right at any time, so nothing here needs a frame, and a stale answer costs only time.

@farside_reaches = external global { i64, ptr }
; The address of an array with a bit for each far page, which is set if that is mapped although its line is not.
@farside_split_pages = external global ptr
; The addresses of `pthread_mutex_lock`, `pthread_mutex_unlock`, `memcmp` and `memchr`, if those are the C library's own.
@farside_imitated = external global [4 x ptr]

declare void @farside_load(ptr, i64, ptr) nounwind nonlazybind
declare ptr @farside_load_string(ptr, ptr) nounwind nonlazybind
declare void @farside_store(ptr, i64, ptr) nounwind nonlazybind
declare void @farside_load_1(ptr, i64, ptr) nounwind nonlazybind
declare void @farside_load_2(ptr, i64, ptr) nounwind nonlazybind
declare void @farside_load_4(ptr, i64, ptr) nounwind nonlazybind
declare void @farside_load_8(ptr, i64, ptr) nounwind nonlazybind
declare void @farside_load_16(ptr, i64, ptr) nounwind nonlazybind
declare void @farside_store_1(ptr, i64, ptr) nounwind nonlazybind
declare void @farside_store_2(ptr, i64, ptr) nounwind nonlazybind
declare void @farside_store_4(ptr, i64, ptr) nounwind nonlazybind
declare void @farside_store_8(ptr, i64, ptr) nounwind nonlazybind
declare void @farside_store_16(ptr, i64, ptr) nounwind nonlazybind
declare i32 @farside_load_atomic(ptr, i64, ptr) nounwind nonlazybind
declare i32 @farside_exchange(ptr, i64, ptr) nounwind nonlazybind
declare void @farside_copy(ptr, ptr, i64) nounwind nonlazybind
declare void @farside_fill(ptr, i32, i64) nounwind nonlazybind
declare i32 @farside_compare(ptr, ptr, i64) nounwind nonlazybind
declare ptr @farside_find(ptr, i32, i64) nounwind nonlazybind
declare i32 @farside_lock(ptr) nounwind nonlazybind
declare i32 @farside_unlock(ptr) nounwind nonlazybind

; Whether %address is in a far page that is not mapped: a comparison, for a far one a load, and unless its whole line is mapped another.
define linkonce_odr hidden i1 @farside.is_away(ptr %address) alwaysinline nounwind {
  %defined = freeze ptr %address
  %a = ptrtoint ptr %defined to i64
  %distance = sub i64 %a, $FAR_BASE
  %line = lshr i64 %distance, $LINE_BITS
  %lines = call i64 @farside.get(ptr @farside_reaches, i64 $Reaches.lines)
  %far = icmp ult i64 %line, %lines
  br i1 %far, label %look, label %near
look:
  %field = getelementptr i8, ptr @farside_reaches, i64 $Reaches.table
  %table = load ptr, ptr %field, align 8
  %entry = getelementptr i8, ptr %table, i64 %line
  %reach = load atomic i8, ptr %entry monotonic, align 1
  %whole = icmp eq i8 %reach, $Reach.Mapped
  br i1 %whole, label %near, label %split
split:
  %page = udiv i64 %distance, $PAGE_BYTES
  %index = lshr i64 %page, 6
  %bit = and i64 %page, 63
  %pages = load ptr, ptr @farside_split_pages, align 8
  %place = getelementptr i64, ptr %pages, i64 %index
  %word = load atomic i64, ptr %place monotonic, align 8
  %mask = shl i64 1, %bit
  %mapped = and i64 %word, %mask
  %away = icmp eq i64 %mapped, 0
  ret i1 %away
near:
  ret i1 false
}

; The function for accesses of so many bytes, if that is a constant that has one.
define linkonce_odr hidden ptr @farside.by_width(i64 %bytes, ptr %any, ptr %one, ptr %two, ptr %four, ptr %eight, ptr %sixteen) alwaysinline nounwind {
  %fixed = call i1 @llvm.is.constant.i64(i64 %bytes)
  %width = select i1 %fixed, i64 %bytes, i64 0
  switch i64 %width, label %other [ i64 1, label %is_one  i64 2, label %is_two  i64 4, label %is_four  i64 8, label %is_eight  i64 16, label %is_sixteen ]
is_one:
  ret ptr %one
is_two:
  ret ptr %two
is_four:
  ret ptr %four
is_eight:
  ret ptr %eight
is_sixteen:
  ret ptr %sixteen
other:
  ret ptr %any
}

; Where to use a record of at most 256 bytes, of which %bytes from %offset on are read.
define linkonce_odr hidden ptr @farside.check_out(ptr %address, i64 %offset, i64 %bytes, ptr %scratch) alwaysinline nounwind {
  %away = call i1 @farside.is_away(ptr %address)
  %short = icmp ule i64 %bytes, $MAX_WIDTH
  %copies = and i1 %away, %short
  br i1 %copies, label %copy, label %direct
direct:
  ret ptr %address
copy:
  %reads = icmp ne i64 %bytes, 0
  br i1 %reads, label %load, label %done
load:
  %from = getelementptr i8, ptr %address, i64 %offset
  %into = getelementptr i8, ptr %scratch, i64 %offset
  %loader = call ptr @farside.by_width(i64 %bytes, ptr @farside_load, ptr @farside_load_1, ptr @farside_load_2, ptr @farside_load_4, ptr @farside_load_8, ptr @farside_load_16)
  call void %loader(ptr %from, i64 %bytes, ptr %into) nounwind
  br label %done
done:
  ret ptr %scratch
}

; Where to read a string that ends in a zero.
define linkonce_odr hidden ptr @farside.check_out_string(ptr %address, ptr %scratch) alwaysinline nounwind {
  %away = call i1 @farside.is_away(ptr %address)
  br i1 %away, label %copy, label %direct
direct:
  ret ptr %address
copy:
  %found = call ptr @farside_load_string(ptr %address, ptr %scratch)
  ret ptr %found
}

; After a record's last access, for each range of it that was written. %used is what `farside.check_out` returned.
define linkonce_odr hidden void @farside.check_in(ptr %address, i64 %offset, i64 %bytes, ptr %scratch, ptr %used) alwaysinline nounwind {
  %copied = icmp eq ptr %used, %scratch
  br i1 %copied, label %store, label %done
store:
  %to = getelementptr i8, ptr %address, i64 %offset
  %from = getelementptr i8, ptr %scratch, i64 %offset
  %storer = call ptr @farside.by_width(i64 %bytes, ptr @farside_store, ptr @farside_store_1, ptr @farside_store_2, ptr @farside_store_4, ptr @farside_store_8, ptr @farside_store_16)
  call void %storer(ptr %to, i64 %bytes, ptr %from) nounwind
  br label %done
done:
  ret void
}

; Where to make an atomic access.
define linkonce_odr hidden ptr @farside.attempt(ptr %address, i64 %width, ptr %scratch) alwaysinline nounwind {
  %away = call i1 @farside.is_away(ptr %address)
  br i1 %away, label %load, label %direct
load:
  %answer = call i32 @farside_load_atomic(ptr %address, i64 %width, ptr %scratch)
  %loaded = icmp ne i32 %answer, 0
  br i1 %loaded, label %copied, label %direct
copied:
  ret ptr %scratch
direct:
  ret ptr %address
}

; After one that may write. If false, it has not happened, and is attempted again.
define linkonce_odr hidden i1 @farside.commit(ptr %address, i64 %width, ptr %scratch, ptr %used) alwaysinline nounwind {
  %copied = icmp eq ptr %used, %scratch
  br i1 %copied, label %exchange, label %done
exchange:
  %answer = call i32 @farside_exchange(ptr %address, i64 %width, ptr %scratch)
  %exchanged = icmp ne i32 %answer, 0
  ret i1 %exchanged
done:
  ret i1 true
}

define linkonce_odr hidden void @farside.copy(ptr %to, ptr %from, i64 %bytes) alwaysinline nounwind {
  call void @farside_copy(ptr %to, ptr %from, i64 %bytes)
  ret void
}

define linkonce_odr hidden void @farside.fill(ptr %to, i8 %byte, i64 %bytes) alwaysinline nounwind {
  %wide = zext i8 %byte to i32
  call void @farside_fill(ptr %to, i32 %wide, i64 %bytes)
  ret void
}

; The imitation if it is wanted, and if %usual is the very function that it imitates.
define linkonce_odr hidden ptr @farside.imitation(i1 %wanted, i64 %index, ptr %imitation, ptr %usual) alwaysinline nounwind {
  br i1 %wanted, label %look, label %plain
look:
  %entry = getelementptr ptr, ptr @farside_imitated, i64 %index
  %imitated = load ptr, ptr %entry, align 8
  %same = icmp eq ptr %imitated, %usual
  %chosen = select i1 %same, ptr %imitation, ptr %usual
  ret ptr %chosen
plain:
  ret ptr %usual
}

; The function that is to compare two ranges: the runtime's, or else the C library's.
define linkonce_odr hidden ptr @farside.comparer(ptr %left, ptr %right, ptr %usual) alwaysinline nounwind {
  %left.away = call i1 @farside.is_away(ptr %left)
  %right.away = call i1 @farside.is_away(ptr %right)
  %away = or i1 %left.away, %right.away
  %chosen = call ptr @farside.imitation(i1 %away, i64 2, ptr @farside_compare, ptr %usual)
  ret ptr %chosen
}

; The same for the function that is to find a byte.
define linkonce_odr hidden ptr @farside.finder(ptr %start, ptr %usual) alwaysinline nounwind {
  %away = call i1 @farside.is_away(ptr %start)
  %chosen = call ptr @farside.imitation(i1 %away, i64 3, ptr @farside_find, ptr %usual)
  ret ptr %chosen
}

; The place in a string that corresponds to %found in its copy. Null stays null.
define linkonce_odr hidden ptr @farside.move_back(ptr %found, ptr %copy, ptr %original) alwaysinline nounwind {
  %from = ptrtoint ptr %copy to i64
  %to = ptrtoint ptr %found to i64
  %offset = sub i64 %to, %from
  %moved = getelementptr i8, ptr %original, i64 %offset
  %none = icmp eq ptr %found, null
  %result = select i1 %none, ptr null, ptr %moved
  ret ptr %result
}

; The same for the pointer that `strtol` has stored at %end, unless that is null. With a bad base it may store none.
define linkonce_odr hidden void @farside.move_end_back(ptr %end, ptr %copy, ptr %original) alwaysinline nounwind {
  %wanted = icmp ne ptr %end, null
  %copied = icmp ne ptr %copy, %original
  %both = and i1 %wanted, %copied
  br i1 %both, label %look, label %done
look:
  %stored = load ptr, ptr %end, align 1
  %found = freeze ptr %stored
  %from = ptrtoint ptr %copy to i64
  %to = ptrtoint ptr %found to i64
  %offset = sub i64 %to, %from
  %inside = icmp ult i64 %offset, $MAX_WIDTH
  br i1 %inside, label %move, label %done
move:
  %moved = getelementptr i8, ptr %original, i64 %offset
  store ptr %moved, ptr %end, align 1
  br label %done
done:
  ret void
}

; The function that is to lock a mutex: the runtime's, or else the C library's.
define linkonce_odr hidden ptr @farside.locker(ptr %mutex, ptr %usual) alwaysinline nounwind {
  %away = call i1 @farside.is_away(ptr %mutex)
  %chosen = call ptr @farside.imitation(i1 %away, i64 0, ptr @farside_lock, ptr %usual)
  ret ptr %chosen
}

define linkonce_odr hidden ptr @farside.unlocker(ptr %mutex, ptr %usual) alwaysinline nounwind {
  %away = call i1 @farside.is_away(ptr %mutex)
  %chosen = call ptr @farside.imitation(i1 %away, i64 1, ptr @farside_unlock, ptr %usual)
  ret ptr %chosen
}

; A runahead slice asks for the sectors of a list, or of its first 16 KiB. True if they are all there.
define linkonce_odr hidden i1 @farside.want_sectors(ptr %access, ptr %from, i32 %order, i64 %length) alwaysinline nounwind {
entry:
  %a = ptrtoint ptr %from to i64
  %any = icmp sgt i64 %length, 0
  br i1 %any, label %first, label %done
first:
  %most = call i64 @llvm.umin.i64(i64 %length, i64 16384)
  %end = add i64 %a, %most
  %start = and i64 %a, -$SECTOR_BYTES
  br label %each
each:
  %at = phi i64 [ %start, %first ], [ %next, %each ]
  %so_far = phi i1 [ true, %first ], [ %all, %each ]
  %address = inttoptr i64 %at to ptr
  %pointer = call ptr @farside.load_ahead(ptr %access, ptr %address, i32 %order)
  %here = icmp ne ptr %pointer, null
  %all = and i1 %so_far, %here
  %next = add i64 %at, $SECTOR_BYTES
  %left = sub i64 %end, %next
  %more = icmp sgt i64 %left, 0
  br i1 %more, label %each, label %done
done:
  %whole = phi i1 [ true, %entry ], [ %all, %each ]
  ret i1 %whole
}
