#![allow(warnings, clippy::all)]
use std::collections::BTreeMap;
static T: std::sync::LazyLock<crate::sys::Lock<BTreeMap<&'static str, [u64; 3]>>> = std::sync::LazyLock::new(Default::default);
pub struct P(pub &'static str, pub usize, u64);
pub fn p(n: &'static str, b: usize) -> P { P(n, b, crate::sys::now_ns()) }
impl Drop for P { fn drop(&mut self) { let d = crate::sys::now_ns() - self.2; let mut t = T.lock(); let e = t.entry(self.0).or_default(); e[0] += 1; e[1] += self.1 as u64; e[2] += d; } }
pub fn dump() { let t = std::mem::take(&mut *T.lock()); if !t.is_empty() { crate::sys::say(format_args!("PROF {t:?}")); } }
#[macro_export] macro_rules! k { ($n:literal, $d:expr) => {{ static V: std::sync::LazyLock<Option<usize>> = std::sync::LazyLock::new(|| std::env::var(concat!("K_",$n)).ok().map(|v| v.parse().unwrap())); V.unwrap_or($d) }} }
pub fn sched(i: usize) { unsafe {
 if k!("PIN",0)>0 { let mut s: libc::cpu_set_t = std::mem::zeroed(); libc::sched_getaffinity(0,128,&mut s); let c: Vec<_>=(0..1024).filter(|&c| libc::CPU_ISSET(c,&s)).collect(); libc::CPU_ZERO(&mut s); libc::CPU_SET(c[i%c.len()],&mut s); libc::sched_setaffinity(0,128,&s); }
 if k!("SLICE",0)+k!("POLICY",0)>0 { let a:[u64;6]=[48|(k!("POLICY",0) as u64)<<32,0,0,k!("SLICE",0) as u64*1000,0,0]; libc::syscall(libc::SYS_sched_setattr,0,a.as_ptr(),0); }
} }
