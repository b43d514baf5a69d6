//! `farside-ld`: lld, with a [`Bundle`] added to each executable and shared library, and the runtime to each executable.

mod bundle;
mod input;
mod interface;
mod line;
mod member;
mod relink;
pub(crate) mod response;
mod structors;
mod unit;
mod untuned;

use std::env;
use std::ffi::OsString;
use std::io::Write;
use std::path::Path;
use std::process::{Command, ExitCode, ExitStatus};

use anyhow::Result;
use farside_pass::Module;

pub use bundle::{Bundle, Part};
pub use interface::Interface;
use line::{Product, Word};
pub(crate) use member::INTEL_FLAG;
pub use relink::Relink;
pub use unit::{Unit, in_parallel};
pub use untuned::ORDINARY_IMPORT_INSTRUCTIONS;

use crate::{seal, section, toolchain};

/// Set by the compiler wrapper if the user asked for LTO. Otherwise lld is left to link the machine code in fat
/// objects, which is quick, and is exactly what the stock compiler would have made.
pub(crate) const USER_LTO_VARIABLE: &str = "FARSIDE_USER_LTO";

/// Where root's `make install` and the Debian package put the runtime. A program that was built on another machine looks
/// there too.
const USUAL_HOMES: &str = "/usr/local/lib/farside:/usr/lib/farside";

/// The section with a program's seal, as it is linked.
const SEAL: (&str, &[u8]) = (seal::IN_PROGRAM, seal::OPEN.as_bytes());

/// What a shared library gets if it calls `farside_sync`: the runtime's, in a process that has one.
const LIBRARY_SYNC: &str = include_str!("library_sync.ll");

/// Links, and returns lld's status.
pub fn main() -> Result<ExitCode> {
    let mut users = response::expand(env::args_os().skip(1))?;
    if env::var_os(USER_LTO_VARIABLE).is_none() || input::collect(&line::parse(&users)).has_unreadable_bitcode() {
        users.retain(|argument| argument != "--fat-lto-objects");
    }
    let words = line::parse(&users);
    let work = crate::scratch::folder()?;
    let status = match line::product(&words) {
        Product::Executable => link_executable(users, &words, work.path())?,
        // A library does not bring the runtime in. Its heap is the process's concern.
        Product::SharedLibrary => {
            let sync = work.path().join("farside_sync.o");
            std::fs::write(&sync, Module::parse(LIBRARY_SYNC.as_bytes())?.into_object()?)?;
            users.extend(["--start-lib".into(), sync.into(), "--end-lib".into()]);
            users.push(carrier(&input::collect(&line::parse(&users)).to_bytes()?, work.path())?);
            link_first(&users, work.path())?
        }
        Product::Other => link_first(&users, work.path())?,
    };
    if status.success() {
        seal::close(line::output(&words), seal::IN_PROGRAM)?;
    }
    Ok(toolchain::exit_code(status))
}

fn link_executable(users: Vec<OsString>, words: &[Word], work: &Path) -> Result<ExitStatus> {
    let bundle = input::collect(words);
    let stored = bundle.to_bytes()?;
    let status = link_first(&[runtime_arguments()?, users, vec![carrier(&stored, work)?]].concat(), work)?;
    if status.success() {
        // Whatever stops a link with hints, the program is there without them.
        let _ = untuned::add_hints(bundle, &stored, words);
    }
    Ok(status)
}

/// Links with lld; or, if that does not know an option, with the linker that the stock compiler would have used. What the
/// latter links cannot be tuned.
fn link_first(arguments: &[OsString], work: &Path) -> Result<ExitStatus> {
    let output = toolchain::run_in_our_place(&mut lld(arguments, work)?)?;
    if output.status.success() || memchr::memmem::find(&output.stderr, b"error: unknown argument").is_none() {
        std::io::stderr().write_all(&output.stderr)?;
        return Ok(output.status);
    }
    let is_for_lld = |argument: &OsString| {
        let starts = |name: &&str| argument.as_encoded_bytes().starts_with(name.as_bytes());
        ["-plugin-opt=", "--fat-lto-objects", "--start-lib", "--end-lib"].iter().any(starts)
    };
    let arguments: Vec<_> = arguments.iter().filter(|argument| !is_for_lld(argument)).cloned().collect();
    toolchain::run(Command::new("ld").arg(response::write(&work.join("link.rsp"), &arguments)?))
}

/// Puts a copy of `new` at `path` in one step. Processes that have the old file mapped keep it.
pub fn replace(path: &Path, new: &Path) -> std::io::Result<()> {
    // A device, such as `/dev/null`, must stay.
    if path.metadata().is_ok_and(|old| !old.is_file()) {
        return std::fs::write(path, std::fs::read(new)?);
    }
    let copy = tempfile::Builder::new().prefix(".farside-").tempfile_in(path.parent().unwrap_or(Path::new(".")))?;
    std::fs::copy(new, copy.path())?;
    Ok(copy.into_temp_path().persist(path)?)
}

/// The path of a new object that holds only a stored bundle, and an open seal.
fn carrier(stored: &[u8], work: &Path) -> Result<OsString> {
    let path = work.join("bundle.o");
    std::fs::write(&path, section::object_with(&[(Bundle::SECTION, stored), SEAL])?)?;
    Ok(path.into())
}

/// What links the runtime into an executable. It goes first, so that its `malloc` is the one that the loader finds.
fn runtime_arguments() -> Result<Vec<OsString>> {
    let folder = toolchain::runtime_folder()?;
    Ok([&runtime_library(&folder)[..], &["-rpath".into(), folder.into(), "-rpath".into(), USUAL_HOMES.into()]].concat())
}

fn runtime_library(folder: &Path) -> [OsString; 5] {
    [
        "--push-state".into(),
        "-Bdynamic".into(),
        "--no-as-needed".into(),
        folder.join(farside_abi::RUNTIME_LIBRARY).into(),
        "--pop-state".into(),
    ]
}

/// lld, with its arguments in a file in `work`: there may be more than a command line holds.
fn lld(arguments: &[OsString], work: &Path) -> Result<Command> {
    let mut lld = toolchain::llvm_tool("ld.lld");
    lld.arg(response::write(&work.join("link.rsp"), arguments)?);
    Ok(lld)
}
