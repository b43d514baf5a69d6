//! Keeps the arithmetic of Rust's crates to that of the stock build.
//!
//! Once LLVM knows that `powf` has the exponent -1, it divides, and that has another last bit. rustc inlines only within each crate, while
//! our link inlines between them, and tuning still more. So before the link, rustc's own ThinLTO is replayed on each crate that has such
//! calls. What that folds is folded, and all other calls are settled.

use std::ffi::OsString;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use farside_pass::Module;
use rayon::prelude::*;

use super::unit::{Unit, in_parallel};
use super::{Part, STOP_AFTER_IMPORTS, input, line, lld, member, passes};
use crate::toolchain;

/// Set by `cargo farside` to the value of the `-Clto` that it has withheld from rustc.
pub const LTO_VARIABLE: &str = "FARSIDE_RUST_LTO";

/// One of rustc's units of code generation.
struct Piece {
    /// The place on the line of the argument that is its file, or its archive.
    place: usize,
    unit: Unit,
}

/// Replaces each of the `arguments` that names a crate with such calls by a settled copy in `work`.
pub fn settle(arguments: &mut [OsString], work: &Path) -> Result<()> {
    let pieces: Vec<_> =
        arguments.iter().enumerate().flat_map(|(place, argument)| pieces_in(place, argument)).collect();
    let (lto, level, given) = (std::env::var(LTO_VARIABLE).ok(), passes::lto_level(arguments), arguments.to_vec());
    let is_archive = |piece: &Piece| Path::new(&given[piece.place]).extension().is_some_and(|ending| ending == "rlib");
    let are_inlined_together = |one: &Piece, next: &Piece| match lto.as_deref() {
        None => one.place == next.place || !is_archive(one) && !is_archive(next),
        Some("off" | "no" | "n" | "false") => false,
        Some(_) => true,
    };
    for (index, group) in pieces.chunk_by(are_inlined_together).enumerate() {
        let is_open =
            |piece: &Piece| Module::parse(&piece.unit.contents).is_ok_and(|it| farside_pass::has_open_calls(&it));
        if !group.par_iter().any(is_open) {
            continue;
        }
        let folder = work.join(format!("crate-{index}"));
        fs::create_dir(&folder)?;
        for (piece, path) in group.iter().zip(settled(group, level, &folder)?) {
            let argument = &mut arguments[piece.place];
            if is_archive(piece) {
                let copy = folder.join(Path::new(argument).file_name().unwrap_or_default());
                if !copy.exists() {
                    fs::write(&copy, fs::read(&argument)?)?;
                }
                toolchain::capture(toolchain::llvm_tool("llvm-ar").arg("r").arg(&copy).arg(path))?;
                *argument = copy.into();
            } else {
                *argument = path.into();
            }
        }
    }
    Ok(())
}

fn pieces_in(place: usize, argument: &OsString) -> Vec<Piece> {
    let path = argument.to_str().filter(|path| path.ends_with(".rlib") || member::is_rusts(path));
    let words = Vec::from_iter(path.map(|path| line::Word::Input(path.into())));
    let piece = |part| match part {
        Part::Object { name, contents, .. } if member::is_rusts(&name) && member::is_bitcode(&contents) => {
            Some(Piece { place, unit: Unit { name, contents } })
        }
        _ => None,
    };
    input::collect(&words).parts.into_iter().filter_map(piece).collect()
}

/// A new file for each piece, by its old name.
fn settled(group: &[Piece], level: &str, folder: &Path) -> Result<Vec<PathBuf>> {
    let numbered = |(at, piece): (usize, &Piece)| Unit { name: at.to_string(), contents: piece.unit.contents.clone() };
    let units: Vec<_> = group.iter().enumerate().map(numbered).collect();
    let folded = if level == "O0" {
        None
    } else {
        passes::fold_as_lto(&imported(&units, folder)?, |_| format!("thinlto<{level}>"))?
    };
    let settle = |unit: &Unit| {
        let module = Module::parse(&unit.contents)?;
        module.run_passes("elim-avail-extern")?;
        module.settle_arithmetic();
        let (home, plain) = (folder.join(format!("{}.d", unit.name)), folder.join(&unit.name));
        let path = home.join(&group[unit.name.parse::<usize>()?].unit.name);
        fs::create_dir(home)?;
        fs::write(&plain, module.to_bitcode())?;
        passes::summarise(&plain, &path)?;
        Ok((Vec::new(), path))
    };
    Ok(in_parallel(&folded.unwrap_or(units), settle)?.1)
}

/// The `units`, each with what ThinLTO imports from the others.
fn imported(units: &[Unit], folder: &Path) -> Result<Vec<Unit>> {
    let write = |unit: &Unit| {
        fs::write(folder.join(&unit.name), &unit.contents)?;
        // Other crates and other languages may use these, even if they are hidden.
        let is_shared =
            |name: &String| name.contains("___rustc") || !["_ZN", "_R"].iter().any(|it| name.starts_with(it));
        let shared = Module::parse(&unit.contents)?.symbol_names().into_iter().filter(is_shared);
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
