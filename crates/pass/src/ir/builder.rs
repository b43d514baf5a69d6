//! Inserts instructions. Nothing built here carries a flag that could make it poison.

use super::{Block, Function, Opcode, Predicate, Type, Unit, Value, count};
use llvm_sys::{core::*, debuginfo::*, prelude::*};
use std::{ffi::c_char, ptr::null_mut};

const UNNAMED: *const c_char = c"".as_ptr();

/// A place in a function, and the source location that new instructions get.
pub struct Builder(pub(super) LLVMBuilderRef);

impl Builder {
    /// Appends to `block`, with no source location.
    pub fn at_end(block: Block) -> Self {
        let builder = Self(ffi!(LLVMCreateBuilderInContext(block.as_value().context())));
        builder.move_to_end(block);
        builder
    }

    /// Inserts before `instruction`, with its source location.
    pub fn before(instruction: Value) -> Self {
        assert!(instruction.is_instruction());
        if instruction.is_phi() {
            return Self::among_phis(instruction);
        }
        let builder = Self(ffi!(LLVMCreateBuilderInContext(instruction.context())));
        ffi!(LLVMPositionBuilderBefore(builder.0, instruction.0));
        builder.locate_at(instruction);
        builder
    }

    /// Inserts before `instruction` and its debug records, as a phi must not come after any.
    pub fn among_phis(instruction: Value) -> Self {
        let builder = Self(ffi!(LLVMCreateBuilderInContext(instruction.context())));
        ffi!(LLVMPositionBuilderBeforeInstrAndDbgRecords(builder.0, instruction.0));
        builder.locate_at(instruction);
        builder
    }

    /// Inserts after an instruction that is not a terminator, with its source location.
    pub fn after(instruction: Value) -> Self {
        let block = instruction.block().expect("an instruction");
        let next = if instruction.is_phi() { Some(block.first_insertion_point()) } else { instruction.next() };
        let builder = Self::before(next.expect("not a terminator"));
        builder.locate_at(instruction);
        builder
    }

    /// Goes on at the end of `block`, with the same source location.
    pub fn move_to_end(&self, block: Block) {
        ffi!(LLVMPositionBuilderAtEnd(self.0, block.0));
    }

    /// Gives new instructions the source location of `instruction`.
    pub fn locate_at(&self, instruction: Value) {
        ffi!(LLVMSetCurrentDebugLocation2(self.0, LLVMInstructionGetDebugLoc(instruction.0)));
    }

    /// The block that is being added to.
    pub fn block(&self) -> Block {
        Block(ffi!(LLVMGetInsertBlock(self.0)))
    }

    /// The module that is being added to.
    pub fn unit(&self) -> Unit {
        self.block().function().unit()
    }

    /// Moves an instruction here.
    pub fn adopt(&self, instruction: Value) {
        let name = instruction.name();
        self.locate_at(instruction);
        ffi!(LLVMInstructionRemoveFromParent(instruction.0));
        ffi!(LLVMInsertIntoBuilder(self.0, instruction.0));
        instruction.named(&name);
    }

    /// Inserts a copy of an instruction of the same function, with the same operands, metadata and source location.
    pub fn copy(&self, instruction: Value) -> Value {
        self.locate_at(instruction);
        let copy = ffi!(LLVMInstructionClone(instruction.0));
        ffi!(LLVMInsertIntoBuilder(self.0, copy));
        Value(copy).named(&instruction.name())
    }

    /// Inserts a copy of an instruction of any function, with the same operands and no metadata at all.
    pub fn copy_bare(&self, instruction: Value) -> Value {
        let copy = ffi!(LLVMInstructionClone(instruction.0));
        ffi!(LLVMInstructionSetDebugLoc(copy, null_mut()));
        let mut length = 0;
        let entries = ffi!(LLVMInstructionGetAllMetadataOtherThanDebugLoc(copy, &mut length));
        for index in 0..count(length) {
            ffi!(LLVMSetMetadata(copy, LLVMValueMetadataEntriesGetKind(entries, index), null_mut()));
        }
        ffi!(LLVMDisposeValueMetadataEntries(entries));
        ffi!(LLVMInsertIntoBuilder(self.0, copy));
        Value(copy)
    }

    /// Calls a function.
    pub fn call(&self, function: Function, arguments: &[Value]) -> Value {
        let mut raw: Vec<_> = arguments.iter().map(|argument| argument.0).collect();
        let call =
            ffi!(LLVMBuildCall2(self.0, function.ty().0, function.0, raw.as_mut_ptr(), count(raw.len()), UNNAMED));
        ffi!(LLVMSetInstructionCallConv(call, LLVMGetFunctionCallConv(function.0)));
        Value(call)
    }

    /// Runs assembly in AT&T's syntax. If it has no `result`, it is taken to have other effects.
    pub fn assembly(&self, text: &str, constraints: &str, result: Type, operands: &[Value]) -> Value {
        let signature = result.function(&operands.iter().map(|operand| operand.ty()).collect::<Vec<_>>());
        let assembly = ffi!(LLVMGetInlineAsm(
            signature.0,
            text.as_ptr().cast(),
            text.len(),
            constraints.as_ptr().cast(),
            constraints.len(),
            result.is_void().into(),
            0,
            llvm_sys::LLVMInlineAsmDialect::LLVMInlineAsmDialectATT,
            0
        ));
        let mut raw: Vec<_> = operands.iter().map(|operand| operand.0).collect();
        Value(ffi!(LLVMBuildCall2(self.0, signature.0, assembly, raw.as_mut_ptr(), count(raw.len()), UNNAMED)))
    }

    /// A floating-point number with its sign bit flipped, even if it is a NaN.
    pub fn negate(&self, number: Value) -> Value {
        Value(ffi!(LLVMBuildFNeg(self.0, number.0, UNNAMED)))
    }

    /// Reserves stack space.
    pub fn alloca(&self, ty: Type) -> Value {
        Value(ffi!(LLVMBuildAlloca(self.0, ty.0, UNNAMED)))
    }

    /// Loads a naturally aligned value.
    pub fn load(&self, ty: Type, address: Value) -> Value {
        Value(ffi!(LLVMBuildLoad2(self.0, ty.0, address.0, UNNAMED)))
    }

    /// Stores a naturally aligned value.
    pub fn store(&self, value: Value, address: Value) -> Value {
        Value(ffi!(LLVMBuildStore(self.0, value.0, address.0)))
    }

    /// `address` plus a number of bytes.
    pub fn offset(&self, address: Value, mut bytes: Value) -> Value {
        if bytes.is_zero() {
            return address;
        }
        Value(ffi!(LLVMBuildGEP2(self.0, self.unit().int(8).0, address.0, &mut bytes.0, 1, UNNAMED)))
    }

    /// An address computation over `source`.
    pub fn gep(&self, source: Type, address: Value, indices: &[Value]) -> Value {
        let mut raw: Vec<_> = indices.iter().map(|index| index.0).collect();
        Value(ffi!(LLVMBuildGEP2(self.0, source.0, address.0, raw.as_mut_ptr(), count(raw.len()), UNNAMED)))
    }

    /// Arithmetic or logic on two values.
    pub fn binary(&self, opcode: Opcode, left: Value, right: Value) -> Value {
        Value(ffi!(LLVMBuildBinOp(self.0, opcode, left.0, right.0, UNNAMED)))
    }

    /// A conversion.
    pub fn cast(&self, opcode: Opcode, value: Value, to: Type) -> Value {
        Value(ffi!(LLVMBuildCast(self.0, opcode, value.0, to.0, UNNAMED)))
    }

    /// Truncates or extends an integer.
    pub fn resize(&self, value: Value, to: Type, signed: bool) -> Value {
        Value(ffi!(LLVMBuildIntCast2(self.0, value.0, to.0, signed.into(), UNNAMED)))
    }

    /// A pointer or an unsigned integer, as 64 bits.
    pub fn to_i64(&self, value: Value) -> Value {
        let word = self.unit().int(64);
        if value.ty().is_pointer() {
            self.cast(Opcode::LLVMPtrToInt, value, word)
        } else {
            self.resize(value, word, false)
        }
    }

    /// Compares integers or pointers.
    pub fn compare(&self, predicate: Predicate, left: Value, right: Value) -> Value {
        Value(ffi!(LLVMBuildICmp(self.0, predicate, left.0, right.0, UNNAMED)))
    }

    /// The same for floating-point numbers.
    pub fn compare_floats(&self, predicate: llvm_sys::LLVMRealPredicate, left: Value, right: Value) -> Value {
        Value(ffi!(LLVMBuildFCmp(self.0, predicate, left.0, right.0, UNNAMED)))
    }

    /// One of two values.
    pub fn select(&self, condition: Value, yes: Value, no: Value) -> Value {
        Value(ffi!(LLVMBuildSelect(self.0, condition.0, yes.0, no.0, UNNAMED)))
    }

    /// The value, or an arbitrary fixed one if it is poison or undefined.
    pub fn freeze(&self, value: Value) -> Value {
        Value(ffi!(LLVMBuildFreeze(self.0, value.0, UNNAMED)))
    }

    /// One member of an aggregate.
    pub fn extract(&self, aggregate: Value, member: u32) -> Value {
        Value(ffi!(LLVMBuildExtractValue(self.0, aggregate.0, member, UNNAMED)))
    }

    /// The aggregate with one member replaced.
    pub fn insert(&self, aggregate: Value, member: u32, value: Value) -> Value {
        Value(ffi!(LLVMBuildInsertValue(self.0, aggregate.0, value.0, member, UNNAMED)))
    }

    /// One lane of a vector.
    pub fn lane(&self, vector: Value, lane: u32) -> Value {
        Value(ffi!(LLVMBuildExtractElement(self.0, vector.0, self.unit().i32(lane).0, UNNAMED)))
    }

    /// The vector with one lane replaced.
    pub fn with_lane(&self, vector: Value, lane: u32, value: Value) -> Value {
        Value(ffi!(LLVMBuildInsertElement(self.0, vector.0, value.0, self.unit().i32(lane).0, UNNAMED)))
    }

    /// A vector of the chosen `lanes`, which count on from those of `first` to those of `second`. One that is not chosen is undefined.
    pub fn shuffle(&self, first: Value, second: Value, lanes: &[Option<u32>]) -> Value {
        let unit = self.unit();
        let index =
            |lane: &Option<u32>| lane.map_or_else(|| ffi!(LLVMGetPoison(unit.int(32).0)), |lane| unit.i32(lane).0);
        let mut indices: Vec<_> = lanes.iter().map(index).collect();
        let mask = ffi!(LLVMConstVector(indices.as_mut_ptr(), count(indices.len())));
        Value(ffi!(LLVMBuildShuffleVector(self.0, first.0, second.0, mask, UNNAMED)))
    }

    /// A phi with no edges yet.
    pub fn phi(&self, ty: Type) -> Value {
        Value(ffi!(LLVMBuildPhi(self.0, ty.0, UNNAMED)))
    }

    /// Ends the block with a jump.
    pub fn jump(&self, target: Block) -> Value {
        Value(ffi!(LLVMBuildBr(self.0, target.0)))
    }

    /// Ends the block with a two-way branch.
    pub fn branch(&self, condition: Value, yes: Block, no: Block) -> Value {
        Value(ffi!(LLVMBuildCondBr(self.0, condition.0, yes.0, no.0)))
    }

    /// Ends a block whose end is never reached.
    pub fn unreachable(&self) {
        ffi!(LLVMBuildUnreachable(self.0));
    }

    /// Ends the block with a return.
    pub fn ret(&self, value: Option<Value>) -> Value {
        Value(value.map_or_else(|| ffi!(LLVMBuildRetVoid(self.0)), |value| ffi!(LLVMBuildRet(self.0, value.0))))
    }
}

impl Drop for Builder {
    fn drop(&mut self) {
        ffi!(LLVMDisposeBuilder(self.0));
    }
}
