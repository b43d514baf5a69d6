//! Finding the program, and making sure that it would really run on far memory.

use std::ffi::OsStr;
use std::fs::File;
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, ensure};
use farside_abi::RUNTIME_LIBRARY;
use object::elf::{DT_NEEDED, FileHeader64};
use object::read::elf::{Dyn, FileHeader};
use object::{Endianness, ReadCache};

/// Looks `name` up as a shell would. Any other program would ignore the budget without a word, so it is refused.
pub fn find(name: &OsStr) -> Result<PathBuf> {
    let shown = name.display();
    let path = which::which(name).map_err(|_| match std::path::Path::new(name).is_file() {
        true if !name.as_encoded_bytes().contains(&b'/') => anyhow!("{shown} is not on the PATH. Write ./{shown}"),
        true => anyhow!("{shown} is not executable"),
        false => anyhow!("cannot run {shown}: no such program"),
    })?;
    let file = File::open(&path).with_context(|| format!("cannot read {}", path.display()))?;
    ensure!(
        needs_runtime(file).unwrap_or(false),
        "{shown} was not built with Farside. Rebuild it with farside-cc, farside-c++ or `cargo farside build`; \
         a script or a wrapper such as taskset goes before `farside run`, not after it"
    );
    Ok(path)
}

/// Reads only the headers: a large program costs no more time or memory than a small one.
fn needs_runtime(file: File) -> object::Result<bool> {
    let data = &ReadCache::new(file);
    let header = FileHeader64::<Endianness>::parse(data)?;
    let endian = header.endian()?;
    let sections = header.sections(endian, data)?;
    let Some((entries, strings)) = sections.dynamic(endian, data)? else { return Ok(false) };
    let strings = sections.strings(endian, data, strings)?;
    let needed = entries.iter().filter(|entry| entry.tag32(endian) == Some(DT_NEEDED));
    let mut names = needed.filter_map(|entry| strings.get(entry.val32(endian)?).ok());
    Ok(names.any(|name| name.ends_with(RUNTIME_LIBRARY.as_bytes())))
}
