//! `farside tune --packages`: gets the Python extensions that a command needs into a form that can be tuned.
//!
//! ```text
//! survey ─ installed ─ recipes ─ build ─ overlay ─ (tune) ─ compare with the stock packages ─ publish
//! ```
//!
//! **Invariant:** nothing is written but the named folder and the cache.

mod build;
mod installed;
mod overlay;
mod recipes;
mod survey;
mod survivor;

use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};
use std::hash::Hash;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, ensure};

use crate::link::side_by_side;
use crate::progress::Progress;
use crate::toolchain;
use build::Build;
use installed::Installed;
pub use overlay::Overlay;
use recipes::Recipe;
pub use survey::survey;

/// A package, and what is to be tuned of it.
struct Choice {
    package: Installed,
    libraries: Vec<String>,
    /// Without one, the installed libraries carry their bitcode.
    recipe: Option<&'static Recipe>,
}

impl Choice {
    fn redirection(&self) -> (&Installed, &[String], bool) {
        (&self.package, &self.libraries, self.recipe.is_none())
    }

    fn build(&self) -> Result<Option<Build<'_>>> {
        self.recipe.map(|recipe| Build::new(&self.package, recipe, &self.libraries)).transpose()
    }
}

/// The packages to tune. Once they have been built with Farside's compilers, they lie in an overlay's draft.
pub struct Packages<'a> {
    overlay: &'a Overlay,
    choices: Vec<Choice>,
    /// The files to tune.
    pub libraries: Vec<PathBuf>,
}

impl<'a> Packages<'a> {
    /// The packages that matter among the `files` of a [`survey()`].
    pub fn choose(files: &BTreeMap<PathBuf, survey::Use>, overlay: &'a Overlay) -> Self {
        let (mut choices, mut idle) = (Vec::new(), Vec::new());
        for package in Installed::owning(files) {
            match recipes::choose(&package) {
                Ok((libraries, _)) if libraries.is_empty() => idle.push(package.to_string()),
                Ok((libraries, recipe)) => choices.push(Choice { package, libraries, recipe }),
                Err(why) => leave(&package, &why),
            }
        }
        if !idle.is_empty() {
            eprintln!("farside tune: the run did little in these, so they are left as they are: {}", idle.join(", "));
        }
        Self { overlay, choices, libraries: Vec::new() }
    }

    /// A hash of all that goes into a tuning: the user's `request`, and the installed packages. `None` if there are none.
    /// It needs no build, since the cache of those may have been deleted.
    pub fn inputs(&self, request: &impl Hash) -> Result<Option<u64>> {
        let mut inputs = None;
        for Choice { package, libraries, .. } in &self.choices {
            inputs = Some(overlay::digest_installed(&(inputs, request, libraries), package)?);
        }
        Ok(inputs)
    }

    /// Builds them. One that cannot be built is left as it is, and no longer counts among the [`inputs`](Self::inputs).
    pub fn build(self, progress: &Progress) -> Result<Self> {
        let Self { overlay, choices, .. } = self;
        let missing_for = |choice: &Choice| choice.build()?.map_or(Ok(Vec::new()), |build| build.missing());
        let missing: BTreeMap<_, _> = side_by_side(&choices, missing_for)?.into_iter().flatten().collect();
        let (things, debian): (Vec<_>, Vec<_>) = missing.into_iter().unzip();
        ensure!(
            things.is_empty(),
            "building these packages needs {}; on Debian or Ubuntu, run `apt-get install {}`",
            things.join(", "),
            debian.join(" ")
        );
        let choices = keep_if(choices, |choice| choice.build()?.map_or(Ok(()), |build| build.run(progress)))?;
        let mut libraries = Vec::new();
        for choice in &choices {
            let from = choice.build()?.map_or_else(|| choice.package.site.clone(), |build| build.folder);
            let tree = overlay.add(&choice.package, &from)?;
            libraries.extend(choice.libraries.iter().map(|path| tree.join(path)));
        }
        overlay.redirect(choices.iter().map(Choice::redirection))?;
        Ok(Self { overlay, choices, libraries })
    }

    /// The recipes' training runs. Each package's comes before those of the packages that use it.
    pub fn trainings(&self) -> Vec<Training> {
        self.choices.iter().filter_map(Training::of).collect()
    }

    /// Publishes the packages whose training has the same answers as with the stock ones, and returns their names.
    /// If one is left out, the folder does not count as the tuning of these `inputs`, as its training may have failed by chance.
    pub fn publish(self, inputs: u64) -> Result<Vec<String>> {
        let wanted_count = self.choices.len();
        let paths = [self.overlay.stock_path()?, self.overlay.draft_path()?];
        let choices = keep_if(self.choices, |choice| {
            let Some(training) = Training::of(choice) else { return Ok(()) };
            // Outside a job everything fits, and so would be left to the wheel's code.
            let answer = |path: &OsString| toolchain::capture(training.command(path).env("TUNED_NUMPY_ALL_SIZES", "1"));
            let answers = side_by_side(&paths, answer)?;
            let other = answers[0].lines().zip(answers[1].lines()).filter(|(stock, tuned)| stock != tuned);
            let names: Vec<_> = other.filter_map(|(line, _)| Some(line.rsplit_once(' ')?.0)).collect();
            ensure!(
                answers[0] == answers[1],
                "its build has other answers than the installed one: {}",
                names.join(", ")
            );
            Ok(())
        })?;
        self.overlay.redirect(choices.iter().map(Choice::redirection))?;
        self.overlay.publish((choices.len() == wanted_count).then_some(inputs))?;
        Ok(choices.iter().map(|choice| choice.package.to_string()).collect())
    }
}

/// A recipe's training script, and the interpreter for it.
pub struct Training {
    python: PathBuf,
    site: PathBuf,
    script: &'static str,
}

impl Training {
    /// The heap that a training stands for. Beside all that the interpreter holds, its tables would look small enough to stay local.
    pub const HEAP_BYTES: u64 = 8 << 20;

    fn of(Choice { package, recipe, .. }: &Choice) -> Option<Self> {
        Some(Self { python: package.python.clone(), site: package.site.clone(), script: (*recipe)?.training })
    }

    /// The command that runs it, away from the user's own modules.
    pub fn command(&self, python_path: &OsStr) -> Command {
        let mut command = Command::new(&self.python);
        // The user's script may have put the site on its path by itself.
        let start = "import sys; sys.path.append(sys.argv[1]); exec(sys.argv[2])";
        command.args(["-B", "-c", start]).arg(&self.site).arg(self.script).current_dir(Path::new("/"));
        command.env("PYTHONPATH", python_path).envs([("OMP_NUM_THREADS", "1"), ("OPENBLAS_NUM_THREADS", "1")]);
        command
    }
}

/// The choices for which `step` succeeds. It is an error if that leaves none of them.
fn keep_if(choices: Vec<Choice>, step: impl Fn(&Choice) -> Result<()> + Sync) -> Result<Vec<Choice>> {
    let had_none = choices.is_empty();
    let try_one = |it: Choice| Ok(step(&it).inspect_err(|why| leave(&it.package, why)).ok().map(|()| it));
    let kept: Vec<_> = side_by_side(choices, try_one)?.into_iter().flatten().collect();
    ensure!(had_none || !kept.is_empty(), "none of the command's packages could be tuned, so run it as it is");
    Ok(kept)
}

fn leave(package: &Installed, why: &anyhow::Error) {
    eprintln!("farside tune: warning: {package} is left as it is: {why:#}");
}
