//! Another process's thread, borrowed by `ptrace` to run code that it did not ask for.

use std::ffi::{c_int, c_uint};
use std::{io, mem, ptr};

use libc::user_regs_struct;
use rustix::io::Errno;

/// The set of registers that `xsave` stores: those for floating point and vectors, and the protection keys.
const NT_X86_XSTATE: usize = 0x202;
/// The largest such set takes 11 KiB.
const MAX_XSTATE_BYTES: usize = 32 << 10;
/// With `PTRACE_O_TRACESYSGOOD`, the signal that a stop at a system call reports.
const AT_A_CALL: c_int = libc::SIGTRAP | 0x80;

/// Only the thread that has seized it can use it. The kernel lets it go when that thread ends.
pub(crate) struct Tracee(i32);

/// All of a thread that borrowing it can change.
pub(crate) struct Context {
    pub registers: user_regs_struct,
    xstate: Vec<u8>,
    pub blocked_signals: u64,
}

enum Stop {
    /// At the start or the end of a system call.
    Call,
    /// It has been interrupted, or its process is being stopped.
    Trap,
    /// It is about to take this signal.
    Signal(c_int),
}

impl Tracee {
    /// Has `thread` stop before its next instruction, and before any signal's handler. Fails if it has another tracer, or if this
    /// process may not trace it.
    pub fn seize(thread: i32) -> io::Result<Self> {
        let tracee = Self(thread);
        tracee.command(libc::PTRACE_SEIZE, libc::PTRACE_O_TRACESYSGOOD | libc::PTRACE_O_TRACEEXEC)?;
        tracee.command(libc::PTRACE_INTERRUPT, 0)?;
        Ok(tracee)
    }

    /// Waits for the stop that [`Self::seize`] has asked for.
    pub fn await_context(&self) -> io::Result<Context> {
        let Stop::Trap = self.next_stop()? else { return Err(Errno::AGAIN.into()) };
        let (mut xstate, mut blocked_signals) = (vec![0_u8; MAX_XSTATE_BYTES], 0_u64);
        let mut vector = libc::iovec { iov_base: xstate.as_mut_ptr().cast(), iov_len: xstate.len() };
        // SAFETY: the kernel fills at most the vector's bytes, and the eight of the mask.
        unsafe {
            self.request(libc::PTRACE_GETREGSET, NT_X86_XSTATE, &raw mut vector)?;
            self.request(libc::PTRACE_GETSIGMASK, size_of::<u64>(), &raw mut blocked_signals)?;
        }
        xstate.truncate(vector.iov_len);
        Ok(Context { registers: self.registers()?, xstate, blocked_signals })
    }

    /// Lets the thread go on in `context`, untraced.
    pub fn release(self, mut context: Context) -> io::Result<()> {
        let mut vector = libc::iovec { iov_base: context.xstate.as_mut_ptr().cast(), iov_len: context.xstate.len() };
        // SAFETY: the kernel only reads the vector's bytes.
        unsafe { self.request(libc::PTRACE_SETREGSET, NT_X86_XSTATE, &raw mut vector) }?;
        self.set_registers(context.registers)?;
        self.set_blocked_signals(context.blocked_signals)?;
        self.command(libc::PTRACE_DETACH, 0)
    }

    pub fn set_blocked_signals(&self, mut signals: u64) -> io::Result<()> {
        // SAFETY: the kernel only reads the eight bytes of the mask.
        unsafe { self.request(libc::PTRACE_SETSIGMASK, size_of::<u64>(), &raw mut signals) }
    }

    /// Reads a word of the thread's memory.
    pub fn peek(&self, address: usize) -> io::Result<u64> {
        let mut word = 0_u64;
        // SAFETY: the system call, unlike the C library's function, stores the word there.
        unsafe { self.request(libc::PTRACE_PEEKDATA, address, &raw mut word) }?;
        Ok(word)
    }

    /// Runs the thread from `start` until it has made a system call that returns to `end`, with the stack pointer where it began.
    /// Returns its registers then. Signals that come meanwhile are passed on. A stop of its whole process takes effect once it is released.
    pub fn run(&self, start: user_regs_struct, end: usize) -> io::Result<user_regs_struct> {
        // Without a call's number, the kernel does not try to restart one.
        self.set_registers(user_regs_struct { orig_rax: u64::MAX, ..start })?;
        let (mut signal, mut is_in_last_call) = (0, false);
        loop {
            self.command(libc::PTRACE_SYSCALL, mem::take(&mut signal))?;
            match self.next_stop()? {
                Stop::Trap => {}
                Stop::Signal(next) => signal = next,
                Stop::Call if is_in_last_call => return self.registers(),
                Stop::Call => {
                    let registers = self.registers()?;
                    is_in_last_call = (registers.rip, registers.rsp) == (end as u64, start.rsp);
                }
            }
        }
    }

    /// Fails if the thread has ended, or has become another program.
    fn next_stop(&self) -> io::Result<Stop> {
        let mut status = 0;
        // SAFETY: the call only fills in the status.
        while unsafe { libc::waitpid(self.0, &raw mut status, libc::__WALL | libc::__WNOTHREAD) } < 0 {
            let error = io::Error::last_os_error();
            if error.kind() != io::ErrorKind::Interrupted {
                return Err(error);
            }
        }
        match (libc::WIFSTOPPED(status), status >> 16, libc::WSTOPSIG(status)) {
            (true, libc::PTRACE_EVENT_STOP, _) => Ok(Stop::Trap),
            (true, 0, AT_A_CALL) => Ok(Stop::Call),
            (true, 0, signal) => Ok(Stop::Signal(signal)),
            _ => Err(Errno::SRCH.into()),
        }
    }

    fn registers(&self) -> io::Result<user_regs_struct> {
        // SAFETY: the registers are plain integers, which the kernel fills.
        unsafe {
            let mut registers: user_regs_struct = mem::zeroed();
            self.request(libc::PTRACE_GETREGS, 0, &raw mut registers)?;
            Ok(registers)
        }
    }

    fn set_registers(&self, mut registers: user_regs_struct) -> io::Result<()> {
        // SAFETY: the kernel only reads the registers.
        unsafe { self.request(libc::PTRACE_SETREGS, 0, &raw mut registers) }
    }

    /// Makes a request whose argument is a number.
    fn command(&self, request: c_uint, value: c_int) -> io::Result<()> {
        // SAFETY: such a request touches none of our memory.
        unsafe { self.request(request, 0, ptr::without_provenance_mut::<()>(value.cast_unsigned() as usize)) }
    }

    /// # Safety
    /// `data` is what the request expects.
    unsafe fn request<T>(&self, request: c_uint, address: usize, data: *mut T) -> io::Result<()> {
        // SAFETY: passed on to the caller.
        match unsafe { libc::syscall(libc::SYS_ptrace, request as usize, self.0, address, data) } {
            0.. => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    }
}
