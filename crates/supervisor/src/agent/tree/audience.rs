//! How the agent's threads reach the job's processes, with news and with signals.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::Write;
use std::os::fd::OwnedFd;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, mpsc};
use std::time::{Duration, SystemTime};

use farside_cluster::directory::Cancellation;
use farside_launch::{Event, Link};
use farside_wire::{Departure, LenderId, Member, Outlook, Whole, can_repair_any_loss};
use rustix::process::{Signal, pidfd_send_signal};

use crate::agent::freeing::Freer;
use crate::os::checkpoint::{Checkpoint, Key, Pages};

#[derive(Clone)]
pub struct Audience(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    checkpoint: Checkpoint,
    /// The order that is being obeyed, and when to kill, by the monotonic clock.
    cancellation: Option<(Cancellation, Duration)>,
    /// That of the first process, while it lives.
    standard_error: Option<Arc<File>>,
    members: Vec<Member>,
    /// Those that etcd no longer lists. They may only be cut off from it, and a running program goes on using them.
    unlisted: Vec<Member>,
    /// That of the foremost program, which hears of lenders even while etcd is out of reach.
    outlook: Outlook,
    /// The job's lenders that were told to stop, and have left. Each is noted once, so that no program's wait begins anew.
    departures: Vec<Departure>,
    /// The programs that use the lenders, by process slot.
    listeners: BTreeMap<usize, mpsc::Sender<Event>>,
    /// All that have a process slot, by process id.
    processes: BTreeMap<u32, Arc<OwnedFd>>,
}

impl State {
    fn likely_members(&self, freer: &Freer) -> Vec<Member> {
        let has_enough = can_repair_any_loss(self.members.iter().filter(|it| !it.draining).map(|it| it.host.as_str()));
        let is_away = |it: &Member| if has_enough { freer.has_missed(it.id) } else { freer.is_refused_by(it.id) };
        let unlisted = self.unlisted.iter().filter(|it| !is_away(it));
        let known = Vec::from_iter(self.members.iter().chain(unlisted));
        let addresses = BTreeSet::from_iter(known.iter().map(|it| it.address));
        let heard = self.outlook.lenders.iter().filter(|it| !addresses.contains(&it.address));
        known.into_iter().chain(heard).cloned().collect()
    }

    fn note_members(&self) {
        self.checkpoint.write(Key::Members, &(&self.members, &self.unlisted, &self.outlook, &self.departures), &[]);
    }

    fn known_lenders(&self) -> impl Iterator<Item = &Member> {
        let mut seen = BTreeSet::new();
        self.members.iter().chain(&self.unlisted).chain(&self.outlook.lenders).filter(move |it| seen.insert(it.id))
    }

    fn whole(&self) -> Whole {
        let departures = self.departures.iter().filter(|it| !it.rest().is_zero()).cloned().collect();
        Whole { departures, ..self.outlook.whole.clone() }
    }

    /// A new program has known every lender only since its own start, and would take each restart for one that is under way.
    fn note_successors(&mut self) {
        for Departure { lender: old, succeeded_at, .. } in &mut self.departures {
            if self.members.iter().any(|new| new.address == old.address && new.id != old.id) {
                succeeded_at.get_or_insert_with(SystemTime::now);
            }
        }
    }

    fn note_departures(&mut self, has_stopped: impl Fn(LenderId) -> bool) {
        let is_new = |it: &&Member| has_stopped(it.id) && self.departures.iter().all(|old| old.lender.id != it.id);
        let new = Vec::from_iter(self.known_lenders().filter(is_new).cloned().map(Departure::new));
        if new.is_empty() {
            return;
        }
        let known = BTreeSet::from_iter(self.known_lenders().map(|it| it.id));
        self.departures.retain(|old| known.contains(&old.lender.id) || !old.rest().is_zero());
        self.departures.extend(new);
        self.note_successors();
        self.note_members();
        for listener in self.listeners.values() {
            let _ = listener.send(Event::Whole(self.whole()));
        }
    }
}

impl Audience {
    pub fn new(pages: &Pages, checkpoint: Checkpoint) -> Self {
        let (members, unlisted, outlook, departures) = pages.read(Key::Members).unwrap_or_default();
        Self(Arc::new(Mutex::new(State {
            checkpoint,
            members,
            unlisted,
            outlook,
            departures,
            cancellation: pages.read(Key::Cancellation),
            ..State::default()
        })))
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn set_members(&self, members: Vec<Member>) {
        let state = &mut *self.state();
        state.listeners.values().for_each(|listener| _ = listener.send(Event::Members(members.clone())));
        state.unlisted.extend(std::mem::replace(&mut state.members, members));
        state.unlisted.retain(|old| state.members.iter().all(|new| new.address != old.address));
        state.note_successors();
        state.note_members();
    }

    /// Only the foremost program is believed, since a child may have given up its rights.
    pub fn set_outlook(&self, slot: usize, outlook: Outlook) {
        let mut state = self.state();
        if state.listeners.keys().any(|&other| other < slot) {
            return;
        }
        // A stopping lender that answers again had only fallen silent. Its time begins when it does leave.
        let seemed_stopped = std::mem::replace(&mut state.outlook.stopped, outlook.stopped.clone());
        let is_back = |id| seemed_stopped.contains(&id) && outlook.lenders.iter().any(|lender| lender.id == id);
        state.departures.retain(|departure| !is_back(departure.lender.id));
        state.note_departures(|lender| outlook.stopped.contains(&lender));
        if !outlook.lenders.is_empty() {
            state.outlook = outlook;
            state.note_members();
        }
    }

    /// Tells all programs, now and later, which of the job's lenders have stopped, and so are expected back.
    pub fn note_departures(&self, has_stopped: impl Fn(LenderId) -> bool) {
        self.state().note_departures(has_stopped);
    }

    /// The same for lenders that left just before the job began. Call it before any program runs.
    pub fn note_earlier_departures(&self, lenders: Vec<Member>) {
        let mut state = self.state();
        state.departures = lenders.into_iter().map(Departure::new).collect();
        state.note_members();
    }

    /// The job is due the lenders that hold its reservation, even if one is lost before any program has heard from it.
    pub fn note_reservation(&self, held: &BTreeMap<LenderId, u64>) {
        let mut state = self.state();
        let holders = state.members.iter().chain(&state.unlisted).filter(|it| held.contains_key(&it.id));
        state.outlook.whole = Whole::of(holders.cloned().collect());
        state.note_members();
    }

    /// What the job is due.
    pub(super) fn whole(&self) -> Whole {
        self.state().whole()
    }

    pub fn listed(&self) -> Vec<Member> {
        self.state().members.clone()
    }

    /// The lenders that answered the foremost program when it last reported.
    pub fn answering(&self) -> BTreeSet<LenderId> {
        self.state().outlook.lenders.iter().map(|lender| lender.id).collect()
    }

    /// Every lender that a program may be using.
    pub fn members(&self) -> Vec<Member> {
        self.state().known_lenders().cloned().collect()
    }

    /// The same for a new program, less those that are unlisted and refuse for now, or are silent and not needed.
    pub(super) fn likely_members(&self, freer: &Freer) -> Vec<Member> {
        self.state().likely_members(freer)
    }

    /// A stopped program reads nothing, so each has a thread to write to it. It hears of the members and of its due, unless they are as `known`.
    pub(super) fn add_listener(&self, slot: usize, link: Arc<Link>, known: &(Vec<Member>, Whole), freer: &Freer) {
        let ((listener, events), mut state) = (mpsc::channel(), self.state());
        std::thread::spawn(move || events.iter().try_for_each(|event| link.send(&event)));
        let (members, whole) = (state.likely_members(freer), state.whole());
        if (&members, &whole) != (&known.0, &known.1) {
            let _ = listener.send(Event::Members(members));
            let _ = listener.send(Event::Whole(whole));
        }
        state.listeners.insert(slot, listener);
    }

    pub fn add_process(&self, pid: u32, process: Arc<OwnedFd>) {
        self.state().processes.insert(pid, process);
    }

    /// Forgets a program, and its process too if that is named.
    pub(super) fn remove(&self, slot: usize, pid: Option<u32>) {
        let mut state = self.state();
        state.listeners.remove(&slot);
        pid.map(|pid| state.processes.remove(&pid));
    }

    pub(super) fn pids(&self) -> Vec<u32> {
        self.state().processes.keys().copied().collect()
    }

    pub fn note_cancellation(&self, order: Cancellation, kill_at: Duration) {
        let state = &mut *self.state();
        state.checkpoint.write(Key::Cancellation, state.cancellation.insert((order, kill_at)), &[]);
    }

    pub fn cancellation(&self) -> Option<(Cancellation, Duration)> {
        self.state().cancellation.clone()
    }

    pub fn tell_all(&self, event: &Event) {
        self.state().listeners.values().for_each(|listener| _ = listener.send(event.clone()));
    }

    /// Has the foremost program write a line to its standard error.
    pub fn say(&self, line: String) {
        let _ = self.state().listeners.values().next().map(|listener| listener.send(Event::Notice(line)));
    }

    /// Like [`say`](Self::say), but writes the line itself if no program uses the lenders.
    pub(super) fn say_or_print(&self, line: String) {
        if self.state().listeners.is_empty() {
            self.print(format!("farside: {line}\n"));
        } else {
            self.say(line);
        }
    }

    pub fn set_standard_error(&self, file: Option<OwnedFd>) {
        self.state().standard_error = file.map(|file| Arc::new(file.into()));
    }

    /// Writes to the first process's standard error, whatever that process is doing. The channel closes when that is done.
    pub fn print(&self, text: String) -> Option<mpsc::Receiver<()>> {
        let (mut file, (done, is_done)) = (self.state().standard_error.clone()?, mpsc::channel());
        std::thread::spawn(move || drop((file.write_all(text.as_bytes()), done)));
        Some(is_done)
    }

    /// Does nothing if that process has ended.
    pub fn signal(&self, pid: u32, signal: Signal) {
        self.state().processes.get(&pid).map(|process| pidfd_send_signal(process, signal));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn departed(audience: &Audience) -> Vec<LenderId> {
        audience.whole().departures.iter().map(|departure| departure.lender.id).collect()
    }

    #[test]
    fn a_departure_is_timed_once_unless_the_lender_had_only_fallen_silent() {
        let [staying, leaving] = [1, 2].map(|id| Member::new(LenderId(id.into()), ([127, 0, 0, 1], id).into(), "", 1));
        let both = Outlook { lenders: vec![staying.clone(), leaving.clone()], ..Outlook::default() };
        let one = Outlook { lenders: vec![staying], stopped: vec![leaving.id], ..Outlook::default() };
        let audience = Audience(Arc::default());
        audience.set_members(both.lenders.clone());
        audience.set_outlook(0, one.clone());
        assert_eq!(departed(&audience), [leaving.id]);

        audience.state().departures[0].at -= farside_wire::LONGEST_RESTART;
        audience.note_departures(|lender| lender == leaving.id);
        assert_eq!(departed(&audience), []);

        audience.set_outlook(0, both);
        audience.set_outlook(0, one);
        assert_eq!(departed(&audience), [leaving.id]);
    }
}
