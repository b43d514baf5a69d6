//! A view of one module: its functions, globals, types and data layout.

use super::{Function, Type, Unit, Value, c_string, count, list};
use llvm_sys::{LLVMLinkage, core::*, prelude::*, target::*};
use llvm_sys::{ir_reader::LLVMParseIRInContext2, linker::LLVMLinkModules2};
use std::{ffi::CStr, ptr::null_mut};

impl Unit {
    /// # Safety
    /// `module` is live and used by this thread alone. Neither the result nor any handle obtained through it is used
    /// after the module is disposed of. No handle to a part of the module is used after an LLVM pass has run over it.
    pub unsafe fn from_raw(module: LLVMModuleRef) -> Self {
        Self(module)
    }

    fn context(self) -> LLVMContextRef {
        ffi!(LLVMGetModuleContext(self.0))
    }

    /// Adds the functions of a piece of textual IR, as internal ones.
    ///
    /// # Panics
    /// If the text is not valid, or clashes with the module: it is meant to be part of this crate.
    pub fn link_text(self, source: &str) {
        let buffer =
            ffi!(LLVMCreateMemoryBufferWithMemoryRangeCopy(source.as_ptr().cast(), source.len(), c"".as_ptr()));
        let (mut raw, mut message) = (null_mut(), null_mut());
        let failed = ffi!(LLVMParseIRInContext2(self.context(), buffer, &mut raw, &mut message)) != 0;
        ffi!(LLVMDisposeMemoryBuffer(buffer));
        assert!(!failed, "{:?}", ffi!(CStr::from_ptr(message)));
        ffi!(LLVMSetDataLayout(raw, LLVMGetDataLayoutStr(self.0)));
        ffi!(LLVMSetTarget(raw, LLVMGetTarget(self.0)));
        let mut names = Vec::new();
        for function in Self(raw).definitions() {
            // The linker leaves out whatever is discardable and not yet used.
            ffi!(LLVMSetLinkage(function.0, LLVMLinkage::LLVMExternalLinkage));
            names.push(function.name());
        }
        assert_eq!(ffi!(LLVMLinkModules2(self.0, raw)), 0);
        names.iter().filter_map(|name| self.function(name)).for_each(Function::make_internal);
    }

    /// Every function, declared or defined.
    pub fn functions(self) -> Vec<Function> {
        list(ffi!(LLVMGetFirstFunction(self.0)), LLVMGetNextFunction).map(Function).collect()
    }

    /// The functions that have a body.
    pub fn definitions(self) -> Vec<Function> {
        self.functions().into_iter().filter(|function| function.is_defined()).collect()
    }

    /// The functions that the loader calls to choose the bodies of indirect functions.
    pub fn resolvers(self) -> Vec<Function> {
        let indirect = list(ffi!(LLVMGetFirstGlobalIFunc(self.0)), LLVMGetNextGlobalIFunc);
        indirect.filter_map(|function| Value(ffi!(LLVMGetGlobalIFuncResolver(function))).as_function()).collect()
    }

    /// The function of this name.
    pub fn function(self, name: &str) -> Option<Function> {
        let function = ffi!(LLVMGetNamedFunctionWithLength(self.0, name.as_ptr().cast(), name.len()));
        (!function.is_null()).then_some(Function(function))
    }

    /// Adds a function without a body. If the name is taken, it gets a suffix.
    pub fn add_function(self, name: &str, signature: Type) -> Function {
        Function(ffi!(LLVMAddFunction(self.0, c_string(name).as_ptr(), signature.0)))
    }

    /// The function of this name, declared as `nounwind nonlazybind` if the module has none.
    pub fn declare(self, name: &str, signature: Type) -> Function {
        self.function(name).unwrap_or_else(|| {
            let function = self.add_function(name, signature);
            function.add_attribute("nounwind");
            // Binding at the first call takes kilobytes of stack, which a signal handler may not have.
            function.add_attribute("nonlazybind");
            function
        })
    }

    /// Adds a variable that only this module sees, and returns its address.
    pub fn add_variable(self, name: &str, initial: Value) -> Value {
        let global = ffi!(LLVMAddGlobal(self.0, initial.ty().0, c_string(name).as_ptr()));
        ffi!(LLVMSetInitializer(global, initial.0));
        ffi!(LLVMSetLinkage(global, LLVMLinkage::LLVMInternalLinkage));
        Value(global)
    }

    /// Adds a constant that only this module sees, and returns its address.
    pub fn add_constant(self, name: &str, value: Value) -> Value {
        let global = self.add_variable(name, value);
        ffi!(LLVMSetGlobalConstant(global.0, 1));
        global
    }

    /// Adds a variable that the optimiser keeps although nothing refers to it, and about whose value it assumes nothing.
    pub fn add_opaque_variable(self, name: &str, initial: Value) -> Value {
        let global = self.add_variable(name, initial);
        ffi!(LLVMSetLinkage(global.0, LLVMLinkage::LLVMWeakAnyLinkage));
        ffi!(LLVMSetVisibility(global.0, llvm_sys::LLVMVisibility::LLVMHiddenVisibility));
        global
    }

    /// Has a function run before `main`, and before the program's own constructors.
    pub fn run_at_start(self, function: Function) {
        let slot = self.add_opaque_variable("farside.constructor", function.as_value());
        ffi!(LLVMSetSection(slot.0, c".init_array.100".as_ptr()));
    }

    /// Has one function run when the module is loaded, and another when it is unloaded or the program ends.
    pub fn run_at_load_and_unload(self, load: Function, unload: Function) {
        for (function, section) in [(load, c".init_array.100"), (unload, c".fini_array.100")] {
            let slot = self.add_opaque_variable(&format!("{}.hook", function.name()), function.as_value()).aligned(8);
            ffi!(LLVMSetSection(slot.0, section.as_ptr()));
        }
    }

    /// The integer type of this width.
    pub fn int(self, bits: u32) -> Type {
        Type(ffi!(LLVMIntTypeInContext(self.context(), bits)))
    }

    /// The pointer type.
    pub fn pointer(self) -> Type {
        Type(ffi!(LLVMPointerTypeInContext(self.context(), 0)))
    }

    /// `void`.
    pub fn void(self) -> Type {
        Type(ffi!(LLVMVoidTypeInContext(self.context())))
    }

    /// A 32-bit constant.
    pub fn i32(self, value: u32) -> Value {
        self.int(32).constant(value.into())
    }

    /// A 64-bit constant.
    pub fn i64(self, value: u64) -> Value {
        self.int(64).constant(value)
    }

    /// A `float` constant.
    pub fn f32(self, value: f32) -> Value {
        Value(ffi!(LLVMConstReal(LLVMFloatTypeInContext(self.context()), value.into())))
    }

    /// A constant structure, laid out as C would.
    pub fn constant_struct(self, members: &[Value]) -> Value {
        let mut raw: Vec<_> = members.iter().map(|member| member.0).collect();
        Value(ffi!(LLVMConstStructInContext(self.context(), raw.as_mut_ptr(), count(raw.len()), 0)))
    }

    /// A constant array of these bytes and a final zero.
    pub fn constant_string(self, bytes: &[u8]) -> Value {
        Value(ffi!(LLVMConstStringInContext2(self.context(), bytes.as_ptr().cast(), bytes.len(), 0)))
    }

    /// The bytes that a load or a store of this type touches.
    pub fn store_bytes(self, ty: Type) -> u64 {
        assert!(ty.is_sized());
        ffi!(LLVMStoreSizeOfType(LLVMGetModuleDataLayout(self.0), ty.0))
    }

    /// The distance between neighbours in an array of this type.
    pub fn stride_bytes(self, ty: Type) -> u64 {
        assert!(ty.is_sized());
        ffi!(LLVMABISizeOfType(LLVMGetModuleDataLayout(self.0), ty.0))
    }

    /// Where a structure's member starts.
    pub fn member_offset(self, ty: Type, index: u32) -> u64 {
        assert!(ty.is_struct());
        ffi!(LLVMOffsetOfElement(LLVMGetModuleDataLayout(self.0), ty.0, index))
    }
}
