//! Turns a loop that copies an array into a new block, element by element, into one copy.
//!
//! LLVM would do so itself if it knew that the two ranges are apart. They are, because the source's address was computed before
//! the block was allocated.

use crate::analysis::address::Linear;
use crate::analysis::effects::Effect;
use crate::analysis::induction::{Countdown, exact_stride};
use crate::analysis::{access::Access, known::Known, loops::Loop, loops::Loops};
use crate::frames::frozen::is_frozen;
use crate::ir::{Builder, Opcode, Predicate, Unit, Value};

/// Leaves the loops empty, for LLVM to delete. Returns whether it found any.
pub fn join(unit: Unit) -> bool {
    let mut has_changed = false;
    for function in unit.definitions().into_iter().filter(|&one| !is_frozen(one)) {
        if function.instructions().into_iter().any(|one| Known::imported_by(one) == Some(Known::Allocate)) {
            let loops = Loops::new(function);
            let found: Vec<_> = loops.all().iter().filter_map(|one| Relocation::of(&loops, one)).collect();
            has_changed |= !found.is_empty();
            found.iter().for_each(Relocation::replace);
        }
    }
    has_changed
}

/// `do { *to++ = *from++; } while (from != end);`
struct Relocation<'a> {
    found: &'a Loop,
    source: Access,
    target: Access,
    end: Value,
}

impl<'a> Relocation<'a> {
    fn of(loops: &Loops, found: &'a Loop) -> Option<Self> {
        let (unit, header) = (found.header.function().unit(), found.header);
        let mut ways_in = header.predecessors();
        ways_in.retain(|&block| block != header);
        let (&[_], &[way_in]) = (&found.blocks[..], &ways_in[..]) else { return None };
        let mut effects = found.instructions();
        effects.retain(|&one| Effect::of(one, &|_| true) != Effect::None);
        let [source, target] = effects.iter().flat_map(|&one| Access::of(one)).collect::<Vec<_>>()[..] else {
            return None;
        };
        let copies = match effects[..] {
            [call] => crate::rewrite::is_plain_copy(call),
            [load, store] => source.is_plain() && target.is_plain() && store.is_store() && store.operand(0) == load,
            _ => false,
        };
        let (from, to, width) = (source.address(), target.address(), source.length.as_int()?);
        let steps =
            |cursor: Value| cursor.is_phi() && exact_stride(unit, found, &Linear::exactly(unit, cursor)) == Some(width);
        let Countdown { tested, bound: end, goes_on_while, .. } = Countdown::of(unit, found)?;
        let ends = tested.parts().eq([(from, 1)]) && tested.constant == width && goes_on_while == Predicate::LLVMIntNE;
        if !(copies && ends && steps(from) && steps(to) && way_in.terminator().opcode() == Some(Opcode::LLVMBr)) {
            return None;
        }
        let (start, block) = (from.incoming_from(way_in)?, to.incoming_from(way_in)?);
        let is_earlier = match (start.block(), block.block()?) {
            (None, _) => true,
            (Some(first), second) if first != second => loops.cfg.dominates(first, second),
            _ => std::iter::successors(start.next(), |one| one.next()).any(|later| later == block),
        };
        (is_earlier && Known::imported_by(block) == Some(Known::Allocate) && block.returns_new_memory())
            .then_some(Self { found, source, target, end })
    }

    fn replace(&self) {
        let header = self.found.header;
        let way_in = header.predecessors().into_iter().find(|&block| block != header).expect("it has one");
        let edge = way_in.successors().iter().position(|&block| block == header).expect("it leads there");
        let before = way_in.split_edge(edge, "relocating");
        let builder = Builder::before(before.terminator());
        builder.locate_at(self.target.instruction);
        let unit = builder.unit();
        let [from, to] = [self.source, self.target]
            .map(|access| access.address().incoming_from(before).expect("a phi of the header"));
        let bytes = builder.binary(Opcode::LLVMSub, builder.to_i64(self.end), builder.to_i64(from));
        let signature = unit.void().function(&[unit.pointer(), unit.pointer(), unit.int(64), unit.int(1)]);
        builder.call(unit.declare("llvm.memmove.p0.p0.i64", signature), &[to, from, bytes, unit.int(1).zero()]);
        self.target.instruction.erase();
        // These would keep the loop alive.
        let declares_scope =
            |one: &Value| one.callee().is_some_and(|callee| callee.name().ends_with("noalias.scope.decl"));
        self.found.instructions().into_iter().filter(declares_scope).for_each(Value::erase);
        for load in self.found.instructions().into_iter().filter(|one| one.is_load()) {
            ["alias.scope", "noalias"].into_iter().for_each(|promise| load.remove_metadata(promise));
        }
    }
}
