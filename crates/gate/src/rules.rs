//! Which calls the gate stops. A stopped call costs tens of microseconds, in a job's children too, so rules are narrow.

use std::ffi::c_long;

use farside_abi::{FAR_RANGE, PAGE_BYTES};

use crate::Call;
use crate::addresses::USUAL_LIBRARIES;

/// A condition on a call's arguments, which are named by their index.
#[derive(Clone, Copy)]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum When {
    /// Whatever they are.
    Always,
    /// The `bytes` from `address` on touch far memory. The filter also stops calls that miss it by a few gigabytes.
    Far { address: usize, bytes: Option<usize> },
    /// In `/proc/PID/pagemap`, this `offset` would be that of a far page's entry.
    FarEntry { offset: usize },
    /// The low half of `argument` is `value`.
    Is { argument: usize, value: i32 },
    /// It has one of these `bits`.
    Has { argument: usize, bits: i32 },
    /// It has none of them.
    Lacks { argument: usize, bits: i32 },
    /// The whole of `argument` is at least [`MIN_FAR_BYTES`].
    IsLarge { argument: usize },
    /// The low half of `argument` is no lower than the runtime's own descriptors.
    ReachesShelter { argument: usize },
    /// The first argument is a user, and not the one who has started the job.
    IsAnotherUser,
    /// It may come from an executable's own `syscall` instruction. The filter lets pass those of shared libraries, the C
    /// library's among them, which it tells by where the kernel maps them.
    InExecutable,
    /// It comes from [where](crate::addresses) no descendant has its C library, and no static program lies: from a job's libraries, its
    /// generated code, or a position-independent executable. The job's own C library is there too, and the job lets its calls proceed.
    InJobsCode,
    /// It comes from where the kernel puts what is mapped with `MAP_32BIT`. Static programs lie below.
    InLowMappings,
    /// It comes from code on a [main stack](crate::main_stacks).
    OnMainStack,
    /// The `address` is one at which ordinary programs have their libraries.
    IsUsual { address: usize },
    /// It is not one of the [C library's](crate::CLibrary) own. Those must not be stopped: they are frequent, and a signal
    /// would make a stopped one fail with `EINTR`. It also holds for an executable's instruction that happens to lie where one
    /// of the library's does.
    Bare,
    /// Like `Bare`, for a call whose wrappers in the C library have stand-ins. The library's other uses of it do not matter.
    Unwrapped,
    /// An `mmap` has the length and the offset of the C library's code.
    MapsCLibrary,
    /// All of these hold.
    All(&'static [When]),
}

/// A job makes its requests to the gatekeeper with this advice to `madvise`, which no kernel knows.
pub const REQUEST_ADVICE: i32 = 0x4641_5253;

/// Smaller mappings are mostly guard pages, signal stacks and the like, and stay local.
pub const MIN_FAR_BYTES: usize = 256 << 10;

/// Advice to `madvise`, since Linux 6.13.
pub const MADV_GUARD_INSTALL: i32 = 102;
/// The `ioctl` on `/proc/PID/pagemap`.
pub const PAGEMAP_SCAN: i32 = 0xc060_6610_u32.cast_signed();
const UFFDIO_UNREGISTER: i32 = linux_raw_sys::ioctl::UFFDIO_UNREGISTER.cast_signed();

/// An entry takes eight bytes.
pub(crate) const FAR_ENTRIES: std::ops::Range<usize> = FAR_RANGE.start / PAGE_BYTES * 8..FAR_RANGE.end / PAGE_BYTES * 8;

const FAR: When = When::Far { address: 0, bytes: Some(1) };
const FIXED: When = When::Has { argument: 3, bits: libc::MAP_FIXED };
/// The kind of mapping that allocators make.
const ANONYMOUS: When = When::All(&[
    When::Has { argument: 3, bits: libc::MAP_ANONYMOUS },
    When::Lacks { argument: 3, bits: libc::MAP_SHARED | libc::MAP_FIXED | libc::MAP_FIXED_NOREPLACE | libc::MAP_STACK },
]);
/// Look-ahead must keep out of such pages wherever they are.
const UNREADABLE: When = When::Lacks { argument: 2, bits: libc::PROT_READ };
const USUAL_CODE: When = When::All(&[When::Has { argument: 2, bits: libc::PROT_EXEC }, When::IsUsual { address: 0 }]);
const USUAL_SHARED_CODE: When =
    When::All(&[When::Has { argument: 2, bits: libc::SHM_EXEC }, When::IsUsual { address: 1 }]);
const USUAL_TARGET: When =
    When::All(&[When::Has { argument: 3, bits: libc::MREMAP_FIXED }, When::IsUsual { address: 4 }]);
/// Real files have such offsets too, so only a job's own bare instructions are stopped.
const READS_FAR_ENTRIES: When = When::All(&[When::FarEntry { offset: 3 }, When::InJobsCode, When::Bare]);
/// `getrlimit` is a `prlimit64` whose new limit is a null pointer.
const SETS_LIMIT: When = When::Has { argument: 2, bits: -1 };

/// A call is stopped if any row with its number holds.
pub const RULES: &[(c_long, When)] = &[
    (libc::SYS_madvise, When::Is { argument: 2, value: REQUEST_ADVICE }),
    (libc::SYS_mmap, When::All(&[FIXED, FAR])),
    (libc::SYS_mmap, When::All(&[FIXED, UNREADABLE, When::Unwrapped])),
    (libc::SYS_mmap, When::All(&[ANONYMOUS, When::IsLarge { argument: 1 }, When::InJobsCode, When::Bare])),
    (libc::SYS_munmap, FAR),
    (libc::SYS_mremap, FAR),
    // These may make a hole in memory that look-ahead reads.
    (libc::SYS_munmap, When::Unwrapped),
    (libc::SYS_mremap, When::Unwrapped),
    (
        libc::SYS_mremap,
        When::All(&[When::Has { argument: 3, bits: libc::MREMAP_FIXED }, When::Far { address: 4, bytes: Some(2) }]),
    ),
    (libc::SYS_shmat, far_pointer(1)),
    (libc::SYS_mprotect, FAR),
    (libc::SYS_mprotect, When::All(&[UNREADABLE, When::Unwrapped])),
    (libc::SYS_pkey_mprotect, FAR),
    (libc::SYS_pkey_mprotect, When::Unwrapped),
    (libc::SYS_pkey_mprotect, When::InJobsCode),
    (libc::SYS_madvise, FAR),
    (libc::SYS_madvise, When::All(&[When::Is { argument: 2, value: MADV_GUARD_INSTALL }, When::Unwrapped])),
    (libc::SYS_process_madvise, When::Always),
    (libc::SYS_ioctl, When::Is { argument: 1, value: UFFDIO_UNREGISTER }),
    (libc::SYS_mbind, FAR),
    (libc::SYS_mseal, FAR),
    (libc::SYS_msync, FAR),
    (libc::SYS_mincore, FAR),
    (libc::SYS_mlock, FAR),
    (libc::SYS_mlock2, FAR),
    (libc::SYS_munlock, FAR),
    (libc::SYS_munlockall, When::Unwrapped),
    (libc::SYS_munlockall, When::InJobsCode),
    (libc::SYS_mlockall, When::Unwrapped),
    (libc::SYS_mlockall, When::InJobsCode),
    // These may concern far memory by way of `/proc`.
    (libc::SYS_pread64, When::All(&[far_pointer(3), When::Bare])),
    (libc::SYS_pwrite64, When::All(&[far_pointer(3), When::Bare])),
    (libc::SYS_pread64, READS_FAR_ENTRIES),
    (libc::SYS_preadv, READS_FAR_ENTRIES),
    (libc::SYS_preadv2, READS_FAR_ENTRIES),
    (libc::SYS_lseek, When::All(&[When::FarEntry { offset: 1 }, When::InJobsCode, When::Bare])),
    (libc::SYS_ioctl, When::Is { argument: 1, value: PAGEMAP_SCAN }),
    // The calls of code that these place could pass for a descendant's.
    (libc::SYS_mmap, When::All(&[USUAL_CODE, When::Bare])),
    (libc::SYS_mprotect, When::All(&[USUAL_CODE, When::Bare])),
    (libc::SYS_mmap, When::All(&[USUAL_CODE, When::InJobsCode])),
    (libc::SYS_mprotect, When::All(&[USUAL_CODE, When::InJobsCode])),
    (libc::SYS_mremap, When::All(&[USUAL_TARGET, When::InJobsCode])),
    (libc::SYS_shmat, USUAL_SHARED_CODE),
    // After these the kernel refers to the caller's memory.
    (libc::SYS_sendto, When::All(&[When::Has { argument: 3, bits: libc::MSG_ZEROCOPY }, far_pointer(1)])),
    (libc::SYS_sendmsg, When::Has { argument: 2, bits: libc::MSG_ZEROCOPY }),
    (libc::SYS_sendmmsg, When::Has { argument: 3, bits: libc::MSG_ZEROCOPY }),
    (libc::SYS_vmsplice, When::Always),
    (libc::SYS_io_uring_setup, When::Always),
    (libc::SYS_ioctl, When::Is { argument: 1, value: DEVICE_MAPPINGS[0] }),
    (libc::SYS_ioctl, When::Is { argument: 1, value: DEVICE_MAPPINGS[1] }),
    (libc::SYS_ioctl, When::Is { argument: 1, value: DEVICE_MAPPINGS[2] }),
    (libc::SYS_ioctl, When::Is { argument: 1, value: DEVICE_MAPPINGS[3] }),
    (libc::SYS_open, When::Has { argument: 1, bits: libc::O_DIRECT }),
    (libc::SYS_openat, When::Has { argument: 2, bits: libc::O_DIRECT }),
    (libc::SYS_openat2, When::Always),
    (
        libc::SYS_fcntl,
        When::All(&[When::Is { argument: 1, value: libc::F_SETFL }, When::Has { argument: 2, bits: libc::O_DIRECT }]),
    ),
    (libc::SYS_rseq, far_pointer(0)),
    (libc::SYS_set_tid_address, far_pointer(0)),
    (libc::SYS_set_robust_list, When::Bare),
    (
        libc::SYS_clone,
        When::All(&[
            When::Has { argument: 0, bits: libc::CLONE_VM },
            When::Has { argument: 0, bits: libc::CLONE_CHILD_CLEARTID },
            far_pointer(3),
        ]),
    ),
    // Forks other than glibc's own, which has the second flag.
    (libc::SYS_fork, When::Always),
    (libc::SYS_clone, When::Lacks { argument: 0, bits: libc::CLONE_VM | libc::CLONE_CHILD_SETTID }),
    (libc::SYS_clone, When::All(&[When::Lacks { argument: 0, bits: libc::CLONE_VM }, When::Bare])),
    (libc::SYS_clone3, When::Bare),
    // The new program would leave far memory without a word.
    (libc::SYS_execve, When::Bare),
    (libc::SYS_execveat, When::Bare),
    // The job has its last statistics to write, and a goodbye to say.
    (libc::SYS_exit_group, When::InJobsCode),
    (libc::SYS_exit_group, When::InLowMappings),
    // The handler that this sets must get a stand-in.
    (libc::SYS_rt_sigaction, When::Bare),
    (libc::SYS_rt_sigaction, When::InJobsCode),
    (libc::SYS_rt_sigaction, When::OnMainStack),
    // Another copy of the C library would set handlers unseen. This also stops each new program once, before it has any.
    (libc::SYS_mmap, When::All(&[When::Has { argument: 3, bits: libc::MAP_DENYWRITE }, FIXED, When::MapsCLibrary])),
    // These could take away the runtime's descriptors. The C library's wrappers have stand-ins.
    (libc::SYS_close, When::All(&[When::InExecutable, When::ReachesShelter { argument: 0 }])),
    (libc::SYS_close_range, When::All(&[When::Unwrapped, When::ReachesShelter { argument: 1 }])),
    (libc::SYS_close_range, When::All(&[When::InJobsCode, When::ReachesShelter { argument: 1 }])),
    (libc::SYS_dup2, When::All(&[When::InExecutable, When::ReachesShelter { argument: 1 }])),
    (libc::SYS_dup3, When::All(&[When::InExecutable, When::ReachesShelter { argument: 1 }])),
    (libc::SYS_unshare, When::Has { argument: 0, bits: libc::CLONE_FILES }),
    // A small child gives up its power over the job after these. Those of local programs must not be stopped: glibc repeats
    // the call in every thread, and aborts if a signal makes one of them fail.
    (libc::SYS_setuid, When::All(&[When::IsAnotherUser, When::InJobsCode])),
    (libc::SYS_setreuid, When::All(&[When::IsAnotherUser, When::InJobsCode])),
    (libc::SYS_setresuid, When::All(&[When::IsAnotherUser, When::InJobsCode])),
    (libc::SYS_setuid, When::All(&[When::IsAnotherUser, When::InLowMappings])),
    (libc::SYS_setreuid, When::All(&[When::IsAnotherUser, When::InLowMappings])),
    (libc::SYS_setresuid, When::All(&[When::IsAnotherUser, When::InLowMappings])),
    // These could take away its rights.
    (libc::SYS_seccomp, When::Always),
    (libc::SYS_prctl, When::Is { argument: 0, value: libc::PR_SET_SECCOMP }),
    (libc::SYS_setrlimit, resource(0, libc::RLIMIT_NOFILE)),
    (libc::SYS_setrlimit, resource(0, libc::RLIMIT_AS)),
    (libc::SYS_setrlimit, resource(0, libc::RLIMIT_DATA)),
    (libc::SYS_prlimit64, When::All(&[resource(1, libc::RLIMIT_NOFILE), SETS_LIMIT, When::Unwrapped])),
    (libc::SYS_prlimit64, When::All(&[resource(1, libc::RLIMIT_AS), SETS_LIMIT, When::Unwrapped])),
    (libc::SYS_prlimit64, When::All(&[resource(1, libc::RLIMIT_DATA), SETS_LIMIT, When::Unwrapped])),
    (libc::SYS_prlimit64, When::All(&[resource(1, libc::RLIMIT_NOFILE), SETS_LIMIT, When::InJobsCode])),
    (libc::SYS_prlimit64, When::All(&[resource(1, libc::RLIMIT_AS), SETS_LIMIT, When::InJobsCode])),
    (libc::SYS_prlimit64, When::All(&[resource(1, libc::RLIMIT_DATA), SETS_LIMIT, When::InJobsCode])),
];

/// These hold only for calls made through the C library's `syscall`. The filter cannot tell them from glibc's own, which
/// must not be stopped: they are frequent, and a signal would make a stopped one fail with `EINTR`.
const WRAPPER_RULES: &[(c_long, When)] = &[
    (libc::SYS_futex, far_pointer(0)),
    (libc::SYS_futex, far_pointer(4)),
    // A small child's runtime makes way for these.
    (libc::SYS_unshare, When::Always),
    (libc::SYS_setns, When::Always),
    (libc::SYS_mmap, When::All(&[When::Has { argument: 3, bits: libc::MAP_FIXED_NOREPLACE }, FAR])),
    // A dormant step might be unable to start its runtime after these.
    (libc::SYS_chroot, When::Always),
    (libc::SYS_pivot_root, When::Always),
    (libc::SYS_capset, When::Always),
    (libc::SYS_landlock_restrict_self, When::Always),
    // The cache borrows this switch.
    (libc::SYS_prctl, When::Is { argument: 0, value: libc::PR_SET_THP_DISABLE }),
    (libc::SYS_prctl, When::Is { argument: 0, value: libc::PR_GET_THP_DISABLE }),
];

/// The requests that give memory to a device: `RDMA_VERBS_IOCTL`, `VFIO_IOMMU_MAP_DMA`, `IOMMU_IOAS_MAP` and
/// `VHOST_SET_OWNER`.
pub const DEVICE_MAPPINGS: [i32; 4] = [0xc018_1b01_u32.cast_signed(), 0x3b71, 0x3b85, 0xaf01];

const fn resource(argument: usize, resource: libc::__rlimit_resource_t) -> When {
    When::Is { argument, value: resource.cast_signed() }
}

const fn far_pointer(address: usize) -> When {
    When::Far { address, bytes: None }
}

impl When {
    pub(crate) fn spares_the_c_library(self) -> bool {
        match self {
            Self::All(conditions) => conditions.iter().any(|condition| condition.spares_the_c_library()),
            _ => matches!(self, Self::Bare | Self::Unwrapped),
        }
    }

    fn holds(self, call: &Call, is_bare: bool) -> bool {
        match self {
            Self::Always | Self::InExecutable | Self::Unwrapped | Self::MapsCLibrary | Self::IsAnotherUser => true,
            Self::Bare | Self::InJobsCode | Self::InLowMappings | Self::OnMainStack => is_bare,
            Self::IsUsual { address } => USUAL_LIBRARIES.iter().any(|usual| usual.contains(&call.arguments[address])),
            Self::Far { address, bytes } => {
                let (start, bytes) = (call.arguments[address], bytes.map_or(0, |bytes| call.arguments[bytes]));
                start < FAR_RANGE.end && start.saturating_add(bytes.max(1)) > FAR_RANGE.start
            }
            Self::FarEntry { offset } => FAR_ENTRIES.contains(&call.arguments[offset]),
            Self::Is { argument, value } => call.int(argument) == value,
            Self::Has { argument, bits } => call.int(argument) & bits != 0,
            Self::Lacks { argument, bits } => call.int(argument) & bits == 0,
            Self::IsLarge { argument } => call.arguments[argument] >= MIN_FAR_BYTES,
            Self::ReachesShelter { argument } => {
                call.int(argument).cast_unsigned() >= farside_shelter::floor().cast_unsigned()
            }
            Self::All(conditions) => conditions.iter().all(|condition| condition.holds(call, is_bare)),
        }
    }
}

impl Call {
    /// Whether a rule holds for it. Unlike the filter, this is exact about addresses. `is_bare` is false for the C library's own calls.
    pub fn matches_a_rule(&self, is_bare: bool) -> bool {
        RULES.iter().chain(WRAPPER_RULES).any(|(number, when)| *number == self.number && when.holds(self, is_bare))
    }

    /// Whether it may put code where ordinary programs have their libraries.
    pub fn places_code_at_a_usual_address(&self) -> bool {
        match self.number {
            libc::SYS_mmap | libc::SYS_mprotect | libc::SYS_pkey_mprotect => USUAL_CODE.holds(self, true),
            libc::SYS_shmat => USUAL_SHARED_CODE.holds(self, true),
            libc::SYS_mremap => USUAL_TARGET.holds(self, true),
            _ => false,
        }
    }
}

/// Whether the call with this number changes the caller's user.
pub const fn sets_user(number: c_long) -> bool {
    matches!(number, libc::SYS_setuid | libc::SYS_setreuid | libc::SYS_setresuid)
}

/// Whether any rule has this number.
pub const fn is_gated(number: c_long) -> bool {
    has_number(RULES, number) || has_number(WRAPPER_RULES, number)
}

const fn has_number(rules: &[(c_long, When)], number: c_long) -> bool {
    let mut index = 0;
    while index < rules.len() && rules[index].0 != number {
        index += 1;
    }
    index < rules.len()
}
