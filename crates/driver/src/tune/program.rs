//! The executable or shared library that is being tuned or explained.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ffi::OsStr;
use std::fs::Permissions;
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, bail, ensure};
use walkdir::WalkDir;

use super::turn::Turn;
use crate::link::{Bundle, Interface, Relink, replace};
use crate::{seal, section, toolchain};

/// The x86-64 ABI fixes this path.
const LOADER: &str = "/lib64/ld-linux-x86-64.so.2";

const ORIGINAL_EXTENSION: &str = "farside-original";

/// An executable or a shared library, read into memory.
pub struct Program {
    /// Where it was found.
    pub path: PathBuf,
    /// It was named as a library, and so is tuned in place.
    pub is_library: bool,
    contents: Vec<u8>,
}

impl Program {
    /// Finds `name` as a shell would, or else in the current folder.
    pub fn open(name: &OsStr) -> Result<Self> {
        let path = if name.as_encoded_bytes().contains(&b'/') { None } else { which::which(name).ok() };
        let path = path.unwrap_or_else(|| name.into());
        let contents = std::fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        Ok(Self { path, is_library: false, contents })
    }

    /// Opens each of `paths` that is a file, and in each folder the shared libraries that were built with Farside.
    ///
    /// No other tuning changes them while the turns are held.
    pub fn find_libraries(paths: &[PathBuf]) -> Result<(Vec<Self>, Vec<Turn>)> {
        let files = paths.iter().map(|path| possible_libraries(path)).collect::<Result<Vec<_>>>()?;
        // All take their turns in one order, so none waits for another that waits for it.
        let in_order = BTreeSet::from_iter(files.iter().flatten());
        let turns = in_order.into_iter().map(|file| Turn::take(file)).collect::<Result<_, _>>()?;

        let mut found = BTreeMap::new();
        for (path, files) in paths.iter().zip(files) {
            let has_any = !files.is_empty();
            for real in files {
                restore(&real);
                let library = Self { is_library: true, ..Self::open(real.as_os_str())? };
                found.insert(real, library);
            }
            ensure!(
                has_any,
                "{} holds no shared library that was built with farside-cc, farside-c++ or `cargo farside`",
                path.display()
            );
        }
        Ok((found.into_values().collect(), turns))
    }

    /// Puts the file `new` in this one's place, with the same owners and mode.
    pub fn replace_by(&self, new: &Path) -> Result<()> {
        ensure!(
            std::fs::read(&self.path)? == self.contents,
            "it has been built or installed again during the tuning; tune the new one"
        );
        let old = self.path.metadata()?;
        std::fs::set_permissions(new, old.permissions())?;
        replace(&self.path, new)?;
        // Only root may give a file away, and others only to their own groups.
        let _ = (chown(&self.path, None, Some(old.gid())), chown(&self.path, Some(old.uid()), None));
        Ok(())
    }

    /// Writes the `tuned` form of this file to `path`, which may be its own.
    pub fn publish(&self, tuned: &Path, path: &Path) -> Result<()> {
        if std::path::absolute(path)? == std::path::absolute(&self.path)? {
            return self.replace_by(tuned);
        }
        // Nobody may read it who may not read the original.
        let mode = tuned.metadata()?.mode() & (self.path.metadata().map_or(0, |it| it.mode()) | 0o700);
        std::fs::set_permissions(tuned, Permissions::from_mode(mode))?;
        Ok(replace(path, tuned)?)
    }

    /// The name of its file.
    pub fn name(&self) -> String {
        self.path.file_name().unwrap_or_default().to_string_lossy().into_owned()
    }

    /// The contents of one of its sections.
    pub fn section(&self, name: &str) -> Option<&[u8]> {
        section::find(&self.contents, name)
    }

    /// Its bundle, as it is stored.
    pub fn bundle(&self) -> Result<&[u8]> {
        ensure!(
            !seal::is_broken(&self.contents, seal::IN_PROGRAM),
            "the code or data of {} has been edited since it was linked, and tuning would undo that; tune it first, and then edit it",
            self.path.display()
        );
        ensure!(
            self.section(Bundle::SECTION).is_none() || !seal::has_appendix(&self.contents),
            "data has been appended to {}, and tuning would lose it; tune it first, and then append that",
            self.path.display()
        );
        self.section(Bundle::SECTION).with_context(|| {
            format!(
                "{} was not built with Farside, or its {} section has been stripped; \
                 build it with farside-cc, farside-c++ or `cargo farside`, and without -static",
                self.path.display(),
                Bundle::SECTION
            )
        })
    }

    /// What other files see of it.
    pub fn interface(&self) -> Result<Interface> {
        Interface::of(&self.contents).with_context(|| format!("cannot read {}", self.path.display()))
    }

    /// Asks the loader where each of its shared libraries is.
    pub fn libraries(&self) -> Result<HashMap<String, PathBuf>> {
        // Given only a name, the loader would search for the program; and `$ORIGIN` is where the program really is.
        let path = self.path.canonicalize()?;
        let listing = toolchain::capture(Command::new(LOADER).arg(path).env("LD_TRACE_LOADED_OBJECTS", "1"))?;
        let mut libraries = HashMap::new();
        for (name, place) in listing.lines().filter_map(|line| line.trim().split_once(" => ")) {
            match place.rsplit_once(" (0x") {
                // The relink brings its own runtime.
                _ if name == farside_abi::RUNTIME_LIBRARY => {}
                Some((path, _)) => drop(libraries.insert(name.to_owned(), path.into())),
                None => bail!("{} needs {name}, which cannot be found; set LD_LIBRARY_PATH", self.path.display()),
            }
        }
        // One that is needed by its path is listed without a name.
        let paths = listing.lines().filter_map(|line| Some(line.trim().rsplit_once(" (0x")?.0));
        let paths = paths.filter(|path| path.contains('/') && !path.contains(" => ") && *path != LOADER);
        libraries.extend(paths.map(|path| (path.to_owned(), path.into())));
        Ok(libraries)
    }
}

/// The real path of the file `path`, or of each library in that folder that Farside has built or that stands in for one.
fn possible_libraries(path: &Path) -> Result<Vec<PathBuf>> {
    let (is_folder, mut found) = (path.is_dir(), Vec::new());
    for entry in WalkDir::new(path).into_iter().filter_entry(|entry| !is_ours(entry.path())) {
        let entry = entry.with_context(|| format!("cannot read {}", path.display()))?;
        if is_folder {
            if !entry.path().is_file() || !entry.file_name().to_string_lossy().contains(".so") {
                continue;
            }
            let library = Program::open(entry.path().as_os_str())?;
            let is_debug_information = library.section(".text").is_some_and(<[u8]>::is_empty);
            if is_debug_information
                || [Bundle::SECTION, Relink::TEMPORARY_SECTION].iter().all(|name| library.section(name).is_none())
            {
                continue;
            }
        }
        // The file is replaced, and the links to it stay.
        found.push(entry.path().canonicalize()?);
    }
    Ok(found)
}

/// Where a library is kept while an instrumented one stands in for it.
pub fn original(library: &Path) -> PathBuf {
    library.with_added_extension(ORIGINAL_EXTENSION)
}

fn is_ours(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == ORIGINAL_EXTENSION)
}

/// Puts the real library back if a stand-in is in its place, as it is after a tuning that was killed. Anything else there is newer.
pub fn restore(library: &Path) {
    if !original(library).exists() {
        return;
    }
    match std::fs::read(library) {
        Ok(contents) if section::find(&contents, Relink::TEMPORARY_SECTION).is_none() => {
            drop(std::fs::remove_file(original(library)));
        }
        _ => drop(std::fs::rename(original(library), library)),
    }
}
