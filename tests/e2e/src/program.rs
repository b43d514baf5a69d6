//! Test programs, built by the stock compiler and by Farside's.
//!
//! Builds are kept under `target/e2e` and shared between tests, until the sources or the tools change.

use std::fs::File;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use crate::{Run, command, root, tools};

/// One program, built twice.
#[derive(Clone, Debug)]
pub struct Program {
    /// The stock compiler's build, which says what the right output is.
    pub stock: PathBuf,
    /// Farside's build, untuned.
    pub far: PathBuf,
}

impl Program {
    /// Builds one C or C++ file of `tests/programs`, with `-O2 -g -pthread` and then `flags`.
    ///
    /// The stock build finds no `farside.h`, so a program that needs it asks `__has_include`.
    pub fn compile(source: &str, flags: &[&str]) -> Self {
        let source = root().join("tests/programs").join(source);
        let name = source.file_stem().unwrap().to_str().unwrap();
        let is_c = source.extension().is_some_and(|extension| extension == "c");
        let [stock, far] =
            if is_c { ["clang-22", "farside-cc"] } else { ["clang++-22", "farside-c++"] }.map(|compiler| {
                let output = folder((&source, flags, compiler)).join(name);
                build_if_stale(&output, &[source.parent().unwrap()], || {
                    command(compiler)
                        .args(["-O2", "-g", "-pthread"])
                        .arg(&source)
                        .args(flags)
                        .arg("-o")
                        .arg(&output)
                        .success();
                });
                output
            });
        Self { stock, far }
    }

    /// Builds one of `bench/jobs`.
    pub fn job(name: &str) -> Self {
        Self::make("bench/jobs", name)
    }

    /// Builds `name` in a folder, named from the root, whose Makefile works like that of `bench/jobs`.
    pub fn make(sources: &str, name: &str) -> Self {
        let sources = root().join(sources);
        let [stock, far] = [&[][..], &["CC=farside-cc", "CXX=farside-c++", "CARGO=cargo farside"]].map(|compilers| {
            let folder = folder((&sources, name, compilers));
            build_if_stale(&folder.join(name), &[&sources], || {
                let out = format!("OUT={}", folder.display());
                command("make").arg("-sBC").arg(&sources).arg(out).args(compilers).arg(name).success();
            });
            folder.join(name)
        });
        Self { stock, far }
    }

    /// Tunes Farside's build on `arguments`, and returns the tuned program.
    pub fn tune(&self, arguments: &[&str]) -> PathBuf {
        let output = folder((&self.far, arguments)).join(self.far.file_name().unwrap()).with_extension("tuned");
        build_if_stale(&output, &[&self.far], || {
            command("farside").args(["tune", "-o"]).arg(&output).arg("--").arg(&self.far).args(arguments).success();
        });
        output
    }

    /// What the stock build prints.
    pub fn stock_output(&self, arguments: &[&str]) -> String {
        command(&self.stock).args(arguments).success()
    }
}

/// The folder for the build that `recipe` describes.
fn folder(recipe: impl Hash) -> PathBuf {
    let mut hasher = DefaultHasher::new();
    recipe.hash(&mut hasher);
    let folder = root().join(format!("target/e2e/{:016x}", hasher.finish()));
    std::fs::create_dir_all(&folder).unwrap();
    folder
}

/// Calls `build`, under a lock that holds across test processes, unless `output` is newer than `inputs` and the tools.
fn build_if_stale(output: &Path, inputs: &[&Path], build: impl FnOnce()) {
    let lock = File::create(output.with_extension("lock")).unwrap();
    lock.lock().unwrap();
    let compilers = ["farside-cc", "farside-ld", "cargo-farside", "farside-tune"].map(|name| tools().join(name));
    let newest_input =
        inputs.iter().copied().chain(compilers.iter().map(PathBuf::as_path)).map(modified).max().flatten();
    let stamp = output.with_extension("built");
    if modified(&stamp) <= newest_input {
        // Cargo does not know that the linker has changed, and would keep what the old one made.
        let _ = std::fs::remove_dir_all(output.with_file_name("cargo"));
        build();
        std::fs::write(stamp, "built\n").unwrap();
    }
}

/// The last change of a file, or of any file in a folder apart from builds.
fn modified(path: &Path) -> Option<SystemTime> {
    let Ok(entries) = std::fs::read_dir(path) else { return path.metadata().ok()?.modified().ok() };
    entries.flatten().filter(|entry| entry.file_name() != "target").filter_map(|entry| modified(&entry.path())).max()
}
