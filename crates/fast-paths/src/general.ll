; The inline halves of the general tier's calls. `farside_abi::general` describes the layouts and the slow halves.

%farside.Pace = type { i64, i64, i8, ptr }
%farside.View = type { i64, i64, i64, i64 }
%farside.Episode = type { i64, i64, i64, [$VALUES_BYTES x i8], [$SECTOR_BYTES x i8], [$VIEWS x %farside.View], [$HISTORIES x i16], i64 }

@farside_pace = weak_odr thread_local(initialexec) global %farside.Pace zeroinitializer, align 8

declare ptr @farside_thread_pace() nounwind nonlazybind willreturn memory(inaccessiblemem: readwrite)
declare zeroext i1 @farside_runs_general(ptr) nounwind nonlazybind
declare zeroext i1 @farside_wants_general(ptr) nounwind nonlazybind
declare i64 @farside_overstayed(ptr) nounwind cold nonlazybind
declare void @farside_run_ahead(ptr, ptr, i32, ptr, i64, ptr) nounwind nonlazybind
declare { ptr, i64 } @farside_twin_load(ptr, i64, i64) nounwind nonlazybind
declare ptr @farside_twin_store(ptr, i64, i64, i1 zeroext) nounwind nonlazybind
declare zeroext i1 @farside_twin_refuel(ptr) nounwind nonlazybind
declare void @farside_twin_cross(ptr, i64) nounwind nonlazybind
declare ptr @farside_twin_find(ptr, ptr, i64) nounwind nonlazybind
declare { i64, i64 } @farside_twin_library(ptr, i32, i64, i64, i64) nounwind nonlazybind

; ---- General code

; Computed afresh each time: a fiber may come back from a call on another thread, after its first has ended.
; `\24` is a dollar sign.
define linkonce_odr hidden ptr @farside.general.pace() alwaysinline nounwind {
  %pace = call ptr asm sideeffect "movq %fs:0, \240\0Aaddq farside_pace@gottpoff(%rip), \240", "=r,~{flags}"() nounwind willreturn memory(inaccessiblemem: readwrite)
  ret ptr %pace
}

; A shared library asks the runtime. Reaching its own variable as above would put all of its thread-locals in the static
; block, where `dlopen` has room for less than 2 KiB.
define linkonce_odr hidden ptr @farside.general.pace_in_library() alwaysinline nounwind {
  %pace = call ptr @farside_thread_pace()
  ret ptr %pace
}

; Whether a nest that has no frame is to run its general version.
define linkonce_odr hidden i1 @farside.general.is_chosen(ptr %allowance, ptr %nest) alwaysinline nounwind {
  %allowed = load i64, ptr %allowance
  %untimed = icmp eq i64 %allowed, $UNTIMED_ALLOWANCE
  br i1 %untimed, label %no, label %ask
ask:
  %chosen = call zeroext i1 @farside_runs_general(ptr %nest)
  ret i1 %chosen
no:
  ret i1 false
}

; The same outside the nest, as a mark for a call.
define linkonce_odr hidden i8 @farside.general.is_in_use(ptr %nest) alwaysinline nounwind {
  %frameless = call zeroext i1 @farside_wants_general(ptr %nest)
  br i1 %frameless, label %ask, label %no
ask:
  %chosen = call zeroext i1 @farside_runs_general(ptr %nest)
  %mark = zext i1 %chosen to i8
  ret i8 %mark
no:
  ret i8 0
}

; In an inner loop of a planned version. True if the frame has been left, and the general version is to go on.
define linkonce_odr hidden i1 @farside.general.takes_over(ptr %holder, ptr %countdown, ptr %done, ptr %nest) alwaysinline nounwind {
  %left = load i64, ptr %countdown
  %due = icmp sle i64 %left, 0
  br i1 %due, label %ask, label %stay, !prof !{!"branch_weights", i32 1, i32 2000}
ask:
  %wanted = call zeroext i1 @farside_wants_general(ptr %nest)
  br i1 %wanted, label %leave, label %stay
leave:
  call void @farside.leave(ptr %holder, ptr %countdown)
  store i64 $UNTIMED_ALLOWANCE, ptr %done
  ret i1 true
stay:
  ret i1 false
}

; In an inner loop of an original version. True if the general version is to go on.
define linkonce_odr hidden i1 @farside.general.relieves(ptr %done, ptr %allowance, ptr %nest) alwaysinline nounwind {
  %iterations = load i64, ptr %done
  %allowed = load i64, ptr %allowance
  %limit = add i64 %allowed, $OVERSTAY
  %due = icmp uge i64 %iterations, %limit
  br i1 %due, label %ask, label %stay, !prof !{!"branch_weights", i32 1, i32 2000}
ask:
  call void @farside.ran(ptr %done, ptr %allowance, ptr %nest)
  store i64 $UNTIMED_ALLOWANCE, ptr %done
  %more = call i64 @farside_overstayed(ptr %nest)
  switch i64 %more, label %timed [ i64 0, label %leave  i64 $UNTIMED_ALLOWANCE, label %stay ]
timed:
  store i64 0, ptr %done
  store i64 %more, ptr %allowance
  br label %stay
leave:
  ret i1 true
stay:
  ret i1 false
}

define linkonce_odr hidden void @farside.general.mark_call(i8 %is_general) alwaysinline nounwind {
  %pace = call ptr @farside.general.pace()
  %field = getelementptr %farside.Pace, ptr %pace, i64 0, i32 2
  store volatile i8 %is_general, ptr %field
  ret void
}

define linkonce_odr hidden void @farside.general.note_list(ptr %head) alwaysinline nounwind {
  %pace = call ptr @farside.general.pace()
  %field = getelementptr %farside.Pace, ptr %pace, i64 0, i32 3
  store volatile ptr %head, ptr %field
  ret void
}

define linkonce_odr hidden i1 @farside.general.is_called() alwaysinline nounwind {
  %pace = call ptr @farside.general.pace()
  %field = getelementptr %farside.Pace, ptr %pace, i64 0, i32 2
  %mark = load volatile i8, ptr %field
  %is_general = icmp ne i8 %mark, 0
  ret i1 %is_general
}

; Counts a step, and says whether to run ahead from here.
define linkonce_odr hidden i1 @farside.general.step() alwaysinline nounwind {
  %pace = call ptr @farside.general.pace()
  %before = load volatile i64, ptr %pace
  %left = sub i64 %before, 1
  store volatile i64 %left, ptr %pace
  %out = icmp slt i64 %left, 0
  br i1 %out, label %due, label %early, !prof !{!"branch_weights", i32 1, i32 2000}
due:
  %field = getelementptr %farside.Pace, ptr %pace, i64 0, i32 1
  %floor = load volatile ptr, ptr %field
  %stack = call ptr @llvm.stacksave.p0()
  %shallow = icmp uge ptr %stack, %floor
  %overdue = icmp slt i64 %left, -$PATIENCE_STEPS
  %now = or i1 %shallow, %overdue
  ret i1 %now
early:
  ret i1 false
}

define linkonce_odr hidden void @farside.general.run_ahead(ptr %twin, i32 %entry, ptr %values, i64 %bytes) alwaysinline nounwind {
  %pace = call ptr @farside.general.pace()
  %stack = call ptr @llvm.stacksave.p0()
  call void @farside_run_ahead(ptr %pace, ptr %twin, i32 %entry, ptr %values, i64 %bytes, ptr %stack)
  ret void
}

; ---- Twins. Whatever may be undefined is frozen here, before it decides anything.

define linkonce_odr hidden ptr @farside.twin.values(ptr %episode) alwaysinline nounwind {
  %values = getelementptr %farside.Episode, ptr %episode, i64 0, i32 3
  ret ptr %values
}

define linkonce_odr hidden ptr @farside.twin.variables(ptr %episode) alwaysinline nounwind {
  %variables = getelementptr %farside.Episode, ptr %episode, i64 0, i32 1
  ret ptr %variables
}

define linkonce_odr hidden i1 @farside.twin.has_stack(ptr %episode) alwaysinline nounwind {
  %field = getelementptr %farside.Episode, ptr %episode, i64 0, i32 2
  %limit = load ptr, ptr %field
  %stack = call ptr @llvm.stacksave.p0()
  %enough = icmp ugt ptr %stack, %limit
  ret i1 %enough
}

; Counts a step, and says whether to go on.
define linkonce_odr hidden i1 @farside.twin.step(ptr %episode) alwaysinline nounwind {
  %before = load i64, ptr %episode
  %left = sub i64 %before, 1
  store i64 %left, ptr %episode
  %out = icmp slt i64 %left, 0
  br i1 %out, label %refuel, label %go, !prof !{!"branch_weights", i32 1, i32 256}
refuel:
  %goes_on = call zeroext i1 @farside_twin_refuel(ptr %episode)
  ret i1 %goes_on
go:
  ret i1 true
}

; At the header of a loop that lies in %depth loops of its function, itself included.
define linkonce_odr hidden void @farside.twin.header(ptr %episode, i64 %depth) alwaysinline nounwind {
  %field = getelementptr %farside.Episode, ptr %episode, i64 0, i32 7
  %boundary = load i64, ptr %field
  %stack = call ptr @llvm.stacksave.p0()
  %frame = ptrtoint ptr %stack to i64
  %level = sub i64 %frame, %depth
  %inner = icmp ult i64 %level, %boundary
  br i1 %inner, label %done, label %cross
cross:
  call void @farside_twin_cross(ptr %episode, i64 %level)
  br label %done
done:
  ret void
}

; Where to read at most 64 bytes, and whether any of them is unknown. %bits has a bit for each.
define linkonce_odr hidden { ptr, i1 } @farside.twin.load(ptr %episode, i64 %any_address, i1 %any_unknown, i64 %bytes, i64 %bits) nounwind {
entry:
  %address = freeze i64 %any_address
  %nowhere = freeze i1 %any_unknown
  %sink = getelementptr %farside.Episode, ptr %episode, i64 0, i32 4
  br i1 %nowhere, label %done, label %look
look:
  %sector = udiv i64 %address, $SECTOR_BYTES
  %index = urem i64 %sector, $VIEWS
  %view = getelementptr %farside.Episode, ptr %episode, i64 0, i32 5, i64 %index
  %low = load i64, ptr %view
  %within = sub i64 %address, %low
  %last = sub i64 $SECTOR_BYTES, %bytes
  %hits = icmp ule i64 %within, %last
  br i1 %hits, label %hit, label %miss, !prof !{!"branch_weights", i32 8, i32 1}
hit:
  %shift.field = getelementptr %farside.View, ptr %view, i64 0, i32 2
  %shift = load i64, ptr %shift.field
  %shifted = add i64 %address, %shift
  %found = inttoptr i64 %shifted to ptr
  %mask.field = getelementptr %farside.View, ptr %view, i64 0, i32 3
  %mask = load i64, ptr %mask.field
  %from_here = lshr i64 %mask, %within
  %own = and i64 %from_here, %bits
  br label %done
miss:
  %answer = call { ptr, i64 } @farside_twin_load(ptr %episode, i64 %address, i64 %bytes)
  %given = extractvalue { ptr, i64 } %answer, 0
  %lacking = extractvalue { ptr, i64 } %answer, 1
  br label %done
done:
  %place = phi ptr [ %sink, %entry ], [ %found, %hit ], [ %given, %miss ]
  %unknown_bits = phi i64 [ 1, %entry ], [ %own, %hit ], [ %lacking, %miss ]
  %unknown = icmp ne i64 %unknown_bits, 0
  %half = insertvalue { ptr, i1 } poison, ptr %place, 0
  %both = insertvalue { ptr, i1 } %half, i1 %unknown, 1
  ret { ptr, i1 } %both
}

; Where to write at most 64 bytes. It is always the episode's own memory.
define linkonce_odr hidden ptr @farside.twin.store(ptr %episode, i64 %any_address, i1 %any_unknown, i64 %bytes, i64 %bits, i1 %any_value_unknown) nounwind {
entry:
  %address = freeze i64 %any_address
  %nowhere = freeze i1 %any_unknown
  %value_unknown = freeze i1 %any_value_unknown
  %sink = getelementptr %farside.Episode, ptr %episode, i64 0, i32 4
  br i1 %nowhere, label %done, label %look
look:
  %sector = udiv i64 %address, $SECTOR_BYTES
  %index = urem i64 %sector, $VIEWS
  %view = getelementptr %farside.Episode, ptr %episode, i64 0, i32 5, i64 %index
  %low.field = getelementptr %farside.View, ptr %view, i64 0, i32 1
  %low = load i64, ptr %low.field
  %within = sub i64 %address, %low
  %last = sub i64 $SECTOR_BYTES, %bytes
  %hits = icmp ule i64 %within, %last
  br i1 %hits, label %hit, label %miss, !prof !{!"branch_weights", i32 8, i32 1}
hit:
  %shift.field = getelementptr %farside.View, ptr %view, i64 0, i32 2
  %shift = load i64, ptr %shift.field
  %shifted = add i64 %address, %shift
  %found = inttoptr i64 %shifted to ptr
  %mask.field = getelementptr %farside.View, ptr %view, i64 0, i32 3
  %mask = load i64, ptr %mask.field
  %own = shl i64 %bits, %within
  %set = or i64 %mask, %own
  %cleared = xor i64 %set, %own
  %new_mask = select i1 %value_unknown, i64 %set, i64 %cleared
  store i64 %new_mask, ptr %mask.field
  br label %done
miss:
  %given = call ptr @farside_twin_store(ptr %episode, i64 %address, i64 %bytes, i1 zeroext %value_unknown)
  br label %done
done:
  %place = phi ptr [ %sink, %entry ], [ %found, %hit ], [ %given, %miss ]
  ret ptr %place
}

; A branch whose condition is unknown follows the majority of its recent known outcomes.
define linkonce_odr hidden i1 @farside.twin.branch(ptr %episode, i1 %any_outcome, i1 %any_unknown, i64 %site) alwaysinline nounwind {
  %outcome = freeze i1 %any_outcome
  %unknown = freeze i1 %any_unknown
  %field = getelementptr %farside.Episode, ptr %episode, i64 0, i32 6, i64 %site
  %history = load i16, ptr %field
  br i1 %unknown, label %guess, label %learn
guess:
  %mostly = icmp ugt i16 %history, 128
  ret i1 %mostly
learn:
  %eighth = lshr i16 %history, 3
  %faded = sub i16 %history, %eighth
  %vote = select i1 %outcome, i16 32, i16 0
  %new = add i16 %faded, %vote
  store i16 %new, ptr %field
  ret i1 %outcome
}

; An unknown condition that moves a cursor, as in a merge, is guessed by a fair coin. So at least half of the window is of use.
; Its history would mislead: strands compare elements at guessed places, and so confirm any bias.
define linkonce_odr hidden i1 @farside.twin.toss(ptr %episode, i1 %any_outcome, i1 %any_unknown, i64 %site) alwaysinline nounwind {
  %outcome = freeze i1 %any_outcome
  %unknown = freeze i1 %any_unknown
  %field = getelementptr %farside.Episode, ptr %episode, i64 0, i32 6, i64 %site
  %last = load i16, ptr %field
  %spread = add i16 %last, 40503
  store i16 %spread, ptr %field
  %tossed = icmp slt i16 %spread, 0
  %result = select i1 %unknown, i1 %tossed, i1 %outcome
  ret i1 %result
}

; Whether to stay in a loop. If that is unknown, it goes on for twice as many iterations as it is known to have made, so a
; long search takes few rounds; but for 8 at most, unless it has made dozens.
define linkonce_odr hidden i1 @farside.twin.stays(ptr %episode, i1 %any_stays, i1 %any_unknown, i64 %site) alwaysinline nounwind {
  %stays = freeze i1 %any_stays
  %unknown = freeze i1 %any_unknown
  %field = getelementptr %farside.Episode, ptr %episode, i64 0, i32 6, i64 %site
  %credit = load i16, ptr %field
  br i1 %unknown, label %guess, label %learn
guess:
  %long = icmp uge i16 %credit, 64
  %capped = call i16 @llvm.umin.i16(i16 %credit, i16 8)
  %usable = select i1 %long, i16 %credit, i16 %capped
  %left = call i16 @llvm.usub.sat.i16(i16 %usable, i16 1)
  store i16 %left, ptr %field
  %any = icmp ne i16 %usable, 0
  ret i1 %any
learn:
  %more = call i16 @llvm.uadd.sat.i16(i16 %credit, i16 2)
  %new = select i1 %stays, i16 %more, i16 0
  store i16 %new, ptr %field
  ret i1 %stays
}

; Calls the twin of the function at an address, if it has one. True if the result is unknown.
define linkonce_odr hidden i1 @farside.twin.call(ptr %episode, ptr %any_target, i1 %any_unknown, i64 %unknown_arguments, i64 %instruction_set) alwaysinline nounwind {
  %target = freeze ptr %any_target
  %nowhere = freeze i1 %any_unknown
  br i1 %nowhere, label %skip, label %find
find:
  %twin = call ptr @farside_twin_find(ptr %episode, ptr %target, i64 %instruction_set)
  %none = icmp eq ptr %twin, null
  br i1 %none, label %skip, label %call
call:
  %unknown = call i1 %twin(ptr %episode, i64 %unknown_arguments, i32 0)
  ret i1 %unknown
skip:
  ret i1 true
}

define linkonce_odr hidden { i64, i64 } @farside.twin.library(ptr %episode, i32 %function, i64 %any_a, i64 %any_b, i64 %any_c, i1 %any_unknown) alwaysinline nounwind {
  %unknown = freeze i1 %any_unknown
  br i1 %unknown, label %skip, label %call
call:
  %a = freeze i64 %any_a
  %b = freeze i64 %any_b
  %c = freeze i64 %any_c
  %answer = call { i64, i64 } @farside_twin_library(ptr %episode, i32 %function, i64 %a, i64 %b, i64 %c)
  ret { i64, i64 } %answer
skip:
  ret { i64, i64 } { i64 0, i64 1 }
}
