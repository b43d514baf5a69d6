//! Corrects two kinds of binding that the dynamic linker has made because this library comes so early in the order of symbols.
//!
//! The runtime takes the place of a part of the C library, and should be bound as that is. The C library never calls a function of the
//! program's that merely has a name such as `unlink`, or one that fakes the time. And it comes after every library that the program links.

use std::ffi::CStr;

use crate::c_library::symbols::{self, Library};

/// The other names by which a wrapper can pass on the calls that the gate would not see.
const ALIASES: [(&CStr, &CStr); 2] = [(c"close", c"__close"), (c"dup2", c"__dup2")];

/// Makes this library's calls of the C library's functions go there, whoever else defines them.
pub(crate) fn keep_imports_in_glibc() {
    let (glibc, ours) = (Library::glibc(), Library::ours());
    for (place, name, address) in ours.bindings(|address| !glibc.contains(address) && !ours.contains(address)) {
        if let Some(original) = glibc.function(name).filter(|&original| original != address) {
            ours.overwrite(place, original);
        }
    }
}

/// If a later library defines one of our names, the program gets that library's function. Ours is then what the library finds when
/// it looks for the C library's, as if it had been preloaded. So a wrapper sees exactly the calls that it would without the runtime.
///
/// Only the malloc family stays in front, since some blocks must be local whoever allocates the rest.
pub(crate) fn yield_to_later_libraries() {
    let (glibc, ours) = (Library::glibc(), Library::ours());
    if !ours.precedes(glibc) || !symbols::has_rivals() {
        return;
    }
    let is_contested =
        |name: &CStr| glibc.defines(name) && !symbols::is_of_malloc_family(name) && is_in_another_library(name);
    for (name, stand_in) in ours.exports().filter(|&(name, _)| is_contested(name)) {
        let (theirs, original) = (symbols::next(name), glibc.function(name));
        let library = Library::around(theirs);
        // Before glibc 2.34, its libpthread has copies of some functions, with glibc's versions.
        let version = library.newest_version(name).filter(|version| !version.to_bytes().starts_with(b"GLIBC_"));
        if library.defines_for_all_versions(name) && glibc.redefine(name, stand_in) && ours.redefine(name, theirs) {
            rebind(&[(name, stand_in, theirs)]);
        } else if version.is_some() && symbols::first(name) == stand_in && glibc.redefine(name, stand_in) {
            rebind_version(name, version, stand_in, theirs);
            ours.withdraw(name);
        } else {
            continue;
        }
        if let Some(original) = original {
            symbols::pass_by_later_libraries(name, original);
        }
        for (_, alias) in ALIASES.into_iter().filter(|&(original, _)| original == name) {
            rebind(&[(alias, symbols::in_glibc(alias), stand_in)]);
            glibc.redefine(alias, stand_in);
        }
    }
}

/// Changes the bindings that other libraries have made already to these functions of the C library's.
pub(crate) fn rebind_from_glibc(replacements: &[(&CStr, usize)]) {
    rebind(&Vec::from_iter(replacements.iter().map(|&(name, new)| (name, symbols::in_glibc(name), new))));
}

/// Likewise, for each name with its old address and its new one.
fn rebind(changes: &[(&CStr, usize, usize)]) {
    Library::visit_all(&mut |library| {
        if !library.contains((rebind as *const ()).addr()) {
            for (place, bound, address) in library.bindings(|address| changes.iter().any(|&(_, old, _)| old == address))
            {
                let change = changes.iter().find(|&&(name, old, _)| address == old && bound == name);
                change.inspect(|&&(.., new)| _ = library.overwrite(place, new));
            }
        }
    });
}

/// Binds the references that ask for `version` or for none, even those that are to be bound at their first call. The others pass it by.
fn rebind_version(name: &CStr, version: Option<&CStr>, old: usize, new: usize) {
    Library::visit_all(&mut |library| {
        if !library.contains((rebind as *const ()).addr()) {
            let is_misled = |&(_, wanted, address): &(usize, Option<&CStr>, usize)| {
                (wanted.is_none() || wanted == version) && (address == old || library.contains(address))
            };
            library.bindings_of(name).filter(is_misled).for_each(|(place, ..)| _ = library.overwrite(place, new));
        }
    });
}

/// It is quicker than asking the dynamic linker, which every start would do for each of our names.
fn is_in_another_library(name: &CStr) -> bool {
    let mut definers = 0;
    Library::visit_all(&mut |library| definers += usize::from(library.defines(name)));
    definers > 2
}
