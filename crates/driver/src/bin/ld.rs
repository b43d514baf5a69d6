//! `farside-ld`: the linker that `farside-cc` has clang call.

fn main() -> std::process::ExitCode {
    farside_driver::exit("farside-ld", farside_driver::link::main())
}
