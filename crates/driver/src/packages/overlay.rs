//! The folder that a user puts on `PYTHONPATH`.
//!
//! ```text
//! sitecustomize.py       Python runs it first, and it runs the finder
//! tuned                  a link to the latest tuning's tree. A process keeps to the tree that it started with
//! tuned/finder.py        redirects imports, if the installed package is still the same
//! tuned/packages.json    what it redirects
//! tuned/stamp            a hash of what went into the tuning, and of what came out
//! tuned/numpy/...        what the recipes made, laid out as in site-packages
//! tuned/.stock/numpy/... the installed extensions that those stand for
//! .farside-trees/        the trees
//! ```

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs::{self, File};
use std::hash::{Hash, Hasher};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use twox_hash::XxHash3_64;
use walkdir::WalkDir;

use super::installed::Installed;

const HOOK_NAME: &str = "sitecustomize.py";
const HOOK: &str = include_str!("../../recipes/sitecustomize.py");
const TUNED: &str = "tuned";
const MANIFEST: &str = "tuned/packages.json";
const STAMP: &str = "stamp";
const TREES: &str = farside_plan::PACKAGE_TREES_FOLDER;

/// How long a tree stays once it has been replaced. Jobs on other machines may be using it, and nothing here shows that.
const OLD_TREE_LIFE: Duration = Duration::from_hours(7 * 24);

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
        fs::write(draft.join(TUNED).join("finder.py"), include_str!("../../recipes/finder.py"))?;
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

    /// Copies the folders that hold the package's libraries `from` a site or a build. Returns the draft's tree.
    pub fn add(&self, package: &Installed, from: &Path) -> Result<PathBuf> {
        let tree = self.draft.join(TUNED);
        for entry in top_folders(package, from).iter().flat_map(|top| WalkDir::new(top).follow_links(true)) {
            let entry = entry?;
            let copy = tree.join(entry.path().strip_prefix(from)?);
            if entry.file_type().is_dir() {
                fs::create_dir_all(copy)?;
            } else {
                fs::copy(entry.path(), copy)?;
            }
        }
        Ok(tree)
    }

    /// Has the draft stand in for just these extensions of these packages. The flag says that a package was copied from its site.
    pub fn redirect<'a>(&self, packages: impl Iterator<Item = (&'a Installed, &'a [String], bool)>) -> Result<()> {
        let (tree, mut entries) = (self.draft.join(TUNED), Vec::new());
        for (package, files, is_copy) in packages {
            for (file, copy) in files.iter().map(|file| (file, tree.join(".stock").join(file))) {
                if !copy.exists() {
                    fs::create_dir_all(copy.with_file_name(""))?;
                    fs::copy(package.site.join(file), copy)?;
                }
            }
            let is_copied = |path: &&str| path.contains(".libs/") && tree.join(path).exists();
            entries.push(serde_json::json!({
                "name": package.name,
                "version": package.version,
                "files": files,
                "is_copy": u8::from(is_copy),
                "bundled": package.libraries().filter(is_copied).collect::<Vec<_>>(),
            }));
        }
        Ok(fs::write(self.draft.join(MANIFEST), serde_json::to_vec_pretty(&entries)?)?)
    }

    /// Whether the folder holds the tuning of these [`inputs`](super::Packages::inputs), undamaged.
    pub fn is_tuned_from(&self, inputs: u64) -> bool {
        let tree = self.folder.join(TUNED);
        let has_hook = fs::read_to_string(self.folder.join(HOOK_NAME)).is_ok_and(|hook| hook == HOOK);
        let stamp = fs::read_to_string(tree.join(STAMP));
        has_hook && stamp.is_ok_and(|stamp| digest(&inputs, &tree).is_ok_and(|it| stamp == it.to_string()))
    }

    /// No file that a running job may use is changed, and each step is one rename. Without `inputs` the folder is never up to date.
    pub fn publish(&self, inputs: Option<u64>) -> Result<()> {
        if let Some(inputs) = inputs {
            let draft_tree = self.draft.join(TUNED);
            fs::write(draft_tree.join(STAMP), digest(&inputs, &draft_tree)?.to_string())?;
        }
        let (link, trees, now) = (self.folder.join(TUNED), self.folder.join(TREES), SystemTime::now());
        let tree = Path::new(TREES).join(now.duration_since(SystemTime::UNIX_EPOCH)?.as_nanos().to_string());
        fs::create_dir_all(&trees)?;
        // A new file has the tree's age count from now. Another user's tree may refuse that, and then its removal too.
        let _ = File::create(link.join("replaced"));
        for old in fs::read_dir(&trees)?.flatten() {
            let is_replaced = link.canonicalize().ok() != Some(old.path());
            if is_replaced && old.metadata()?.modified()? + OLD_TREE_LIFE < now {
                let _ = fs::remove_dir_all(old.path());
            }
        }
        fs::rename(self.draft.join(TUNED), self.folder.join(&tree))?;
        std::os::unix::fs::symlink(&tree, self.draft.join(TUNED))?;
        // As in a copy that followed the link.
        if link.is_dir() && !link.is_symlink() {
            fs::rename(&link, self.folder.join(tree.with_extension("old")))?;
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

/// The folders that hold the package's libraries in a site or a build.
fn top_folders(package: &Installed, within: &Path) -> BTreeSet<PathBuf> {
    let tops = package.libraries().filter_map(|path| Some(within.join(path.split('/').next()?)));
    tops.filter(|top| top.exists() && top.parent() == Some(within) && !top.ends_with("..")).collect()
}

/// A hash of a `seed` and of a package as it is installed.
pub fn digest_installed(seed: &impl Hash, package: &Installed) -> Result<u64> {
    let mut hasher = XxHash3_64::new();
    (seed, &package.name, &package.version, &package.records).hash(&mut hasher);
    top_folders(package, &package.site).iter().try_fold(hasher.finish(), |seed, top| digest(&seed, top))
}

/// A hash of a `seed` and of a tree's files, but for its stamp and for what Python has cached there.
fn digest(seed: &impl Hash, tree: &Path) -> Result<u64> {
    let mut hasher = XxHash3_64::new();
    seed.hash(&mut hasher);
    let entries = WalkDir::new(tree).follow_links(true).sort_by_file_name().into_iter();
    for entry in entries.filter_entry(|entry| entry.file_name() != STAMP && entry.file_name() != "__pycache__") {
        let entry = entry?;
        if entry.file_type().is_file() {
            (entry.path().strip_prefix(tree)?, fs::read(entry.path())?).hash(&mut hasher);
        }
    }
    Ok(hasher.finish())
}

impl Drop for Overlay {
    fn drop(&mut self) {
        let _ = fs::remove_dir_all(&self.draft);
    }
}
