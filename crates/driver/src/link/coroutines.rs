//! Keeps the arithmetic of a file with C++ coroutines, or of a [loose](Module::is_loose) one, to that of the stock build.
//!
//! When clang makes a fat object, it splits coroutines and rotates some loops later than otherwise. So it computes other tables itself,
//! whose last bits differ, and may order a sum otherwise. Such a file is compiled again as the stock compiler does it, with its bitcode
//! saved before any pass has run.
//! A second link then [runs all of clang's passes](super::passes) on that.

use farside_pass::Module;

use super::bundle::{Bundle, Part};
use super::member;
use crate::seal;

/// They make clang save that bitcode, and change nothing else.
pub const EMBED_FLAGS: &[&str] = &["-Xclang", "-fembed-bitcode=bitcode"];

/// If clang links at once, only the linker sees its objects. `farside-cc` takes this for a sign to start again.
pub const WARNING: &str = "farside-ld: warning: some arithmetic may round otherwise than in the stock build";

/// Whether a fat object is loose, or has coroutines and arithmetic that the compiler may have done itself.
pub fn may_round_otherwise(contents: &[u8]) -> bool {
    let flags = member::recorded_flags(contents);
    let is_optimised = super::passes::optimises(&flags);
    let bitcode = member::bitcode(contents).filter(|_| is_optimised && member::offers_bitcode(contents));
    let has_coroutines = bitcode.is_some_and(|bitcode| memchr::memmem::find(bitcode, b"llvm.coro.begin").is_some());
    let module = bitcode.and_then(|bitcode| Module::parse(bitcode).ok());
    module.is_some_and(|module| {
        module.is_loose()
            || super::passes::may_have_fused(&module, &flags)
            || has_coroutines && farside_pass::has_open_calls(&module)
    })
}

/// Gives the [`WARNING`] if this run of clang has made such an object, which therefore has no closed seal.
pub fn warn(bundle: &Bundle) {
    let is_new = |contents: &[u8]| memchr::memmem::find(contents, seal::OPEN.as_bytes()).is_some();
    let is_meant = |part: &Part| {
        matches!(part, Part::Object { contents, archive: None, .. }
            if crate::section::find(contents, seal::IN_OBJECT).is_some_and(is_new) && may_round_otherwise(contents))
    };
    if bundle.parts.iter().any(is_meant) {
        eprintln!("{WARNING}");
    }
}
