//! Makes all versions of a loop choose alike between two NaNs.
//!
//! An x86 instruction that is given two NaNs returns the first. LLVM swaps the operands of sums and products as it likes, and not
//! alike in each version, nor in a vector loop and its tail. Which of those runs depends on timing. So while a rewritten function is
//! optimised, such an operation is a call that LLVM can move and vectorise but knows nothing else about. Then it becomes assembly,
//! with its operands in [the stock build's order](crate::stock_order).
//! The rare kinds, which are no single instruction, become calls of functions that are compiled alike.

use std::collections::{BTreeSet, HashSet};

use llvm_sys::LLVMRealPredicate::LLVMRealUNO;

use super::extremes::may_be_nan;
use super::notes;
use crate::ir::{Builder, Function, Opcode, Type, Unit, Update, Value};
use crate::module::{LlvmError, Module};

/// Marks a function that has several versions of its code.
pub const HAS_VERSIONS: &str = "farside-has-versions";

/// How the name of such a call starts. LLVM takes it for an intrinsic, and so counts it as one instruction when it inlines or unrolls.
const PLACEHOLDER: &str = "llvm.farside.";
/// A function that calls every vector form, so that no pass drops their declarations before the vectoriser needs them.
const ANCHOR: &str = "farside.vector_forms";
/// The notes on a fused operation that say, for each operand that is a negation, whether the instruction takes that in.
const TAKES_NEGATION: [&str; 3] = ["farside-negates-0", "farside-negates-1", "farside-negates-2"];
const LANES: [u32; 4] = [2, 4, 8, 16];

/// How the names start of processors that have AVX and FMA. rustc does not list the features that a named one implies.
const WITH_FMA: &[&str] =
    &["x86-64-v3", "x86-64-v4", "haswell", "broadwell", "skylake", "cascadelake", "icelake", "sapphirerapids", "znver"];

impl Module {
    /// [Optimises](Self::optimise) a rewritten module, without changing which of two NaNs any version yields.
    pub fn optimise_versions(&self) -> Result<(), LlvmError> {
        hide_operations(self.unit());
        self.optimise()?;
        spell_out_operations(self.unit());
        Ok(())
    }
}

fn hide_operations(unit: Unit) {
    let mut vector_forms = Vec::new();
    in_versions(unit).into_iter().flat_map(Function::instructions).for_each(follow_fate);
    let versioned: HashSet<_> = in_versions(unit).into_iter().flat_map(Function::instructions).collect();
    // Code that the stock build did not optimise is optimised now, with or without versions.
    let instructions = unit.definitions().into_iter().flat_map(Function::instructions);
    for operation in instructions.filter(|&one| versioned.contains(&one) || notes::is_unfolded(one)) {
        let is_swapped = notes::is_swapped(operation);
        if is_rare_and_open(operation) {
            outline(operation, is_swapped);
            continue;
        }
        let Some((mnemonic, mut operands)) = instruction_for(operation) else { continue };
        if is_swapped {
            operands.swap(0, 1);
        }
        let function = placeholder(unit, mnemonic, operation.ty(), operands.len());
        let call = Builder::before(operation).call(function, &operands);
        if operation.ty().lanes().is_none() {
            let forms = LANES.map(|lanes| placeholder(unit, mnemonic, operation.ty().vector(lanes), operands.len()));
            let (name, kinds) = (function.name(), "v".repeat(operands.len()));
            let names = LANES
                .iter()
                .zip(forms)
                .map(|(lanes, form)| format!("_ZGV_LLVM_N{lanes}{kinds}_{name}({})", form.name()));
            call.set_call_note("vector-function-abi-variant", &names.collect::<Vec<_>>().join(","));
            vector_forms.extend(forms.map(Function::name));
        }
        operation.replace_uses_with(call);
        operation.erase();
    }

    let anchor = unit.add_function(ANCHOR, unit.void().function(&[]));
    ["noinline", "optnone"].into_iter().for_each(|name| anchor.add_attribute(name));
    let builder = Builder::at_end(anchor.add_block(""));
    for form in BTreeSet::from_iter(vector_forms).iter().filter_map(|name| unit.function(name)) {
        builder.call(form, &form.parameters().into_iter().map(|it| it.ty().zero()).collect::<Vec<_>>());
    }
    builder.ret(None);
}

/// Makes a negation beside a constant do to a NaN what it [does in the stock build](crate::stock_order), however it is compiled from here on.
fn follow_fate(operation: Value) {
    // A fused instruction may take it in.
    if !notes::may_be_folded(operation) || operation.users().into_iter().any(is_fused) {
        return;
    }
    if operation.has_metadata(notes::KEPT) {
        operation.add_flag(notes::UNFOLDED);
    } else if operation.has_metadata(notes::ABSORBED) {
        // The constant may be out of reach by now, as a rewritten loop has other blocks.
        let (builder, number) = (Builder::before(operation), operation.operand(0));
        let is_nan = builder.compare_floats(LLVMRealUNO, number, number);
        operation.replace_uses_with(builder.select(is_nan, number, builder.negate(number)));
        operation.erase();
    }
}

/// The functions with versions, and those that may yet be inlined into some of their versions and not into others.
fn in_versions(unit: Unit) -> Vec<Function> {
    let mut pending = unit.definitions();
    pending.retain(|function| !function.string_attribute(HAS_VERSIONS).is_empty());
    let mut found: HashSet<_> = pending.iter().copied().collect();
    while let Some(caller) = pending.pop() {
        let callees = caller.instructions().into_iter().filter_map(Value::callee);
        pending.extend(callees.filter(|&callee| callee.attribute("noinline").is_none() && found.insert(callee)));
    }
    unit.definitions().into_iter().filter(|function| found.contains(function)).collect()
}

/// The stem of the instruction for an operation whose first two operands may both be NaNs and may be swapped, or which is
/// fused and has a negated operand, or is a negation that must stay; and all its operands.
fn instruction_for(operation: Value) -> Option<(&'static str, Vec<Value>)> {
    if !operation.ty().element().unwrap_or(operation.ty()).is_float() {
        return None;
    }
    let target = Target::of(operation.block()?.function());
    let (mnemonic, operands) = match operation.opcode()? {
        Opcode::LLVMFNeg if notes::is_unfolded(operation) && target.has_sse => {
            return Some(("neg", operation.operands()));
        }
        Opcode::LLVMFAdd => ("add", operation.operands()),
        Opcode::LLVMFMul => ("mul", operation.operands()),
        Opcode::LLVMCall if target.has_fma && is_fused(operation) => fused(operation),
        _ => return None,
    };
    let is_open = operands[0] != operands[1] && operands[..2].iter().all(|&operand| may_be_nan(operand, operation));
    ((is_open || has_negations(operation)) && target.has_sse).then_some((mnemonic, operands))
}

/// Whether this is a sum or a product that is atomic, heeds the rounding mode, or is of 16 or 128 bits. The x87 chooses by value.
fn is_rare_and_open(operation: Value) -> bool {
    let number = operation.ty().element().unwrap_or(operation.ty());
    if !number.is_any_float() || number.is_long_double() {
        return false;
    }
    let is_constrained = |callee: Function| {
        let name = callee.name();
        let stem = name.strip_prefix("llvm.experimental.constrained.").and_then(|rest| rest.split('.').next());
        matches!(stem, Some("fadd" | "fmul" | "fma" | "fmuladd"))
    };
    let is_swappable = match operation.opcode() {
        Some(Opcode::LLVMAtomicRMW) => operation.update() == Update::LLVMAtomicRMWBinOpFAdd,
        Some(Opcode::LLVMFAdd | Opcode::LLVMFMul) => !number.is_float(),
        Some(Opcode::LLVMCall) => {
            operation.callee().is_some_and(is_constrained) || is_fused(operation) && !number.is_float()
        }
        _ => false,
    };
    is_swappable
        && (0..2).all(|at| operation.operand(at).ty().is_pointer() || may_be_nan(operation.operand(at), operation))
}

/// Moves an operation to a function of its own, which no pass changes. So each of its copies has the same machine code.
fn outline(operation: Value, is_swapped: bool) {
    let caller = operation.block().expect("it is in a function").function();
    let mut operands = if operation.is_call() { operation.arguments() } else { operation.operands() };
    if is_swapped {
        operands.swap(0, 1);
    }
    let passed: Vec<_> = operands.into_iter().enumerate().filter(|(_, operand)| operand.ty().is_sized()).collect();
    let types: Vec<_> = passed.iter().map(|(_, operand)| operand.ty()).collect();
    let function = caller.unit().add_function("farside.ordered", operation.ty().function(&types));
    function.make_internal();
    function.copy_target_from(caller);
    for name in ["noinline", "nounwind", "optnone"] {
        function.add_attribute(name);
    }

    let builder = Builder::at_end(function.add_block(""));
    let copy = builder.copy_bare(operation);
    for (&(at, _), parameter) in passed.iter().zip(function.parameters()) {
        copy.set_operand(at, parameter);
    }
    builder.ret(Some(copy));

    let call = Builder::before(operation).call(function, &Vec::from_iter(passed.iter().map(|&(_, operand)| operand)));
    if caller.attribute("strictfp").is_some() {
        function.add_attribute("strictfp");
        call.add_call_attribute("strictfp");
    }
    operation.replace_uses_with(call);
    operation.erase();
}

pub(super) fn is_fused(operation: Value) -> bool {
    operation.callee().is_some_and(|callee| callee.name().starts_with("llvm.fma."))
}

/// Notes which negations belong to a fused instruction, which leaves the sign of a NaN alone. The code generator takes in those of the
/// same block. Call it before any rewriting, which splits blocks and passes operands through memory.
pub fn note_negations(unit: Unit) {
    for call in unit.definitions().into_iter().flat_map(Function::instructions).filter(|&one| is_fused(one)) {
        for (key, operand) in TAKES_NEGATION.into_iter().zip(call.arguments()) {
            if operand.opcode() == Some(Opcode::LLVMFNeg) {
                call.set_call_note(
                    key,
                    &(notes::may_be_folded(operand) && operand.block() == call.block()).to_string(),
                );
            }
        }
    }
}

fn has_negations(operation: Value) -> bool {
    is_fused(operation) && TAKES_NEGATION.into_iter().any(|key| operation.call_note(key).is_some())
}

/// The stem of a fused instruction, and its operands without the negations that it takes in.
fn fused(call: Value) -> (&'static str, Vec<Value>) {
    let is_negated = TAKES_NEGATION.map(|key| call.call_note(key).is_some_and(|note| note == "true"));
    let mnemonic = match (is_negated[0] != is_negated[1], is_negated[2]) {
        (false, false) => "fmadd231",
        (false, true) => "fmsub231",
        (true, false) => "fnmadd231",
        (true, true) => "fnmsub231",
    };
    // LLVM cancels the two negations.
    let restore = |(operand, is_negated)| if is_negated { Builder::before(call).negate(operand) } else { operand };
    (mnemonic, call.arguments().into_iter().zip(is_negated).map(restore).collect())
}

fn placeholder(unit: Unit, mnemonic: &str, ty: Type, operands: usize) -> Function {
    let lanes = ty.lanes().map_or_else(String::new, |lanes| format!("{lanes}x"));
    let name = format!("{PLACEHOLDER}{mnemonic}.{lanes}{}", ty.element().unwrap_or(ty).text());
    let function = unit.declare(&name, ty.function(&vec![ty; operands]));
    for attribute in ["memory", "nocallback", "nofree", "nosync", "speculatable", "willreturn"] {
        function.add_attribute(attribute);
    }
    function
}

fn spell_out_operations(unit: Unit) {
    unit.function(ANCHOR).into_iter().for_each(Function::erase);
    for function in unit.functions() {
        let name = function.name();
        let Some((mnemonic, _)) = name.strip_prefix(PLACEHOLDER).and_then(|rest| rest.split_once('.')) else {
            continue;
        };
        for call in function.as_value().users() {
            call.replace_uses_with(spell_out(call, mnemonic));
            call.erase();
        }
        function.erase();
    }
}

/// Assembly takes only what fills a register, so a vector is cut or padded to that.
fn spell_out(call: Value, mnemonic: &str) -> Value {
    let (builder, operands) = (Builder::before(call), call.arguments());
    let target = Target::of(builder.block().function());
    let (Some(lanes), Some(number)) = (call.ty().lanes(), call.ty().element()) else {
        return assemble(&builder, &target, mnemonic, &operands);
    };
    let number_bits = if number.text() == "float" { 32 } else { 64 };
    let width = (lanes.next_power_of_two() * number_bits).clamp(128, target.register_bits) / number_bits;
    let mut result = call.ty().zero();
    for start in (0..lanes).step_by(width as usize) {
        let taken: Vec<_> = (start..start + width).map(|lane| (lane < lanes).then_some(lane)).collect();
        let parts: Vec<_> = operands.iter().map(|&operand| builder.shuffle(operand, operand, &taken)).collect();
        let part = assemble(&builder, &target, mnemonic, &parts);
        let placed: Vec<_> = (0..lanes).map(|lane| lane.checked_sub(start).filter(|&lane| lane < width)).collect();
        let merged: Vec<_> = (0..lanes).map(|lane| Some(if lane < start { lane } else { lanes + lane })).collect();
        result = builder.shuffle(result, builder.shuffle(part, part, &placed), &merged);
    }
    result
}

fn assemble(builder: &Builder, target: &Target, mnemonic: &str, operands: &[Value]) -> Value {
    let ty = operands[0].ty();
    // The code generator cannot fold a negation into what it does not see.
    if let [number] = *operands {
        let hide = |value| pure_assembly(builder, "", "=x,0", &[value]);
        return hide(builder.negate(hide(number)));
    }
    let shape = if ty.lanes().is_some() { 'p' } else { 's' };
    let size = if ty.element().unwrap_or(ty).text() == "float" { 's' } else { 'd' };
    // Unless it is given an encoding, LLVM's assembler swaps the operands where that makes the instruction a byte shorter.
    let is_widest = ty.lanes().is_some_and(|lanes| lanes * if size == 's' { 32 } else { 64 } == 512);
    let encoding = if is_widest { "{evex}" } else { "{vex3}" };
    let (text, constraints) = match operands.len() {
        3 => (format!("v{mnemonic}{shape}{size} $2, $1, $0"), "=x,x,x,0"),
        _ if target.has_avx => (format!("{encoding} v{mnemonic}{shape}{size} $2, $1, $0"), "=x,x,x"),
        _ => (format!("{mnemonic}{shape}{size} $2, $0"), "=x,0,x"),
    };
    pure_assembly(builder, &text, constraints, operands)
}

fn pure_assembly(builder: &Builder, text: &str, constraints: &str, operands: &[Value]) -> Value {
    let result = builder.assembly(text, constraints, operands[0].ty(), operands);
    ["memory", "nounwind", "willreturn"].into_iter().for_each(|name| result.add_call_attribute(name));
    result
}

/// The instructions that a function may use.
struct Target {
    has_sse: bool,
    has_avx: bool,
    has_fma: bool,
    register_bits: u32,
}

impl Target {
    fn of(function: Function) -> Self {
        let [processor, features] = function.target();
        let lists = |wanted: &str| features.split(',').any(|feature| feature == wanted);
        let is_implied = WITH_FMA.iter().any(|name| processor.starts_with(name)) && !lists("-avx");
        let has_avx = lists("+avx") || is_implied;
        // Where code has no wider vectors of its own, LLVM may leave the widest registers out.
        let is_narrow = function.string_attribute("min-legal-vector-width").parse().is_ok_and(|bits: u32| bits <= 256);
        let register_bits = match (has_avx, lists("+avx512f") && !is_narrow) {
            (false, _) => 128,
            (true, false) => 256,
            (true, true) => 512,
        };
        Self {
            has_sse: !["-sse", "-sse2", "+soft-float"].into_iter().any(lists),
            has_avx,
            has_fma: lists("+fma") || is_implied && !lists("-fma"),
            register_bits,
        }
    }
}
