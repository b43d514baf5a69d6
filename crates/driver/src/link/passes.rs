//! The passes that clang ran on a file after it had saved the bitcode.
//!
//! Bitcode does not say which they were. So `farside-cc` records the flags that choose them, and clang is asked again.

use std::collections::{HashMap, HashSet};
use std::ffi::OsString;
use std::path::Path;
use std::sync::Mutex;

use anyhow::{Context, Result};
use farside_pass::Module;
use farside_plan::FunctionId;

use super::unit::{Unit, in_parallel};
use crate::toolchain;

/// Recorded in place of flags that steer LLVM in ways which a list of passes does not show.
pub const UNREPEATABLE_FLAG: &str = "-mllvm";

/// Recorded if clang's code generator may fuse any product with a sum. It then ignores pragmas, and the bitcode does not show it.
const FUSING_FLAG: &str = "-ffp-contract=fast";

/// What the names of the flags contain that switch passes on and off.
const SWITCHES: &[&str] = &["vectorize", "unroll", "loop-", "-matrix"];
/// How the flags start that cannot be repeated.
const STEER: &[&str] = &["-mllvm", "-fpass-plugin", "-fprofile-sample-use", "-fauto-profile", "--config"];

/// Those of a compilation's `arguments` that are to be recorded.
pub fn flags_to_record(arguments: &[OsString]) -> Vec<&str> {
    let (mut flags, mut before) = (vec!["-O0"], "");
    for flag in arguments.iter().map(|argument| argument.to_str().unwrap_or_default()) {
        let is_switch = SWITCHES.iter().any(|word| flag.contains(word)) && !flag.contains(['/', ' ', '=']);
        let is_level = is_level(flag);
        if STEER.iter().any(|start| flag.starts_with(start)) || before == "-Xclang" && (is_switch || is_level) {
            flags.push(UNREPEATABLE_FLAG);
        } else if (is_level || is_switch && flag.starts_with("-f")) && !before.starts_with("-X") {
            flags.push(flag);
        }
        before = flag;
    }
    flags.extend(fuses(arguments).then_some(FUSING_FLAG));
    flags
}

/// Whether the `arguments` may amount to the [`FUSING_FLAG`].
fn fuses(arguments: &[OsString]) -> bool {
    let (mut fuses, mut by_name) = (false, false);
    for flag in arguments.iter().filter_map(|argument| argument.to_str()) {
        match flag {
            "-Ofast" | "-ffast-math" | "-funsafe-math-optimizations" | "-ffp-model=fast" | "-ffp-model=aggressive" => {
                fuses = true
            }
            "-fno-fast-math" => fuses = by_name,
            _ if flag.starts_with("-ffp-contract=") => [fuses, by_name] = [flag == FUSING_FLAG; 2],
            _ => {}
        }
    }
    fuses
}

/// Whether clang's code generator was free to choose some of a module's results, under the recorded `flags`.
pub fn may_have_fused(module: &Module, flags: &[String]) -> bool {
    flags.iter().any(|flag| flag == FUSING_FLAG) && module.adds_floats()
}

/// Whether clang optimises under the recorded `flags`. Bitcode that has no record of them counts as optimised.
pub fn optimises(flags: &[impl AsRef<str>]) -> bool {
    level(flags).is_none_or(|level| level != "-O0" && level != "--optimize=0")
}

/// The one of the recorded `flags` that sets the level of optimisation.
pub fn level(flags: &[impl AsRef<str>]) -> Option<&str> {
    flags.iter().map(AsRef::as_ref).rfind(|flag| is_level(flag))
}

fn is_level(flag: &str) -> bool {
    flag.starts_with("-O") || flag.starts_with("--optimize")
}

/// The lists of passes that clang has given so far, by their flags.
#[derive(Default)]
pub struct Passes(Mutex<HashMap<Vec<String>, String>>);

impl Passes {
    /// Puts into the file `bitcode` whatever arithmetic the compiler did after saving it, under the recorded `flags`.
    pub fn restore_folded_calls(&self, bitcode: &Path, flags: &[String]) -> Result<()> {
        let contents = std::fs::read(bitcode)?;
        if !farside_pass::has_open_calls(&Module::parse(&contents)?) {
            return Ok(());
        }
        let Some(folded) = farside_pass::with_folded_calls(&contents, &self.under(flags)?)? else { return Ok(()) };
        let plain = bitcode.with_added_extension("folded");
        std::fs::write(&plain, folded)?;
        summarise(&plain, bitcode)
    }

    /// The passes that follow the last inlining, under the recorded `flags`.
    pub fn under(&self, flags: &[String]) -> Result<String> {
        let mut known = self.0.lock().expect("nothing panics");
        if !known.contains_key(flags) {
            let mut clang = toolchain::llvm_tool("clang");
            // Bitcode that is not `farside-cc`'s has no record of its level.
            clang.arg("-O2").args(flags.iter().filter(|&flag| flag != UNREPEATABLE_FLAG)).args([
                "-flto=thin",
                "-ffat-lto-objects",
                "-mllvm",
                "-print-pipeline-passes",
            ]);
            let all = toolchain::capture(clang.args(["-c", "-xc", "/dev/null", "-o", "-"]))?;
            // The passes on either side of these compute nothing.
            let later = all.rsplit_once("lowertypetests,").and_then(|(_, rest)| rest.split_once(",alloc-token"));
            let later = later.context("cannot tell which passes clang runs")?.0;
            // The earlier passes leave these analyses behind.
            known.insert(flags.to_vec(), format!("require<globals-aa>,require<profile-summary>,{later}"));
        }
        Ok(known[flags].clone())
    }
}

/// The level at which a link's LTO optimises.
pub fn lto_level(line: &[OsString]) -> &'static str {
    let level = |word: &OsString| {
        let word = word.to_str()?.trim_start_matches('-');
        let level = word.strip_prefix("plugin-opt=").or(word.strip_prefix("lto-"))?;
        ["O0", "O1", "O2", "O3"].into_iter().find(|&known| known == level)
    };
    line.iter().rev().find_map(level).unwrap_or("O2")
}

/// The `units`, with whatever arithmetic the `pipeline` of each does; or none, if that is none that matters. One that holds a function in
/// which anything is folded, even an imported one, is optimised by its pipeline.
pub fn fold_as_lto(units: &[Unit], pipeline: impl Fn(&Unit) -> String + Sync) -> Result<Option<Vec<Unit>>> {
    replay_lto(units, pipeline, &HashSet::new())
}

/// The same, but the units that are `named` are optimised in any case.
pub fn replay_lto(
    units: &[Unit],
    pipeline: impl Fn(&Unit) -> String + Sync,
    named: &HashSet<String>,
) -> Result<Option<Vec<Unit>>> {
    let find = |unit: &Unit| Ok((Vec::new(), farside_pass::folded_by_link(&unit.contents, &pipeline(unit))?));
    let folded: HashSet<_> = in_parallel(units, find)?.1.iter().flatten().map(|name| FunctionId::new(name)).collect();
    let choose = |unit: &Unit| {
        let module = Module::parse(&unit.contents)?;
        if named.contains(&unit.name) || !module.function_ids().is_disjoint(&folded) {
            module.optimise_by(&pipeline(unit))?;
        }
        Ok((module.to_bitcode(), ()))
    };
    (!folded.is_empty() || !named.is_empty()).then(|| Ok(in_parallel(units, choose)?.0)).transpose()
}

/// Runs all of clang's passes on the file `bitcode`, under the recorded `flags`.
pub fn run_all(bitcode: &Path, flags: &[String]) -> Result<()> {
    let (plain, mut clang) = (bitcode.with_added_extension("folded"), toolchain::llvm_tool("clang"));
    toolchain::capture(clang.args(flags).args(["-c", "-emit-llvm", "-xir"]).arg(bitcode).arg("-o").arg(&plain))?;
    summarise(&plain, bitcode)
}

/// Only clang can add the summary that ThinLTO needs.
pub fn summarise(plain: &Path, to: &Path) -> Result<()> {
    let mut clang = toolchain::llvm_tool("clang");
    toolchain::capture(clang.args(["-c", "-flto=thin", "-O0", "-xir"]).arg(plain).arg("-o").arg(to)).map(drop)
}
