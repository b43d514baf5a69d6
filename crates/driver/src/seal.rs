//! Shows whether a file has been edited since we made it, as by `objcopy`. Its bitcode then no longer describes it.
//!
//! A file is made with [`OPEN`] in a section, and the digest of its code and data is then written over the zeros.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use object::read::elf::{ElfFile64, SectionHeader};
use object::{LittleEndian, Object, ObjectKind, ObjectSection, ObjectSegment, ObjectSymbol, RelocationTarget, elf};
use twox_hash::XxHash3_64;

/// A seal that says nothing, like those of the objects that clang links at once.
pub const OPEN: &str = "farside-seal=0000000000000000";
/// What follows an object's seal. Another release may have saved its bitcode otherwise, or recorded less about it.
pub const RELEASE: &str = concat!("@", env!("CARGO_PKG_VERSION"));
/// How every seal starts.
pub const PREFIX: &str = "farside-seal=";

/// Where an object has its seal. clang writes there whatever it is given as its command line.
pub const IN_OBJECT: &str = ".GCC.command.line";
/// Where an executable or a shared library has its own.
pub const IN_PROGRAM: &str = ".farside.seal";

/// The kinds of section that hold code or data.
const CONTENTS: [u32; 5] =
    [elf::SHT_PROGBITS, elf::SHT_NOBITS, elf::SHT_INIT_ARRAY, elf::SHT_FINI_ARRAY, elf::SHT_PREINIT_ARRAY];

/// Closes the seal in `section`, if `path` is a file that has an open one. Returns whether it had.
pub fn close(path: &Path, section: &str) -> std::io::Result<bool> {
    let Some(contents) = path.is_file().then(|| std::fs::read(path).ok()).flatten() else { return Ok(false) };
    let Ok(file) = ElfFile64::parse(&*contents) else { return Ok(false) };
    let place = file.section_by_name(section).and_then(|section| {
        Some(section.file_range()?.0 + memchr::memmem::find(section.data().ok()?, OPEN.as_bytes())? as u64)
    });
    let Some(place) = place else { return Ok(false) };
    File::options().write(true).open(path)?.write_all_at(closed(&file).as_bytes(), place).map(|()| true)
}

/// Whether `section` has a closed seal that does not fit the file.
pub fn is_broken(contents: &[u8], section: &str) -> bool {
    let Ok(file) = ElfFile64::parse(contents) else { return false };
    let text = file.section_by_name(section).and_then(|section| section.data().ok()).unwrap_or_default();
    let mut seals = memchr::memmem::find_iter(text, PREFIX).filter_map(|start| text.get(start..start + OPEN.len()));
    seals.any(|seal| seal != OPEN.as_bytes() && seal != closed(&file).as_bytes())
}

/// Whether any release of `farside-cc` has compiled an object.
pub fn is_in_object(object: &[u8]) -> bool {
    crate::section::find(object, IN_OBJECT).is_some_and(|text| memchr::memmem::find(text, PREFIX.as_bytes()).is_some())
}

/// Whether another release of `farside-cc` has compiled an object, or any of those that were joined in it.
pub fn is_of_another_release(object: &[u8]) -> bool {
    let text = crate::section::find(object, IN_OBJECT).unwrap_or_default();
    let mut ends = memchr::memmem::find_iter(text, PREFIX).filter_map(|start| text.get(start + OPEN.len()..));
    ends.any(|end| end.split(|byte| b" \\\0".contains(byte)).next() != Some(RELEASE.as_bytes()))
}

/// Whether something follows all that the file's headers describe, as after `cat job settings.zip`.
pub fn has_appendix(contents: &[u8]) -> bool {
    let Ok(file) = ElfFile64::<LittleEndian>::parse(contents) else { return false };
    let headers =
        (file.elf_header().e_shoff.get(LittleEndian), size_of_val(file.elf_section_table().iter().as_slice()) as u64);
    let ranges = file.sections().filter_map(|it| it.file_range()).chain(file.segments().map(|it| it.file_range()));
    let end =
        ranges.chain([headers]).filter_map(|(start, bytes)| usize::try_from(start.saturating_add(bytes)).ok()).max();
    // Tools pad with zeros.
    end.and_then(|end| contents.get(end..)).is_some_and(|rest| rest.iter().any(|&byte| byte != 0))
}

/// It leaves out order, debug information and what tells the loader where to look, which `strip` and installers change.
fn closed(file: &ElfFile64<LittleEndian>) -> String {
    let hash = |name: &[u8], rest: &[u8]| XxHash3_64::oneshot_with_seed(XxHash3_64::oneshot(name), rest);
    let is_object = file.kind() == ObjectKind::Relocatable;
    let sections = file.sections().filter_map(|section| {
        let (header, name) = (section.elf_section_header(), section.name_bytes().ok()?);
        let is_loaded = header.sh_flags(LittleEndian) & u64::from(elf::SHF_ALLOC) != 0;
        let is_the_programs = CONTENTS.contains(&header.sh_type(LittleEndian)) && name != b".interp";
        let references = section.relocations().filter_map(|(offset, relocation)| {
            let RelocationTarget::Symbol(index) = relocation.target() else { return None };
            let symbol = file.symbol_by_index(index).ok().filter(ObjectSymbol::is_global)?;
            Some(hash(symbol.name_bytes().ok()?, &[name, &offset.to_le_bytes()].concat()))
        });
        let contents = hash(name, section.data().unwrap_or_default());
        (is_loaded && is_the_programs).then(|| references.filter(|_| is_object).fold(contents, u64::wrapping_add))
    });
    let symbols = file.symbols().filter(|symbol| is_object && symbol.is_global()).map(|symbol| {
        let kind = [symbol.elf_symbol().st_info, symbol.elf_symbol().st_other, symbol.is_undefined().into()];
        let section = symbol.section_index().and_then(|index| file.section_by_index(index).ok()?.name_bytes().ok());
        let place = [&kind, section.unwrap_or_default(), &symbol.address().to_le_bytes()].concat();
        hash(symbol.name_bytes().unwrap_or_default(), &place)
    });
    format!("{PREFIX}{:016x}", sections.chain(symbols).fold(0, u64::wrapping_add))
}
