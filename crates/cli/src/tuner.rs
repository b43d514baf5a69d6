//! Finding the program behind `farside tune` and `farside explain`.
//!
//! The wheel has none, and in a virtual environment its `farside` comes first on the `PATH`. So it borrows that of a later one.

use std::convert::Infallible;
use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use farside_supervisor::os::tools::{TUNER, beside_us};

const VERSION: &str = concat!("farside ", env!("CARGO_PKG_VERSION"));

/// Becomes the tuner.
pub fn hand_over(arguments: impl Iterator<Item = OsString>) -> Result<Infallible> {
    let tuner = find()?;
    Err(Command::new(&tuner).args(arguments).exec()).with_context(|| format!("cannot start {}", tuner.display()))
}

/// The tuner beside this program, or else beside another `farside` of the same release.
fn find() -> Result<PathBuf> {
    let ours = beside_us(TUNER)?;
    if ours.exists() {
        return Ok(ours);
    }
    let mut others = which::which_all("farside").into_iter().flatten().filter_map(|path| path.canonicalize().ok());
    let other = others.find(|other| other.with_file_name(TUNER).exists()).with_context(|| {
        format!("there is no {}. Tuning needs the package farside-compiler, or `make install`", ours.display())
    })?;
    let said =
        Command::new(&other).arg("--version").output().with_context(|| format!("cannot run {}", other.display()))?;
    let version = String::from_utf8_lossy(&said.stdout);
    ensure!(
        version.trim() == VERSION,
        "this is {VERSION}, and the only tuner is that of {}, at {}. Install one release of both",
        version.trim(),
        other.display()
    );
    Ok(other.with_file_name(TUNER))
}
