//! Brings a module to the form that the profiler and the rewrites both start from.
//!
//! The pass sees no further than a function, and LLVM's inliner, which weighs only speed against size, leaves a hash
//! table's probe or an iterator's closure as a call. So calls in loops are inlined whatever LLVM thinks of them, apart
//! from those marked cold or never to be inlined, which is how libraries mark their growth and failure paths.
//!
//! Inlining is sound if the body is the one that the call would reach, and may use the same instructions as its
//! caller. LLVM itself declines what it cannot inline at all: recursion, `setjmp`, variable arguments.

use std::collections::HashMap;

use farside_plan::SourceLine;

use crate::analysis::{known::HASH_BYTES, loops::Loops, numbering::location};
use crate::frames::{self, MAX_CALLEE_STACK_BYTES, frozen::is_frozen, plain};
use crate::growth::{self, rusts::GrowthPaths};
use crate::ir::{Function, Value};
use crate::module::{LlvmError, Module};

/// Larger callees stay calls. A hash table's insert with SipHash inside has about 400 instructions.
pub const MAX_CALLEE_INSTRUCTIONS: usize = 1000;
/// Callers stop growing here, as the time that LLVM takes grows faster than they do.
const MAX_CALLER_INSTRUCTIONS: usize = 8000;
/// A whole module stops at this many times its size, and [`SPARE_INSTRUCTIONS`].
const MAX_MODULE_GROWTH: usize = 2;
const SPARE_INSTRUCTIONS: usize = 8000;
/// Each round uncovers the calls that the last round's callees made.
const MAX_ROUNDS: usize = 6;

/// How the symbols of `std` and `__gnu_cxx` start.
const STANDARD_LIBRARY_PREFIXES: &[&str] = &["_ZSt", "_ZNSt", "_ZNKSt", "_ZNSa", "_ZN9__gnu_cxx", "_ZNK9__gnu_cxx"];

/// Marks the calls of idle functions, wherever those may be inlined.
const IDLE_NOTE: &str = "farside-idle";

/// Splits C++ coroutines into ordinary functions, which clang leaves to the link. The inliner comes with it, as it does in
/// `-O3`, so that a coroutine that ends within its caller still has its frame on the stack.
const LOWER_COROUTINES: &str = "coro-cond(coro-early,cgscc(devirt<4>(inline,function(sroa,early-cse,\
                                instcombine<no-verify-fixpoint>,simplifycfg,coro-elide),coro-split<reuse-storage>,\
                                coro-annotation-elide)),coro-cleanup,globaldce)";
/// All of `-O3` that comes before unrolling and vectorisation.
const SIMPLIFY: &str = "thinlto-pre-link<O3>";
/// Enough to turn a call through a closure or a known function pointer into a direct one.
const INLINE: &str = "always-inline,function(sroa,early-cse,instcombine<no-verify-fixpoint>,simplifycfg)";
/// A test of whether a value is constant would hide the address that depends on it.
const FINISH: &str = "elim-avail-extern,globaldce,function(lower-constant-intrinsics,instsimplify,\
                      loop-mssa(loop-rotate,licm),loop-simplify,lcssa)";

/// Inlines what loops call, and leaves loops scalar, rolled, rotated, and in loop-simplify and LCSSA form.
///
/// The result depends on the input alone, so an access has the same place in it every time. The calls of a function for whose
/// name `is_idle` holds are left to LLVM. The link gives the `redefined` symbols another meaning, as by `--wrap`.
pub fn canonicalise(
    module: &Module,
    paths: &GrowthPaths,
    is_idle: impl Fn(&str) -> bool,
    redefined: &[String],
) -> Result<(), LlvmError> {
    let instructions = module.unit().definitions().into_iter().flat_map(Function::instructions);
    instructions.filter(|&call| defines_a_label(call)).for_each(|call| call.add_call_attribute("noduplicate"));
    frames::limit_frames(module);
    plain::copy_early(module.unit());
    frames::kept_calls::release(module.unit());
    allow_optimisation(module);
    let idle = module.unit().definitions().into_iter().filter(|function| is_idle(&function.name()));
    let calls = idle.flat_map(Function::instructions).filter(|call| call.callee().is_some_and(Function::is_defined));
    calls.for_each(|call| call.set_call_note(IDLE_NOTE, ""));
    crate::library::stand_in(module.unit(), redefined);
    // A wrapper of a function that a sort calls could see the order.
    if redefined.is_empty() {
        crate::stable_sort::go_depth_first(module.unit());
    }
    // Its header does not say so, and a runahead slice can replay only a plain call.
    module.unit().function(HASH_BYTES).filter(|hash| !hash.is_defined()).inspect(|hash| hash.add_attribute("nounwind"));
    crate::settle::notes::mark_operands(module.unit());
    module.run_passes(LOWER_COROUTINES)?;
    plain::copy_coroutines(module.unit());
    module.run_passes(SIMPLIFY)?;
    plain::freeze_copies(module.unit());
    let mut rounds = 0;
    let largest = own_size(module) * MAX_MODULE_GROWTH + SPARE_INSTRUCTIONS;
    while rounds < MAX_ROUNDS && mark_calls_in_loops(module, largest.saturating_sub(own_size(module))) {
        module.run_passes(INLINE)?;
        rounds += 1;
    }
    if paths.mark_calls(module.unit()) {
        module.run_passes(INLINE)?;
        rounds += 1;
    }
    if growth::relocations::join(module.unit()) || rounds > 0 {
        module.run_passes(SIMPLIFY)?;
    }
    growth::catch_new(module.unit());
    module.run_passes(FINISH)?;
    crate::settle::notes::unmark_operands(module.unit());
    crate::settle::fold_negations(module.unit());
    Ok(())
}

/// At `-O0` clang forbids all optimisation, and every variable is an access to memory. Whoever tunes wants speed.
///
/// It also marks every function `noinline`, just as the programmer would have. So that stays, but for the C++ library's own.
fn allow_optimisation(module: &Module) {
    for function in module.unit().definitions() {
        if is_frozen(function)
            && function.attribute("naked").is_none()
            && !plain::is_copy(function)
            && !crate::settle::asks_for_thread(function)
        {
            function.remove_attribute("optnone");
            if is_the_librarys(function) {
                function.remove_attribute("noinline");
            }
        }
    }
}

/// A program may define functions in `std` too, such as its own `std::hash`.
fn is_the_librarys(function: Function) -> bool {
    let is_users = |one: Value| location(one).0.last().is_some_and(SourceLine::is_users);
    STANDARD_LIBRARY_PREFIXES.iter().any(|prefix| function.name().starts_with(prefix))
        && !function.instructions().into_iter().any(is_users)
}

/// Whether a call runs assembly that may have a label, a macro or a constant of a fixed name, which a copy would define again.
///
/// Every colon counts, unless it is sure to follow a number, a name with `%=` in it, or a segment register.
fn defines_a_label(call: Value) -> bool {
    const DEFINE: &[&str] = &[".macro", ".equiv", ".eqv", ".lcomm", ".comm"];
    const SEGMENTS: &[&str] = &["cs", "ds", "es", "fs", "gs", "ss"];
    const UNIQUE: &str = "\0";
    let Some(text) = call.assembly().map(|text| text.to_lowercase().replace("${:uid}", UNIQUE)) else { return false };
    let is_harmless = |at: usize| {
        let (before, after) = (text[..at].trim_end(), text[at + 1..].trim_start_matches([' ', '\t']));
        let word = before.rsplit(|it: char| it.is_whitespace() || ";:,/*[(".contains(it)).next().unwrap_or_default();
        let is_number = |word: &str| !word.is_empty() && word.bytes().all(|byte| byte.is_ascii_digit());
        let is_modifier = word.rsplit_once("${").is_some_and(|(_, operand)| operand.is_empty() || is_number(operand));
        let is_segment =
            word.strip_prefix('%').or(after.starts_with('[').then_some(word)).is_some_and(|it| SEGMENTS.contains(&it));
        is_number(word) || word.contains(UNIQUE) || is_modifier || is_segment
    };
    DEFINE.iter().any(|directive| text.contains(directive)) || !text.match_indices(':').all(|(at, _)| is_harmless(at))
}

/// The instructions of the functions that a module does not only import.
fn own_size(module: &Module) -> usize {
    let own =
        module.unit().definitions().into_iter().filter(|&function| !function.is_imported() && !is_frozen(function));
    own.map(|function| function.instructions().len()).sum()
}

/// Marks calls so that the module grows by at most `room` instructions, giving up the largest callees first. Returns whether any
/// call was marked.
fn mark_calls_in_loops(module: &Module, room: usize) -> bool {
    let functions = module.unit().definitions();
    let sizes: HashMap<_, _> = functions.iter().map(|&function| (function, function.instructions().len())).collect();
    let callers: Vec<_> =
        functions.into_iter().filter(|&function| !function.is_imported() && !is_frozen(function)).collect();
    let candidates = callers.iter().map(|&caller| (caller, candidates(caller))).collect();
    let rounds = (0..=MAX_CALLEE_INSTRUCTIONS.ilog2()).map(|halvings| {
        let (grown, calls, largest_callee) = (HashMap::new(), Vec::new(), MAX_CALLEE_INSTRUCTIONS >> halvings);
        let mut round = Round { sizes: &sizes, candidates: &candidates, largest_callee, grown, calls };
        let growth: usize = callers.iter().map(|&caller| round.grow(caller).unwrap_or(0) - sizes[&caller]).sum();
        (growth, round.calls)
    });
    let calls = rounds.into_iter().find(|&(growth, _)| growth <= room).map(|(_, calls)| calls).unwrap_or_default();
    calls.iter().for_each(|call| call.add_call_attribute("alwaysinline"));
    !calls.is_empty()
}

/// A choice of calls to inline. A callee brings along all that the same round inlines into it.
struct Round<'a> {
    sizes: &'a HashMap<Function, usize>,
    candidates: &'a HashMap<Function, Vec<(Value, Function)>>,
    largest_callee: usize,
    /// The size that each function will have; none while its calls are being chosen.
    grown: HashMap<Function, Option<usize>>,
    calls: Vec<Value>,
}

impl Round<'_> {
    /// Chooses among a function's calls, and returns the size that it will have. None if that depends on its caller's.
    fn grow(&mut self, caller: Function) -> Option<usize> {
        if let Some(&size) = self.grown.get(&caller) {
            return size;
        }
        self.grown.insert(caller, None);
        let (mut size, mut room_bytes) = (self.sizes[&caller], frames::room_bytes(caller));
        for &(call, callee) in self.candidates.get(&caller).into_iter().flatten() {
            if self.sizes[&callee] <= self.largest_callee
                && let Some(added) = self.grow(callee).filter(|added| size + added <= MAX_CALLER_INSTRUCTIONS)
                && let Some(left_bytes) = room_bytes.checked_sub(callee.stack_bytes())
            {
                (size, room_bytes) = (size + added, left_bytes);
                self.calls.push(call);
            }
        }
        self.grown.insert(caller, Some(size));
        Some(size)
    }
}

/// The calls in `caller`'s loops that may be inlined, the most deeply nested first.
fn candidates(caller: Function) -> Vec<(Value, Function)> {
    let loops = Loops::new(caller);
    let mut blocks: Vec<_> = caller.blocks().into_iter().map(|block| (loops.around(block).count(), block)).collect();
    blocks.retain(|&(depth, _)| depth > 0);
    blocks.sort_by_key(|&(depth, _)| std::cmp::Reverse(depth));
    let calls = blocks.into_iter().flat_map(|(_, block)| block.instructions());
    calls
        .filter_map(|call| Some((call, call.callee()?)))
        .filter(|&(call, callee)| may_inline(caller, call, callee))
        .collect()
}

fn may_inline(caller: Function, call: Value, callee: Function) -> bool {
    // A call that is still marked from an earlier round is one that LLVM declined.
    let is_ruled_out = ["cold", "noinline", "alwaysinline"].iter().any(|name| call.call_attribute(name).is_some());
    !is_ruled_out
        && call.call_note(IDLE_NOTE).is_none()
        && callee != caller
        && callee.is_defined()
        && !callee.is_interposable()
        && !callee.instructions().into_iter().any(defines_a_label)
        && callee.target() == caller.target()
        && callee.stack_bytes() <= MAX_CALLEE_STACK_BYTES
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a loop's call to a function too large for LLVM's own inliner is still there in the canonical form.
    fn call_survives(linkage: &str, attributes: &str, steps: usize) -> bool {
        let body: String = (0..steps).map(|step| format!("store volatile i64 {step}, ptr %to\n")).collect();
        let text = format!(
            "define {linkage} void @callee(ptr %to) {attributes} {{\n{body} ret void\n}}
             define void @caller(ptr %to, i64 %count) {{
             entry:
               br label %loop
             loop:
               %at = phi i64 [0, %entry], [%next, %loop]
               call void @callee(ptr %to)
               %next = add i64 %at, 1
               %more = icmp ult i64 %next, %count
               br i1 %more, label %loop, label %done
             done:
               ret void
             }}"
        );
        let module = Module::parse(text.as_bytes()).unwrap();
        canonicalise(&module, &GrowthPaths::default(), |_| false, &[]).unwrap();
        module.verify().unwrap();
        module.unit().function("caller").unwrap().instructions().into_iter().any(Value::is_call)
    }

    /// A function with a body of so many stores, and a loop that calls each of `callees`.
    fn looping(name: &str, stores: usize, callees: &[String]) -> String {
        let stores: String = (0..stores).map(|step| format!("store volatile i64 {step}, ptr %to\n")).collect();
        let calls: String = callees.iter().map(|callee| format!("call void @{callee}(ptr %to)\n")).collect();
        format!(
            "define void @{name}(ptr %to) \"stack-protector-buffer-size\"=\"8\" {{
             entry:
               br label %loop
             loop:
               {stores} {calls}
               %more = load volatile i1, ptr %to
               br i1 %more, label %loop, label %done
             done:
               ret void
             }}\n"
        )
    }

    /// The sizes of the largest function and of the module, in canonical form.
    fn sizes(functions: impl Iterator<Item = String>) -> (usize, usize) {
        let module = Module::parse(functions.collect::<String>().as_bytes()).unwrap();
        canonicalise(&module, &GrowthPaths::default(), |_| false, &[]).unwrap();
        let sizes = module.unit().definitions().into_iter().map(|function| function.instructions().len());
        (sizes.max().unwrap(), own_size(&module))
    }

    #[test]
    fn a_caller_is_charged_for_what_is_inlined_into_its_callees() {
        let level = |depth: usize| {
            looping(&format!("f{depth}"), 200, &vec![format!("f{}", depth + 1); 4 * usize::from(depth < 3)])
        };
        assert!(sizes((0..=3).map(level)).0 <= MAX_CALLER_INSTRUCTIONS);
    }

    #[test]
    fn many_callers_together_stop_at_the_modules_limit() {
        let callers = (0..40).map(|number| looping(&format!("f{number}"), 1, &["large".into()]));
        assert!(sizes(callers.chain([looping("large", 900, &[])])).1 <= 1200 * MAX_MODULE_GROWTH + SPARE_INSTRUCTIONS);
    }

    #[test]
    fn llvm_does_not_take_a_function_with_a_plain_copy_for_a_small_one() {
        let cycle = [looping("ping", 1100, &["pong".into()]), looping("pong", 1100, &["ping".into()])];
        let caller = looping("caller", 0, &vec!["ping".into(); 3]);
        assert!(sizes(cycle.into_iter().chain([caller])).0 < 1200);
    }

    #[test]
    fn only_labels_that_are_sure_to_be_new_in_each_copy_may_be_copied() {
        let has_label = |assembly: &str| {
            let text = format!(r#"define void @f() {{ call void asm sideeffect "{assembly}", "r"(i64 0) ret void }}"#);
            let module = Module::parse(text.as_bytes()).unwrap();
            defines_a_label(module.unit().definitions()[0].instructions()[0])
        };
        for harmless in ["1: jmp 1b", ".Lx${:uid}: nop", "mov %fs:0, ${0:q}", "mov $0, gs:[8]", "nop;2 :nop"] {
            assert!(!has_label(harmless), "{harmless}");
        }
        for label in
            ["x1: nop", r"\22a 1\22 : nop", "x /**/ : nop", "fs: nop", "x${0:c}: nop", "1: x@y: nop", ".LCOMM x, 8"]
        {
            assert!(has_label(label), "{label}");
        }
    }

    #[test]
    fn what_a_loop_calls_is_inlined() {
        assert!(!call_survives("", "", 400));
        assert!(!call_survives("available_externally", "", 400));
    }

    #[test]
    fn growth_paths_and_huge_callees_are_not() {
        assert!(call_survives("", "cold", 400));
        assert!(call_survives("", "noinline", 400));
        assert!(call_survives("", "noinline optnone", 400));
        assert!(call_survives("", "", MAX_CALLEE_INSTRUCTIONS + 1));
    }

    #[test]
    fn only_the_cxx_librarys_own_functions_lose_noinline() {
        let keeps_it = |file: &str| {
            let text = format!(
                r#"define void @_ZNKSt4hashI3KeyEclES0_() noinline optnone !dbg !3 {{ ret void, !dbg !4 }}
                   !llvm.dbg.cu = !{{!0}}
                   !llvm.module.flags = !{{!2}}
                   !0 = distinct !DICompileUnit(language: DW_LANG_C_plus_plus, file: !1, emissionKind: LineTablesOnly)
                   !1 = !DIFile(filename: "{file}", directory: "")
                   !2 = !{{i32 2, !"Debug Info Version", i32 3}}
                   !3 = distinct !DISubprogram(name: "hash", file: !1, spFlags: DISPFlagDefinition, unit: !0)
                   !4 = !DILocation(line: 1, scope: !3)"#
            );
            let module = Module::parse(text.as_bytes()).unwrap();
            allow_optimisation(&module);
            module.unit().definitions()[0].attribute("noinline").is_some()
        };
        assert!(keeps_it("/home/ann/key.cpp") && !keeps_it("/usr/include/c++/12/bits/functional_hash.h"));
    }

    #[test]
    fn a_body_that_may_not_be_the_real_one_is_not() {
        assert!(call_survives("weak", "", 400));
    }

    #[test]
    fn a_body_for_another_processor_is_not() {
        assert!(call_survives("", r#""target-features"="+avx2""#, 400));
    }
}
