//! Thin, copyable handles over LLVM's C API, so that analyses and rewrites hold no `unsafe`.
//!
//! A handle is a pointer into a module. It stays valid until the module is disposed of, an LLVM pass runs over it, or
//! the thing that it names is erased; whoever calls [`Unit::from_raw`] promises that no handle is used later than that.

/// Calls the C API with handles that are valid by the contract of [`Unit::from_raw`].
macro_rules! ffi {
    ($call:expr) => {{
        crate::effort::spend(1);
        // SAFETY: the arguments are live handles (see the module's comment), of the kind that the wrapper checked.
        unsafe { $call }
    }};
}

mod block;
mod builder;
mod floats;
mod function;
mod instruction;
mod lines;
mod linkage;
mod location;
mod moving;
mod symbol;
mod types;
mod unit;
mod unwinding;
mod value;

pub use builder::Builder;
pub use llvm_sys::LLVMAtomicRMWBinOp as Update;
pub use llvm_sys::LLVMLinkage as Linkage;
pub use llvm_sys::{LLVMAtomicOrdering as Ordering, LLVMIntPredicate as Predicate, LLVMOpcode as Opcode};
pub use location::SourceFrame;
pub use symbol::Symbol;

use llvm_sys::prelude::{LLVMBasicBlockRef, LLVMModuleRef, LLVMTypeRef, LLVMValueRef};
use std::ffi::{CString, c_char};

/// A module that someone else owns.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub struct Unit(LLVMModuleRef);

/// A function's definition or declaration.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Debug)]
pub struct Function(LLVMValueRef);

/// A basic block.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Debug)]
pub struct Block(LLVMBasicBlockRef);

/// An instruction, an argument, a constant or a global.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Value(LLVMValueRef);

/// A type. Types are interned, so equal handles mean equal types.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Debug)]
pub struct Type(LLVMTypeRef);

/// Walks one of LLVM's intrusive lists.
fn list<T>(first: *mut T, next: unsafe extern "C" fn(*mut T) -> *mut T) -> impl Iterator<Item = *mut T> {
    let some = |pointer: *mut T| (!pointer.is_null()).then_some(pointer);
    std::iter::successors(some(first), move |&pointer| some(ffi!(next(pointer))))
}

fn text(data: *const c_char, length: usize) -> String {
    if data.is_null() {
        return String::new();
    }
    String::from_utf8_lossy(ffi!(std::slice::from_raw_parts(data.cast(), length))).into_owned()
}

fn c_string(text: &str) -> CString {
    CString::new(text).expect("LLVM names hold no NUL")
}

/// A length or an index as the C API takes it.
fn count(number: usize) -> u32 {
    u32::try_from(number).expect("LLVM counts in 32 bits")
}

fn attribute_kind(name: &str) -> u32 {
    ffi!(llvm_sys::core::LLVMGetEnumAttributeKindForName(name.as_ptr().cast(), name.len()))
}
