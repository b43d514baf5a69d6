//! What lets LLVM change the results of floating-point arithmetic.

use super::{Value, text};
use llvm_sys::{
    LLVMFastMathAllowContract, LLVMFastMathAllowReassoc, LLVMFastMathAllowReciprocal, LLVMFastMathApproxFunc,
    LLVMFastMathNoInfs, LLVMFastMathNoNaNs, LLVMFastMathNoSignedZeros,
};
use llvm_sys::{core::*, prelude::LLVMValueRef};

unsafe extern "C" {
    /// `llvm::Instruction::copyFastMathFlags`. The C API's setter can only add flags.
    #[link_name = "_ZN4llvm11Instruction17copyFastMathFlagsENS_13FastMathFlagsE"]
    fn replace_fast_math_flags(instruction: LLVMValueRef, flags: u32);
}

impl Value {
    fn fast_math_flags(self) -> u32 {
        let has_flags = self.is_instruction() && ffi!(LLVMCanValueUseFastMathFlags(self.0)) != 0;
        if has_flags { ffi!(LLVMGetFastMathFlags(self.0)) } else { 0 }
    }

    /// Whether an operation may change places with its neighbours.
    pub fn may_be_reordered(self) -> bool {
        self.fast_math_flags() & LLVMFastMathAllowReassoc != 0
    }

    /// Whether it may be reordered, fused or approximated.
    pub fn may_round_otherwise(self) -> bool {
        let others = LLVMFastMathAllowContract | LLVMFastMathAllowReciprocal | LLVMFastMathApproxFunc;
        self.may_be_reordered() || self.fast_math_flags() & others != 0
    }

    /// Whether it may take its operands to be finite, or zero to have no sign.
    pub fn assumes_ordinary_numbers(self) -> bool {
        self.fast_math_flags() & (LLVMFastMathNoNaNs | LLVMFastMathNoInfs | LLVMFastMathNoSignedZeros) != 0
    }

    /// Makes an instruction keep to IEEE arithmetic.
    pub fn forget_fast_math(self) {
        if self.fast_math_flags() != 0 {
            ffi!(replace_fast_math_flags(self.0, 0));
        }
    }

    /// Whether this is the back edge of a loop with a pragma about vectorisation.
    pub fn asks_to_vectorise(self) -> bool {
        let operands = |node: LLVMValueRef| {
            let is_node = !node.is_null() && ffi!(LLVMIsAMDNode(node)) == node;
            let mut all =
                vec![std::ptr::null_mut(); if is_node { ffi!(LLVMGetMDNodeNumOperands(node)) as usize } else { 0 }];
            if is_node {
                ffi!(LLVMGetMDNodeOperands(node, all.as_mut_ptr()));
            }
            all
        };
        let is_request = |name: &LLVMValueRef| {
            let mut length = 0;
            !name.is_null()
                && text(ffi!(LLVMGetMDString(*name, &mut length)), length as usize).starts_with("llvm.loop.vectorize")
        };
        self.is_terminator()
            && (operands(ffi!(LLVMGetMetadata(self.0, self.metadata_kind("llvm.loop")))).into_iter())
                .any(|hint| operands(hint).first().is_some_and(is_request))
    }
}
