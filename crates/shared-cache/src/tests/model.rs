//! Model-checks the shipped state of one sector, against a program, two copies and a network that reorders.
//!
//! The table is a demon, which may fetch, send or drop the sector whenever its state allows. A reply comes from either
//! copy, at any time after its request, even after the sector has left and come back; a write reaches the copies one by
//! one.

use farside_abi::{FAR_BASE, SECTOR_BYTES};
use stateright::{Checker, Model, Property};

use crate::sector::{PART_BYTES, Sector, SectorBytes, Tag};

/// The program uses these of the sector's bytes, and makes this many stores, each of a new value. Two are in one part.
const PLACES: [usize; 3] = [0, 1, PART_BYTES];
const BYTES: usize = PLACES.len();
const STORES: u8 = 4;

type Values = [u8; BYTES];

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Write {
    values: [Option<u8>; BYTES],
    applied: [bool; 2],
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    tag: Tag,
    bytes: Values,
    valid: u64,
    copies: [Values; 2],
    /// Each fetch in flight: its sector's id, and its reply once it has been served.
    fetches: Vec<(u64, Option<Values>)>,
    writes: Vec<Write>,
    latest: Values,
    stores: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Add,
    Store(usize),
    Fetch,
    Serve {
        fetch: usize,
        copy: usize,
    },
    Fetched(usize),
    Send,
    Apply {
        write: usize,
        copy: usize,
    },
    Sent(usize),
    /// A write fails, whichever copies it has reached.
    Fail(usize),
    Vacate,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Mistake {
    /// This action does not see that flag.
    Blind(Action, u64),
    /// A sector that comes back has the same id.
    SameId,
    /// A reply overwrites what is valid.
    Forgetful,
}

struct Protocol {
    mistake: Option<Mistake>,
    /// That makes many more states, so the program then makes half as many stores.
    writes_fail: bool,
}

fn lay_out(values: Values) -> [u8; SECTOR_BYTES] {
    std::array::from_fn(|place| PLACES.iter().position(|&own| own == place).map_or(0, |byte| values[byte]))
}

impl World {
    /// Runs `change` on the sector, which cannot see the flags in `hidden`.
    fn edit<R>(&mut self, hidden: u64, change: impl FnOnce(&mut Sector) -> R) -> R {
        let (bytes, mut after) = (SectorBytes::default(), [0; SECTOR_BYTES]);
        bytes.write(0, &lay_out(self.bytes));
        let mut sector = Sector { tag: Tag(self.tag.0 & !hidden), valid: self.valid, bytes: &bytes };
        let result = change(&mut sector);
        (self.tag, self.valid) = (sector.tag, sector.valid);
        bytes.read(0, &mut after);
        self.bytes = PLACES.map(|place| after[place]);
        result
    }

    fn has_valid(&self, byte: usize) -> bool {
        self.valid >> PLACES[byte] & 1 == 1
    }
}

impl Model for Protocol {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        if world.tag == Tag::default() {
            actions.push(Action::Add);
        } else {
            actions
                .extend((0..BYTES).filter(|_| world.stores < STORES >> u8::from(self.writes_fail)).map(Action::Store));
            actions.extend([Action::Send, Action::Vacate]);
            actions.extend((world.fetches.len() < 2).then_some(Action::Fetch));
        }
        for (fetch, (_, reply)) in world.fetches.iter().enumerate() {
            actions.extend((0..2).filter(|_| reply.is_none()).map(|copy| Action::Serve { fetch, copy }));
            actions.extend(reply.map(|_| Action::Fetched(fetch)));
        }
        for (write, Write { applied, .. }) in world.writes.iter().enumerate() {
            actions.extend((0..2).filter(|&copy| !applied[copy]).map(|copy| Action::Apply { write, copy }));
            actions.extend((*applied == [true; 2]).then_some(Action::Sent(write)));
            actions.extend(self.writes_fail.then_some(Action::Fail(write)));
        }
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let mut world = world.clone();
        let hidden = match self.mistake {
            Some(Mistake::Blind(blind, flag)) if blind == action => flag,
            _ => 0,
        };
        match action {
            Action::Add => {
                // An id matters only while a fetch bears it, so a few serve for any number of laps.
                let is_new = |tag: &Tag| world.fetches.iter().all(|&(name, _)| name != tag.id());
                let mut tags = (0..).map(|lap| Tag::new(FAR_BASE, lap));
                world.tag = tags.find(|tag| self.mistake == Some(Mistake::SameId) || is_new(tag))?;
            }
            Action::Store(byte) => {
                world.stores += 1;
                let value = world.stores;
                world.edit(hidden, |sector| sector.write(PLACES[byte], &[value]));
                world.latest[byte] = value;
            }
            Action::Fetch => world.fetches.push((world.tag.id(), None)),
            Action::Serve { fetch, copy } => world.fetches[fetch].1 = Some(world.copies[copy]),
            Action::Fetched(fetch) => {
                let (name, values) = world.fetches.remove(fetch);
                let reply = lay_out(values?);
                if self.mistake == Some(Mistake::Forgetful) {
                    world.valid = 0;
                }
                world.edit(hidden, |sector| sector.fill(name, &reply));
            }
            Action::Send => {
                let parts: Vec<_> = world.edit(hidden, |sector| Some(sector.begin_write_back()?.collect()))?;
                let values = PLACES.map(|place| {
                    let (offset, bytes, mask) = parts.iter().find(|part| part.0 / PART_BYTES == place / PART_BYTES)?;
                    (mask >> (place - offset) & 1 == 1).then_some(bytes[place - offset])
                });
                world.writes.push(Write { values, applied: [false; 2] });
            }
            Action::Apply { write, copy } => {
                let (write, old) = (&mut world.writes[write], world.copies[copy]);
                write.applied[copy] = true;
                world.copies[copy] = std::array::from_fn(|byte| write.values[byte].unwrap_or(old[byte]));
            }
            Action::Sent(write) => {
                world.writes.remove(write);
                world.edit(hidden, |sector| sector.end_write_back());
            }
            Action::Fail(write) => {
                world.writes.remove(write);
                world.edit(hidden, |sector| sector.fail_write_back());
            }
            Action::Vacate => world.edit(hidden, |sector| sector.vacate()).then_some(())?,
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a valid byte is the latest", |_, world: &World| {
                (0..BYTES).all(|byte| !world.has_valid(byte) || world.bytes[byte] == world.latest[byte])
            }),
            Property::always("both copies have the latest of any other", |_, world: &World| {
                let is_saved = |byte: usize| world.copies.iter().all(|copy| copy[byte] == world.latest[byte]);
                (0..BYTES).all(|byte| world.has_valid(byte) && !world.tag.is_idle() || is_saved(byte))
            }),
            Property::always("no write is in flight for an idle sector", |_, world: &World| {
                !world.tag.is_idle() || world.writes.is_empty()
            }),
            Property::sometimes("a reply outlives its sector", |_, world: &World| {
                world.tag != Tag::default() && world.fetches.iter().any(|&(name, _)| name != world.tag.id())
            }),
            Property::sometimes("a reply crosses a write-back", |_, world: &World| {
                !world.fetches.is_empty() && !world.writes.is_empty()
            }),
        ]
    }
}

#[test]
fn a_sector_always_has_the_latest_write() {
    for writes_fail in [false, true] {
        Protocol { mistake: None, writes_fail }.checker().spawn_bfs().join().assert_properties();
    }
}

#[test]
fn the_check_finds_each_mistake() {
    let blind = [(Action::Vacate, Tag::DIRTY), (Action::Vacate, Tag::WRITING), (Action::Send, Tag::WRITING)];
    let blind = blind.map(|(action, flag)| Mistake::Blind(action, flag));
    for mistake in blind.into_iter().chain([Mistake::SameId, Mistake::Forgetful]) {
        let checker = Protocol { mistake: Some(mistake), writes_fail: false }
            .checker()
            .finish_when(stateright::HasDiscoveries::AnyFailures);
        let checker = checker.spawn_bfs().join();
        let mut found = checker.discoveries().into_keys();
        assert!(
            found.any(|name| checker.discovery_classification(name).to_string() == "counterexample"),
            "{mistake:?}"
        );
    }
}
