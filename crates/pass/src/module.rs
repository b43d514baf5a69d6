//! An LLVM module that owns its context, so that modules can be worked on in parallel.

use std::collections::HashSet;
use std::ffi::{CStr, c_char, c_void};
use std::ptr::null_mut;

use llvm_sys::analysis::{LLVMVerifierFailureAction, LLVMVerifyModule};
use llvm_sys::bit_writer::LLVMWriteBitcodeToMemoryBuffer;
use llvm_sys::core::*;
use llvm_sys::ir_reader::LLVMParseIRInContext2;
use llvm_sys::linker::LLVMLinkModules2;
use llvm_sys::prelude::*;

use farside_plan::{Code, FunctionId};

use crate::analysis::fingerprint::fingerprint;
use crate::ir::{Function, Unit, Value};

/// What LLVM refused to do, in its own words.
#[derive(Debug, thiserror::Error)]
#[error("LLVM could not {action}: {message}")]
pub struct LlvmError {
    pub(crate) action: &'static str,
    pub(crate) message: String,
}

/// One unit of compilation.
pub struct Module {
    context: LLVMContextRef,
    raw: LLVMModuleRef,
}

// SAFETY: the module is the only user of its context, so both move between threads together.
unsafe impl Send for Module {}

impl Module {
    /// The symbols that it defines or declares.
    pub fn symbol_names(&self) -> Vec<String> {
        self.unit().symbols().into_iter().map(|symbol| symbol.name()).collect()
    }

    /// Those that its object will hold.
    pub fn defined_names(&self) -> Vec<String> {
        self.unit().symbols().into_iter().filter(|symbol| symbol.is_emitted()).map(|symbol| symbol.name()).collect()
    }

    /// Makes those local for which `is_private` holds, unless its assembly names them.
    pub fn internalise(&self, is_private: impl Fn(&str) -> bool) {
        let assembly = self.unit().assembly();
        for symbol in self.unit().symbols().into_iter().filter(|one| one.is_emitted() && !one.is_local()) {
            if is_private(&symbol.name()) && !assembly.contains(&symbol.name()) {
                symbol.set_linkage(llvm_sys::LLVMLinkage::LLVMInternalLinkage);
            }
        }
    }

    /// Merges another module into this one.
    pub fn link(&self, bitcode: &[u8]) -> Result<(), LlvmError> {
        // SAFETY: the context is live, and the linker disposes of the other module.
        let failed = unsafe { LLVMLinkModules2(self.raw, parse_in(self.context, bitcode)?) != 0 };
        if failed { Err(LlvmError { action: "merge modules", message: String::new() }) } else { Ok(()) }
    }

    /// Whether it has constructors or destructors.
    pub fn has_structors(&self) -> bool {
        self.unit().symbols().into_iter().any(|symbol| symbol.lists_structors())
    }

    /// Reads bitcode or textual IR.
    pub fn parse(bytes: &[u8]) -> Result<Self, LlvmError> {
        // SAFETY: the context is disposed of exactly once.
        unsafe {
            let context = LLVMContextCreate();
            let raw = parse_in(context, bytes).inspect_err(|_| LLVMContextDispose(context))?;
            LLVMContextSetDiagnosticHandler(context, Some(report_errors), null_mut());
            Ok(Self { context, raw })
        }
    }

    /// The module as bitcode.
    pub fn to_bitcode(&self) -> Vec<u8> {
        // SAFETY: the module is live, and the buffer is ours.
        unsafe { take_buffer(LLVMWriteBitcodeToMemoryBuffer(self.raw)) }
    }

    /// The module as textual IR.
    pub fn to_text(&self) -> String {
        // SAFETY: the module is live, and the message is ours.
        unsafe { take_message(LLVMPrintModuleToString(self.raw)) }
    }

    /// Whether its assembly outside functions does no more than name symbols.
    pub fn assembly_only_declares(&self) -> bool {
        self.unit().assembly_only_declares()
    }

    /// Whether any of its assembly has the assembler read a file.
    pub fn assembly_reads_files(&self) -> bool {
        self.unit().assembly_reads_files()
    }

    /// Whether it has checks of virtual or indirect calls, which only a link with LTO can turn into code.
    pub fn checks_types(&self) -> bool {
        let is_hint = |user: Value| user.callee().is_some_and(|callee| callee.name() == "llvm.assume");
        let intrinsics = self.unit().functions().into_iter().filter(|one| one.name().starts_with("llvm.type."));
        !intrinsics.flat_map(|one| one.as_value().users()).flat_map(Value::users).all(is_hint)
    }

    /// The words of its assembly, any of which may name a symbol.
    pub fn assembly_words(&self) -> HashSet<String> {
        let is_gap = |letter: char| !letter.is_alphanumeric() && !"_.$".contains(letter);
        // A `$` may be part of a name, or mark an operand; and inside a function it is doubled.
        let readings = |text: String| [text.replace("$$", "$"), text.replace('$', " ")];
        self.unit()
            .all_assembly()
            .flat_map(readings)
            .flat_map(|text| Vec::from_iter(text.split(is_gap).map(str::to_owned)))
            .collect()
    }

    /// Checks that the module is well formed.
    pub fn verify(&self) -> Result<(), LlvmError> {
        let mut message = null_mut();
        // SAFETY: the module is live, and the verifier always leaves a message that is ours.
        let (failed, message) = unsafe {
            let failed = LLVMVerifyModule(self.raw, LLVMVerifierFailureAction::LLVMReturnStatusAction, &mut message);
            (failed != 0, take_message(message))
        };
        if failed { Err(LlvmError { action: "verify a module", message }) } else { Ok(()) }
    }

    /// A view for analysing and editing. Handles taken from it must not be kept over a pass, nor outlive `self`.
    pub(crate) fn unit(&self) -> Unit {
        // SAFETY: the module is live and not shared between threads; the callers, all in this crate, keep to the rest.
        unsafe { Unit::from_raw(self.raw) }
    }

    /// The symbols of the functions that the module defines, apart from those that it has imported.
    pub fn function_names(&self) -> Vec<String> {
        self.unit().definitions().into_iter().filter(|one| !one.is_imported()).map(Function::name).collect()
    }

    /// The names in plans of all functions whose bodies it holds, imported or not.
    pub fn function_ids(&self) -> HashSet<FunctionId> {
        self.unit().definitions().into_iter().map(|function| FunctionId::new(&function.name())).collect()
    }

    /// The symbol and the fingerprint of each function that the module defines, and whether it is local.
    pub fn code(&self) -> Vec<(Code, bool)> {
        let code = |one: Function| (Code { symbol: one.name(), fingerprint: fingerprint(one) }, one.is_local());
        self.unit().definitions().into_iter().map(code).collect()
    }

    /// Runs `work`, which must run no pass, while each function for which `new_name` has another name goes by that.
    pub fn with_names<T>(&self, new_name: impl Fn(&str) -> Option<String>, work: impl FnOnce() -> T) -> T {
        let names = self.unit().functions().into_iter().map(|function| (function.symbol(), function.name()));
        let renamed: Vec<_> = names.filter_map(|(symbol, old)| Some((symbol, new_name(&old)?, old))).collect();
        renamed.iter().for_each(|(symbol, new, _)| symbol.rename(new));
        let result = work();
        renamed.iter().for_each(|(symbol, _, old)| symbol.rename(old));
        result
    }

    /// Renames each local function for which `new_name` has another.
    pub fn rename_local_functions(&self, new_name: impl Fn(&str) -> Option<String>) {
        for function in self.unit().definitions().into_iter().filter(|function| function.is_local()) {
            if let Some(name) = new_name(&function.name()) {
                function.rename(&name);
            }
        }
    }

    /// Valid for as long as `self`.
    pub(crate) fn raw(&self) -> LLVMModuleRef {
        self.raw
    }

    /// Valid for as long as `self`.
    pub(crate) fn context(&self) -> LLVMContextRef {
        self.context
    }
}

impl Drop for Module {
    fn drop(&mut self) {
        // SAFETY: both are ours, and the module goes before its context.
        unsafe {
            LLVMDisposeModule(self.raw);
            LLVMContextDispose(self.context);
        }
    }
}

/// # Safety
/// `context` is live.
unsafe fn parse_in(context: LLVMContextRef, bytes: &[u8]) -> Result<LLVMModuleRef, LlvmError> {
    // SAFETY: the buffer is a copy, which the parser only borrows; the message is ours.
    unsafe {
        let buffer = LLVMCreateMemoryBufferWithMemoryRangeCopy(bytes.as_ptr().cast(), bytes.len(), c"".as_ptr());
        let (mut raw, mut message) = (null_mut(), null_mut());
        let failed = LLVMParseIRInContext2(context, buffer, &mut raw, &mut message) != 0;
        LLVMDisposeMemoryBuffer(buffer);
        if failed { Err(LlvmError { action: "read a module", message: take_message(message) }) } else { Ok(raw) }
    }
}

/// Ends the process on an error, as LLVM itself would. Its warnings are about code that the user did not write, such as a
/// rewritten loop that can no longer be vectorised as its pragma asks.
extern "C" fn report_errors(diagnostic: LLVMDiagnosticInfoRef, _: *mut c_void) {
    // SAFETY: LLVM passes a live diagnostic, and its description is ours.
    unsafe {
        if LLVMGetDiagInfoSeverity(diagnostic) == llvm_sys::LLVMDiagnosticSeverity::LLVMDSError {
            eprintln!("error: {}", take_message(LLVMGetDiagInfoDescription(diagnostic)));
            std::process::exit(1);
        }
    }
}

/// Copies and frees a string that LLVM allocated.
///
/// # Safety
/// `message` is null, or the caller's to pass to `LLVMDisposeMessage`.
pub(crate) unsafe fn take_message(message: *mut c_char) -> String {
    if message.is_null() {
        return String::new();
    }
    // SAFETY: the caller's promise.
    unsafe {
        let text = CStr::from_ptr(message).to_string_lossy().into_owned();
        LLVMDisposeMessage(message);
        text
    }
}

/// Copies and frees a buffer that LLVM allocated.
///
/// # Safety
/// `buffer` is the caller's to dispose of.
pub(crate) unsafe fn take_buffer(buffer: LLVMMemoryBufferRef) -> Vec<u8> {
    // SAFETY: the caller's promise.
    unsafe {
        let bytes = std::slice::from_raw_parts(LLVMGetBufferStart(buffer).cast(), LLVMGetBufferSize(buffer)).to_vec();
        LLVMDisposeMemoryBuffer(buffer);
        bytes
    }
}
