//! What instrumentation saw in the code: the key to the numbers in a [`Profile`](crate::Profile).

use crate::{FunctionId, Location, Ordinal};
use serde::{Deserialize, Serialize};

/// The instrumented functions of one module.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Outline {
    /// In the module's order.
    pub functions: Vec<FunctionOutline>,
}

/// An instrumented function. Its profile refers to accesses, loops and calls by their positions here.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FunctionOutline {
    /// Its symbol.
    pub symbol: String,
    /// One for each probe. A copy has two, with one ordinal.
    pub accesses: Vec<AccessOutline>,
    /// Every loop.
    pub loops: Vec<LoopOutline>,
    /// Every call that is not to an intrinsic.
    pub calls: Vec<CallOutline>,
}

impl FunctionOutline {
    /// The function's name in profiles and plans.
    pub fn id(&self) -> FunctionId {
        FunctionId::new(&self.symbol)
    }

    /// How many counters the function keeps.
    pub fn counter_count(&self) -> usize {
        self.call_counter(self.calls.len())
    }

    /// The counter of a loop's entries.
    pub fn entry_counter(&self, loop_index: usize) -> usize {
        2 * loop_index
    }

    /// The counter of a loop's iterations.
    pub fn iteration_counter(&self, loop_index: usize) -> usize {
        2 * loop_index + 1
    }

    /// The counter of a call.
    pub fn call_counter(&self, call_index: usize) -> usize {
        2 * self.loops.len() + call_index
    }

    /// What stands for a call on the shadow stack.
    pub fn call_key(&self, call_index: usize) -> u64 {
        self.id().0.wrapping_add(call_index as u64)
    }

    /// The loop `innermost` and those around it, inside out.
    pub(crate) fn loops_around(&self, innermost: Option<usize>) -> impl Iterator<Item = usize> + '_ {
        std::iter::successors(innermost, |&index| self.loops[index].parent)
    }
}

/// What an access does to memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum AccessKind {
    /// A plain load.
    Load,
    /// A plain store.
    Store,
    /// An atomic or volatile load.
    AtomicLoad,
    /// An atomic store that orders nothing.
    RelaxedStore,
    /// Any other atomic or volatile store, or a read-modify-write.
    AtomicUpdate,
    /// The source of a copy, or the second range of a comparison.
    BulkRead,
    /// The first range of a comparison, or one that is hashed.
    BulkCompare,
    /// The destination of a copy or a fill.
    BulkWrite,
}

impl AccessKind {
    /// Whether it changes memory.
    pub fn writes(self) -> bool {
        matches!(self, Self::Store | Self::RelaxedStore | Self::AtomicUpdate | Self::BulkWrite)
    }

    /// Whether it depends on what memory holds.
    pub fn reads(self) -> bool {
        !matches!(self, Self::Store | Self::RelaxedStore | Self::BulkWrite)
    }

    /// Whether it is atomic or volatile.
    pub fn is_atomic(self) -> bool {
        matches!(self, Self::AtomicLoad | Self::RelaxedStore | Self::AtomicUpdate)
    }

    /// Whether it is half of a memory intrinsic.
    pub fn is_bulk(self) -> bool {
        matches!(self, Self::BulkRead | Self::BulkCompare | Self::BulkWrite)
    }
}

/// An access that might touch the heap.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AccessOutline {
    /// Its name in the plan.
    pub ordinal: Ordinal,
    /// What it does.
    pub kind: AccessKind,
    /// How many bytes it touches, if that is constant.
    pub width: Option<u32>,
    /// It is half of a copy that is too long for one access, or may be, but has one length all through its loop.
    #[serde(default)]
    pub is_row: bool,
    /// Its innermost loop.
    pub within: Option<usize>,
    /// The loads in that loop from which its address is computed.
    pub feeders: Vec<usize>,
    /// Where it is.
    pub location: Location,
}

/// A natural loop.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LoopOutline {
    /// Its name in the plan.
    pub ordinal: Ordinal,
    /// The loop directly around it.
    pub parent: Option<usize>,
    /// Whether each iteration takes a chunk of a schedule whose chunks the pass can lengthen.
    pub takes_chunks: bool,
}

/// A call, or another instruction at which a loop's buffers must drain.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CallOutline {
    /// Its name in the plan.
    pub ordinal: Ordinal,
    /// Its innermost loop.
    pub within: Option<usize>,
    /// Who is called, unless it is through a pointer.
    pub callee: Option<FunctionId>,
    /// It is a call, and not an atomic or a fence.
    pub is_call: bool,
    /// The pass must assume that it releases.
    pub synchronises: bool,
    /// It is `realloc`, or its like.
    #[serde(default)]
    pub resizes: bool,
    /// Where it is.
    pub location: Location,
}
