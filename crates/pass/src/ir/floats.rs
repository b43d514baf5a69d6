//! What lets LLVM change the results of floating-point arithmetic.

use super::{Function, Value, text};
use llvm_sys::{
    LLVMFastMathAllowContract, LLVMFastMathAllowReassoc, LLVMFastMathAllowReciprocal, LLVMFastMathApproxFunc,
};
use llvm_sys::{core::*, debuginfo::*, prelude::LLVMValueRef};

impl Function {
    /// Declares an intrinsic of floating-point arithmetic for so many lanes; one lane is the plain number. None for other functions.
    pub fn vector_form(self, lanes: u32) -> Option<Function> {
        let parameters = self.is_intrinsic().then(|| self.parameters())?;
        let (first, last) = (parameters.first()?.ty(), parameters.last()?.ty());
        let number = first.element().unwrap_or(first);
        let mut types = vec![if lanes == 1 { number } else { number.vector(lanes) }.0];
        // The exponent of `powi` is in its name too.
        types.extend(last.int_bits().map(|_| last.0));
        let id = ffi!(LLVMGetIntrinsicID(self.0));
        Some(Function(ffi!(LLVMGetIntrinsicDeclaration(self.unit().0, id, types.as_mut_ptr(), types.len()))))
    }
}

impl Value {
    /// Forbids LLVM to unroll the loop whose back edge this is, unless the edge has hints already.
    pub fn forbid_unrolling(self) {
        if self.has_metadata("llvm.loop") {
            return;
        }
        let (context, hint) = (self.context(), "llvm.loop.unroll.disable");
        let node = |parts: &mut [_]| ffi!(LLVMMDNodeInContext2(context, parts.as_mut_ptr(), parts.len()));
        // A loop's hints begin with a reference to themselves.
        let itself = ffi!(LLVMTemporaryMDNode(context, std::ptr::null_mut(), 0));
        let hints =
            node(&mut [itself, node(&mut [ffi!(LLVMMDStringInContext2(context, hint.as_ptr().cast(), hint.len()))])]);
        ffi!(LLVMSetMetadata(self.0, self.metadata_kind("llvm.loop"), LLVMMetadataAsValue(context, hints)));
        ffi!(LLVMMetadataReplaceAllUsesWith(itself, hints));
    }

    /// Whether an operation may be reordered, fused or approximated.
    pub fn may_round_otherwise(self) -> bool {
        let licences =
            LLVMFastMathAllowReassoc | LLVMFastMathAllowContract | LLVMFastMathAllowReciprocal | LLVMFastMathApproxFunc;
        self.is_instruction()
            && ffi!(LLVMCanValueUseFastMathFlags(self.0)) != 0
            && ffi!(LLVMGetFastMathFlags(self.0)) & licences != 0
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
