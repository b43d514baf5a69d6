//! Compiles the fast paths that the pass inlines, so that this crate's tests run the code that ships.

use std::path::PathBuf;
use std::process::Command;

use farside_abi::LLVM_MAJOR;

fn main() {
    let folder = PathBuf::from(std::env::var_os("OUT_DIR").expect("cargo names a folder"));
    let (source, object) = (folder.join("fast_paths.ll"), folder.join("fast_paths.o"));
    // The tests call them from another object, so none may be dropped as unused.
    let text = farside_fast_paths::text().replace("define linkonce_odr ", "define ");
    std::fs::write(&source, text).expect("cargo's folder is writable");
    let compile = |clang| {
        let options = ["-c", "-O2", "-fPIC", "-Wno-override-module", "-o"];
        Command::new(clang).args(options).args([&object, &source]).status().ok()
    };
    let status = [format!("clang-{LLVM_MAJOR}"), "clang".into()].into_iter().find_map(compile);
    assert!(status.expect("clang is missing: run `make prerequisites`").success(), "clang refused the fast paths");
    println!("cargo::rustc-link-arg-tests={}", object.display());
    println!("cargo::rerun-if-changed=build.rs");
}
