//! Calls that clean up if their callee throws.

use super::{Block, Builder, Function, Value, count};
use llvm_sys::core::*;
use std::ptr::null_mut;

impl Function {
    /// Lets it have landing pads, unless it has a routine for them already.
    pub fn set_personality(self, routine: Function) {
        if ffi!(LLVMHasPersonalityFn(self.0)) == 0 {
            ffi!(LLVMSetPersonalityFn(self.0, routine.0));
        }
    }
}

impl Value {
    /// Whether a call promises that no earlier pointer reaches the memory that it returns.
    pub fn returns_new_memory(self) -> bool {
        let (kind, place) = (super::attribute_kind("noalias"), llvm_sys::LLVMAttributeReturnIndex);
        !ffi!(LLVMGetCallSiteEnumAttribute(self.0, place, kind)).is_null()
    }
}

impl Builder {
    /// Ends the block with a copy of `call` that goes on at `next`, or at `pad` if it throws, and erases `call`.
    pub fn invoke_in_place_of(&self, call: Value, next: Block, pad: Block) {
        self.locate_at(call);
        let mut raw: Vec<_> = call.arguments().iter().map(|argument| argument.0).collect();
        let (ty, callee, length, name) = (call.call_type().0, call.called_value().0, count(raw.len()), c"".as_ptr());
        let invoke = ffi!(LLVMBuildInvoke2(self.0, ty, callee, raw.as_mut_ptr(), length, next.0, pad.0, name));
        ffi!(LLVMSetInstructionCallConv(invoke, LLVMGetInstructionCallConv(call.0)));
        for place in (0..=length).chain([llvm_sys::LLVMAttributeFunctionIndex]) {
            let mut attributes = vec![null_mut(); ffi!(LLVMGetCallSiteAttributeCount(call.0, place)) as usize];
            ffi!(LLVMGetCallSiteAttributes(call.0, place, attributes.as_mut_ptr()));
            attributes.into_iter().for_each(|one| ffi!(LLVMAddCallSiteAttribute(invoke, place, one)));
        }
        call.replace_uses_with(Value(invoke));
        call.erase();
    }

    /// Fills a block with a landing pad that does `clean_up`, and lets the exception go on.
    pub fn clean_up(&self, clean_up: impl FnOnce()) {
        let unit = self.unit();
        let ty = unit.constant_struct(&[unit.pointer().zero(), unit.i32(0)]).ty();
        let exception = ffi!(LLVMBuildLandingPad(self.0, ty.0, null_mut(), 0, c"".as_ptr()));
        ffi!(LLVMSetCleanup(exception, 1));
        clean_up();
        ffi!(LLVMBuildResume(self.0, exception));
    }
}
