//! Where lld and GNU ld, which the stock compiler uses, make different programs of one line.
//!
//! GNU ld takes from an archive only what is wanted by then, and lld goes back for what is wanted later. So they may take different
//! members. The only sure way to tell is to ask both.

use std::collections::{BTreeSet, HashMap};
use std::ffi::OsString;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;
use object::read::elf::ElfFile64;
use object::{LittleEndian, Object, ObjectSection, ObjectSymbol};

use super::bundle::{Bundle, Part};
use super::{input, lld, response};
use crate::toolchain;

/// The options with which lld does as GNU ld does by default. They go first, so that the user's own win.
pub const DEFAULTS: [&str; 3] = ["-z", "nostart-stop-gc", "--undefined-version"];

/// The line for GNU ld: without those of our arguments, and of clang's, that are for lld.
pub fn line(arguments: &[OsString]) -> Vec<OsString> {
    const FOR_LLD: [&str; 5] = ["-plugin-opt=", "--fat-lto-objects", "--undefined-version", "--start-lib", "--end-lib"];
    let is_for_lld =
        |argument: &OsString| FOR_LLD.iter().any(|it| argument.as_encoded_bytes().starts_with(it.as_bytes()));
    arguments.iter().filter(|argument| !is_for_lld(argument)).cloned().collect()
}

/// GNU ld, with its arguments in a file in `work`.
pub fn command(arguments: &[OsString], work: &Path) -> Result<Command> {
    let mut ld = Command::new("ld");
    ld.arg(response::write(&work.join("link.rsp"), arguments)?);
    Ok(ld)
}

/// Whether lld would make another program of `arguments`, which `bundle` holds, than GNU ld does.
pub fn links_otherwise(arguments: &[OsString], bundle: &Bundle, work: &Path) -> bool {
    let trial =
        |line: Vec<OsString>| [line, vec!["-t".into(), "-t".into(), "-o".into(), work.join("trial").into()]].concat();
    let take_others = || -> Result<bool> {
        let trace = toolchain::capture(&mut command(&trial(line(arguments)), work)?)?;
        let without_lto = arguments.iter().filter(|argument| *argument != "--fat-lto-objects").cloned().collect();
        // A thin archive's members are not listed as such, so they are sought among all files.
        let is_listed =
            |name: &String| trace.lines().any(|line| line.rsplit([')', '/']).next() == name.rsplit('/').next());
        let is_taken = |part: &&Part| matches!(part, Part::Object { name, .. } if is_listed(name));
        let taken: Vec<_> = bundle.parts.iter().filter(is_taken).collect();
        Ok(taken.iter().copied().any(has_old_constructors)
            || has_rival_namesakes(&taken)
            || members(&trace) != members(&toolchain::capture(&mut lld(&trial(without_lto), work)?)?))
    };
    let is_member = |part: &&Part| matches!(part, Part::Object { archive: Some(_), is_lazy: true, .. });
    let (members, others): (Vec<_>, Vec<_>) = bundle.parts.iter().partition(is_member);
    others.into_iter().any(has_old_constructors) || !members.is_empty() && take_others().unwrap_or(false)
}

/// Whether two members of one archive have one name, so that no trace tells them apart, and define one symbol differently.
fn has_rival_namesakes(members: &[&Part]) -> bool {
    let mut definers = HashMap::new();
    members.iter().any(|part| {
        let Part::Object { name, archive, contents, .. } = part else { return false };
        let Ok(file) = ElfFile64::<LittleEndian>::parse(&contents[..]) else { return false };
        let defined = file.symbols().filter(|symbol| {
            symbol.elf_symbol().st_bind() == object::elf::STB_GLOBAL && symbol.section_index().is_some()
        });
        let mut defined = defined.filter_map(|symbol| symbol.name_bytes().ok());
        defined.any(|symbol| *definers.entry((archive, name, symbol)).or_insert(contents) != contents)
    })
}

/// GNU ld moves these to `.init_array` and `.fini_array`. lld leaves them where nothing runs them.
fn has_old_constructors(part: &Part) -> bool {
    let Part::Object { contents, .. } = part else { return false };
    let is_old = |name: &str| name.starts_with(".ctors") || name.starts_with(".dtors");
    ElfFile64::<LittleEndian>::parse(&contents[..])
        .is_ok_and(|file| file.sections().any(|section| section.size() > 0 && section.name().is_ok_and(is_old)))
}

/// The members of the user's archives in a linker's trace, which has `(ARCHIVE)MEMBER` or `ARCHIVE(MEMBER)`. Those of a thin
/// archive are left out, as GNU ld lists them like any file.
fn members(trace: &str) -> BTreeSet<(PathBuf, String)> {
    let member = |line: &str| {
        let by_lld = || line.strip_suffix(')')?.rsplit_once('(');
        let (archive, name) = line.strip_prefix('(').and_then(|rest| rest.rsplit_once(')')).or_else(by_lld)?;
        let (archive, mut start) = (Path::new(archive).canonicalize().ok()?, [0; 8]);
        std::fs::File::open(&archive).ok()?.read_exact(&mut start).ok()?;
        (!input::is_system(&archive) && &start == b"!<arch>\n").then(|| (archive, name.to_owned()))
    };
    trace.lines().filter_map(member).collect()
}
