//! A cluster that knows where every slab is. It answers a judgement's questions, and may change between any two.
//!
//! The network has two sides. The judge and etcd are on the near one, and a job uses the lenders on its own.

use std::collections::{BTreeMap, BTreeSet};

use farside_cluster::bridge::Sizes;
use farside_cluster::directory::{JobRecord, Jobs, LenderLists};
use farside_cluster::risks::judgement::{self, Inquiry};
use farside_lender::{AccountReport, CopyReport, Counters, Report};
use farside_wire::{Epoch, JobId, LenderId, Member, SlabId, are_two_hosts};
use fastrand::Rng;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    Running,
    Stopped,
    Dead,
}

#[derive(Debug)]
pub struct Lender {
    pub member: Member,
    pub state: State,
    pub is_cut_off: bool,
    accounts: BTreeSet<JobId>,
}

impl Lender {
    pub fn answers(&self) -> bool {
        self.state == State::Running && !self.is_cut_off
    }
}

#[derive(Debug)]
pub struct Job {
    /// As etcd has it.
    pub entry: JobRecord,
    /// Of the job and its agent alike.
    pub state: State,
    pub is_cut_off: bool,
    pub is_behind_a_firewall: bool,
    has_lease: bool,
    /// The lenders that have been away from both it and etcd. One that returns to the job returns to etcd too.
    out_of_touch: BTreeSet<LenderId>,
    /// The lenders that have been away since before it began, if its agent has been there to see that.
    pub never_met: BTreeSet<LenderId>,
}

impl Job {
    pub fn hears_etcd(&self) -> bool {
        self.state == State::Running && !self.is_cut_off
    }
}

#[derive(Debug)]
pub struct Slab {
    job: usize,
    bytes: u64,
    lenders: Vec<LenderId>,
}

#[derive(Debug)]
pub struct World {
    pub random: Rng,
    /// The latest at each address.
    pub lenders: Vec<Lender>,
    pub jobs: Vec<Job>,
    slabs: BTreeMap<u64, Slab>,
    holders: BTreeMap<LenderId, String>,
    leased: BTreeSet<LenderId>,
    last_id: u64,
    /// The host of each lender that has answered at some time since the last clean look, and has not left in good order.
    pub met_since_clean_look: BTreeMap<LenderId, String>,
    /// What happens before each question.
    pub meanwhile: fn(&mut Self),
    /// The slabs that have been at risk ever since the present look began.
    pub at_risk_throughout: BTreeSet<u64>,
    /// A job's own agent asks, so no firewall is in the way.
    is_agent_asking: bool,
}

impl World {
    pub fn new(seed: u64) -> Self {
        let mut world = Self {
            random: Rng::with_seed(seed),
            lenders: Vec::new(),
            jobs: Vec::new(),
            slabs: BTreeMap::new(),
            holders: BTreeMap::new(),
            leased: BTreeSet::new(),
            last_id: 0,
            met_since_clean_look: BTreeMap::new(),
            meanwhile: |_| {},
            at_risk_throughout: BTreeSet::new(),
            is_agent_asking: false,
        };
        for host in 0..world.random.usize(2..=7) {
            for _ in 0..world.random.choice([1, 1, 1, 2]).unwrap() {
                world.add_lender(format!("host-{host}"));
            }
        }
        world
    }

    fn new_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    pub fn add_lender(&mut self, host: String) {
        let member = Member::new(LenderId(self.new_id()), ([127, 0, 0, 1], 1).into(), host, 0);
        self.lenders.push(Lender { member, state: State::Running, is_cut_off: false, accounts: BTreeSet::new() });
        self.register();
    }

    /// Does what lenders and agents do within a moment of any change.
    pub fn register(&mut self) {
        for Lender { member, .. } in self.lenders.iter().filter(|lender| lender.answers()) {
            self.holders.insert(member.id, member.host.clone());
            self.met_since_clean_look.insert(member.id, member.host.clone());
            self.leased.insert(member.id);
            for job in &mut self.jobs {
                job.out_of_touch.remove(&member.id);
                job.never_met.remove(&member.id);
            }
        }
        let absent = self.lists_now().absent();
        for job in self.jobs.iter_mut().filter(|job| job.hears_etcd()) {
            if !std::mem::replace(&mut job.has_lease, true) {
                job.entry.unused_lenders.clear();
                job.never_met.clear();
            }
            job.entry.unused_lenders.retain(|lender| absent.contains(lender));
        }
    }

    pub fn let_leases_lapse(&mut self) {
        self.leased = self.lenders.iter().filter(|lender| lender.answers()).map(|lender| lender.member.id).collect();
        let absent = self.lists_now().absent();
        for job in &mut self.jobs {
            job.has_lease = job.hears_etcd();
            if job.has_lease {
                job.out_of_touch.extend(&absent);
            }
        }
    }

    /// A lender that was struck off and has taken slabs since is assumed to list itself again before it dies.
    pub fn crash(&mut self, lender: usize) {
        let id = self.lenders[lender].member.id;
        if self.holders.contains_key(&id) || self.is_empty(lender) {
            self.lenders[lender].state = State::Dead;
        }
    }

    pub fn restart(&mut self, lender: usize) {
        if self.lenders[lender].state == State::Dead {
            let old = self.lenders.swap_remove(lender);
            self.add_lender(old.member.host);
        }
    }

    pub fn is_empty(&self, lender: usize) -> bool {
        self.slabs.values().all(|slab| !slab.lenders.contains(&self.lenders[lender].member.id))
    }

    /// Lets a lender leave in good order, if it is empty and not among the last.
    pub fn retire(&mut self, lender: usize) {
        if self.lenders.len() > 2 && self.lenders[lender].answers() && self.is_empty(lender) {
            let id = self.lenders.swap_remove(lender).member.id;
            self.holders.remove(&id);
            self.leased.remove(&id);
            self.met_since_clean_look.remove(&id);
        }
    }

    pub fn start_job(&mut self) {
        let entry = r#"{"id": 0, "name": "", "owner": "", "program": "", "host": "", "pid": 0, "local_memory_bytes": 0,
                        "reserved_bytes": 0, "submitted_at": 0, "is_waiting": false}"#;
        let (id, absent) = (JobId(self.new_id() << 32), self.lists_now().absent());
        self.jobs.push(Job {
            entry: JobRecord { id, unused_lenders: absent.clone(), ..serde_json::from_str(entry).unwrap() },
            state: State::Running,
            is_cut_off: false,
            is_behind_a_firewall: self.random.u8(..3) == 0,
            has_lease: true,
            out_of_touch: absent.clone(),
            never_met: absent,
        });
    }

    /// Lenders of two hosts on one side, the first of which is `kept`, if that is given.
    fn pair(&mut self, job: usize, is_cut_off: bool, kept: Option<LenderId>) -> Option<Vec<LenderId>> {
        let mut usable = Vec::from_iter(self.lenders.iter_mut().filter(|lender| {
            lender.state == State::Running
                && lender.is_cut_off == is_cut_off
                && !self.jobs[job].out_of_touch.contains(&lender.member.id)
        }));
        self.random.shuffle(&mut usable);
        let first = usable.iter().position(|lender| kept.is_none_or(|kept| kept == lender.member.id))?;
        let second = usable.iter().position(|lender| lender.member.host != usable[first].member.host)?;
        // A job has a session with every lender that it reaches.
        for lender in &mut usable {
            lender.accounts.insert(self.jobs[job].entry.id);
        }
        Some(vec![usable[first].member.id, usable[second].member.id])
    }

    pub fn allocate(&mut self, job: usize) {
        if self.jobs[job].state == State::Running
            && let Some(lenders) = self.pair(job, self.jobs[job].is_cut_off, None)
        {
            let (slab, bytes) = (self.new_id(), self.random.u64(1..=2));
            self.slabs.insert(slab, Slab { job, bytes, lenders });
        }
    }

    pub fn free(&mut self, job: usize) {
        let own = Vec::from_iter(self.slabs.iter().filter(|(_, slab)| slab.job == job).map(|(&id, _)| id));
        if self.jobs[job].state == State::Running
            && let Some(slab) = self.random.choice(own)
        {
            self.slabs.remove(&slab);
        }
    }

    /// Gives a second host to each slab that has only one on the near side.
    pub fn repair(&mut self) {
        for id in self.slabs_at_risk() {
            let (job, source) = (self.slabs[&id].job, self.in_reach(&self.slabs[&id]).next().map(|it| it.id));
            if source.is_some()
                && let Some(lenders) = self.pair(job, false, source)
            {
                self.slabs.get_mut(&id).unwrap().lenders = lenders;
            }
        }
    }

    /// Lets a job's agent bring its entry up to date.
    pub fn publish(&mut self, job: usize) {
        if !self.jobs[job].hears_etcd() {
            return;
        }
        self.jobs[job].entry.far_bytes = Some(self.size(job));
        self.is_agent_asking = true;
        if let Some(unused) = judgement::unused_lenders(&self.jobs[job].entry.clone(), self) {
            self.jobs[job].out_of_touch.extend(&unused);
            self.jobs[job].entry.unused_lenders = unused;
        }
        self.is_agent_asking = false;
    }

    fn size(&self, job: usize) -> u64 {
        self.slabs.values().filter(|slab| slab.job == job).map(|slab| slab.bytes).sum()
    }

    fn in_reach(&self, slab: &Slab) -> impl Iterator<Item = &Member> {
        let answering = self.lenders.iter().filter(|lender| lender.answers()).map(|lender| &lender.member);
        answering.filter(|member| slab.lenders.contains(&member.id)).collect::<Vec<_>>().into_iter()
    }

    pub fn slabs_at_risk(&self) -> BTreeSet<u64> {
        let is_safe = |slab| are_two_hosts(self.in_reach(slab).map(|member| member.host.as_str()));
        self.slabs.iter().filter(|(_, slab)| !is_safe(slab)).map(|(&id, _)| id).collect()
    }

    pub fn bytes_at_risk(&self) -> u64 {
        self.slabs_at_risk().iter().map(|slab| self.slabs[slab].bytes).sum()
    }

    /// Whether its entry tells of far memory, although no lender that answers knows the job.
    pub fn has_no_trace(&self, Job { entry, .. }: &Job) -> bool {
        entry.far_bytes > Some(0) && !self.lenders.iter().any(|it| it.answers() && it.accounts.contains(&entry.id))
    }

    /// Does what `farside status` does, and returns its under-replicated bytes.
    pub fn look(&mut self, meanwhile: fn(&mut Self)) -> Option<u64> {
        let entries = |has_lease| {
            self.jobs.iter().filter(|job| job.has_lease == has_lease).map(|job| job.entry.clone()).collect()
        };
        let jobs =
            Jobs { leased: entries(true), lapsed: entries(false), places: BTreeMap::new(), registered: Vec::new() };
        let asked = self.lenders.iter().map(|lender| lender.member.id).collect();
        let answers =
            self.lenders.iter().filter_map(|it| Some((it.member.clone(), self.report(&it.member)?))).collect();
        (self.meanwhile, self.at_risk_throughout) = (meanwhile, self.slabs_at_risk());
        let verdict = judgement::judge(asked, answers, &jobs, self);
        self.meanwhile = |_| {};
        for lender in verdict.iter().flat_map(|verdict| &verdict.to_strike_off) {
            self.holders.remove(lender);
        }
        self.register();
        verdict.map(|verdict| verdict.risks.under_replicated_bytes)
    }

    fn let_time_pass(&mut self) {
        (self.meanwhile)(self);
        self.at_risk_throughout = &self.at_risk_throughout & &self.slabs_at_risk();
    }

    fn lists_now(&self) -> LenderLists {
        let roster = self.lenders.iter().map(|lender| lender.member.clone()).collect();
        LenderLists { roster, holders: self.holders.clone(), leased: self.leased.clone(), stopped: Vec::new() }
    }

    fn report(&self, member: &Member) -> Option<Report> {
        let lender = self.lenders.iter().find(|lender| lender.member.id == member.id && lender.answers())?;
        let copy = |(&id, slab): (&u64, &Slab)| CopyReport {
            job: self.jobs[slab.job].entry.id,
            slab: SlabId(id),
            epoch: Epoch(0),
            bytes: slab.bytes,
            is_doomed: false,
        };
        let copies = Vec::from_iter(self.slabs.iter().filter(|(_, slab)| slab.lenders.contains(&member.id)).map(copy));
        let holders = Vec::from_iter(BTreeSet::from_iter(copies.iter().map(|copy| copy.job)));
        let unheard = self.jobs.iter().filter(|job| !job.hears_etcd()).map(|job| job.entry.id);
        let account = |&job| AccountReport { job, held_bytes: 0, most_held_bytes: 0 };
        Some(Report {
            id: member.id,
            tls: true,
            descriptor_limit: 0,
            max_capacity_bytes: 0,
            counters: Counters::default(),
            silent: unheard.filter(|job| holders.contains(job)).collect(),
            holders,
            abandoned: Vec::new(),
            accounts: lender.accounts.iter().map(account).collect(),
            connected: lender.accounts.iter().copied().collect(),
            slowed_jobs: 0,
            copies,
            incomplete: Vec::new(),
            standbys: Vec::new(),
            promises: Vec::new(),
        })
    }
}

impl Inquiry for World {
    fn lists(&mut self) -> Option<LenderLists> {
        self.let_time_pass();
        Some(self.lists_now())
    }

    fn reports(&mut self, lenders: &[&Member]) -> Vec<Option<Report>> {
        self.let_time_pass();
        lenders.iter().map(|member| self.report(member)).collect()
    }

    fn sizes(&mut self, jobs: &[&JobRecord]) -> BTreeMap<JobId, Sizes> {
        self.let_time_pass();
        let mut sizes = BTreeMap::new();
        for (index, job) in self.jobs.iter().enumerate() {
            let answers = job.hears_etcd() && (self.is_agent_asking || !job.is_behind_a_firewall);
            if answers && jobs.iter().any(|asked| asked.id == job.entry.id) {
                let bytes = self.size(index);
                sizes.insert(job.entry.id, Sizes { granted_bytes: bytes, requested_bytes: bytes });
            }
        }
        sizes
    }

    fn dead(&mut self, lenders: &[&Member]) -> BTreeSet<LenderId> {
        self.let_time_pass();
        let refusing = self.lenders.iter().filter(|lender| lender.state == State::Dead && !lender.is_cut_off);
        refusing.map(|lender| lender.member.id).filter(|&id| lenders.iter().any(|asked| asked.id == id)).collect()
    }
}
