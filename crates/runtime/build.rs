//! How the library is to be loaded.

fn main() {
    // Programs record it by name, and not by the path that they linked it from.
    println!("cargo::rustc-cdylib-link-arg=-Wl,-soname,libfarside_runtime.so");
    // A lazily bound call enters the dynamic linker, which is no place to be on the way to serving a fault.
    println!("cargo::rustc-cdylib-link-arg=-Wl,-z,now,-z,nodelete");
    // Nor must a thread-local variable be looked up there; see `src/thread.rs`.
    println!("cargo::rustc-cdylib-link-arg=-Wl,--wrap=__tls_get_addr");
    // Nor may a start wait for its lock; see `src/c_library/symbols/mod.rs`.
    println!("cargo::rustc-cdylib-link-arg=-Wl,--wrap=dlsym");
    // The standard library calls `malloc` by name here and there. That must be ours, even if the program has its own.
    println!("cargo::rustc-cdylib-link-arg=-Wl,-Bsymbolic-functions");
    // A program may hook these exports, which our own calls must then pass by; see `hookable` in `src/caller.rs`.
    for name in "mmap mmap64 munmap mremap mprotect madvise mlock2 munlock close malloc calloc realloc free".split(' ')
    {
        println!("cargo::rustc-cdylib-link-arg=-Wl,--wrap={name}");
    }
    // What other libraries' constructors allocate is to be far too.
    println!("cargo::rustc-cdylib-link-arg=-Wl,-z,initfirst");
}
