//! `farside-cc` and `farside-c++`: clang, with a few more flags.
//!
//! Objects are *fat*: ordinary machine code, with ThinLTO bitcode in a section beside it. So `ar`, `nm`, libtool and
//! other linkers see what they expect, and `farside tune` still finds loops that are scalar and rolled.

use std::env;
use std::ffi::{OsStr, OsString};
use std::io::{IsTerminal, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Result;

use crate::link::{
    FULL_LTO_FLAG, INTEL_FLAG, UNOPTIMISED_FLAG, USER_LLD_VARIABLE, USER_LTO_VARIABLE, coroutines, hide_bitcode,
    passes, response,
};
use crate::streams::{Streams, is_stream};
use crate::{seal, toolchain};

const THIN_LTO_FLAG: &str = "-flto=thin";

/// How clang names the place of an error in assembly.
const IN_ASSEMBLY: &[u8] = b"<inline asm>";

/// Runs clang.
pub fn main() -> Result<ExitCode> {
    let mut arguments = env::args_os();
    let name = arguments.next().unwrap_or_default();
    // CMake takes `farside-` for a toolchain's prefix, and looks for these under it.
    if let Some(tool) = ["llvm-ar", "llvm-ranlib"].into_iter().find(|tool| name.as_bytes().ends_with(tool.as_bytes())) {
        return Err(toolchain::become_tool(toolchain::llvm_tool(tool).args(arguments)));
    }
    let is_cxx = name.as_bytes().ends_with(b"++");
    let arguments: Vec<_> = arguments.collect();
    let (expanded, has_drained) = response::expand_and_tell(arguments.clone())?;
    let arguments = if has_drained { expanded.clone() } else { arguments };
    let has = |flag: &str| expanded.iter().any(|argument| argument == flag);

    let lto = users_lto(&expanded);
    let is_lto = lto.is_some();
    let (include_folder, linker) = (toolchain::include_folder()?, toolchain::home()?.join("farside-ld"));
    let compiler = if is_cxx { "clang++" } else { "clang" };
    let streams = Streams::spool(compiler, &arguments, &expanded)?;
    let clang = |first_flags: &[&str], bitcode_flags: &[&str]| {
        streams.rewind()?;
        let mut clang = toolchain::llvm_tool(compiler);
        if is_lto {
            clang.env(USER_LTO_VARIABLE, "1");
        }
        if expanded.iter().any(|argument| chooses_lld(argument.as_bytes())) {
            clang.env(USER_LLD_VARIABLE, "1");
        }
        clang.args(first_flags).args(clang_arguments(&arguments, bitcode_flags, &include_folder, &linker));
        anyhow::Ok(clang)
    };
    let is_intel =
        has(INTEL_FLAG) || expanded.iter().any(|argument| argument.as_bytes().ends_with(b"x86-asm-syntax=intel"));
    let can_repeat = streams.can_repeat;
    let compiles = has("-c") || has("--compile");
    let cannot_seal = compiles && objects(&expanded).iter().any(is_stream);
    let embeds = [
        "-fembed-bitcode",
        "-fembed-bitcode-marker",
        "-fembed-bitcode=all",
        "-fembed-bitcode=bitcode",
        "-fembed-bitcode=marker",
    ];
    // Bitcode does not record these, so it would come out otherwise.
    let is_unrecorded =
        expanded.iter().filter_map(|argument| argument.to_str()).any(|argument| {
            ["-femulated-tls", "-fenable-matrix"].contains(&argument)
                || argument.starts_with("-Wa,") && argument.contains("-defsym")
        }) || expanded.windows(2).any(|pair| pair[0] == "-Xassembler" && pair[1].to_string_lossy().contains("-defsym"));
    // Assembly text is made to be read or edited, and bitcode in it would outlive the edits. And clang embeds bitcode only once.
    if is_unrecorded
        || expanded.iter().filter_map(|argument| argument.to_str()).any(forbids_fat_objects)
        || embeds.into_iter().any(has)
        || has("-S")
        || has("--assemble")
        || cannot_seal
        || (is_intel && !can_repeat)
    {
        return Err(toolchain::become_tool(&mut clang(&[], &[])?));
    }
    let full = lto.filter(|&flag| flag == FULL_LTO_FLAG);
    let open_seal = [seal::OPEN, seal::RELEASE].concat();
    let own_flags = Vec::from_iter([Some(&*open_seal), is_intel.then_some(INTEL_FLAG), full].into_iter().flatten());
    let line = [own_flags, passes::flags_to_record(&expanded)].concat().join(" ");
    let is_recorded = has("-frecord-command-line") || has("-frecord-gcc-switches");
    let line = if is_recorded { format!("{} {line}", expanded.join(" ".as_ref()).display()) } else { line };
    let record = ["-Xclang", "-record-command-line", "-Xclang", &line];
    // Without LTO that flag means nothing, but with ours it would take the tables of classes out of the machine code.
    // And a split unit is two modules, which a second link cannot read. Only CFI cannot do without.
    let splits = has("-fsplit-lto-unit") || has("-fwhole-program-vtables");
    let has_cfi =
        expanded.iter().filter_map(|it| it.to_str()).any(|it| it.starts_with("-fsanitize=") && it.contains("cfi"));
    let unsplit = (splits && full.is_none() && !has_cfi).then_some("-fno-split-lto-unit");
    let has_colours = std::io::stderr().is_terminal() && env::var_os("TERM").is_some_and(|name| name != "dumb");
    let colours = (has_colours && env::var_os("NO_COLOR").is_none()).then_some("-fcolor-diagnostics");
    let fat_flags = [&[lto.unwrap_or(THIN_LTO_FLAG), "-ffat-lto-objects"][..], &record, unsplit.as_slice()].concat();
    // A fat object may round otherwise than the stock build. So it is tried only if there is a second chance, or nothing to fear.
    let mut output = None;
    if can_repeat || is_lto || !passes::optimises(&passes::flags_to_record(&expanded)) {
        let fat = toolchain::run_in_our_place(&mut clang(colours.as_slice(), &fat_flags)?)?;
        // For bitcode, LLVM reads the assembly outside functions as AT&T's, and without the include path. A file for which that fails
        // gets only machine code.
        if can_repeat && !fat.status.success() && memchr::memmem::find(&fat.stderr, IN_ASSEMBLY).is_some() {
            return Err(toolchain::become_tool(&mut clang(&[], &[])?));
        }
        let is_meant = |object: &PathBuf| {
            object.is_file() && std::fs::read(object).is_ok_and(|it| coroutines::may_round_otherwise(&it))
        };
        let rounds_otherwise = || match compiles {
            true => objects(&expanded).iter().any(is_meant),
            false => memchr::memmem::find(&fat.stderr, coroutines::WARNING.as_bytes()).is_some(),
        };
        let must_repeat = can_repeat && !is_lto && fat.status.success() && rounds_otherwise();
        output = (!must_repeat).then_some(fat);
    }
    let output = match output {
        Some(output) => output,
        None if expanded.iter().any(|argument| instruments(&argument.to_string_lossy())) => {
            return Err(toolchain::become_tool(&mut clang(&[], &[])?));
        }
        None => {
            let line = format!("{line} {UNOPTIMISED_FLAG}");
            let flags = [coroutines::EMBED_FLAGS, &record[..3], &[&line]].concat();
            toolchain::run_in_our_place(&mut clang(colours.as_slice(), &flags)?)?
        }
    };
    std::io::stderr().write_all(&output.stderr)?;
    if output.status.success() && compiles {
        for object in objects(&expanded) {
            if seal::close(&object, seal::IN_OBJECT)? && !is_lto {
                hide_bitcode(&object)?;
            }
        }
    }
    Ok(toolchain::exit_code(output.status))
}

/// The kind of LTO that the user has asked for, as a flag.
fn users_lto(arguments: &[OsString]) -> Option<&'static str> {
    let kind = |argument: &OsString| match argument.to_str()? {
        "-fno-lto" => Some(None),
        THIN_LTO_FLAG => Some(Some(THIN_LTO_FLAG)),
        flag => (flag == "-flto" || flag.starts_with("-flto=")).then_some(Some(FULL_LTO_FLAG)),
    };
    arguments.iter().rev().find_map(kind)?
}

/// Whether a flag asks for another kind of output, or makes clang warn or crash over a fat object. No job can have those sanitizers.
fn forbids_fat_objects(flag: &str) -> bool {
    let mut sanitizers = flag.strip_prefix("-fsanitize=").unwrap_or_default().split(',');
    ["-emit-llvm", "-fvirtual-function-elimination"].contains(&flag)
        || sanitizers.any(|name| ["address", "hwaddress", "memory", "thread"].contains(&name))
}

/// Whether a flag adds passes that a second link could not repeat.
fn instruments(flag: &str) -> bool {
    let starts =
        ["-fprofile", "-fcs-profile", "-fmemory-profile", "-fsanitize", "-ftest-coverage", "-coverage", "--coverage"];
    starts.iter().any(|start| flag.starts_with(start))
}

fn chooses_lld(argument: &[u8]) -> bool {
    let linker = argument.strip_prefix(b"-fuse-ld=").or(argument.strip_prefix(b"--ld-path="));
    linker.is_some_and(|linker| memchr::memmem::find(linker, b"lld").is_some())
}

/// The files that a compilation may have written: those that are named as its output, or else are named after an input.
fn objects(arguments: &[OsString]) -> Vec<PathBuf> {
    let apart = arguments.windows(2).filter(|pair| pair[0] == "-o" || pair[0] == "--output").map(|pair| &*pair[1]);
    let joined = arguments.iter().map(|argument| argument.as_bytes());
    let joined = joined.filter_map(|bytes| bytes.strip_prefix(b"--output=").or(bytes.strip_prefix(b"-o")));
    let named: Vec<_> = apart.chain(joined.map(OsStr::from_bytes)).map(PathBuf::from).collect();
    let inputs = arguments.iter().map(Path::new).filter(|path| path.is_file() || path.as_os_str() == "-");
    let default = inputs.filter_map(|path| Some(Path::new(path.file_name()?).with_extension("o")));
    if named.is_empty() { default.collect() } else { named }
}

/// The last of two rival flags wins, so defaults go before the user's flags and requirements after them.
fn clang_arguments(users: &[OsString], bitcode_flags: &[&str], include_folder: &Path, linker: &Path) -> Vec<OsString> {
    let mut linker_flag = OsString::from("--ld-path=");
    linker_flag.push(linker);
    let defaults = ["-gline-tables-only".into(), "-isystem".into(), include_folder.into()];
    let requirements: Vec<_> =
        bitcode_flags.iter().map(OsString::from).chain(["-fuse-ld=lld".into(), linker_flag]).collect();

    let (flags, files) = users.split_at(users.iter().position(|argument| argument == "--").unwrap_or(users.len()));
    [&unwarned(&defaults), flags, &unwarned(&requirements), files].concat()
}

/// Our flags are passed whether or not this run compiles or links, and must not trip `-Werror`.
fn unwarned(flags: &[OsString]) -> Vec<OsString> {
    [&["--start-no-unused-arguments".into()], flags, &["--end-no-unused-arguments".into()]].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_user_overrides_debug_information_but_not_lto() {
        let users = ["-g", "-flto=full", "--", "-odd.c"].map(OsString::from);
        let all = clang_arguments(&users, &[THIN_LTO_FLAG], Path::new("/include"), Path::new("/ld"));
        let at = |flag: &str| all.iter().position(|argument| argument == flag).unwrap();
        assert!(at("-gline-tables-only") < at("-g"));
        assert!(at("-flto=full") < at("-flto=thin"));
        assert!(at("--ld-path=/ld") < at("--"));
    }
}
