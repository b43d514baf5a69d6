//! `cargo farside`: cargo, with rustc asked for ThinLTO bitcode and `farside-cc` as the linker.
//!
//! The flags are added by wrapping rustc, not through `RUSTFLAGS`, which would hide those in the user's configuration.
//! Naming the target keeps the output in a folder of its own, and tells the program's crates from build scripts and
//! procedural macros, which are built as they always are.

use std::env;
use std::ffi::{OsStr, OsString};
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, ExitCode, Stdio};

use anyhow::{Context, Result, bail, ensure};
use farside_abi::LLVM_MAJOR;

use crate::link::crates::Settings;
use crate::toolchain;

const TARGET: &str = "x86_64-unknown-linux-gnu";

/// Set while cargo runs under us. It holds the user's own rustc wrapper, or nothing.
const INNER_WRAPPER_VARIABLE: &str = "FARSIDE_INNER_RUSTC_WRAPPER";

const USAGE: &str = "\
Builds Rust programs for far memory.

Usage: cargo farside SUBCOMMAND [ARGUMENTS]
       cargo farside exec -- COMMAND [ARGUMENTS]

Any of cargo's subcommands will do: build, run, test, install --path . and so on.
`exec` is for a tool that calls cargo itself, such as maturin or pip.
Executables are left in target/x86_64-unknown-linux-gnu/PROFILE.";

/// Becomes cargo, or rustc when cargo calls back.
pub fn main() -> Result<ExitCode> {
    let arguments: Vec<_> = env::args_os().skip(1).collect();
    let mut command = match (arguments.split_first(), env::var_os(INNER_WRAPPER_VARIABLE)) {
        (Some((first, rest)), _) if first == "farside" => match rest.first().and_then(|first| first.to_str()) {
            None | Some("-h" | "--help") => {
                println!("{USAGE}");
                return Ok(ExitCode::SUCCESS);
            }
            Some("build" | "b") if !rest.iter().any(chooses_cargos_output) => return build(&mut cargo(rest)?),
            Some("exec") => match rest[1..].strip_prefix(&["--".into()]).unwrap_or(&rest[1..]).split_first() {
                Some((program, arguments)) => set_up_for_cargo(program, arguments)?,
                None => bail!("name a command, as in `cargo farside exec -- maturin build --release`"),
            },
            Some(_) => cargo(rest)?,
        },
        (Some((program, rest)), Some(wrapper)) => rustc(&wrapper, program, rest)?,
        _ => bail!("run this program as `cargo farside SUBCOMMAND`"),
    };
    Err(toolchain::become_tool(&mut command))
}

fn chooses_cargos_output(argument: &OsString) -> bool {
    let argument = argument.to_string_lossy();
    argument.starts_with("--message-format") || ["-q", "--quiet", "-h", "--help"].contains(&&*argument)
}

/// Builds, and says where the executables are, for that is not where a cargo user would look.
fn build(cargo: &mut Command) -> Result<ExitCode> {
    cargo.arg("--message-format=json-render-diagnostics").stdout(Stdio::piped());
    let mut child = cargo.spawn().context("cannot start cargo")?;
    let mut executables = Vec::new();
    for line in BufReader::new(child.stdout.take().context("cargo has no output")?).split(b'\n') {
        let line = line?;
        match serde_json::from_slice::<serde_json::Value>(&line) {
            Ok(message) => executables.extend(message["executable"].as_str().map(str::to_owned)),
            // A procedural macro may print.
            Err(_) => println!("{}", String::from_utf8_lossy(&line)),
        }
    }
    let status = child.wait()?;
    for executable in executables {
        eprintln!("{:>12} {executable}", "Executable");
    }
    Ok(toolchain::exit_code(status))
}

fn cargo(arguments: &[OsString]) -> Result<Command> {
    set_up_for_cargo(&env::var_os("CARGO").unwrap_or("cargo".into()), arguments)
}

/// A command whose environment has cargo build for far memory, whether the command is cargo or only calls it.
fn set_up_for_cargo(program: &OsStr, arguments: &[OsString]) -> Result<Command> {
    check_rustc()?;
    let home = toolchain::home()?;
    let target = TARGET.replace('-', "_");
    // A configuration that cannot be read is for cargo to report.
    let configured = || Some(cargo_config2::Config::load().ok()?.build.rustc_wrapper?.into());
    let users_wrapper = env::var_os(INNER_WRAPPER_VARIABLE).or(env::var_os("RUSTC_WRAPPER")).or_else(configured);

    let mut cargo = Command::new(program);
    cargo.args(arguments);
    cargo.env("CARGO_BUILD_TARGET", TARGET);
    // Cargo's fingerprints ignore the wrapper but cover the linker, so stock artefacts are never taken for ours.
    cargo.env(format!("CARGO_TARGET_{}_LINKER", target.to_uppercase()), home.join("farside-cc"));
    cargo.env("RUSTC_WRAPPER", env::current_exe()?);
    cargo.env(INNER_WRAPPER_VARIABLE, users_wrapper.unwrap_or_default());
    for (variable, compiler) in [("CC", "farside-cc"), ("CXX", "farside-c++")] {
        let for_target = format!("{variable}_{target}");
        if env::var_os(variable).or(env::var_os(&for_target)).is_none() {
            cargo.env(for_target, home.join(compiler));
        }
    }
    Ok(cargo)
}

fn check_rustc() -> Result<()> {
    let version = toolchain::capture(Command::new(env::var_os("RUSTC").unwrap_or("rustc".into())).arg("-vV"))?;
    let llvm = version.lines().find_map(|line| line.strip_prefix("LLVM version: "));
    if let Some(major) = llvm.and_then(|llvm| llvm.split('.').next()?.parse::<u32>().ok()) {
        ensure!(
            major <= LLVM_MAJOR,
            "this rustc writes bitcode of LLVM {major}, and Farside reads up to {LLVM_MAJOR}; \
             use `cargo +{} farside`",
            env!("CARGO_PKG_RUST_VERSION")
        );
    }
    Ok(())
}

fn rustc(users_wrapper: &OsStr, program: &OsStr, arguments: &[OsString]) -> Result<Command> {
    let mut command = Command::new(if users_wrapper.is_empty() { program } else { users_wrapper });
    command.args((!users_wrapper.is_empty()).then_some(program)).args(rustc_arguments(arguments));
    let option = |name: &str| {
        let options = (0..arguments.len()).rev().map(|at| codegen_option(&arguments[at..]).0);
        options.map(|it| it.split_once('=').unwrap_or((it, ""))).find_map(|(key, value)| (key == name).then_some(value))
    };
    let value = |name: &str| arguments.windows(2).find(|pair| pair[0] == name).map(|pair| &pair[1]);
    if value("--target").is_some_and(|target| target == TARGET) {
        let library = value("--out-dir").zip(value("--crate-name")).map(|(folder, name)| {
            Path::new(folder).join(format!(
                "lib{}{}.rlib",
                name.display(),
                option("extra-filename").unwrap_or_default()
            ))
        });
        Settings::new(option).record(&mut command, library.as_deref())?;
    }
    Ok(command)
}

fn rustc_arguments(cargos: &[OsString]) -> Vec<OsString> {
    let is_for_target = cargos.windows(2).any(|pair| pair[0] == "--target" && pair[1] == TARGET);
    let mut kept = Vec::new();
    let mut has_lines = false;
    let mut rest = cargos;
    while !rest.is_empty() {
        let (option, length) = codegen_option(rest);
        let (name, value) = option.split_once('=').unwrap_or((option, ""));
        let is_dropped = match name {
            // One that the user's flags name would win over ours.
            "linker" => is_for_target != value.ends_with("/farside-cc"),
            // rustc's own LTO would hand over loops that are already vectorised; the linker does it instead.
            "lto" | "linker-plugin-lto" | "embed-bitcode" => is_for_target,
            // Cargo asks for this in every release build, and `farside run` needs the line tables.
            "strip" => is_for_target && value == "debuginfo",
            _ => false,
        };
        if name == "debuginfo" {
            has_lines = !matches!(value, "0" | "none");
        }
        if !is_dropped {
            kept.extend_from_slice(&rest[..length]);
        }
        rest = &rest[length..];
    }
    if is_for_target {
        kept.push("-Clinker-plugin-lto".into());
        kept.extend((!has_lines).then(|| "-Cdebuginfo=line-tables-only".into()));
    }
    kept
}

/// The `-C` option that `arguments` start with, or an empty one; and how many of them it takes up.
fn codegen_option(arguments: &[OsString]) -> (&str, usize) {
    let text = |index: usize| arguments.get(index).and_then(|argument| argument.to_str());
    match (text(0), text(1)) {
        (Some("-C" | "--codegen"), Some(option)) => (option, 2),
        (Some("-O"), _) => ("opt-level=3", 1),
        (Some("-g"), _) => ("debuginfo=2", 1),
        (first, _) => (first.and_then(|first| first.strip_prefix("-C")).unwrap_or_default(), 1),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rewritten(line: &str) -> String {
        let arguments: Vec<_> = line.split(' ').map(OsString::from).collect();
        rustc_arguments(&arguments).join(OsStr::new(" ")).into_string().unwrap()
    }

    #[test]
    fn the_programs_crates_become_thin_bitcode_with_lines() {
        assert_eq!(
            rewritten(&format!("a.rs -C lto=fat -Clto --target {TARGET} -C target-cpu=native")),
            format!("a.rs --target {TARGET} -C target-cpu=native -Clinker-plugin-lto -Cdebuginfo=line-tables-only")
        );
    }

    #[test]
    fn line_tables_are_stripped_only_with_the_symbols() {
        assert!(!rewritten(&format!("--target {TARGET} -C strip=debuginfo")).contains("strip"));
        assert!(rewritten(&format!("--target {TARGET} -C strip=symbols")).contains("strip"));
    }

    #[test]
    fn full_debug_information_is_pinned() {
        assert!(!rewritten(&format!("--target {TARGET} -C debuginfo=2")).contains("line-tables-only"));
    }

    #[test]
    fn build_scripts_are_built_as_usual() {
        assert_eq!(rewritten("build.rs -C linker=/bin/farside-cc -C lto=off"), "build.rs -C lto=off");
    }

    #[test]
    fn only_our_linker_links_the_targets_crates() {
        let line = rewritten(&format!("a.rs --target {TARGET} -C linker=/bin/farside-cc -C linker=clang"));
        assert!(line.contains("-C linker=/bin/farside-cc") && !line.contains("clang"), "{line}");
        assert_eq!(rewritten("build.rs -C linker=clang"), "build.rs -C linker=clang");
    }
}
