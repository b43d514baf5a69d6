//! Which bytes an instruction reads and writes.

use super::{address::may_be_far, known::Known};
use super::{induction, loops::Loops};
use crate::ir::{Function, Opcode, Ordering, Value};

/// What an access does to its bytes.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub enum Direction {
    /// Only reads them.
    Read,
    /// Only writes them.
    Write,
    /// Reads and then writes them, atomically.
    Update,
}

/// One contiguous range that one instruction touches. A copy is two accesses: the read, then the write.
#[derive(Clone, Copy, PartialEq, Debug)]
pub struct Access {
    /// The load, store, atomic or call.
    pub instruction: Value,
    /// Which of its operands is the address.
    pub operand: usize,
    /// How many bytes: an integer, constant unless the instruction is a call.
    pub length: Value,
    /// What happens to them.
    pub direction: Direction,
}

impl Access {
    /// The accesses of a load, a store, an atomic, or a call that copies, fills, compares or hashes memory.
    pub fn of(instruction: Value) -> Vec<Access> {
        let Some(block) = instruction.block() else { return Vec::new() };
        let unit = block.function().unit();
        let sized_like = |value: Value| unit.i64(unit.store_bytes(value.ty()));
        let access = |operand, length, direction| Access { instruction, operand, length, direction };
        let mut accesses = match instruction.opcode() {
            Some(Opcode::LLVMLoad) => vec![access(0, sized_like(instruction), Direction::Read)],
            Some(Opcode::LLVMStore) => vec![access(1, sized_like(instruction.operand(0)), Direction::Write)],
            Some(Opcode::LLVMAtomicRMW | Opcode::LLVMAtomicCmpXchg) => {
                vec![access(0, sized_like(instruction.operand(1)), Direction::Update)]
            }
            _ if is_hash(instruction) => vec![access(0, instruction.operand(1), Direction::Read)],
            _ => range_operands(instruction)
                .iter()
                .map(|&(operand, direction)| access(operand, instruction.operand(2), direction))
                .collect(),
        };
        accesses.retain(|access| access.address().ty().is_pointer());
        accesses
    }

    /// What a profile sees of an instruction: its accesses, or the starts of its [texts](Text).
    pub fn observed(instruction: Value) -> Vec<Access> {
        Text::of(instruction).map_or_else(|| Self::of(instruction), |text| text.sides)
    }

    /// The address of the first byte.
    pub fn address(&self) -> Value {
        self.instruction.operand(self.operand)
    }

    /// The length, if it is a constant.
    pub fn bytes(&self) -> Option<u64> {
        self.length.as_int().and_then(|bytes| u64::try_from(bytes).ok())
    }

    /// Whether it has a constant length that a buffer can serve.
    pub fn is_narrow(&self) -> bool {
        self.bytes().is_some_and(|bytes| (1..=farside_abi::MAX_WIDTH as u64).contains(&bytes))
    }

    /// Whether it is half of a plain copy that is not narrow, and has one length all through its loop.
    pub fn is_row(&self, loops: &Loops) -> bool {
        let call = self.instruction;
        let is_copy =
            call.callee().is_some_and(Function::is_intrinsic) && Known::imported_by(call) == Some(Known::Copy);
        let around = || call.block().and_then(|block| loops.innermost(block));
        is_copy
            && call.operand(3).is_zero()
            && !self.is_narrow()
            && around().is_some_and(|around| induction::is_invariant(around, self.length))
    }

    /// Whether it reads.
    pub fn reads(&self) -> bool {
        self.direction != Direction::Write
    }

    /// Whether it writes.
    pub fn writes(&self) -> bool {
        self.direction != Direction::Read
    }

    /// Whether it is atomic, with any ordering.
    pub fn is_atomic(&self) -> bool {
        self.instruction.ordering() != Ordering::LLVMAtomicOrderingNotAtomic
    }

    /// Whether it is a load or a store that is neither atomic nor volatile, and so may go through a buffer.
    pub fn is_plain(&self) -> bool {
        let instruction = self.instruction;
        (instruction.is_load() || instruction.is_store()) && !self.is_atomic() && !instruction.is_volatile()
    }

    /// Whether it is an atomic load of a word or less that is not volatile.
    pub fn is_atomic_load(&self) -> bool {
        let instruction = self.instruction;
        let is_short = matches!(self.bytes(), Some(1 | 2 | 4 | 8)) && instruction.is_load();
        is_short && self.is_atomic() && !instruction.is_volatile() && instruction.alignment() <= 8
    }

    /// Whether it is not known to stay on the stack or in a global.
    pub fn may_be_far(&self) -> bool {
        may_be_far(self.address())
    }
}

/// The pointer operands of the C library's range functions and of LLVM's versions. The length is always the third.
fn range_operands(call: Value) -> &'static [(usize, Direction)] {
    let Some(known) = Known::imported_by(call) else { return &[] };
    if call.arguments().len() < 3 || call.operand(2).ty().int_bits().is_none() {
        return &[];
    }
    match known {
        Known::Copy => &[(1, Direction::Read), (0, Direction::Write)],
        Known::Fill => &[(0, Direction::Write)],
        Known::Compare => &[(0, Direction::Read), (1, Direction::Read)],
        _ => &[],
    }
}

/// The operands of a call to the C library that are strings, which it reads up to their zeros, and keeps nothing of.
pub fn strings_read(call: Value) -> &'static [usize] {
    let Some(known) = Known::imported_by(call) else { return &[] };
    let operands: &[usize] = match known {
        Known::StringLength => &[0],
        Known::CompareStrings => &[0, 1],
        _ => &[],
    };
    let arguments = call.arguments();
    if arguments.len() == operands.len() && arguments.iter().all(|one| one.ty().is_pointer()) { operands } else { &[] }
}

/// A call of `strlen`, `strcmp` or `strncmp` whose result is used only as far as the C standard fixes it.
pub struct Text {
    /// The call.
    pub call: Value,
    /// One for each text. Their lengths are only [usual ones](Self::USUAL_BYTES), so no check may rest on them.
    pub sides: Vec<Access>,
    /// The most bytes that it reads of each.
    pub limit: Option<Value>,
}

impl Text {
    /// How long a key is taken to be.
    pub const USUAL_BYTES: u64 = 16;

    /// `None` for any other instruction.
    pub fn of(call: Value) -> Option<Self> {
        let (known, unit) = (Known::imported_by(call)?, call.block()?.function().unit());
        let (pointer, word) = (unit.pointer(), unit.int(64));
        let (texts, signature) = match known {
            Known::StringLength => (1, word.function(&[pointer])),
            Known::CompareStrings => (2, unit.int(32).function(&[pointer, pointer])),
            Known::CompareStringsUpTo => (2, unit.int(32).function(&[pointer, pointer, word])),
            _ => return None,
        };
        let tests_sign = |user: Value| user.opcode() == Some(Opcode::LLVMICmp) && user.operand(1).is_zero();
        let is_fit = call.call_type() == signature
            && !call.is_terminator()
            && !call.is_must_tail()
            && call.call_attribute("nobuiltin").is_none()
            && call.call_attribute("memory").is_some()
            && (texts == 1 || call.users().into_iter().all(tests_sign));
        let length = unit.i64(Self::USUAL_BYTES);
        let side = |operand| Access { instruction: call, operand, length, direction: Direction::Read };
        is_fit.then(|| Self {
            call,
            sides: (0..texts).map(side).collect(),
            limit: call.arguments().get(texts).copied(),
        })
    }
}

/// What a call to the C library does to the pthread mutex that is its only argument.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum MutexCall {
    /// `pthread_mutex_lock`.
    Lock,
    /// `pthread_mutex_unlock`.
    Unlock,
}

impl MutexCall {
    /// Which one a call is, if either.
    pub fn of(call: Value) -> Option<Self> {
        let kind = match Known::imported_by(call)? {
            Known::Lock => Self::Lock,
            Known::Unlock => Self::Unlock,
            _ => return None,
        };
        let takes_pointer = matches!(call.arguments()[..], [mutex] if mutex.ty().is_pointer() && may_be_far(mutex));
        (takes_pointer && call.ty().int_bits() == Some(32)).then_some(kind)
    }
}

/// Whether this is a call of the C++ runtime's hash of a range.
pub fn is_hash(call: Value) -> bool {
    call.opcode() == Some(Opcode::LLVMCall)
        && Known::imported_by(call) == Some(Known::Hash)
        && matches!(call.arguments()[..], [_, length, _] if length.ty().int_bits() == Some(64))
}
