//! Runs the user's commands on instrumented code, and gathers the profiles of all their processes.

use std::ffi::OsString;
use std::fs;
use std::io::{ErrorKind, Seek};
use std::os::fd::AsFd;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus, Stdio};

use anyhow::{Context, Result, bail, ensure};
use farside_plan::{Document, LOCAL_SHARE_VARIABLE, PROFILE_VARIABLE, Profile};

use super::program::{Program, original, restore};
use crate::link::{replace, side_by_side};
use crate::packages::Training;
use crate::toolchain;

const PRELOAD_VARIABLE: &str = "LD_PRELOAD";

/// What is run to profile the code.
pub struct Workload {
    /// The program, as the user named it.
    name: OsString,
    /// The arguments of each run.
    runs: Vec<Vec<OsString>>,
    /// Our standard input and its first position, if it is a file that can be read again.
    input: Option<(fs::File, u64)>,
    python_path: Option<OsString>,
    trainings: Vec<Training>,
    /// Of the real job's heap.
    local_share: f64,
}

/// A run that did not succeed.
#[derive(Debug, thiserror::Error)]
#[error("{} failed ({status}); tune it with arguments on which it succeeds", name.display())]
pub struct Failed {
    name: OsString,
    /// How it ended.
    pub status: ExitStatus,
}

/// Whether the user sees what a run prints on its standard output.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Output {
    /// As usual.
    Shown,
    /// The next run will print the same.
    Dropped,
}

/// The instrumented files for one round of runs.
#[derive(Default)]
pub struct Instrumented<'a> {
    /// The program's own path, and what to run in its place.
    program: Option<(PathBuf, PathBuf)>,
    /// Each library, and what stands in for it there.
    libraries: Vec<(&'a Program, PathBuf)>,
}

impl<'a> Instrumented<'a> {
    /// Has the file at `path` stand in for `original`.
    pub fn add(&mut self, original: &'a Program, path: PathBuf) {
        if original.is_library {
            self.libraries.push((original, path));
        } else {
            self.program = Some((original.path.clone(), path));
        }
    }
}

impl Workload {
    /// One run of the program `name` for each list of arguments.
    pub fn new(name: OsString, runs: Vec<Vec<OsString>>, local_share: f64) -> Self {
        let file = std::io::stdin().as_fd().try_clone_to_owned().ok().map(fs::File::from);
        let input = file.and_then(|mut file| file.stream_position().ok().map(|start| (file, start)));
        Self { name, runs, input, python_path: None, trainings: Vec::new(), local_share }
    }

    /// Has every run load its Python packages by `path`, and adds the `trainings`.
    pub fn with_packages(self, path: OsString, trainings: Vec<Training>) -> Self {
        Self { python_path: Some(path), trainings, ..self }
    }

    /// Makes all the runs. Returns the profile of each training, and last the merged one of the user's runs.
    pub fn profile(&self, instrumented: &Instrumented, output: Output) -> Result<Vec<Profile>> {
        // Ctrl-C reaches the command too. We outlive it, so as to put the libraries back and remove the program.
        let _held = toolchain::HeldInterrupts::begin();
        let program = instrumented.program.as_ref();
        let neighbour = program.and_then(|(original, stand_in)| copy_beside(original, stand_in).ok());
        let program = neighbour.as_deref().or(program.map(|(_, stand_in)| stand_in.as_path()));
        let stand_ins = instrumented.libraries.iter().map(|(library, stand_in)| StandIn::put(library, stand_in));
        let stand_ins = stand_ins.collect::<Result<Vec<_>>>()?;
        side_by_side(self.trainings.iter().map(Some).chain([None]), |training| {
            let folder = crate::scratch::folder()?;
            let mut variables = vec![
                (PROFILE_VARIABLE, OsString::from(folder.path())),
                (LOCAL_SHARE_VARIABLE, self.local_share.to_string().into()),
            ];
            if !stand_ins.is_empty() {
                // A runtime that only a library brings in comes too late to see `malloc`.
                let mut preload = std::env::var_os(PRELOAD_VARIABLE).unwrap_or_default();
                preload.push(":");
                preload.push(toolchain::runtime_folder()?.join(farside_abi::RUNTIME_LIBRARY));
                variables.push((PRELOAD_VARIABLE, preload));
            }
            match training.zip(self.python_path.as_ref()) {
                Some((training, path)) => drop(toolchain::capture(training.command(path).envs(variables))?),
                None => self.each_run(program, output, |command| toolchain::run(command.envs(variables.clone())))?,
            }
            let profile = self.gather(folder.path())?;
            Ok(Profile { peak_bytes: training.map_or(profile.peak_bytes, |_| Training::HEAP_BYTES), ..profile })
        })
    }

    /// Has `run` make each of the user's runs, with `program` in the place of the one that the user named.
    pub fn each_run(
        &self,
        program: Option<&Path>,
        output: Output,
        mut run: impl FnMut(&mut Command) -> Result<ExitStatus>,
    ) -> Result<()> {
        for arguments in &self.runs {
            let mut command = Command::new(program.unwrap_or(Path::new(&self.name)));
            command.arg0(&self.name).args(arguments).envs(self.python_path.iter().map(|path| ("PYTHONPATH", path)));
            if output == Output::Dropped {
                command.stdout(Stdio::null());
            }
            if let Some((mut file, start)) = self.input.as_ref().map(|(file, start)| (file, *start)) {
                file.seek(std::io::SeekFrom::Start(start))?;
            }
            let status = run(&mut command)?;
            ensure!(status.success(), Failed { name: self.name.clone(), status });
        }
        Ok(())
    }

    fn gather(&self, folder: &Path) -> Result<Profile> {
        let mut paths = fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
        paths.retain(|path| path.extension().is_some_and(|extension| extension == "json"));
        paths.sort();
        let name = self.name.display();
        ensure!(!paths.is_empty(), "{name} left no profile; it must end by returning from main or calling exit");
        let mut merged = Profile::default();
        for path in paths {
            let profile = Profile::from_bytes(&fs::read(path)?)?;
            // A shell or a helper that ran none of the code would only add its own heap.
            if !profile.functions.is_empty() {
                merged.merge(profile);
            }
        }
        Ok(merged)
    }
}

/// A program may look for files beside itself, so its stand-in runs from there, if that folder can be written.
fn copy_beside(original: &Path, stand_in: &Path) -> std::io::Result<tempfile::TempPath> {
    let folder = original.canonicalize()?.with_file_name("");
    let copy = tempfile::Builder::new().prefix(".farside-").tempfile_in(folder)?.into_temp_path();
    fs::copy(stand_in, &copy).map(|_| copy)
}

/// An instrumented library that lies in the real one's place for a while.
///
/// A command may load a library by any spelling of its path, and the library may look for files beside itself. So no other
/// place will do. Each change is one rename, and either file computes the same, so other users of the library are safe.
struct StandIn<'a>(&'a Path);

impl<'a> StandIn<'a> {
    fn put(real: &'a Program, stand_in: &Path) -> Result<Self> {
        let library = &real.path;
        let cannot = || format!("cannot replace {}; tune a copy that you may write to", library.display());
        match fs::hard_link(library, original(library)) {
            // Other machines and containers take no turns with us.
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {
                bail!("another tuning is using {}; try again when that has ended", library.display())
            }
            outcome => outcome.or_else(|_| replace(&original(library), library)).with_context(cannot)?,
        }
        let guard = Self(library);
        real.replace_by(stand_in).with_context(|| format!("cannot replace {}", library.display()))?;
        Ok(guard)
    }
}

impl Drop for StandIn<'_> {
    fn drop(&mut self) {
        restore(self.0);
    }
}
