//! The installed distributions to which a run's libraries belong.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use super::survey::Use;
use crate::link::{Interface, origin};

/// An installed distribution of which the run has loaded some library.
pub struct Installed {
    /// In lower case, with underscores.
    pub name: String,
    pub version: String,
    /// The folder that it is installed in.
    pub site: PathBuf,
    /// Its `.dist-info` folder there.
    pub info: String,
    /// The lines of its `RECORD` that name a library, each with a hash. They tell one build from another.
    pub records: Vec<String>,
    /// The share of each library that was loaded, by its path in `site`.
    pub loaded: BTreeMap<String, f64>,
    /// The interpreter that loaded them.
    pub python: PathBuf,
}

impl Installed {
    pub fn owning(files: &BTreeMap<PathBuf, Use>) -> Vec<Self> {
        let folders: BTreeSet<_> = files.keys().flat_map(|file| file.ancestors().skip(1)).collect();
        let entries = folders.into_iter().flat_map(fs::read_dir).flatten().flatten();
        let mut all: Vec<_> = entries.filter_map(|entry| Self::read(&entry.path(), files)).collect();
        // An upgrade may leave the old version's folder behind.
        all.sort_by_key(|it| (it.name.clone(), !it.is_as_recorded()));
        all.dedup_by(|a, b| a.name == b.name);
        all
    }

    fn read(folder: &Path, files: &BTreeMap<PathBuf, Use>) -> Option<Self> {
        let (site, info) = (folder.parent()?, folder.file_name()?.to_str()?);
        let (name, version) = info.strip_suffix(".dist-info")?.split_once('-')?;
        let record = fs::read_to_string(folder.join("RECORD")).ok()?;
        let records: Vec<_> = record.lines().filter(|line| is_library(path_in(line))).map(String::from).collect();
        let used = || records.iter().map(|line| path_in(line)).filter_map(|it| Some((it, files.get(&site.join(it))?)));
        Some(Self {
            name: name.to_lowercase().replace('.', "_"),
            version: version.into(),
            site: site.into(),
            info: info.into(),
            loaded: used().map(|(path, used)| (path.into(), used.share)).collect(),
            python: used().next()?.1.program.clone(),
            records: records.clone(),
        })
    }

    /// The paths in `site` of all its libraries.
    pub fn libraries(&self) -> impl Iterator<Item = &str> {
        self.records.iter().map(|line| path_in(line))
    }

    /// The published wheels are. What a user, a system or conda has built from source is not.
    pub fn is_manylinux_wheel(&self) -> bool {
        let tags = fs::read_to_string(self.site.join(&self.info).join("WHEEL"));
        tags.is_ok_and(|tags| tags.contains("-manylinux")) && self.is_as_recorded()
    }

    fn is_as_recorded(&self) -> bool {
        self.records.iter().all(|line| {
            let recorded_bytes = line.rsplit(',').next().and_then(|bytes| bytes.parse().ok());
            recorded_bytes.is_none()
                || recorded_bytes == self.site.join(path_in(line)).metadata().ok().map(|it| it.len())
        })
    }

    /// Whether one of its libraries is imported by Python, links to none of the others, and looks for none by its own place.
    pub fn is_lone_extension(&self, path: &str) -> bool {
        let contents = fs::read(self.site.join(path)).unwrap_or_default();
        let is_own = |name: &String| self.libraries().any(|other| other.rsplit('/').next() == Some(name));
        memchr::memmem::find(&contents, b"\0PyInit_").is_some()
            && !origin::is_named_in(&contents)
            && Interface::of(&contents).is_ok_and(|it| !it.needed.iter().any(is_own))
    }
}

impl std::fmt::Display for Installed {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "{} {}", self.name, self.version)
    }
}

fn path_in(record: &str) -> &str {
    record.rsplitn(3, ',').last().unwrap_or_default()
}

fn is_library(path: &str) -> bool {
    path.ends_with(".so") || path.contains(".so.")
}
