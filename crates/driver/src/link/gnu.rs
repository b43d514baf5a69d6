//! Where lld and GNU ld, which the stock compiler uses, make different programs of one line.

use std::collections::HashMap;
use std::ffi::OsString;

use object::read::elf::ElfFile64;
use object::{LittleEndian, Object, ObjectSection, ObjectSymbol};

use super::bundle::{Bundle, Part};

/// The options with which lld does as GNU ld does by default. They go first, so that the user's own win.
pub const DEFAULTS: [&str; 3] = ["-z", "nostart-stop-gc", "--undefined-version"];

/// Whether an argument of ours, or of clang's for lld, must be left out of GNU ld's line.
pub fn is_for_lld(argument: &OsString) -> bool {
    let starts = |name: &&str| argument.as_encoded_bytes().starts_with(name.as_bytes());
    ["-plugin-opt=", "--fat-lto-objects", "--start-lib", "--end-lib"].iter().any(starts)
}

/// An object of a link.
struct Input<'a> {
    file: ElfFile64<'a, LittleEndian>,
    is_lazy: bool,
    archive: Option<&'a str>,
}

/// Whether no option makes lld link `bundle` as GNU ld would.
pub fn links_otherwise(bundle: &Bundle) -> bool {
    let input = |part| match part {
        &Part::Object { ref contents, ref archive, is_lazy, .. } => {
            Some(Input { file: ElfFile64::parse(&contents[..]).ok()?, is_lazy, archive: archive.as_deref() })
        }
        _ => None,
    };
    let inputs: Vec<_> = bundle.parts.iter().filter_map(input).collect();
    inputs.iter().any(has_old_constructors) || has_rival_archives(&inputs)
}

/// GNU ld moves these to `.init_array` and `.fini_array`. lld leaves them where nothing runs them.
fn has_old_constructors(input: &Input) -> bool {
    let is_old = |name: &str| name.starts_with(".ctors") || name.starts_with(".dtors");
    input.file.sections().any(|section| section.size() > 0 && section.name().is_ok_and(is_old))
}

/// How far the line has come with one symbol.
enum Search<'a> {
    /// An archive has offered it, and nobody has wanted it so far.
    Offered(&'a Input<'a>),
    /// It was wanted after that. lld goes back for it, and GNU ld takes the next offer.
    Wanted(&'a Input<'a>),
    /// Both linkers take the same.
    Agreed,
}

/// Whether a symbol is wanted between two archives that define it differently.
fn has_rival_archives<'a>(inputs: &'a [Input<'a>]) -> bool {
    let mut searches = HashMap::new();
    for input in inputs {
        for symbol in input.file.symbols().filter(|symbol| symbol.is_global() && !symbol.is_weak()) {
            let name = symbol.name_bytes().unwrap_or_default();
            let next = match (searches.get(name), symbol.is_undefined(), input.is_lazy) {
                (None, false, true) => Search::Offered(input),
                (None, true, false) | (_, false, false) => Search::Agreed,
                (Some(&Search::Offered(first)), true, _) if first.archive != input.archive => Search::Wanted(first),
                (Some(Search::Wanted(first)), false, true) if first.file.data() != input.file.data() => return true,
                _ => continue,
            };
            searches.insert(name, next);
        }
    }
    false
}
