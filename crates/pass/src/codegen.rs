//! LLVM's own passes and its code generator.

use std::ffi::{CStr, CString};
use std::ptr::null_mut;
use std::sync::Once;

use llvm_sys::LLVMLinkage;
use llvm_sys::comdat::{LLVMGetComdat, LLVMSetComdat};
use llvm_sys::core::*;
use llvm_sys::debuginfo::LLVMStripModuleDebugInfo;
use llvm_sys::error::{LLVMDisposeErrorMessage, LLVMGetErrorMessage};
use llvm_sys::prelude::*;
use llvm_sys::target::*;
use llvm_sys::target_machine::*;
use llvm_sys::transforms::pass_builder::*;

use crate::module::{LlvmError, Module, take_buffer, take_message};

/// The priority of a constructor that names none.
const DEFAULT_PRIORITY: u64 = 65535;

/// The baseline x86-64 machine. Each function names its own processor and features, and the module's flags say
/// whether it is part of an executable, so the code is what the stock compiler would have chosen.
struct Machine(LLVMTargetMachineRef);

impl Machine {
    fn new(module: &Module, level: LLVMCodeGenOptLevel) -> Result<Self, LlvmError> {
        static TARGET: Once = Once::new();
        // SAFETY: registration takes no arguments, and happens once.
        TARGET.call_once(|| unsafe {
            LLVMInitializeX86TargetInfo();
            LLVMInitializeX86Target();
            LLVMInitializeX86TargetMC();
            LLVMInitializeX86AsmPrinter();
            LLVMInitializeX86AsmParser();
        });
        let triple = c"x86_64-unknown-linux-gnu".as_ptr();
        let (mut target, mut message) = (null_mut(), null_mut());
        // SAFETY: all strings are static, and `target` is used only if the look-up succeeded.
        unsafe {
            if LLVMGetTargetFromTriple(triple, &mut target, &mut message) != 0 {
                return Err(LlvmError { action: "find its x86-64 target", message: take_message(message) });
            }
            Ok(Self(LLVMCreateTargetMachine(
                target,
                triple,
                c"x86-64".as_ptr(),
                c"".as_ptr(),
                level,
                LLVMRelocMode::LLVMRelocPIC,
                module.code_model(),
            )))
        }
    }
}

impl Drop for Machine {
    fn drop(&mut self) {
        // SAFETY: the machine is ours.
        unsafe { LLVMDisposeTargetMachine(self.0) }
    }
}

impl Module {
    /// Runs a pipeline, written as for `opt -passes=`. Loops stay scalar and rolled.
    ///
    /// Passes delete values and blocks: no handle into the module may be kept over this call.
    pub fn run_passes(&self, pipeline: &str) -> Result<(), LlvmError> {
        self.run_pipeline(pipeline, false)
    }

    /// Runs the whole of `-O3`, with unrolling and vectorisation.
    pub fn optimise(&self) -> Result<(), LlvmError> {
        self.optimise_by("default<O3>")
    }

    /// Runs any pipeline, with the unrolling and vectorisation that it has.
    pub fn optimise_by(&self, pipeline: &str) -> Result<(), LlvmError> {
        self.run_pipeline(pipeline, true)
    }

    /// From now on, new values get no names, as in clang.
    pub(crate) fn discard_names(&self) {
        // SAFETY: the context is live.
        unsafe { LLVMContextSetDiscardValueNames(self.context(), 1) };
    }

    fn run_pipeline(&self, pipeline: &str, widen_loops: bool) -> Result<(), LlvmError> {
        let failure = |message| LlvmError { action: "run its passes", message };
        let pipeline = CString::new(pipeline).map_err(|error| failure(error.to_string()))?;
        let machine = Machine::new(self, LLVMCodeGenOptLevel::LLVMCodeGenLevelAggressive)?;
        // SAFETY: the module and the machine are live; the options and the error's message are freed once.
        unsafe {
            let options = LLVMCreatePassBuilderOptions();
            LLVMPassBuilderOptionsSetLoopUnrolling(options, widen_loops.into());
            LLVMPassBuilderOptionsSetLoopInterleaving(options, widen_loops.into());
            LLVMPassBuilderOptionsSetLoopVectorization(options, widen_loops.into());
            LLVMPassBuilderOptionsSetSLPVectorization(options, widen_loops.into());
            let error = LLVMRunPasses(self.raw(), pipeline.as_ptr(), machine.0, options);
            LLVMDisposePassBuilderOptions(options);
            if error.is_null() {
                return Ok(());
            }
            let message = LLVMGetErrorMessage(error);
            let text = CStr::from_ptr(message).to_string_lossy().into_owned();
            LLVMDisposeErrorMessage(message);
            Err(failure(text))
        }
    }

    /// Drops line tables and all other debug information, which the code generator spends much of its time on.
    pub fn strip_debug_information(&self) {
        // SAFETY: the module is live.
        unsafe { LLVMStripModuleDebugInfo(self.raw()) };
    }

    /// What `-mcmodel` asked for.
    fn code_model(&self) -> LLVMCodeModel {
        let key = "Code Model";
        // SAFETY: the module is live. Wrapped as a value, a constant's metadata has that constant as its one operand.
        let model = unsafe {
            let flag = LLVMGetModuleFlag(self.raw(), key.as_ptr().cast(), key.len());
            (!flag.is_null())
                .then(|| LLVMConstIntGetZExtValue(LLVMGetOperand(LLVMMetadataAsValue(self.context(), flag), 0)))
        };
        match model {
            Some(3) => LLVMCodeModel::LLVMCodeModelMedium,
            Some(4) => LLVMCodeModel::LLVMCodeModelLarge,
            _ => LLVMCodeModel::LLVMCodeModelDefault,
        }
    }

    /// Generates a position-independent ELF object.
    pub fn into_object(self) -> Result<Vec<u8>, LlvmError> {
        self.generate(LLVMCodeGenOptLevel::LLVMCodeGenLevelAggressive)
    }

    /// The same in a fraction of the time, with slower code.
    pub fn into_unoptimised_object(self) -> Result<Vec<u8>, LlvmError> {
        self.generate(LLVMCodeGenOptLevel::LLVMCodeGenLevelNone)
    }

    fn generate(self, level: LLVMCodeGenOptLevel) -> Result<Vec<u8>, LlvmError> {
        if self.unit().functions().into_iter().any(|function| function.name().starts_with("llvm.matrix.")) {
            self.run_passes("function(lower-matrix-intrinsics)")?;
        }
        self.restore_linkage();
        self.lower_structors(c"llvm.global_ctors", ".init_array");
        self.lower_structors(c"llvm.global_dtors", ".fini_array");
        let machine = Machine::new(&self, level)?;
        let (mut buffer, mut message) = (null_mut(), null_mut());
        // SAFETY: the module and the machine are live; exactly one of the buffer and the message becomes ours.
        unsafe {
            let kind = LLVMCodeGenFileType::LLVMObjectFile;
            if LLVMTargetMachineEmitToMemoryBuffer(machine.0, self.raw(), kind, &mut message, &mut buffer) != 0 {
                return Err(LlvmError { action: "generate code", message: take_message(message) });
            }
            Ok(take_buffer(buffer))
        }
    }

    /// Moves a list of constructors or destructors to `section`. Left alone, the C API's code generator would put
    /// them in `.ctors` and `.dtors`, which nothing runs any more.
    fn lower_structors(&self, list: &CStr, section: &str) {
        // SAFETY: the verifier holds the list to its shape, an array of (priority, function, key or null).
        unsafe {
            let list = LLVMGetNamedGlobal(self.raw(), list.as_ptr());
            if list.is_null() {
                return;
            }
            let entries = LLVMGetInitializer(list);
            let count = if entries.is_null() { 0 } else { LLVMGetNumOperands(entries).cast_unsigned() };
            for entry in (0..count).map(|index| LLVMGetOperand(entries, index)) {
                let [priority, function, key] = [0, 1, 2].map(|field| LLVMGetAggregateElement(entry, field));
                let key = LLVMIsAGlobalObject(key);
                // An entry keyed on a variable belongs to the module that defines the variable.
                if LLVMIsNull(function) != 0 || (!key.is_null() && is_defined_elsewhere(key)) {
                    continue;
                }
                let name = match LLVMConstIntGetZExtValue(priority) {
                    DEFAULT_PRIORITY => format!("{section}\0"),
                    priority => format!("{section}.{priority}\0"),
                };
                let slot = LLVMAddGlobal(self.raw(), LLVMPointerTypeInContext(self.context(), 0), c"structor".as_ptr());
                LLVMSetInitializer(slot, function);
                LLVMSetLinkage(slot, LLVMLinkage::LLVMPrivateLinkage);
                LLVMSetAlignment(slot, 8);
                LLVMSetSection(slot, name.as_ptr().cast());
                if !key.is_null() {
                    LLVMSetComdat(slot, LLVMGetComdat(key));
                }
            }
            LLVMDeleteGlobal(list);
        }
    }
}

/// # Safety
/// `global` is a live global value.
unsafe fn is_defined_elsewhere(global: LLVMValueRef) -> bool {
    // SAFETY: the caller's promise.
    unsafe { LLVMIsDeclaration(global) != 0 || LLVMGetLinkage(global) == LLVMLinkage::LLVMAvailableExternallyLinkage }
}
