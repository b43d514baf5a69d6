//! Finding the functions that this library stands in for, and seeing to it that nobody else finds them.
//!
//! `dlsym` takes the dynamic linker's lock, and clears the error that `dlerror` would report. So every function is looked up
//! as the library is loaded, and never in the middle of one of the program's calls.
//!
//! Coming first in the order of symbols does not catch a look-up in a handle on the C library, nor the bindings of a library
//! that is opened with `RTLD_DEEPBIND`. So a job [rewrites](redirect) the C library's table of symbols in its own memory.

use std::ffi::{CStr, c_int, c_void};
use std::ops::Range;
use std::ptr;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use farside_abi::PAGE_BYTES;
use farside_gate::{Call, bypass};
use libc::{Elf64_Phdr, Elf64_Sym};

/// A function that is looked up once. The linker gathers them all in one section.
pub(crate) struct Lookup {
    pub(crate) name: &'static CStr,
    pub(crate) find: fn(&CStr) -> usize,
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
        static LOOKUP: $crate::symbols::Lookup = $crate::symbols::Lookup {
            name: $name,
            find: $crate::symbols::$find,
            found: std::sync::atomic::AtomicUsize::new(0),
        };
        std::mem::transmute::<usize, Option<$type>>(LOOKUP.address()).expect("glibc defines it")
    }};
}
pub(crate) use look_up;

/// Makes every [`look_up`] in this library.
pub(crate) fn prepare() {
    unsafe extern "C" {
        static __start_farside_lookups: u8;
        static __stop_farside_lookups: u8;
    }
    let (first, end) = (&raw const __start_farside_lookups, &raw const __stop_farside_lookups);
    // SAFETY: the linker defines these around the section, which holds nothing else.
    let all: &[Lookup] = unsafe {
        std::slice::from_raw_parts(
            ptr::with_exposed_provenance(first.addr()),
            (end.addr() - first.addr()) / size_of::<Lookup>(),
        )
    };
    all.iter().for_each(|lookup| _ = lookup.address());
}

/// The next definition after ours: a later library's, or else the C library's.
///
/// A `dlsym` that fails allocates its message. That would wake the program's allocator, which may well call the very function that
/// is being looked up. So it is asked only for what is there.
pub(crate) fn next(name: &CStr) -> usize {
    let (mut is_later, mut is_there) = (false, false);
    Library::visit_all(&mut |library| {
        is_there |= is_later && library.find_table(DT_GNU_HASH).is_some() && library.definitions(name).next().is_some();
        is_later |= library.contains((next as *const ()).addr());
    });
    // SAFETY: the name is a C string. It can fail only if we were loaded by `dlopen`, and the second call then takes the error back.
    unsafe {
        match is_there.then(|| libc::dlsym(libc::RTLD_NEXT, name.as_ptr()).addr()) {
            None => in_glibc(name),
            Some(0) => (libc::dlerror(), in_glibc(name)).1,
            Some(address) => address,
        }
    }
}

/// The first definition, which is the one that the program calls.
pub(crate) fn first(name: &CStr) -> usize {
    // SAFETY: the name is a C string.
    unsafe { libc::dlsym(libc::RTLD_DEFAULT, name.as_ptr()) }.addr()
}

/// The C library's own definition, whatever other libraries define. 0 if it has none.
pub(crate) fn in_glibc(name: &CStr) -> usize {
    let glibc = Library::glibc();
    glibc.definitions(name).next().map_or(0, |symbol| glibc.address_of(symbol))
}

/// Whether a library that comes between this one and the C library defines `name`.
pub(crate) fn is_defined_later(name: &CStr) -> bool {
    !Library::glibc().contains(next(name))
}

/// The names of the shared libraries that define `name`, without their folders, and whether each defines `mark` too.
pub(crate) fn definers(name: &CStr, mark: &CStr) -> Vec<(&'static [u8], bool)> {
    let mut addresses = Vec::new();
    Library::visit_all(&mut |library| {
        let symbol = library.find_table(DT_GNU_HASH).and_then(|_| library.definitions(name).next());
        addresses.extend(symbol.map(|symbol| library.address_of(symbol)));
    });
    // This finds one in a library with only the older kind of table too.
    addresses.extend((!addresses.is_empty()).then(|| first(name)));
    let file_name = |address: usize| {
        // SAFETY: it fills plain data, and the name that it gives is a C string of the loader's.
        let path = unsafe {
            let mut found = std::mem::zeroed::<libc::Dl_info>();
            (libc::dladdr(ptr::with_exposed_provenance(address), &raw mut found) != 0)
                .then(|| CStr::from_ptr(found.dli_fname))
        };
        path?.to_bytes().rsplit(|&byte| byte == b'/').next()
    };
    let has_mark =
        |library: Library| library.find_table(DT_GNU_HASH).is_some() && library.definitions(mark).next().is_some();
    let in_libraries = addresses.into_iter().filter(|&address| !Library::executable().contains(address));
    in_libraries.filter_map(|address| Some((file_name(address)?, has_mark(Library::around(address))))).collect()
}

/// Makes the C library's table name our stand-ins, and then the `replacements`. Call it last of all, before the program runs.
pub(crate) fn redirect(replacements: &[(&CStr, usize)]) -> Result<(), String> {
    let (glibc, ours) = (Library::glibc(), Library::around((redirect as *const ()).addr()));
    let mut changes = Vec::new();
    for symbol in ours.all_definitions() {
        // Our stand-in calls a later library's, which may look up the C library's in turn.
        let (name, address) = (ours.name_of(symbol), ours.address_of(symbol));
        if glibc.definitions(name).next().is_some() && !is_defined_later(name) {
            changes.push((name, address));
        }
    }
    changes.extend(replacements);
    let (table, protection) =
        glibc.segment_around(glibc.table(DT_SYMTAB)).ok_or("the C library has no table of symbols")?;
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

const DT_STRTAB: usize = 5;
const DT_SYMTAB: usize = 6;
const DT_GNU_HASH: usize = 0x6fff_fef5;

/// A library, or the executable, that is never unloaded.
#[derive(Clone, Copy)]
pub(crate) struct Library {
    base: usize,
    headers: &'static [Elf64_Phdr],
}

#[expect(clippy::cast_possible_truncation, reason = "addresses are 64 bits wide")]
impl Library {
    /// In the order in which they were loaded. None is unloaded meanwhile.
    fn visit_all(mut visit: &mut dyn FnMut(Self)) {
        unsafe extern "C" fn call(info: *mut libc::dl_phdr_info, _: usize, visit: *mut c_void) -> c_int {
            // SAFETY: `dl_iterate_phdr` describes a loaded library, which has that many headers, and passes the visitor on.
            unsafe {
                let headers = std::slice::from_raw_parts((*info).dlpi_phdr, (*info).dlpi_phnum.into());
                (*visit.cast::<&mut dyn FnMut(Library)>())(Library { base: (*info).dlpi_addr as usize, headers });
            }
            0
        }
        // SAFETY: `call` is given what it expects.
        unsafe { libc::dl_iterate_phdr(Some(call), (&raw mut visit).cast()) };
    }

    pub(crate) fn around(address: usize) -> Self {
        let mut found = Self { base: 0, headers: &[] };
        Self::visit_all(&mut |library| found = if library.contains(address) { library } else { found });
        found
    }

    fn glibc() -> Self {
        // SAFETY: it only returns a constant of the C library's.
        Self::around(unsafe { libc::gnu_get_libc_version() }.addr())
    }

    pub(crate) fn executable() -> Self {
        // SAFETY: it only reads the auxiliary vector.
        Self::around(unsafe { libc::getauxval(libc::AT_PHDR) } as usize)
    }

    pub(crate) fn contains(self, address: usize) -> bool {
        self.segment_around(address).is_some()
    }

    /// With its protection.
    pub(crate) fn segment_around(self, address: usize) -> Option<(Range<usize>, c_int)> {
        let mut segments = self.headers.iter().filter(|header| header.p_type == libc::PT_LOAD);
        let header = segments.find(|header| self.range_of(header).contains(&address))?;
        let rights = [(libc::PF_R, libc::PROT_READ), (libc::PF_W, libc::PROT_WRITE), (libc::PF_X, libc::PROT_EXEC)];
        let rights = rights.into_iter().filter(|(flag, _)| header.p_flags & flag != 0).map(|(_, right)| right);
        Some((self.range_of(header), rights.sum()))
    }

    fn range_of(self, header: &Elf64_Phdr) -> Range<usize> {
        let start = self.base + header.p_vaddr as usize;
        start..start + header.p_memsz as usize
    }

    fn table(self, tag: usize) -> usize {
        self.find_table(tag).expect("the library has a table of symbols")
    }

    /// The address that its dynamic section gives for `tag`.
    fn find_table(self, tag: usize) -> Option<usize> {
        let dynamic = self.headers.iter().filter(|header| header.p_type == libc::PT_DYNAMIC);
        let entries = dynamic.flat_map(|header| self.range_of(header).step_by(size_of::<[usize; 2]>()));
        // SAFETY: the section is loaded, and is made of such pairs.
        let mut entries = entries.map(|entry| unsafe { ptr::with_exposed_provenance::<[usize; 2]>(entry).read() });
        let [_, address] = entries.find(|entry| entry[0] == tag)?;
        // The dynamic linker has added the base, unless the section is read-only.
        Some(if address < self.base { self.base + address } else { address })
    }

    /// The symbols in those buckets of its hash table that `choose` picks, given their number.
    fn in_buckets(self, choose: impl FnOnce(usize) -> Range<usize>) -> impl Iterator<Item = *mut Elf64_Sym> {
        let (hashes, symbols) = (self.table(DT_GNU_HASH), self.table(DT_SYMTAB));
        // SAFETY: every index below comes from the table itself.
        let word =
            move |index: usize| unsafe { ptr::with_exposed_provenance::<u32>(hashes).add(index).read() } as usize;
        let (buckets, first_hashed, first_bucket) = (word(0), word(1), 4 + 2 * word(2));
        let ends_chain = move |index: usize| word(first_bucket + buckets + index - first_hashed) & 1 == 1;
        let firsts = choose(buckets).map(move |bucket| word(first_bucket + bucket)).filter(|&first| first != 0);
        firsts
            .flat_map(move |first| {
                std::iter::successors(Some(first), move |&index| (!ends_chain(index)).then_some(index + 1))
            })
            .map(move |index| ptr::with_exposed_provenance_mut(symbols + index * size_of::<Elf64_Sym>()))
    }

    fn all_definitions(self) -> impl Iterator<Item = *mut Elf64_Sym> {
        self.in_buckets(|buckets| 0..buckets)
    }

    /// There is one for each version.
    fn definitions(self, name: &CStr) -> impl Iterator<Item = *mut Elf64_Sym> {
        let hash = name.to_bytes().iter().fold(5381_u32, |hash, &byte| hash.wrapping_mul(33).wrapping_add(byte.into()));
        let bucket = move |buckets| hash as usize % buckets..hash as usize % buckets + 1;
        self.in_buckets(bucket).filter(move |&symbol| self.name_of(symbol) == name)
    }

    fn name_of(self, symbol: *mut Elf64_Sym) -> &'static CStr {
        // SAFETY: it is one of this library's symbols.
        unsafe { CStr::from_ptr(ptr::with_exposed_provenance(self.table(DT_STRTAB) + (*symbol).st_name as usize)) }
    }

    fn address_of(self, symbol: *mut Elf64_Sym) -> usize {
        // SAFETY: it is one of this library's symbols.
        self.base.wrapping_add(unsafe { (*symbol).st_value } as usize)
    }
}
