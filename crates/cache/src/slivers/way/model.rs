//! Model-checks the shipped state of one sliver, against a program, two copies and a network that reorders.
//!
//! The table is a demon, which may fetch, send or drop the sliver whenever its state allows. A reply comes from either
//! copy, at any time after its request; a write reaches the copies one by one.

use stateright::{Checker, Model, Property};

use super::*;

/// The program uses so many of the sliver's bytes, and makes so many stores, each of a new value.
const BYTES: usize = 2;
const STORES: u8 = 4;
const KEY: u32 = 1;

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
    known: u64,
    copies: [Values; 2],
    /// Each fetch in flight, with its reply once it has been served.
    fetches: Vec<Option<Values>>,
    writes: Vec<Write>,
    latest: Values,
    stores: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Store(usize),
    Fetch,
    Serve { fetch: usize, copy: usize },
    Fetched(usize),
    Send,
    Apply { write: usize, copy: usize },
    Sent(usize),
    Vacate,
}

/// A deliberate mistake: this action does not see that flag.
struct Protocol(Option<(Action, u32)>);

impl World {
    /// Runs `change` on the sliver, which is added if it is not there, and cannot see the flags in `hidden`.
    fn edit<R>(&mut self, hidden: u32, change: impl FnOnce(&mut Sliver) -> R) -> R {
        let mut bytes = [0; SLIVER_BYTES];
        bytes[..BYTES].copy_from_slice(&self.bytes);
        let tag = Tag(Tag::new(KEY).0 | self.tag.0 & !hidden);
        let mut sliver = Sliver { tag, bytes: &mut bytes, known: &mut self.known };
        let result = change(&mut sliver);
        self.tag = Tag(sliver.tag.0 & !Tag::SPARED);
        self.bytes.copy_from_slice(&bytes[..BYTES]);
        result
    }

    fn knows(&self, byte: usize) -> bool {
        self.clone().edit(0, |sliver| sliver.known() >> byte & 1 == 1)
    }
}

impl Model for Protocol {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        actions.extend((0..BYTES).filter(|_| world.stores < STORES).map(Action::Store));
        actions.extend([Action::Send, Action::Vacate]);
        actions.extend((world.fetches.len() < 2).then_some(Action::Fetch));
        for (fetch, reply) in world.fetches.iter().enumerate() {
            actions.extend((0..2).filter(|_| reply.is_none()).map(|copy| Action::Serve { fetch, copy }));
            actions.extend(reply.map(|_| Action::Fetched(fetch)));
        }
        for (write, Write { applied, .. }) in world.writes.iter().enumerate() {
            actions.extend((0..2).filter(|&copy| !applied[copy]).map(|copy| Action::Apply { write, copy }));
            actions.extend((*applied == [true; 2]).then_some(Action::Sent(write)));
        }
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let mut world = world.clone();
        let hidden = self.0.filter(|&(blind, _)| blind == action).map_or(0, |(_, flag)| flag);
        match action {
            Action::Store(byte) => {
                world.stores += 1;
                let value = world.stores;
                world.edit(hidden, |sliver| sliver.write(byte, &[value]));
                world.latest[byte] = value;
            }
            Action::Fetch => {
                let is_needed = world.edit(hidden, |sliver| sliver.begin_fetch());
                world.fetches.extend(is_needed.then_some(None));
            }
            Action::Serve { fetch, copy } => world.fetches[fetch] = Some(world.copies[copy]),
            Action::Fetched(fetch) => {
                let mut reply = [0; SLIVER_BYTES];
                reply[..BYTES].copy_from_slice(&world.fetches.remove(fetch)?);
                world.edit(hidden, |sliver| sliver.end_fetch(&reply));
            }
            Action::Send => {
                let (bytes, mask) = world.edit(hidden, |sliver| sliver.begin_send().map(|(all, mask)| (*all, mask)))?;
                let values = std::array::from_fn(|byte| (mask >> byte & 1 == 1).then_some(bytes[byte]));
                world.writes.push(Write { values, applied: [false; 2] });
            }
            Action::Apply { write, copy } => {
                let (write, old) = (&mut world.writes[write], world.copies[copy]);
                write.applied[copy] = true;
                world.copies[copy] = std::array::from_fn(|byte| write.values[byte].unwrap_or(old[byte]));
            }
            Action::Sent(write) => {
                world.writes.remove(write);
                world.edit(hidden, |sliver| sliver.end_send());
            }
            Action::Vacate => world.edit(hidden, |sliver| sliver.vacate()).then_some(())?,
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a known byte is the latest", |_, world: &World| {
                (0..BYTES).all(|byte| !world.knows(byte) || world.bytes[byte] == world.latest[byte])
            }),
            Property::always("both copies have the latest of any other", |_, world: &World| {
                let is_saved = |byte: usize| world.copies.iter().all(|copy| copy[byte] == world.latest[byte]);
                (0..BYTES).all(|byte| world.knows(byte) && !world.tag.is_idle() || is_saved(byte))
            }),
            Property::always("nothing is in flight for an idle sliver", |_, world: &World| {
                !world.tag.is_idle() || world.fetches.is_empty() && world.writes.is_empty()
            }),
            Property::sometimes("a reply crosses a write-back", |_, world: &World| {
                !world.fetches.is_empty() && !world.writes.is_empty()
            }),
        ]
    }
}

#[test]
fn a_sliver_always_has_the_latest_write() {
    Protocol(None).checker().spawn_bfs().join().assert_properties();
}

#[test]
fn the_check_finds_each_mistake() {
    let drops = [Tag::DIRTY, Tag::FETCHING, Tag::SENDING].map(|flag| (Action::Vacate, flag));
    let others = [(Action::Send, Tag::SENDING), (Action::Fetch, Tag::FETCHING), (Action::Fetched(0), Tag::PARTIAL)];
    for mistake in drops.into_iter().chain(others) {
        let checker = Protocol(Some(mistake)).checker().finish_when(stateright::HasDiscoveries::AnyFailures);
        let checker = checker.spawn_bfs().join();
        let mut found = checker.discoveries().into_keys();
        assert!(
            found.any(|name| checker.discovery_classification(name).to_string() == "counterexample"),
            "{mistake:?}"
        );
    }
}
