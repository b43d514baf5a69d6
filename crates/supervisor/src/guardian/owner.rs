//! The owner of a heap whose process has gone: a thread with a [`Store`], which repairs, parts and moves the slabs as that process did.
//!
//! **Invariant: every heap of a running job has one coordinator.** See journal/orphaned-heaps-have-an-owner.md.

use std::collections::BTreeSet;
use std::io;
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, OnceLock};

use farside_launch::{Enquiry, Settings};
use farside_store::{Config, Slab, Store};
use farside_wire::{Member, SlabId, Whereabouts};

use super::Outcome;
use super::copies::Copies;
use super::readers::{Effort, Readers, Reporter};

/// A store's settings take plain functions.
static ENQUIRY: OnceLock<&'static Enquiry> = OnceLock::new();

/// The guardian's end. The thread ends with it.
pub(crate) struct Owner(Sender<Order>);

enum Order {
    /// Frees all other slabs, and answers [`Outcome::Trimmed`].
    Keep(BTreeSet<SlabId>),
    /// Answers [`Outcome::Saved`] with this number.
    Sync(u64),
}

struct Thread {
    heap: u32,
    copies: Arc<Copies>,
    reporter: Reporter<Outcome>,
}

impl Owner {
    /// Takes the heap over with the slabs that `copies` knows, and frees all others. That is answered as [`Self::keep`] is.
    pub fn start(
        heap: u32,
        generation: u16,
        copies: Arc<Copies>,
        settings: &Settings,
        enquiry: &'static Enquiry,
        readers: &Readers<Outcome>,
    ) -> io::Result<Self> {
        ENQUIRY.get_or_init(|| enquiry);
        let config = Config {
            generation,
            unreachable_timeout: settings.unreachable_timeout,
            awaits_second_host: settings.awaits_second_host,
            is_child: true,
            reserved_bytes: settings.reserved_bytes,
            balancing: !settings.without.balancing,
            ask_for_members: || ENQUIRY.wait().ask(),
            ..Config::new(settings.job.heap(heap), settings.secret.clone())
        };
        let (slabs, first_members) = (copies.all_whereabouts(), settings.members.clone());
        let (orders, to_do) = mpsc::channel();
        readers.start_apart("owner", move |reporter| {
            let store = Store::new(config)?;
            Ok(move || Thread { heap, copies, reporter }.run(&store, slabs, first_members, &to_do))
        })?;
        Ok(Self(orders))
    }

    pub fn keep(&self, slabs: BTreeSet<SlabId>) {
        self.0.send(Order::Keep(slabs)).expect("the thread lasts as long");
    }

    pub fn sync(&self, number: u64) {
        self.0.send(Order::Sync(number)).expect("the thread lasts as long");
    }
}

impl Thread {
    fn run(&self, store: &Arc<Store>, slabs: Vec<Whereabouts>, first_members: Vec<Member>, orders: &Receiver<Order>) {
        Effort::default().make(|patience| self.copies.follow_members(patience));
        // Any list leads to the present one, sooner or later, and so do the holders.
        let members = self.copies.members().unwrap_or_default();
        // The store remembers the host of a lender that it has seen leave the list. It would take any other for a host of its own.
        store.set_members(members.iter().cloned().chain(unlisted_holders(&slabs, first_members, &members)).collect());
        store.set_members(members);
        let mut living = BTreeSet::from_iter(slabs.iter().map(|slab| slab.id));
        store.adopt(slabs);
        self.copies.set_owner(Some(Arc::clone(store)));
        self.reporter.report(Outcome::Trimmed(self.heap));

        std::thread::scope(|scope| {
            for order in orders {
                match order {
                    Order::Keep(slabs) => {
                        let unneeded = living.extract_if(.., |id| !slabs.contains(id));
                        store.release(&Vec::from_iter(unneeded.map(Slab::of)));
                        store.flush();
                        self.reporter.report(Outcome::Trimmed(self.heap));
                    }
                    Order::Sync(number) => {
                        let sync = move || {
                            self.reporter.report(Outcome::Saved { sync: number, is_saved: store.sync().is_ok() })
                        };
                        // A sync may wait for the very room that a later order frees.
                        if std::thread::Builder::new().spawn_scoped(scope, sync).is_err() {
                            sync();
                        }
                    }
                }
            }
        });
        // Only a thread with this one's descriptors can stop the store.
        self.copies.set_owner(None);
    }
}

/// Those of the `former` members that hold any of the `slabs`, and are not `listed` any more. They take no copies until they have answered.
fn unlisted_holders(slabs: &[Whereabouts], former: Vec<Member>, listed: &[Member]) -> impl Iterator<Item = Member> {
    let holders = BTreeSet::from_iter(slabs.iter().flat_map(|slab| &slab.copies).map(|holder| holder.lender));
    let is_unlisted = |old: &Member| listed.iter().all(|new| new.id != old.id && new.address != old.address);
    former
        .into_iter()
        .filter(move |old| holders.contains(&old.id) && is_unlisted(old))
        .map(|old| Member { draining: true, ..old })
}
