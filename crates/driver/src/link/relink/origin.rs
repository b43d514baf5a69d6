//! Has a second link's file find, from wherever it is written, what the first one finds by [`$ORIGIN`](crate::link::origin).

use std::ffi::OsString;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use object::read::elf::{FileHeader, SectionHeader};
use object::{LittleEndian, bytes_of, elf};

use super::Relink;
use crate::link::Interface;
use crate::link::origin::{self, OPENERS, Origin};
use crate::{section, toolchain};

impl Relink {
    /// Whether the link line gives one of the [`OPENERS`] another meaning. lld cannot wrap a function twice.
    pub(super) fn redefines_an_opener(&self) -> bool {
        self.redefined().iter().any(|name| OPENERS.contains(&name.as_str()))
    }

    /// The folders of the run path as they were, which serve once the original's are gone. They come before the system's, so one is left
    /// out if it has another library in the place of one that the original takes from there.
    pub(super) fn spare_folders(&self, moved: &Interface, new_folder: &Origin) -> Vec<String> {
        let place = |folder: &str, library: &Path| {
            Path::new(&new_folder.expand(folder)).join(library.file_name().unwrap_or_default())
        };
        let is_elsewhere = |library: &&PathBuf| !moved.library_path.iter().any(|it| place(it, library).exists());
        let elsewhere: Vec<_> = self.libraries.iter().filter(is_elsewhere).collect();
        let has_rival = |folder: &str| {
            let differs = |library: &&PathBuf| {
                fs::read(place(folder, library)).is_ok_and(|rival| fs::read(library).ok() != Some(rival))
            };
            elsewhere.iter().any(differs)
        };
        let changed = self.first.library_path.iter().filter(|folder| !moved.library_path.contains(folder));
        changed.filter(|folder| !has_rival(folder)).cloned().collect()
    }

    /// What the link needs besides, for a file with the interface `moved`.
    pub(super) fn follow_origin(&self, moved: &Interface) -> Result<Vec<OsString>> {
        for (old, new) in self.first.needed.iter().zip(&moved.needed) {
            if let Some(library) = self.found_by_origin.get(old) {
                fs::write(self.copy_to_link(old), with_soname(library, new)?)?;
            }
        }
        if moved.origin_in_code == origin::TOKEN {
            return Ok(Vec::new());
        }
        ensure!(
            !self.redefines_an_opener(),
            "it wraps dlopen, which would look for libraries elsewhere; write the tuned program to the original's folder"
        );
        let letters: String = moved.origin_in_code.bytes().map(|byte| format!("\\x{byte:02x}")).collect();
        let (source, object) = (self.write("origin.c", include_bytes!("origin.c"))?, self.folder().join("origin.o"));
        let mut clang = toolchain::llvm_tool("clang");
        clang.args(["-c", "-O2", "-fPIC", "-fno-builtin", "-fvisibility=hidden", "-fcf-protection"]);
        toolchain::capture(clang.arg(format!("-DORIGIN=\"{letters}\"")).arg(source).arg("-o").arg(&object))?;
        let note = section::object_with(&[(Interface::ORIGIN_SECTION, moved.origin_in_code.as_bytes())])?;
        let wraps = OPENERS.map(|name| format!("--wrap={name}").into());
        Ok([object.into(), self.write("origin_note.o", &note)?.into()].into_iter().chain(wraps).collect())
    }

    /// Finds the libraries whose needed names have the token, from the first file's place.
    pub(super) fn find_by_origin(&mut self, first: &Origin) -> Result<()> {
        for name in self.first.needed.iter().filter(|name| origin::is_named_in(name.as_bytes())) {
            let path = PathBuf::from(first.expand(name));
            fs::write(self.copy_to_link(name), with_soname(&path, name)?)?;
            self.found_by_origin.insert(name.clone(), path);
        }
        Ok(())
    }

    /// The file that stands for such a library on the line. lld takes the name that the loader will be given from that.
    pub(super) fn copy_to_link(&self, name: &str) -> PathBuf {
        self.folder().join(format!("by-origin-{:016x}.so", twox_hash::XxHash3_64::oneshot(name.as_bytes())))
    }
}

/// A library with another name for itself. It can be linked to, but not loaded.
fn with_soname(library: &Path, name: &str) -> Result<Vec<u8>> {
    let old = fs::read(library).with_context(|| format!("cannot read {}", library.display()))?;
    let header = elf::FileHeader64::<LittleEndian>::parse(&*old)?;
    let sections = header.sections(LittleEndian, &*old)?;
    let (entries, strings_index) = sections.dynamic(LittleEndian, &*old)?.context("it has no dynamic section")?;
    let last_entry = entries.last().context("its dynamic section is empty")?;
    let strings_header = sections.section(strings_index)?;
    let strings = strings_header.data(LittleEndian, &*old)?;

    // A longer table of strings follows the file. The entry that ended the list gives the name, as lld reads on to the section's end.
    let mut new = [&old, strings, name.as_bytes(), b"\0"].concat();
    let (mut longer, mut soname) = (*strings_header, *last_entry);
    longer.sh_offset.set(LittleEndian, old.len() as u64);
    longer.sh_size.set(LittleEndian, (new.len() - old.len()) as u64);
    soname.d_tag.set(LittleEndian, elf::DT_SONAME.into());
    soname.d_val.set(LittleEndian, strings.len() as u64);
    for (was, is) in [(bytes_of(strings_header), bytes_of(&longer)), (bytes_of(last_entry), bytes_of(&soname))] {
        let offset = was.as_ptr().addr() - old.as_ptr().addr();
        new[offset..][..is.len()].copy_from_slice(is);
    }
    Ok(new)
}
