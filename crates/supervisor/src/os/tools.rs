//! The compiler's tools, which lie beside this program where they are installed at all.

use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result};

/// The program behind `farside tune` and `farside explain`.
pub const TUNER: &str = "farside-tune";

/// The path of a file in the folder of this program.
pub fn beside_us(name: &str) -> Result<PathBuf> {
    Ok(std::env::current_exe().context("cannot find this program's own file")?.with_file_name(name))
}

/// A command that runs this program again, even if an installation has replaced its file since it started.
pub fn ourselves() -> Command {
    let path = std::env::current_exe().ok().filter(|path| path.exists());
    // The link is the second choice, because the process would be listed by the name `exe`.
    Command::new(path.unwrap_or_else(|| "/proc/self/exe".into()))
}
