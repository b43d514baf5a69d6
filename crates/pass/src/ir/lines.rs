//! Gives instructions source lines: a function's copy those of its original, or each instruction one of its own.

use super::{Function, Unit, Value};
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

impl Unit {
    /// Gives the module's `instructions`, which must be all, the lines 1, 2, 3 and so on. The module must have no debug information.
    pub fn number_lines(self, instructions: &[Value]) {
        const VERSION_KEY: &str = "Debug Info Version";
        let (context, builder) = (ffi!(LLVMGetModuleContext(self.0)), ffi!(LLVMCreateDIBuilder(self.0)));
        if ffi!(LLVMGetModuleFlag(self.0, VERSION_KEY.as_ptr().cast(), VERSION_KEY.len())).is_null() {
            let version = ffi!(LLVMValueAsMetadata(self.i32(LLVMDebugMetadataVersion()).0));
            let behaviour = llvm_sys::LLVMModuleFlagBehavior::LLVMModuleFlagBehaviorWarning;
            ffi!(LLVMAddModuleFlag(self.0, behaviour, VERSION_KEY.as_ptr().cast(), VERSION_KEY.len(), version));
        }
        let (file, none) = (ffi!(LLVMDIBuilderCreateFile(builder, c"lines".as_ptr(), 5, null(), 0)), c"".as_ptr());
        let language = LLVMDWARFSourceLanguage::LLVMDWARFSourceLanguageC;
        let lines_only = LLVMDWARFEmissionKind::LLVMDWARFEmissionKindLineTablesOnly;
        #[rustfmt::skip]
        ffi!(LLVMDIBuilderCreateCompileUnit(builder, language, file, none, 0, 1, none, 0, 0, none, 0, lines_only, 0, 0, 0, none, 0, none, 0));
        let ty = ffi!(LLVMDIBuilderCreateSubroutineType(builder, file, null_mut(), 0, 0));
        for function in self.definitions() {
            let scope = ffi!(LLVMDIBuilderCreateFunction(builder, file, none, 0, none, 0, file, 0, ty, 1, 1, 0, 0, 1));
            ffi!(LLVMSetSubprogram(function.0, scope));
        }
        for (instruction, line) in instructions.iter().zip(1..) {
            let scope = ffi!(LLVMGetSubprogram(instruction.block().expect("an instruction").function().0));
            let location = ffi!(LLVMDIBuilderCreateDebugLocation(context, line, 0, scope, null_mut()));
            ffi!(LLVMInstructionSetDebugLoc(instruction.0, location));
        }
        ffi!(LLVMDIBuilderFinalize(builder));
        ffi!(LLVMDisposeDIBuilder(builder));
    }
}
