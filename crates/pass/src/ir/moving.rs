//! Makes one function of another: by copying its body, by moving it, or by passing its arguments on.

use super::{Builder, Function, Type, Value, count};
use llvm_sys::{LLVMAttributeFunctionIndex as FUNCTION, LLVMTailCallKind, core::*, debuginfo::*, prelude::*};
use std::collections::HashMap;
use std::ptr::null_mut;

/// Metadata that belongs to one function's debug information.
const DEBUG_KINDS: [&str; 3] = ["dbg", "DIAssignID", "heapallocsite"];

impl Function {
    /// Whether it takes variable arguments.
    pub fn is_variadic(self) -> bool {
        ffi!(LLVMIsFunctionVarArg(self.ty().0)) != 0
    }

    /// A new local function with the same body and source lines, but no named variables. No block may have its address taken.
    pub fn copy(self, suffix: &str) -> Function {
        self.copy_with_more(suffix, &[])
    }

    /// A [copy](Self::copy) that takes `more` parameters after this one's.
    pub fn copy_with_more(self, suffix: &str, more: &[Type]) -> Function {
        let copy = self.add_alike(suffix, more);
        let blocks: HashMap<_, _> = self.blocks().into_iter().map(|block| (block, copy.add_block(""))).collect();
        let mut values: HashMap<_, _> = self.parameters().into_iter().zip(copy.parameters()).collect();
        for block in self.blocks() {
            let builder = Builder::at_end(blocks[&block]);
            values.insert(block.as_value(), builder.block().as_value());
            for original in block.instructions() {
                let own = if original.is_phi() { builder.phi(original.ty()) } else { builder.copy(original) };
                DEBUG_KINDS.into_iter().for_each(|kind| own.remove_metadata(kind));
                values.insert(original, own);
            }
        }
        let copy_of = |value| values.get(&value).copied().unwrap_or(value);
        for (original, own) in self.instructions().into_iter().map(|original| (original, values[&original])) {
            if original.is_phi() {
                original
                    .incoming()
                    .into_iter()
                    .for_each(|(value, from)| own.add_incoming(copy_of(value), blocks[&from]));
            } else {
                original.operands().into_iter().enumerate().for_each(|(at, used)| own.set_operand(at, copy_of(used)));
            }
        }
        copy.take_lines_from(self);
        copy
    }

    /// Moves the body, with its debug information, to a new local function. This one keeps its symbol, and needs a new body.
    pub fn move_body(self, suffix: &str) -> Function {
        let (heir, subprogram) = (self.add_alike(suffix, &[]), ffi!(LLVMGetSubprogram(self.0)));
        ffi!(LLVMSetSubprogram(self.0, null_mut()));
        ffi!(LLVMSetSubprogram(heir.0, subprogram));
        for block in self.blocks() {
            ffi!(LLVMRemoveBasicBlockFromParent(block.0));
            ffi!(LLVMAppendExistingBasicBlock(heir.0, block.0));
        }
        self.parameters().into_iter().zip(heir.parameters()).for_each(|(old, new)| old.replace_uses_with(new));
        heir
    }

    /// Deletes a function that nothing uses. Its handle must not be used again.
    pub fn erase(self) {
        assert!(self.as_value().users().is_empty());
        ffi!(LLVMDeleteFunction(self.0));
    }

    /// Removes an attribute that is a string.
    pub fn remove_string_attribute(self, key: &str) {
        ffi!(LLVMRemoveStringAttributeAtIndex(self.0, FUNCTION, key.as_ptr().cast(), count(key.len())));
    }

    /// Whether it has an attribute that is a string, with or without a value.
    pub fn has_string_attribute(self, key: &str) -> bool {
        !ffi!(LLVMGetStringAttributeAtIndex(self.0, FUNCTION, key.as_ptr().cast(), count(key.len()))).is_null()
    }

    /// Removes all that LLVM is told about it, but for its result and its parameters. The pass's own marks stay.
    pub fn remove_function_attributes(self) {
        for attribute in self.attributes(FUNCTION) {
            if ffi!(LLVMIsStringAttribute(attribute)) != 0 {
                let mut length = 0;
                let key = ffi!(LLVMGetStringAttributeKind(attribute, &mut length));
                if !super::text(key, length as usize).starts_with("farside-") {
                    ffi!(LLVMRemoveStringAttributeAtIndex(self.0, FUNCTION, key, length));
                }
            } else {
                ffi!(LLVMRemoveEnumAttributeAtIndex(self.0, FUNCTION, LLVMGetEnumAttributeKind(attribute)));
            }
        }
    }

    /// Whether its calling convention is `preserve_none`.
    pub fn preserves_no_register(self) -> bool {
        const PRESERVE_NONE: u32 = 21;
        ffi!(LLVMGetFunctionCallConv(self.0)) == PRESERVE_NONE
    }

    /// Whether its caller puts a copy of some record on the stack for it.
    pub fn takes_a_record(self) -> bool {
        self.signature_has("byval")
    }

    /// Whether its result or a parameter has an attribute.
    pub fn signature_has(self, name: &str) -> bool {
        let kind = super::attribute_kind(name);
        (0..=ffi!(LLVMCountParams(self.0)))
            .any(|place| !ffi!(LLVMGetEnumAttributeAtIndex(self.0, place, kind)).is_null())
    }

    /// A local function without a body, which is called and compiled as this one is, but for `more` parameters.
    fn add_alike(self, suffix: &str, more: &[Type]) -> Function {
        let parameters: Vec<_> = self.parameters().into_iter().map(Value::ty).chain(more.iter().copied()).collect();
        let ty =
            if more.is_empty() { self.ty() } else { Type(ffi!(LLVMGetReturnType(self.ty().0))).function(&parameters) };
        let alike = self.unit().add_function(&format!("{}.{suffix}", self.name()), ty);
        alike.make_internal();
        ffi!(LLVMSetFunctionCallConv(alike.0, LLVMGetFunctionCallConv(self.0)));
        for place in (0..=ffi!(LLVMCountParams(self.0))).chain([FUNCTION]) {
            self.attributes(place).into_iter().for_each(|one| ffi!(LLVMAddAttributeAtIndex(alike.0, place, one)));
        }
        if ffi!(LLVMHasPersonalityFn(self.0)) != 0 {
            ffi!(LLVMSetPersonalityFn(alike.0, LLVMGetPersonalityFn(self.0)));
        }
        let section = ffi!(LLVMGetSection(self.0));
        if !section.is_null() {
            ffi!(LLVMSetSection(alike.0, section));
        }
        alike
    }

    pub(super) fn attributes(self, place: u32) -> Vec<LLVMAttributeRef> {
        let mut attributes = vec![null_mut(); ffi!(LLVMGetAttributeCountAtIndex(self.0, place)) as usize];
        ffi!(LLVMGetAttributesAtIndex(self.0, place, attributes.as_mut_ptr()));
        attributes
    }
}

impl Builder {
    /// Calls a function of the same signature as the one that is being built, with that one's arguments. It is never inlined.
    pub fn pass_on(&self, callee: Function) -> Value {
        self.pass_on_with_more(callee, &[])
    }

    /// [Passes the arguments on](Self::pass_on) to a function that takes `more` after them.
    pub fn pass_on_with_more(&self, callee: Function, more: &[Value]) -> Value {
        let caller = self.block().function();
        let call = self.call(callee, &[&caller.parameters(), more].concat());
        for place in 0..=ffi!(LLVMCountParams(caller.0)) {
            caller.attributes(place).into_iter().for_each(|one| ffi!(LLVMAddCallSiteAttribute(call.0, place, one)));
        }
        call.add_call_attribute("noinline");
        call
    }

    /// Ends the block by returning the result of a call, if it has one.
    pub fn return_result(&self, call: Value) {
        self.ret((!call.ty().is_void()).then_some(call));
    }

    /// Ends the block by [passing the arguments on](Self::pass_on) in a jump, which leaves no frame behind.
    pub fn jump_on(&self, callee: Function) {
        let call = self.pass_on(callee);
        ffi!(LLVMSetTailCallKind(call.0, LLVMTailCallKind::LLVMTailCallKindMustTail));
        self.return_result(call);
    }
}
