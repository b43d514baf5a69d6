//! Data that an executable carries in ELF sections which are never loaded.

use anyhow::Result;
use object::read::elf::ElfFile64;
use object::{Architecture, BinaryFormat, Endianness, Object, ObjectSection, SectionKind, write};

/// An object file that adds `sections`, each a name and its contents, to whatever it is linked into.
pub fn object_with(sections: &[(&str, &[u8])]) -> Result<Vec<u8>> {
    let mut object = write::Object::new(BinaryFormat::Elf, Architecture::X86_64, Endianness::Little);
    // Without it GNU ld makes the stack executable.
    object.add_section(Vec::new(), ".note.GNU-stack".into(), SectionKind::Other);
    for &(name, contents) in sections {
        let section = object.add_section(Vec::new(), name.into(), SectionKind::Other);
        object.set_section_data(section, contents, 1);
    }
    Ok(object.write()?)
}

/// The contents of the section `name`, if `file` is ELF and has one.
pub fn find<'a>(file: &'a [u8], name: &str) -> Option<&'a [u8]> {
    ElfFile64::<Endianness>::parse(file).ok()?.section_by_name(name)?.data().ok()
}
