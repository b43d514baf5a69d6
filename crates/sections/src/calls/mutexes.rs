//! Locks and unlocks a pthread mutex that lies in a shared line, where the C library would fault and so recall that.
//!
//! Only a mutex of the default kind, and only as the C library's own quick paths do: the same words change in the same
//! order, each through sectors or in place. So either side may unlock what the other has locked. Whatever needs the kernel
//! is left to the library, whose fault is always right.

use std::ffi::c_int;
use std::time::{Duration, Instant};

use farside_cache::Cache;
use libc::pthread_mutex_t;

use super::shared::{cache, slowly};

/// The places of glibc's fields on x86-64, which static initialisers have made part of its ABI. The owner, which a mutex
/// of the default kind only records, is followed by the number of users.
const STATE: usize = 0;
const OWNER_AND_USERS: usize = 8;
const KIND: usize = 16;
const ONE_USER: u64 = 1 << 32;
const DEFAULT_KIND: [u8; 4] = [0; 4];
/// In any other state it is locked, and a thread may be asleep on it.
const FREE: [u8; 4] = 0_u32.to_ne_bytes();
const LOCKED: [u8; 4] = 1_u32.to_ne_bytes();

/// A mutex's holder may be waiting for a lender, and sleeping on the mutex would recall its line. So a waiter first
/// tries this many times, which covers a holder that is running.
const SPINS: u32 = 64;
/// Then it yields for this long, which covers a few round trips.
const YIELDING: Duration = Duration::from_micros(500);
/// Then it sleeps for about a round trip between tries.
const POLL: Duration = Duration::from_micros(100);
/// After this long the holder is not merely waiting for a lender, and the C library takes over.
const PATIENCE: Duration = Duration::from_millis(50);

/// A mutex of the default kind, in a line that was shared a moment ago.
struct Mutex {
    cache: &'static Cache,
    address: usize,
}

impl Mutex {
    fn at(cache: &'static Cache, address: usize) -> Option<Self> {
        let mutex = address.is_multiple_of(align_of::<pthread_mutex_t>()).then_some(Self { cache, address })?;
        (mutex.load(KIND)? == DEFAULT_KIND).then_some(mutex)
    }

    /// `None` if the field is to be used in place.
    fn load(&self, field: usize) -> Option<[u8; 4]> {
        let mut bytes = [0; 4];
        self.cache.shared.load_sector(self.address + field, &mut bytes).then_some(bytes)
    }

    fn change_state(&self, old: [u8; 4], new: [u8; 4]) -> bool {
        // SAFETY: the program has handed us this mutex.
        unsafe { self.cache.shared.exchange(self.address + STATE, &old, &new) }
    }

    /// Sets its owner, and adds to its users. The caller holds it.
    fn set_owner(&self, owner: u32, more_users: u64) {
        let mut bytes = [0; 8];
        // SAFETY: the program has handed us this mutex, and only its holder writes these fields.
        unsafe {
            self.cache.shared.load(self.address + OWNER_AND_USERS, &mut bytes);
            let users = (u64::from_ne_bytes(bytes) & !(ONE_USER - 1)).wrapping_add(more_users) | u64::from(owner);
            self.cache.shared.store(self.address + OWNER_AND_USERS, &users.to_ne_bytes());
        }
    }

    /// `None` leaves it to the library.
    fn lock(&self) -> Option<()> {
        let (mut tries, mut since) = (0, None);
        while !(self.load(STATE)? == FREE && self.change_state(FREE, LOCKED)) {
            let _programs_own_wait = farside_sampler::step_out();
            tries += 1;
            match (tries > SPINS).then(|| since.get_or_insert_with(Instant::now).elapsed()) {
                None => std::hint::spin_loop(),
                Some(waited) if waited < YIELDING => std::thread::yield_now(),
                // Unlike the library's own sleeps, this is no point at which the thread may be cancelled.
                Some(waited) if waited < PATIENCE => _ = rustix::thread::nanosleep(&POLL.try_into().ok()?),
                Some(_) => return None,
            }
        }
        self.set_owner(this_thread(), ONE_USER);
        Some(())
    }

    /// `None` leaves it to the library.
    fn unlock(&self) -> Option<()> {
        self.set_owner(0, ONE_USER.wrapping_neg());
        while self.load(STATE) == Some(LOCKED) {
            if self.change_state(LOCKED, FREE) {
                return Some(());
            }
        }
        self.set_owner(this_thread(), ONE_USER);
        None
    }
}

fn this_thread() -> u32 {
    rustix::thread::gettid().as_raw_pid().cast_unsigned()
}

fn through_sectors(mutex: *mut pthread_mutex_t, operation: impl FnOnce(&Mutex) -> Option<()>) -> bool {
    cache().and_then(|cache| slowly(|| operation(&Mutex::at(cache, mutex.addr())?))).is_some()
}

#[unsafe(no_mangle)]
unsafe extern "C" fn farside_lock(mutex: *mut pthread_mutex_t) -> c_int {
    // SAFETY: the program makes this call.
    if through_sectors(mutex, Mutex::lock) { 0 } else { unsafe { libc::pthread_mutex_lock(mutex) } }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn farside_unlock(mutex: *mut pthread_mutex_t) -> c_int {
    // SAFETY: the program makes this call.
    if through_sectors(mutex, Mutex::unlock) { 0 } else { unsafe { libc::pthread_mutex_unlock(mutex) } }
}
