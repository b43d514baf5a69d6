//! Proves that a function works only on the ranges that it is given, so that its calls on ranges that lie apart may change places.
//!
//! Such a function may also use its own variables, and read global ones. It follows no other pointer: a comparator that has captured
//! one, or finds one in an element, might be reading the very array that is being sorted.

use std::collections::HashSet;

use super::{access::Access, effects::only_reads_arguments, known::Known};
use crate::ir::{Function, Opcode, Value};

/// Whether a function touches nothing else, and has no other effect, if `ranges` are the parameters that point into its ranges.
pub fn is_confined(function: Function, ranges: &[Value]) -> bool {
    Confinement { ranges, callers: Vec::new() }.holds_for(function)
}

struct Confinement<'a> {
    ranges: &'a [Value],
    callers: Vec<Function>,
}

impl Confinement<'_> {
    fn holds_for(mut self, function: Function) -> bool {
        if !function.is_defined() || function.is_interposable() || self.callers.contains(&function) {
            return false;
        }
        self.callers.push(function);
        function.instructions().into_iter().all(|instruction| self.allows(instruction))
    }

    fn allows(&self, instruction: Value) -> bool {
        use Opcode::*;
        let is_allowed = |access: &Access| self.may_touch(access.address(), access.writes());
        match instruction.opcode().expect("an instruction") {
            LLVMLoad | LLVMStore => {
                matches!(&Access::of(instruction)[..], [access] if access.is_plain() && is_allowed(access))
            }
            LLVMCall => self.allows_call(instruction),
            // The caller takes such a result for a pointer into its ranges.
            LLVMRet => instruction.operands().into_iter().all(|it| !it.ty().is_pointer() || self.may_touch(it, true)),
            LLVMInvoke | LLVMCallBr | LLVMResume | LLVMFence | LLVMAtomicRMW | LLVMAtomicCmpXchg | LLVMVAArg => false,
            _ => true,
        }
    }

    fn allows_call(&self, call: Value) -> bool {
        let Some(callee) = call.callee() else { return false };
        let arguments = call.arguments();
        if callee.is_defined() {
            let passed = callee.parameters().into_iter().zip(arguments);
            let own = passed.filter(|&(_, argument)| argument.ty().is_pointer() && self.may_touch(argument, true));
            let ranges: Vec<_> = own.map(|(parameter, _)| parameter).collect();
            return Confinement { ranges: &ranges, callers: self.callers.clone() }.holds_for(callee);
        }
        let accesses = Access::of(call);
        if !accesses.is_empty() {
            return accesses.iter().all(|access| self.may_touch(access.address(), access.writes()));
        }
        let is_readable = |argument: Value| !argument.ty().is_pointer() || self.may_touch(argument, false);
        Known::called_by(call) == Some(Known::Marker)
            || only_reads_arguments(call) && arguments.into_iter().all(is_readable)
    }

    /// Whether a pointer is derived, on every path, from one that may be used so.
    fn may_touch(&self, pointer: Value, writes: bool) -> bool {
        let (mut seen, mut pending) = (HashSet::new(), vec![pointer]);
        while let Some(value) = pending.pop() {
            match value.opcode() {
                _ if !seen.insert(value) || self.ranges.contains(&value) => {}
                _ if value.is_gep() => pending.push(value.operand(0)),
                Some(Opcode::LLVMPHI) => pending.extend(value.operands()),
                Some(Opcode::LLVMSelect) => pending.extend(&value.operands()[1..]),
                Some(Opcode::LLVMAlloca) => {}
                Some(Opcode::LLVMCall) if value.callee().is_some_and(Function::is_defined) => {}
                None if value.is_global() && !writes => {}
                _ => return false,
            }
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Module;

    fn holds(body: &str) -> bool {
        let text = format!(
            "@global = global i64 0
             declare i32 @strcmp(ptr, ptr) nounwind willreturn memory(argmem: read)
             declare i32 @strcoll(ptr, ptr) nounwind willreturn memory(read)
             declare void @llvm.memmove.p0.p0.i64(ptr, ptr, i64, i1)
             define ptr @step(ptr %at) {{
               store i64 0, ptr %at
               %next = getelementptr i8, ptr %at, i64 8
               ret ptr %next
             }}
             declare void @free(ptr)
             define ptr @find() {{ ret ptr @global }}
             define void @f(ptr %range, ptr %captured) {{\n{body}\n ret void }}"
        );
        let module = Module::parse(text.as_bytes()).unwrap();
        let function = module.unit().function("f").unwrap();
        is_confined(function, &function.parameters()[..1])
    }

    #[test]
    fn a_confined_function_may_use_its_range_and_its_variables_and_read_globals() {
        for body in [
            "%value = load i64, ptr @global\n store i64 %value, ptr %range",
            "%next = call ptr @step(ptr %range)\n store i64 1, ptr %next",
            "%copy = alloca i64\n call void @llvm.memmove.p0.p0.i64(ptr %copy, ptr %range, i64 8, i1 false)",
            "%order = call i32 @strcmp(ptr %range, ptr @global)",
        ] {
            assert!(holds(body), "{body}");
        }
    }

    #[test]
    fn any_other_pointer_or_effect_breaks_confinement() {
        for body in [
            "store i64 1, ptr @global",
            "%value = load i64, ptr %captured",
            "%link = load ptr, ptr %range\n %value = load i64, ptr %link",
            "%value = load volatile i64, ptr @global",
            "%next = call ptr @step(ptr %captured)",
            "%found = call ptr @find()\n store i64 1, ptr %found",
            "call void @llvm.memmove.p0.p0.i64(ptr @global, ptr %range, i64 8, i1 false)",
            "%order = call i32 @strcmp(ptr %range, ptr %captured)",
            "%order = call i32 @strcoll(ptr %range, ptr %range)",
            "call void @free(ptr %range)",
            "call void %captured(ptr %range)",
            "call void @f(ptr %range, ptr %range)",
        ] {
            assert!(!holds(body), "{body}");
        }
    }
}
