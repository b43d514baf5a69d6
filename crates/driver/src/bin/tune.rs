//! What `farside tune` and `farside explain` run. It is a program of its own because it links LLVM.

fn main() -> std::process::ExitCode {
    farside_driver::exit("farside", farside_driver::tune::main())
}
