//! One process's heap: where the lenders hold each line of each of its snapshots.
//!
//! The process says that before each fork. Before it changes such a place, it copies the line, and says where the copy is. So
//! **a read is good if the place is still the snapshot's after the read, once all that the process has sent has been heard.**

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::io;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::Instant;

use farside_abi::LINE_BYTES;
use farside_launch::forks::Message;
use farside_shelter::Kept;
use farside_wire::{SlabId, StoredLine, Whereabouts};
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use super::copies::{Copies, Place};
use super::occupation::Occupation;
use super::owner::Owner;

pub(crate) struct Heap {
    pub number: u32,
    pub copies: Arc<Copies>,
    /// `None` once the process has closed its end, as by `exec` or by its death.
    pub socket: Option<Kept>,
    /// Once the process has gone, if snapshots outlast it.
    pub owner: Option<Owner>,
    /// The owner is freeing slabs.
    pub is_being_trimmed: bool,
    /// What it has on the lenders, once it has been trimmed after that.
    pub left_bytes: u64,
    /// It may have slabs that no snapshot needs.
    pub is_untrimmed: bool,
    /// When the members were last asked for, or the first of the snapshots came. `None` while they are being asked for.
    pub followed_at: Option<Instant>,
    /// How many of the process's questions have yet to be [answered](Self::answer).
    pub questions: usize,
    occupation: &'static Occupation,
    /// What the process has yet to be told. It may be stopped.
    unsent: VecDeque<Message>,
    /// Those whose snapshots are in use, each with the lines that its descendants no longer need.
    forks: BTreeMap<u64, RangeSet<usize>>,
    /// Those of them whose children have asked for a sync.
    pub synced: BTreeSet<u64>,
    /// Those that have been [rescued](super::rescue). The process takes them for released.
    rescued: BTreeSet<u64>,
    /// Some line has its bytes here, if only from a rescue that was given up.
    has_kept_lines: bool,
    /// By their addresses; the oldest version first.
    lines: HashMap<usize, Vec<Version>>,
}

/// What a successor needs to know of a heap.
#[derive(Serialize, Deserialize)]
pub(crate) struct HeapNotes<'a> {
    pub number: u32,
    forks: Cow<'a, BTreeMap<u64, RangeSet<usize>>>,
    synced: Cow<'a, BTreeSet<u64>>,
    lines: Cow<'a, HashMap<usize, Vec<Version>>>,
    slabs: Vec<Whereabouts>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Version {
    /// Of these forks, all that are in use see it.
    forks: RangeInclusive<u64>,
    place: Place,
    holes: Vec<Range<usize>>,
    /// What was at that place, once it has been rescued.
    #[serde(skip)]
    bytes: Option<Arc<Vec<u8>>>,
}

/// Which version of each line a snapshot had at its fork. A version is known by the first fork that saw it.
/// Snapshots of one heap with equal listings have the same bytes at every address.
pub(crate) type Listing = BTreeMap<usize, u64>;

impl Heap {
    pub fn new(number: u32, copies: Copies, socket: Option<Kept>, occupation: &'static Occupation) -> Self {
        let (copies, (left_bytes, unsent, forks, synced, rescued, lines)) = (Arc::new(copies), Default::default());
        Self {
            number,
            copies,
            socket,
            owner: None,
            is_being_trimmed: false,
            left_bytes,
            is_untrimmed: true,
            followed_at: Some(Instant::now()),
            questions: 0,
            occupation,
            unsent,
            forks,
            synced,
            rescued,
            has_kept_lines: false,
            lines,
        }
    }

    /// Whether its [notes](Self::notes) would lack nothing.
    pub fn can_be_noted(&self) -> bool {
        self.questions == 0 && self.unsent.is_empty() && !self.has_rescued() && !self.has_kept_lines
    }

    pub fn notes(&self) -> HeapNotes<'_> {
        HeapNotes {
            number: self.number,
            forks: Cow::Borrowed(&self.forks),
            synced: Cow::Borrowed(&self.synced),
            lines: Cow::Borrowed(&self.lines),
            slabs: self.copies.all_whereabouts(),
        }
    }

    /// Gives a new one what a dead guardian has known of it.
    pub fn resume(&mut self, HeapNotes { forks, synced, lines, slabs, .. }: HeapNotes) {
        (self.forks, self.synced, self.lines) = (forks.into_owned(), synced.into_owned(), lines.into_owned());
        for slab in slabs {
            self.copies.note(slab);
        }
    }

    /// Adds to the snapshot of the latest fork.
    pub fn add(&mut self, fork: u64, lines: Vec<StoredLine>) {
        self.occupation.note_change();
        let previous = self.forks.range(..fork).next_back().map(|(&fork, _)| fork);
        if self.forks.is_empty() {
            self.followed_at = self.followed_at.map(|_| Instant::now());
        }
        self.forks.entry(fork).or_default();
        for StoredLine { start, slab, offset, holes } in lines {
            let (place, versions) =
                ((slab.id, offset), self.lines.entry(start).or_insert_with(|| Vec::with_capacity(1)));
            self.copies.note(slab);
            match versions.last_mut().filter(|last| previous.is_some_and(|previous| last.forks.contains(&previous))) {
                Some(last) if last.bytes.is_none() && (last.place, &last.holes) == (place, &holes) => {
                    last.forks = *last.forks.start()..=fork
                }
                _ => versions.push(Version { forks: fork..=fork, place, holes, bytes: None }),
            }
        }
    }

    pub fn redirect(&mut self, from: &StoredLine, to: StoredLine) {
        self.occupation.note_change();
        let versions = self.lines.get_mut(&from.start).into_iter().flatten();
        versions.filter(|it| it.place == (from.slab.id, from.offset)).for_each(|it| it.place = (to.slab.id, to.offset));
        self.copies.note(to.slab);
    }

    /// Call it once all of the fork's lines have been added, and before it gives up any.
    pub fn listing(&self, fork: u64) -> Listing {
        let first_fork = |&start: &usize| Some((start, *self.version(fork, start)?.forks.start()));
        self.lines.keys().filter_map(first_fork).collect()
    }

    fn version(&self, fork: u64, address: usize) -> Option<&Version> {
        let versions = self.lines.get(&(address - address % LINE_BYTES)).filter(|_| self.needs(fork, address))?;
        versions.iter().find(|version| version.forks.contains(&fork))
    }

    fn needs(&self, fork: u64, address: usize) -> bool {
        self.forks.get(&fork).is_some_and(|unneeded| !unneeded.contains(&address))
    }

    /// `None` if what the fork's child lacks there is zeros, or has been rescued.
    pub fn place(&self, fork: u64, address: usize) -> Option<Place> {
        let (slab, offset) = self.version(fork, address).filter(|it| it.bytes.is_none())?.place;
        Some((slab, offset.saturating_add(u32::try_from(address % LINE_BYTES).expect("a line is small"))))
    }

    /// Turns what has been read from the [place](Self::place) of `address`, or else zeros, into the snapshot's bytes.
    pub fn complete(&self, fork: u64, address: usize, bytes: &mut [u8]) {
        if let Some(Version { bytes: Some(line), .. }) = self.version(fork, address) {
            bytes.copy_from_slice(&line[address % LINE_BYTES..][..bytes.len()]);
        }
        for hole in self.version(fork, address).iter().flat_map(|version| &version.holes) {
            let [start, end] = [hole.start, hole.end].map(|edge| edge.saturating_sub(address).min(bytes.len()));
            bytes[start.min(end)..end].fill(0);
        }
    }

    /// Those that the snapshot of one fork needs, or those of all.
    pub fn slabs(&self, fork: Option<u64>) -> BTreeSet<SlabId> {
        let is_seen =
            |start, version: &Version| fork.is_none_or(|it| version.forks.contains(&it) && self.needs(it, start));
        self.far_versions().filter(|&(start, version)| is_seen(start, version)).map(|(_, it)| it.place.0).collect()
    }

    fn far_versions(&self) -> impl Iterator<Item = (usize, &Version)> {
        let all = self.lines.iter().flat_map(|(&start, versions)| versions.iter().map(move |version| (start, version)));
        all.filter(|(_, version)| version.bytes.is_none())
    }

    /// The lines of all snapshots that have not been rescued.
    pub fn far_lines(&self) -> Vec<(usize, Place)> {
        self.far_versions().map(|(start, version)| (start, version.place)).collect()
    }

    /// Takes what has been read of one of those, unless it has moved.
    pub fn keep(&mut self, (start, place): (usize, Place), bytes: Vec<u8>) {
        self.has_kept_lines = true;
        let (versions, bytes) = (self.lines.get_mut(&start).into_iter().flatten(), Arc::new(bytes));
        versions
            .filter(|it| it.place == place && it.bytes.is_none())
            .for_each(|it| it.bytes = Some(Arc::clone(&bytes)));
    }

    /// Tells the process that it need keep no snapshot, but for one that it is still listing.
    pub fn free_the_parent(&mut self, unborn: Option<u64>) {
        for fork in Vec::from_iter(self.forks.keys().copied()).into_iter().filter(|&fork| Some(fork) != unborn) {
            if self.rescued.insert(fork) {
                self.tell(Message::Released(fork));
            }
        }
    }

    /// The lines of a fork's snapshot that have been rescued, by their addresses.
    pub fn rescued_lines(&self, fork: u64) -> BTreeMap<usize, Arc<Vec<u8>>> {
        self.lines.keys().filter_map(|&start| Some((start, self.version(fork, start)?.bytes.clone()?))).collect()
    }

    pub fn has_rescued(&self) -> bool {
        !self.rescued.is_empty()
    }

    pub fn has_snapshots(&self) -> bool {
        !self.forks.is_empty()
    }

    pub fn is_idle(&self) -> bool {
        !self.has_snapshots() && self.questions == 0 && self.unsent.is_empty() && self.owner.is_none()
    }

    /// Nobody will read this fork's snapshot any more.
    pub fn release(&mut self, fork: u64) {
        self.forks.remove(&fork);
        self.drop_unneeded_versions();
        self.synced.remove(&fork);
        if !self.rescued.remove(&fork) {
            self.tell(Message::Released(fork));
        }
    }

    /// Nobody will read these lines of the fork's snapshot any more. Some may have been given up before.
    pub fn give_up(&mut self, fork: u64, lines: impl Iterator<Item = Range<usize>>) {
        let Some(unneeded) = self.forks.get_mut(&fork) else { return };
        let new = Vec::from_iter(lines.flat_map(|lines| Vec::from_iter(unneeded.gaps(&lines))));
        if new.is_empty() {
            return;
        }
        unneeded.extend(new.iter().cloned());
        self.drop_unneeded_versions();
        for lines in new {
            self.tell(Message::Unneeded(fork, lines));
        }
    }

    fn drop_unneeded_versions(&mut self) {
        self.occupation.note_change();
        self.lines.retain(|start, versions| {
            let is_needed = |forks| self.forks.range(forks).any(|(_, unneeded)| !unneeded.contains(start));
            versions.retain(|version| !version.forks.is_empty() && is_needed(version.forks.clone()));
            !versions.is_empty()
        });
        self.has_kept_lines = self.has_kept_lines && self.lines.values().flatten().any(|it| it.bytes.is_some());
        self.copies.retain(&self.slabs(None));
        self.is_untrimmed = true;
    }

    /// Answers the process's oldest question.
    pub fn answer(&mut self) {
        self.questions -= 1;
        self.tell(Message::Done);
    }

    fn tell(&mut self, message: Message) {
        self.unsent.push_back(message);
        if !self.flush() {
            self.occupation.note_change();
        }
    }

    /// Says whether all has been sent.
    pub fn flush(&mut self) -> bool {
        while let Some(message) = self.unsent.front() {
            let sent = self.socket.as_ref().map(|socket| socket.with(|socket| message.send(socket, None))?);
            if matches!(sent, Some(Err(error)) if error.kind() == io::ErrorKind::WouldBlock) {
                return false;
            }
            self.unsent.pop_front();
        }
        true
    }
}
