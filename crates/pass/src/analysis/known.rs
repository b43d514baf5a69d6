//! Every library function that the pass knows by its symbol.
//!
//! The table only says what a symbol stands for. Whoever relies on that must still check the call's types, and that the
//! program has not defined a function of its own under the same name. The stand-ins for libstdc++'s containers are not
//! here, but for one: the pass only [swaps their bodies in](crate::library).

use crate::ir::{Function, Value};

/// The C++ runtime ABI's hash of a range: a pure function of its bytes and a seed.
pub const HASH_BYTES: &str = "_ZSt11_Hash_bytesPKvmm";
/// OpenMP's count of the threads in the current team, which rewritten code calls.
pub const TEAM_SIZE: &str = "__kmpc_bound_num_threads";

/// What a known function does.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub enum Known {
    /// `(to, from, bytes)`.
    Copy,
    /// `(to, byte, bytes)`.
    Fill,
    /// `(left, right, bytes)`.
    Compare,
    /// `(start, byte, bytes)`.
    Find,
    /// `(start, bytes, seed)`.
    Hash,
    /// `(string)`.
    StringLength,
    /// `(left, right)`.
    CompareStrings,
    /// `(left, right, most_bytes)`.
    CompareStringsUpTo,
    /// `(string, character)`. It returns a pointer into the string, or null.
    FindCharacter,
    /// `(string, other)`. Likewise.
    FindString,
    /// `(string, ..)`. It reads the string and nothing else of the program's, and keeps nothing of it.
    ReadString,
    /// `(left, right, ..)`. Likewise.
    ReadStrings,
    /// `(stream, text, bytes)`.
    WriteToStream,
    /// `(string)`, or `(string, end, base)`.
    ParseInteger,
    /// `(string)`, or `(string, end)`.
    ParseFloat,
    /// `(to, room, file)`.
    ReadLine,
    /// `(block, room, file)`, or `(block, room, delimiter, file)`.
    ReadLineToBlock,
    /// `(stream, string, delimiter)`.
    ExtractLine,
    /// `(stream, string)`.
    ExtractWord,
    /// `(stream, to)`, for an integer of so many bytes.
    ExtractInteger(u8),
    /// The same for a floating-point number.
    ExtractFloat(u8),
    /// `(stream, to, bytes)`.
    ExtractBytes,
    /// `(stream, to)`, after any white space.
    ExtractCharacter,
    /// `(stream)`, or `(stream, to)`.
    GetCharacter,
    /// `(stream)`.
    PeekCharacter,
    /// `(stream)`, `(stream, most_bytes)` or `(stream, most_bytes, delimiter)`.
    Ignore,
    /// `(string, delimiters)`, or `(string, delimiters, cursor)`.
    NextToken,
    /// `(cursor, delimiters)`.
    NextField,
    /// `(string, format, ..)`.
    ScanText,
    /// `(file, format, ..)`.
    ScanFile,
    /// `(ios, buffer)`.
    AttachBuffer,
    /// `(buffer, start, ..)`.
    OpenString,
    /// `(policy, buckets, elements, more)`: the stand-in that says whether a hash table must grow.
    NeedsRehash,
    /// Locks a pthread mutex.
    Lock,
    /// Unlocks a pthread mutex.
    Unlock,
    /// Returns a block without writing it.
    Allocate,
    /// Returns a block of zeros.
    AllocateZeroed,
    /// Moves its first argument to a block of another size.
    Reallocate,
    /// Frees its first argument.
    Free,
    /// Does nothing. Rust calls it before each allocation, so that linking fails without an allocator.
    AllocatorCheck,
    /// Runs an OpenMP parallel region.
    ForkTeam,
    /// Begins an OpenMP loop whose chunks are handed out at run time.
    BeginChunks,
    /// Takes the next chunk of such a loop.
    NextChunk,
    /// Starts Rust's standard library, and then runs the program's `main`.
    StartRust,
    /// Gives the address of a thread-local variable.
    ThreadLocal,
    /// Touches none of the program's memory, although LLVM says that it may, so that the call stays in place.
    Marker,
}

/// A symbol that ends in `*` is a prefix. `rust::` stands for the namespace of rustc's allocator shims.
const TABLE: &[(Known, &[&str])] = &[
    (Known::Copy, &["memcpy", "memmove", "llvm.memcpy.p0*", "llvm.memcpy.inline.p0*", "llvm.memmove.p0*"]),
    (Known::Fill, &["memset", "llvm.memset.p0*", "llvm.memset.inline.p0*"]),
    (Known::Compare, &["memcmp", "bcmp"]),
    (Known::Find, &["memchr"]),
    (Known::Hash, &[HASH_BYTES]),
    (Known::StringLength, &["strlen"]),
    (Known::CompareStrings, &["strcmp"]),
    (Known::CompareStringsUpTo, &["strncmp"]),
    (Known::FindCharacter, &["strchr", "strrchr", "strchrnul"]),
    (Known::FindString, &["strstr", "strpbrk"]),
    (Known::ReadString, &["strnlen"]),
    (Known::ReadStrings, &["strcasecmp", "strncasecmp", "strspn", "strcspn", "strcoll"]),
    (Known::ParseInteger, &["atoi", "atol", "atoll", "strtol", "strtoll", "strtoul", "strtoull"]),
    (Known::ParseInteger, &["__isoc23_strtol", "__isoc23_strtoll", "__isoc23_strtoul", "__isoc23_strtoull"]),
    (Known::ParseFloat, &["atof", "strtod", "strtof"]),
    (Known::WriteToStream, &["_ZSt16__ostream_insertIcSt11char_traitsIcEE*"]),
    (Known::ReadLine, &["fgets", "fgets_unlocked"]),
    (Known::ReadLineToBlock, &["getline", "__getdelim"]),
    (Known::NextToken, &["strtok", "strtok_r"]),
    (Known::NextField, &["strsep"]),
    (Known::ScanText, &["sscanf", "__isoc99_sscanf", "__isoc23_sscanf"]),
    (Known::ScanFile, &["fscanf", "__isoc99_fscanf", "__isoc23_fscanf"]),
    // `std::getline`, `>>`, `read` and their kin on streams of `char`, and what the constructor of a string stream calls.
    (Known::ExtractLine, &["_ZSt7getlineIcSt11char_traitsIcESaIcEERSt13basic_istreamIT_T0_ES7_RNSt7__cxx11*"]),
    (Known::ExtractWord, &["_ZStrsIcSt11char_traitsIcESaIcEERSt13basic_istreamIT_T0_ES7_RNSt7__cxx11*"]),
    (Known::ExtractInteger(2), &["_ZNSirsERs", "_ZNSi10_M_extractIt*"]),
    (Known::ExtractInteger(4), &["_ZNSirsERi", "_ZNSi10_M_extractIj*"]),
    (Known::ExtractInteger(8), &["_ZNSi10_M_extractIl*", "_ZNSi10_M_extractIm*"]),
    (Known::ExtractInteger(8), &["_ZNSi10_M_extractIx*", "_ZNSi10_M_extractIy*"]),
    (Known::ExtractFloat(4), &["_ZNSi10_M_extractIf*"]),
    (Known::ExtractFloat(8), &["_ZNSi10_M_extractId*"]),
    (Known::ExtractBytes, &["_ZNSi4readEPcl"]),
    (Known::ExtractCharacter, &["_ZStrsIcSt11char_traitsIcEERSt13basic_istreamIT_T0_ES6_RS3_"]),
    (Known::GetCharacter, &["_ZNSi3getEv", "_ZNSi3getERc"]),
    (Known::PeekCharacter, &["_ZNSi4peekEv"]),
    (Known::Ignore, &["_ZNSi6ignoreEv", "_ZNSi6ignoreEl", "_ZNSi6ignoreEli"]),
    (Known::AttachBuffer, &["_ZNSt9basic_iosIcSt11char_traitsIcEE4initEPSt15basic_streambufIcS1_E"]),
    (Known::OpenString, &["_ZNSt7__cxx1115basic_stringbufIcSt11char_traitsIcESaIcEE7_M_syncEPcmm"]),
    (Known::NeedsRehash, &["stand_in._ZNKSt8__detail20_Prime_rehash_policy14_M_need_rehashEmmm*"]),
    (Known::Lock, &["pthread_mutex_lock"]),
    (Known::Unlock, &["pthread_mutex_unlock"]),
    (Known::Allocate, &["malloc", "aligned_alloc", "rust::alloc"]),
    // C++'s `new` and `new[]`, plain and aligned.
    (Known::Allocate, &["_Znwm", "_Znam", "_ZnwmSt11align_val_t", "_ZnamSt11align_val_t"]),
    (Known::AllocateZeroed, &["calloc", "rust::alloc_zeroed"]),
    (Known::Reallocate, &["realloc", "rust::realloc"]),
    // The prefixes are every form of `delete` and `delete[]`.
    (Known::Free, &["free", "rust::dealloc", "_ZdlPv*", "_ZdaPv*"]),
    (Known::AllocatorCheck, &["rust::no_alloc_shim_is_unstable_v2"]),
    (Known::ForkTeam, &["__kmpc_fork_call*"]),
    (Known::BeginChunks, &["__kmpc_dispatch_init_*"]),
    (Known::NextChunk, &["__kmpc_dispatch_next_*"]),
    (Known::ThreadLocal, &["llvm.threadlocal.address*"]),
    (Known::Marker, &["llvm.assume", "llvm.lifetime.*", "llvm.invariant.*", "llvm.experimental.noalias.scope.decl"]),
    (Known::Marker, &["llvm.prefetch*", "llvm.sideeffect", "llvm.stacksave*", "llvm.stackrestore*"]),
    (Known::Marker, &["farside_site_swap"]),
];

impl Known {
    /// Looks a symbol up.
    pub fn named(symbol: &str) -> Option<Self> {
        if symbol.contains("3std2rt19lang_start_internal") {
            return Some(Self::StartRust);
        }
        let shim = rust_shim(symbol);
        let matches = |pattern: &&str| match (pattern.strip_prefix("rust::"), pattern.strip_suffix('*')) {
            (Some(name), _) => shim == Some(name),
            (_, Some(prefix)) => symbol.starts_with(prefix),
            _ => symbol == *pattern,
        };
        TABLE.iter().find(|(_, patterns)| patterns.iter().any(matches)).map(|&(known, _)| known)
    }

    /// Whether it reads or writes a stream, and so calls whatever fills or empties that stream's buffer.
    pub fn uses_a_stream(self) -> bool {
        use Known::*;
        let is_extraction = matches!(self, ExtractInteger(_) | ExtractFloat(_));
        let extractions =
            [ExtractLine, ExtractWord, ExtractBytes, ExtractCharacter, GetCharacter, PeekCharacter, Ignore];
        is_extraction
            || extractions.contains(&self)
            || [WriteToStream, ReadLine, ReadLineToBlock, ScanFile].contains(&self)
    }

    /// What a direct call calls, even if this module defines it.
    pub fn called_by(call: Value) -> Option<Self> {
        Self::named(&call.callee().map(Function::name)?)
    }

    /// What a direct call calls, unless this module defines it.
    pub fn imported_by(call: Value) -> Option<Self> {
        Self::named(&call.callee().filter(|callee| !callee.is_defined())?.name())
    }
}

/// Whether a symbol is one by which Rust allocates or frees.
pub fn is_rusts_allocator(symbol: &str) -> bool {
    rust_shim(symbol).is_some_and(|name| ["alloc", "alloc_zeroed", "dealloc", "realloc"].contains(&name))
}

/// The last part of a symbol in the namespace into which rustc mangles its allocator's entry points.
fn rust_shim(symbol: &str) -> Option<&str> {
    let rest = symbol.strip_prefix("_R").filter(|rest| rest.contains("7___rustc"))?;
    rest.rsplit_once("___rust_").or(rest.rsplit_once("___rdl_")).map(|(_, name)| name)
}

#[cfg(test)]
mod tests {
    use super::Known;

    #[test]
    fn symbols_match_exactly_unless_they_are_prefixes() {
        for (symbol, known) in [
            ("memcpy", Some(Known::Copy)),
            ("memcpy_s", None),
            ("llvm.memcpy.p0.p0.i64", Some(Known::Copy)),
            ("llvm.memcpy.element.unordered.atomic.p0.p0.i64", None),
            ("_ZdlPvm", Some(Known::Free)),
            ("_RNvCs1a_7___rustc19___rust_alloc_zeroed", Some(Known::AllocateZeroed)),
            ("_RNvCs1a_7___rustc11___rdl_alloc", Some(Known::Allocate)),
            ("_RNvCs1a_4mine12___rust_alloc", None),
            ("alloc", None),
        ] {
            assert_eq!(Known::named(symbol), known, "{symbol}");
        }
    }
}
