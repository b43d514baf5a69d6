//! What decides whether a function's body may stand in for a call to it.

use super::{Function, Opcode, Type, count, text};
use llvm_sys::{LLVMAttributeFunctionIndex as FUNCTION, LLVMLinkage, core::*};

impl Function {
    /// Whether only this module can name the function.
    pub fn is_local(self) -> bool {
        matches!(ffi!(LLVMGetLinkage(self.0)), LLVMLinkage::LLVMInternalLinkage | LLVMLinkage::LLVMPrivateLinkage)
    }

    /// Whether the body is another module's, brought here only to be inlined.
    pub fn is_imported(self) -> bool {
        ffi!(LLVMGetLinkage(self.0)) == LLVMLinkage::LLVMAvailableExternallyLinkage
    }

    /// Whether the linker may choose a different body in place of this one.
    pub fn is_interposable(self) -> bool {
        matches!(ffi!(LLVMGetLinkage(self.0)), LLVMLinkage::LLVMWeakAnyLinkage | LLVMLinkage::LLVMLinkOnceAnyLinkage)
    }

    /// Whether anything but a direct call in this module may reach the function.
    pub fn may_escape(self) -> bool {
        !self.is_local() || self.has_its_address_taken()
    }

    /// Whether this module does anything with the function but call it.
    pub fn has_its_address_taken(self) -> bool {
        let only_calls =
            |user: &super::Value| user.callee() == Some(self) && !user.arguments().contains(&self.as_value());
        !self.as_value().users().iter().all(only_calls)
    }

    /// The function around each direct call of this one.
    pub fn callers(self) -> impl Iterator<Item = Function> {
        let calls = self.as_value().users().into_iter().filter(move |user| user.callee() == Some(self));
        calls.filter_map(|call| Some(call.block()?.function()))
    }

    /// Whether it is a C++ coroutine that LLVM has yet to split.
    pub fn is_coroutine(self) -> bool {
        self.attribute("presplitcoroutine").is_some()
    }

    /// Whether a definition is well formed.
    pub fn is_valid(self) -> bool {
        use llvm_sys::analysis::{LLVMVerifierFailureAction::LLVMReturnStatusAction, LLVMVerifyFunction};
        ffi!(LLVMVerifyFunction(self.0, LLVMReturnStatusAction)) == 0
    }

    /// Changes the symbol of a local function.
    pub fn rename(self, name: &str) {
        assert!(self.is_local());
        ffi!(LLVMSetValueName2(self.0, name.as_ptr().cast(), name.len()));
    }

    /// The processor and the features that the function is compiled for.
    pub fn target(self) -> [String; 2] {
        ["target-cpu", "target-features"].map(|key| {
            let attribute =
                ffi!(LLVMGetStringAttributeAtIndex(self.0, FUNCTION, key.as_ptr().cast(), count(key.len())));
            if attribute.is_null() {
                return String::new();
            }
            let mut length = 0;
            text(ffi!(LLVMGetStringAttributeValue(attribute, &mut length)), length as usize)
        })
    }

    /// The bytes of a definition's local variables, apart from those whose size is known only at run time.
    pub fn stack_bytes(self) -> u64 {
        let variables =
            self.entry().instructions().into_iter().filter(|value| value.opcode() == Some(Opcode::LLVMAlloca));
        variables.map(|variable| self.unit().stride_bytes(Type(ffi!(LLVMGetAllocatedType(variable.0))))).sum()
    }
}
