//! Chooses the patterns of a group: the accesses of one nest to one object.
//!
//! Loads can each have a buffer of their own. But once the group writes, a byte must be in one place only, so all its
//! members get one pattern, which the least orderly of them decides.

use super::nests::Group;
use super::shape::{FarAccess, MAX_LINE_BYTES, Shape};
use super::sites::Sites;
use super::{ratio, share, whole};
use crate::scales::{MOVES_PER_FAULT, NEGLIGIBLE_RATIO, SMALL_RECORD_BYTES};
use crate::{AccessKind, Obstacle, Pattern};

/// Fields are selected if the nest uses at most this share of a record.
const FIELDS_SHARE: f64 = 0.5;
/// A gather with this share of a tile's moves takes that tile's loads along.
const GATHER_SHARE: f64 = 1.0 / 8.0;

pub struct Choice<'a> {
    group: &'a Group<'a>,
    heap_bytes: f64,
    /// The pattern of every member, if they must agree.
    shared: Option<Pattern>,
}

/// The part of each record that some accesses use.
struct Record {
    stride: u32,
    used_bytes: u64,
    /// Two of them touch some of the same bytes, but not all.
    ragged: bool,
}

impl<'a> Choice<'a> {
    pub fn new(group: &'a Group<'a>, sites: &Sites) -> Self {
        let mut choice = Self { group, heap_bytes: sites.peak_bytes(), shared: None };
        let writes = group.members.iter().any(|access| access.outline.kind.writes());
        choice.shared = if writes { Some(choice.for_writers()) } else { choice.for_second_reading() };
        choice
    }

    pub fn pattern(&self, access: &FarAccess) -> Pattern {
        let Some(shared) = self.shared else { return self.for_reader(access) };
        let fits = match shared {
            // A tile of its own would only take lines from under the sweeps.
            Pattern::Tile { range_share: 0.0, random: false, .. } => access.is_hot() || access.outline.width.is_none(),
            Pattern::Guard | Pattern::Tile { .. } => true,
            Pattern::Combining { .. } | Pattern::Scatter => !access.outline.kind.reads() && can_buffer(access),
            _ => can_buffer(access),
        };
        // A rare misfit, such as the copy of a merge's tail, only makes the buffers drain when it runs.
        if fits || self.deciders().any(|decider| decider.index == access.index) { shared } else { Pattern::Guard }
    }

    /// Why the access is random and yet not buffered, if it is.
    pub fn obstacle(&self, access: &FarAccess) -> Option<Obstacle> {
        let culprit =
            if self.shared.is_some() { self.deciders().find(|member| !can_buffer(member)) } else { Some(access) };
        (self.pattern(access) == RANDOM_TILE).then(|| match culprit {
            Some(culprit) if culprit.outline.kind.is_atomic() => Obstacle::Atomic,
            Some(_) => Obstacle::Unsupported { what: "a copy or comparison that is long, or of varying length".into() },
            None => Obstacle::Synchronises,
        })
    }

    /// Accesses for each byte.
    pub fn density(&self) -> f32 {
        let bytes = self.group.members.iter().map(|access| access.site_bytes).fold(0.0, f64::max);
        ratio(self.group.members.iter().map(|access| access.moves()).sum::<f64>() / bytes)
    }

    /// The members that run often enough to decide.
    fn deciders(&self) -> impl Iterator<Item = &'a FarAccess<'a>> + Clone + use<'a> {
        let volume = |access: &FarAccess| access.moves().max(1.0) * access.width();
        let hot = self.group.members.iter().copied().filter(|access| access.is_hot());
        let least = hot.clone().map(volume).fold(0.0, f64::max) / f64::from(NEGLIGIBLE_RATIO);
        // However many bytes it moves, the zeroing of a table that has grown cannot make up for faults on its updates.
        let random = hot.clone().filter(|access| matches!(access.shape, Shape::Random { .. }));
        let fewest = random.map(|access| access.touches).fold(0.0, f64::max) / f64::from(NEGLIGIBLE_RATIO);
        hot.filter(move |access| volume(access) >= least && (can_buffer(access) || access.touches >= fewest))
    }

    /// Of the busiest members that wander, the one with the widest range; and that range.
    fn wanderer(&self) -> Option<(&'a FarAccess<'a>, f64)> {
        let wanderers = self.deciders().filter_map(|access| match access.shape {
            Shape::Wander { range_bytes } => Some((access, range_bytes)),
            _ => None,
        });
        let busiest = wanderers.clone().map(|(access, _)| access.moves()).fold(0.0, f64::max);
        wanderers.filter(|(access, _)| access.moves() >= busiest / 2.0).max_by(|a, b| a.1.total_cmp(&b.1))
    }

    /// A member's shape in the light of the others'. The bursts of a rare access last long enough to see a range
    /// move on, so it looks random although it stays within the range of a busier one. It does not if it misses far more often.
    fn shape(&self, access: &FarAccess) -> Shape {
        let stays_with = |wanderer: &FarAccess| {
            let strays = access.profile.page_faults.saturating_sub(wanderer.profile.page_faults.saturating_mul(2));
            wanderer.moves() > 2.0 * access.moves() && strays as f64 * MOVES_PER_FAULT < wanderer.moves()
        };
        match (access.shape, self.wanderer()) {
            (Shape::Random { .. }, Some((wanderer, _))) if stays_with(wanderer) => wanderer.shape,
            (own, _) => own,
        }
    }

    fn for_reader(&self, access: &FarAccess) -> Pattern {
        let buffered = can_buffer(access);
        // A tile beside a gather strays now and then, and each time it maps a whole line.
        let gathered =
            self.deciders().filter(|other| can_buffer(other) && other.moves() > GATHER_SHARE * access.moves());
        let gathered = gathered.filter_map(|other| match self.shape(other) {
            Shape::Random { run_bytes } if buffered => Some(line_bytes(run_bytes)),
            _ => None,
        });
        let would_tile = match self.shape(access) {
            Shape::Cursors { .. } | Shape::Wander { .. } => true,
            Shape::Sweep { .. } => access.layout().is_none(),
            Shape::Still | Shape::Random { .. } => false,
        };
        if let Some(line_bytes) = gathered.max().filter(|_| would_tile) {
            return Pattern::Gather { writes: false, line_bytes };
        }
        match self.shape(access) {
            // A rare load of another field belongs with the loads that it accompanies.
            Shape::Still => {
                let beside = self.deciders().find(|hot| buffered && hot.outline.within == access.outline.within);
                beside.map_or(Pattern::Guard, |hot| self.for_reader(hot))
            }
            // Small objects lie in an arena by size, so a walk through them follows several cursors.
            Shape::Sweep { backward, .. } if !buffered || access.layout().is_none() => self.tile(0.0, backward),
            Shape::Sweep { backward, .. } => self.fields().unwrap_or(Pattern::Stream { backward }),
            Shape::Cursors { .. } => Pattern::SWEEP,
            Shape::Wander { range_bytes } => self.tile(range_bytes, false),
            Shape::Random { .. } if !buffered && !is_short_range(access) && !is_atomic_load(access) => RANDOM_TILE,
            Shape::Random { run_bytes } => Pattern::Gather { writes: false, line_bytes: line_bytes(run_bytes) },
        }
    }

    /// A nest that reads a short range forwards and then backwards should fetch it only once.
    fn for_second_reading(&self) -> Option<Pattern> {
        let run = |wanted: bool| {
            self.deciders().find_map(|access| match access.shape {
                Shape::Sweep { backward, run_bytes, .. } if backward == wanted => Some(run_bytes),
                _ => None,
            })
        };
        let all_sweep = self.deciders().all(|access| matches!(access.shape, Shape::Sweep { .. }));
        run(false).and(run(true)).filter(|_| all_sweep).map(|run_bytes| self.tile(run_bytes, false))
    }

    fn for_writers(&self) -> Pattern {
        let buffered = !self.group.drains_often && self.deciders().all(can_buffer);
        // Even a load that never moves would drain a write-only buffer each time.
        let least_touches =
            self.deciders().map(|access| access.touches).fold(0.0, f64::max) / f64::from(NEGLIGIBLE_RATIO);
        let reads = self.deciders().any(|access| access.outline.kind.reads())
            || self.group.members.iter().any(|access| access.outline.kind.reads() && access.touches >= least_touches);
        let (mut random_bytes, mut cursors, mut backward) = (0.0, 1, true);
        for access in self.deciders() {
            match self.shape(access) {
                Shape::Random { run_bytes } => random_bytes = run_bytes.max(random_bytes),
                Shape::Cursors { count } => cursors = count.max(cursors),
                Shape::Wander { .. } | Shape::Sweep { .. } | Shape::Still => {}
            }
            backward &= matches!(access.shape, Shape::Sweep { backward: true, .. });
        }
        let range_bytes = self.wanderer().map_or(0.0, |(_, range_bytes)| range_bytes);

        if random_bytes > 0.0 {
            let record_bytes = record(self.deciders()).map_or(0, |record| record.stride.min(SMALL_RECORD_BYTES));
            let can_scatter =
                |access: &FarAccess| can_buffer(access) || access.outline.kind == AccessKind::RelaxedStore;
            let scatters = !self.group.drains_often && !reads && self.deciders().all(can_scatter);
            match (buffered, scatters) {
                (_, true) => Pattern::Scatter,
                (false, _) => RANDOM_TILE,
                (true, _) => {
                    Pattern::Gather { writes: true, line_bytes: line_bytes(random_bytes.max(record_bytes.into())) }
                }
            }
        } else if range_bytes == 0.0 && !reads && cursors > 1 && self.deciders().all(can_buffer) {
            // Vectors grow less and less often, so a small input overstates the drains. The runtime will see.
            Pattern::Combining { count: cursors }
        } else if range_bytes > 0.0 || !buffered {
            self.tile(range_bytes, backward)
        } else if !reads && self.fills_in_order() {
            Pattern::Combining { count: cursors }
        } else {
            self.fields().filter(|_| cursors == 1).unwrap_or(self.tile(0.0, backward))
        }
    }

    /// Whether the group's stores write each byte of an array once, from the first to the last.
    fn fills_in_order(&self) -> bool {
        let Some(record) = record(self.deciders()) else { return false };
        // The stores may take turns, as in a merge, so it is their sum that must match the distance that each travels.
        let stored_bytes: f64 = self.deciders().map(|access| access.touches * access.width()).sum();
        let appends = |access: &FarAccess| match access.shape {
            Shape::Sweep { backward: false, step_bytes, .. } => {
                (0.7..1.3).contains(&(stored_bytes / (access.touches * step_bytes)))
                    && access.moves() > 0.99 * access.touches
            }
            _ => false,
        };
        !record.ragged && record.used_bytes == u64::from(record.stride) && self.deciders().all(appends)
    }

    fn fields(&self) -> Option<Pattern> {
        let sweeps = || self.deciders().filter(|access| matches!(access.shape, Shape::Sweep { .. }));
        let writes = sweeps().any(|access| access.outline.kind.writes());
        let record = record(sweeps()).filter(|record| !(writes && record.ragged))?;
        (record.used_bytes as f64 <= FIELDS_SHARE * f64::from(record.stride))
            .then_some(Pattern::Fields { stride: record.stride })
    }

    fn tile(&self, range_bytes: f64, backward: bool) -> Pattern {
        Pattern::Tile { range_share: share(range_bytes / self.heap_bytes), random: false, backward }
    }
}

pub const RANDOM_TILE: Pattern = Pattern::Tile { range_share: 0.0, random: true, backward: false };

/// A short copy of a constant length counts, for the pass can turn it into a load and a store. It can also cut a random row into such.
pub fn can_buffer(access: &FarAccess) -> bool {
    access.outline.is_row && matches!(access.shape, Shape::Random { .. })
        || !access.outline.kind.is_atomic() && access.outline.width.is_some_and(|width| width <= MAX_LINE_BYTES)
}

/// A table that threads have filled with atomics is often only read in a later phase.
fn is_atomic_load(access: &FarAccess) -> bool {
    access.outline.kind == AccessKind::AtomicLoad && access.outline.width.is_some_and(|width| width <= 8)
}

/// A string, say, that is compared or copied from. It is gathered whole, and handed over as a copy.
fn is_short_range(access: &FarAccess) -> bool {
    access.outline.kind.is_bulk() && access.width() <= f64::from(MAX_LINE_BYTES / 4)
}

pub fn line_bytes(used_bytes: f64) -> u32 {
    whole(used_bytes).min(MAX_LINE_BYTES).next_power_of_two()
}

/// `None` unless all the accesses fall on records of one size.
fn record<'a>(accesses: impl Iterator<Item = &'a FarAccess<'a>>) -> Option<Record> {
    let places: Vec<_> = accesses.map(|access| access.layout().zip(access.outline.width)).collect::<Option<_>>()?;
    let stride = places.iter().map(|(layout, _)| layout.stride).min()?;
    if !places.iter().all(|(layout, _)| layout.stride.is_multiple_of(stride)) {
        return None;
    }
    let mut fields: Vec<_> =
        places.iter().map(|&(layout, width)| (u64::from(layout.offset % stride), u64::from(width))).collect();
    fields.sort_unstable();
    fields.dedup();
    let (mut record, mut end) = (Record { stride, used_bytes: 0, ragged: false }, 0);
    for (offset, width) in fields {
        record.ragged |= offset < end;
        record.used_bytes += (offset + width).saturating_sub(offset.max(end));
        end = end.max(offset + width);
    }
    Some(record)
}
