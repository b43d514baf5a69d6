//! Names the library, so that programs record it by name and not by the path they linked it from.

fn main() {
    println!("cargo::rustc-cdylib-link-arg=-Wl,-soname,libfarside_runtime.so");
    // A lazily bound call enters the dynamic linker, which is no place to be on the way to serving a fault.
    println!("cargo::rustc-cdylib-link-arg=-Wl,-z,now,-z,nodelete");
}
