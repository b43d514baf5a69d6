//! `farside-cc`, and `farside-c++` when started by that name.

fn main() -> std::process::ExitCode {
    farside_driver::exit("farside-cc", farside_driver::compiler::main())
}
