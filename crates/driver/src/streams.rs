//! The files of a compilation that can be read or written only once, such as pipes. `farside-cc` may have to run clang twice.

use std::ffi::OsString;
use std::fs::File;
use std::io::Seek;
use std::os::unix::fs::FileTypeExt;
use std::path::Path;

use anyhow::{Context, Result};
use rustix::fs::{MemfdFlags, memfd_create};

use crate::toolchain;

/// The usual names of a source that comes from standard input.
const STANDARD_INPUT: [&str; 2] = ["-", "/dev/stdin"];

/// The streams of one command.
pub struct Streams {
    /// Whether clang can be run again, as no stream is left.
    pub can_repeat: bool,
    /// The file that has taken the place of our standard input.
    spooled: Option<File>,
}

impl Streams {
    /// If a source comes from standard input, replaces that by a file with its contents. The source keeps its name.
    ///
    /// `expanded` are the `arguments` of the `compiler`, without response files.
    pub fn spool(compiler: &str, arguments: &[OsString], expanded: &[OsString]) -> Result<Self> {
        let has = |word: &str| expanded.iter().any(|argument| argument == word);
        let mut sources = Vec::new();
        if STANDARD_INPUT.into_iter().any(has) && !has("-###") {
            // A dash can also be an option's value, and mean standard output.
            let phases = toolchain::llvm_tool(compiler).arg("-ccc-print-phases").args(arguments).output()?;
            let phases = String::from_utf8_lossy(&phases.stderr);
            sources.extend(STANDARD_INPUT.into_iter().filter(|name| phases.contains(&format!(": input, \"{name}\""))));
        }
        let spooled = (!sources.is_empty()).then(spool_standard_input).transpose();
        let spooled = spooled.context("cannot copy standard input")?;

        // An option may have a path joined on, as `-Wl,--version-script=/dev/fd/63` has.
        let names_pipe = |argument: &OsString| argument.to_string_lossy().split([',', '=']).any(is_pipe);
        let dashes = expanded.iter().filter(|&argument| argument == "-").count();
        let can_repeat = dashes == usize::from(sources.contains(&"-")) && !expanded.iter().any(names_pipe);
        Ok(Self { can_repeat, spooled })
    }

    /// Call it before each run of clang.
    pub fn rewind(&self) -> std::io::Result<()> {
        self.spooled.as_ref().map_or(Ok(()), |mut file| file.rewind())
    }
}

/// The copy is in memory, as clang needs no folder for temporary files to compile a pipe.
fn spool_standard_input() -> std::io::Result<File> {
    let mut file = File::from(memfd_create("farside-source", MemfdFlags::CLOEXEC)?);
    std::io::copy(&mut std::io::stdin(), &mut file)?;
    rustix::stdio::dup2_stdin(&file)?;
    Ok(file)
}

/// Whether a path names what can be read or written only once.
pub fn is_stream(path: &impl AsRef<Path>) -> bool {
    path.as_ref() == "-" || is_pipe(path)
}

fn is_pipe(path: impl AsRef<Path>) -> bool {
    path.as_ref().metadata().is_ok_and(|file| file.file_type().is_fifo() || file.file_type().is_socket())
}
