//! The cheapest instrumentation: how often each function is entered, and how many iterations its loops make in all.
//!
//! It needs no canonical form, so it can tell which functions of a large program are worth bringing to that form.

use crate::analysis::loops::Loops;
use crate::ir::{Builder, Function, Opcode, Value};
use crate::module::Module;
use farside_abi::profile::{self, Counts};
use farside_plan::{FunctionId, Sketch};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::mem::offset_of;

/// Makes every function report to the profiler under its [stem](FunctionId::stem), with one counter.
pub fn cover(module: &Module) -> Vec<Sketch> {
    super::reporters(module).into_iter().map(cover_function).collect()
}

fn cover_function(function: Function) -> Sketch {
    let (unit, loops, instructions) = (function.unit(), Loops::new(function), function.instructions());
    let callees = instructions.iter().filter_map(|call| call.callee()).filter(|callee| !callee.is_intrinsic());
    let sketch = Sketch {
        id: FunctionId::stem(&function.name()),
        instructions: instructions.len(),
        callees: callees.map(|callee| FunctionId::stem(&callee.name())).collect(),
        loops: loops.all().iter().filter_map(|found| origin(found.header.terminator())).collect(),
    };

    let (pointer, word) = (unit.pointer(), unit.int(64));
    let descriptor = unit.constant_struct(&[unit.i64(sketch.id.0), unit.i32(0), unit.i32(1), unit.i32(0)]);
    let entry = Builder::before(function.entry().first_insertion_point());
    let enter = unit.declare(profile::ENTER, pointer.function(&[pointer]));
    let tally = entry.call(enter, &[unit.add_variable("farside.function", descriptor)]);
    let counter = entry.load(pointer, entry.offset(tally, unit.i64(offset_of!(Counts, counters) as u64)));
    for found in loops.all() {
        let builder = Builder::before(found.header.first_insertion_point());
        builder.store(builder.binary(Opcode::LLVMAdd, builder.load(word, counter), unit.i64(1)), counter);
    }
    sketch
}

/// The place in the source that all inlined copies of an instruction share.
fn origin(instruction: Value) -> Option<u64> {
    let mut hasher = DefaultHasher::new();
    let frames = instruction.source_frames();
    let innermost = frames.first().filter(|frame| frame.line != 0)?;
    (&innermost.file, innermost.line, innermost.column).hash(&mut hasher);
    Some(hasher.finish())
}
