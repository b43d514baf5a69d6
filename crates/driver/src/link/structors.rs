//! The order in which a linked file runs its constructors and destructors.
//!
//! They are told apart by their names. A stripped file has none, and two objects may use the same one. Then both links are
//! made again with all their symbols and a map, which also says from which object each has come.

use std::collections::{HashMap, HashSet};
use std::ops::Range;

use anyhow::{Result, bail};
use object::read::elf::{ElfFile64, SectionHeader};
use object::{LittleEndian, Object, ObjectSection, ObjectSymbol, elf};

/// What runs before the constructors, the constructors, and the destructors.
#[derive(Clone, Debug, Default)]
pub struct Structors([Vec<Structor>; 3]);

#[derive(Clone, Debug)]
struct Structor {
    /// The address of its entry in the list.
    place: u64,
    /// Functions that were folded into one have no one name.
    name: Option<String>,
}

impl Structors {
    /// Reads a file. `pointers` has the value that the loader stores at each place.
    pub fn of(file: &ElfFile64<LittleEndian>, pointers: &HashMap<u64, u64>) -> Self {
        let mut names = HashMap::new();
        for symbol in file.symbols().filter(|symbol| symbol.kind() == object::SymbolKind::Text) {
            let name = original_name(&String::from_utf8_lossy(symbol.name_bytes().unwrap_or_default())).to_owned();
            names.entry(symbol.address()).and_modify(|name| *name = None).or_insert(Some(name));
        }
        let structor = |(place, bytes): (u64, &[u8; 8])| {
            let target = pointers.get(&place).copied().unwrap_or(u64::from_le_bytes(*bytes));
            Structor { place, name: names.get(&target).cloned().flatten() }
        };
        Self([elf::SHT_PREINIT_ARRAY, elf::SHT_INIT_ARRAY, elf::SHT_FINI_ARRAY].map(|kind| {
            let lists = file.sections().filter(|section| section.elf_section_header().sh_type(LittleEndian) == kind);
            let slots =
                lists.flat_map(|list| (list.address()..).step_by(8).zip(list.data().unwrap_or_default().as_chunks().0));
            slots.map(structor).collect()
        }))
    }

    /// Whether their names are enough to tell them apart.
    pub fn are_distinct(&self) -> bool {
        self.0.iter().all(|list| {
            let mut seen = HashSet::new();
            list.iter().all(|structor| structor.name.as_ref().is_some_and(|name| seen.insert(name)))
        })
    }

    /// Adds to each name that of its object. `object_in` finds that in a path of lld's `map`.
    pub fn with_objects<'a>(mut self, map: &str, object_in: impl Fn(&str) -> Option<&'a str>) -> Self {
        let pieces: Vec<_> = map.lines().filter(|line| line.contains("_array")).filter_map(piece).collect();
        for structor in self.0.iter_mut().flatten() {
            let path = pieces.iter().find(|(places, _)| places.contains(&structor.place));
            if let Some(object) = path.and_then(|(_, path)| object_in(path)) {
                structor.name = Some(format!("{} of {object}", structor.name.as_deref().unwrap_or("a function")));
            }
        }
        self
    }

    /// Fails if `second` has them in another order.
    pub fn check(&self, second: &Self) -> Result<()> {
        for (old, new) in self.0.iter().zip(&second.0) {
            if let Some((old, new)) = in_both(old, new).zip(in_both(new, old)).find(|(old, new)| old != new) {
                bail!("it would run {new} in the turn of {old}");
            }
        }
        Ok(())
    }
}

/// The addresses and the path in a map's line for a section of an object: `ADDRESS ADDRESS SIZE ALIGNMENT PATH:(SECTION)`.
fn piece(line: &str) -> Option<(Range<u64>, &str)> {
    let mut numbers = line.split_whitespace().map(|word| u64::from_str_radix(word, 16).ok());
    let (start, bytes) = (numbers.next()??, numbers.nth(1)??);
    Some((start..start + bytes, line.rsplit_once(":(")?.0))
}

/// The names of `list` that `other` has as often. An optimiser may do a constructor's work at compile time, and drop it.
fn in_both<'a>(list: &'a [Structor], other: &'a [Structor]) -> impl Iterator<Item = &'a String> {
    let names = |list: &'a [Structor]| list.iter().filter_map(|structor| structor.name.as_ref());
    let mut surplus = HashMap::<_, isize>::new();
    names(list).for_each(|name| *surplus.entry(name).or_default() += 1);
    names(other).for_each(|name| *surplus.entry(name).or_default() -= 1);
    names(list).filter(move |name| surplus[name] == 0)
}

/// Without the numbers that make a local symbol's name unique.
fn original_name(mut name: &str) -> &str {
    while let Some((stem, end)) = name.rsplit_once('.')
        && (end == "llvm" || end.bytes().all(|byte| byte.is_ascii_digit()))
    {
        name = stem;
    }
    name
}
