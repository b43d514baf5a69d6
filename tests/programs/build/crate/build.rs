//! Builds a C library with the compiler that the `cc` crate would choose.

use std::env::var;
use std::process::Command;

fn main() {
    let out = var("OUT_DIR").unwrap();
    let compiler = var(format!("CC_{}", var("TARGET").unwrap().replace('-', "_"))).unwrap_or("cc".into());
    let script = format!("'{compiler}' -O2 -fPIC -c scramble.c -o '{out}/s.o' && ar crs '{out}/libscramble.a' '{out}/s.o'");
    assert!(Command::new("sh").args(["-c", &script]).status().unwrap().success());
    println!("cargo::rustc-link-search={out}\ncargo::rustc-link-lib=static=scramble");
    println!("cargo::rustc-check-cfg=cfg(configured)");
}
