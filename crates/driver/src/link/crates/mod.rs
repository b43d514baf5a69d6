//! Keeps the arithmetic and the frames of Rust's crates to those of the stock build.
//!
//! rustc inlines only within each crate, unless it is asked for LTO, while a link inlines between them, and tuning still more. A caller
//! then gains its callee's variables. And once LLVM knows that `powf` has the exponent -1, it divides, which has another last bit.
//!
//! So before the link, the calls that rustc could not inline are [kept](Module::keep_calls). If there are calls such as `powf`, rustc's
//! remaining passes are replayed. What those fold is folded, and all other such calls are settled.

mod settings;

use std::collections::HashSet;
use std::ffi::{OsStr, OsString};
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use farside_pass::Module;
use rayon::prelude::*;

use self::settings::Lto;
pub use self::settings::Settings;
use super::unit::{Unit, in_parallel, pool};
use super::{Part, STOP_AFTER_IMPORTS, input, line, lld, member, passes};
use crate::toolchain;

/// An object that the line names, or one in a crate's archive.
struct Piece {
    /// The place on the line of the argument that is its file, or its archive.
    place: usize,
    archive: Option<PathBuf>,
    unit: Unit,
}

/// The place of an argument, and the file that is to stand there, if any.
type Change = (usize, Option<PathBuf>);

/// Replaces the `arguments` that name crates by settled copies in `work`.
pub fn settle(arguments: &mut Vec<OsString>, work: &Path) -> Result<()> {
    if !arguments.iter().filter_map(|it| it.to_str()).any(|path| path.ends_with(".rlib") || member::is_rusts(path)) {
        return Ok(());
    }
    let (pieces, others): (Vec<_>, Vec<_>) = (arguments.iter().enumerate().flat_map(pieces_in))
        .partition(|piece| member::is_rusts(&piece.unit.name) && member::is_bitcode(&piece.unit.contents));
    let level = passes::lto_level(arguments);
    let whole = Some(Settings::recorded(None, level)).filter(|last| matches!(last.lto, Lto::Thin | Lto::Fat));
    let settings_of =
        |group: &[Piece]| whole.clone().unwrap_or_else(|| Settings::recorded(group[0].archive.as_deref(), level));
    let groups: Vec<_> = pieces.chunk_by(|one, next| whole.is_some() || one.archive == next.archive).collect();
    let has_optimised_crate = groups.iter().any(|group| settings_of(group).level != "O0");
    let settle_group = |(index, group): (usize, &[Piece])| {
        let settings = settings_of(group);
        let is_open =
            |piece: &Piece| Module::parse(&piece.unit.contents).is_ok_and(|it| farside_pass::has_open_calls(&it));
        let (is_open, keeps_calls) = (group.par_iter().any(is_open), whole.is_none() && level != "O0");
        if !is_open && !keeps_calls {
            return Ok(Vec::new());
        }
        let folder = work.join(format!("crate-{index}"));
        fs::create_dir(&folder)?;
        let numbered = |(at, it): (usize, &Piece)| Unit { name: at.to_string(), contents: it.unit.contents.clone() };
        let units: Vec<_> = group.iter().enumerate().map(numbered).collect();
        let folded = match (is_open.then(|| settings.passes()).transpose()?.flatten(), settings.lto) {
            (None, _) => None,
            (Some(rest), Lto::Off) => passes::fold_as_lto(&units, |_| rest.clone())?,
            (Some(rest), Lto::Local | Lto::Thin) => passes::fold_as_lto(&imported(&units, &folder)?, |_| rest.clone())?,
            (Some(rest), Lto::Fat) => match passes::fold_as_lto(&[merged(group, &others)?], |_| rest.clone())? {
                Some(all) => return replace_all(group, &all[0], &folder),
                None => None,
            },
        };
        let units = folded.unwrap_or(units);
        replace_each(group, &units, keeps_calls.then_some(settings.lto), &folder)
    };
    let changes: Vec<Vec<Change>> =
        pool()?.install(|| groups.into_par_iter().enumerate().map(settle_group).collect::<Result<_>>())?;
    let mut changed: Vec<_> = arguments.drain(..).map(Some).collect();
    for (place, path) in changes.into_iter().flatten() {
        changed[place] = path.map(OsString::from);
    }
    arguments.extend(changed.into_iter().flatten());
    // The quick code generator gives each value a place on the stack.
    arguments.extend((level == "O0" && has_optimised_crate).then(|| "--lto-CGO2".into()));
    Ok(())
}

fn pieces_in((place, argument): (usize, &OsString)) -> Vec<Piece> {
    let path = argument.to_str().filter(|path| path.ends_with(".rlib") || path.ends_with(".o"));
    let words = Vec::from_iter(path.map(|path| line::Word::Input(path.into())));
    let piece = |part| match part {
        Part::Object { name, contents, archive, .. } => {
            Some(Piece { place, archive: archive.map(|_| argument.into()), unit: Unit { name, contents } })
        }
        _ => None,
    };
    input::collect(&words).parts.into_iter().filter_map(piece).collect()
}

/// Puts each of the `units` in the place of its piece. Calls are kept unless the given kind of LTO could inline them.
fn replace_each(group: &[Piece], units: &[Unit], inlining: Option<Lto>, folder: &Path) -> Result<Vec<Change>> {
    let names = |unit: &Unit| Ok((Vec::new(), HashSet::from_iter(Module::parse(&unit.contents)?.defined_names())));
    let defined: Vec<HashSet<String>> = in_parallel(units, names)?.1;
    let in_group: HashSet<_> = defined.iter().flatten().map(String::as_str).collect();
    let write = |unit: &Unit| {
        let (module, at) = (Module::parse(&unit.contents)?, unit.name.parse::<usize>()?);
        // rustc has declined to inline the unit's own functions. A link would, once it knew that one has no other caller.
        let is_out_of_reach = |name: &str| !in_group.contains(name) || defined[at].contains(name);
        if let Some(lto) = inlining {
            module.keep_calls(|name, is_local| lto == Lto::Off || !is_local && is_out_of_reach(name));
        }
        Ok((Vec::new(), write_settled(&module, &folder.join(format!("{at}.d")), &group[at].unit.name)?))
    };
    let written: Vec<_> = group.iter().zip(in_parallel(units, write)?.1).collect();
    let replace = |members: &[(&Piece, PathBuf)]| {
        let (Piece { place, archive, .. }, path) = &members[0];
        let Some(archive) = archive else { return Ok((*place, Some(path.clone()))) };
        let copy = path.with_file_name(archive.file_name().unwrap_or_default());
        edit_copy(archive, &copy, "r", members.iter().map(|(_, path)| path))?;
        Ok((*place, Some(copy)))
    };
    written.chunk_by(|(one, _), (next, _)| one.place == next.place).map(replace).collect()
}

/// Puts the one unit that holds `all` in the place of the last crate. The archives keep only their code in other languages, so that
/// no variable can be linked twice.
fn replace_all(group: &[Piece], all: &Unit, folder: &Path) -> Result<Vec<Change>> {
    let mut path = Some(write_settled(&Module::parse(&all.contents)?, &folder.join("all"), &group[0].unit.name)?);
    let replace = |members: &[Piece]| {
        let Piece { place, archive, .. } = &members[0];
        let Some(archive) = archive else { return Ok((*place, path.take())) };
        let copy = folder.join(archive.file_name().unwrap_or_default());
        edit_copy(archive, &copy, "d", members.iter().map(|piece| &piece.unit.name))?;
        Ok((*place, Some(copy)))
    };
    group.chunk_by(|one, next| one.place == next.place).map(replace).collect()
}

fn edit_copy(archive: &Path, copy: &Path, operation: &str, members: impl Iterator<Item: AsRef<OsStr>>) -> Result<()> {
    fs::write(copy, fs::read(archive)?)?;
    toolchain::capture(toolchain::llvm_tool("llvm-ar").arg(operation).arg(copy).args(members)).map(drop)
}

/// Returns the path of a file of this `name`, in a new folder.
fn write_settled(module: &Module, folder: &Path, name: &str) -> Result<PathBuf> {
    module.run_passes("elim-avail-extern")?;
    module.settle_arithmetic();
    fs::create_dir(folder)?;
    let (plain, path) = (folder.join("plain"), folder.join(name));
    fs::write(&plain, module.to_bitcode())?;
    passes::summarise(&plain, &path)?;
    fs::remove_file(plain)?;
    Ok(path)
}

/// The module with which rustc's fat LTO starts: all crates, with the standard library. Only what the `others` may use stays visible.
fn merged(pieces: &[Piece], others: &[Piece]) -> Result<Unit> {
    let (module, mut wanted) = (Module::parse(&pieces[0].unit.contents)?, HashSet::new());
    pieces[1..].iter().try_for_each(|piece| module.link(&piece.unit.contents))?;
    for Piece { unit: Unit { name, contents }, .. } in others {
        match member::rusts_embedded_bitcode(name, contents).filter(|_| !name.starts_with("compiler_builtins-")) {
            Some(bitcode) => module.link(bitcode)?,
            None => wanted.extend(member::wanted(contents)),
        }
    }
    module.internalise(|name| !is_for_other_languages(name) && !wanted.contains(name));
    module.run_passes("globaldce")?;
    Ok(Unit { name: "all".to_owned(), contents: module.to_bitcode() })
}

/// Other languages and the standard library may use these, even if they are hidden.
fn is_for_other_languages(symbol: &str) -> bool {
    symbol.contains("___rustc") || !["_ZN", "_R"].iter().any(|start| symbol.starts_with(start))
}

/// The `units`, each with what ThinLTO imports from the others.
fn imported(units: &[Unit], folder: &Path) -> Result<Vec<Unit>> {
    let write = |unit: &Unit| {
        fs::write(folder.join(&unit.name), &unit.contents)?;
        let shared = Module::parse(&unit.contents)?.symbol_names().into_iter().filter(|it| is_for_other_languages(it));
        let kept = shared.filter(|name| !name.is_empty()).map(|name| format!("--undefined={name}").into());
        Ok((Vec::new(), kept.chain([folder.join(&unit.name).into()]).collect::<Vec<OsString>>()))
    };
    let mut arguments = in_parallel(units, write)?.1.concat();
    arguments.extend(STOP_AFTER_IMPORTS.map(OsString::from));
    arguments.extend(["-shared".into(), "-o".into(), folder.join("all").into()]);
    toolchain::capture(&mut lld(&arguments, folder)?)?;
    let read = |unit: &Unit| {
        Ok(Unit { name: unit.name.clone(), contents: fs::read(folder.join(format!("{}.4.opt.bc", unit.name)))? })
    };
    units.iter().map(read).collect()
}
