//! PROBE
#![allow(missing_docs, dead_code)]
use std::sync::atomic::{AtomicU64, AtomicBool, Ordering::Relaxed};
use std::sync::Mutex;
#[repr(align(64))]
pub struct P(pub &'static str, pub AtomicU64, pub AtomicU64, pub AtomicU64, pub AtomicBool);
static ALL: Mutex<Vec<&'static P>> = Mutex::new(Vec::new());
pub struct T(&'static P, u64);
pub fn begin(p: &'static P, bytes: usize) -> T { if !p.4.load(Relaxed) && !p.4.swap(true, Relaxed) { ALL.lock().unwrap().push(p) } p.3.fetch_add(bytes as u64, Relaxed); T(p, crate::sys::now_ns()) }
impl Drop for T { fn drop(&mut self) { self.0.1.fetch_add(1, Relaxed); self.0.2.fetch_add(crate::sys::now_ns() - self.1, Relaxed); } }
pub fn dump() { let mut a = ALL.lock().unwrap().clone(); a.sort_by_key(|p| p.0); let s: Vec<_> = a.iter().map(|p| format!("{} {:.1}k {:.2}s {}M", p.0, p.1.load(Relaxed) as f64/1e3, p.2.load(Relaxed) as f64 / 1e9, p.3.load(Relaxed) >> 20).replace(" 0M","").replace(" 0.00s","")).collect(); let s = format!("PROBE {}\n", s.join("; ")); unsafe { libc::write(2, s.as_ptr().cast(), s.len()) }; }
#[macro_export]
macro_rules! t { ($n:expr) => { $crate::t!($n, 0) }; ($n:expr, $b:expr) => {{ use std::sync::atomic::*; static X: $crate::probe::P = $crate::probe::P($n, AtomicU64::new(0), AtomicU64::new(0), AtomicU64::new(0), AtomicBool::new(false)); $crate::probe::begin(&X, $b) }} }
#[macro_export]
macro_rules! knob { ($n:expr, $d:expr) => {{ static X: std::sync::LazyLock<usize> = std::sync::LazyLock::new(|| std::env::var($n).map_or($d, |v| v.parse().unwrap())); *X }} }
pub fn arm() -> bool { (crate::sys::now_ns() >> 24) & 1 == 1 }
pub fn on(bit: usize) -> bool { crate::knob!("ON", 0) >> bit & 1 == 1 || crate::knob!("AB", 0) >> bit & 1 == 1 && arm() }
