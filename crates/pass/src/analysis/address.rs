//! Addresses as linear forms: a root, plus values times scales, plus a constant.
//!
//! A form looks through extensions and ignores wrapping, so it is a description for choosing sections, not a proof:
//! compiled loops check every address that they really use. Only [`Linear::exactly`], [`split_offset`] and
//! [`may_be_far`] are exact.

use super::known::Known;
use crate::ir::{Opcode, Unit, Value};
use std::collections::HashSet;

/// How many instructions deep an address is traced, by any analysis.
pub const DEPTH_LIMIT: u32 = 12;

/// `root + sum(value * scale) + constant`, in bytes.
#[derive(Clone, PartialEq, Debug)]
pub struct Linear {
    /// The pointer that the address is computed from; none in the form of an integer.
    pub root: Option<Value>,
    /// The distinct values that could not be taken apart, each with its scale.
    pub terms: Vec<(Value, i64)>,
    /// The rest.
    pub constant: i64,
    exact: bool,
}

impl Linear {
    /// The form of a pointer or an integer.
    pub fn of(unit: Unit, value: Value) -> Self {
        Self::new(unit, value, false)
    }

    /// A form that equals the value modulo 2^64, provided that all its parts are pointers or have 64 bits.
    pub fn exactly(unit: Unit, value: Value) -> Self {
        Self::new(unit, value, true)
    }

    fn new(unit: Unit, value: Value, exact: bool) -> Self {
        let mut form = Self { root: None, terms: Vec::new(), constant: 0, exact };
        form.add(unit, value, 1, DEPTH_LIMIT);
        form.terms.retain(|&(_, scale)| scale != 0);
        form
    }

    /// The root and the terms, each with its scale.
    pub fn parts(&self) -> impl Iterator<Item = (Value, i64)> {
        self.root.map(|root| (root, 1)).into_iter().chain(self.terms.iter().copied())
    }

    /// Whether the two differ only in their constants, where `same` says which values count as equal.
    pub fn same_record(&self, other: &Self, same: impl Fn(Value, Value) -> bool) -> bool {
        let has =
            |&(value, scale): &(Value, i64)| other.terms.iter().any(|term| term.1 == scale && same(term.0, value));
        let roots = self.root.zip(other.root).map_or(self.root == other.root, |(left, right)| same(left, right));
        roots && self.terms.len() == other.terms.len() && self.terms.iter().all(has)
    }

    fn add(&mut self, unit: Unit, value: Value, scale: i64, depth: u32) {
        if let Some(constant) = value.as_int() {
            self.constant = self.constant.wrapping_add(constant.wrapping_mul(scale));
        } else if depth > 0 && self.add_parts(unit, value, scale, depth - 1) {
        } else if value.ty().is_pointer() && scale == 1 && self.root.is_none() {
            self.root = Some(value);
        } else if let Some(term) = self.terms.iter_mut().find(|term| term.0 == value) {
            term.1 = term.1.wrapping_add(scale);
        } else {
            self.terms.push((value, scale));
        }
    }

    /// Adds the operands of `value`, if it is linear in them.
    fn add_parts(&mut self, unit: Unit, value: Value, scale: i64, depth: u32) -> bool {
        let is_word = value.ty().is_pointer() || value.ty().int_bits() == Some(64);
        if value.ty().lanes().is_some() || self.exact && !is_word {
            return false;
        }
        if value.is_gep() {
            self.add_gep(unit, value, scale, depth);
            return true;
        }
        let Some(opcode) = value.opcode() else { return false };
        let factor = (value.operand_count() == 2).then(|| value.operand(1).as_int()).flatten();
        let factors: &[i64] = match (opcode, factor) {
            (Opcode::LLVMAdd, _) => &[1, 1],
            (Opcode::LLVMOr, _) if value.is_disjoint_or() => &[1, 1],
            (Opcode::LLVMSub, _) => &[1, -1],
            (Opcode::LLVMMul, Some(factor)) => &[factor],
            (Opcode::LLVMShl, Some(shift @ 0..=62)) => &[1 << shift],
            (Opcode::LLVMXor, Some(-1)) => &[-1, 1],
            _ if self.exact => return false,
            (Opcode::LLVMZExt | Opcode::LLVMSExt, _) if value.operand(0).ty().int_bits() >= Some(32) => &[1],
            (Opcode::LLVMFreeze | Opcode::LLVMPtrToInt | Opcode::LLVMIntToPtr, _) => &[1],
            (Opcode::LLVMPHI, _) if value.operands().iter().all(|&operand| operand == value.operand(0)) => &[1],
            _ => return false,
        };
        for (index, factor) in factors.iter().enumerate() {
            self.add(unit, value.operand(index), scale.wrapping_mul(*factor), depth);
        }
        true
    }

    fn add_gep(&mut self, unit: Unit, gep: Value, scale: i64, depth: u32) {
        self.add(unit, gep.operand(0), scale, depth);
        let mut stepped = gep.gep_source_type();
        for (position, index) in gep.operands().into_iter().enumerate().skip(1) {
            if position > 1 && stepped.is_struct() {
                let member = index.as_int().and_then(|member| u32::try_from(member).ok()).expect("a member's number");
                let offset = unit.member_offset(stepped, member).cast_signed();
                self.constant = self.constant.wrapping_add(offset.wrapping_mul(scale));
                stepped = stepped.member(member);
            } else {
                if position > 1 {
                    stepped = stepped.element().expect("only arrays and vectors are left to index");
                }
                self.add(unit, index, scale.wrapping_mul(unit.stride_bytes(stepped).cast_signed()), depth);
            }
        }
    }
}

/// A pointer as another pointer and an exact number of bytes.
pub fn split_offset(unit: Unit, mut pointer: Value) -> (Value, i64) {
    let mut offset = 0i64;
    while pointer.is_gep() && pointer.operands()[1..].iter().all(|index| index.as_int().is_some()) {
        let mut form = Linear { root: None, terms: Vec::new(), constant: offset, exact: true };
        form.add_gep(unit, pointer, 1, 0);
        (pointer, offset) = (pointer.operand(0), form.constant);
    }
    (pointer, offset)
}

/// False only if the pointer is derived, on every path, from a stack slot or a global.
pub fn may_be_far(pointer: Value) -> bool {
    let mut seen = HashSet::new();
    let mut pending = vec![pointer];
    while let Some(value) = pending.pop() {
        if !seen.insert(value) {
            continue;
        }
        match value.opcode() {
            _ if value.is_gep() => pending.push(value.operand(0)),
            Some(Opcode::LLVMPHI) => pending.extend(value.operands()),
            Some(Opcode::LLVMSelect) => pending.extend(&value.operands()[1..]),
            Some(Opcode::LLVMAlloca) => {}
            Some(Opcode::LLVMCall) if is_thread_local_address(value) => {}
            // Null is not here: adding an address to it is one way to turn an integer into a pointer.
            None if value.is_global() || value.is_undefined() => {}
            _ => return true,
        }
    }
    false
}

fn is_thread_local_address(call: Value) -> bool {
    Known::called_by(call) == Some(Known::ThreadLocal)
}
