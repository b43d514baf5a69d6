//! The folder that a user puts on `PYTHONPATH`.
//!
//! ```text
//! sitecustomize.py       Python runs it first. It redirects imports, if the installed package is still the same
//! tuned/packages.json    what it redirects
//! tuned/numpy/...        what the recipes made, laid out as in site-packages
//! ```

use std::ffi::OsString;
use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use walkdir::WalkDir;

use super::build::Build;

const HOOK_NAME: &str = "sitecustomize.py";
const HOOK: &str = include_str!("../../recipes/sitecustomize.py");
const TUNED: &str = "tuned";
const MANIFEST: &str = "tuned/packages.json";

/// Such a folder, and a draft of its next contents. The folder stays as it was until the draft is [published](Self::publish).
pub struct Overlay {
    pub folder: PathBuf,
    draft: PathBuf,
    _lock: File,
}

impl Overlay {
    pub fn open(folder: &Path) -> Result<Self> {
        fs::create_dir_all(folder).with_context(|| format!("cannot make {}", folder.display()))?;
        let folder = folder.canonicalize()?;
        let has_other_hook = fs::read(folder.join(HOOK_NAME))
            .is_ok_and(|hook| String::from_utf8_lossy(&hook).lines().next() != HOOK.lines().next());
        let has_other_tuned = folder.join(TUNED).exists() && !folder.join(MANIFEST).exists();
        let is_site = fs::read_dir(&folder)?.flatten().any(|it| it.path().extension() == Some("dist-info".as_ref()));
        ensure!(
            !(has_other_hook || has_other_tuned || is_site),
            "{} holds installed packages, or a {HOOK_NAME} or `{TUNED}` that is not ours; name a folder of its own",
            folder.display()
        );
        let lock = File::open(&folder)?;
        lock.try_lock().with_context(|| format!("another tuning is writing to {}", folder.display()))?;
        let draft = folder.join(".farside-draft");
        // A tuning that was killed has left it.
        let _ = fs::remove_dir_all(&draft);
        fs::create_dir_all(draft.join(TUNED)).with_context(|| format!("cannot write to {}", folder.display()))?;
        fs::write(draft.join(HOOK_NAME), HOOK)?;
        Ok(Self { folder, draft, _lock: lock })
    }

    /// The user's `PYTHONPATH` without the folder, so that the stock packages are loaded.
    pub fn stock_path(&self) -> Result<OsString> {
        self.python_path(None)
    }

    /// The user's `PYTHONPATH` with the draft for the folder.
    pub fn draft_path(&self) -> Result<OsString> {
        self.python_path(Some(self.draft.clone()))
    }

    fn python_path(&self, first: Option<PathBuf>) -> Result<OsString> {
        let users = std::env::var_os("PYTHONPATH").filter(|path| !path.is_empty());
        let is_other = |path: &PathBuf| !path.canonicalize().is_ok_and(|path| path == self.folder);
        let others = users.iter().flat_map(std::env::split_paths).filter(is_other);
        std::env::join_paths(first.into_iter().chain(others)).context("that folder cannot be on PYTHONPATH")
    }

    /// Copies what was built into the draft, and returns the libraries there that are to be tuned.
    pub fn add(&self, build: &Build) -> Result<Vec<PathBuf>> {
        let tuned = self.draft.join(TUNED);
        for entry in WalkDir::new(&build.folder).follow_links(true) {
            let entry = entry?;
            let copy = tuned.join(entry.path().strip_prefix(&build.folder)?);
            if entry.file_type().is_dir() {
                fs::create_dir_all(copy)?;
            } else {
                fs::copy(entry.path(), copy)?;
            }
        }
        Ok(build.tunable_in(&build.folder).iter().map(|path| tuned.join(path)).collect())
    }

    /// Has the draft stand in for just these packages.
    pub fn redirect(&self, builds: &[Build]) -> Result<()> {
        let entry = |Build { package, folder, .. }: &Build| {
            let is_rebuilt = |path: &&str| folder.join(path).exists() && !path.contains(".libs/");
            serde_json::json!({
                "name": package.name,
                "version": package.version,
                "info": package.info,
                "records": package.records,
                "files": package.libraries().filter(is_rebuilt).collect::<Vec<_>>(),
            })
        };
        let entries: Vec<_> = builds.iter().map(entry).collect();
        Ok(fs::write(self.draft.join(MANIFEST), serde_json::to_vec_pretty(&entries)?)?)
    }

    /// Files are renamed and never overwritten, so a running job keeps those that it has loaded.
    pub fn publish(&self) -> Result<()> {
        if self.folder.join(TUNED).exists() {
            fs::rename(self.folder.join(TUNED), self.draft.join("old"))?;
        }
        [TUNED, HOOK_NAME]
            .into_iter()
            .try_for_each(|name| Ok(fs::rename(self.draft.join(name), self.folder.join(name))?))
    }

    /// Where a file of the draft is once that is published.
    pub fn published(&self, file: &Path) -> PathBuf {
        self.folder.join(file.strip_prefix(&self.draft).unwrap_or(file))
    }
}

impl Drop for Overlay {
    fn drop(&mut self) {
        let _ = fs::remove_dir_all(&self.draft);
    }
}
