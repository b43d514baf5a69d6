//! The files that a bundle only names, although their code or data is part of the program. A second link needs the same ones.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

/// Such a file, as the first link saw it.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Named {
    path: PathBuf,
    digest: u64,
}

impl Named {
    /// `None` for the compiler's and the C library's own archives, whose releases can stand in for each other.
    pub fn new(path: &Path, is_installed: bool, contents: &[u8]) -> Option<Self> {
        let is_the_compilers = path.iter().any(|folder| folder == "gcc" || folder == "clang");
        let is_glibcs = path.to_string_lossy().ends_with("_nonshared.a") || contents == object::archive::MAGIC;
        let may_differ = is_installed && (is_the_compilers || is_glibcs);
        (!may_differ).then(|| Self { path: path.into(), digest: XxHash3_64::oneshot(contents) })
    }

    /// Fails unless the file is still the same.
    pub fn check(&self) -> Result<()> {
        ensure!(
            std::fs::read(&self.path).is_ok_and(|contents| XxHash3_64::oneshot(&contents) == self.digest),
            "it was linked with {}, which has changed or is not here; link it again, or tune it where it was linked",
            self.path.display()
        );
        Ok(())
    }
}
