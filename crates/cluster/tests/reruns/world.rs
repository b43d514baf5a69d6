//! One job, its rerun, some hosts and etcd, on a clock of their own.
//!
//! The permit, the fence, the choice of witnesses and each lender's book are the real ones. The steps by which the agent, the lender and
//! the rerun drive them are modelled, and any time may pass between two. The job shows no life but its lease, as behind a firewall.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use farside_cluster::directory::{JobRecord, LEASE_TIME, Witness};
use farside_cluster::reruns::fence::{Fence, Verdict};
use farside_cluster::reruns::permit::{ASKING_PAUSE, Call, Permit, Terms};
use farside_cluster::reruns::witnesses;
use farside_lender::reruns::{Answer, Book, Farewell, Fate, Question};
use farside_wire::{JobId, LenderId, Member};
use fastrand::Rng;

pub const TICK: Duration = Duration::from_millis(250);
const JOB: JobId = JobId(1);
const CALL_TIMEOUT: Duration = Duration::from_secs(3);

/// Which ways to and from a host lose everything.
#[derive(Clone, Copy, Default)]
pub struct Cuts {
    pub from_job: bool,
    pub to_job: bool,
    pub from_rerun: bool,
    pub to_rerun: bool,
    pub etcd: bool,
}

pub struct Host {
    /// Its present lender, or its last.
    pub member: Member,
    /// `None` while no lender runs.
    lender: Option<Lender>,
    /// Otherwise it keeps its name, and each of its lenders has a new address.
    keeps_its_address: bool,
    pub is_retired: bool,
    pub is_paused: bool,
    pub cuts: Cuts,
    /// Added to each answer to the job.
    pub delay: Duration,
}

#[derive(Default)]
struct Lender {
    book: Book,
    /// What it would write back to etcd.
    kept: Notes,
    /// A plea whose entry it has written, and for which it has yet to search the orders.
    pleaded_generation: Option<u64>,
}

/// What etcd has about the job.
#[derive(Clone, Default)]
struct Notes {
    entry: Option<JobRecord>,
    has_order: bool,
    has_exit: bool,
    farewells: BTreeMap<LenderId, Option<Farewell>>,
}

impl Notes {
    fn generation(&self) -> Option<u64> {
        self.entry.as_ref().map(|entry| entry.generation)
    }

    fn list(&mut self, entry: &JobRecord) {
        if self.generation() < Some(entry.generation) {
            self.entry = Some(entry.clone());
        }
    }

    fn add(&mut self, other: &Self) {
        if let Some(entry) = &other.entry {
            self.list(entry);
        }
        self.has_order |= other.has_order;
        self.has_exit |= other.has_exit;
        for (lender, farewell) in &other.farewells {
            self.farewells.entry(*lender).or_insert_with(|| farewell.clone());
        }
    }

    fn fate(&self) -> Option<Fate> {
        if self.has_order { Some(Fate::Replaced(String::new())) } else { self.has_exit.then_some(Fate::Forgotten) }
    }
}

/// All that etcd has, as in a backup.
#[derive(Clone, Default)]
pub struct Data {
    notes: Notes,
    /// With the end of each lease.
    roster: BTreeMap<SocketAddr, (Member, Instant)>,
    job_lease_end: Option<Instant>,
}

pub struct Job {
    permit: Permit,
    /// Counts its agents. One gets no answer to another's call.
    agent: u32,
    record: JobRecord,
    /// The generation that etcd has last acknowledged.
    written: Option<u64>,
    is_in_doubt: bool,
    /// The members when it last reached etcd.
    listed: Vec<Member>,
    /// The lenders that answered its program when that last reported.
    answering: BTreeSet<LenderId>,
    asked_at: Instant,
    /// The generation that a static step waits for.
    announced: Option<u64>,
    runs_unseen: bool,
    pub is_alive: bool,
    pub is_suspended: bool,
    pub is_cut_from_etcd: bool,
}

/// The next step of a rerun's look. Each but the first has the time at which the look began.
#[derive(Clone, Copy)]
enum Step {
    LookForLife,
    Tell(Instant),
    ReadEtcd(Instant),
    Judge(Instant),
}

pub struct Rerun {
    fence: Fence,
    step: Step,
    /// etcd has lost its data since the rerun last saw its order there. The manual names this case.
    may_have_lost_its_order: bool,
    /// Once it has started: whether it would first have had to look for unseen processes.
    pub outcome: Option<bool>,
}

enum Message {
    Question { agent: u32, call: Call, plea: Option<String> },
    Answer { agent: u32, call: Call, answer: Option<Answer> },
}

pub struct World {
    pub random: Rng,
    pub now: Instant,
    pub hosts: Vec<Host>,
    pub job: Job,
    pub rerun: Option<Rerun>,
    pub is_etcd_up: bool,
    /// One in so many of everybody's steps is put off, and so many messages are late. With 0, none is.
    pub hesitation: u32,
    etcd: Data,
    messages: Vec<(Instant, Message)>,
    lenders_started: u16,
}

impl World {
    /// Each host is in the rack of that number, or in none.
    pub fn new(racks: &[Option<usize>], mut random: Rng) -> Self {
        let entry = r#"{"id": 1, "name": "", "owner": "", "program": "", "host": "", "pid": 2, "local_memory_bytes": 0,
                        "reserved_bytes": 0, "submitted_at": 0, "is_waiting": false}"#;
        let (record, now) = (serde_json::from_str(entry).unwrap(), Instant::now());
        let job = Job {
            permit: Permit::new(Terms::of(&record), random.fork()),
            agent: 0,
            record,
            written: None,
            is_in_doubt: false,
            listed: Vec::new(),
            answering: BTreeSet::new(),
            asked_at: now,
            announced: None,
            runs_unseen: false,
            is_alive: true,
            is_suspended: false,
            is_cut_from_etcd: false,
        };
        let mut world = Self {
            random,
            now,
            hosts: Vec::new(),
            job,
            rerun: None,
            is_etcd_up: true,
            hesitation: 0,
            etcd: Data::default(),
            messages: Vec::new(),
            lenders_started: 0,
        };
        for rack in racks {
            world.add_host(rack.map(|rack| format!("rack{rack}")));
        }
        world.job.record.witnesses = witnesses::choose(&world.members(), &[], &[], &mut world.random);
        world.job.permit = Permit::new(Terms::of(&world.job.record), world.random.fork());
        world.etcd.job_lease_end = Some(now + LEASE_TIME);
        world.pass(4 * TICK);
        world
    }

    pub fn add_host(&mut self, rack: Option<String>) {
        let number = u8::try_from(self.hosts.len()).unwrap();
        let member = Member::new(LenderId(0), ([10, 0, 0, number], 7400).into(), format!("host{number}"), 0);
        self.hosts.push(Host {
            member: Member { rack, ..member },
            lender: None,
            keeps_its_address: self.random.bool(),
            is_retired: false,
            is_paused: false,
            cuts: Cuts::default(),
            delay: Duration::ZERO,
        });
        self.start_lender(number.into());
    }

    /// Does nothing if one runs.
    pub fn start_lender(&mut self, host: usize) {
        let Host { member, lender: lender @ None, keeps_its_address, is_retired: false, .. } = &mut self.hosts[host]
        else {
            return;
        };
        self.lenders_started += 1;
        member.id = LenderId(self.lenders_started.into());
        if *keeps_its_address {
            member.host = format!("boot{}", self.lenders_started);
        } else {
            member.address.set_port(self.lenders_started);
        }
        *lender = Some(Lender::default());
        self.run_lender(host);
    }

    pub fn crash(&mut self, host: usize) {
        self.hosts[host].lender = None;
    }

    /// Stops a lender in good order. False if it cannot, as it does not run or does not reach etcd.
    pub fn stop_lender(&mut self, host: usize) -> bool {
        if !self.reaches_etcd(host) {
            return false;
        }
        let Host { member, lender, .. } = &mut self.hosts[host];
        let notes = &mut self.etcd.notes;
        notes.farewells.insert(member.id, lender.take().map(|mut lender| lender.book.retire()));
        let named = notes.entry.iter().flat_map(|entry| entry.witnesses.clone());
        let known = named.chain(self.etcd.roster.values().map(|(member, _)| Witness::from(member)));
        for predecessor in known.filter(|it| it.is_near(&Witness::from(&*member))).filter_map(|it| it.lender) {
            notes.farewells.entry(predecessor).or_default();
        }
        self.etcd.roster.remove(&member.address);
        true
    }

    pub fn backup(&self) -> Data {
        self.etcd.clone()
    }

    /// Restarts etcd with these data, and lets it settle. It does so only if some lender on its side remembers all that it had.
    pub fn restore_etcd(&mut self, data: Data) {
        let notes = &self.etcd.notes;
        let remembers = |kept: &Notes| {
            kept.generation() >= notes.generation() && notes.farewells.keys().all(|it| kept.farewells.contains_key(it))
        };
        let mut keepers = (0..self.hosts.len()).filter(|&host| self.reaches_etcd(host));
        if !keepers.any(|host| self.hosts[host].lender.as_ref().is_some_and(|lender| remembers(&lender.kept))) {
            return;
        }
        self.etcd = data;
        (self.job.written, self.job.is_in_doubt) = (None, true);
        if let Some(rerun) = &mut self.rerun {
            rerun.may_have_lost_its_order = true;
        }
        let hesitation = std::mem::take(&mut self.hesitation);
        self.pass(2 * TICK);
        self.hesitation = hesitation;
    }

    /// The next agent has only the terms.
    pub fn replace_agent(&mut self) {
        let job = &mut self.job;
        job.permit = Permit::new(job.permit.terms().clone(), self.random.fork());
        (job.agent, job.written, job.is_in_doubt) = (job.agent + 1, None, true);
    }

    /// Announces a static step, or ends it.
    pub fn toggle_static_step(&mut self) {
        if self.is_job_running() && self.job.announced.is_none() {
            let starts = !std::mem::take(&mut self.job.runs_unseen);
            self.job.announced = Some(self.job.permit.set_unseen(starts)).filter(|_| starts);
        }
    }

    /// It has `found` the job in those data, some time before its order. Does nothing while etcd is down, as no job starts then.
    pub fn start_rerun(&mut self, found: &Data) {
        if self.rerun.is_none() && self.is_etcd_up {
            let fence = Fence::new(found.notes.entry.clone().expect("nobody deletes an entry"), self.now);
            self.etcd.notes.has_order = true;
            self.rerun = Some(Rerun { fence, step: Step::LookForLife, may_have_lost_its_order: false, outcome: None });
        }
    }

    /// As `farside cancel --forget` does.
    pub fn forget(&mut self) {
        self.etcd.notes.has_exit = true;
        let (witnesses, now) = (self.etcd.notes.entry.clone().expect("it is listed").witnesses, self.now);
        for witness in witnesses.iter().filter_map(|witness| witness.lender) {
            let host = self.host_of(witness).filter(|host| !host.cuts.from_rerun);
            if let Some(lender) = host.and_then(|host| host.lender.as_mut()) {
                lender.book.answer(Question::Forget { job: JOB }, now);
            }
        }
    }

    /// As `farside drain --forget` does. The operator may be wrong, so the lender is left as it is.
    pub fn forget_lender(&mut self, host: usize) {
        let member = &self.hosts[host].member;
        self.etcd.notes.entry.as_mut().expect("it is listed").forget_witness(member.id);
        self.etcd.roster.remove(&member.address);
    }

    /// Ends all faults, and starts a lender on each host that is not retired.
    pub fn heal(&mut self) {
        (self.is_etcd_up, self.hesitation) = (true, 0);
        (self.job.is_suspended, self.job.is_cut_from_etcd) = (false, false);
        for index in 0..self.hosts.len() {
            let host = &mut self.hosts[index];
            (host.is_paused, host.cuts, host.delay) = (false, Cuts::default(), Duration::ZERO);
            self.start_lender(index);
        }
    }

    pub fn is_job_running(&self) -> bool {
        self.job.is_alive && !self.job.is_suspended && !self.job.permit.rest(self.now).is_zero()
    }

    /// Lets time pass, and fails if the job has a permit beside its rerun.
    pub fn pass(&mut self, time: Duration) {
        let end = self.now + time;
        while self.now < end {
            self.now += TICK;
            self.deliver();
            for host in 0..self.hosts.len() {
                self.run_lender(host);
            }
            self.run_job();
            self.run_rerun();
            let has_started = self.rerun.as_ref().is_some_and(|it| it.outcome.is_some() && !it.may_have_lost_its_order);
            assert!(!has_started || self.job.permit.rest(self.now).is_zero(), "the job has a permit beside its rerun");
        }
    }

    fn hesitates(&mut self) -> bool {
        self.hesitation > 0 && self.random.u32(..self.hesitation) == 0
    }

    fn reaches_etcd(&self, host: usize) -> bool {
        let host = &self.hosts[host];
        self.is_etcd_up && host.lender.is_some() && !host.is_paused && !host.cuts.etcd
    }

    fn members(&self) -> Vec<Member> {
        self.etcd.roster.values().filter(|(_, end)| *end > self.now).map(|(member, _)| member.clone()).collect()
    }

    /// The host on which this very lender runs, unless that is paused.
    fn host_of(&mut self, lender: LenderId) -> Option<&mut Host> {
        self.hosts.iter_mut().find(|host| host.member.id == lender && host.lender.is_some() && !host.is_paused)
    }

    fn send(&mut self, delay: Duration, message: Message) {
        let lateness = if self.hesitates() { TICK * self.random.u32(..60) } else { Duration::ZERO };
        self.messages.push((self.now + delay + lateness, message));
    }

    fn deliver(&mut self) {
        while let Some(index) = self.messages.iter().position(|(due, _)| *due <= self.now) {
            match self.messages.swap_remove(index).1 {
                Message::Question { agent, call, plea } => {
                    let (question, now) = (Question::MayRun { job: JOB, claim: call.claim, plea }, self.now);
                    let reply = self.host_of(call.lender).filter(|host| !host.cuts.from_job).and_then(|host| {
                        let answer = host.lender.as_mut()?.book.answer(question, now);
                        (!host.cuts.to_job).then_some((host.delay, answer))
                    });
                    let (delay, answer) = reply.unwrap_or((CALL_TIMEOUT, None));
                    self.send(delay, Message::Answer { agent, call, answer });
                }
                answer @ Message::Answer { .. } if self.job.is_suspended => self.send(TICK, answer),
                Message::Answer { agent, call, answer } if agent == self.job.agent => {
                    self.job.permit.hear(call, answer)
                }
                Message::Answer { .. } => {}
            }
        }
    }

    fn run_lender(&mut self, host: usize) {
        if !self.reaches_etcd(host) || self.hesitates() {
            return;
        }
        let Host { member, lender: Some(lender), .. } = &mut self.hosts[host] else { return };
        let notes = &mut self.etcd.notes;
        let before = self.etcd.roster.insert(member.address, (member.clone(), self.now + LEASE_TIME));
        if let Some((predecessor, _)) = before.filter(|(before, _)| before.id != member.id) {
            notes.farewells.entry(predecessor.id).or_default();
        }
        notes.add(&lender.kept);
        let is_news = notes.has_exit && !lender.kept.has_exit;
        lender.kept.add(notes);
        if let Some(fate) = notes.fate().filter(|_| is_news) {
            lender.book.note_end(JOB, fate);
        }
        if let Some(generation) = lender.pleaded_generation.take() {
            lender.book.note_relayed(JOB, generation, self.now, notes.fate());
        }
        for plea in lender.book.take_pleas() {
            let entry: JobRecord = serde_json::from_str(&plea).unwrap();
            notes.list(&entry);
            lender.pleaded_generation = Some(entry.generation);
        }
        if self.hesitation == 0
            && let Some(generation) = lender.pleaded_generation.take()
        {
            lender.book.note_relayed(JOB, generation, self.now, notes.fate());
        }
    }

    fn run_job(&mut self) {
        if !self.job.is_alive || self.job.is_suspended || self.hesitates() {
            return;
        }
        if self.is_etcd_up && !self.job.is_cut_from_etcd {
            self.speak_to_etcd();
        } else {
            self.job.is_in_doubt = true;
            let known = self.known_lenders();
            self.job.permit.follow_answering(&known, &[], self.now);
        }
        let is_running = self.is_job_running();
        let job = &mut self.job;
        job.permit.terms().write_into(&mut job.record);
        let is_on_record =
            |generation: &mut u64| job.written >= Some(*generation) || job.permit.is_on_record(*generation);
        job.runs_unseen |= is_running && job.announced.take_if(is_on_record).is_some();
        if (job.permit.is_due(self.now) || job.announced.is_some()) && self.now >= job.asked_at + ASKING_PAUSE {
            self.ask_lenders();
        }
    }

    /// It reads the orders before it writes anything new, so a write and the read that confirms it are a step apart.
    fn speak_to_etcd(&mut self) {
        let members = self.members();
        if !self.hesitates() {
            let answers =
                |host: &&Host| host.lender.is_some() && !(host.is_paused || host.cuts.from_job || host.cuts.to_job);
            self.job.answering = self.hosts.iter().filter(answers).map(|host| host.member.id).collect();
        }
        let (job, etcd) = (&mut self.job, &mut self.etcd);
        job.is_in_doubt |= etcd.job_lease_end.is_none_or(|end| end <= self.now);
        etcd.job_lease_end = Some(self.now + LEASE_TIME);
        if !job.is_in_doubt && !job.permit.is_changing() {
            job.permit.hear_directory(self.now, None);
        } else if let Some(fate) = etcd.notes.fate() {
            job.permit.revoke(fate);
        } else {
            job.permit.hear_directory(self.now, job.written);
            job.is_in_doubt = false;
        }
        // Its watch tells it of an order, sooner or later.
        if let Some(fate) = etcd.notes.fate().filter(|_| self.random.u32(..8) == 0) {
            job.permit.revoke(fate);
        }
        if job.permit.fate().is_some() {
            // It is killed, and worse than a real one, says nothing.
            job.is_alive = false;
            return;
        }
        etcd.notes.entry = Some(job.record.clone());
        job.written = Some(job.record.generation);
        job.permit.follow(&members, &job.answering, &[], self.now);
        job.listed = members;
    }

    /// The job's program hears of new lenders from the old ones.
    fn known_lenders(&self) -> Vec<Member> {
        let running = self.hosts.iter().filter(|host| host.lender.is_some()).map(|host| &host.member);
        let new = running.filter(|member| !self.job.listed.contains(member));
        self.job.listed.iter().chain(new).cloned().collect()
    }

    fn ask_lenders(&mut self) {
        let known = self.known_lenders();
        self.job.asked_at = self.now;
        let plea = serde_json::to_string(&self.job.record).unwrap();
        for call in self.job.permit.calls(&known, self.now) {
            let plea = call.has_plea.then(|| plea.clone());
            self.send(Duration::ZERO, Message::Question { agent: self.job.agent, call, plea });
        }
    }

    fn run_rerun(&mut self) {
        if !self.is_etcd_up || self.hesitates() {
            return;
        }
        let Some(mut rerun) = self.rerun.take_if(|rerun| rerun.outcome.is_none()) else { return };
        rerun.step = match rerun.step {
            Step::LookForLife => {
                if self.etcd.job_lease_end > Some(self.now) {
                    rerun.fence.see_life(self.now);
                }
                Step::Tell(self.now)
            }
            Step::Tell(looked_at) => {
                self.tell_lenders(&mut rerun.fence);
                Step::ReadEtcd(looked_at)
            }
            Step::ReadEtcd(looked_at) => {
                // Lenders may have written the order back, and etcd have said yes before that.
                if !std::mem::replace(&mut self.etcd.notes.has_order, true) | rerun.may_have_lost_its_order {
                    rerun.fence.order_again(self.now);
                }
                rerun.may_have_lost_its_order = false;
                rerun.fence.read_entry(self.etcd.notes.entry.clone().expect("nobody deletes an entry"), self.now);
                Step::Judge(looked_at)
            }
            Step::Judge(looked_at) => {
                if let Verdict::Fenced { may_run_unseen } = rerun.fence.verdict(looked_at) {
                    assert!(may_run_unseen || !self.job.runs_unseen, "the rerun has overlooked a static step");
                    (self.etcd.notes.has_exit, rerun.outcome) = (true, Some(may_run_unseen));
                }
                Step::LookForLife
            }
        };
        self.rerun = Some(rerun);
    }

    fn tell_lenders(&mut self, fence: &mut Fence) {
        let (roster, now) = (Vec::from_iter(self.etcd.roster.values().map(|(member, _)| member.clone())), self.now);
        for callee in fence.callees(&roster) {
            let lender = callee.lender.expect("all are of this release");
            let answer = self.host_of(lender).filter(|host| !host.cuts.from_rerun).and_then(|host| {
                let answer = host.lender.as_mut()?.book.answer(Question::Replace { job: JOB, by: String::new() }, now);
                answer.filter(|_| !host.cuts.to_rerun)
            });
            if let Some(answer) = answer {
                fence.hear(&callee, answer.claim, now);
            } else if let Some(farewell) = self.etcd.notes.farewells.get(&lender) {
                fence.hear_farewell(&callee, farewell.as_ref(), now);
            }
        }
    }
}
