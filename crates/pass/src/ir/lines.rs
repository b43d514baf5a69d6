//! Gives a function's copy the source lines of its original.

use super::{Function, Value};
use llvm_sys::{core::*, debuginfo::*, prelude::*};
use std::ptr::{null, null_mut};

impl Function {
    /// Call it while this function has the very instructions of `original`.
    pub(super) fn take_lines_from(self, original: Function) {
        let model = ffi!(LLVMGetSubprogram(original.0));
        if model.is_null() {
            return;
        }
        let (context, own) = (self.as_value().context(), self.add_subprogram_like(model));
        for (old, new) in original.instructions().into_iter().zip(self.instructions()) {
            ffi!(LLVMInstructionSetDebugLoc(new.0, moved(context, LLVMInstructionGetDebugLoc(old.0), own)));
            if new.has_metadata("llvm.loop") {
                // The places where the loop starts and ends lie in the original.
                let is_place = |hint: &Value| {
                    let kind = ffi!(LLVMGetMetadataKind(LLVMValueAsMetadata(hint.0)));
                    matches!(kind, LLVMMetadataKind::LLVMDILocationMetadataKind)
                };
                new.set_loop_hints(new.loop_hints().into_iter().filter(|hint| !is_place(hint)));
            }
        }
    }

    /// No two functions may share one.
    fn add_subprogram_like(self, model: LLVMMetadataRef) -> LLVMMetadataRef {
        /// The operands that are its name, symbol, type and compilation unit.
        const SHARED: std::ops::RangeInclusive<u32> = 2..=5;
        let (file, line) = (ffi!(LLVMDIScopeGetFile(model)), ffi!(LLVMDISubprogramGetLine(model)));
        let builder = ffi!(LLVMCreateDIBuilder(self.unit().0));
        let own = ffi!(LLVMDIBuilderCreateFunction(
            builder,
            file,
            null(),
            0,
            null(),
            0,
            file,
            line,
            null_mut(),
            1,
            1,
            line,
            0,
            1
        ));
        ffi!(LLVMDisposeDIBuilder(builder));
        let [from, to] = [model, own].map(|node| Value(ffi!(LLVMMetadataAsValue(self.as_value().context(), node))));
        for (place, operand) in (0..).zip(from.node_operands()).filter(|(place, _)| SHARED.contains(place)) {
            operand.inspect(|operand| ffi!(LLVMReplaceMDNodeOperandWith(to.0, place, LLVMValueAsMetadata(operand.0))));
        }
        ffi!(LLVMSetSubprogram(self.0, own));
        own
    }
}

/// The same `location`, whose outermost function is now `subprogram`.
fn moved(context: LLVMContextRef, location: LLVMMetadataRef, subprogram: LLVMMetadataRef) -> LLVMMetadataRef {
    if location.is_null() {
        return location;
    }
    let call = moved(context, ffi!(LLVMDILocationGetInlinedAt(location)), subprogram);
    let scope = if call.is_null() { subprogram } else { ffi!(LLVMDILocationGetScope(location)) };
    let (line, column) = (ffi!(LLVMDILocationGetLine(location)), ffi!(LLVMDILocationGetColumn(location)));
    ffi!(LLVMDIBuilderCreateDebugLocation(context, line, column, scope, call))
}
