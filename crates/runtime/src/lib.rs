//! `libfarside_runtime.so`, the shared library that `farside run` preloads, and that our compilers link.
//!
//! It comes before the C library in the order of symbols, and so stands in for `malloc`, `mmap` and their kin, in the
//! program and in every library that it loads. What it does with them depends on the process's [`Mode`](mode::Mode).
//!
//! **Invariant:** nothing that is needed to serve a fault is ever in far memory. Our own Rust code allocates from the
//! [`local_heap`]; so do the dynamic linker ([`caller`]), our own threads, and any thread while it is inside the runtime
//! ([`thread`]).

#[cfg(not(all(target_arch = "x86_64", target_os = "linux", target_env = "gnu")))]
compile_error!("Farside's runtime is written for x86-64 Linux with glibc");

mod allocation;
mod api;
mod c_library;
mod fork;
mod job;
mod mappings;
mod process;
mod signalling;
mod sorting;
mod spawning;
mod state;
mod system_calls;
mod threads;
