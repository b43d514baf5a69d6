//! Finds and reads the copies of a heap's slabs, whether its process runs, is stopped or has gone.
//!
//! That process moves the copies while it runs, and the lenders' caretakers do while it is silent. Neither says so here, as its later [owner](super::owner) does.
//! When the known lenders fail, all are asked for their stock, and any complete copy is good that is no older than the slab's floor and its version.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use farside_launch::Enquiry;
use farside_lender::caretaker::{Held, RepairRequest, Stock, Task};
use farside_lender::{Reader, list_members, visit};
use farside_store::{Slab, Store, Unreachable};
use farside_wire::{Holder, JobId, LenderId, Member, Secret, SlabId, Whereabouts};
use parking_lot::Mutex;

/// A thread keeps so many connections.
const MAX_CONNECTIONS: usize = 64;

/// A slab, and an offset in it.
pub(crate) type Place = (SlabId, u32);
pub(crate) type Connections = HashMap<(JobId, LenderId), Reader>;

pub(crate) struct Copies {
    heap: JobId,
    secret: Secret,
    enquiry: &'static Enquiry,
    /// It is never held while a lender is awaited.
    known: Mutex<Known>,
    /// Held while the lenders are asked, as that takes a thread for each.
    turn: Mutex<()>,
}

#[derive(Default)]
struct Known {
    slabs: BTreeMap<SlabId, Whereabouts>,
    lenders: HashMap<LenderId, Lender>,
    members: Option<Vec<Member>>,
    /// Once the heap's process has gone.
    owner: Option<Arc<Store>>,
    /// The most that has been seen to arrive for each copy of the heap, whether or not a child needs that slab. One repair may wait
    /// behind another. Their sum never falls, and a repair that keeps failing adds to it only once.
    arrived_bytes: HashMap<(LenderId, SlabId), u64>,
    /// The same for the copies that have since been seen complete. If one of those is made anew, that is progress.
    completed_bytes: u64,
    /// The job's [wakings](Enquiry::wakings) before the members were last listed.
    listed_after: u32,
}

struct Lender {
    address: SocketAddr,
    /// `None` until a list of the members has named it.
    host: Option<String>,
    /// Unless it has answered since.
    failed_at: Option<Instant>,
    /// It has said that it knows the members only by gossip, as it does without etcd.
    lacks_list: bool,
}

impl Known {
    fn lender(&mut self, id: LenderId, address: SocketAddr) -> &mut Lender {
        self.lenders.entry(id).or_insert(Lender { address, host: None, failed_at: None, lacks_list: false })
    }
}

impl Copies {
    pub fn new(heap: JobId, secret: Secret, enquiry: &'static Enquiry) -> Self {
        let known = Known { listed_after: enquiry.wakings(), ..Known::default() };
        Self { heap, secret, enquiry, known: Mutex::new(known), turn: Mutex::default() }
    }

    /// Takes what the heap's process has said of a slab.
    pub fn note(&self, slab: Whereabouts) {
        let mut known = self.known.lock();
        slab.copies.iter().for_each(|holder| _ = known.lender(holder.lender, holder.address));
        known.slabs.insert(slab.id, slab);
    }

    /// Forgets all other slabs, and returns the size of these.
    pub fn retain(&self, slabs: &BTreeSet<SlabId>) -> u64 {
        let mut known = self.known.lock();
        known.slabs.retain(|id, _| slabs.contains(id));
        known.slabs.values().map(|slab| slab.bytes).sum()
    }

    pub fn all_whereabouts(&self) -> Vec<Whereabouts> {
        self.known.lock().slabs.values().cloned().collect()
    }

    /// Names the store that knows where the copies are from now on.
    pub fn set_owner(&self, store: Option<Arc<Store>>) {
        self.known.lock().owner = store;
    }

    /// Adds the copies that the heap's owner has made or found.
    fn learn_from_owner(&self, slab: SlabId) {
        let mut known = self.known.lock();
        let Some(latest) = known.owner.as_ref().and_then(|store| store.whereabouts(Slab::of(slab))) else { return };
        for holder in latest.copies {
            known.lender(holder.lender, holder.address);
            if let Some(Whereabouts { copies, .. }) = known.slabs.get_mut(&slab)
                && copies.iter().all(|old| old.lender != holder.lender)
            {
                copies.push(holder);
            }
        }
    }

    /// Whether the job has woken since the members were last listed. The copies may then be on lenders that nobody has named.
    pub fn awaits_list(&self) -> bool {
        self.known.lock().listed_after != self.enquiry.wakings()
    }

    /// Tries each known copy once. If none serves, it looks for others, and tries those.
    ///
    /// `received_bytes` is raised to the most that came of a reply which then stopped.
    pub fn read(
        &self,
        (slab, offset): Place,
        into: &mut [u8],
        received_bytes: &mut usize,
        connections: &mut Connections,
        patience: Duration,
    ) -> Result<(), Unreachable> {
        let mut serves = |holder| self.read_at(holder, (slab, offset), into, received_bytes, connections, patience);
        self.learn_from_owner(slab);
        let holders = self.holders(slab);
        if holders.iter().copied().any(&mut serves) {
            return Ok(());
        }
        self.meet_members(|_, _| true, patience);
        self.take_stock(|_, _| true, patience);
        let is_new = |found: &Holder| holders.iter().all(|tried| tried.lender != found.lender);
        if self.holders(slab).into_iter().filter(is_new).any(serves) {
            return Ok(());
        }
        let lenders = holders.iter().map(|holder| holder.address).collect();
        Err(Unreachable {
            lenders,
            lacks_second_copy: false,
            lacks_room: false,
            is_replaceable: false,
            is_withdrawn: false,
        })
    }

    /// The known copies of a slab. Those whose lenders have failed come last.
    fn holders(&self, slab: SlabId) -> Vec<Holder> {
        let known = self.known.lock();
        let mut holders = known.slabs.get(&slab).map(|slab| slab.copies.clone()).unwrap_or_default();
        holders.sort_by_key(|holder| known.lenders[&holder.lender].failed_at);
        holders
    }

    /// False if that copy does not serve.
    fn read_at(
        &self,
        holder: Holder,
        (slab, offset): Place,
        into: &mut [u8],
        received_bytes: &mut usize,
        connections: &mut Connections,
        patience: Duration,
    ) -> bool {
        let Some(version) = self.known.lock().slabs.get(&slab).map(|slab| slab.version) else { return false };
        let connect = || Reader::connect(holder, &self.secret, self.heap, patience);
        let reader = connections.remove(&(self.heap, holder.lender)).map_or_else(connect, Ok);
        let read = |mut reader: Reader| {
            let result = reader.read(slab, holder.epoch, version, offset, into);
            *received_bytes = reader.received_bytes().max(*received_bytes);
            result.map(|()| reader)
        };
        match reader.and_then(read) {
            Ok(reader) => {
                if connections.len() >= MAX_CONNECTIONS {
                    connections.extract_if(|_, _| true).next();
                }
                connections.insert((self.heap, holder.lender), reader);
                return true;
            }
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                self.known.lock().slabs.entry(slab).and_modify(|slab| slab.copies.retain(|it| *it != holder));
            }
            Err(_) => self.known.lock().lender(holder.lender, holder.address).failed_at = Some(Instant::now()),
        }
        false
    }

    /// How many of these slabs lack good copies on two hosts, and whether any has none, by answers that come now. Unless it `is_thorough`, only the lenders are
    /// asked that are known to have one, and have not failed.
    pub fn count_unsaved(&self, slabs: &BTreeSet<SlabId>, is_thorough: bool, patience: Duration) -> (usize, bool) {
        let known = self.known.lock();
        let copies = slabs.iter().filter_map(|slab| known.slabs.get(slab)).flat_map(|slab| &slab.copies);
        let holders = BTreeSet::from_iter(copies.map(|holder| holder.lender));
        drop(known);
        let is_asked = |id, lender: &Lender| is_thorough || holders.contains(&id) && lender.failed_at.is_none();
        self.meet_members(|id, lender| is_thorough || is_asked(id, lender) && lender.host.is_none(), patience);
        let (stocks, mut hosts) = (self.take_stock(is_asked, patience), HashMap::<_, BTreeSet<_>>::new());
        let known = self.known.lock();
        for (lender, _, stock) in &stocks {
            let is_counted =
                |copy: &&Held| !copy.is_doomed && known.slabs.get(&copy.slab).is_some_and(|it| is_good(copy, it));
            for copy in stock.copies.iter().filter(is_counted) {
                // One that is not listed has had its copy for some time, and no copy shares a host for long.
                hosts.entry(copy.slab).or_default().insert(known.lenders[lender].host.as_ref().ok_or(lender));
            }
        }
        let mut counts = slabs.iter().map(|slab| hosts.get(slab).map_or(0, BTreeSet::len));
        (counts.clone().filter(|&hosts| hosts < 2).count(), counts.any(|hosts| hosts == 0))
    }

    /// A count that grows while the heap's repairs move, as far as the lenders' stock has shown them.
    pub fn arrived_bytes(&self) -> u64 {
        let known = self.known.lock();
        known.completed_bytes + known.arrived_bytes.values().sum::<u64>()
    }

    /// Keeps up with the members, lest all that are known have gone when a copy is sought. It asks one, if that knows.
    pub fn follow_members(&self, patience: Duration) {
        let rank = |lender: &Lender| (lender.failed_at, lender.lacks_list);
        let best = self.known.lock().lenders.iter().min_by_key(|(_, lender)| rank(lender)).map(|(&id, _)| id);
        if !self.meet_members(|id, _| Some(id) == best, patience) {
            self.meet_members(|_, _| true, patience);
        }
    }

    /// The latest list that a lender has given.
    pub fn members(&self) -> Option<Vec<Member>> {
        self.known.lock().members.clone()
    }

    /// Learns of the lenders that the chosen ones list, and says whether any has a current list. If not, the job's fallback reads the directory.
    fn meet_members(&self, is_chosen: impl Fn(LenderId, &Lender) -> bool, patience: Duration) -> bool {
        let wakings = self.enquiry.wakings();
        let answers =
            self.ask(&is_chosen, |lender, address| list_members(lender, address, &self.secret, self.heap, patience));
        let (mut known, mut members, mut has_list) = (self.known.lock(), Vec::new(), false);
        for (asked, address, (found, list, is_current)) in answers {
            known.lender(asked, address).failed_at = (found != asked).then(Instant::now);
            known.lender(found, address).lacks_list = !is_current;
            if !list.is_empty() && (is_current || !has_list) {
                known.members = Some(list.clone());
            }
            has_list |= is_current;
            members.extend(list);
        }
        if has_list {
            known.listed_after = wakings;
        } else if known.lenders.iter().any(|(&id, lender)| is_chosen(id, lender))
            && let Some(listed) = self.enquiry.ask()
        {
            known.listed_after = wakings;
            members.extend(listed);
        }
        members.into_iter().for_each(|member| known.lender(member.id, member.address).host = Some(member.host));
        has_list
    }

    /// Asks the chosen lenders what they have of the heap, and notes the good copies.
    fn take_stock(
        &self,
        is_chosen: impl Fn(LenderId, &Lender) -> bool,
        patience: Duration,
    ) -> Vec<(LenderId, SocketAddr, Stock)> {
        let question = [RepairRequest { job: self.heap, task: Task::TakeStock }];
        let stocks = self.ask(is_chosen, |lender, address| {
            visit(lender, address, &self.secret, &question, patience)?.pop().ok_or(io::ErrorKind::InvalidData.into())
        });
        let mut known = self.known.lock();
        for &(lender, address, ref stock) in &stocks {
            for copy in &stock.copies {
                if copy.condition.is_complete() {
                    let most = known.arrived_bytes.remove(&(lender, copy.slab));
                    known.completed_bytes += most.map_or(0, |most| most.max(copy.bytes));
                } else if copy.arrived_bytes > 0 {
                    let most = known.arrived_bytes.entry((lender, copy.slab)).or_default();
                    *most = copy.arrived_bytes.max(*most);
                }
                if let Some(slab) = known.slabs.get_mut(&copy.slab).filter(|slab| is_good(copy, slab)) {
                    slab.copies.retain(|holder| holder.lender != lender);
                    slab.copies.push(Holder { lender, address, epoch: copy.epoch });
                }
            }
        }
        stocks
    }

    /// Asks the chosen lenders all at once, and returns the answers of those that gave one.
    fn ask<T: Send>(
        &self,
        is_chosen: impl Fn(LenderId, &Lender) -> bool,
        question: impl Fn(LenderId, SocketAddr) -> io::Result<T> + Sync,
    ) -> Vec<(LenderId, SocketAddr, T)> {
        let (_turn, question) = (self.turn.lock(), &question);
        let choose = |(&id, lender): (_, &Lender)| is_chosen(id, lender).then_some((id, lender.address));
        let chosen = Vec::from_iter(self.known.lock().lenders.iter().filter_map(choose));
        std::thread::scope(|scope| {
            let start = |&(id, address)| std::thread::Builder::new().spawn_scoped(scope, move || question(id, address));
            let (threads, mut answers) = (Vec::from_iter(chosen.iter().map(start)), Vec::new());
            for (thread, &(id, address)) in threads.into_iter().zip(&chosen) {
                let answer = thread.map_or_else(|_| question(id, address), |it| it.join().expect("it does not panic"));
                self.known.lock().lender(id, address).failed_at = answer.is_err().then(Instant::now);
                answers.extend(answer.ok().map(|answer| (id, address, answer)));
            }
            answers
        })
    }
}

fn is_good(copy: &Held, slab: &Whereabouts) -> bool {
    copy.condition.is_complete() && copy.epoch >= slab.floor && copy.version >= slab.version
}
