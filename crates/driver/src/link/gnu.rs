//! Where lld and GNU ld, which the stock compiler uses, make different programs of one line.

use std::collections::{HashMap, HashSet};
use std::ffi::OsString;

use object::read::elf::ElfFile64;
use object::{LittleEndian, Object, ObjectSection, ObjectSymbol};

use super::bundle::{Bundle, Part};
use super::line::{self, Word};

/// The options with which lld does as GNU ld does by default. They go first, so that the user's own win.
pub const DEFAULTS: [&str; 3] = ["-z", "nostart-stop-gc", "--undefined-version"];

/// Whether an argument of ours, or of clang's for lld, must be left out of GNU ld's line.
pub fn is_for_lld(argument: &OsString) -> bool {
    let starts = |name: &&str| argument.as_encoded_bytes().starts_with(name.as_bytes());
    ["-plugin-opt=", "--fat-lto-objects", "--undefined-version", "--start-lib", "--end-lib"].iter().any(starts)
}

/// An object of a link.
struct Input<'a> {
    file: ElfFile64<'a, LittleEndian>,
    /// The archive that it is a member of, unless it is linked in any case.
    archive: Option<&'a str>,
    defines: Vec<&'a [u8]>,
    needs: Vec<&'a [u8]>,
}

impl<'a> Input<'a> {
    fn of(part: &'a Part) -> Option<Self> {
        let Part::Object { contents, archive, is_lazy, .. } = part else { return None };
        let file = ElfFile64::parse(&contents[..]).ok()?;
        let (mut defines, mut needs) = (Vec::new(), Vec::new());
        for symbol in file.symbols().filter(|symbol| symbol.is_global() && !(symbol.is_undefined() && symbol.is_weak()))
        {
            if symbol.is_undefined() { &mut needs } else { &mut defines }.push(symbol.name_bytes().ok()?);
        }
        Some(Self { file, archive: is_lazy.then(|| archive.as_deref().unwrap_or_default()), defines, needs })
    }

    /// GNU ld moves these to `.init_array` and `.fini_array`. lld leaves them where nothing runs them.
    fn has_old_constructors(&self) -> bool {
        let is_old = |name: &str| name.starts_with(".ctors") || name.starts_with(".dtors");
        self.file.sections().any(|section| section.size() > 0 && section.name().is_ok_and(is_old))
    }
}

/// Whether lld might make another program of `bundle` than GNU ld, provided that the latter can link it at all.
///
/// This follows GNU ld, which takes from an archive only what is wanted by then. For what is wanted later, lld goes back.
pub fn links_otherwise(bundle: &Bundle, words: &[Word]) -> bool {
    let inputs: Vec<_> = bundle.parts.iter().filter_map(Input::of).collect();
    let (mut defined, mut wanted, mut offered) = (HashSet::new(), HashSet::from([&b"main"[..]]), HashMap::new());
    for archive in inputs.chunk_by(|one, next| one.archive.is_some() && one.archive == next.archive) {
        let mut members: Vec<_> = archive.iter().collect();
        loop {
            let count = members.len();
            for member in std::mem::take(&mut members) {
                let mut supplied = member.defines.iter().filter(|&name| wanted.contains(name)).peekable();
                if member.archive.is_some() && supplied.peek().is_none() {
                    members.push(member);
                    continue;
                }
                let is_rival = |first: &&Input| first.file.data() != member.file.data();
                if member.has_old_constructors() || supplied.filter_map(|name| offered.get(name)).any(is_rival) {
                    return true;
                }
                defined.extend(member.defines.iter().copied());
                member.defines.iter().for_each(|name| _ = wanted.remove(name));
                wanted.extend(member.needs.iter().filter(|&name| !defined.contains(name)));
            }
            if members.len() == count {
                break;
            }
        }
        for member in members {
            member.defines.iter().for_each(|&name| _ = offered.entry(name).or_insert(member));
        }
    }
    // In a group GNU ld goes back too. Otherwise a shared library, or one of the system's, may have what is still wanted.
    let is_grouped = line::values(words, &["(", "start-group"]).next().is_some();
    !is_grouped && wanted.iter().any(|name| offered.contains_key(name))
}
