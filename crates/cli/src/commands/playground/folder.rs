//! A temporary folder that goes however its owner ends: a janitor waits on a pipe, and removes it when that closes.

use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use anyhow::Result;
use tempfile::TempDir;

use crate::scratch;

/// The second attempt is for files that a dying etcd created meanwhile.
const JANITOR_SCRIPT: &str = r#"read -r _; rm -rf -- "$1" || { sleep 1; rm -rf -- "$1"; }"#;
/// The path of etcd's socket has at most 107 bytes, and goes into a list that is separated by commas.
const MAX_PARENT_BYTES: usize = 70;

pub struct Folder {
    folder: TempDir,
    _janitor: Child,
}

impl Folder {
    /// Makes a folder that only this user can enter.
    pub fn new() -> Result<Self> {
        let usual = std::path::absolute(std::env::temp_dir())?;
        let suits_sockets = usual.to_str().is_some_and(|path| path.len() <= MAX_PARENT_BYTES && !path.contains(','));
        let folder = scratch::folder_in(if suits_sockets { &usual } else { Path::new("/tmp") }, "farside-playground-")?;
        let mut janitor = Command::new("/bin/sh");
        janitor.args(["-c", JANITOR_SCRIPT, "janitor"]).arg(folder.path()).process_group(0);
        let janitor = janitor.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
        Ok(Self { folder, _janitor: janitor })
    }

    pub fn path(&self) -> &Path {
        self.folder.path()
    }
}
