//! `cargo farside`, which is also its own wrapper round rustc.

fn main() -> std::process::ExitCode {
    farside_driver::exit("cargo farside", farside_driver::cargo::main())
}
