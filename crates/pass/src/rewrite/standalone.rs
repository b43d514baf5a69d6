//! Lets a tuned shared library work in a process that has no runtime.
//!
//! Such a library refers to the runtime only weakly, so loading it brings nothing else in. In a job the runtime has been
//! preloaded. Elsewhere each call to it is skipped, and answers as a runtime with no far memory would: no nest gets a frame,
//! no line is away, and so only the original code runs.

use crate::ir::{Block, Builder, Function, Linkage, Predicate, Symbol, Unit, Value};
use crate::module::Module;
use farside_abi::UNTIMED_ALLOWANCE;

const VARIABLES: &[&str] = &["farside_imitated", "farside_reaches", "farside_split_pages"];
/// Enough zeros to stand in for any of those, or for a thread's pace.
const VARIABLE_BYTES: u64 = 64;

/// Makes a module fit to be part of a shared library. It must be the last change before the module is optimised.
pub fn fit_for_library(module: &Module) {
    let unit = module.unit();
    if let [Some(inline), Some(by_call)] =
        ["farside.general.pace", "farside.general.pace_in_library"].map(|name| unit.function(name))
    {
        inline.as_value().replace_uses_with(by_call.as_value());
    }
    let zeros = unit.add_constant("farside.zeros", unit.int(8).array(VARIABLE_BYTES).zero()).aligned(8);
    // Unlike those it is stored to. All threads may share it, as it is only a hint.
    let pace = unit.add_variable("farside.spare_pace", unit.int(8).array(VARIABLE_BYTES).zero()).aligned(8);
    let own_pace = unit.symbols().into_iter().find(|symbol| symbol.name() == "farside_pace");
    own_pace.into_iter().for_each(|unused| unused.set_linkage(Linkage::LLVMInternalLinkage));
    let is_the_runtimes = |symbol: &Symbol| {
        let is_function = |function: Function| !function.is_defined() && function.attribute("nonlazybind").is_some();
        let name = symbol.name();
        name.starts_with("farside_")
            && (symbol.as_value().as_function().is_some_and(is_function) || VARIABLES.contains(&&*name))
    };
    for symbol in unit.symbols().into_iter().filter(is_the_runtimes) {
        symbol.set_linkage(Linkage::LLVMExternalWeakLinkage);
        let address = symbol.as_value();
        let is_there = |builder: &Builder| builder.compare(Predicate::LLVMIntNE, address, address.ty().zero());
        for user in address.users() {
            match address.as_function() {
                Some(callee) if user.callee() == Some(callee) && !user.is_terminator() => {
                    skip_unless(user, is_there, answer(unit, callee, pace))
                }
                // Its address is chosen only for a line that is away.
                Some(_) => {}
                None => {
                    let builder = Builder::before(user);
                    let chosen = builder.select(is_there(&builder), address, zeros);
                    let uses = (0..user.operand_count()).filter(|&index| user.operand(index) == address);
                    uses.for_each(|index| user.set_operand(index, chosen));
                }
            }
        }
    }
}

/// What stands for a call's result, unless that is zero.
fn answer(unit: Unit, callee: Function, pace: Value) -> Option<Value> {
    match &*callee.name() {
        "farside_enter_2" => Some(unit.constant_struct(&[unit.pointer().zero(), unit.i64(UNTIMED_ALLOWANCE as u64)])),
        "farside_overstayed" => Some(unit.i64(UNTIMED_ALLOWANCE as u64)),
        "farside_thread_pace" => Some(pace),
        _ => None,
    }
}

fn skip_unless(call: Value, condition: impl Fn(&Builder) -> Value, answer: Option<Value>) {
    let rest = call.block().expect("an instruction");
    let builder = Builder::at_end(Block::split_before(call, "look"));
    builder.locate_at(call);
    let (absent, present) = (builder.block(), builder.block().add_after("present"));
    builder.branch(condition(&builder), present, rest);
    builder.move_to_end(present);
    builder.adopt(call);
    builder.jump(rest);
    if !call.ty().is_void() {
        let result = Builder::among_phis(rest.first_insertion_point()).phi(call.ty());
        call.replace_uses_with(result);
        result.add_incoming(call, present);
        result.add_incoming(answer.unwrap_or(call.ty().zero()), absent);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_stored_in_the_pace_does_not_show_in_the_runtimes_variables() {
        let text = "
            @farside_reaches = external global i64
            declare ptr @farside_thread_pace() nonlazybind
            define i64 @lines() {
              %pace = call ptr @farside_thread_pace()
              store i64 -1, ptr %pace
              %lines = load i64, ptr @farside_reaches
              ret i64 %lines
            }";
        let module = Module::parse(text.as_bytes()).unwrap();
        fit_for_library(&module);
        let without_runtime = module.to_text().replace("ptr @farside_reaches", "ptr null");
        let without_runtime = without_runtime.replace("ne ptr @farside_thread_pace", "ne ptr null");
        let module = Module::parse(without_runtime.as_bytes()).unwrap();
        module.optimise().unwrap();
        assert!(module.to_text().contains("ret i64 0"), "{}", module.to_text());
    }

    #[test]
    fn a_debug_record_may_follow_a_call_of_the_runtime() {
        let text = r#"
            declare i32 @farside_ask() nonlazybind
            define i32 @caller() !dbg !3 {
              %answer = call i32 @farside_ask(), !dbg !5
                #dbg_value(i32 %answer, !4, !DIExpression(), !5)
              ret i32 %answer
            }
            !llvm.dbg.cu = !{!0}
            !llvm.module.flags = !{!2}
            !0 = distinct !DICompileUnit(language: DW_LANG_C, file: !1, emissionKind: FullDebug)
            !1 = !DIFile(filename: "caller.c", directory: "")
            !2 = !{i32 2, !"Debug Info Version", i32 3}
            !3 = distinct !DISubprogram(name: "caller", file: !1, spFlags: DISPFlagDefinition, unit: !0)
            !4 = !DILocalVariable(name: "answer", scope: !3)
            !5 = !DILocation(line: 1, scope: !3)"#;
        let module = Module::parse(text.as_bytes()).unwrap();
        fit_for_library(&module);
        module.verify().unwrap();
        assert!(module.to_text().contains("#dbg_value"));
    }
}
