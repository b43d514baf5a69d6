//! A section as the pass sees it: planned accesses that share buffers and a policy.

use super::advice::PlannedAccess;
use crate::analysis::{access::Access, address::Linear, induction, loops::Loop};
use crate::ir::Value;
use farside_abi::Kind;
use farside_plan::{Obstacle, Pattern};

/// A profiling run may well have fewer cursors than the real one.
pub const MANY_CURSORS: u32 = 24;

/// One planned access.
#[derive(Clone)]
pub struct Member {
    pub access: Access,
    pub planned: PlannedAccess,
    pub form: Linear,
    /// Fields and read-only gathers: its distance from the record's first selected byte.
    pub offset: u32,
}

impl Member {
    /// Where it starts in its record.
    pub fn start(&self) -> i64 {
        self.form.constant
    }

    /// Where it ends in its record.
    pub fn end(&self) -> i64 {
        self.start().saturating_add_unsigned(self.access.bytes().unwrap_or(0))
    }

    /// Whether the two addresses are expected to differ by a constant.
    pub fn shares_record(&self, other: &Member) -> bool {
        self.form.same_record(&other.form, induction::are_alike) && self.start().abs_diff(other.start()) < 4096
    }

    /// Whether both go on from a place that the nest has loaded, by steps of their own: as do the words and the last bytes
    /// of a string.
    pub fn shares_start(&self, other: &Member, nest: &Loop) -> bool {
        let has = |member: &Member, part: &(Value, i64)| member.form.parts().any(|own| own == *part);
        let (common, own): (Vec<_>, Vec<_>) =
            self.form.parts().chain(other.form.parts()).partition(|part| has(self, part) && has(other, part));
        let varies = |value: Value| !induction::is_invariant(nest, value);
        common.iter().any(|&(value, _)| value.is_load() && varies(value))
            && own.iter().all(|&(value, _)| !value.is_load() && !value.ty().is_pointer() && varies(value))
    }

    /// Whether both are in one element of an array, although an index chooses among its fields, as in `edges[i].ends[side]`.
    pub fn shares_element(&self, other: &Member, nest: &Loop) -> bool {
        let element = |member: &Member| {
            let mut element = member.clone();
            let size = member.form.terms.iter().map(|(_, scale)| scale.unsigned_abs()).max().unwrap_or(0);
            element
                .form
                .terms
                .retain(|&(value, scale)| scale.unsigned_abs() == size || !induction::is_invariant(nest, value));
            element
        };
        element(self).shares_record(&element(other))
    }
}

/// Accesses that share buffers and a policy. The numbers are those of [`farside_abi::Section`].
pub struct Section {
    pub kind: Kind,
    pub members: Vec<Member>,
    pub stride: i32,
    pub line_bytes: u32,
    pub aligned: bool,
    pub range_share: f32,
    pub density: f32,
    /// Fields and read-only gathers: the offset and the width of each selected range.
    pub columns: Vec<(u32, u32)>,
    /// Cursors whose members are one append: the pointers that must not be far. See [`fills`](super::fills).
    pub fill: Option<Vec<Value>>,
    /// Its members are not accesses: see [`shared::arguments`](super::shared::arguments).
    pub holds_arguments: bool,
    /// For a [ranked list](super::list_ranking), which has no members: the load of the link whose value it predicts.
    pub link: Option<Value>,
    pub runahead: Option<u32>,
    pub obstacle: Option<Obstacle>,
    /// The members whose addresses its runahead slice cannot compute.
    pub unpredicted: Vec<Access>,
}

impl Section {
    /// A section with no parameters.
    pub fn new(kind: Kind, members: Vec<Member>) -> Self {
        let is_random = |member: &&Member| is_random(member.planned.pattern);
        let density =
            members.iter().filter(is_random).map(|member| member.planned.density).fold(0.0, |sum, one| sum + one);
        let (columns, runahead, obstacle) = (Vec::new(), None, None);
        Self {
            kind,
            members,
            stride: 0,
            line_bytes: 0,
            aligned: false,
            range_share: 0.0,
            density,
            columns,
            fill: None,
            holds_arguments: false,
            link: None,
            runahead,
            obstacle,
            unpredicted: Vec::new(),
        }
    }

    /// A section that runs in place.
    pub fn tile(members: Vec<Member>, obstacle: Option<Obstacle>) -> Self {
        let share = |member: &Member| match member.planned.pattern {
            Pattern::Tile { range_share, .. } => range_share,
            _ => 0.0,
        };
        let range_share = members.iter().map(share).fold(0.0, f32::max);
        Self { range_share, obstacle, ..Self::new(Kind::Tile, members) }
    }

    /// Gives up buffering.
    pub fn demote(&mut self, obstacle: Obstacle) {
        *self = Self::tile(std::mem::take(&mut self.members), Some(obstacle));
    }

    /// Whether its accesses go to private buffers rather than to mapped lines.
    pub fn is_buffered(&self) -> bool {
        !matches!(self.kind, Kind::Guard | Kind::Tile | Kind::Shared | Kind::ListRanking)
    }

    /// Whether a load may be served from a buffer, which an acquire would make stale.
    pub fn buffers_loads(&self) -> bool {
        self.is_buffered() && !matches!(self.kind, Kind::Combining | Kind::Partition | Kind::Scatter | Kind::Growth)
    }

    /// Whether any of its accesses writes.
    pub fn stores(&self) -> bool {
        self.members.iter().any(|member| member.access.writes())
    }

    /// Whether its addresses jump about, so that a slice should predict them.
    pub fn wants_runahead(&self) -> bool {
        self.members.iter().any(|member| is_random(member.planned.pattern))
    }

    /// Whether it appends to so many cursors that they do not fit the processor's first cache.
    pub fn has_many_cursors(&self) -> bool {
        let are_many = |member: &Member| matches!(member.planned.pattern, Pattern::Combining { count: MANY_CURSORS.. });
        self.kind == Kind::Combining && self.fill.is_none() && self.members.iter().any(are_many)
    }

    /// The member that ran most often.
    pub fn hottest(&self) -> Option<&Member> {
        self.members.iter().rev().max_by_key(|member| member.planned.count)
    }
}

/// Whether its addresses jump about.
pub fn is_random(pattern: Pattern) -> bool {
    matches!(pattern, Pattern::Gather { .. } | Pattern::Scatter | Pattern::Shared | Pattern::Tile { random: true, .. })
}

/// Sets each member's offset, and returns the bytes from the record's first selected byte to its last.
pub fn measure(record: &mut [Member]) -> u32 {
    let first = record.iter().map(Member::start).min().unwrap_or(0);
    let distance = |to: i64| u32::try_from(to.abs_diff(first)).expect("a record's fields are near one another");
    record.iter_mut().for_each(|member| member.offset = distance(member.start()));
    record.iter().map(|member| distance(member.end())).max().unwrap_or(0)
}
