//! Compiles the stand-ins for library functions to LLVM IR, which `src/library.rs` embeds.

use std::{env, path::Path, process::Command};

const SOURCE: &str = "library/libstdcxx.rs";

fn main() {
    println!("cargo::rerun-if-changed={SOURCE}");
    let [rustc, folder] = ["RUSTC", "OUT_DIR"].map(|name| env::var_os(name).expect("cargo sets it"));
    let mut command = Command::new(rustc);
    command.args([
        SOURCE,
        "--edition=2024",
        "--crate-type=lib",
        "--emit=llvm-ir",
        "-Copt-level=2",
        "-Ccodegen-units=1",
    ]);
    command.args(["-Cno-vectorize-slp", "-o"]).arg(Path::new(&folder).join("libstdcxx.ll"));
    assert!(command.status().is_ok_and(|status| status.success()), "rustc could not compile {SOURCE}");
}
