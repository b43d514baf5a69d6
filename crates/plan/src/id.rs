//! Names for functions, instructions and sites that hold from the profiled build to the tuned one.
//!
//! Both builds start from the same bitcode and canonicalise it in the same way, so an instruction's position in its
//! function is a stable name.

use serde::{Deserialize, Serialize};

/// A function: a hash of its symbol, which the driver makes unique in the program.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FunctionId(pub u64);

impl FunctionId {
    /// Names the function `symbol`.
    pub fn new(symbol: &str) -> Self {
        // FNV-1a: unlike the standard library's hasher, it is the same in every release.
        let bytes = symbol.bytes();
        Self(bytes.fold(0xcbf2_9ce4_8422_2325, |hash, byte| (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3)))
    }

    /// Names `symbol` without the suffixes, such as `.llvm.123` and `.4`, that are added to make a local name unique.
    pub fn stem(mut symbol: &str) -> Self {
        while let Some((rest, suffix)) = symbol.rsplit_once('.')
            && (suffix == "llvm" || suffix.parse::<u128>().is_ok())
        {
            symbol = rest;
        }
        Self::new(symbol)
    }
}

/// An instruction's position in its canonical function. A loop goes by the ordinal of its header's first instruction.
pub type Ordinal = u32;

/// An instruction anywhere in the program.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct InstructionId {
    /// The function that holds it.
    pub function: FunctionId,
    /// Its position there.
    pub ordinal: Ordinal,
}

/// An allocation site: an index into [`Plan::sites`](crate::Plan::sites).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SiteId(pub u32);

impl SiteId {
    /// The site's position in its plan.
    pub fn index(self) -> usize {
        self.0 as usize
    }
}
