//! Corrects the table in `.eh_frame_hdr`, by which the unwinder finds the description of a frame.
//!
//! lld 22 gets it wrong in two ways, and an exception that passes such a frame then ends the program. Of two functions at one address
//! it lists the first, although that is the empty one: a function, or under `-fbasic-block-sections` a block, that cannot be reached.
//! And it sorts distances without their sign, which matters under `-mcmodel=large`, where code lies on both sides of the table.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use gimli::{BaseAddresses, CieOrFde, EhFrame, UnwindSection};
use object::read::elf::ElfFile64;
use object::{LittleEndian, Object, ObjectSection};

/// The version, and the encodings that make each field four bytes. The address of `.eh_frame` follows, then the count and the table.
const USUAL_FORM: [u8; 4] = [1, 0x1b, 0x03, 0x3b];
const COUNT_OFFSET: usize = 8;

/// Writes the table anew, if `path` is a linked file that has a wrong one.
pub fn correct(path: &Path) -> std::io::Result<()> {
    let contents = path.is_file().then(|| std::fs::read(path).ok()).flatten().unwrap_or_default();
    correction(&contents)
        .map_or(Ok(()), |(place, table)| File::options().write(true).open(path)?.write_all_at(&table, place))
}

/// The right count and table, and their place in the file.
fn correction(contents: &[u8]) -> Option<(u64, Vec<u8>)> {
    let file = ElfFile64::<LittleEndian>::parse(contents).ok()?;
    let (header, section) = (file.section_by_name(".eh_frame_hdr")?, file.section_by_name(".eh_frame")?);
    let old = header.data().ok().filter(|bytes| bytes.starts_with(&USUAL_FORM))?.get(COUNT_OFFSET..)?;
    let distance = |address: u64| i32::try_from(address.wrapping_sub(header.address()).cast_signed()).ok();

    let frames = EhFrame::new(section.data().ok()?, gimli::LittleEndian);
    let bases = BaseAddresses::default().set_eh_frame(section.address());
    let (mut entries, mut rows) = (frames.entries(&bases), BTreeMap::new());
    while let Some(entry) = entries.next().ok()? {
        let CieOrFde::Fde(frame) = entry else { continue };
        let frame = frame.parse(EhFrame::cie_from_offset).ok()?;
        if frame.len() > 0 {
            rows.entry(distance(frame.initial_address())?)
                .or_insert(distance(section.address() + frame.offset() as u64)?);
        }
    }
    let words = [i32::try_from(rows.len()).ok()?].into_iter().chain(rows.into_iter().flat_map(<[i32; 2]>::from));
    let new: Vec<_> = words.flat_map(i32::to_le_bytes).collect();
    (old.get(..new.len())? != new).then_some((header.file_range()?.0 + COUNT_OFFSET as u64, new))
}
