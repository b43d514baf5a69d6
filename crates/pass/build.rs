//! Compiles the stand-ins for library functions to LLVM IR, which `src/library.rs` and `src/qsort.rs` embed.

use std::{env, path::Path, process::Command};

fn main() {
    let [rustc, folder] = ["RUSTC", "OUT_DIR"].map(|name| env::var_os(name).expect("cargo sets it"));
    for name in ["libstdcxx", "qsort"] {
        let source = format!("library/{name}.rs");
        println!("cargo::rerun-if-changed={source}");
        let mut command = Command::new(&rustc);
        command.args([&source, "--edition=2024", "--crate-type=lib", "--emit=llvm-ir", "-Copt-level=2"]);
        command.args(["-Ccodegen-units=1", "-Cno-vectorize-slp", "-o"]);
        command.arg(Path::new(&folder).join(format!("{name}.ll")));
        assert!(command.status().is_ok_and(|status| status.success()), "rustc could not compile {source}");
    }
}
