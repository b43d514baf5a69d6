//! Says how one access moves, from its bursts alone.

use super::program::Function;
use super::sites::Sites;
use super::whole;
use crate::scales::{LOCAL_SHARE, MIN_SAMPLES, MOVES_PER_FAULT, NEGLIGIBLE_RATIO, TINY_SHARE};
use crate::{AccessOutline, AccessProfile, Layout, SiteId};
use std::collections::BTreeMap;
/// An access that jumps in this share of its bursts is judged by those alone.
const JUMPING_SHARE: f64 = 1.0 / 64.0;
/// The two shares by which moves are judged: a habit of nearly all of them, and one of most.
const NEARLY_ALL: f64 = 0.85;
const MOST: f64 = 0.6;
/// A sweep goes in runs of at least this length.
const SWEEP_RUN_BYTES: f64 = 2048.0;
/// And it skips fewer records than this at each step.
const SPARSE_RECORDS: f64 = 16.0;
/// An access that wanders keeps to this many ranges. They are tiny together, or else they fit in local memory and move on.
const MAX_RANGES: f64 = 16.0;
/// The ranges of this many threads leave much of their site untouched.
const MAX_THREADS: u32 = 4;
/// An access may count as following a sweep only if the sweep moves at least this many times as often.
const LEADER_MOVES: f64 = 16.0;
/// The widest line that a gather fetches.
pub const MAX_LINE_BYTES: u32 = 256;

/// How an access moves.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Shape {
    /// Hardly at all.
    Still,
    /// In long runs of short steps.
    Sweep { backward: bool, step_bytes: f64, run_bytes: f64 },
    /// Forward, at several places in turn.
    Cursors { count: u32 },
    /// Anywhere within a small part of its objects.
    Wander { range_bytes: f64 },
    /// Anywhere, using this many bytes at each place.
    Random { run_bytes: f64 },
}

/// An access that touches a site.
pub struct FarAccess<'a> {
    /// Its position in the function's outline.
    pub index: usize,
    pub outline: &'a AccessOutline,
    pub profile: &'a AccessProfile,
    /// The site that it touches most.
    pub site: SiteId,
    /// How often it touches any.
    pub touches: f64,
    /// Those that it touches more than by accident, and their peak sizes.
    pub touched_sites: Vec<SiteId>,
    pub site_bytes: f64,
    pub shape: Shape,
    /// It is left to page faults, and has so few that it is no reason for a general version either.
    pub is_harmless: bool,
}

impl<'a> FarAccess<'a> {
    pub fn all(function: &Function<'a>, sites: &Sites) -> Vec<Self> {
        let accesses = function.profile.accesses.iter();
        let mut all: Vec<_> = accesses
            .filter_map(|(&index, profile)| Self::new(index, &function.outline.accesses[index], profile, sites))
            .collect();
        // Rows that an index picks may rise and yet lie far apart, as do those of one key or of one partition. But a field
        // that a filter lets through comes more cheaply with the fields that the filter has read.
        let is_picked = |access: &Self| {
            let accompanies = |other: &Self| {
                (other.site, other.outline.within) == (access.site, access.outline.within)
                    && other.sparsity() == Some(false)
            };
            access.sparsity() == Some(true) && !(access.outline.feeders.is_empty() && all.iter().any(accompanies))
        };
        let picked: Vec<_> = (0..all.len()).filter(|&index| is_picked(&all[index])).collect();
        picked.into_iter().for_each(|index| all[index].shape = Shape::Random { run_bytes: all[index].width() });
        let led: Vec<_> = (0..all.len()).filter(|&index| all.iter().any(|one| all[index].is_led_by(one))).collect();
        led.into_iter().for_each(|index| all[index].shape = Shape::Still);
        all
    }

    /// Whether it mostly lands where a far busier sweep is at work, as a quicksort's choice of pivots does. Its bursts last
    /// through so many sweeps that it looks random.
    fn is_led_by(&self, leader: &Self) -> bool {
        let motion = &self.profile.motion;
        let jumps = self.moves() - self.touches * (motion.forward + motion.backward) / motion.touches;
        matches!(leader.shape, Shape::Sweep { .. })
            && leader.site == self.site
            && jumps * 2.0 < self.moves()
            && self.moves() * LEADER_MOVES < leader.moves()
            && jumps * MOVES_PER_FAULT < leader.moves()
    }

    /// For a sweep: whether it skips most records.
    fn sparsity(&self) -> Option<bool> {
        let Shape::Sweep { step_bytes, .. } = self.shape else { return None };
        let stride = self.layout().map_or(f64::INFINITY, |layout| layout.stride.into());
        Some(step_bytes > f64::from(MAX_LINE_BYTES).max(SPARSE_RECORDS * stride))
    }

    fn new(index: usize, outline: &'a AccessOutline, profile: &'a AccessProfile, sites: &Sites) -> Option<Self> {
        let mut by_site = BTreeMap::<SiteId, f64>::new();
        for (&context, touches) in &profile.contexts {
            if let Some(site) = sites.of_context(context) {
                *by_site.entry(site).or_default() += touches;
            }
        }
        let (&site, &most) = by_site.iter().max_by(|a, b| a.1.total_cmp(b.1))?;
        let touched = by_site.iter().filter(|&(_, &touches)| touches >= most / 100.0);
        let touched_sites: Vec<_> = touched.map(|(&site, _)| site).collect();
        let site_bytes = touched_sites.iter().map(|site| sites.all()[site.index()].peak_bytes).sum();
        let touches = by_site.values().sum();
        let mut access = Self {
            index,
            outline,
            profile,
            site,
            touches,
            touched_sites,
            site_bytes,
            shape: Shape::Still,
            is_harmless: false,
        };
        access.shape = access.classify(sites.peak_bytes());
        if sites.all()[site.index()].is_shuffled {
            access.shape = access.among_shuffled_blocks();
        }
        Some(access)
    }

    /// The scan of a long list passes for a sweep, and searches of a short one for a range that moves on. But if the next list lies
    /// anywhere, a tile would fetch a whole line for each.
    fn among_shuffled_blocks(&self) -> Shape {
        let page_faults = self.profile.page_faults as f64;
        match self.shape {
            _ if self.layout().is_some() || self.outline.width.is_none() => self.shape,
            Shape::Sweep { run_bytes, .. } if page_faults * f64::from(NEGLIGIBLE_RATIO) > self.moves() => {
                Shape::Random { run_bytes }
            }
            Shape::Wander { range_bytes } if range_bytes < SWEEP_RUN_BYTES && page_faults > MIN_SAMPLES.into() => {
                Shape::Random { run_bytes: range_bytes }
            }
            other => other,
        }
    }

    /// Whether it appends to the blocks of an arena in turns, and so writes much of its site.
    pub fn fills_many_blocks(&self) -> bool {
        let motion = &self.profile.motion;
        self.outline.kind.writes()
            && self.layout().is_none()
            && matches!(self.shape, Shape::Cursors { .. } | Shape::Random { .. })
            && motion.forward < (1.0 - MOST) * motion.touches
            && self.touches * self.width() * SPARSE_RECORDS > self.site_bytes
    }

    pub fn is_hot(&self) -> bool {
        self.shape != Shape::Still
    }

    /// The mean number of bytes that it touches.
    pub fn width(&self) -> f64 {
        self.outline.width.map_or(self.profile.bulk_bytes as f64 / self.profile.count.max(1) as f64, f64::from)
    }

    /// How often it goes to a new far address.
    pub fn moves(&self) -> f64 {
        let motion = &self.profile.motion;
        self.touches * (1.0 - motion.repeats / motion.touches)
    }

    /// Its commonest place in an array of records, if it mostly touches such arrays.
    pub fn layout(&self) -> Option<Layout> {
        let layouts = &self.profile.layouts;
        let in_arrays: f64 = layouts.iter().map(|&(_, touches)| touches).sum();
        let commonest = layouts.iter().max_by(|a, b| a.1.total_cmp(&b.1));
        commonest.filter(|_| in_arrays * 2.0 > self.profile.motion.touches).map(|&(layout, _)| layout)
    }

    fn classify(&self, heap_bytes: f64) -> Shape {
        let width = self.width();
        if width >= SWEEP_RUN_BYTES {
            return Shape::Sweep { backward: false, step_bytes: width, run_bytes: width };
        }
        if self.moves() < f64::from(MIN_SAMPLES) || self.moves().is_nan() {
            return Shape::Still;
        }

        // A gather serves a sweep at a few times the cost, but a stream would serve random accesses at a thousand.
        let AccessProfile { motion, jumping, .. } = self.profile;
        let often_jumps = jumping.touches - jumping.repeats
            >= f64::from(MIN_SAMPLES).max(JUMPING_SHARE * (motion.touches - motion.repeats));
        let motion = if often_jumps { jumping } else { motion };
        let moves = motion.touches - motion.repeats;
        let backward = motion.backward > motion.forward;
        let (steps, bytes) =
            if backward { (motion.backward, motion.backward_bytes) } else { (motion.forward, motion.forward_bytes) };
        let run_bytes = bytes / (moves - steps).max(1.0);

        let [cursors, ranges, range_bytes] =
            [motion.cursors, motion.ranges, motion.range_bytes].map(|sum| sum / motion.touches);
        // A table for each thread is as much in use, all at once, as one that they share.
        let compact = ranges <= MAX_RANGES
            && range_bytes * f64::from(self.profile.threads.min(MAX_THREADS)) <= self.site_bytes * MOST;
        // Scans of a tree's nodes step forward too, but come back to its top all the time.
        let returns = motion.disorders - motion.repeats > (1.0 - MOST) * moves && !backward && !compact;
        if steps >= NEARLY_ALL * moves && run_bytes >= SWEEP_RUN_BYTES && !returns {
            return Shape::Sweep { backward, step_bytes: bytes / steps, run_bytes };
        }
        let tiny = range_bytes <= f64::from(TINY_SHARE) * heap_bytes;
        let moves_on = range_bytes <= f64::from(LOCAL_SHARE) * heap_bytes && motion.revisits * 2.0 < motion.compared;
        let in_runs = steps >= MOST * moves;
        let appends = motion.appends >= MOST * moves
            && motion.disorders - motion.repeats <= (1.0 - NEARLY_ALL) * motion.appends
            && !(in_runs && self.outline.kind.reads());
        // Many cursors in one tiny range are a block's counting sort, which needs no buffers.
        if appends && !(compact && tiny && cursors > MAX_RANGES * ranges) {
            Shape::Cursors { count: whole(cursors - motion.repeats / motion.touches * cursors) }
        } else if compact && (tiny || moves_on) {
            Shape::Wander { range_bytes }
        } else {
            Shape::Random { run_bytes: if in_runs { run_bytes + width } else { width } }
        }
    }
}
