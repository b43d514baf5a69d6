//! Emits the tables that describe a nest to the runtime, in the layouts of [`farside_abi`].

use super::checks::{Check, Layout};
use super::sections::Section;
use crate::analysis::numbering::location;
use crate::ir::{Unit, Value};
use farside_abi::{Effect, Kind, Lookup, NO_RUNAHEAD, Switching};

/// Emits a [`farside_abi::Nest`], and returns its address. Sections without accesses of their own are labelled `place`.
pub fn emit(unit: Unit, layout: &Layout, runahead_count: usize, switching: Switching, place: &str) -> Value {
    let table = |name, rows: Vec<Value>| unit.add_constant(name, rows[0].ty().constant_array(&rows)).aligned(8);
    let sections = table("farside.sections", layout.sections.iter().map(|one| section(unit, one, place)).collect());
    let accesses = table("farside.accesses", layout.checks.iter().map(|one| access(unit, layout, one)).collect());
    let counts = [switching as usize, layout.sections.len(), layout.checks.len(), runahead_count];
    let [switching, section_count, access_count, runahead_count] = counts.map(|count| index(unit, count));
    let state = unit.pointer().zero();
    let nest =
        unit.constant_struct(&[state, switching, section_count, access_count, runahead_count, sections, accesses]);
    unit.add_variable("farside.nest", nest).aligned(8)
}

/// Emits the descriptor of a loop that has no planned version. Its one section only says where it is.
pub fn emit_unplanned(unit: Unit, place: &str) -> Value {
    let sections =
        unit.add_constant("farside.sections", section(unit, &Section::new(Kind::Guard, Vec::new()), place)).aligned(8);
    let [switching, one, none] = [Switching::OnlyToGeneral as usize, 1, 0].map(|count| index(unit, count));
    let nest = unit.constant_struct(&[unit.pointer().zero(), switching, one, none, none, sections, sections]);
    unit.add_variable("farside.nest", nest).aligned(8)
}

fn index(unit: Unit, number: usize) -> Value {
    unit.int(32).constant(number as u64)
}

fn section(unit: Unit, section: &Section, place: &str) -> Value {
    let label = section.hottest().map_or(place.into(), |member| location(member.access.instruction).to_string());
    let record_bytes = match (section.kind, section.hottest()) {
        (Kind::Combining | Kind::Partition, Some(member)) => member.planned.scanned_record_bytes,
        _ => section.line_bytes,
    };
    unit.constant_struct(&[
        unit.i32(section.kind as u32),
        unit.i32(section.runahead.unwrap_or(NO_RUNAHEAD)),
        unit.i32(section.stride.cast_unsigned()),
        unit.i32(record_bytes),
        unit.i32(if section.aligned { Lookup::Hashed } else { Lookup::InOrder } as u32),
        unit.f32(section.range_share),
        unit.f32(section.density),
        unit.add_constant("farside.site", unit.constant_string(label.as_bytes())),
    ])
}

fn access(unit: Unit, layout: &Layout, check: &Check) -> Value {
    let section = &layout.sections[check.section];
    let holds = |&&(start, width): &&(u32, u32)| (start..start + width).contains(&check.offset);
    let column = section.columns.iter().find(holds).filter(|_| section.kind == Kind::Fields);
    let (column_offset, column_width) = column.copied().unwrap_or_default();
    let is_atomic = section.kind == Kind::Scatter && check.parts.iter().any(|(access, _)| access.is_atomic());
    let needs_bytes = check.parts.iter().any(|(access, _)| access.reads() || access.is_atomic());
    let effect = match section.kind {
        Kind::Shared if section.holds_arguments && check.width == 1 || check.parts.is_empty() => Effect::Argument,
        Kind::Shared if check.stores && needs_bytes => Effect::ReadModifyWrite,
        Kind::Fields if check.stores && !layout.allocates => Effect::ElidableStore,
        _ if is_atomic => Effect::AtomicStore,
        _ if check.stores => Effect::Store,
        _ => Effect::Load,
    };
    let forecaster = check.forecaster.and_then(|runahead| u32::try_from(runahead).ok()).unwrap_or(NO_RUNAHEAD);
    let numbers =
        [effect as u32, check.width, check.offset, column_offset, column_width, forecaster].map(|n| unit.i32(n));
    unit.constant_struct(&[&[index(unit, check.section)][..], &numbers].concat())
}
