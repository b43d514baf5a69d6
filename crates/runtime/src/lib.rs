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

mod allocators;
mod api;
mod backing;
mod bindings;
mod caller;
mod children;
mod core_dump;
mod descriptors;
mod destructors;
mod direct_io;
mod diversion;
mod environment;
mod exec;
mod fork;
mod given_stacks;
mod glibc;
mod growth;
mod halting;
mod hook_backlog;
mod hooks;
mod ids;
mod imitated;
mod interruptions;
mod job;
mod jumps;
mod limits;
mod local;
mod local_heap;
mod malloc;
mod mappings;
mod mmap;
mod mode;
mod mutexes;
mod namespaces;
mod own_copies;
mod own_threads;
mod perturbation;
mod placeholders;
mod pool;
mod process;
mod program_break;
mod pthread;
mod references;
mod retreat;
mod sandboxes;
mod sanitizers;
mod signal_queue;
mod signals;
mod small_children;
mod small_stacks;
mod soft_dirty;
mod spared;
mod stacks;
mod symbols;
mod sync_by_proxy;
mod syscall_function;
mod syscalls;
mod thread;
mod transfers;
mod uncancellable;
mod usual_addresses;
mod wires;
mod withheld;
mod wrappers;
