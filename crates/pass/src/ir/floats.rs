//! What lets LLVM change the results of floating-point arithmetic.

use super::{Function, Value, text};
use llvm_sys::{
    LLVMFastMathAllowContract, LLVMFastMathAllowReassoc, LLVMFastMathAllowReciprocal, LLVMFastMathApproxFunc,
};
use llvm_sys::{core::*, debuginfo::*};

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
        let mut name = ffi!(LLVMMDStringInContext2(context, hint.as_ptr().cast(), hint.len()));
        self.set_loop_hints([Value(ffi!(LLVMMetadataAsValue(context, LLVMMDNodeInContext2(context, &mut name, 1))))]);
    }

    /// The hints for the loop whose back edge this is.
    pub(super) fn loop_hints(self) -> Vec<Value> {
        let all = ffi!(LLVMGetMetadata(self.0, self.metadata_kind("llvm.loop")));
        if all.is_null() { Vec::new() } else { Value(all).node_operands().into_iter().skip(1).flatten().collect() }
    }

    pub(super) fn set_loop_hints(self, hints: impl IntoIterator<Item = Value>) {
        // A loop's hints begin with a reference to themselves.
        let itself = ffi!(LLVMTemporaryMDNode(self.context(), std::ptr::null_mut(), 0));
        let mut parts = vec![itself];
        parts.extend(hints.into_iter().map(|hint| ffi!(LLVMValueAsMetadata(hint.0))));
        let all = ffi!(LLVMMDNodeInContext2(self.context(), parts.as_mut_ptr(), parts.len()));
        ffi!(LLVMSetMetadata(self.0, self.metadata_kind("llvm.loop"), LLVMMetadataAsValue(self.context(), all)));
        ffi!(LLVMMetadataReplaceAllUsesWith(itself, all));
    }

    /// Its operands, if it is a node of metadata.
    pub(super) fn node_operands(self) -> Vec<Option<Value>> {
        if ffi!(LLVMIsAMDNode(self.0)).is_null() {
            return Vec::new();
        }
        let mut all = vec![std::ptr::null_mut(); ffi!(LLVMGetMDNodeNumOperands(self.0)) as usize];
        ffi!(LLVMGetMDNodeOperands(self.0, all.as_mut_ptr()));
        all.into_iter().map(|operand| (!operand.is_null()).then_some(Value(operand))).collect()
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
        let is_request = |name: Value| {
            let mut length = 0;
            text(ffi!(LLVMGetMDString(name.0, &mut length)), length as usize).starts_with("llvm.loop.vectorize")
        };
        self.is_terminator()
            && self.loop_hints().into_iter().filter_map(|hint| *hint.node_operands().first()?).any(is_request)
    }
}
