//! Calls to the inline halves of the runtime's calls, which `farside-fast-paths` defines.

use super::checks::{Check, Layout};
use crate::ir::{Builder, Function, Unit, Value};
use farside_abi::{Kind, SLOT_BYTES};

/// Adds the fast paths to a module. LLVM's optimiser inlines those that are used, and drops them all.
pub fn link(unit: Unit) {
    unit.link_text(farside_fast_paths::text());
}

/// Calls a function that `farside-fast-paths` defines.
pub fn call(builder: &Builder, name: &str, arguments: &[Value]) -> Value {
    builder.call(builder.unit().function(name).expect("the fast paths are linked in"), arguments)
}

/// About how many blocks a function will have once its fast paths have been inlined.
pub fn blocks_when_inlined(function: Function) -> usize {
    const BLOCKS_PER_CALL: usize = 3;
    let is_inlined = |call: &Value| {
        call.callee().is_some_and(|callee| callee.name().starts_with("farside.") && branches(callee))
            && call.call_attribute("noinline").is_none()
    };
    function.blocks().len() + BLOCKS_PER_CALL * function.instructions().into_iter().filter(is_inlined).count()
}

/// Many fast paths only compute an address, and add no block to their caller.
fn branches(fast_path: Function) -> bool {
    let callees = || fast_path.instructions().into_iter().filter(|one| one.is_call()).filter_map(Value::callee);
    fast_path.blocks().len() > 1 || callees().any(|callee| callee != fast_path && branches(callee))
}

/// The address of one of a frame's slots.
pub fn slot(builder: &Builder, frame: Value, index: usize) -> Value {
    builder.offset(frame, builder.unit().i64((index * SLOT_BYTES) as u64))
}

/// A pointer moved by a constant.
pub fn shift(builder: &Builder, pointer: Value, bytes: i64) -> Value {
    builder.offset(pointer, builder.unit().i64(bytes.cast_unsigned()))
}

/// The constants with which one check calls its fast paths.
pub struct Shape {
    kind: Kind,
    is_hashed: bool,
    stores: Value,
    width: Value,
    /// The most that any check of its section has.
    widest: Value,
    /// Gathers: the bytes of a line, and how far into one a traced access starts.
    line: Value,
    offset: Value,
    /// Fields: the stride, as the inverse of its odd part and its power of two.
    row: [Value; 2],
    /// Partitions: which cursor it appends to. This alone is no constant.
    key: Option<Value>,
}

impl Shape {
    /// The shape of one of a layout's checks.
    pub fn new(unit: Unit, layout: &Layout, check: &Check) -> Self {
        let section = &layout.sections[check.section];
        let stride = u64::from(section.stride.unsigned_abs().max(1));
        let twos = stride.trailing_zeros();
        let widths = layout.checks.iter().filter(|other| other.section == check.section).map(|other| other.width);
        Self {
            kind: section.kind,
            is_hashed: section.aligned,
            stores: unit.int(1).constant(check.stores.into()),
            width: unit.i64(check.width.into()),
            widest: unit.i64(widths.max().unwrap_or(0).into()),
            line: unit.i64(section.line_bytes.into()),
            offset: unit.i64(check.offset.into()),
            row: [unit.i64(inverse(stride >> twos)), unit.i64(twos.into())],
            key: check.key,
        }
    }

    /// The pointer that the real loop's buffered access must use instead of `address`.
    pub fn redirect(&self, builder: &Builder, slot: Value, address: Value) -> Value {
        let (name, constants) = match self.kind {
            Kind::Stream => ("farside.stream", Vec::new()),
            Kind::Fields => ("farside.field", [&self.row[..], &[self.stores]].concat()),
            Kind::Combining => ("farside.append", vec![self.width]),
            Kind::Growth => ("farside.log_append", vec![self.width, self.widest]),
            Kind::Gather if self.is_hashed => ("farside.hashed", vec![self.width, self.line, self.stores]),
            Kind::Gather => ("farside.gather", vec![self.offset]),
            Kind::Scatter => ("farside.scatter", vec![self.width]),
            Kind::Partition => (
                "farside.append_keyed",
                vec![self.width, builder.to_i64(self.key.expect("a partition's check has a key"))],
            ),
            Kind::Guard | Kind::Tile | Kind::Shared | Kind::ListRanking => {
                unreachable!("only buffered accesses change their addresses")
            }
        };
        call(builder, name, &[&[slot, address][..], &constants].concat())
    }

    /// The pointer from which a runahead slice may load instead of `address`, or null. Only an in-order gather has a `latest` entry.
    pub fn load_ahead(
        &self,
        builder: &Builder,
        slot: Value,
        address: Value,
        order: Value,
        latest: Option<Value>,
    ) -> Value {
        let (name, rest) = match self.kind {
            Kind::Fields => ("farside.load_field_ahead", self.row.to_vec()),
            Kind::Gather if self.is_hashed => ("farside.load_hashed_ahead", vec![self.width, self.line]),
            Kind::Gather => ("farside.load_gathered_ahead", std::iter::once(self.offset).chain(latest).collect()),
            _ => ("farside.load_ahead", Vec::new()),
        };
        call(builder, name, &[&[slot, address, order][..], &rest].concat())
    }

    /// Asks for an access whose value a slice does not need.
    pub fn want(&self, builder: &Builder, slot: Value, address: Value, order: Value) {
        if self.is_hashed {
            call(builder, "farside.want_hashed", &[slot, address, order, self.width, self.line]);
        } else if self.kind == Kind::Gather {
            call(builder, "farside.want_gather", &[slot, address, order, self.offset]);
        } else {
            call(builder, "farside.want", &[slot, address, order]);
        }
    }

    /// Asks for a whole list, of a hashed gather or the shared cache. The result says whether it has arrived.
    pub fn want_list(&self, builder: &Builder, slot: Value, address: Value, order: Value, bytes: Value) -> Value {
        if self.kind == Kind::Shared {
            return call(builder, "farside.want_sectors", &[slot, address, order, bytes]);
        }
        call(builder, "farside.want_list", &[slot, address, order, bytes, self.line])
    }
}

/// The inverse of an odd number, modulo 2^64. Each of Newton's steps doubles the bits that are right.
fn inverse(odd: u64) -> u64 {
    (0..5).fold(odd, |guess, _| guess.wrapping_mul(2u64.wrapping_sub(odd.wrapping_mul(guess))))
}

#[cfg(test)]
mod tests {
    #[test]
    fn inverses_multiply_to_one() {
        for odd in [1, 3, 7, 25, 0x7fff_ffff] {
            assert_eq!(super::inverse(odd).wrapping_mul(odd), 1);
        }
    }
}
