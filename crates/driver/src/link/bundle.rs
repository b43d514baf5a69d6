//! A link line that holds its own inputs, so that it can be run again after the build folder has gone.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use super::line::{self, Product};
use super::member;
use super::named::Named;

/// An image is large if it has this much bitcode, or one module that would keep a single core busy as long.
const LARGE_TOTAL_BYTES: usize = 32 << 20;
const LARGE_MODULE_BYTES: usize = 3 << 20;

/// Starts a stored bundle. Its number moves on whenever [`Part`] changes, or what an object records of its flags.
const MAGIC: &[u8] = b"farside bundle 4\n";

/// Every link pays for compression and few are tuned, so it is the fastest.
const COMPRESSION_LEVEL: i32 = 1;

/// A link line, without its output.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Bundle {
    /// In the order of the line.
    pub parts: Vec<Part>,
    /// Whether Rust's `core` and `alloc` are to be compiled again too.
    #[serde(skip)]
    pub opens_rust_library: bool,
}

/// One piece of a link line.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum Part {
    /// An option, or the name of one of the system's files.
    Verbatim(String),
    /// An object, which may have come from an archive.
    Object {
        /// Its file's name, for people.
        name: String,
        /// What the first link read: bitcode, or machine code that may have bitcode beside it.
        #[serde(with = "serde_bytes")]
        contents: Vec<u8>,
        /// The name of the archive's file.
        archive: Option<String>,
        /// It is linked only if one of its symbols is wanted.
        is_lazy: bool,
    },
    /// Any other file, such as a version script.
    File {
        /// What goes before its path: `--version-script=`, or nothing.
        prefix: String,
        /// Its bytes.
        #[serde(with = "serde_bytes")]
        contents: Vec<u8>,
    },
    /// A shared library of the user's. It is not stored: a program that can be run can find it.
    SharedLibrary {
        /// What the loader knows it by.
        name: String,
        /// Where it was when the program was first linked.
        path: PathBuf,
    },
    /// A file that the next link will read again, because of some other part.
    Named(Named),
}

impl Bundle {
    /// The ELF section in which an executable or a shared library carries its bundle.
    ///
    /// CMake installs what clang has built through `llvm-strip`, which drops every section that is not loaded unless its
    /// name starts like this. Linkers give a meaning only to `.gnu.warning` itself, and to names that go on with a dot.
    pub const SECTION: &str = farside_plan::BUNDLE_SECTION;

    /// What stands in a bundle's place in a file that lld did not link.
    pub const BY_GNU_LD: &[u8] = b"linked by GNU ld\n";

    /// Whether the link makes a shared library.
    pub fn is_library(&self) -> bool {
        let verbatim = |part: &Part| if let Part::Verbatim(argument) = part { Some(argument.into()) } else { None };
        line::product(&line::parse(&self.parts.iter().filter_map(verbatim).collect::<Vec<_>>()))
            == Product::SharedLibrary
    }

    /// Whether lld would fail to read the bitcode of some fat object.
    pub fn has_unreadable_bitcode(&self) -> bool {
        self.parts.iter().any(|part| matches!(part, Part::Object { contents, .. } if member::is_unreadable(contents)))
    }

    /// Whether compiling all of its bitcode takes so long that it is worth finding out which part matters.
    pub fn is_large(&self) -> bool {
        let bitcode_bytes = |part: &Part| match part {
            Part::Object { contents, .. } => member::bitcode(contents).map_or(0, <[u8]>::len),
            _ => 0,
        };
        let sizes = || self.parts.iter().map(bitcode_bytes);
        sizes().sum::<usize>() > LARGE_TOTAL_BYTES || sizes().any(|bytes| bytes > LARGE_MODULE_BYTES)
    }

    /// The stored form.
    pub fn to_bytes(&self) -> Result<Vec<u8>> {
        let mut encoder = zstd::Encoder::new(MAGIC.to_vec(), COMPRESSION_LEVEL)?;
        encoder.include_checksum(true)?;
        Ok(postcard::to_io(self, encoder)?.finish()?)
    }

    /// Reads the stored form.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        ensure!(
            bytes != Self::BY_GNU_LD,
            "it was linked by GNU ld, as lld refuses its line or would have made another program of it, and tuning needs lld. \
             Link with -fuse-ld=lld to see lld's objection, or to accept its choices"
        );
        ensure!(bytes.starts_with(MAGIC), "it was built by another release of Farside; build it again");
        let damaged = "its bitcode is damaged; build it again";
        postcard::from_bytes(&zstd::decode_all(&bytes[MAGIC.len()..]).context(damaged)?).context(damaged)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bundle_reads_back_unless_it_is_damaged() {
        let object = Part::Object { name: "a.o".into(), contents: vec![7; 1000], archive: None, is_lazy: true };
        let bundle = Bundle { parts: vec![Part::Verbatim("-lc".into()), object], ..Bundle::default() };
        let mut bytes = bundle.to_bytes().unwrap();
        assert_eq!(Bundle::from_bytes(&bytes).unwrap(), bundle);
        *bytes.last_mut().unwrap() ^= 1;
        assert!(Bundle::from_bytes(&bytes).is_err());
    }
}
