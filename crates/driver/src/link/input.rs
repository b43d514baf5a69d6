//! Finds the files that a link line names, as lld will, and gathers them into a [`Bundle`].
//!
//! Nothing here fails: what cannot be found or read stays on the line as it was, and lld reports it.

use std::collections::HashSet;
use std::io::Read;
use std::path::{Path, PathBuf};

use object::elf::{DT_SONAME, ET_DYN, ET_REL, FileHeader64};
use object::read::archive::ArchiveFile;
use object::read::elf::{Dyn, FileHeader};
use object::{Endianness, LittleEndian};

use super::bundle::{Bundle, Part};
use super::line::{self, REPORTS, Word};
use super::member;
use super::named::{self, Named};
use crate::seal;

/// Files here are installed, not built, and are expected to be there still when the program is tuned.
const SYSTEM_FOLDERS: &[&str] = &["/lib", "/lib64", "/usr/lib", "/usr/lib64", "/usr/local/lib"];

/// Options that name a file which lld reads.
#[rustfmt::skip]
const READS_A_FILE: &[&str] = &[
    "call-graph-ordering-file", "default-script", "dynamic-list", "export-dynamic-symbol-list", "retain-symbols-file",
    "script", "symbol-ordering-file", "version-script",
];

/// Options that mean nothing to the next link, besides [`REPORTS`]. lld searches archives again without being told of a group.
#[rustfmt::skip]
const FOR_THIS_LINK_ONLY: &[&str] = &[
    "(", ")", "dependency-file", "end-group", "fat-lto-objects", "o", "output", "start-group", "thinlto-cache-dir",
];

/// The options that change how later inputs are treated.
#[derive(Clone, Copy, Default)]
struct Mode {
    is_static: bool,
    is_whole_archive: bool,
    is_lazy: bool,
    is_binary: bool,
}

#[derive(Default)]
struct Collector {
    library_folders: Vec<PathBuf>,
    /// The link compiles the bitcode of fat objects, and ignores their machine code.
    prefers_bitcode: bool,
    mode: Mode,
    saved_modes: Vec<Mode>,
    parts: Vec<Part>,
    /// The files that [`Self::name`] has seen. Scripts can name each other.
    named: HashSet<PathBuf>,
}

/// The link that `words` describe, free of the build folder.
pub fn collect(words: &[Word]) -> Bundle {
    // Every `-L` applies to every `-l`, whatever their order.
    let library_folders = line::values(words, &["L", "library-path"]).map(PathBuf::from);
    let prefers_bitcode = line::values(words, &["fat-lto-objects"]).next().is_some();
    let mut collector =
        Collector { library_folders: library_folders.collect(), prefers_bitcode, ..Collector::default() };
    for word in words {
        let (replacement, spelling) = match word {
            Word::Input(path) => (collector.file(Path::new(path), path), std::slice::from_ref(path)),
            Word::Option { name, value, spelling } => (collector.option(name, value), &spelling[..]),
        };
        let verbatim = || spelling.iter().cloned().map(Part::Verbatim).collect();
        collector.parts.extend(replacement.unwrap_or_else(verbatim));
    }
    Bundle { parts: collector.parts, ..Bundle::default() }
}

// These methods return what replaces a word, or `None` to keep it as it was written.
impl Collector {
    fn option(&mut self, name: &str, value: &str) -> Option<Vec<Part>> {
        match name {
            "l" | "library" => return self.library(value),
            "L" | "library-path" => return (!is_system(Path::new(value))).then(Vec::new),
            "T" => return self.option("script", value),
            "start-lib" | "end-lib" => {
                self.mode.is_lazy = name == "start-lib";
                return Some(Vec::new());
            }
            "Bstatic" | "static" | "dn" | "non_shared" => self.mode.is_static = true,
            "Bdynamic" | "dy" | "call_shared" => self.mode.is_static = false,
            "whole-archive" => self.mode.is_whole_archive = true,
            "no-whole-archive" => self.mode.is_whole_archive = false,
            "b" | "format" => self.mode.is_binary = value == "binary",
            "push-state" => self.saved_modes.push(self.mode),
            "pop-state" => self.mode = self.saved_modes.pop().unwrap_or(self.mode),
            _ if FOR_THIS_LINK_ONLY.contains(&name) || REPORTS.contains(&name) => return Some(Vec::new()),
            _ if READS_A_FILE.contains(&name) => {
                let contents = std::fs::read(value).ok()?;
                if name == "script" {
                    self.name_inputs_of_script(Path::new(value), &contents);
                }
                return Some(vec![Part::File { prefix: format!("--{name}="), contents }]);
            }
            _ => {}
        }
        None
    }

    fn library(&mut self, name: &str) -> Option<Vec<Part>> {
        let (path, file_name) = self.find_library(name)?;
        self.file(&path, &file_name)
    }

    fn find_library(&self, name: &str) -> Option<(PathBuf, String)> {
        let file_names = match name.strip_prefix(':') {
            Some(exact) => vec![exact.to_owned()],
            None if self.mode.is_static => vec![format!("lib{name}.a")],
            None => vec![format!("lib{name}.so"), format!("lib{name}.a")],
        };
        let mut candidates =
            self.library_folders.iter().flat_map(|folder| file_names.iter().map(move |name| (folder.join(name), name)));
        candidates.find(|(path, _)| path.is_file()).map(|(path, name)| (path, name.clone()))
    }

    /// Notes a file that the next link will read again, if any of it becomes part of the program.
    fn name(&mut self, path: &Path) -> Option<()> {
        if !self.named.insert(path.into()) || !self.mode.is_binary && has_type(path, ET_DYN) {
            return None;
        }
        let contents = std::fs::read(path).ok()?;
        if self.mode.is_binary || ArchiveFile::parse(&*contents).is_ok() || elf_type(&contents).is_some() {
            self.parts.push(Part::Named(Named::new(path, is_system(path), &contents)?));
        } else {
            self.name_inputs_of_script(path, &contents);
        }
        Some(())
    }

    fn name_inputs_of_script(&mut self, script: &Path, contents: &[u8]) {
        for word in named::inputs_of_script(&String::from_utf8_lossy(contents)) {
            let path = if let Some(name) = word.strip_prefix("-l") {
                self.find_library(name).map(|(path, _)| path)
            } else {
                let searched = self.library_folders.iter().map(|folder| folder.join(word));
                [script.with_file_name(word), word.into()].into_iter().chain(searched).find(|path| path.is_file())
            };
            path.and_then(|path| self.name(&path));
        }
    }

    /// A shared library without a soname goes by `loader_name`.
    fn file(&mut self, path: &Path, loader_name: &str) -> Option<Vec<Part>> {
        // The system's objects that are linked whether or not they are wanted must keep their places among the others.
        let has_ending = |ending| path.extension().is_some_and(|extension| extension == ending);
        let is_objects = has_ending("o") || (has_ending("a") && self.mode.is_whole_archive);
        // The symbols of a binary input are named after its path, so it cannot be moved.
        let is_only_named = is_system(path) && !is_objects && !has_our_bitcode(path);
        if is_only_named || self.mode.is_binary {
            self.name(path);
            return None;
        }
        let contents = std::fs::read(path).ok()?;
        if let Ok(archive) = ArchiveFile::parse(&*contents) {
            return self.members(&archive, &contents, path);
        }
        Some(vec![if elf_type(&contents) == Some(ET_DYN) {
            Part::SharedLibrary { name: soname(&contents).unwrap_or_else(|| loader_name.to_owned()), path: path.into() }
        } else {
            self.object(path, &contents, None).unwrap_or_else(|| {
                self.name_inputs_of_script(path, &contents);
                Part::File { prefix: String::new(), contents }
            })
        }])
    }

    fn members(&self, archive: &ArchiveFile, contents: &[u8], path: &Path) -> Option<Vec<Part>> {
        let mut parts = Vec::new();
        for member in archive.members() {
            let member = member.ok()?;
            let name = PathBuf::from(&*String::from_utf8_lossy(member.name()));
            if member.is_thin() {
                parts.extend(self.object(&name, &std::fs::read(path.parent()?.join(&name)).ok()?, Some(path)));
            } else if name.extension().is_none_or(|extension| extension != "rmeta") {
                parts.extend(self.object(&name, member.data(contents).ok()?, Some(path)));
            }
        }
        Some(parts)
    }

    fn object(&self, path: &Path, contents: &[u8], archive: Option<&Path>) -> Option<Part> {
        if !member::is_bitcode(contents) && elf_type(contents) != Some(ET_REL) {
            return None;
        }
        let name = |path: &Path| Some(path.file_name()?.to_string_lossy().into_owned());
        let is_compiled = self.prefers_bitcode && member::offers_bitcode(contents);
        let contents = is_compiled.then(|| member::bitcode(contents)).flatten().unwrap_or(contents);
        Some(Part::Object {
            name: name(path)?,
            contents: member::with_files_read(contents).unwrap_or_else(|| contents.to_vec()),
            archive: archive.and_then(name),
            is_lazy: if archive.is_some() { !self.mode.is_whole_archive } else { self.mode.is_lazy },
        })
    }
}

/// Whether a file or a folder is the machine's, and so is named and not stored.
pub fn is_system(path: &Path) -> bool {
    SYSTEM_FOLDERS.iter().any(|folder| path.starts_with(folder))
}

/// Whether a file is an archive or an object that `farside-cc` has compiled for LTO. A link may compile that, and tuning must then too.
fn has_our_bitcode(path: &Path) -> bool {
    let is_ours = |contents: &[u8]| member::offers_bitcode(contents) && seal::is_in_object(contents);
    objects_in(path).iter().any(|part| matches!(part, Part::Object { contents, .. } if is_ours(contents)))
}

/// The objects in an archive, or the file itself if that is an object.
pub fn objects_in(path: &Path) -> Vec<Part> {
    let contents = if has_type(path, ET_DYN) { Vec::new() } else { std::fs::read(path).unwrap_or_default() };
    match ArchiveFile::parse(&*contents) {
        Ok(archive) => Collector::default().members(&archive, &contents, path).unwrap_or_default(),
        Err(_) => Vec::from_iter(Collector::default().object(path, &contents, None)),
    }
}

/// Whether a file is an ELF file of this `kind`.
pub fn has_type(path: &Path, kind: u16) -> bool {
    const HEADER_BYTES: usize = size_of::<FileHeader64<LittleEndian>>();
    // A header must be aligned, as a vector is.
    first_bytes::<HEADER_BYTES>(path).map(Vec::from).is_some_and(|header| elf_type(&header) == Some(kind))
}

/// How a file starts.
pub fn first_bytes<const COUNT: usize>(path: &Path) -> Option<[u8; COUNT]> {
    let mut start = [0; COUNT];
    std::fs::File::open(path).and_then(|mut file| file.read_exact(&mut start)).ok().map(|()| start)
}

fn elf_type(contents: &[u8]) -> Option<u16> {
    Some(FileHeader64::<LittleEndian>::parse(contents).ok()?.e_type(LittleEndian))
}

/// A shared library's name for itself.
pub fn soname(library: &[u8]) -> Option<String> {
    let endian = Endianness::Little;
    let sections = FileHeader64::<Endianness>::parse(library).ok()?.sections(endian, library).ok()?;
    let (entries, strings) = sections.dynamic(endian, library).ok()??;
    let entry = entries.iter().find(|entry| entry.tag32(endian) == Some(DT_SONAME))?;
    let name = entry.string(endian, sections.strings(endian, library, strings).ok()?).ok()?;
    Some(String::from_utf8_lossy(name).into_owned())
}
