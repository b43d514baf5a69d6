//! Stands between a job and a lender, and mistreats their bytes.
//!
//! It tells relays, probes and pulls by their handshakes, so tests of those need lenders in the clear.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use farside_wire::handshake::Hello;

#[derive(Default)]
pub struct Mischief {
    /// Nothing passes, and nothing is lost.
    pub is_frozen: AtomicBool,
    /// On so many of the first connections nothing passes any more.
    pub frozen_connections: AtomicU64,
    /// Unless zero, a connection is cut once it has carried this many bytes one way. Probes still get through.
    pub cuts_after_bytes: AtomicU64,
    /// Unless zero, nothing more passes from the lender on a connection that has carried this many bytes from it.
    pub holds_replies_after_bytes: AtomicU64,
    /// A connection falls silent at its first piece of over 4,000 bytes, as on a path with the wrong MTU.
    pub loses_large_packets: AtomicBool,
    /// Nothing passes on the connections of other lenders that relay or probe. They are known by their handshakes.
    pub is_cut_off_from_lenders: AtomicBool,
    /// The connections of other lenders that relay, probe or pull are closed at once.
    pub rejects_lenders: AtomicBool,
    /// Only pulls and caretakers get through.
    pub is_hidden_from_job: AtomicBool,
    /// Pulls shake hands, and then their requests are held.
    pub holds_pulls: AtomicBool,
    pub connections: AtomicU64,
    pub relays: AtomicU64,
    pub probes: AtomicU64,
    /// Unless zero, about one byte in this many is flipped, or ends its connection.
    pub sound_bytes: AtomicU64,
    /// While it is set, the connections to the lender are cut, and new ones go here.
    pub detour: Mutex<Option<SocketAddr>>,
    pub accidents: AtomicU64,
    pub replied_bytes: AtomicU64,
    pub requested_bytes: AtomicU64,
    /// A long run of one byte has passed, as the tests' data has and cipher text has not.
    pub has_overheard: AtomicBool,
}

/// Forwards from the returned address to `lender`, for as long as the test's process lives.
pub fn start(lender: SocketAddr, seed: u64) -> (SocketAddr, Arc<Mischief>) {
    let (listener, mischief) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::<Mischief>::default());
    let result = (listener.local_addr().unwrap(), Arc::clone(&mischief));
    thread::spawn(move || {
        let mut rng = fastrand::Rng::with_seed(seed);
        for near in listener.incoming().flatten() {
            let detour = *mischief.detour.lock().unwrap();
            let Ok(far) = TcpStream::connect(detour.unwrap_or(lender)) else { continue };
            let number = mischief.connections.fetch_add(1, Ordering::Relaxed);
            for (from, to, is_reply) in [(&near, &far, false), (&far, &near, true)] {
                let (from, to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
                let (mischief, rng) = (Arc::clone(&mischief), rng.fork());
                thread::spawn(move || forward(from, to, is_reply, number, detour, &mischief, rng));
            }
        }
    });
    result
}

fn forward(
    mut from: TcpStream,
    mut to: TcpStream,
    is_reply: bool,
    number: u64,
    detour: Option<SocketAddr>,
    mischief: &Mischief,
    mut rng: fastrand::Rng,
) {
    let _ = to.set_nodelay(true);
    let (mut buffer, mut carried_bytes) = (vec![0; 64 << 10], 0);
    let mut hello = [0; 24];
    while !is_reply && from.peek(&mut hello).is_ok_and(|bytes| (1..hello.len()).contains(&bytes)) {}
    let (is_relay, is_probe) = (hello[0] == 6, hello[0] == 2 && hello[16..] == [0; 8]);
    mischief.relays.fetch_add(is_relay.into(), Ordering::Relaxed);
    mischief.probes.fetch_add(is_probe.into(), Ordering::Relaxed);
    let (is_pull, rejects_lenders) = (hello[0] == 5, mischief.rejects_lenders.load(Ordering::Relaxed));
    if rejects_lenders && (is_relay || is_probe || is_pull) {
        let _ = (from.shutdown(Shutdown::Both), to.shutdown(Shutdown::Both));
    }
    // Pieces of odd sizes, so that frames are split everywhere.
    while let Ok(bytes @ 1..) = from.read(&mut buffer[..1 << rng.u32(2..=16)]) {
        let waiting_bytes = rustix::io::ioctl_fionread(&from).unwrap_or(0);
        if (mischief.loses_large_packets.load(Ordering::Relaxed) && bytes as u64 + waiting_bytes > 4000)
            || (mischief.is_cut_off_from_lenders.load(Ordering::Relaxed) && (is_relay || is_probe))
        {
            let _ = std::io::copy(&mut from, &mut std::io::sink());
            break;
        }
        carried_bytes += bytes as u64;
        mischief.replied_bytes.fetch_add(if is_reply { bytes as u64 } else { 0 }, Ordering::Relaxed);
        mischief.requested_bytes.fetch_add(if is_reply { 0 } else { bytes as u64 }, Ordering::Relaxed);
        let is_held = || (1..carried_bytes).contains(&mischief.holds_replies_after_bytes.load(Ordering::Relaxed));
        let is_hidden =
            || !is_reply && !is_pull && hello[0] != 8 && mischief.is_hidden_from_job.load(Ordering::Relaxed);
        let is_frozen = || {
            mischief.is_frozen.load(Ordering::Relaxed) || number < mischief.frozen_connections.load(Ordering::Relaxed)
        };
        let is_held_pull =
            || is_pull && carried_bytes > size_of::<Hello>() as u64 && mischief.holds_pulls.load(Ordering::Relaxed);
        while is_frozen() || is_held_pull() || is_hidden() || (is_reply && is_held()) {
            thread::sleep(Duration::from_millis(5));
        }
        if *mischief.detour.lock().unwrap() != detour
            || (1..carried_bytes).contains(&mischief.cuts_after_bytes.load(Ordering::Relaxed))
        {
            break;
        }
        if buffer[..bytes].chunks_exact(64).any(|run| run.iter().all(|&byte| byte == run[0])) {
            mischief.has_overheard.store(true, Ordering::Relaxed);
        }
        let sound_bytes = mischief.sound_bytes.load(Ordering::Relaxed);
        if sound_bytes > 0 && rng.u64(..sound_bytes) < bytes as u64 {
            mischief.accidents.fetch_add(1, Ordering::Relaxed);
            let victim = rng.usize(..bytes);
            if rng.bool() {
                let _ = to.write_all(&buffer[..victim]);
                break;
            }
            buffer[victim] ^= 1 << rng.u8(..8);
        }
        if to.write_all(&buffer[..bytes]).is_err() {
            break;
        }
    }
    let _ = (from.shutdown(Shutdown::Both), to.shutdown(Shutdown::Both));
}
