//! The program's system calls, whether they come through the C library or through the gate.

pub(crate) mod folders;
pub(crate) mod helpers;
pub(crate) mod mmap;
pub(crate) mod namespaces;
mod overcommit;
pub(crate) mod priorities;
pub(crate) mod program_break;
pub(crate) mod references;
pub(crate) mod sandboxes;
pub(crate) mod small_children;
pub(crate) mod syscall_function;
pub(crate) mod syscalls;
pub(crate) mod transfers;
pub(crate) mod wrappers;
