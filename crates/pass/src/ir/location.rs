//! Source locations, from debug information.

use super::{Value, list, text};
use llvm_sys::{debuginfo::*, prelude::*};

/// One step of an instruction's inlining chain.
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct SourceFrame {
    /// The directory that the compiler ran in.
    pub directory: String,
    /// The file, as the compiler was given it: absolute, or relative to `directory`.
    pub file: String,
    /// The line, or zero if the compiler merged several.
    pub line: u32,
    /// The column, or zero.
    pub column: u32,
}

impl Value {
    /// Where an instruction came from, and then each place that it was inlined at. Empty without debug information.
    pub fn source_frames(self) -> Vec<SourceFrame> {
        assert!(self.is_instruction());
        list(ffi!(LLVMInstructionGetDebugLoc(self.0)), LLVMDILocationGetInlinedAt).map(frame).collect()
    }
}

fn frame(location: LLVMMetadataRef) -> SourceFrame {
    let file = ffi!(LLVMDIScopeGetFile(LLVMDILocationGetScope(location)));
    let part = |get: unsafe extern "C" fn(LLVMMetadataRef, *mut u32) -> *const std::ffi::c_char| {
        if file.is_null() {
            return String::new();
        }
        let mut length = 0;
        let data = ffi!(get(file, &mut length));
        text(data, length as usize)
    };
    SourceFrame {
        directory: part(LLVMDIFileGetDirectory),
        file: part(LLVMDIFileGetFilename),
        line: ffi!(LLVMDILocationGetLine(location)),
        column: ffi!(LLVMDILocationGetColumn(location)),
    }
}
