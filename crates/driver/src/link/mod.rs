//! `farside-ld`: lld, with a [`Bundle`] added to each executable and shared library, and the runtime to each executable.

mod bundle;
pub(crate) mod coroutines;
pub(crate) mod crates;
mod gnu;
mod input;
mod interface;
mod line;
mod member;
mod named;
pub(crate) mod origin;
pub(crate) mod passes;
mod relink;
pub(crate) mod response;
mod structors;
mod trace;
mod unit;
mod unwinding;

use std::env;
use std::ffi::OsString;
use std::io::Write;
use std::os::unix::fs::FileTypeExt;
use std::path::Path;
use std::process::{Command, ExitCode, ExitStatus};

use anyhow::{Result, bail};
use farside_pass::Module;

pub use bundle::{Bundle, Part};
pub use interface::Interface;
use line::Product;
pub(crate) use member::{FULL_LTO_FLAG, INTEL_FLAG, UNOPTIMISED_FLAG, hide_bitcode};
pub use origin::Origin;
pub use relink::{ORDINARY_IMPORT_INSTRUCTIONS, Relink};
pub use unit::{Unit, in_parallel, side_by_side};

use crate::{seal, section, toolchain};

/// Set by the compiler wrapper if the user asked for LTO. Otherwise lld is left to link the machine code in fat
/// objects, which is quick, and is exactly what the stock compiler would have made.
pub(crate) const USER_LTO_VARIABLE: &str = "FARSIDE_USER_LTO";

/// Set by the compiler wrapper if the user asked for lld. Otherwise the program is to be what GNU ld would have made.
pub(crate) const USER_LLD_VARIABLE: &str = "FARSIDE_USER_LLD";

/// Where root's `make install` and the Debian package put the runtime. A program that was built on another machine looks
/// there too.
const USUAL_HOMES: &str = "/usr/local/lib/farside:/usr/lib/farside";

/// With no passes to speak of, what lld saves after "optimising" is what it imported; then it stops.
const STOP_AFTER_IMPORTS: [&str; 4] =
    ["--lto-O3", "--lto-newpm-passes=globaldce", "--save-temps=opt", "--lto-emit-llvm"];

/// The section with a program's seal, as it is linked.
const SEAL: (&str, &[u8]) = (seal::IN_PROGRAM, seal::OPEN.as_bytes());

/// What a shared library gets if it calls `farside_sync`: the runtime's, in a process that has one.
const LIBRARY_SYNC: &str = include_str!("library_sync.ll");

/// Links, and returns lld's status.
pub fn main() -> Result<ExitCode> {
    let work = crate::scratch::folder()?;
    let mut users = response::expand(env::args_os().skip(1))?;
    copy_pipes(&mut users, work.path())?;
    crates::settle(&mut users, work.path())?;
    let is_like_gnu = env::var_os(USER_LLD_VARIABLE).is_none();
    if is_like_gnu {
        users.splice(..0, gnu::DEFAULTS.map(OsString::from));
        users.extend(gnu::library_paths(&users));
    }
    let without_lto: Vec<_> = users.iter().filter(|argument| *argument != "--fat-lto-objects").cloned().collect();
    let as_compiled = env::var_os(USER_LTO_VARIABLE).map(|_| input::collect(&line::parse(&without_lto)));
    as_compiled.as_ref().map(refuse_old_bitcode).transpose()?;
    let lto_inputs = as_compiled.filter(|bundle| !bundle.has_unreadable_bitcode());
    let is_lto = lto_inputs.is_some();
    let moves_constructors = lto_inputs.is_some_and(|bundle| gnu::lto_moves_constructors(&bundle));
    if !is_lto {
        users = without_lto;
    }
    let product = line::product(&line::parse(&users));
    let runtime = if product == Product::Executable { runtime_arguments()? } else { Vec::new() };
    // A library does not bring the runtime in. Its heap is the process's concern.
    if product == Product::SharedLibrary {
        let sync = work.path().join("farside_sync.o");
        let text = LIBRARY_SYNC.replace("FAR_BASE", &farside_abi::FAR_BASE.to_string());
        std::fs::write(&sync, Module::parse(text.as_bytes())?.into_object()?)?;
        users.extend(["--start-lib".into(), sync.into(), "--end-lib".into()]);
    }
    let amended = is_like_gnu.then(|| gnu::amended(&runtime, &users, is_lto, work.path()));
    let prefers_gnu = amended.as_ref().is_some_and(|amended| amended.is_none() || moves_constructors);
    let first = FirstLink { is_like_gnu, prefers_gnu, is_lto, work: work.path() };
    let users = amended.flatten().filter(|_| !prefers_gnu).unwrap_or(users);

    let words = line::parse(&users);
    let bundle = input::collect(&words);
    coroutines::warn(&bundle);
    if let Some(name) = of_other_releases(&bundle.parts, |_| true).next() {
        eprintln!("farside-ld: warning: {name} was compiled by another release of Farside; build again from clean");
    }
    let stored = (product != Product::Other).then(|| bundle.to_bytes()).transpose()?;
    let (status, is_by_lld) = first.run(&[runtime, users].concat(), stored.as_deref())?;
    if status.success() && is_by_lld {
        unwinding::correct(line::output(&words))?;
    }
    if status.success() {
        seal::close(line::output(&words), seal::IN_PROGRAM)?;
    }
    Ok(toolchain::exit_code(status))
}

/// Fails if a link with LTO might compile another release's bitcode, even from a file that only a linker script names.
fn refuse_old_bitcode(bundle: &Bundle) -> Result<()> {
    let named = bundle.parts.iter().flat_map(|part| match part {
        Part::Named(file) => input::objects_in(file.path()),
        _ => Vec::new(),
    });
    for parts in [&bundle.parts, &named.collect()] {
        if let Some(name) = of_other_releases(parts, member::offers_bitcode).next() {
            bail!("{name} was compiled with -flto by another release of Farside; compile it again");
        }
    }
    Ok(())
}

/// The names of the objects that another release has compiled, and for whose contents `is_meant` holds.
fn of_other_releases(parts: &[Part], is_meant: fn(&[u8]) -> bool) -> impl Iterator<Item = String> {
    parts.iter().filter_map(move |part| match part {
        Part::Object { name, contents, archive, .. } if seal::is_of_another_release(contents) && is_meant(contents) => {
            Some(archive.as_ref().map_or_else(|| name.clone(), |archive| format!("{archive}({name})")))
        }
        _ => None,
    })
}

/// A link reads its inputs more than once. So each script or list that is a pipe gives way to a copy in `work`.
fn copy_pipes(arguments: &mut [OsString], work: &Path) -> Result<()> {
    let mut before = String::new();
    for (at, argument) in arguments.iter_mut().enumerate() {
        let text = argument.to_string_lossy().into_owned();
        let (option, path) = text.split_once('=').unwrap_or((&before, &text));
        let is_read = option == "-T" || option.ends_with("script") || option.ends_with("list");
        if is_read && std::fs::metadata(path).is_ok_and(|file| file.file_type().is_fifo()) {
            let copy = work.join(format!("{at}.piped"));
            std::fs::write(&copy, std::fs::read(path)?)?;
            *argument = text.replace(path, &copy.to_string_lossy()).into();
        }
        before = text;
    }
    Ok(())
}

/// The link that the user asked for.
struct FirstLink<'a> {
    /// The stock compiler would have used GNU ld.
    is_like_gnu: bool,
    /// lld would make another program.
    prefers_gnu: bool,
    /// The link compiles its objects' bitcode.
    is_lto: bool,
    work: &'a Path,
}

impl FirstLink<'_> {
    /// Links with lld, and adds the bundle if it is `stored`. If lld fails or would make another program, GNU ld links, and what that
    /// makes cannot be tuned. Returns the status, and whether it is lld's.
    fn run(&self, arguments: &[OsString], stored: Option<&[u8]>) -> Result<(ExitStatus, bool)> {
        let by_lld = || {
            let carrier = stored.map(|stored| carrier(stored, self.work)).transpose()?;
            toolchain::run_in_our_place(&mut lld(&[arguments, carrier.as_slice()].concat(), self.work)?)
        };
        let by_gnu = || {
            let mut arguments = if self.is_lto { gnu::line_with_lto(arguments)? } else { gnu::line(arguments) };
            arguments.extend(stored.map(|_| carrier(Bundle::BY_GNU_LD, self.work)).transpose()?);
            toolchain::run_in_our_place(&mut gnu::command(&arguments, self.work)?)
        };
        let (output, is_by_lld) = match self.prefers_gnu.then(by_gnu) {
            Some(Ok(output)) if output.status.success() => (output, false),
            _ => {
                let output = by_lld()?;
                let lacks_option = memchr::memmem::find(&output.stderr, b"error: unknown argument").is_some();
                let other = (self.is_like_gnu && !output.status.success()).then(by_gnu).and_then(Result::ok);
                let other = other.filter(|other| other.status.success() || lacks_option);
                other.map_or((output, true), |other| (other, false))
            }
        };
        std::io::stderr().write_all(&output.stderr)?;
        Ok((output.status, is_by_lld))
    }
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
    always_needed(folder.join(farside_abi::RUNTIME_LIBRARY).into())
}

/// What links to a shared library, whatever options are in force, and whether or not anything refers to it.
fn always_needed(library: OsString) -> [OsString; 5] {
    ["--push-state".into(), "-Bdynamic".into(), "--no-as-needed".into(), library, "--pop-state".into()]
}

/// lld, with its arguments in a file in `work`: there may be more than a command line holds.
fn lld(arguments: &[OsString], work: &Path) -> Result<Command> {
    let mut lld = toolchain::llvm_tool("ld.lld");
    lld.arg(response::write(&work.join("link.rsp"), arguments)?);
    Ok(lld)
}
