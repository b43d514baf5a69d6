//! The inline halves of the calls that compiled loops make, as LLVM IR. `farside-abi` describes the slow halves.
//!
//! The pass links this text into each module that it rewrites, and the tests of `farside-sections` compile and run the
//! same text. It holds no number of the ABI's: `$View.span` stands for the offset of that field, `$slot.log.head` for an
//! offset in an access slot, `$TraceHead` for the size of that type, and `$LINE_BYTES` for that constant.
//!
//! `journal/fast-paths.md` says why it is not written in Rust.

use std::mem::offset_of;
use std::sync::LazyLock;

use farside_abi::*;

const SOURCE: &str = concat!(
    include_str!("nest.ll"),
    include_str!("growth.ll"),
    include_str!("runahead.ll"),
    include_str!("hashed.ll"),
    include_str!("shared.ll"),
    include_str!("strip.ll"),
    include_str!("general.ll")
);

/// One module that defines every fast path, each `linkonce_odr hidden` and `alwaysinline`.
pub fn text() -> &'static str {
    static TEXT: LazyLock<String> = LazyLock::new(|| {
        let mut pieces = SOURCE.split('$');
        let start = pieces.next().unwrap_or_default().to_owned();
        pieces.fold(start, |text, piece| {
            let end = piece.find(|c: char| !c.is_alphanumeric() && !"_.".contains(c)).unwrap_or(piece.len());
            let (name, rest) = piece.split_at(end);
            let value = offset(name).or_else(|| constant(name)).unwrap_or_else(|| panic!("the ABI has no `{name}`"));
            text + &value.cast_signed().to_string() + rest
        })
    });
    &TEXT
}

fn offset(name: &str) -> Option<usize> {
    macro_rules! look_in {
        ($($type:ident: $($field:ident)*;)*) => {$(
            if name == stringify!($type) {
                return Some(size_of::<$type>());
            }
            $(if name == concat!(stringify!($type), ".", stringify!($field)) {
                return Some(offset_of!($type, $field));
            })*
        )*};
    }
    macro_rules! look_in_slot {
        ($($kind:ident: $($field:ident)*;)*) => {$($(
            if name == concat!("slot.", stringify!($kind), ".", stringify!($field)) {
                return Some(offset_of!(AccessSlot, buffer.$kind.$field));
            }
        )*)*};
    }
    look_in! {
        AccessSlot: slice_view;
        Append: next base;
        GatherEntry: record place;
        GrowthHead: next end;
        IndexHead: last_record last_base list len room low span;
        LogHead: next end published;
        Reaches: lines table;
        Runahead: countdown limit at paused fuel end past_end contexts contexts_end waiting waiting_end strips_prefetch;
        TraceHead: cursor len room low span orders stragglers;
        View: low span base pitch;
    }
    look_in_slot! {
        combining: cursors block_shift mask key;
        fields: marks;
        growth: head claimed lines;
        hashed: index shift mask marks_distance;
        log: head low span;
        ordered: trace claimed_lines mask origin;
    }
    None
}

fn constant(name: &str) -> Option<usize> {
    Some(match name {
        // From a frame to the countdown in the header before it.
        "COUNTDOWN" => offset_of!(Header, countdown).wrapping_sub(SLOT_BYTES),
        "FAR_BASE" => FAR_BASE,
        "FAR_PREFIX" => FAR_BASE >> FAR_BITS,
        "FAR_BITS" => FAR_BITS as usize,
        "GrowthHead.WIDTH_SHIFT" => GrowthHead::WIDTH_SHIFT as usize,
        "HISTORIES" => general::HISTORIES,
        "INDEX_FACTOR" => INDEX_FACTOR,
        "LINE_BITS" => LINE_BYTES.ilog2() as usize,
        "LINE_BYTES" => LINE_BYTES,
        "LINE_MASK" => LINE_BYTES - 1,
        "MAX_WIDTH" => MAX_WIDTH,
        "Order.INNER_BITS" => Order::INNER_BITS as usize,
        "OVERSTAY" => general::OVERSTAY,
        "PAGE_BYTES" => PAGE_BYTES,
        "PATIENCE_STEPS" => general::PATIENCE_STEPS.try_into().ok()?,
        "PLACE_AHEAD" => TRACE_AHEAD * size_of::<GatherEntry>() + offset_of!(GatherEntry, place),
        "Reach.Mapped" => Reach::Mapped as usize,
        "SECTOR_BYTES" => SECTOR_BYTES,
        "SECTOR_MASK" => SECTOR_BYTES - 1,
        "UNTIMED_ALLOWANCE" => UNTIMED_ALLOWANCE,
        "VALUES_BYTES" => general::VALUES_BYTES,
        "VIEWS" => general::VIEWS,
        _ => return None,
    })
}

#[cfg(test)]
mod tests {
    #[test]
    fn every_field_is_reached_by_its_name() {
        let reaches_a_field =
            |line: &&str| line.contains("call i64 @farside.get(") || line.contains("call void @farside.set(");
        for line in super::SOURCE.lines().filter(reaches_a_field) {
            let offset = line.split(", ").nth(1).unwrap();
            assert!(offset.starts_with("i64 $") || offset.starts_with("i64 %offset"), "{line}");
        }
        assert!(!super::text().contains('$'));
    }
}
