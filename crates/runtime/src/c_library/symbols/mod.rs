//! Finding the functions that this library stands in for, and seeing to it that nobody else finds them.
//!
//! `dlsym` takes the dynamic linker's lock, and clears the error that `dlerror` would report. So every function is looked up
//! as the library is loaded, and never in the middle of one of the program's calls.
//!
//! Coming first in the order of symbols does not catch a look-up in a handle on the C library, nor the bindings of a library
//! that is opened with `RTLD_DEEPBIND`. So a job [rewrites](redirect) the C library's table of symbols in its own memory.

mod hash_table;

use std::ffi::{CStr, c_char, c_int, c_void};
use std::ops::Range;
use std::ptr;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use farside_abi::PAGE_BYTES;
use farside_gate::{Call, bypass};
use libc::{Elf64_Phdr, Elf64_Sym};

use self::hash_table::{HashTable, Style};

/// A function that is looked up once. The linker gathers them all in one section.
pub(crate) struct Lookup {
    pub(crate) name: &'static CStr,
    pub(crate) find: fn(&CStr) -> usize,
    /// It is of another allocator's function, in front of which our stand-in stays.
    pub(crate) is_allocators: bool,
    pub(crate) found: AtomicUsize,
}

impl Lookup {
    /// It has to search only if it is called before this library's constructor.
    #[inline]
    pub(crate) fn address(&self) -> usize {
        if self.found.load(Relaxed) == 0 {
            self.found.store((self.find)(self.name), Relaxed);
        }
        self.found.load(Relaxed)
    }
}

/// The function `$name` that `$find` finds, with the given type. Use it inside `unsafe`.
macro_rules! look_up {
    ($find:ident, $name:literal as $type:ty) => {{
        #[used]
        #[unsafe(link_section = "farside_lookups")]
        static LOOKUP: $crate::c_library::symbols::Lookup = $crate::c_library::symbols::Lookup {
            name: $name,
            find: $crate::c_library::symbols::$find,
            is_allocators: matches!(stringify!($find).as_bytes(), b"next_allocators"),
            found: std::sync::atomic::AtomicUsize::new(0),
        };
        std::mem::transmute::<usize, Option<$type>>(LOOKUP.address()).expect("glibc defines it")
    }};
}
pub(crate) use look_up;

/// Makes every [`look_up`] in this library.
pub(crate) fn prepare() {
    lookups().iter().for_each(|lookup| _ = lookup.address());
}

/// Like [`next`], for the malloc family.
pub(crate) fn next_allocators(name: &CStr) -> usize {
    next(name)
}

/// Whether our stand-in of this name calls [another allocator's](next_allocators) function, if there is one.
pub(crate) fn is_of_malloc_family(name: &CStr) -> bool {
    lookups().iter().any(|lookup| lookup.is_allocators && lookup.name == name)
}

/// Makes every [`look_up`] of `name` give the C library's `original`. Call it once a later library's function comes before ours.
pub(crate) fn pass_by_later_libraries(name: &CStr, original: usize) {
    for lookup in lookups().iter().filter(|lookup| lookup.name == name) {
        lookup.found.store(original, Relaxed);
    }
}

fn lookups() -> &'static [Lookup] {
    unsafe extern "C" {
        static __start_farside_lookups: u8;
        static __stop_farside_lookups: u8;
    }
    let (first, end) = (&raw const __start_farside_lookups, &raw const __stop_farside_lookups);
    // SAFETY: the linker defines these around the section, which holds nothing else.
    unsafe {
        std::slice::from_raw_parts(
            ptr::with_exposed_provenance(first.addr()),
            (end.addr() - first.addr()) / size_of::<Lookup>(),
        )
    }
}

/// The next definition after ours: a later library's, or else the C library's.
///
/// A `dlsym` that fails allocates its message. That would wake the program's allocator, which may well call the very function that
/// is being looked up. So it is asked only for what is there.
pub(crate) fn next(name: &CStr) -> usize {
    let (glibc, ours) = (Library::glibc(), Library::ours());
    // Each step looks up hundreds of names, and nearly all are found so.
    if let Some(function) = glibc.function(name).filter(|_| !has_rivals() && ours.defines(name)) {
        return function;
    }
    let (mut is_later, mut definer) = (false, None);
    Library::visit_all(&mut |library| {
        if is_later && definer.is_none() && library.defines(name) {
            definer = Some(library.base);
        }
        is_later |= library.base == ours.base;
    });
    if let Some(function) = definer.filter(|&base| base == glibc.base).and_then(|_| glibc.function(name)) {
        return function;
    }
    // SAFETY: the name is a C string. It can fail only if we were loaded by `dlopen`, and the second call then takes the error back.
    unsafe {
        match definer.map(|_| libc::dlsym(libc::RTLD_NEXT, name.as_ptr()).addr()) {
            None => in_glibc(name),
            Some(0) => (libc::dlerror(), in_glibc(name)).1,
            Some(address) => address,
        }
    }
}

/// False if the C library follows this one, and no other later library defines any of our names. The first answer is kept.
pub(crate) fn has_rivals() -> bool {
    static HAS_RIVALS: OnceLock<bool> = OnceLock::new();
    // A sanitizer may come back here from within the search.
    let found = HAS_RIVALS.get().copied().unwrap_or_else(|| {
        let (glibc, ours) = (Library::glibc(), Library::ours());
        let (mut is_later, mut is_found) = (false, !ours.precedes(glibc));
        Library::visit_all(&mut |library| {
            is_found |= is_later && library.base != glibc.base && ours.exports().any(|(name, _)| library.defines(name));
            is_later |= library.base == ours.base;
        });
        is_found
    });
    *HAS_RIVALS.get_or_init(|| found)
}

/// False if the dynamic linker is known to have loaded the C library only once. It takes that linker's lock.
pub(crate) fn may_have_second_c_library() -> bool {
    unsafe extern "C" fn note_loads(info: *mut libc::dl_phdr_info, _: usize, loads: *mut c_void) -> c_int {
        // SAFETY: `dl_iterate_phdr` describes a loaded library, and passes the pointer on.
        unsafe { loads.cast::<u64>().write((*info).dlpi_adds) };
        1
    }
    // The count of loads is of all namespaces, and the list only of ours.
    let (mut loads, mut listed, mut copies) = (0_u64, 0, 0);
    // SAFETY: `note_loads` is given what it expects.
    unsafe { libc::dl_iterate_phdr(Some(note_loads), (&raw mut loads).cast()) };
    Library::visit_all(&mut |library| {
        listed += 1;
        copies += usize::from(library.defines(c"gnu_get_libc_version"));
    });
    loads != listed || copies != 1
}

/// The first definition, which is the one that the program calls.
pub(crate) fn first(name: &CStr) -> usize {
    // SAFETY: the name is a C string.
    unsafe { __real_dlsym(libc::RTLD_DEFAULT, name.as_ptr()) }.addr()
}

unsafe extern "C" {
    fn __real_dlsym(handle: *mut c_void, name: *const c_char) -> *mut c_void;
}

std::arch::global_asm!(".globl __wrap_dlsym", ".hidden __wrap_dlsym", "__wrap_dlsym: jmp {}", sym dlsym_without_lock);

/// This library's other calls of `dlsym` come here, by the linker's `--wrap`. Rust's standard library seeks a function of glibc's when it
/// starts its first thread. In a step that may be while another thread has the dynamic linker's lock, and waits for the start.
unsafe extern "C" fn dlsym_without_lock(handle: *mut c_void, name: *const c_char) -> *mut c_void {
    // SAFETY: the caller's contract is passed on.
    unsafe {
        if handle != libc::RTLD_DEFAULT {
            return __real_dlsym(handle, name);
        }
        ptr::with_exposed_provenance_mut(Library::glibc().function(CStr::from_ptr(name)).unwrap_or(0))
    }
}

/// The C library's own definition, whatever other libraries define. 0 if it has none.
pub(crate) fn in_glibc(name: &CStr) -> usize {
    let glibc = Library::glibc();
    let listed = glibc.definitions(name).next().map_or(0, |symbol| glibc.address_of(symbol));
    if listed == 0 || glibc.contains(listed) {
        return listed;
    }
    // Its table names our stand-in by now.
    let mut remembered = lookups().iter().filter(|lookup| lookup.name == name).map(|lookup| lookup.found.load(Relaxed));
    remembered.find(|&address| glibc.contains(address)).unwrap_or(listed)
}

/// Whether a library that comes between this one and the C library defines `name`.
pub(crate) fn is_defined_later(name: &CStr) -> bool {
    !Library::glibc().contains(next(name))
}

/// The names of the shared libraries that define `name`, without their folders, and whether each defines `mark` too.
pub(crate) fn definers(name: &CStr, mark: &CStr) -> Vec<(&'static [u8], bool)> {
    let mut addresses = Vec::new();
    Library::visit_all(&mut |library| {
        addresses.extend(library.definitions(name).next().map(|symbol| library.address_of(symbol)));
    });
    let file_name = |address: usize| {
        // SAFETY: it fills plain data, and the name that it gives is a C string of the loader's.
        let path = unsafe {
            let mut found = std::mem::zeroed::<libc::Dl_info>();
            (libc::dladdr(ptr::with_exposed_provenance(address), &raw mut found) != 0)
                .then(|| CStr::from_ptr(found.dli_fname))
        };
        path?.to_bytes().rsplit(|&byte| byte == b'/').next()
    };
    let in_libraries = addresses.into_iter().filter(|&address| !Library::executable().contains(address));
    in_libraries.filter_map(|address| Some((file_name(address)?, Library::around(address).defines(mark)))).collect()
}

/// Makes the C library's table name our stand-ins, and then the `replacements`. Call it last of all, before the program runs.
pub(crate) fn redirect(replacements: &[(&CStr, usize)]) -> Result<(), String> {
    let (glibc, ours) = (Library::glibc(), Library::ours());
    let mut changes = Vec::new();
    for (name, address) in ours.exports() {
        // Our stand-in calls a later library's, which may look up the C library's in turn.
        if glibc.defines(name) && !is_defined_later(name) {
            changes.push((name, address));
        }
    }
    changes.extend(replacements);
    let (table, protection) = glibc.segment_around(glibc.symbols).ok_or("the C library has no table of symbols")?;
    let protect = |protection: c_int| {
        let start = table.start - table.start % PAGE_BYTES;
        let call = Call::new(libc::SYS_mprotect, &[start, table.end - start, protection.cast_unsigned() as usize]);
        // SAFETY: the pages keep every right that they had.
        unsafe { bypass(&call) }
            .map_err(|error| format!("cannot change the C library's table of symbols (error {error})"))
    };
    protect(protection | libc::PROT_WRITE)?;
    for (name, address) in changes {
        // SAFETY: the table is writable, and no other thread is in the dynamic linker.
        glibc
            .definitions(name)
            .for_each(|symbol| unsafe { (*symbol).st_value = address.wrapping_sub(glibc.base) as u64 });
    }
    protect(protection).map(drop)
}

/// Replaces each word that is `old` among the dynamic linker's constants, which include its pointers to the allocator.
pub(crate) fn replace_in_dynamic_linker(old: usize, new: usize) {
    let linker = Library::around(next(c"__tls_get_addr"));
    for header in linker.headers.iter().filter(|header| header.p_type == libc::PT_GNU_RELRO) {
        let range = linker.range_of(header);
        let start = range.start - range.start % PAGE_BYTES;
        let protect = |protection: c_int| {
            let bytes = range.end - range.end % PAGE_BYTES - start;
            // SAFETY: these are the pages that the dynamic linker has made read-only.
            unsafe { bypass(&Call::new(libc::SYS_mprotect, &[start, bytes, protection.cast_unsigned() as usize])) }
        };
        if protect(libc::PROT_READ | libc::PROT_WRITE).is_ok() {
            let words = (range.start.next_multiple_of(size_of::<usize>())..range.end).step_by(size_of::<usize>());
            // SAFETY: they are aligned and writable.
            let words =
                words.map(|address| unsafe { AtomicUsize::from_ptr(ptr::with_exposed_provenance_mut(address)) });
            words.filter(|word| word.load(Relaxed) == old).for_each(|word| word.store(new, Relaxed));
            let _ = protect(libc::PROT_READ);
        }
    }
}

const DT_PLTRELSZ: usize = 2;
const DT_HASH: usize = 4;
const DT_STRTAB: usize = 5;
const DT_SYMTAB: usize = 6;
const DT_RELA: usize = 7;
const DT_RELASZ: usize = 8;
const DT_SONAME: usize = 14;
const DT_JMPREL: usize = 23;
const DT_VERSYM: usize = 0x6fff_fff0;
const DT_RELACOUNT: usize = 0x6fff_fff9;
const DT_VERDEF: usize = 0x6fff_fffc;
const DT_VERNEED: usize = 0x6fff_fffe;
const DT_GNU_HASH: usize = 0x6fff_fef5;
const NO_VERSION: u16 = 1;
const IS_OLD: u16 = 0x8000;

/// A library, or the executable, that is never unloaded.
#[derive(Clone, Copy)]
pub(crate) struct Library {
    base: usize,
    headers: &'static [Elf64_Phdr],
    /// Where its symbols, their names and their versions lie, or 0.
    symbols: usize,
    strings: usize,
    versions: usize,
    /// Of the kind that the dynamic linker prefers. A library without one defines nothing.
    hash_table: Option<HashTable>,
}

#[expect(clippy::cast_possible_truncation, reason = "addresses are 64 bits wide")]
impl Library {
    fn new(base: usize, headers: &'static [Elf64_Phdr]) -> Self {
        let mut library = Self { base, headers, symbols: 0, strings: 0, versions: 0, hash_table: None };
        for [tag, value] in library.dynamic_entries() {
            let address = library.relocated(value);
            // SAFETY: the dynamic section says that a table of that style lies there, and the library is never unloaded.
            let hash_table = |style| Some(unsafe { HashTable::at(address, style) });
            match tag {
                DT_SYMTAB => library.symbols = address,
                DT_STRTAB => library.strings = address,
                DT_VERSYM => library.versions = address,
                DT_GNU_HASH => library.hash_table = hash_table(Style::Gnu),
                DT_HASH => library.hash_table = library.hash_table.or(hash_table(Style::SystemV)),
                _ => {}
            }
        }
        library
    }

    /// In the order in which they were loaded. None is unloaded meanwhile.
    pub(crate) fn visit_all(mut visit: &mut dyn FnMut(Self)) {
        unsafe extern "C" fn call(info: *mut libc::dl_phdr_info, _: usize, visit: *mut c_void) -> c_int {
            // SAFETY: `dl_iterate_phdr` describes a loaded library, which has that many headers, and passes the visitor on.
            unsafe {
                let headers = std::slice::from_raw_parts((*info).dlpi_phdr, (*info).dlpi_phnum.into());
                (*visit.cast::<&mut dyn FnMut(Library)>())(Library::new((*info).dlpi_addr as usize, headers));
            }
            0
        }
        // SAFETY: `call` is given what it expects.
        unsafe { libc::dl_iterate_phdr(Some(call), (&raw mut visit).cast()) };
    }

    pub(crate) fn around(address: usize) -> Self {
        let mut found = Self::new(0, &[]);
        Self::visit_all(&mut |library| found = if library.contains(address) { library } else { found });
        found
    }

    /// Like [`around`](Self::around), and the answer is kept. A sanitizer may come back here from within the search.
    fn kept_in(cell: &OnceLock<Self>, address: usize) -> Self {
        let found = cell.get().copied().unwrap_or_else(|| Self::around(address));
        *cell.get_or_init(|| found)
    }

    pub(crate) fn ours() -> Self {
        static OURS: OnceLock<Library> = OnceLock::new();
        Self::kept_in(&OURS, (Self::ours as *const ()).addr())
    }

    pub(crate) fn precedes(self, other: Self) -> bool {
        let mut first = None;
        Self::visit_all(&mut |library| {
            first = first.or([self.base, other.base].into_iter().find(|&base| base == library.base))
        });
        first == Some(self.base)
    }

    pub(crate) fn glibc() -> Self {
        static GLIBC: OnceLock<Library> = OnceLock::new();
        // SAFETY: it only returns a constant of the C library's.
        Self::kept_in(&GLIBC, unsafe { libc::gnu_get_libc_version() }.addr())
    }

    pub(crate) fn executable() -> Self {
        // SAFETY: it only reads the auxiliary vector.
        Self::around(unsafe { libc::getauxval(libc::AT_PHDR) } as usize)
    }

    pub(crate) fn contains(self, address: usize) -> bool {
        self.segment_around(address).is_some()
    }

    /// The name by which others link to it.
    pub(crate) fn name(self) -> Option<&'static CStr> {
        let place = self.strings + self.dynamic_entry(DT_SONAME)?;
        // SAFETY: that entry is the offset of one of its strings.
        Some(unsafe { CStr::from_ptr(ptr::with_exposed_provenance(place)) })
    }

    /// Of its last segment.
    pub(crate) fn end(self) -> usize {
        let segments = self.headers.iter().filter(|header| header.p_type == libc::PT_LOAD);
        segments.map(|header| self.range_of(header).end).max().unwrap_or(0)
    }

    /// With its protection.
    pub(crate) fn segment_around(self, address: usize) -> Option<(Range<usize>, c_int)> {
        let mut segments = self.headers.iter().filter(|header| header.p_type == libc::PT_LOAD);
        let header = segments.find(|header| self.range_of(header).contains(&address))?;
        let rights = [(libc::PF_R, libc::PROT_READ), (libc::PF_W, libc::PROT_WRITE), (libc::PF_X, libc::PROT_EXEC)];
        let rights = rights.into_iter().filter(|(flag, _)| header.p_flags & flag != 0).map(|(_, right)| right);
        Some((self.range_of(header), rights.sum()))
    }

    /// Whether it has an ELF note of this name.
    pub(crate) fn has_note(self, name: &str) -> bool {
        let notes = self.headers.iter().filter(|header| header.p_type == libc::PT_NOTE).map(|it| self.range_of(it));
        notes.filter(|range| self.contains(range.start)).any(|range| {
            // SAFETY: the notes are loaded.
            let bytes =
                unsafe { std::slice::from_raw_parts(ptr::with_exposed_provenance::<u8>(range.start), range.len()) };
            bytes.windows(name.len()).any(|window| window == name.as_bytes())
        })
    }

    fn range_of(self, header: &Elf64_Phdr) -> Range<usize> {
        let start = self.base + header.p_vaddr as usize;
        start..start + header.p_memsz as usize
    }

    /// The address that its dynamic section gives for `tag`.
    fn find_table(self, tag: usize) -> Option<usize> {
        self.dynamic_entry(tag).map(|address| self.relocated(address))
    }

    /// The dynamic linker has added the base to the addresses in that section, unless it is read-only.
    fn relocated(self, address: usize) -> usize {
        if address < self.base { self.base + address } else { address }
    }

    fn dynamic_entry(self, tag: usize) -> Option<usize> {
        self.dynamic_entries().find(|entry| entry[0] == tag).map(|[_, value]| value)
    }

    fn dynamic_entries(self) -> impl Iterator<Item = [usize; 2]> {
        let dynamic = self.headers.iter().find(|header| header.p_type == libc::PT_DYNAMIC);
        let entries = dynamic.map_or(0..0, |header| self.range_of(header)).step_by(size_of::<[usize; 2]>());
        // SAFETY: the section is loaded, and is made of such pairs.
        let entries = entries.map(|entry| unsafe { ptr::with_exposed_provenance::<[usize; 2]>(entry).read() });
        entries.take_while(|entry| entry[0] != 0)
    }

    /// Each word that the dynamic linker has filled with a symbol's address that `is_wanted`: where it lies, the symbol's name, and that address.
    pub(crate) fn bindings(
        self,
        is_wanted: impl Fn(usize) -> bool,
    ) -> impl Iterator<Item = (usize, &'static CStr, usize)> {
        let wanted = self.references().filter(move |&(.., address)| is_wanted(address));
        wanted.map(move |(place, symbol, address)| (place, self.name_of(symbol), address))
    }

    /// Where each of those words for `name` lies, the version that it asks for, and what it holds.
    pub(crate) fn bindings_of(self, name: &CStr) -> impl Iterator<Item = (usize, Option<&'static CStr>, usize)> {
        let named = self.references().filter(move |&(_, symbol, _)| self.name_of(symbol) == name);
        named.map(move |(place, symbol, address)| (place, self.version_name(symbol), address))
    }

    fn references(self) -> impl Iterator<Item = (usize, *mut Elf64_Sym, usize)> {
        /// `R_X86_64_64`, `R_X86_64_GLOB_DAT` and `R_X86_64_JUMP_SLOT`.
        const KINDS: [u32; 3] = [1, 6, 7];
        const ENTRY_BYTES: usize = size_of::<[usize; 3]>();
        let table = |start, bytes| {
            self.find_table(start).zip(self.dynamic_entry(bytes)).map_or(0..0, |(start, bytes)| start..start + bytes)
        };
        // These come first, and name no symbol.
        let relative = self.dynamic_entry(DT_RELACOUNT).unwrap_or(0);
        let entries = table(DT_RELA, DT_RELASZ).step_by(ENTRY_BYTES).skip(relative);
        let entries = entries.chain(table(DT_JMPREL, DT_PLTRELSZ).step_by(ENTRY_BYTES));
        // SAFETY: the tables are loaded, and each entry names a word of this library and one of its symbols.
        entries.filter_map(move |entry| unsafe {
            let [offset, info] = ptr::with_exposed_provenance::<[usize; 2]>(entry).read();
            KINDS.contains(&(info as u32)).then(|| {
                let (symbol, place) = (ptr::with_exposed_provenance_mut::<Elf64_Sym>(self.symbols), self.base + offset);
                (place, symbol.add(info >> 32), ptr::with_exposed_provenance::<usize>(place).read_unaligned())
            })
        })
    }

    /// Changes a word, even if it is read-only. No other thread may run yet. False if the kernel forbids that.
    pub(crate) fn overwrite(self, place: usize, word: usize) -> bool {
        let Some((_, protection)) = self.segment_around(place).filter(|_| place.is_multiple_of(size_of::<usize>()))
        else {
            return false;
        };
        let page = place - place % PAGE_BYTES;
        let constants = self.headers.iter().filter(|header| header.p_type == libc::PT_GNU_RELRO);
        // The dynamic linker rounds both of their ends down.
        let is_constant =
            constants.map(|header| self.range_of(header)).any(|range| range.contains(&(page + PAGE_BYTES - 1)));
        let protection = if is_constant { libc::PROT_READ } else { protection };
        let protect = |protection: c_int| {
            // SAFETY: the page keeps every right that it had.
            unsafe { bypass(&Call::new(libc::SYS_mprotect, &[page, PAGE_BYTES, protection.cast_unsigned() as usize])) }
                .is_ok()
        };
        // SAFETY: the word is aligned, and has been made writable.
        let write = || unsafe { ptr::with_exposed_provenance_mut::<usize>(place).write(word) };
        protect(protection | libc::PROT_WRITE).then(|| (write(), protect(protection))).is_some()
    }

    /// Makes its table of symbols give `address` for `name` from now on.
    pub(crate) fn redefine(self, name: &CStr, address: usize) -> bool {
        self.places_of(name).all(|place| self.overwrite(place, address.wrapping_sub(self.base)))
    }

    /// Where its table of symbols has the value of `name`, for each version.
    pub(crate) fn places_of(self, name: &CStr) -> impl Iterator<Item = usize> {
        self.definitions(name).map(|symbol| symbol.addr() + std::mem::offset_of!(Elf64_Sym, st_value))
    }

    /// Makes the dynamic linker pass `name` by in this library from now on, as it does any symbol whose value is zero.
    pub(crate) fn withdraw(self, name: &CStr) {
        self.redefine(name, self.base);
    }

    pub(crate) fn defines(self, name: &CStr) -> bool {
        self.definitions(name).next().is_some()
    }

    /// Whether it has a definition of `name` without a version, which serves whoever asks.
    pub(crate) fn defines_for_all_versions(self, name: &CStr) -> bool {
        self.definitions(name).any(|symbol| self.version_of(symbol) == NO_VERSION)
    }

    fn version_of(self, symbol: *mut Elf64_Sym) -> u16 {
        if self.versions == 0 {
            return NO_VERSION;
        }
        let index = (symbol.addr() - self.symbols) / size_of::<Elf64_Sym>();
        // SAFETY: there is a version for each symbol.
        unsafe { ptr::with_exposed_provenance::<u16>(self.versions).add(index).read() }
    }

    /// The newest version in which it defines `name`.
    pub(crate) fn newest_version(self, name: &CStr) -> Option<&'static CStr> {
        self.version_name(self.definitions(name).find(|&symbol| self.version_of(symbol) & IS_OLD == 0)?)
    }

    fn version_name(self, symbol: *mut Elf64_Sym) -> Option<&'static CStr> {
        let index = usize::from(Some(self.version_of(symbol) & !IS_OLD).filter(|&index| index > NO_VERSION)?);
        // SAFETY: the tables are loaded, and every offset below is that of a field in ELF's records of versions.
        let word = |at: usize| unsafe { ptr::with_exposed_provenance::<u32>(at).read_unaligned() } as usize;
        let chain = |first: Option<usize>, link: usize| {
            std::iter::successors(first, move |&at| (word(at + link) != 0).then(|| at + word(at + link)))
        };
        let defined = chain(self.find_table(DT_VERDEF), 16).find(|at| word(at + 4) & 0xffff == index);
        let mut needed = chain(self.find_table(DT_VERNEED), 12).flat_map(|file| chain(Some(file + word(file + 8)), 12));
        let field = defined
            .map(|at| at + word(at + 12))
            .or_else(|| Some(needed.find(|at| word(at + 4) >> 16 == index)? + 8))?;
        // SAFETY: the field holds the place of one of its strings.
        Some(unsafe { CStr::from_ptr(ptr::with_exposed_provenance(self.strings + word(field))) })
    }

    /// The code of the newest version of its function of this name.
    pub(crate) fn function(self, name: &CStr) -> Option<usize> {
        const STT_FUNC: u8 = 2;
        const STT_GNU_IFUNC: u8 = 10;
        let symbol = self.definitions(name).find(|&symbol| self.version_of(symbol) & IS_OLD == 0)?;
        // SAFETY: it is one of this library's symbols. An indirect function's address is that of one which chooses it.
        unsafe {
            match (*symbol).st_info & 0xf {
                STT_FUNC => Some(self.address_of(symbol)),
                STT_GNU_IFUNC => {
                    Some(std::mem::transmute::<usize, extern "C" fn() -> usize>(self.address_of(symbol))())
                }
                _ => None,
            }
        }
    }

    /// The symbol at `index` of its table, if the dynamic linker would bind others to it.
    fn definition_at(self, index: usize) -> Option<*mut Elf64_Sym> {
        const SHN_UNDEF: u16 = 0;
        const STB_LOCAL: u8 = 0;
        let symbol = ptr::with_exposed_provenance_mut::<Elf64_Sym>(self.symbols).wrapping_add(index);
        // SAFETY: the index comes from its hash table.
        let Elf64_Sym { st_info, st_shndx, st_value, .. } = unsafe { symbol.read() };
        // A System V table has the library's imports too. One with a value is the address by which an executable knows a function.
        let is_import = st_shndx == SHN_UNDEF && st_value == 0;
        (!is_import && st_info >> 4 != STB_LOCAL).then_some(symbol)
    }

    pub(crate) fn exports(self) -> impl Iterator<Item = (&'static CStr, usize)> {
        let indices = self.hash_table.into_iter().flat_map(HashTable::all);
        let symbols = indices.filter_map(move |index| self.definition_at(index));
        symbols.map(move |symbol| (self.name_of(symbol), self.address_of(symbol)))
    }

    /// Its definitions of `name`. There is one for each version.
    fn definitions(self, name: &CStr) -> impl Iterator<Item = *mut Elf64_Sym> {
        let indices = self.hash_table.into_iter().flat_map(move |table| table.candidates(name));
        indices.filter_map(move |index| self.definition_at(index)).filter(move |&symbol| self.name_of(symbol) == name)
    }

    fn name_of(self, symbol: *mut Elf64_Sym) -> &'static CStr {
        // SAFETY: it is one of this library's symbols.
        unsafe { CStr::from_ptr(ptr::with_exposed_provenance(self.strings + (*symbol).st_name as usize)) }
    }

    fn address_of(self, symbol: *mut Elf64_Sym) -> usize {
        // SAFETY: it is one of this library's symbols.
        self.base.wrapping_add(unsafe { (*symbol).st_value } as usize)
    }
}
