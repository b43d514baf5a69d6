//! Telling *crash reporters* from the other handlers of faults.
//!
//! A fault's handler may read what a loop has stored, change what it has loaded, or jump out of it, so it costs a job its buffers.
//! A reporter does none of that. It is known by its library, or else by its machine code, which must show that it has no way to the heap.
//! See `journal/crash-reporters-keep-their-buffers.md`.

use std::collections::BTreeSet;
use std::ffi::CStr;

use yaxpeax_arch::LengthedInstruction;
use yaxpeax_x86::long_mode::{InstDecoder, Instruction, Opcode, Operand, RegSpec};

use crate::c_library::symbols::Library;

/// Python defines this. Its `faulthandler` prints a traceback and raises the signal again, and its `signal` only sets a flag.
const PYTHON: &CStr = c"Py_BytesMain";
/// A symbol of each shared library whose only handler prints a backtrace and raises the signal again.
const REPORTING_LIBRARIES: [&CStr; 5] = [
    PYTHON,
    // Open MPI, and UCX beneath it.
    c"opal_init_util",
    c"ucs_handle_error",
    c"_gfortran_set_options",
    // glog.
    c"_ZN6google27InstallFailureSignalHandlerEv",
];

/// These end the process. `exit` is not among them, as it runs the program's destructors.
const FINAL_FUNCTIONS: [&str; 4] = ["_exit", "_Exit", "abort", "__stack_chk_fail"];
/// These neither run the program's code nor hand out a pointer to its data.
const HARMLESS_FUNCTIONS: [&str; 29] = [
    "write",
    "printf",
    "fprintf",
    "dprintf",
    "snprintf",
    "__printf_chk",
    "__fprintf_chk",
    "__dprintf_chk",
    "__snprintf_chk",
    "puts",
    "fputs",
    "fputc",
    "fwrite",
    "fflush",
    "perror",
    "psignal",
    "strsignal",
    "strlen",
    "memset",
    "backtrace",
    "backtrace_symbols_fd",
    "signal",
    "__sysv_signal",
    "sigaction",
    "sigemptyset",
    "raise",
    "kill",
    "getpid",
    "gettid",
];
const STREAMS: [&CStr; 2] = [c"stdout", c"stderr"];

/// A longer handler is no reporter of the plain kind.
const MAX_INSTRUCTIONS: usize = 1000;
/// In the thread's own segment.
const STACK_CANARY: u32 = 0x28;

/// Whether the function at this address is a reporter.
pub(super) fn is_reporter(handler: usize) -> bool {
    let library = Library::around(handler);
    // An executable that such a library is linked into may have handlers of its own.
    let is_known = if Library::executable().contains(handler) {
        library.defines(PYTHON) && crate::job::program_name().starts_with("python")
    } else {
        REPORTING_LIBRARIES.iter().any(|symbol| library.defines(symbol))
    };
    is_known || Survey::new(library).keeps_off_the_heap(handler).is_some()
}

/// A walk over all the code that a handler can reach. Its methods give `None` at anything that they cannot vouch for.
struct Survey {
    library: Library,
    /// The instructions that are still to be looked at, and whether `rbp` points into the stack there.
    pending: Vec<(usize, bool)>,
    /// The heap is reached by pointers in variables. To load one takes its address, and a load through a register.
    names_a_variable: bool,
    loads_through_a_register: bool,
}

impl Survey {
    fn new(library: Library) -> Self {
        Self { library, pending: Vec::new(), names_a_variable: false, loads_through_a_register: false }
    }

    fn keeps_off_the_heap(mut self, handler: usize) -> Option<()> {
        let mut seen = BTreeSet::new();
        self.pending.push((handler, false));
        while let Some((address, has_frame)) = self.pending.pop() {
            if seen.insert((address, has_frame)) {
                require(seen.len() <= MAX_INSTRUCTIONS)?;
                self.visit(address, has_frame)?;
            }
        }
        require(!(self.names_a_variable && self.loads_through_a_register))
    }

    fn visit(&mut self, address: usize, has_frame: bool) -> Option<()> {
        let (instruction, next) = self.decode(address)?;
        if let Some(plain_copy) = self.plain_copy(&instruction, next) {
            self.pending.push((plain_copy, has_frame));
            return Some(());
        }
        let opcode = instruction.opcode();
        match opcode {
            Opcode::RETURN | Opcode::UD2 | Opcode::HLT => return Some(()),
            Opcode::SYSCALL | Opcode::SYSENTER | Opcode::INT | Opcode::LOOP | Opcode::JRCXZ => return None,
            Opcode::CALL | Opcode::JMP => return self.follow(&instruction, next, has_frame),
            _ if opcode.is_jcc() => self.pending.push((relative_target(&instruction, next)?, has_frame)),
            Opcode::NOP => {}
            _ => {
                for index in 0..instruction.operand_count() {
                    self.visit_operand(&instruction, index, next, has_frame)?;
                }
            }
        }
        let is_register = |index, register| instruction.operand(index) == Operand::Register { reg: register };
        let begins_frame = opcode == Opcode::MOV && is_register(0, RegSpec::rbp()) && is_register(1, RegSpec::rsp());
        self.pending.push((next, has_frame || begins_frame));
        Some(())
    }

    /// A tuned function begins by choosing among its copies, which all do the same. It takes the plain one if there is no runtime.
    fn plain_copy(&self, first: &Instruction, next: usize) -> Option<usize> {
        require(first.opcode() == Opcode::MOV)?;
        require(self.library.binding_at(fixed_address(&first.operand(1), next)?)? == c"farside_own_stack")?;
        let (test, next) = self.decode(next)?;
        let (jump, next) = self.decode(next)?;
        require(test.opcode() == Opcode::TEST && jump.opcode() == Opcode::JZ)?;
        relative_target(&jump, next)
    }

    /// Follows a call or a jump, after which comes the instruction at `next`.
    fn follow(&mut self, instruction: &Instruction, next: usize, has_frame: bool) -> Option<()> {
        let (is_call, target) = (instruction.opcode() == Opcode::CALL, relative_target(instruction, next));
        match self.import_of(instruction, next).or_else(|| self.import_behind_stub(target?)) {
            Some(name) if FINAL_FUNCTIONS.contains(&name) => return Some(()),
            Some(name) => require(HARMLESS_FUNCTIONS.contains(&name))?,
            None => self.pending.push((target?, has_frame && !is_call)),
        }
        if is_call {
            self.pending.push((next, has_frame));
        }
        Some(())
    }

    fn visit_operand(&mut self, instruction: &Instruction, index: u8, next: usize, has_frame: bool) -> Option<()> {
        let (operand, opcode) = (instruction.operand(index), instruction.opcode());
        if instruction.prefixes.fs() || instruction.prefixes.gs() {
            return require(!operand.is_memory() || operand == Operand::AbsoluteU32 { addr: STACK_CANARY });
        }
        let (is_stack, named) = (is_on_stack(&operand, has_frame), address_in(&operand, next));
        let names_a_variable = named.is_some_and(|address| self.is_variable(address));
        // No pointer is as short as a flag or a descriptor.
        let is_short = instruction.mem_size().and_then(|size| size.bytes_size()).is_some_and(|bytes| bytes <= 4);
        if !operand.is_memory() || opcode == Opcode::LEA {
            self.names_a_variable |= names_a_variable;
        } else if fixed_address(&operand, next).is_some() {
            require(is_short || !names_a_variable)?;
        } else if !is_stack {
            // A store could change the context, and so where the handler returns to.
            require(index > 0 || matches!(opcode, Opcode::CMP | Opcode::TEST | Opcode::PUSH))?;
            self.names_a_variable |= names_a_variable;
            self.loads_through_a_register |= !is_short;
        }
        Some(())
    }

    /// Whether `address` is in the library's writable data, and is not one of the C library's streams.
    fn is_variable(&self, address: usize) -> bool {
        let is_writable =
            self.library.segment_around(address).is_some_and(|(_, rights)| rights & libc::PROT_WRITE != 0);
        let is_stream = || {
            let copied = self.library.exports().find(|&(_, place)| place == address).map(|(name, _)| name);
            copied.or_else(|| self.library.binding_at(address)).is_some_and(|name| STREAMS.contains(&name))
        };
        is_writable && !is_stream()
    }

    /// The function that a call or a jump reaches through a word which the dynamic linker fills.
    fn import_of(&self, instruction: &Instruction, next: usize) -> Option<&'static str> {
        self.library.binding_at(fixed_address(&instruction.operand(0), next)?)?.to_str().ok()
    }

    /// The function that the code at `stub` goes straight on to.
    fn import_behind_stub(&self, stub: usize) -> Option<&'static str> {
        let (instruction, next) = self.decode(stub)?;
        match instruction.opcode() {
            Opcode::ENDBR64 => self.import_behind_stub(next),
            Opcode::JMP => self.import_of(&instruction, next),
            _ => None,
        }
    }

    /// The instruction at `address`, and the address of the next.
    fn decode(&self, address: usize) -> Option<(Instruction, usize)> {
        let (segment, rights) = self.library.segment_around(address)?;
        require(rights == libc::PROT_READ | libc::PROT_EXEC)?;
        // SAFETY: the library's code is loaded, and readable.
        let code =
            unsafe { std::slice::from_raw_parts(std::ptr::with_exposed_provenance(address), segment.end - address) };
        let instruction = InstDecoder::default().decode_slice(code).ok()?;
        Some((instruction, address + usize::try_from(instruction.len().to_const()).ok()?))
    }
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

fn relative_target(instruction: &Instruction, next: usize) -> Option<usize> {
    match instruction.operand(0) {
        Operand::ImmediateI8 { imm } => next.checked_add_signed(imm.into()),
        Operand::ImmediateI32 { imm } => next.checked_add_signed(imm as isize),
        _ => None,
    }
}

fn is_on_stack(operand: &Operand, has_frame: bool) -> bool {
    let (Operand::MemDeref { base }
    | Operand::Disp { base, .. }
    | Operand::MemBaseIndexScale { base, .. }
    | Operand::MemBaseIndexScaleDisp { base, .. }) = *operand
    else {
        return false;
    };
    base == RegSpec::rsp() || has_frame && base == RegSpec::rbp()
}

/// The address of an operand in memory that depends on no register but the instruction pointer.
fn fixed_address(operand: &Operand, next: usize) -> Option<usize> {
    match *operand {
        Operand::MemDeref { base } if base == RegSpec::RIP => Some(next),
        Operand::Disp { base, disp } if base == RegSpec::RIP => next.checked_add_signed(disp as isize),
        Operand::AbsoluteU32 { addr } => Some(addr as usize),
        Operand::AbsoluteU64 { addr } => addr.try_into().ok(),
        _ => None,
    }
}

/// Any number in an operand that may be an address, as those of an executable without PIE are.
fn address_in(operand: &Operand, next: usize) -> Option<usize> {
    fixed_address(operand, next).or(match *operand {
        Operand::ImmediateU32 { imm } => Some(imm as usize),
        Operand::ImmediateI64 { imm } => imm.try_into().ok(),
        Operand::ImmediateU64 { imm } => imm.try_into().ok(),
        Operand::ImmediateI32 { imm: number }
        | Operand::Disp { disp: number, .. }
        | Operand::MemIndexScaleDisp { disp: number, .. }
        | Operand::MemBaseIndexScaleDisp { disp: number, .. } => number.try_into().ok(),
        _ => None,
    })
}
