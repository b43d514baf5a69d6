//! The agent's part of [a sync by proxy](farside_launch::proxy). The copies of all such children are one heap. Nothing reads them.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex, OnceLock, PoisonError};
use std::time::Duration;

use farside_abi::LINE_BYTES;
use farside_launch::proxy::{Outcome, PIECE_BYTES, receive_piece};
use farside_launch::{Commons, Link, Settings, Wish};
use farside_store::{Class, Config, Op, Placement, Request, Slab, Store};
use farside_wire::{JobId, Member};

use super::audience::Audience;
use crate::run::processes::{handle_of, has_ended};

static COMMONS: OnceLock<&'static Commons> = OnceLock::new();

pub(super) struct Proxy {
    store: Arc<Store>,
    members: Vec<Member>,
    /// By process id.
    copies: BTreeMap<u32, Arc<HeapCopy>>,
}

struct HeapCopy {
    process: OwnedFd,
    store: Arc<Store>,
    /// Each is one line.
    slabs: Mutex<Vec<Slab>>,
}

fn count_reserved(bytes: u64, is_granted: bool) -> u64 {
    let commons = COMMONS.wait();
    let sum = commons.count_reserved(&commons.proxy, bytes, commons.peak_reserved_bytes.load(SeqCst));
    commons.peak_reserved_bytes.fetch_max(if is_granted { sum } else { 0 }, SeqCst);
    sum
}

impl Proxy {
    pub fn new(heap: JobId, settings: &Settings, commons: &'static Commons, audience: &Audience) -> io::Result<Self> {
        COMMONS.get_or_init(|| commons).proxy.pid.store(std::process::id(), SeqCst);
        let store = Store::new(Config {
            unreachable_timeout: settings.unreachable_timeout,
            awaits_second_host: settings.awaits_second_host,
            is_child: true,
            limit_bytes: settings.far_limit_bytes,
            count_reserved,
            has_holds: settings.has_reservation,
            ..Config::new(heap, settings.secret.clone())
        })?;
        let members = audience.members();
        store.set_members(members.clone());
        store.inherit(audience.whole());
        Ok(Self { store, members, copies: BTreeMap::new() })
    }

    /// Frees the copies of those that have ended, and follows the cluster.
    pub fn tidy(&mut self, members: Vec<Member>) {
        self.copies.retain(|_, copy| !has_ended(&copy.process, Some(Duration::ZERO)));
        if members != self.members {
            self.members.clone_from(&members);
            self.store.set_members(members);
        }
    }

    /// Starts one sync. If that fails, the child finds its link closed.
    pub fn serve(&mut self, caller: u32, link: Link, wish: Wish) {
        let pid = if let Wish::SyncFor(pid) = wish { pid } else { caller };
        let (Ok(process), store) = (handle_of(pid), Arc::clone(&self.store)) else { return };
        let new = || Arc::new(HeapCopy { process, store, slabs: Mutex::default() });
        let copy = Arc::clone(self.copies.entry(pid).or_insert_with(new));
        let _ = std::thread::Builder::new().spawn(move || {
            if wish == Wish::Sync {
                farside_shelter::passing::send(&link, File::open(format!("/proc/{pid}/pagemap"))?)?;
            }
            link.send(&copy.save(&link)?)
        });
    }
}

impl HeapCopy {
    fn save(&self, link: &Link) -> io::Result<Outcome> {
        let mut slabs = self.slabs.lock().unwrap_or_else(PoisonError::into_inner);
        let (mut channel, mut placement, mut bytes) = (self.store.channel(), Placement::new(0), 0);
        let mut write = |piece: &[u8]| {
            if bytes == slabs.len() * LINE_BYTES {
                let slab = self.store.reserve(&[LINE_BYTES as u64], &mut placement);
                slabs.extend(slab.map_err(|why| (libc::ENOMEM, why.to_string()))?);
            }
            let op = Op::Write { offset: u32::try_from(bytes % LINE_BYTES).expect("a line is short"), from: piece };
            // SAFETY: the piece is borrowed until the write has completed.
            unsafe {
                channel.submit(Request { slab: slabs[bytes / LINE_BYTES], class: Class::WriteBack, op, token: 0 })
            };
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
        self.store.release(&slabs.split_off(bytes.div_ceil(LINE_BYTES)));
        Ok(outcome.and_then(|()| self.store.sync().map_err(|why| (libc::EIO, why.to_string()))))
    }
}

impl Drop for HeapCopy {
    fn drop(&mut self) {
        self.store.release(self.slabs.get_mut().unwrap_or_else(PoisonError::into_inner));
    }
}
