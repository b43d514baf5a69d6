//! The state machine of one line. It has no locks, no memory and no network: an [`Event`] goes in, and the next
//! state comes out with the [`Effect`]s that make it true, in order. The cache carries them out under the line's
//! lock; the model check in `tests/model.rs` interleaves the same lists with threads that take no lock.
//!
//! ```text
//!            Fetch            Fetched          Map(Read)           Write
//!   Absent ───────► Fetching ────────► Staged ◄─────────► Clean ─────────► Dirty
//!    │ ▲ ▲                              │ ▲ │    Evict                     ▲ │
//!    │ │ └──────────── Evict ───────────┘ │ └────────── Map(Write) ────────┘ │ Evict
//!    │ │                                  └──── Written ──── WritingLine ◄───┘
//!    │ └─────────────────────── Written ─────────────────────────┐
//!    └─ MapPages ─► CleanPages ─ Write ─► DirtyPages ─ Evict ─► WritingPages
//!
//!   Absent ─ Share ─► Shared ─ Recall ─► Recalling ─ Recalled ─► Absent
//! ```
//!
//! A split line also gives up *some* of its pages, by `DropPages` and `WritePages`. While pages are being written back, the
//! line's others may be mapped, written and dropped. So the three states of a split line say what is mapped, and
//! [`Line::is_writing`] says whether a write-back is in flight. A line has one at a time. Until any of it has been sent, `Unpark` and
//! `UnparkPages` may call it off.
//!
//! # Why a read always sees the latest write
//!
//! - Bytes are writable only in a dirty state, and a dirty state is left only by *moving* them out of the program's
//!   reach. What is then sent cannot change, and nothing maps those bytes again before both lenders have them.
//! - The exception is a line that is mapped clean: the kernel moves it in writable, and only then protects it. A thread
//!   may write in between, or hand a page to a device that writes at any later time. So a clean line is believed only
//!   when it has been moved out again, which no such page can be, and its fingerprint has not changed. A line that came by
//!   `MapCopy` was never writable, so it is believed, and is simply dropped.
//! - A drain writes straight to the lenders. It drops every local copy, and none is made until the drain has completed.
//! - Pages are fetched without a state of their own, so that faults in one line overlap. They are mapped only if the
//!   line's *epoch* has stood since before the fetch, and it moves whenever the lenders' bytes may start to change.
//! - Sections read the lenders without any lock, while the home is `Lenders`. The home is published as something
//!   else, and then the version moves, before any byte is writable. So a section that saw the old version and the
//!   old home notices; one that saw the new version has seen the new home.

/// What a thread is about to do to a line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Intent {
    /// Read it.
    Read,
    /// Write it, and perhaps read it.
    Write,
}

/// What there is of a line in local memory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum State {
    /// It is not committed.
    #[default]
    Vacant,
    /// Nothing.
    Absent,
    /// It is on its way into a frame.
    Fetching,
    /// A clean copy is in a frame, which is not mapped.
    Staged,
    /// It is mapped whole, and write-protected.
    Clean,
    /// It is mapped whole, and writable.
    Dirty,
    /// Some pages are mapped, all write-protected.
    CleanPages,
    /// Some pages are mapped, and some of those are writable.
    DirtyPages,
    /// It is in a frame, on its way to the lenders.
    WritingLine,
    /// Nothing is mapped, and some pages are on their way to the lenders.
    WritingPages,
    /// Nothing is mapped, and its bytes may be in sectors, which alone may write to its place on the lenders.
    Shared,
    /// Its sectors are leaving, and none is added or written.
    Recalling,
}

/// What the lenders hold of a line.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Backing {
    /// Zeros: it has never been written back.
    #[default]
    Zero,
    /// What it held before a discard. It reads as zeros, and must be written back whole before any part is.
    Stale,
    /// Its bytes, apart from those that are dirty.
    Stored,
}

/// Where sections must look for a line's bytes: a [`Home`](crate::Home) without the place.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum HomeKind {
    /// Nowhere: they are zeros.
    Zero,
    /// On the lenders.
    Lenders,
    /// At their address.
    Mapped,
    /// Nowhere that a section can read.
    Unsettled,
}

/// Something that happens to a line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Event {
    /// It is given a place on the lenders.
    Commit,
    /// It is left to the kernel's own faults, and so may be written at any time.
    Release,
    /// The kernel no longer fills it, and never did.
    Reclaim,
    /// A fetch of all of it is sent.
    Fetch,
    /// That fetch has completed.
    Fetched,
    /// That fetch has failed, and nobody was waiting for it.
    FetchFailed,
    /// A frame of zeros is attached.
    Zeroed,
    /// Its frame is mapped.
    Map(Intent),
    /// A copy of its frame is mapped for reading.
    MapCopy,
    /// Pages that were requested in the given epoch, and were not being written back, have arrived.
    MapPages(Intent, u32),
    /// A thread wants to write to mapped bytes.
    Write,
    /// A sync must know whether it is really clean.
    Audit,
    /// It takes one step towards using no memory. The caller sends what this leaves in a writing state.
    Evict,
    /// Some clean pages leave, and others stay.
    DropPages,
    /// Some pages leave, of which the caller sends the dirty ones. Others stay; with `Intent::Write`, dirty ones among them.
    WritePages(Intent),
    /// All of its write-back is on two lenders.
    Written,
    /// Its write-back has failed, and may have reached the lenders in any part.
    WriteFailed,
    /// Its write-back is called off, before any of it has been sent.
    Unpark,
    /// Likewise for some pages of a split line, and not for others.
    UnparkPages,
    /// A drain is sent.
    BeginDrain,
    /// A copy of its dirty bytes is sent, because they cannot be moved.
    Snapshot,
    /// A drain or a snapshot is on two lenders.
    EndDrain,
    /// Rewritten code wants it by the sector. Beside a forked child's snapshot, its sectors are only read at first.
    Share,
    /// They may be written from now on.
    AllowStores,
    /// Somebody wants it in another way.
    Recall,
    /// Every set has been seen without a sector of it, since the recall that began in the given epoch.
    Recalled(u32),
    /// Some pages that are neither mapped nor being written back are freed, and become holes.
    Punch,
    /// It reads as zeros, and is to be mapped by the page. All of its pages become holes.
    Hollow,
    /// Its write-back covers the last of its holes.
    Filled,
    /// Its bytes are freed.
    Discard,
    /// Its bytes are freed, and so is its place.
    Decommit,
}

impl Event {
    /// Whether the lenders may hold other bytes afterwards than the line's write-backs have shown.
    pub fn forgets_zeros(self) -> bool {
        matches!(self, Self::BeginDrain | Self::Snapshot | Self::Share | Self::WriteFailed | Self::Decommit)
    }
}

/// One step of a transition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Effect {
    /// Show sections the new home.
    Publish,
    /// Move the versions of the line and of its object on.
    Bump,
    /// Let sectors be added and written, until the next `Publish`.
    Admit,
    /// Move the frame into place. The kernel always maps it writable.
    MoveIn,
    /// Take the frame's fingerprint, and then `MoveIn`.
    MoveInChecked,
    /// Map a copy of the frame, atomically write-protected, and give the frame up.
    CopyFrameIn,
    /// Write-protect the line.
    Protect,
    /// If the fingerprint has changed, fail, and turn the event into a `Write`.
    Verify,
    /// Map a copy of the fetched pages, atomically write-protected unless the intent is to write.
    CopyIn(Intent),
    /// Make the line, or the pages in question, writable.
    Unprotect,
    /// Move the dirty ones of the pages in question into a frame. It fails while a device holds them, and then nothing has happened.
    MoveOutDirty,
    /// Move the clean line into a frame. If a device holds it or its fingerprint has changed, put it back, fail, and turn
    /// the event into a `Write`.
    MoveOutClean,
    /// Unmap whatever is mapped of the pages in question.
    Unmap,
    /// Give up the frame, or leave it to the fetch that is filling it.
    DropFrame,
}

/// One line's state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Line {
    /// What is local.
    pub state: State,
    /// What the lenders hold.
    pub backing: Backing,
    /// Some pages read as zeros, whatever the lenders hold of them.
    pub has_holes: bool,
    /// It is mapped whole, and has been write-protected from the start.
    pub is_protected_copy: bool,
    /// Its write-back is in flight, from its frame.
    pub is_writing: bool,
    /// Drains and snapshots in flight.
    pub drains: u32,
    /// Moves on whenever the lenders' bytes may start to change, or stop counting.
    pub epoch: u32,
}

impl Line {
    /// Where the line's bytes are.
    pub fn home(self) -> HomeKind {
        match self.state {
            State::Clean | State::Dirty => HomeKind::Mapped,
            State::DirtyPages | State::Shared | State::Recalling => HomeKind::Unsettled,
            _ if self.has_holes || self.is_writing => HomeKind::Unsettled,
            _ if self.backing == Backing::Stored => HomeKind::Lenders,
            _ => HomeKind::Zero,
        }
    }

    /// Whether it must be recalled before anything else can happen to it.
    pub fn has_sectors(self) -> bool {
        matches!(self.state, State::Shared | State::Recalling)
    }

    /// Whether single pages may be requested now, to be mapped under the present epoch. Those being written back may not.
    pub fn may_fetch_pages(self) -> bool {
        matches!(self.state, State::Absent | State::CleanPages | State::DirtyPages | State::WritingPages)
            && self.backing == Backing::Stored
            && self.drains == 0
    }

    /// The next state and the way there, or `None` if the event cannot happen now.
    pub fn on(self, event: Event) -> Option<(Self, &'static [Effect])> {
        use Effect::*;
        use State::*;

        let to = |state| Self { state, is_protected_copy: false, ..self };
        let new_epoch = |line: Self| Self { epoch: line.epoch.wrapping_add(1), ..line };
        let draining = |state| new_epoch(Self { backing: Backing::Stored, drains: self.drains + 1, ..to(state) });
        let writing = |state| new_epoch(Self { is_writing: true, ..to(state) });
        let written = |state| Self { is_writing: false, ..to(state) };
        let (stored, is_drained) = (self.backing == Backing::Stored, self.drains == 0);
        let is_quiet = is_drained && !self.is_writing;

        Some(match (self.state, event) {
            (Vacant, Event::Commit) => (to(Absent), &[Publish]),
            (Absent, Event::Release) if !stored => (to(Dirty), &[Publish, Bump]),
            (Dirty, Event::Reclaim) if !stored => (to(Absent), &[Publish]),

            (Absent, Event::Fetch) if stored && is_drained => (to(Fetching), &[Publish]),
            (Fetching, Event::Fetched) => (to(Staged), &[Publish]),
            (Fetching, Event::FetchFailed) => (to(Absent), &[DropFrame, Publish]),
            (Absent, Event::Zeroed) if !stored => (to(Staged), &[Publish]),
            (Staged, Event::Map(Intent::Read)) => (to(Clean), &[Publish, Bump, MoveInChecked, Protect]),
            (Staged, Event::Map(Intent::Write)) => (to(Dirty), &[Publish, Bump, MoveIn]),
            (Staged, Event::MapCopy) => (Self { is_protected_copy: true, ..to(Clean) }, &[Publish, Bump, CopyFrameIn]),
            (Clean, Event::Audit) if !self.is_protected_copy => (self, &[Verify]),
            (Clean, Event::Write) => (to(Dirty), &[Publish, Unprotect]),

            (_, Event::MapPages(_, epoch)) if epoch != self.epoch || !self.may_fetch_pages() => return None,
            (Absent | CleanPages | WritingPages, Event::MapPages(Intent::Read, _)) => {
                (to(CleanPages), &[CopyIn(Intent::Read), Publish])
            }
            (DirtyPages, Event::MapPages(Intent::Read, _)) => (self, &[CopyIn(Intent::Read), Publish]),
            (_, Event::MapPages(Intent::Write, _)) => (to(DirtyPages), &[Publish, Bump, CopyIn(Intent::Write)]),
            (CleanPages, Event::Write) => (to(DirtyPages), &[Publish, Bump, Unprotect]),
            (DirtyPages, Event::Write) => (self, &[Unprotect]),

            (Staged, Event::Evict) => (to(Absent), &[DropFrame, Publish]),
            (Clean, Event::Evict) if self.is_protected_copy => (to(Absent), &[Unmap, DropFrame, Publish]),
            (Clean, Event::Evict) => (to(Staged), &[MoveOutClean, Publish]),
            (CleanPages, Event::Evict) => (to(if self.is_writing { WritingPages } else { Absent }), &[Unmap, Publish]),
            (CleanPages | DirtyPages, Event::DropPages) => (self, &[Unmap, Publish]),
            (Dirty, Event::Evict) if is_quiet => (writing(WritingLine), &[MoveOutDirty, Publish]),
            (DirtyPages, Event::Evict) if is_quiet => (writing(WritingPages), &[MoveOutDirty, Unmap, Publish]),
            (DirtyPages, Event::WritePages(rest)) if is_quiet => {
                (writing(if rest == Intent::Write { DirtyPages } else { CleanPages }), &[MoveOutDirty, Unmap, Publish])
            }
            (WritingLine, Event::Written) => (Self { backing: Backing::Stored, ..written(Staged) }, &[Publish]),
            (WritingPages, Event::Written) => (written(Absent), &[DropFrame, Publish]),
            (state, Event::Written) if self.is_writing => (written(state), &[DropFrame, Publish]),

            (WritingLine, Event::WriteFailed) => {
                let backing = if stored { Backing::Stored } else { Backing::Stale };
                (Self { backing, ..written(Dirty) }, &[Publish, MoveIn])
            }
            (WritingLine, Event::Unpark) => (written(Dirty), &[Publish, MoveIn]),
            (CleanPages | DirtyPages | WritingPages, Event::UnparkPages) if self.is_writing => {
                (to(DirtyPages), &[Publish, MoveIn, Publish])
            }
            (_, Event::WriteFailed | Event::Unpark) if self.is_writing => {
                (written(DirtyPages), &[Publish, MoveIn, Publish])
            }

            (_, Event::Punch) if self.may_fetch_pages() => {
                (new_epoch(Self { has_holes: true, ..self }), &[Publish, Bump])
            }
            (Absent, Event::Hollow) if !stored => {
                (new_epoch(Self { backing: Backing::Stored, has_holes: true, ..self }), &[Publish, Bump])
            }
            (_, Event::Filled) if self.is_writing => (Self { has_holes: false, ..self }, &[]),
            (_, Event::BeginDrain | Event::Share) if self.has_holes => return None,

            (_, Event::BeginDrain) if self.backing == Backing::Stale || self.is_writing => return None,
            (Absent, Event::BeginDrain) if stored => (draining(Absent), &[]),
            (Absent | Fetching | Staged, Event::BeginDrain) => (draining(Absent), &[DropFrame, Publish]),
            (CleanPages, Event::BeginDrain) => (draining(Absent), &[Unmap, Publish]),
            (Dirty | DirtyPages, Event::Snapshot) if is_quiet => (draining(self.state), &[]),
            (_, Event::EndDrain) if !is_drained => (Self { drains: self.drains - 1, ..self }, &[Bump]),

            (Absent, Event::Share) if stored && is_drained => (new_epoch(to(Shared)), &[Publish, Bump, Admit]),
            (Shared, Event::AllowStores) => (new_epoch(self), &[]),
            (Shared, Event::Recall) => (to(Recalling), &[Publish]),
            (Recalling, Event::Recalled(epoch)) if epoch == self.epoch => (to(Absent), &[Publish]),

            (Vacant | Shared | Recalling, Event::Discard | Event::Decommit) => return None,
            (_, Event::Discard | Event::Decommit) if is_quiet => {
                let state = if event == Event::Discard { Absent } else { Vacant };
                let backing = if stored { Backing::Stale } else { self.backing };
                (new_epoch(Self { backing, has_holes: false, ..to(state) }), &[Unmap, DropFrame, Publish, Bump])
            }
            _ => return None,
        })
    }
}
