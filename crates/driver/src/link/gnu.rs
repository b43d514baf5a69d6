//! Where lld and GNU ld, which the stock compiler uses, make different programs of one line.
//!
//! GNU ld takes from an archive only what is wanted by then, and lld goes back for what is wanted later. So they may take different
//! members. They also differ in what they export, and in which libraries they keep. The only sure way to tell is to ask both.

use std::collections::{HashMap, HashSet};
use std::ffi::OsString;
use std::path::Path;
use std::process::Command;

use anyhow::Result;
use farside_abi::RUNTIME_LIBRARY;
use farside_pass::Module;
use object::read::elf::ElfFile64;
use object::{LittleEndian, Object, ObjectSection, ObjectSymbol, RelocationTarget};

use super::bundle::{Bundle, Part};
use super::line::{self, REPORTS, Word};
use super::trace::Objects;
use super::{Interface, always_needed, input, lld, member, response};
use crate::toolchain;

/// The options with which lld does as GNU ld does by default. They go first, so that the user's own win.
pub const DEFAULTS: [&str; 3] = ["-z", "nostart-stop-gc", "--undefined-version"];

/// Every process has it, whether or not a file asks for it.
const LOADER: &str = "ld-linux-x86-64.so.2";

/// How clang starts its options for LTO, which lld and LLVM's plugin for GNU ld both take.
const LTO_OPTION: &[u8] = b"-plugin-opt=";

/// The line for GNU ld: without those of our arguments, and of clang's, that are for lld. It links the objects' machine code.
pub fn line(arguments: &[OsString]) -> Vec<OsString> {
    const FOR_LLD: [&[u8]; 5] =
        [LTO_OPTION, b"--fat-lto-objects", b"--undefined-version", b"--start-lib", b"--end-lib"];
    let is_for_lld = |argument: &OsString| FOR_LLD.iter().any(|it| argument.as_encoded_bytes().starts_with(it));
    arguments.iter().filter(|argument| !is_for_lld(argument)).cloned().collect()
}

/// The same with LLVM's plugin, which compiles the objects' bitcode as it does under the stock compiler's `-flto`.
pub fn line_with_lto(arguments: &[OsString]) -> Result<Vec<OsString>> {
    let plugin = toolchain::capture(toolchain::llvm_tool("clang").arg("-print-file-name=LLVMgold.so"))?;
    let options = arguments.iter().filter(|argument| argument.as_encoded_bytes().starts_with(LTO_OPTION)).cloned();
    Ok(["-plugin".into(), plugin.trim_end().into()].into_iter().chain(options).chain(line(arguments)).collect())
}

/// GNU ld, with its arguments in a file in `work`.
pub fn command(arguments: &[OsString], work: &Path) -> Result<Command> {
    let mut ld = Command::new("ld");
    ld.arg(response::write(&work.join("link.rsp"), arguments)?);
    Ok(ld)
}

/// What lld must be told besides `arguments` to look for libraries where GNU ld does, now and when the program runs.
pub fn library_paths(arguments: &[OsString]) -> Vec<OsString> {
    let words = line::parse(arguments);
    let has = |names| line::values(&words, names).next().is_some();
    let mut added = Vec::new();
    if !has(&["nostdlib", "sysroot", "T", "script"]) {
        let script = toolchain::capture(Command::new("ld").arg("--verbose")).unwrap_or_default();
        let folders = script.split("SEARCH_DIR(\"").skip(1).filter_map(|rest| rest.split('"').next());
        added.extend(folders.map(|folder| format!("-L{}", folder.trim_start_matches('=')).into()));
    }
    if let Some(path) = std::env::var_os("LD_RUN_PATH").filter(|path| !path.is_empty() && !has(&["rpath", "R"])) {
        added.extend(["-rpath".into(), path]);
    }
    added
}

/// The arguments of which lld makes the program that GNU ld makes of `arguments`; or `None` if there are no such. Both follow those
/// for the `runtime`.
pub fn amended(runtime: &[OsString], arguments: &[OsString], is_lto: bool, work: &Path) -> Option<Vec<OsString>> {
    let by_lld = |arguments: &[OsString]| Trial::run(&[runtime, arguments].concat(), work, |all| lld(all, work));
    let by_gnu = |more: &[OsString]| {
        Trial::run(&[runtime, arguments].concat(), work, |all| command(&[&line(all), more].concat(), work))
    };
    let mut words = line::parse(arguments);
    let bundle = input::collect(&words);
    let is_member = |part: &Part| matches!(part, Part::Object { archive: Some(_), is_lazy: true, .. });
    let wrapped: Vec<_> = line::values(&words, &["wrap"]).collect();
    let is_odd = |part: &Part| has_old_constructors(part) || uses_own(part, &wrapped);
    if bundle.parts.iter().any(|part| !is_member(part) && is_odd(part)) {
        return None;
    }
    // If either fails, it is the other that links.
    let trials = by_gnu(&[]).and_then(|theirs| Ok((by_lld(arguments)?, theirs)));
    let Ok((mut ours, theirs)) = trials else { return Some(arguments.to_vec()) };

    // A thin archive's members are not listed as such, so they are sought among all files.
    let files: HashSet<_> = theirs.trace.lines().filter_map(|line| line.rsplit([')', '/']).next()).collect();
    let is_taken = |part: &&Part| matches!(part, Part::Object { name, .. } if files.contains(name.as_str()));
    let taken: Vec<_> = bundle.parts.iter().filter(is_taken).collect();
    if taken.iter().copied().any(is_odd) || has_rival_namesakes(&taken) {
        return None;
    }

    let mut amended = arguments.to_vec();
    if drop_what_gnu_ignores(&mut words, &ours, &theirs, work).ok()? {
        amended = line::spell(&words);
        ours = by_lld(&amended).ok()?;
    }
    if theirs.objects.chosen(&words) != ours.objects.chosen(&words) {
        return None;
    }
    let is_in_order = theirs.objects.are_ordered_like(&ours.objects);
    // What has no interface cannot be tuned anyway.
    let Some(stock) = &theirs.interface else { return is_in_order.then_some(amended) };

    // Under LTO, which libraries are wanted, and when, depends on what it removes and adds. Only doing it tells.
    let with_lto = (is_lto && links_as_needed(&words))
        .then(|| Trial::run(&[runtime, arguments].concat(), work, |all| command(&line_with_lto(all)?, work)));
    let with_lto = with_lto.and_then(Result::ok);
    let lister = with_lto.as_ref().unwrap_or(&theirs);
    let listed = lister.libraries();
    let libraries = || listed.iter().flat_map(|name| always_needed(lister.argument_for(name)));
    let has_same_libraries = |trial: &Trial| trial.libraries() == listed;
    if !is_in_order || !has_same_libraries(&ours) {
        let path = work.join("map");
        let map = || {
            let _ = by_gnu(&["--no-demangle".into(), "-Map".into(), path.clone().into()]);
            String::from_utf8_lossy(&std::fs::read(&path).unwrap_or_default()).into_owned()
        };
        let (objects, rest) = theirs.objects.spell_out(&ours.objects, &words, map, work).ok()?;
        amended = [&objects[..], &rest].concat();
        let has_all = |again: &Trial| again.trace.lines().count() == ours.trace.lines().count();
        ours = by_lld(&amended).ok().filter(has_all)?;

        // Under `--as-needed` GNU ld lists a library where it is first wanted, even by another library or by dead code. lld lists it
        // where it is first named. So GNU ld's list goes first, but for the members of archives, whose place it must not take.
        if !has_same_libraries(&ours) {
            amended = objects.into_iter().chain(libraries()).chain(rest).collect();
            ours = by_lld(&amended).ok()?;
            // This trial links machine code, so it also lists what is wanted only by code that LTO removes.
            let is_right =
                if with_lto.is_some() { ours.libraries().starts_with(&listed) } else { has_same_libraries(&ours) };
            if !is_right {
                return None;
            }
        }
    }
    // The trials link machine code. lld would drop a library whose last caller LTO removes, and GNU ld has listed it by then.
    if is_lto {
        amended.extend(libraries());
    }
    let Some(own) = &ours.interface else { return Some(amended) };
    let has_list = stock.interpreter.is_none() && words.iter().any(|word| is_option(word, &["dynamic-list"]));
    if has_list && stock.replaceable != own.replaceable {
        return None;
    }

    // No argument mends how they differ over patterns in a version script, or over common symbols that a library defines.
    let has_versions = stock.interpreter.is_none() && line::values(&words, &["version-script"]).next().is_some();
    let differing: HashSet<_> = stock.exports_unlike(own).map(String::as_bytes).collect();
    let differs = |part: &&Part| {
        let Part::Object { contents, .. } = part else { return false };
        let Ok(file) = ElfFile64::<LittleEndian>::parse(&contents[..]) else { return false };
        let mut doubtful =
            file.symbols().filter(|it| it.is_common() || has_versions && it.is_global() && !it.is_undefined());
        doubtful.any(|symbol| symbol.name_bytes().is_ok_and(|name| differing.contains(name)))
    };
    if taken.iter().any(differs) {
        return None;
    }

    // GNU ld also serves the libraries that are loaded only for other libraries.
    let exports = stock.exports_beyond(own).map(|name| format!("--export-dynamic-symbol={name}").into());
    amended.extend(exports.filter(|_| stock.interpreter.is_some()));
    Some(amended)
}

/// Whether `--as-needed` is in force anywhere but around the unwinder, where the compiler always puts it.
fn links_as_needed(words: &[Word]) -> bool {
    let is_compilers = |next: &[Word]| matches!(next, [unwinder, end, ..] if leads_to(unwinder, "libgcc_s.so") && is_option(end, &["no-as-needed"]));
    words.iter().enumerate().any(|(at, word)| is_option(word, &["as-needed"]) && !is_compilers(&words[at + 1..]))
}

/// Drops the mentions of libraries that only lld has heeded, and a `-Bsymbolic` that only lld lets override a list of exceptions.
/// Returns whether there were any.
fn drop_what_gnu_ignores(words: &mut Vec<Word>, ours: &Trial, theirs: &Trial, work: &Path) -> Result<bool> {
    let (Some(own), Some(stock), count) = (&ours.interface, &theirs.interface, words.len()) else { return Ok(false) };
    for name in own.needed.iter().filter(|name| !stock.needed.contains(name)) {
        for path in ours.trace.lines().filter(|path| is_known_as(path, name)) {
            words.retain(|word| !leads_to(word, path));
        }
    }
    let has_exceptions = own.binds_to_itself && !stock.binds_to_itself && stock.interpreter.is_none();
    if has_exceptions {
        // Given any list, lld binds all that is in none, and does not tell the loader to bind the rest too.
        let list = work.join("empty.list");
        std::fs::write(&list, "{ farside_nothing; };")?;
        words.retain(|word| !is_option(word, &["Bsymbolic"]));
        words.extend(line::parse(&["--dynamic-list".into(), list.into()]));
    }
    Ok(has_exceptions || words.len() != count)
}

/// Whether the file at `path` is the shared library that the loader knows by `name`.
fn is_known_as(path: &str, name: &str) -> bool {
    match std::fs::read(path).ok().and_then(|file| input::soname(&file)) {
        Some(soname) => soname == name,
        None => Path::new(path).ends_with(name),
    }
}

/// Whether `word` is what has led a link to the shared library at `path`: itself, or by a script, as `libm.so` names `libm.so.6`.
fn leads_to(word: &Word, path: &str) -> bool {
    match word {
        Word::Input(input) => input == path,
        Word::Option { name, value, .. } => {
            let file = value.strip_prefix(':').map_or_else(|| format!("lib{value}.so"), str::to_owned);
            // A script such as `libm.so` leads to `libm.so.6`.
            let is_versioned = Path::new(path).with_extension("").ends_with(&file);
            matches!(&**name, "l" | "library") && (is_versioned || Path::new(path).ends_with(file))
        }
    }
}

fn is_option(word: &Word, names: &[&str]) -> bool {
    matches!(word, Word::Option { name, .. } if names.contains(&name.as_str()))
}

/// A link that is only looked at.
struct Trial {
    /// The files that it read.
    trace: String,
    objects: Objects,
    /// A static program has none.
    interface: Option<Interface>,
}

impl Trial {
    /// It takes the objects' machine code unless `linker` adds a plugin, and writes none of the user's files.
    fn run(arguments: &[OsString], work: &Path, linker: impl Fn(&[OsString]) -> Result<Command>) -> Result<Self> {
        let (output, mut words) = (work.join("trial"), line::parse(arguments));
        words.retain(|word| !is_option(word, REPORTS) && !is_option(word, &["dependency-file", "fat-lto-objects"]));
        let mut arguments = line::spell(&words);
        arguments.extend(["--strip-debug".into(), "-t".into(), "-t".into(), "-o".into(), output.clone().into()]);
        let trace = toolchain::capture(&mut linker(&arguments)?)?;
        Ok(Self { objects: Objects::of(&trace), trace, interface: Interface::of(&std::fs::read(&output)?).ok() })
    }

    /// The program's own libraries that are loaded with the linked file. Their order decides whose definitions win.
    fn libraries(&self) -> Vec<&String> {
        let needed = self.interface.iter().flat_map(|file| &file.needed);
        needed.filter(|&name| name != LOADER && name != RUNTIME_LIBRARY).collect()
    }

    /// The argument that links to the shared library which this link has listed by `name`.
    fn argument_for(&self, name: &str) -> OsString {
        let has_soname =
            |path: &str| std::fs::read(path).is_ok_and(|file| input::soname(&file).as_deref() == Some(name));
        let path = self.trace.lines().find(|&path| path == name || has_soname(path));
        path.map_or_else(|| format!("-l:{name}").into(), OsString::from)
    }
}

/// Whether an object refers to one of `symbols` that it defines itself. lld wraps such a reference, and GNU ld does not.
fn uses_own(part: &Part, symbols: &[&str]) -> bool {
    let Part::Object { contents, .. } = part else { return false };
    let Ok(file) = ElfFile64::<LittleEndian>::parse(&contents[..]) else { return false };
    let is_wrapped = |name| symbols.contains(&name);
    let own = file.symbols().filter(|it| it.is_global() && !it.is_undefined() && it.name().is_ok_and(is_wrapped));
    own.map(|symbol| RelocationTarget::Symbol(symbol.index())).any(|target| {
        file.sections().flat_map(|section| section.relocations()).any(|(_, relocation)| relocation.target() == target)
    })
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

/// Whether constructors or destructors would change places under lld's LTO. It puts what that compiles after all other objects, and
/// GNU ld in the place of the first that has bitcode.
pub fn lto_moves_constructors(bundle: &Bundle) -> bool {
    let is_compiled = |part: &&Part| matches!(part, Part::Object { contents, .. } if member::offers_bitcode(contents) || member::is_bitcode(contents));
    let has_any = |part: &&Part| match part {
        Part::Object { contents, .. } if member::is_bitcode(contents) => {
            Module::parse(contents).is_ok_and(|module| module.has_structors())
        }
        _ => has_section(part, ".init_array") || has_section(part, ".fini_array"),
    };
    let later = bundle.parts.iter().skip_while(|part| !is_compiled(part)).filter(has_any);
    let (compiled, others): (Vec<_>, Vec<_>) = later.partition(is_compiled);
    !compiled.is_empty() && !others.is_empty()
}

/// GNU ld moves these to `.init_array` and `.fini_array`. lld leaves them where nothing runs them.
fn has_old_constructors(part: &Part) -> bool {
    has_section(part, ".ctors") || has_section(part, ".dtors")
}

/// Whether an object has contents in a section whose name starts with `prefix`.
fn has_section(part: &Part, prefix: &str) -> bool {
    let Part::Object { contents, .. } = part else { return false };
    let is_meant = |name: &str| name.starts_with(prefix);
    ElfFile64::<LittleEndian>::parse(&contents[..])
        .is_ok_and(|file| file.sections().any(|section| section.size() > 0 && section.name().is_ok_and(is_meant)))
}
