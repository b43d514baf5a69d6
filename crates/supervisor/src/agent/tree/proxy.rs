//! The agent's part of [a sync by proxy](farside_launch::proxy). The copies of all such children are one heap. Nothing reads them.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::Duration;

use farside_abi::LINE_BYTES;
use farside_launch::proxy::{Outcome, PIECE_BYTES, receive_piece};
use farside_launch::{Link, Settings, SharedJobState, Wish};
use farside_store::{Class, Config, Op, Placement, Refused, Request, Reserved, Slab, Store};
use farside_wire::{JobId, Member};

use super::audience::Audience;
use crate::os::processes::{handle_of, has_ended};

static JOB_STATE: OnceLock<&'static SharedJobState> = OnceLock::new();

pub(super) struct Proxy {
    heap: Arc<Heap>,
    members: Vec<Member>,
    /// By process id, and part.
    copies: BTreeMap<(u32, u32), Arc<HeapCopy>>,
    next_number: u64,
}

struct Heap {
    store: Arc<Store>,
    slabs: Mutex<Slabs>,
}

#[derive(Default)]
struct Slabs {
    /// By the number of their copy, and their place in it. Each is one line.
    all: BTreeMap<(u64, usize), Slab>,
    /// How many have been given up for lost.
    losses: usize,
}

struct HeapCopy {
    process: OwnedFd,
    heap: Arc<Heap>,
    number: u64,
    /// Held during a sync.
    turn: Mutex<()>,
}

fn count_reserved(Reserved { bytes, asked_bytes, granted_bytes }: Reserved) -> u64 {
    let job_state = JOB_STATE.wait();
    let sum = job_state.count_reserved(&job_state.proxy, bytes, job_state.peak_reserved_bytes.load(SeqCst));
    job_state.proxy.asked_bytes.store(asked_bytes, SeqCst);
    job_state.proxy.granted_bytes.store(granted_bytes, SeqCst);
    job_state.peak_reserved_bytes.fetch_max(if bytes == granted_bytes { sum } else { 0 }, SeqCst);
    sum
}

impl Proxy {
    pub fn new(
        heap: JobId,
        settings: &Settings,
        job_state: &'static SharedJobState,
        audience: &Audience,
    ) -> io::Result<Self> {
        JOB_STATE.get_or_init(|| job_state).proxy.clear(std::process::id());
        let store = Store::new(Config {
            unreachable_timeout: settings.unreachable_timeout,
            awaits_second_host: settings.awaits_second_host,
            is_child: true,
            limit_bytes: settings.far_limit_bytes,
            count_reserved,
            reserved_bytes: settings.reserved_bytes,
            ..Config::new(heap, settings.secret.clone())
        })?;
        let members = audience.members();
        store.set_members(members.clone());
        store.inherit(audience.whole());
        Ok(Self {
            heap: Arc::new(Heap { store, slabs: Mutex::default() }),
            members,
            copies: BTreeMap::new(),
            next_number: 0,
        })
    }

    /// Frees the copies of those that have ended, and follows the cluster.
    pub fn tidy(&mut self, members: Vec<Member>) {
        self.copies.retain(|_, copy| !has_ended(&copy.process, Some(Duration::ZERO)));
        if members != self.members {
            self.members.clone_from(&members);
            self.heap.store.set_members(members);
        }
    }

    /// Starts one sync. If that fails, the child finds its link closed.
    pub fn serve(&mut self, caller: u32, link: Link, wish: Wish) {
        let (pid, part) = if let Wish::SyncFor(pid, part) = wish { (pid, part) } else { (caller, 0) };
        let (Ok(process), heap) = (handle_of(pid), Arc::clone(&self.heap)) else { return };
        self.next_number += 1;
        let new = || Arc::new(HeapCopy { process, heap, number: self.next_number, turn: Mutex::default() });
        let copy = Arc::clone(self.copies.entry((pid, part)).or_insert_with(new));
        let _ = std::thread::Builder::new().spawn(move || {
            if wish == Wish::Sync {
                farside_shelter::passing::send(&link, File::open(format!("/proc/{pid}/pagemap"))?)?;
            }
            link.send(&copy.save(&link)?)
        });
    }
}

impl Heap {
    fn slabs(&self) -> MutexGuard<'_, Slabs> {
        self.slabs.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Gives back a copy's slabs from this place on.
    fn truncate(&self, number: u64, lines: usize) {
        let all = &mut self.slabs().all;
        self.store
            .release(&Vec::from_iter(all.extract_if((number, lines)..(number + 1, 0), |_, _| true).map(|it| it.1)));
    }

    /// Gives up the slabs that would fail every sync, whoever's they are. Returns the losses so far.
    fn give_up_lost_slabs(&self) -> usize {
        let slabs = &mut *self.slabs();
        if self.store.has_replaceable_slabs() {
            let lost =
                Vec::from_iter(slabs.all.extract_if(.., |_, slab| self.store.is_out_of_reach(*slab)).map(|it| it.1));
            self.store.release(&lost);
            slabs.losses += lost.len();
        }
        slabs.losses
    }
}

fn errno_of(refused: &Refused) -> i32 {
    if farside_cache::is_outage(refused) { libc::EIO } else { libc::ENOMEM }
}

impl HeapCopy {
    fn save(&self, link: &Link) -> io::Result<Outcome> {
        let _turn = self.turn.lock().unwrap_or_else(PoisonError::into_inner);
        let (store, losses) = (&self.heap.store, self.heap.give_up_lost_slabs());
        let (mut channel, mut placement, mut bytes) = (store.channel(), Placement::expendable(), 0);
        let lines_before = self.heap.slabs().all.range((self.number, 0)..(self.number + 1, 0)).count();
        let lost = || (libc::EAGAIN, "lenders keep failing".to_owned());
        let mut write = |piece: &[u8]| {
            let key = (self.number, bytes / LINE_BYTES);
            let is_new = !self.heap.slabs().all.contains_key(&key);
            if is_new {
                let new = store
                    .reserve(&[LINE_BYTES as u64], &mut placement)
                    .map_err(|why| (errno_of(&why), why.to_string()))?;
                self.heap.slabs().all.insert(key, new[0]);
            }
            let op = Op::Write { offset: u32::try_from(bytes % LINE_BYTES).expect("a line is short"), from: piece };
            // SAFETY: the piece is borrowed until the write has completed.
            let submit = |&slab| unsafe { channel.submit(Request { slab, class: Class::WriteBack, op, token: 0 }) };
            self.heap.slabs().all.get(&key).map(submit).ok_or_else(lost)?;
            let mut completions = Vec::new();
            while completions.is_empty() {
                channel.wait(&mut completions, Duration::from_secs(1));
            }
            bytes += piece.len();
            completions.remove(0).result.map_err(|why| (libc::EIO, why.to_string()))
        };
        let (mut piece, mut outcome) = (vec![0; PIECE_BYTES], Ok(()));
        while receive_piece(link, &mut piece)? {
            outcome = outcome.and_then(|()| write(&piece));
        }
        // A copy that cannot be whole would only take the others' room.
        let is_refused = matches!(outcome, Err((libc::ENOMEM, _)));
        self.heap.truncate(self.number, if is_refused { lines_before } else { bytes.div_ceil(LINE_BYTES) });
        let outcome = outcome.and_then(|()| store.sync().map_err(|why| (libc::EIO, why.to_string())));
        Ok(if self.heap.give_up_lost_slabs() == losses { outcome } else { Err(lost()) })
    }
}

impl Drop for HeapCopy {
    fn drop(&mut self) {
        self.heap.truncate(self.number, 0);
    }
}
