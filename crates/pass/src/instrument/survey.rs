//! Finds what to observe in a function: its loops, its calls, and the accesses that might touch the heap.

use crate::analysis::access::{Access, Direction};
use crate::analysis::address::Linear;
use crate::analysis::effects::Effect;
use crate::analysis::loops::{Loop, Loops};
use crate::analysis::numbering::{Numbering, location};
use crate::ir::{Block, Function, Opcode, Ordering, Value};
use farside_plan::{AccessKind, AccessOutline, CallOutline, FunctionId, FunctionOutline, Location, LoopOutline};
use std::collections::{HashMap, HashSet};
use std::sync::Arc;

/// How many instructions are searched for the loads behind an address.
const FEEDER_SEARCH_LIMIT: usize = 256;

/// One copy of each file's name, for the many locations that hold it.
#[derive(Default)]
pub struct Files(HashSet<Arc<str>>);

impl Files {
    fn location(&mut self, instruction: Value) -> Location {
        let mut location = location(instruction);
        for line in &mut location.0 {
            match self.0.get(&line.file) {
                Some(file) => line.file = file.clone(),
                None => drop(self.0.insert(line.file.clone())),
            }
        }
        location
    }
}

/// A function's outline, and the instruction behind each of its entries.
pub struct Survey {
    pub outline: FunctionOutline,
    pub loops: Loops,
    pub accesses: Vec<Access>,
    pub calls: Vec<Value>,
}

impl Survey {
    pub fn new(function: Function, files: &mut Files) -> Self {
        let (numbering, loops) = (Numbering::new(function), Loops::new(function));
        let mut outline = FunctionOutline { symbol: function.name(), ..FunctionOutline::default() };
        outline.loops = (loops.all().iter())
            .map(|found| LoopOutline {
                takes_chunks: found.takes_chunks(),
                ordinal: numbering.loop_ordinal(found),
                parent: found.parent.map(|id| id.0 as usize),
            })
            .collect();

        let (mut accesses, mut calls) = (Vec::new(), Vec::new());
        let mut straight = StraightLine::default();
        for (ordinal, instruction) in numbering.iter() {
            let Some(block) = instruction.block().filter(|&block| is_worth_observing(&loops, block)) else { continue };
            let within = loops.innermost(block).map(|found| found.id.0 as usize);
            let touched = Access::of(instruction);
            let effect = Effect::of(instruction, &|_| false);
            if (touched.is_empty() && is_real_call(instruction)) || (within.is_some() && effect == Effect::Synchronises)
            {
                let callee = instruction.is_call().then(|| instruction.callee()).flatten();
                outline.calls.push(CallOutline {
                    ordinal,
                    within,
                    callee: callee.map(|callee| FunctionId::new(&callee.name())),
                    is_call: instruction.is_call(),
                    synchronises: matches!(effect, Effect::Synchronises | Effect::Opaque),
                    resizes: effect == Effect::Allocator { frees: true, fills: true },
                    location: files.location(instruction),
                });
                calls.push(instruction);
            }
            let touched = if within.is_some() { Access::observed(instruction) } else { touched };
            for access in touched.into_iter().filter(Access::may_be_far) {
                if within.is_some() || straight.is_first_of_its_record(function, block, &access) {
                    let (kind, width) = (kind(&access), access.bytes().and_then(|bytes| bytes.try_into().ok()));
                    let location = files.location(instruction);
                    outline.accesses.push(AccessOutline {
                        ordinal,
                        kind,
                        width,
                        is_row: access.is_row(&loops),
                        within,
                        feeders: Vec::new(),
                        location,
                    });
                    accesses.push(access);
                }
            }
        }

        let loads = accesses.iter().enumerate().filter(|(_, access)| access.instruction.is_load());
        let loads: HashMap<_, _> = loads.map(|(index, access)| (access.instruction, index)).collect();
        for (access, entry) in accesses.iter().zip(&mut outline.accesses) {
            if let Some(around) = access.instruction.block().and_then(|block| loops.innermost(block)) {
                entry.feeders = feeders(access.address(), around, &loads);
            }
        }
        Self { outline, loops, accesses, calls }
    }

    pub fn is_empty(&self) -> bool {
        self.accesses.is_empty() && self.calls.is_empty()
    }
}

/// Outside loops no section can serve an access, and it is observed only to explain its faults. One access to each
/// record is enough for that, and far quicker to compile than all.
#[derive(Default)]
struct StraightLine(HashSet<(Block, Record)>);

/// An address's linear form, without its constant.
type Record = (Option<Value>, Vec<(Value, i64)>);

impl StraightLine {
    fn is_first_of_its_record(&mut self, function: Function, block: Block, access: &Access) -> bool {
        let Linear { root, terms, .. } = Linear::of(function.unit(), access.address());
        access.bytes().is_none() || self.0.insert((block, (root, terms)))
    }
}

/// False for dead blocks, and for the many that only clean up or report a failure.
fn is_worth_observing(loops: &Loops, block: Block) -> bool {
    let gives_up = matches!(block.terminator().opcode(), Some(Opcode::LLVMUnreachable | Opcode::LLVMResume));
    let is_exceptional = gives_up || block.landing_pad().is_some();
    // A `main` may do all its work on the way to `exit`.
    loops
        .cfg
        .position(block)
        .is_some_and(|position| position == 0 || !is_exceptional || loops.innermost(block).is_some())
}

fn is_real_call(instruction: Value) -> bool {
    instruction.is_call()
        && !instruction.called_value().is_inline_assembly()
        && !instruction.callee().is_some_and(Function::is_intrinsic)
}

fn kind(access: &Access) -> AccessKind {
    match (access.instruction.is_call(), access.is_plain(), access.direction) {
        (true, _, Direction::Read) if access.operand == 0 => AccessKind::BulkCompare,
        (true, _, Direction::Read) => AccessKind::BulkRead,
        (true, _, _) => AccessKind::BulkWrite,
        (_, true, Direction::Read) => AccessKind::Load,
        (_, true, _) => AccessKind::Store,
        (_, false, Direction::Read) => AccessKind::AtomicLoad,
        (_, false, Direction::Write) if access.instruction.ordering() == Ordering::LLVMAtomicOrderingMonotonic => {
            AccessKind::RelaxedStore
        }
        (_, false, _) => AccessKind::AtomicUpdate,
    }
}

/// The observed loads inside `around` that `address` depends on, directly or through other loads.
fn feeders(address: Value, around: &Loop, loads: &HashMap<Value, usize>) -> Vec<usize> {
    let (mut seen, mut pending, mut feeders) = (HashSet::new(), vec![address], Vec::new());
    while let Some(value) = pending.pop().filter(|_| seen.len() < FEEDER_SEARCH_LIMIT) {
        if value.is_instruction() && around.defines(value) && seen.insert(value) {
            feeders.extend(loads.get(&value));
            pending.extend(value.operands());
        }
    }
    feeders
}
