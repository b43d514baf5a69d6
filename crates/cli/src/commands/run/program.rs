//! Finding the program, and the runtime that is to be loaded into it.

use std::ffi::OsStr;
use std::path::PathBuf;

use anyhow::{Result, anyhow, ensure};
use farside_abi::RUNTIME_LIBRARY;
use farside_launch::Runtime;

/// Looks `name` up as a shell would, and refuses a program that would not run on far memory.
pub fn find(name: &OsStr) -> Result<PathBuf> {
    let shown = name.display();
    let path = which::which(name).map_err(|_| match std::path::Path::new(name).is_file() {
        true if !name.as_encoded_bytes().contains(&b'/') => anyhow!("{shown} is not on the PATH. Write ./{shown}"),
        true => anyhow!("{shown} is not executable"),
        false => anyhow!("cannot run {shown}: no such program"),
    })?;
    farside_launch::check_program(&path).map_err(anyhow::Error::msg)?;
    // A script is told the path by which it was run, so that stays as it was written.
    if name.as_encoded_bytes().contains(&b'/') {
        return Ok(name.into());
    }
    let folders = std::env::var_os("PATH").unwrap_or_default();
    let within = |folder: PathBuf| if folder.as_os_str().is_empty() { ".".into() } else { folder }.join(name);
    Ok(std::env::split_paths(&folders)
        .map(within)
        .find(|it| which::which(it).is_ok_and(|it| it == path))
        .unwrap_or(path))
}

/// The runtime that belongs to this `farside`. A program that was linked with one elsewhere gets this one instead.
pub fn runtime() -> Result<(PathBuf, Runtime)> {
    let path = farside_supervisor::os::tools::beside_us(RUNTIME_LIBRARY)?;
    ensure!(path.is_file(), "{} is missing. Install Farside again", path.display());
    ensure!(
        !path.as_os_str().as_encoded_bytes().iter().any(|byte| b" :".contains(byte)),
        "the dynamic linker cannot preload {}. Install Farside in a folder without a space or a colon in its path",
        path.display()
    );
    Ok((path.clone(), Runtime::open(path.into()).out_of_the_way()))
}
