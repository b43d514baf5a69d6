//! `farside tune` and `farside explain`.
//!
//! ```text
//! bundle ─ resolve ─ canonicalise ─┬─ instrument ─ link ─ run ─ plan ─┐
//!                                  └────────────── rewrite ◄──────────┘
//!                                                     └─ O3 ─ link ─► the tuned program, with its report
//! ```

mod modules;
mod program;

use std::collections::HashMap;
use std::ffi::OsString;
use std::fs;
use std::io::{IsTerminal, Write};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use farside_pass::Module;
use farside_plan::{Document, Outline, PROFILE_VARIABLE, Plan, Profile, Remark, Report};

use crate::link::{Bundle, Relink};
use crate::toolchain;
use modules::{Canonical, Stage};
use program::Program;

#[derive(Parser)]
#[command(name = "farside", bin_name = "farside")]
enum Subcommand {
    /// Profiles a program on a small input, plans its far memory, and links it again. Needs no cluster.
    #[command(after_help = "Example:\n  farside tune -o job.tuned -- ./job SMALL-INPUT")]
    Tune(Tune),
    /// Shows a tuned program's sections and loops, and why any loop was left alone.
    #[command(after_help = "Example:\n  farside explain job.tuned")]
    Explain {
        /// A program that `farside tune` wrote.
        program: OsString,
    },
}

#[derive(clap::Args)]
struct Tune {
    /// Where to write the tuned program [default: PROGRAM.tuned]
    #[arg(short, long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Keep the profile, the plan and each module's IR at each stage in this folder
    #[arg(long, value_name = "FOLDER", help_heading = DEVELOPERS)]
    keep: Option<PathBuf>,
    /// Follow this plan, without running the program
    #[arg(long, value_name = "FILE", help_heading = DEVELOPERS)]
    plan: Option<PathBuf>,
    /// Follow a random plan, without running the program: it must still be right
    #[arg(long, value_name = "SEED", conflicts_with = "plan", help_heading = DEVELOPERS)]
    random_plan: Option<u64>,
    /// A program built with farside-cc, farside-c++ or `cargo farside`
    program: OsString,
    /// Arguments for a run that is small, but like the real one
    #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
    arguments: Vec<OsString>,
}

const DEVELOPERS: &str = "For developers";

/// Runs the subcommand that the command line names.
pub fn main() -> Result<ExitCode> {
    let text = match Subcommand::parse() {
        Subcommand::Tune(tune) => tune.run()?,
        Subcommand::Explain { program } => explain(&Program::open(&program)?)?,
    };
    // A reader that has gone, such as `head`, is no failure.
    let _ = std::io::stdout().write_all(text.as_bytes());
    Ok(ExitCode::SUCCESS)
}

fn explain(program: &Program) -> Result<String> {
    program.bundle()?;
    let path = program.path.display();
    let report = program.section(Report::ELF_SECTION).with_context(|| {
        format!("{path} is not tuned, so its loops have no sections; run `farside tune -- {path} SMALL-INPUT`")
    })?;
    Ok(farside_plan::explain(&Report::from_bytes(report)?))
}

impl Tune {
    /// Returns what to tell the user.
    fn run(&self) -> Result<String> {
        let program = Program::open(&self.program)?;
        let output = self.output.clone().unwrap_or_else(|| program.path.with_added_extension("tuned"));
        self.check_folders(&output)?;
        let progress = Progress::start(self.keep.is_some());

        let stored = program.bundle()?;
        let mut bundle =
            Bundle::from_bytes(stored).with_context(|| format!("cannot tune {}", program.path.display()))?;
        bundle.open_rust_library();
        let libraries = program.libraries()?;
        let relink = Relink::unpack(bundle, &libraries)?;
        let units = relink.resolve(farside_pass::MAX_CALLEE_INSTRUCTIONS)?;
        progress.step(&format!("preparing {} modules", units.len()));
        let canonical = Canonical::new(&units, self.keep.as_deref())?;
        drop(units);

        let plan = match (&self.plan, self.random_plan) {
            (Some(path), _) => {
                Plan::from_bytes(&fs::read(path).with_context(|| format!("cannot read {}", path.display()))?)?
            }
            (None, Some(seed)) => farside_plan::random_plan(&canonical.inspect(instrument)?, seed),
            (None, None) => {
                progress.step("building the profiled program");
                let (objects, outlines) = canonical.compile(Stage::Instrumented, instrument)?;
                let profiled = relink.folder().join("profiled");
                relink.link(&objects, &[], &search_path(&libraries), &profiled)?;
                progress.step("running it");
                farside_plan::plan(&self.profile(&profiled)?, &outlines)
            }
        };
        self.keep("plan.json", &plan.to_bytes())?;

        progress.step("rewriting loops");
        let (objects, remarks) = canonical.compile(Stage::Rewritten, |module| rewrite(module, &plan, &canonical))?;
        let report = Report { plan, remarks: remarks.concat() };
        self.keep("report.json", &report.to_bytes())?;
        relink.link(&objects, &[(Bundle::SECTION, stored), (Report::ELF_SECTION, &report.to_bytes())], &[], &output)?;
        progress.step("done");

        // Without a slash, a shell would look for the program on its path.
        let name = if output.parent() == Some(Path::new("")) { Path::new(".").join(output) } else { output };
        let (name, summary) = (name.display(), farside_plan::summary(&report.plan) + &farside_plan::warnings(&report));
        Ok(format!(
            "Wrote {name}\n\n{summary}\nNext:\n  farside explain {name}\n  farside run --local-memory SIZE -- {name} BIG-INPUT\n"
        ))
    }

    /// Finds a mistyped path before the work is done, not after.
    fn check_folders(&self, output: &Path) -> Result<()> {
        if let Some(keep) = &self.keep {
            fs::create_dir_all(keep).with_context(|| format!("cannot make {}", keep.display()))?;
        }
        let has_folder = std::path::absolute(output)?.parent().is_some_and(Path::is_dir);
        ensure!(has_folder, "cannot write {}: its folder does not exist", output.display());
        Ok(())
    }

    fn profile(&self, profiled: &Path) -> Result<Profile> {
        let path = profiled.with_extension("json");
        let mut command = Command::new(profiled);
        command.arg0(&self.program).args(&self.arguments).env(PROFILE_VARIABLE, &path);
        let (status, name) = (toolchain::run(&mut command)?, self.program.display());
        ensure!(status.success(), "{name} failed ({status}); tune it with arguments on which it succeeds");
        let bytes = fs::read(&path)
            .with_context(|| format!("{name} left no profile; it must end by returning from main or calling exit"))?;
        self.keep("profile.json", &bytes)?;
        Ok(Profile::from_bytes(&bytes)?)
    }

    fn keep(&self, name: &str, contents: &[u8]) -> Result<()> {
        let Some(path) = self.keep.as_ref().map(|folder| folder.join(name)) else { return Ok(()) };
        fs::write(&path, contents).with_context(|| format!("cannot write {}", path.display()))
    }
}

/// The profiled program runs from a temporary folder, where `$ORIGIN` would not find its libraries.
fn search_path(libraries: &HashMap<String, PathBuf>) -> Vec<OsString> {
    let folders = libraries.values().filter_map(|path| path.parent());
    folders.flat_map(|folder| ["-rpath".into(), folder.into()]).collect()
}

/// Says what is going on, to someone who is watching.
struct Progress(Option<Instant>);

impl Progress {
    fn start(is_forced: bool) -> Self {
        Self((is_forced || std::io::stderr().is_terminal()).then(Instant::now))
    }

    fn step(&self, what: &str) {
        if let Some(start) = self.0 {
            eprintln!("farside tune: [{:5.1} s] {what}", start.elapsed().as_secs_f32());
        }
    }
}

fn instrument(module: &Module) -> Result<Outline> {
    Ok(farside_pass::instrument(module))
}

fn rewrite(module: &Module, plan: &Plan, program: &Canonical) -> Result<Vec<Remark>> {
    farside_pass::mark_sites(module, plan);
    let remarks = farside_pass::rewrite(module, plan, &|name| program.defines(name))?;
    farside_pass::tag_sites(module, plan);
    Ok(remarks)
}
