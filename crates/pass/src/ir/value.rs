//! Values of every kind. What only instructions have is in `instruction`.

use super::{Block, Function, Opcode, Type, Value, count, list, text};
use llvm_sys::{core::*, prelude::*};
use std::{ffi::CStr, fmt};

impl Value {
    pub(super) fn is(self, test: unsafe extern "C" fn(LLVMValueRef) -> LLVMValueRef) -> bool {
        !ffi!(test(self.0)).is_null()
    }

    /// The value's type.
    pub fn ty(self) -> Type {
        Type(ffi!(LLVMTypeOf(self.0)))
    }

    /// The value's name, which may be empty.
    pub fn name(self) -> String {
        let mut length = 0;
        let data = ffi!(LLVMGetValueName2(self.0, &mut length));
        text(data, length)
    }

    /// Names the value, for readers of the IR.
    pub fn named(self, name: &str) -> Self {
        if !self.is_constant() && !self.ty().is_void() {
            ffi!(LLVMSetValueName2(self.0, name.as_ptr().cast(), name.len()));
        }
        self
    }

    /// The opcode, if this is an instruction.
    pub fn opcode(self) -> Option<Opcode> {
        self.is_instruction().then(|| ffi!(LLVMGetInstructionOpcode(self.0)))
    }

    /// Whether this is an instruction.
    pub fn is_instruction(self) -> bool {
        self.is(LLVMIsAInstruction)
    }

    /// Whether this is a function's parameter.
    pub fn is_argument(self) -> bool {
        self.is(LLVMIsAArgument)
    }

    /// Whether this is a constant. The address of a global is one.
    pub fn is_constant(self) -> bool {
        self.is(LLVMIsAConstant)
    }

    /// Whether this is the address of a global variable, an alias or a function.
    pub fn is_global(self) -> bool {
        self.is(LLVMIsAGlobalValue)
    }

    /// The bytes at this address, if it is that of a constant string which no other module can replace.
    pub fn constant_text(self) -> Option<Vec<u8>> {
        let is_fixed = self.is(LLVMIsAGlobalVariable)
            && ffi!(LLVMIsGlobalConstant(self.0)) != 0
            && ffi!(LLVMGetLinkage(self.0)) == llvm_sys::LLVMLinkage::LLVMPrivateLinkage;
        let array = is_fixed.then(|| Self(ffi!(LLVMGetInitializer(self.0))))?;
        (array.is(LLVMIsAConstantDataArray) && ffi!(LLVMIsConstantString(array.0)) != 0).then(|| {
            let mut length = 0;
            let data = ffi!(LLVMGetAsString(array.0, &mut length));
            ffi!(std::slice::from_raw_parts(data.cast(), length)).to_vec()
        })
    }

    /// Whether this is `undef` or `poison`.
    pub fn is_undefined(self) -> bool {
        self.is(LLVMIsAUndefValue)
    }

    /// Whether this is a constant whose bits are all zero.
    pub fn is_zero(self) -> bool {
        ffi!(LLVMIsNull(self.0)) != 0
    }

    /// Whether this is a piece of inline assembly.
    pub fn is_inline_assembly(self) -> bool {
        self.is(LLVMIsAInlineAsm)
    }

    /// Whether this is an address computation, as an instruction or as a constant.
    pub fn is_gep(self) -> bool {
        self.opcode() == Some(Opcode::LLVMGetElementPtr)
            || self.is(LLVMIsAConstantExpr) && ffi!(LLVMGetConstOpcode(self.0)) == Opcode::LLVMGetElementPtr
    }

    /// The type that an address computation steps over.
    pub fn gep_source_type(self) -> Type {
        assert!(self.is_gep());
        Type(ffi!(LLVMGetGEPSourceElementType(self.0)))
    }

    /// The sign-extended value of an integer constant of up to 64 bits.
    pub fn as_int(self) -> Option<i64> {
        let fits = self.is(LLVMIsAConstantInt) && self.ty().int_bits().is_some_and(|bits| bits <= 64);
        fits.then(|| ffi!(LLVMConstIntGetSExtValue(self.0)))
    }

    /// This value as a function.
    pub fn as_function(self) -> Option<Function> {
        self.is(LLVMIsAFunction).then_some(Function(self.0))
    }

    /// The block that this value is.
    pub fn as_block(self) -> Block {
        assert!(self.is(LLVMIsABasicBlock));
        Block(ffi!(LLVMValueAsBasicBlock(self.0)))
    }

    /// The number of operands; zero for what has none.
    pub fn operand_count(self) -> usize {
        if self.is(LLVMIsAUser) { usize::try_from(ffi!(LLVMGetNumOperands(self.0))).unwrap_or(0) } else { 0 }
    }

    /// One operand.
    pub fn operand(self, index: usize) -> Value {
        assert!(index < self.operand_count());
        Value(ffi!(LLVMGetOperand(self.0, count(index))))
    }

    /// All operands. A terminator's include its successors, and a call's last is its callee.
    pub fn operands(self) -> Vec<Value> {
        (0..self.operand_count()).map(|index| self.operand(index)).collect()
    }

    /// Replaces one operand.
    pub fn set_operand(self, index: usize, operand: Value) {
        assert!(index < self.operand_count());
        ffi!(LLVMSetOperand(self.0, count(index), operand.0));
    }

    /// Everything that uses this value, once for each use.
    pub fn users(self) -> Vec<Value> {
        list(ffi!(LLVMGetFirstUse(self.0)), LLVMGetNextUse).map(|used| Value(ffi!(LLVMGetUser(used)))).collect()
    }

    /// Makes every user use `other` instead.
    pub fn replace_uses_with(self, other: Value) {
        assert_eq!(self.ty(), other.ty());
        ffi!(LLVMReplaceAllUsesWith(self.0, other.0));
    }
}

impl fmt::Debug for Value {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let message = ffi!(LLVMPrintValueToString(self.0));
        let result = out.write_str(ffi!(CStr::from_ptr(message)).to_string_lossy().trim());
        ffi!(LLVMDisposeMessage(message));
        result
    }
}
