//! What the planner asks of the pass and the runtime.
//!
//! A plan holds ratios, never sizes, so that it serves any input and any budget. Its counts come from the profiled
//! run, and mean something only beside one another.

use crate::document::{Document, require};
use crate::{FunctionId, Location, Obstacle, Ordinal, SectionKind, SiteId};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// The decisions for one program.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    /// The allocation sites that hold a real share of the heap, largest first.
    pub sites: Vec<SitePlan>,
    /// The functions that touch or allocate them. All others are left as they are.
    pub functions: BTreeMap<FunctionId, FunctionPlan>,
    /// The functions that have a part in the general tier.
    #[serde(default)]
    pub general: BTreeMap<FunctionId, GeneralPlan>,
}

impl Plan {
    /// The sites that are used mostly by scans of a few fields, apart from being filled, and the size of their records. Lenders had
    /// better store those in columns from the start.
    pub fn scanned_records(&self) -> BTreeMap<SiteId, u32> {
        // How often each site is accessed: by the stride of a scan of fields, or else under `None`.
        let mut uses: BTreeMap<SiteId, BTreeMap<Option<u32>, u128>> = BTreeMap::new();
        for access in self.functions.values().flat_map(|function| function.accesses.values()) {
            let stride = match access.pattern {
                _ if access.inferred => continue,
                Pattern::Combining { .. } => continue,
                Pattern::Fields { stride } => Some(stride),
                _ => None,
            };
            *uses.entry(access.site).or_default().entry(stride).or_default() += u128::from(access.count);
        }
        let majority = |counts: &BTreeMap<Option<u32>, u128>| {
            let total: u128 = counts.values().sum();
            *counts.iter().find(|(_, count)| **count > total / 2)?.0
        };
        uses.iter().filter_map(|(&site, counts)| Some((site, majority(counts)?))).collect()
    }
}

/// A function that gets a speculative twin, and general versions of itself or of its loops.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct GeneralPlan {
    /// The loops that a governor may move to the general tier, whether or not they are planned nests.
    pub governed_loops: BTreeSet<Ordinal>,
    /// Such a loop can call it, so all of it has a general version.
    pub is_called: bool,
    /// It did a real share of the work, and so is compiled for speed rather than size.
    pub is_hot: bool,
    /// The loops that ran long. A twin guesses its way on through them, rather than wait for what it lacks.
    pub long_loops: BTreeSet<Ordinal>,
}

/// An allocation site whose objects live far.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SitePlan {
    /// `file:line`, for statistics and messages.
    pub label: String,
    /// The most that it held at once, as a share of the heap's peak.
    pub peak_share: f32,
    /// The share of the run during which it held at least half of that.
    pub lifetime_share: f32,
    /// Accesses for each byte that it held at its peak.
    pub density: f32,
    /// How many lender pairs each object is striped over, for each four of the job's cores; 0 is as many as is useful.
    pub stripe_width: u32,
}

/// The decisions for one function, by the ordinals of its instructions.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FunctionPlan {
    /// Its symbol, for people.
    pub symbol: String,
    /// How often it was called.
    pub entries: u64,
    /// The accesses that touch a site. Any other access touched only local memory, or hardly ran.
    pub accesses: BTreeMap<Ordinal, AccessPlan>,
    /// The other accesses that ran often. They touched only stacks, temporaries and small objects.
    #[serde(default)]
    pub local_accesses: BTreeSet<Ordinal>,
    /// The accesses in `accesses` that the general tier can take over.
    #[serde(default)]
    pub general_accesses: BTreeSet<Ordinal>,
    /// Every loop that ran.
    pub loops: BTreeMap<Ordinal, LoopPlan>,
    /// Every call that ran, memory intrinsics apart.
    pub calls: BTreeMap<Ordinal, CallPlan>,
    /// A nest that has sectors calls it. Its accesses that have no pattern, or only a guard's, go through them too.
    #[serde(default)]
    pub shares: bool,
}

impl FunctionPlan {
    /// The first [group](AccessPlan::group) after all that are in use.
    pub(crate) fn next_group(&self) -> u32 {
        self.accesses.values().map(|access| access.group.max(access.source_group) + 1).max().unwrap_or(0)
    }
}

/// A load, store, atomic or memory intrinsic that touches a site.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AccessPlan {
    /// How it should be served. For a copy, this is about the destination.
    pub pattern: Pattern,
    /// For a copy whose source is far: how that should be served.
    pub source_pattern: Option<Pattern>,
    /// The site that it touches most.
    pub site: SiteId,
    /// Accesses of a function that have the same group were seen in the same object at the same time.
    pub group: u32,
    /// The group of a copy's source, if it has a pattern.
    pub source_group: u32,
    /// How often it ran.
    pub count: u64,
    /// It did not run, and everything here is that of another copy of its loop.
    pub inferred: bool,
    /// Its accesses for each byte of the objects that it touches.
    pub density: f32,
    /// Why a random access is not buffered.
    pub obstacle: Option<Obstacle>,
    /// Where it is.
    pub location: Location,
}

impl AccessPlan {
    /// Its pattern, and that of its source if it has one.
    pub(crate) fn patterns(&self) -> impl Iterator<Item = Pattern> + use<> {
        self.source_pattern.into_iter().chain([self.pattern])
    }

    /// A copy whose groups are counted from `first_group`.
    pub(crate) fn regrouped(&self, first_group: u32) -> Self {
        Self { group: first_group + self.group, source_group: first_group + self.source_group, ..self.clone() }
    }
}

/// How an access moves through memory, and so which kind of section serves it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Pattern {
    /// Rare, or always at the same place: served where it is mapped, with no hints.
    Guard,
    /// Served where it is mapped, with lines fetched ahead and retired behind.
    Tile {
        /// The range that one thread works in at a time, as a share of the heap's peak; 0 for a plain sweep.
        range_share: f32,
        /// The range is the whole object and does not move, so the object should be pinned.
        random: bool,
        /// The range moves towards lower addresses.
        backward: bool,
    },
    /// Read-only and mostly sequential.
    Stream {
        /// It moves towards lower addresses.
        backward: bool,
    },
    /// A constant stride, over records of which the nest uses only a part.
    Fields {
        /// The record's size in bytes.
        stride: u32,
    },
    /// Write-only appends.
    Combining {
        /// How many places one thread appended to in the profiled run. A larger input may have more, unless it is 1.
        count: u32,
    },
    /// Appends to many vectors that grow meanwhile, and the copies by which they grow.
    Growth,
    /// Random loads, or loads and stores, over a large range.
    Gather {
        /// The nest also stores to the object.
        writes: bool,
        /// The bytes used around each random address: a power of two.
        line_bytes: u32,
    },
    /// Random stores over a large range, which the nest does not read.
    Scatter,
    /// Random accesses of any kind that can be neither buffered nor pinned: small lines that all threads share.
    Shared,
}

impl Pattern {
    /// The tile of a plain forward sweep, which is right for any access.
    pub const SWEEP: Self = Self::Tile { range_share: 0.0, random: false, backward: false };

    /// The kind of section that serves it.
    pub fn kind(self) -> SectionKind {
        match self {
            Self::Guard => SectionKind::Guard,
            Self::Tile { .. } => SectionKind::Tile,
            Self::Stream { .. } => SectionKind::Stream,
            Self::Fields { .. } => SectionKind::Fields,
            Self::Combining { .. } => SectionKind::Combining,
            Self::Growth => SectionKind::Growth,
            Self::Gather { .. } => SectionKind::Gather,
            Self::Scatter => SectionKind::Scatter,
            Self::Shared => SectionKind::Shared,
        }
    }

    /// Whether its addresses jump about.
    pub fn is_random(self) -> bool {
        matches!(self, Self::Gather { .. } | Self::Scatter | Self::Shared | Self::Tile { random: true, .. })
    }

    fn is_valid(self) -> bool {
        match self {
            Self::Guard | Self::Stream { .. } | Self::Growth | Self::Scatter | Self::Shared => true,
            Self::Tile { range_share, .. } => is_share(range_share),
            Self::Fields { stride } => stride > 0,
            Self::Combining { count } => count > 0,
            Self::Gather { line_bytes, .. } => line_bytes.is_power_of_two(),
        }
    }
}

/// How much a loop ran.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LoopPlan {
    /// How often it was entered.
    pub entries: u64,
    /// How often its header ran.
    pub iterations: u64,
    /// The accesses inside it were planned together, as one nest.
    pub nest: bool,
    /// Page faults would serve it, and its sections could cost more. So they are kept for the case that the profile was wrong.
    #[serde(default)]
    pub is_paged_first: bool,
}

impl LoopPlan {
    /// The mean number of iterations for each entry.
    pub fn trip_count(&self) -> u64 {
        self.iterations / self.entries.max(1)
    }
}

/// A call that ran.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CallPlan {
    /// How often.
    pub count: u64,
    /// What it allocates, directly or not, belongs to this site.
    pub site: Option<SiteId>,
    /// What it allocates are temporaries, which stay local although a call around it has a site.
    pub temporary: bool,
    /// It leads to a function that [shares](FunctionPlan::shares).
    #[serde(default)]
    pub shares: bool,
}

fn is_share(value: f32) -> bool {
    (0.0..=1.0).contains(&value)
}

fn is_density(value: f32) -> bool {
    value.is_finite() && value >= 0.0
}

impl Document for Plan {
    const KIND: &'static str = "plan";

    fn validate(&self) -> Result<(), String> {
        for site in &self.sites {
            require(is_share(site.peak_share) && is_share(site.lifetime_share), "a site's share is out of range")?;
            require(is_density(site.density), "a site's density is out of range")?;
        }
        let exists = |site: SiteId| site.index() < self.sites.len();
        for function in self.functions.values() {
            for access in function.accesses.values() {
                require(exists(access.site), "an access touches an unknown site")?;
                require(is_density(access.density), "an access's density is out of range")?;
                require(access.patterns().all(Pattern::is_valid), "a pattern's parameter is out of range")?;
            }
            let mut tags = function.calls.values().filter_map(|call| call.site);
            require(tags.all(exists), "a call is tagged with an unknown site")?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The size of the scanned records of a site with these patterns and counts.
    fn scanned_record_bytes(uses: &[(Pattern, u64)]) -> Option<u32> {
        let access = |&(pattern, count): &(Pattern, u64)| AccessPlan {
            pattern,
            source_pattern: None,
            site: SiteId(0),
            group: 0,
            source_group: 0,
            count,
            inferred: false,
            density: 0.0,
            obstacle: None,
            location: Location::default(),
        };
        let function = FunctionPlan { accesses: (0..).zip(uses.iter().map(access)).collect(), ..Default::default() };
        let plan = Plan { functions: [(FunctionId::new("main"), function)].into(), ..Plan::default() };
        plan.scanned_records().get(&SiteId(0)).copied()
    }

    #[test]
    fn a_site_is_for_columns_only_if_scans_of_fields_are_most_of_its_use() {
        let (fill, scan) = ((Pattern::Combining { count: 1 }, 1000), (Pattern::Fields { stride: 128 }, 10));
        assert_eq!(scanned_record_bytes(&[fill, scan, (Pattern::Shared, 9)]), Some(128));
        assert_eq!(scanned_record_bytes(&[fill, scan, (Pattern::Shared, 10)]), None);
        assert_eq!(scanned_record_bytes(&[fill]), None);
    }
}
