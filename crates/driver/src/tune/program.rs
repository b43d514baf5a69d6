//! The executable that is being tuned or explained.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result, bail};

use crate::link::Bundle;
use crate::{section, toolchain};

/// The x86-64 ABI fixes this path.
const LOADER: &str = "/lib64/ld-linux-x86-64.so.2";

/// An executable, read into memory.
pub struct Program {
    /// Where it was found.
    pub path: PathBuf,
    contents: Vec<u8>,
}

impl Program {
    /// Finds `name` as a shell would, or else in the current folder.
    pub fn open(name: &OsStr) -> Result<Self> {
        let path = if name.as_encoded_bytes().contains(&b'/') { None } else { which::which(name).ok() };
        let path = path.unwrap_or_else(|| name.into());
        let contents = std::fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        Ok(Self { path, contents })
    }

    /// The contents of one of its sections.
    pub fn section(&self, name: &str) -> Option<&[u8]> {
        section::find(&self.contents, name)
    }

    /// Its bundle, as it is stored.
    pub fn bundle(&self) -> Result<&[u8]> {
        self.section(Bundle::SECTION).with_context(|| {
            format!(
                "{} was not built with Farside, or its {} section has been stripped; \
                 build it with farside-cc, farside-c++ or `cargo farside`, and without -static",
                self.path.display(),
                Bundle::SECTION
            )
        })
    }

    /// Asks the loader where each of its shared libraries is.
    pub fn libraries(&self) -> Result<HashMap<String, PathBuf>> {
        // Given only a name, the loader would search for the program; and `$ORIGIN` is where the program really is.
        let path = self.path.canonicalize()?;
        let listing = toolchain::capture(Command::new(LOADER).arg(path).env("LD_TRACE_LOADED_OBJECTS", "1"))?;
        let mut libraries = HashMap::new();
        for (name, place) in listing.lines().filter_map(|line| line.trim().split_once(" => ")) {
            match place.rsplit_once(" (0x") {
                // The relink brings its own runtime.
                _ if name == farside_abi::RUNTIME_LIBRARY => {}
                Some((path, _)) => drop(libraries.insert(name.to_owned(), path.into())),
                None => bail!("{} needs {name}, which cannot be found; set LD_LIBRARY_PATH", self.path.display()),
            }
        }
        Ok(libraries)
    }
}
