//! `farside-ld`: lld, with the runtime and a [`Bundle`] added to each executable.

mod bundle;
mod input;
mod line;
mod relink;
mod response;

use std::env;
use std::ffi::OsString;
use std::path::Path;
use std::process::{Command, ExitCode};

use anyhow::{Context, Result};

pub use bundle::{Bundle, Part};
use line::Product;
pub use relink::{Relink, Unit};

use crate::{section, toolchain};

/// Set by the compiler wrapper if the user asked for LTO. Otherwise the untuned program is linked from the machine code
/// in its objects, and so is exactly what the stock compiler would have made.
pub(crate) const USER_LTO_VARIABLE: &str = "FARSIDE_USER_LTO";

/// Links, and returns lld's status.
pub fn main() -> Result<ExitCode> {
    let users = response::expand(env::args_os().skip(1))?;
    let words = line::parse(&users);
    let work = tempfile::tempdir().context("cannot make a temporary folder")?;

    let mut arguments = Vec::new();
    match line::product(&words) {
        Product::Executable => {
            let carrier = work.path().join("bundle.o");
            let bundle = input::collect(&words).to_bytes()?;
            std::fs::write(&carrier, section::object_with(&[(Bundle::SECTION, &bundle)])?)?;
            arguments.extend(runtime_arguments()?);
            arguments.extend(users);
            arguments.push(carrier.into());
        }
        // A library needs the runtime only for `farside_sync`. Its heap is the executable's concern.
        Product::SharedLibrary => {
            arguments.extend(users);
            arguments.extend(runtime_library("--as-needed", &toolchain::runtime_folder()?));
        }
        Product::Other => arguments = users,
    }
    if env::var_os(USER_LTO_VARIABLE).is_none() {
        arguments.retain(|argument| argument != "--fat-lto-objects");
    }
    Ok(toolchain::exit_code(toolchain::run(&mut lld(&arguments, work.path())?)?))
}

/// What links the runtime into an executable. It goes first, so that its `malloc` is the one that the loader finds.
fn runtime_arguments() -> Result<Vec<OsString>> {
    let folder = toolchain::runtime_folder()?;
    Ok([&runtime_library("--no-as-needed", &folder)[..], &["-rpath".into(), folder.into()]].concat())
}

fn runtime_library(need: &str, folder: &Path) -> [OsString; 5] {
    [
        "--push-state".into(),
        "-Bdynamic".into(),
        need.into(),
        folder.join(toolchain::RUNTIME).into(),
        "--pop-state".into(),
    ]
}

/// lld, with its arguments in a file in `work`: there may be more than a command line holds.
fn lld(arguments: &[OsString], work: &Path) -> Result<Command> {
    let mut lld = toolchain::llvm_tool("ld.lld");
    lld.arg(response::write(&work.join("link.rsp"), arguments)?);
    Ok(lld)
}
