//! One executable or library of the job: its unwinding tables, its line tables and its symbols.

use std::collections::btree_map::{BTreeMap, Entry};
use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Mutex;

use farside_launch::Build;
use farside_plan::{BUNDLE_SECTION, Location, Report, SourceLine};
use gimli::{BaseAddresses, CfaRule, EhFrame, EhFrameHdr, LittleEndian, RegisterRule, UnwindSection, X86_64};
use object::{Object, ObjectSection, ObjectSegment, ObjectSymbol};

/// Code that the compiler has merged from several lines has line 0. The line of the code before it is the best guess.
const LOOK_BACK_BYTES: u64 = 256;

/// How to find the caller's frame. The return address lies just below the caller's stack pointer.
#[derive(Clone, Copy)]
pub enum Step {
    /// The caller's stack pointer is `offset` above the frame pointer or the stack pointer. The caller's frame pointer,
    /// if it has been saved, is at `saved_frame` from there.
    Caller { is_from_frame: bool, offset: i64, saved_frame: Option<i64> },
    /// The thread began here.
    Outermost,
}

pub struct Image {
    file: object::File<'static>,
    /// Loaded at its first use, because many images are only unwound through.
    lines: std::cell::LazyCell<Option<addr2line::Loader>, Box<dyn FnOnce() -> Option<addr2line::Loader>>>,
}

impl Image {
    /// The file is mapped for the rest of the agent's life, and only once, however many of the job's processes have it.
    pub fn open(path: &Path) -> Option<Self> {
        static MAPPED: Mutex<BTreeMap<[u64; 3], &[u8]>> = Mutex::new(BTreeMap::new());
        let file = File::open(path).ok()?;
        let status = file.metadata().ok()?;
        let bytes = match MAPPED.lock().ok()?.entry([status.dev(), status.ino(), status.size()]) {
            Entry::Occupied(known) => *known.get(),
            // SAFETY: the job has the same file mapped as code, so nobody may change it.
            Entry::Vacant(new) => *new.insert(Box::leak(Box::new(unsafe { memmap2::Mmap::map(&file) }.ok()?))),
        };
        let path = path.to_owned();
        let lines = std::cell::LazyCell::new(Box::new(move || addr2line::Loader::new(path).ok()) as Box<_>);
        Some(Self { file: object::File::parse(bytes).ok()?, lines })
    }

    /// What the file itself tells of how it was built.
    pub fn build(&self) -> Build {
        if self.file.section_by_name(Report::ELF_SECTION).is_some() {
            Build::Tuned
        } else if self.file.section_by_name(BUNDLE_SECTION).is_some() {
            Build::Tunable
        } else {
            Build::Stock
        }
    }

    /// The address that the image's own tables give to this offset in its file.
    pub fn address_at(&self, offset: u64) -> Option<u64> {
        self.file.segments().find_map(|segment| {
            let (start, bytes) = segment.file_range();
            (start..start + bytes).contains(&offset).then(|| segment.address() + offset - start)
        })
    }

    pub fn step(&self, address: u64) -> Option<Step> {
        let (index, tables) = (self.file.section_by_name(".eh_frame_hdr")?, self.file.section_by_name(".eh_frame")?);
        let bases = BaseAddresses::default().set_eh_frame_hdr(index.address()).set_eh_frame(tables.address());
        let index = EhFrameHdr::new(index.data().ok()?, LittleEndian).parse(&bases, 8).ok()?;
        let (tables, mut context) = (EhFrame::new(tables.data().ok()?, LittleEndian), gimli::UnwindContext::new());
        let row =
            index.table()?.unwind_info_for_address(&tables, &bases, &mut context, address, EhFrame::cie_from_offset);
        let row = row.ok()?;
        if row.register(X86_64::RA) == RegisterRule::Undefined {
            return Some(Step::Outermost);
        }
        let &CfaRule::RegisterAndOffset { register: register @ (X86_64::RSP | X86_64::RBP), offset } = row.cfa() else {
            return None;
        };
        let saved_frame =
            if let RegisterRule::Offset(offset) = row.register(X86_64::RBP) { Some(offset) } else { None };
        Some(Step::Caller { is_from_frame: register == X86_64::RBP, offset, saved_frame })
    }

    /// Whether the bytes that end at `last` could be a call instruction, direct or indirect.
    pub fn ends_call(&self, last: u64) -> bool {
        let read = |segment: object::Segment<'static, '_>| segment.data_range(last.checked_sub(6)?, 7).ok()?;
        let Some(code) = self.file.segments().find_map(read) else { return false };
        code[2] == 0xe8 || [0, 1, 3, 4, 5].into_iter().any(|at| code[at] == 0xff && code[at + 1] & 0x38 == 0x10)
    }

    /// The line of the instruction at `address`, and those of the calls that it was inlined through.
    pub fn location(&self, address: u64) -> Location {
        let at = |address| {
            let mut lines = Vec::new();
            let mut frames = self.lines.as_ref()?.find_frames(address).ok()?;
            while let Ok(Some(addr2line::Frame { location: Some(location), .. })) = frames.next() {
                lines.extend(
                    location.file.map(|file| SourceLine { file: file.into(), line: location.line.unwrap_or(0) }),
                );
            }
            Some(Location(lines))
        };
        let has_lost_line = |location: &Location| location.0.first().is_some_and(|line| line.line == 0);
        let mut nearby = (address.saturating_sub(LOOK_BACK_BYTES)..=address).rev().map_while(at);
        nearby.find(|location| !has_lost_line(location)).unwrap_or_default()
    }

    /// The function around `address`, if it has a symbol.
    pub fn function(&self, address: u64) -> Option<String> {
        let mut symbols = self.file.symbols().chain(self.file.dynamic_symbols());
        let symbol = symbols.find(|symbol| address.wrapping_sub(symbol.address()) < symbol.size())?;
        Some(farside_plan::demangle(symbol.name().ok()?))
    }
}
