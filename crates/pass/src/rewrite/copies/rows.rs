//! Cuts a copy of a *row*, whose length is known only at run time, into pieces that sections can buffer.
//!
//! For `memcpy(to, &matrix[index * bytes], bytes)` there is a loop for each of a few widths, and the run takes the widest
//! that fits in the row. The last piece overlaps the one before, so no byte outside the row is touched:
//!
//! ```c
//! for (size_t done = 0; done < bytes; done += WIDTH) {
//!     size_t at = min(done, bytes - WIDTH);
//!     *(piece *)(to + at) = *(piece *)(from + at);
//! }
//! ```
//!
//! Each width has sections of its own. The result is the copy's if source and destination do not overlap, which is
//! tested. The copy itself stays for those that do, and for rows that are shorter than any piece or longer than a line.

use crate::analysis::{access::Access, loops::Loops};
use crate::ir::{Builder, Function, Opcode, Predicate, Value};
use crate::rewrite::advice::{Advice, PlannedAccess};
use farside_abi::LINE_BYTES;
use farside_plan::{LoopPlan, Pattern};

/// Widest first. A row of under 512 bytes has at most four pieces; in a longer one the bytes cost more than the pieces do.
const WIDTHS: [u32; 4] = [128, 32, 8, 2];

/// Cuts each copy of a row that the plan wants gathered or scattered.
pub fn cut(function: Function, advice: &mut Advice) {
    let loops = Loops::new(function);
    let is_wanted = |access: &Access| {
        let pattern = advice.planned(access).map(|planned| planned.pattern);
        matches!(pattern, Some(Pattern::Gather { .. } | Pattern::Scatter)) && access.is_row(&loops)
    };
    let mut copies: Vec<_> = function.instructions().into_iter().map(Access::of).collect();
    copies.retain(|sides| sides.iter().any(is_wanted));
    copies.iter().for_each(|sides| cut_one(&sides[0], &sides[1], advice));
}

fn cut_one(source: &Access, destination: &Access, advice: &mut Advice) {
    let (call, plans) = (source.instruction, [source, destination].map(|side| advice.withdraw(side)));
    let (head, tail) = (advice.split_before(call, "row"), call.block().expect("an instruction"));
    let (whole, mut test) = (head.add_after("row.whole"), head.add_after("row.test"));
    let builder = Builder::at_end(head);
    builder.locate_at(call);

    let unit = builder.unit();
    // A copy of no bytes may be given any pointers.
    let [from, to, bytes] = [source.address(), destination.address(), builder.to_i64(source.length)];
    let distance = builder.freeze(builder.binary(Opcode::LLVMSub, builder.to_i64(to), builder.to_i64(from)));
    let opposite = builder.binary(Opcode::LLVMSub, unit.i64(0), distance);
    let most = least(&builder, least(&builder, distance, opposite), unit.i64(LINE_BYTES as u64));
    builder.branch(builder.compare(Predicate::LLVMIntULE, bytes, most), test, whole);

    for width in WIDTHS {
        let (next, exit, body, entry) = (
            test.add_after("row.test"),
            test.add_after("row.exit"),
            test.add_after("row.piece"),
            test.add_after("row.entry"),
        );
        let step = unit.i64(width.into());
        builder.move_to_end(test);
        builder.branch(builder.compare(Predicate::LLVMIntUGE, bytes, step), entry, next);
        builder.move_to_end(entry);
        let last = builder.binary(Opcode::LLVMSub, bytes, step);
        builder.jump(body);

        builder.move_to_end(body);
        let done = builder.phi(bytes.ty());
        let at = least(&builder, done, last);
        let load = builder.load(unit.int(8).vector(width), builder.offset(from, at)).aligned(1);
        let store = builder.store(load, builder.offset(to, at)).aligned(1);
        let after = builder.binary(Opcode::LLVMAdd, done, step);
        builder.branch(builder.compare(Predicate::LLVMIntULT, after, bytes), body, exit);
        done.add_incoming(unit.i64(0), entry);
        done.add_incoming(after, body);
        builder.move_to_end(exit);
        builder.jump(tail);

        for (piece, planned) in [load, store].into_iter().zip(plans).filter_map(|(piece, plan)| Some((piece, plan?))) {
            advice.assign(piece, for_piece(planned, width));
            let runs =
                LoopPlan { entries: planned.count, iterations: planned.count.saturating_mul(2), ..LoopPlan::default() };
            advice.add_loop(body, planned.ordinal, runs);
        }
        test = next;
    }
    builder.move_to_end(test);
    builder.jump(whole);
    builder.move_to_end(whole);
    builder.adopt(call);
    builder.jump(tail);
}

fn least(builder: &Builder, left: Value, right: Value) -> Value {
    builder.select(builder.compare(Predicate::LLVMIntULT, left, right), left, right)
}

fn for_piece(planned: PlannedAccess, width: u32) -> PlannedAccess {
    let pattern = match planned.pattern {
        Pattern::Gather { writes, .. } => Pattern::Gather { writes, line_bytes: width },
        Pattern::Scatter | Pattern::Guard | Pattern::Tile { .. } | Pattern::Shared => planned.pattern,
        // The last piece steps back.
        _ => Pattern::SWEEP,
    };
    PlannedAccess { pattern, object: planned.object | u64::from(width) << u32::BITS, ..planned }
}
