//! Model-checks the shipped state machine of a line.
//!
//! The line has two pages of one value each. The cache is a demon: whenever the line is unlocked it may fire any event
//! that the protocol allows, so every eviction and fetch policy is covered. It carries out one effect a step. Between
//! any two steps the program may write whatever is writable or pin it for a device, a section may take a step of reading the lenders without
//! a lock, and the network may deliver any request in flight.

use std::ops::Range;

use farside_cache::protocol::{Backing, Effect, Event, HomeKind, Intent, Line, State};
use stateright::{Checker, Model, Property};

const PAGES: usize = 2;
/// Each write stores a new value, and this many are made.
const WRITES: u8 = 3;

type Values = [u8; PAGES];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Mapping {
    value: u8,
    writable: bool,
}

/// A transition under way, with the line locked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Transition {
    event: Event,
    /// The page that it concerns, if not all.
    page: Option<usize>,
    effects_done: usize,
}

/// A write on its way to the lenders, which apply it some time before it completes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Write {
    values: [Option<u8>; PAGES],
    applied: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct PageFetch {
    page: usize,
    /// 0 while it is the line's; see `World::finish`.
    epoch: u32,
    reply: Option<u8>,
}

/// A section reading page 0. When the version moves it starts again, which is all that it does with versions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Reader {
    Idle,
    SampledVersion,
    Requested,
    Has(u8),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    line: Line,
    transition: Option<Transition>,
    published: HomeKind,
    mapped: [Option<Mapping>; PAGES],
    frame: [Option<u8>; PAGES],
    fingerprint: Values,
    /// The page that a device has pinned, and may write to whatever its protection.
    device: Option<usize>,
    lenders: Values,
    /// The pages that read as zeros, whatever the lenders hold.
    holes: [bool; PAGES],
    /// The pages of which the lenders are thought to hold zeros. They are not fetched, nor sent while they are zeros.
    zeros: [bool; PAGES],
    /// The reply to the line's fetch, once the lenders have served it.
    fetched: Option<Values>,
    page_fetch: Option<PageFetch>,
    write_back: Option<Write>,
    /// A drain, or a snapshot.
    pin: Option<(Event, Write)>,
    /// Sectors may be added and written.
    admits: bool,
    /// A dirty sector of page 0. The model in `src/sectors/way` follows one more closely.
    sector: Option<u8>,
    /// A recall has found no sector, and has yet to say so. It began in this epoch; see `World::finish`.
    swept: Option<u32>,
    reader: Reader,
    /// The kernel fills the line, and nobody has written to it yet.
    untouched: bool,
    /// What the program last wrote.
    latest: Values,
    writes: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Fire(Event, Option<usize>),
    NextEffect,
    PinForDevice(Option<usize>),
    Store(usize),
    RequestPage(usize),
    ServePage,
    DropPage,
    ServeLine,
    Send,
    ApplyWriteBack,
    ApplyPin,
    StoreToSector,
    SendSector,
    Sweep,
    Read,
}

/// A deliberate mistake, to show that the check would find it.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Mistake {
    Skip(Effect),
    BumpBeforePublish,
    IgnoreEpochs,
    IgnoreFingerprints,
    /// Checks the fingerprint just after the protection, and not when the line leaves.
    VerifyEarly,
    /// Drops a line that was moved in, as if it had been protected from the start.
    TrustMovedLines,
    IgnorePins,
    IgnoreRecallEpochs,
    AdmitBeforeBump,
    ForgetStaleness,
    DrainIntoHoles,
    /// Takes a split line to be at rest while some of its pages are being written back.
    ForgetWriting,
    /// Requests a page that is being written back.
    FetchWhileWriting,
    /// Calls off a write-back that has been sent.
    UnparkLate,
    TrustZerosAfter(Event),
}

struct Protocol(Option<Mistake>);

impl Protocol {
    fn on(&self, mut line: Line, mut event: Event) -> Option<(Line, Vec<Effect>)> {
        let (pins, was_writing) = (line.drains, line.is_writing);
        match (self.0, &mut event) {
            (Some(Mistake::IgnoreEpochs), Event::MapPages(_, epoch)) => *epoch = line.epoch,
            (Some(Mistake::IgnoreRecallEpochs), Event::Recalled(epoch)) => *epoch = line.epoch,
            (Some(Mistake::TrustMovedLines), Event::Evict) => line.is_protected_copy = line.state == State::Clean,
            (Some(Mistake::IgnorePins), Event::Fetch) => line.drains = 0,
            (Some(Mistake::DrainIntoHoles), Event::BeginDrain) => line.has_holes = false,
            (Some(Mistake::ForgetWriting), Event::BeginDrain | Event::Snapshot) => line.is_writing = false,
            (Some(Mistake::ForgetStaleness), _) if line.backing == Backing::Stale => line.backing = Backing::Zero,
            _ => {}
        }
        let (mut next, effects) = line.on(event)?;
        next.drains += pins - line.drains;
        next.is_writing |= was_writing && !line.is_writing;
        let mut effects: Vec<_> = effects.iter().copied().filter(|&e| self.0 != Some(Mistake::Skip(e))).collect();
        if self.0 == Some(Mistake::BumpBeforePublish) && effects.starts_with(&[Effect::Publish, Effect::Bump]) {
            effects.swap(0, 1);
        }
        if self.0 == Some(Mistake::AdmitBeforeBump) && event == Event::Share {
            effects.swap(1, 2);
        }
        if self.0 == Some(Mistake::VerifyEarly) && event == Event::Map(Intent::Read) {
            effects.push(Effect::Verify);
        }
        Some((next, effects))
    }

    fn fails(&self, effect: Effect, world: &World) -> bool {
        let has_changed = world.values() != world.fingerprint && self.0 != Some(Mistake::IgnoreFingerprints);
        match effect {
            Effect::MoveOutDirty => world.device.is_some_and(|page| world.pages_in_question().contains(&page)),
            Effect::MoveOutClean => world.device.is_some() || has_changed && self.0 != Some(Mistake::VerifyEarly),
            Effect::Verify => has_changed,
            _ => false,
        }
    }
}

impl World {
    /// The events whose causes are there. The protocol then says which of them may happen.
    fn events(&self) -> Vec<(Event, Option<usize>)> {
        let applied = |write: Option<Write>| write.is_some_and(|write| write.applied);
        let is_whole = matches!(self.line.state, State::Clean | State::Dirty);
        let always = [Event::Commit, Event::Release, Event::Fetch, Event::Zeroed, Event::Evict, Event::Audit];
        let mut events: Vec<_> = always.into_iter().map(|event| (event, None)).collect();
        let mut when = |possible: bool, event, page| events.extend(possible.then_some((event, page)));
        when(self.device.is_none(), Event::Discard, None);
        when(self.device.is_none(), Event::Decommit, None);
        when(self.untouched && self.device.is_none(), Event::Reclaim, None);
        when(self.fetched.is_some(), Event::Fetched, None);
        when(applied(self.write_back), Event::Written, None);
        when(self.write_back.is_some(), Event::WriteFailed, None);
        when(applied(self.pin.map(|pin| pin.1)), Event::EndDrain, None);
        when(self.pin.is_none(), Event::Snapshot, None);
        when(is_whole, Event::Write, None);
        when(self.line.has_holes && self.holes == [false; PAGES], Event::Filled, None);
        when(true, Event::FetchFailed, None);
        when(true, Event::MapCopy, None);
        when(true, Event::Hollow, None);
        when(true, Event::Share, None);
        when(true, Event::Recall, None);
        when(self.swept.is_some(), Event::Recalled(self.swept.unwrap_or(0)), None);
        for page in 0..PAGES {
            when(!is_whole && self.mapped[page].is_some(), Event::Write, Some(page));
            when(self.mapped[page].is_none() && !self.is_being_written(page), Event::Punch, Some(page));
            if let (Some(leaving), Some(staying)) = (self.mapped[page], self.mapped[1 - page]) {
                let rest = if staying.writable { Intent::Write } else { Intent::Read };
                when(true, if leaving.writable { Event::WritePages(rest) } else { Event::DropPages }, Some(page));
            }
            when(self.pin.is_none() && self.writes < WRITES, Event::BeginDrain, Some(page));
        }
        for intent in [Intent::Read, Intent::Write] {
            when(true, Event::Map(intent), None);
            if let Some(PageFetch { page, epoch, reply: Some(_) }) = self.page_fetch {
                when(self.mapped[page].is_none(), Event::MapPages(intent, epoch), Some(page));
            }
        }
        events
    }

    fn begin(&mut self, event: Event, page: Option<usize>) {
        self.transition = Some(Transition { event, page, effects_done: 0 });
        match event {
            Event::Release => (self.untouched, self.frame) = (true, [Some(0); PAGES]),
            Event::Reclaim => self.mapped = [None; PAGES],
            Event::Fetched => {
                let fetched = self.fetched.take().unwrap();
                self.frame = self.with_holes(fetched).map(Some);
            }
            Event::Zeroed => self.frame = [Some(0); PAGES],
            _ => {}
        }
    }

    fn pages_in_question(&self) -> Range<usize> {
        self.transition.and_then(|now| now.page).filter(|_| !self.is_draining()).map_or(0..PAGES, |page| page..page + 1)
    }

    /// A drain writes one page, and concerns them all.
    fn is_draining(&self) -> bool {
        self.transition.is_some_and(|now| now.event == Event::BeginDrain)
    }

    fn is_parked(&self) -> bool {
        self.line.is_writing && self.write_back.is_none()
    }

    fn send(&mut self) {
        let known = self.zeros.map(|is_zero| is_zero || self.line.backing == Backing::Zero);
        let values = std::array::from_fn(|page| self.frame[page].filter(|&value| value != 0 || !known[page]));
        self.zeros = std::array::from_fn(|page| self.frame[page].map_or(known[page], |value| value == 0));
        self.write_back = Some(Write { values, applied: false });
    }

    fn is_being_written(&self, page: usize) -> bool {
        self.line.is_writing && self.frame[page].is_some()
    }

    fn with_holes(&self, stored: Values) -> Values {
        std::array::from_fn(|page| if self.holes[page] { 0 } else { stored[page] })
    }

    fn values(&self) -> Values {
        self.mapped.map(|mapping| mapping.map_or(0, |mapping| mapping.value))
    }

    fn carry_out(&mut self, effect: Effect, next: Line) {
        let pages = self.pages_in_question();
        match effect {
            Effect::Publish => (self.published, self.admits) = (next.home(), false),
            Effect::Admit => self.admits = true,
            Effect::Bump => self.reader = Reader::Idle,
            Effect::MoveIn | Effect::MoveInChecked => {
                self.fingerprint = self.frame.map(Option::unwrap_or_default);
                self.move_in();
            }
            Effect::CopyFrameIn => {
                self.mapped = self.frame.map(|value| value.map(|value| Mapping { value, writable: false }));
                self.frame = [None; PAGES];
            }
            Effect::Protect => self.mapped.iter_mut().flatten().for_each(|mapping| mapping.writable = false),
            Effect::Verify => {}
            Effect::CopyIn(intent) => {
                let fetch = self.page_fetch.take().unwrap();
                let value = if self.holes[fetch.page] { 0 } else { fetch.reply.unwrap() };
                self.mapped[fetch.page] = Some(Mapping { value, writable: intent == Intent::Write });
            }
            Effect::Unprotect => {
                self.mapped[pages].iter_mut().flatten().for_each(|mapping| mapping.writable = true);
            }
            Effect::MoveOutDirty | Effect::MoveOutClean => {
                let all = self.line.state != State::DirtyPages;
                for (mapping, frame) in self.mapped[pages.clone()].iter_mut().zip(&mut self.frame[pages]) {
                    *frame = mapping.take_if(|mapping| all || mapping.writable).map(|mapping| mapping.value);
                }
            }
            Effect::Unmap => self.mapped[pages].fill(None),
            Effect::DropFrame => (self.frame, self.fetched) = ([None; PAGES], None),
        }
    }

    fn move_in(&mut self) {
        let pages = self.pages_in_question();
        for (mapping, frame) in self.mapped[pages.clone()].iter_mut().zip(&mut self.frame[pages]) {
            *mapping = frame.take().map(|value| Mapping { value, writable: true }).or(*mapping);
        }
    }

    /// Unlocks the line, having sent whatever the transition calls for.
    fn finish(&mut self, next: Line) {
        let Transition { event, page, .. } = self.transition.take().unwrap();
        // Only whether an epoch is the present one matters, which keeps the model finite.
        if let Some(fetch) = self.page_fetch.as_mut().filter(|_| next.epoch != 0) {
            fetch.epoch = 1;
        }
        self.swept = self.swept.map(|epoch| epoch.max(next.epoch));
        let starts_writing = next.is_writing && !self.line.is_writing;
        self.line = Line { epoch: 0, ..next };
        if next.state != State::Clean {
            self.fingerprint = [0; PAGES];
        }
        self.untouched &= event == Event::Release;
        match event {
            Event::Release => self.move_in(),
            _ if starts_writing => {
                self.holes = std::array::from_fn(|page| self.holes[page] && self.frame[page].is_none());
            }
            Event::Written | Event::WriteFailed => self.write_back = None,
            Event::BeginDrain => {
                self.writes += 1;
                let values = std::array::from_fn(|index| (Some(index) == page).then_some(self.writes));
                self.pin = Some((event, Write { values, applied: false }));
            }
            Event::Snapshot => {
                let is_dirty = |mapping: &Mapping| mapping.writable || next.state == State::Dirty;
                let values = self.mapped.map(|mapping| mapping.filter(is_dirty).map(|mapping| mapping.value));
                self.pin = Some((event, Write { values, applied: false }));
            }
            Event::EndDrain => {
                if let Some((Event::BeginDrain, write)) = self.pin.take() {
                    overwrite(&mut self.latest, write);
                }
            }
            Event::Hollow => self.holes = [true; PAGES],
            Event::Punch => (self.holes[page.unwrap()], self.latest[page.unwrap()]) = (true, 0),
            Event::Discard | Event::Decommit => (self.latest, self.holes) = ([0; PAGES], [false; PAGES]),
            _ => {}
        }
    }

    /// Whether a read of `page` may return `value`. One that races with a drain or a free may see either side of it.
    fn is_current(&self, page: usize, value: u8) -> bool {
        let is_draining = matches!(self.pin, Some((Event::BeginDrain, write)) if write.values[page] == Some(value));
        value == self.latest[page] || is_draining || self.is_freeing()
    }

    fn has_slipped(&self) -> bool {
        let has_fingerprint = self.line.state == State::Clean && !self.line.is_protected_copy;
        has_fingerprint && self.transition.is_none() && self.values() != self.fingerprint
    }

    fn is_freeing(&self) -> bool {
        self.transition.is_some_and(|now| matches!(now.event, Event::Discard | Event::Decommit))
    }
}

fn overwrite(values: &mut Values, write: Write) {
    *values = std::array::from_fn(|page| write.values[page].unwrap_or(values[page]));
}

impl Model for Protocol {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        vec![World {
            line: Line::default(),
            transition: None,
            published: HomeKind::Zero,
            mapped: [None; PAGES],
            frame: [None; PAGES],
            fingerprint: [0; PAGES],
            device: None,
            lenders: [0; PAGES],
            holes: [false; PAGES],
            zeros: [false; PAGES],
            fetched: None,
            page_fetch: None,
            write_back: None,
            pin: None,
            admits: false,
            sector: None,
            swept: None,
            reader: Reader::Idle,
            untouched: false,
            latest: [0; PAGES],
            writes: 0,
        }]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        let mut when = |possible: bool, action| actions.extend(possible.then_some(action));
        let unapplied = |write: Option<Write>| write.is_some_and(|write| !write.applied);
        if world.transition.is_some() {
            when(true, Action::NextEffect);
        } else {
            for (event, page) in world.events() {
                when(self.on(world.line, event).is_some(), Action::Fire(event, page));
            }
            for page in 0..PAGES {
                let may = world.page_fetch.is_none() && world.mapped[page].is_none() && world.line.may_fetch_pages();
                let waits = world.is_being_written(page) && self.0 != Some(Mistake::FetchWhileWriting);
                when(may && !waits, Action::RequestPage(page));
            }
            when(world.is_parked(), Action::Send);
            if world.is_parked() || world.line.is_writing && self.0 == Some(Mistake::UnparkLate) {
                when(true, Action::Fire(Event::Unpark, None));
                let has_parts = !world.frame.contains(&None) && self.on(world.line, Event::UnparkPages).is_some();
                (0..PAGES).for_each(|page| when(has_parts, Action::Fire(Event::UnparkPages, Some(page))));
            }
            when(world.page_fetch.is_some(), Action::DropPage);
            when(world.line.state == State::Recalling && world.sector.is_none(), Action::Sweep);
            when(world.line.state == State::Fetching && world.fetched.is_none(), Action::ServeLine);
        }
        for page in 0..PAGES {
            // The program does not hand a device memory that it is freeing, or has never touched.
            let is_writable = world.mapped[page].is_some_and(|page| page.writable);
            let may_pin = is_writable && world.device.is_none() && !world.is_freeing() && !world.untouched;
            when(may_pin, Action::PinForDevice(Some(page)));
            when(world.device == Some(page), Action::PinForDevice(None));
            when(world.writes < WRITES && (is_writable || world.device == Some(page)), Action::Store(page));
        }
        when(world.page_fetch.is_some_and(|fetch| fetch.reply.is_none()), Action::ServePage);
        when(unapplied(world.write_back), Action::ApplyWriteBack);
        when(unapplied(world.pin.map(|pin| pin.1)), Action::ApplyPin);
        when(world.admits && world.writes < WRITES, Action::StoreToSector);
        when(world.sector.is_some(), Action::SendSector);
        when(true, Action::Read);
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let mut world = world.clone();
        match action {
            Action::Fire(event, page) => {
                if event.forgets_zeros() && self.0 != Some(Mistake::TrustZerosAfter(event)) {
                    world.zeros = [false; PAGES];
                }
                world.begin(event, page);
            }
            Action::NextEffect => {
                let transition = world.transition.as_mut()?;
                let (next, effects) = self.on(world.line, transition.event)?;
                transition.effects_done += 1;
                match effects.get(transition.effects_done - 1) {
                    Some(&effect) if self.fails(effect, &world) => {
                        let event = world.transition.take()?.event;
                        if matches!(event, Event::Map(_)) {
                            world.line = next;
                        }
                        if effect != Effect::MoveOutDirty {
                            world.begin(Event::Write, None);
                        }
                    }
                    Some(&effect) => world.carry_out(effect, next),
                    None => world.finish(next),
                }
            }
            Action::PinForDevice(page) => world.device = page,
            Action::Store(page) => {
                world.writes += 1;
                world.mapped[page].as_mut()?.value = world.writes;
                (world.latest[page], world.untouched) = (world.writes, false);
            }
            Action::StoreToSector => {
                world.writes += 1;
                (world.sector, world.latest[0]) = (Some(world.writes), world.writes);
            }
            Action::SendSector => world.lenders[0] = world.sector.take()?,
            Action::Sweep => world.swept = Some(0),
            Action::RequestPage(page) => {
                world.page_fetch = Some(PageFetch { page, epoch: 0, reply: world.zeros[page].then_some(0) })
            }
            Action::ServePage => {
                let fetch = world.page_fetch.as_mut()?;
                fetch.reply = Some(world.lenders[fetch.page]);
            }
            Action::Send => world.send(),
            Action::DropPage => world.page_fetch = None,
            Action::ServeLine => world.fetched = Some(world.lenders),
            Action::ApplyWriteBack | Action::ApplyPin => {
                let write =
                    if action == Action::ApplyPin { &mut world.pin.as_mut()?.1 } else { world.write_back.as_mut()? };
                write.applied = true;
                overwrite(&mut world.lenders, *write);
            }
            Action::Read => {
                world.reader = match (world.reader, world.published) {
                    (Reader::Idle, _) => Reader::SampledVersion,
                    (Reader::SampledVersion, HomeKind::Lenders) => Reader::Requested,
                    (Reader::SampledVersion, HomeKind::Zero) => Reader::Has(0),
                    (Reader::Requested, _) => Reader::Has(world.lenders[0]),
                    _ => Reader::Idle,
                }
            }
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a mapped page holds the latest write", |_, world: &World| {
                (0..PAGES).all(|page| world.mapped[page].is_none_or(|mapped| world.is_current(page, mapped.value)))
            }),
            Property::always(
                "a buffered load holds the latest write while the version stands",
                |_, world: &World| !matches!(world.reader, Reader::Has(value) if !world.is_current(0, value)),
            ),
            Property::always("what is not dirty, and would pass an audit, is saved", |_, world: &World| {
                let is_unsaved = matches!(world.line.home(), HomeKind::Unsettled)
                    || world.line.state == State::Dirty
                    || world.has_slipped();
                let saved =
                    if world.line.backing == Backing::Stored { world.with_holes(world.lenders) } else { [0; PAGES] };
                is_unsaved || world.transition.is_some() || (0..PAGES).all(|page| world.is_current(page, saved[page]))
            }),
            Property::always("bytes that are being sent do not change", |_, world: &World| {
                let is_in_frame = |write: Write| {
                    write.values.iter().zip(world.frame).all(|(sent, now)| sent.is_none() || *sent == now)
                };
                world.transition.is_some() || world.write_back.is_none_or(is_in_frame)
            }),
            Property::always("two writes are never in flight to one line", |_, world: &World| {
                world.write_back.is_none() || world.pin.is_none()
            }),
            Property::always(
                "a line can always be freed, or is waiting for the network or a recall",
                |model: &Self, world: &World| {
                    let is_waiting = world.write_back.is_some() || world.pin.is_some() || world.transition.is_some();
                    is_waiting
                        || world.is_parked()
                        || world.line.has_sectors()
                        || world.line.state == State::Vacant
                        || model.on(world.line, Event::Decommit).is_some()
                },
            ),
            Property::always("a line that has a sector is shared or being recalled", |_, world: &World| {
                world.sector.is_none() || world.line.has_sectors() || world.transition.is_some()
            }),
            Property::always("a split line's state says what is mapped", |_, world: &World| {
                let dirtiest = world.mapped.iter().flatten().map(|mapping| mapping.writable).max();
                world.transition.is_some()
                    || match world.line.state {
                        State::Absent | State::WritingPages => dirtiest.is_none(),
                        State::CleanPages => dirtiest == Some(false),
                        State::DirtyPages => dirtiest == Some(true),
                        _ => true,
                    }
            }),
            Property::sometimes("a page is written while another is written back", |_, world: &World| {
                world.line.state == State::DirtyPages && world.line.is_writing
            }),
            Property::sometimes("a write slips in before the protection", |_, world: &World| world.has_slipped()),
            Property::sometimes("a drain overtakes a fault", |_, world: &World| {
                matches!(world.pin, Some((Event::BeginDrain, _)))
                    && world.page_fetch.is_some_and(|fetch| fetch.reply.is_some())
            }),
            Property::sometimes("a split line is written back", |_, world: &World| {
                world.line.state == State::WritingPages
            }),
        ]
    }
}

#[test]
fn every_read_sees_the_latest_write() {
    let checker = Protocol(None).checker().spawn_bfs().join();
    checker.assert_properties();
    println!("{} states", checker.unique_state_count());
}

#[test]
fn the_check_finds_each_mistake() {
    use Effect::*;
    let skips = [Publish, Bump, MoveOutDirty, MoveOutClean, Unmap].map(Mistake::Skip);
    let others = [
        Mistake::BumpBeforePublish,
        Mistake::IgnoreFingerprints,
        Mistake::VerifyEarly,
        Mistake::TrustMovedLines,
        Mistake::IgnoreEpochs,
        Mistake::IgnorePins,
        Mistake::IgnoreRecallEpochs,
        Mistake::AdmitBeforeBump,
        Mistake::ForgetStaleness,
        Mistake::DrainIntoHoles,
        Mistake::ForgetWriting,
        Mistake::FetchWhileWriting,
        Mistake::UnparkLate,
    ];
    let trusts = [Event::BeginDrain, Event::Snapshot, Event::Share, Event::WriteFailed].map(Mistake::TrustZerosAfter);
    for mistake in skips.into_iter().chain(others).chain(trusts) {
        let checker = Protocol(Some(mistake)).checker().finish_when(stateright::HasDiscoveries::AnyFailures);
        let checker = checker.spawn_bfs().join();
        let mut found = checker.discoveries().into_keys();
        assert!(
            found.any(|name| checker.discovery_classification(name).to_string() == "counterexample"),
            "{mistake:?}"
        );
    }
}
