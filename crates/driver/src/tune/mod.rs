//! `farside tune` and `farside explain`.
//!
//! ```text
//!                  ┌─ count ─ link ─ run ─ scope ─┐ (large images only)
//! bundle ─ resolve ┴──────────────────────────────┴─ canonicalise ─┬─ instrument ─ link ─ run ─ plan ─┐
//!                                                                  └────────────── rewrite ◄──────────┘
//!                                                                                     └─ O3 ─ link ─► tuned, with its report
//! ```
//!
//! The program and the libraries that are named are each an [`Image`]. They are profiled together and share one plan, since
//! one may read what another allocates.

mod allocators;
mod image;
mod net;
mod program;
mod turn;
mod workload;

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs;
use std::io::Write;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use farside_pass::Module;
use farside_plan::{Document, KeptPlan, Outline, Plan, Profile, Report, Scope};

use crate::link::{Bundle, side_by_side};
use crate::packages::{self, Overlay, Packages};
use crate::progress::Progress;
use image::{Contents, Image, Stage};
use net::Net;
use program::Program;
use workload::{Failed, Instrumented, Output, Workload};

#[derive(Parser)]
#[command(name = "farside", bin_name = "farside")]
enum Subcommand {
    /// Profiles a program on a small input, plans its far memory, and links it again. Needs no cluster.
    #[command(after_help = "Examples:\n  farside tune -o job.tuned -- ./job SMALL-INPUT\n  \
                            farside tune --library libjob.so -- ./job SMALL-INPUT\n  \
                            farside tune --packages tuned -- python3 job.py SMALL-INPUT")]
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
    /// Tune this shared library, or all in this folder that were built with Farside, and replace it (may be repeated)
    #[arg(short, long = "library", value_name = "PATH")]
    libraries: Vec<PathBuf>,
    /// Rebuild and tune the Python extensions that the command needs, into this folder for PYTHONPATH
    #[arg(long, value_name = "FOLDER", conflicts_with = "output")]
    packages: Option<PathBuf>,
    /// Run the program with these arguments too, split as a shell would, and merge the profiles (may be repeated)
    #[arg(long, value_name = "ARGUMENTS", allow_hyphen_values = true)]
    also: Vec<String>,
    /// How much of its memory the real job will have local
    #[arg(long, value_name = "PERCENT", default_value = "8", value_parser = clap::value_parser!(u8).range(1..=100))]
    local_percent: u8,
    /// Which code to tune
    #[arg(long, value_enum, default_value = "auto")]
    scope: Extent,
    /// Keep the profile, the plan and each module's IR at each stage in this folder
    // It shows what each stage did, and keeps a plan for `--plan`; nothing was measured. Off by default because it
    // leaves files that a user has no need of. Turn it on to look into a tuning. See journal/driver-link-pipeline.md.
    #[arg(long, value_name = "FOLDER", help_heading = DEVELOPERS)]
    keep: Option<PathBuf>,
    /// Follow this kept plan, without running the program; refused if the code that it names has changed
    // It repeats a tuning without the profiling run; the time saved was not measured. Off by default because a fresh
    // profile fits the program as it now is. Turn it on to reproduce a tuning, or to try an edited plan. See
    // journal/bugs/kept-plan-shows-old-lines.md.
    #[arg(long, value_name = "FILE", help_heading = DEVELOPERS)]
    plan: Option<PathBuf>,
    /// Follow a random plan, without running the program: it must still be right
    // It tests that no plan changes a result, with rewrites that a profile would seldom choose; it gains no speed, and
    // what it finds was not measured. Off by default because such a plan can make a job many times slower. Turn it on
    // only in tests. See journal/differential-fuzzer.md.
    #[arg(long, value_name = "SEED", conflicts_with = "plan", help_heading = DEVELOPERS)]
    random_plan: Option<u64>,
    /// A program built with farside-cc, farside-c++ or `cargo farside`; with --library or --packages, any program
    program: OsString,
    /// Arguments for a run that is small, but like the real one
    #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
    arguments: Vec<OsString>,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Extent {
    /// `ran` for a large program or library, and `all` for a small one
    Auto,
    /// The code that ran, and what its hot loops can call; the program is run twice
    Ran,
    /// All that was linked; the program is run once
    All,
}

const DEVELOPERS: &str = "For developers";
/// Two runs on the same input differ, but the second should reach at least this fraction of the first one's heap.
const LEAST_REPEAT_DIVISOR: u64 = 4;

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
        match &self.packages {
            Some(folder) => self.tune_packages(folder),
            None => self.tune_files(&program, output),
        }
    }

    fn tune_packages(&self, folder: &Path) -> Result<String> {
        let (overlay, progress) = (Overlay::open(folder)?, Progress::start(true));
        let (workload, mut files) =
            (self.workload()?.with_packages(overlay.stock_path()?, Vec::new()), BTreeMap::new());
        progress.step("finding the extensions that would wait for far memory");
        workload.each_run(None, Output::Dropped, |command| packages::survey(command, &mut files))?;
        let packages = Packages::choose(&files, &overlay);
        let request = self.request()?;
        // Libraries that are tuned in place, and kept files, lie outside the folder.
        let writes_elsewhere = !self.libraries.is_empty() || self.keep.is_some();
        let is_current = |inputs: Option<u64>| !writes_elsewhere && inputs.is_some_and(|it| overlay.is_tuned_from(it));
        let current = format!("{0} is up to date. To tune it all the same, delete {0}/tuned/stamp\n", folder.display());
        if is_current(packages.inputs(&request)?) {
            return Ok(current);
        }

        let packages = packages.build(&progress)?;
        // A package that could not be built last time may have failed again.
        if is_current(packages.inputs(&request)?) {
            return Ok(current);
        }
        let inputs = packages.inputs(&request)?.unwrap_or_default();
        let (libraries, _turns) = Program::find_libraries(&[&packages.libraries[..], &self.libraries].concat())?;
        let workload = workload.with_packages(overlay.draft_path()?, packages.trainings());
        if !libraries.is_empty() {
            self.tune(&Vec::from_iter(libraries.iter().map(|it| (it, &*it.path))), &workload, &progress)?;
        }
        progress.step("comparing their answers with the installed packages'");
        let example = packages.libraries.first().map(|library| overlay.published(library));
        let names = packages.publish(inputs)?.join(", ");
        progress.step("done");
        let Some(example) = example else {
            return Ok(format!(
                "No package can be tuned, so with {} Python uses the installed ones\n",
                folder.display()
            ));
        };
        let (folder, example, program) = (folder.display(), example.display(), self.program.display());
        Ok(format!(
            "Tuned {names} into {folder}\n\nNext:\n  farside explain {example}\n  \
             PYTHONPATH={folder} farside run --local-memory SIZE -- {program} ...\n"
        ))
    }

    /// The command line, with the size and age of this tool and of each file that the line names, such as a script and its input.
    fn request(&self) -> Result<impl std::hash::Hash> {
        let also = self.also.iter().filter_map(|line| shlex::split(line)).flatten().map(OsString::from);
        let words = std::env::args_os().skip(1).chain(also).chain([std::env::current_exe()?.into()]);
        let describe = |word: OsString| {
            let file = fs::metadata(&word).ok().filter(fs::Metadata::is_file);
            (word, file.map(|file| (file.len(), file.modified().ok())))
        };
        Ok(Vec::from_iter(words.map(describe)))
    }

    fn tune_files(&self, program: &Program, output: PathBuf) -> Result<String> {
        let tunes_program = self.libraries.is_empty() || self.output.is_some() || program.bundle().is_ok();
        let (libraries, _turns) = Program::find_libraries(&self.libraries)?;
        let in_place = libraries.iter().map(|library| (library, &*library.path));
        let files: Vec<_> = tunes_program.then_some((program, &*output)).into_iter().chain(in_place).collect();
        let progress = Progress::start(self.keep.is_some());
        let report = self.tune(&files, &self.workload()?, &progress)?;
        progress.step("done");

        // Without a slash, a shell would look for the program on its path.
        let output = if output.parent() == Some(Path::new("")) { Path::new(".").join(output) } else { output };
        let files = tunes_program.then_some(&output).into_iter().chain(libraries.iter().map(|library| &library.path));
        let files: Vec<_> = files.map(|path| path.display().to_string()).collect();
        let name = if tunes_program { output.display().to_string() } else { self.program.display().to_string() };
        let summary = farside_plan::summary(&report.plan) + &farside_plan::warnings(&report);
        Ok(format!(
            "Wrote {}\n\n{summary}\nNext:\n  farside explain {}\n  farside run --local-memory SIZE -- {name} BIG-INPUT\n",
            files.join(", "),
            files[0]
        ))
    }

    /// Tunes the `files` side by side, and writes each to the path that is given with it.
    fn tune(&self, files: &[(&Program, &Path)], workload: &Workload, progress: &Progress) -> Result<Report> {
        let kept = self.plan.as_deref().map(read_plan).transpose()?;
        progress.step("unpacking the code");
        let unpack = |(index, &(file, _))| self.unpack(file, index, kept.as_ref(), progress);
        let mut images = side_by_side(files.iter().enumerate(), unpack)?;
        let (scope, coverage) = match &kept {
            Some(kept) => (kept.scope.clone(), None),
            None => choose_scope(&images, workload, progress)?.unzip(),
        };
        progress.step("preparing the code");
        let parts = side_by_side(&mut images, |image| image.canonicalise(scope.as_ref(), progress))?;
        let mut contents = Contents::default();
        images.iter_mut().zip(parts).try_for_each(|(image, parts)| image.enrol(parts, &mut contents))?;

        let outlines = || images.iter().map(|image| image.inspect(instrument)).collect::<Result<Vec<_>>>();
        let plan = match (kept.zip(self.plan.as_ref()), self.random_plan) {
            (Some((kept, path)), _) => {
                let plan = kept.fit(&contents.code).with_context(|| format!("cannot follow {}", path.display()))?;
                farside_plan::with_new_lines(plan, &outlines()?.concat())
            }
            (None, Some(seed)) => farside_plan::random_plan(&outlines()?.concat(), seed),
            (None, None) => self.profile_and_plan(&images, workload, coverage.as_ref(), progress)?,
        };
        self.keep("plan.json", || KeptPlan::new(plan.clone(), scope, &contents.code).to_bytes())?;
        self.write(&images, plan, &contents, &Vec::from_iter(files.iter().map(|&(_, path)| path)), progress)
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

    fn workload(&self) -> Result<Workload> {
        let mut runs = vec![self.arguments.clone()];
        for line in &self.also {
            let words = shlex::split(line).with_context(|| format!("--also {line} has a quote that is not closed"))?;
            runs.push(words.into_iter().map(OsString::from).collect());
        }
        Ok(Workload::new(self.program.clone(), runs, f64::from(self.local_percent) / 100.0))
    }

    fn unpack<'a>(
        &self,
        file: &'a Program,
        index: usize,
        kept: Option<&KeptPlan>,
        progress: &Progress,
    ) -> Result<Image<'a>> {
        let mut bundle =
            Bundle::from_bytes(file.bundle()?).with_context(|| format!("cannot tune {}", file.path.display()))?;
        let is_large = match self.scope {
            Extent::Auto if self.random_plan.is_some() || kept.is_some_and(|kept| kept.scope.is_none()) => false,
            Extent::Auto => bundle.is_large(),
            Extent::Ran => true,
            Extent::All => false,
        };
        if bundle.is_large() {
            progress.show_all();
        }
        // Only now, as the standard library does not make a program large.
        bundle.opens_rust_library = true;
        let keep = self.keep.as_ref().map(|keep| if index == 0 { keep.clone() } else { keep.join(index.to_string()) });
        Image::unpack(file, bundle, is_large, keep)
    }

    fn profile_and_plan(
        &self,
        images: &[Image],
        workload: &Workload,
        coverage: Option<&Profile>,
        progress: &Progress,
    ) -> Result<Plan> {
        let (mut instrumented, mut outlines) = (Instrumented::default(), Vec::new());
        progress.step("building the code to be profiled");
        let built = side_by_side(images, |image| {
            let (objects, outlines) = image.compile(Stage::Instrumented, progress, instrument)?;
            Ok((image.program, image.link_instrumented(&objects)?, outlines))
        })?;
        for (program, path, more) in built {
            instrumented.add(program, path);
            outlines.extend(more);
        }
        progress.step("profiling");
        let profiles = workload.profile(&instrumented, Output::Shown)?;
        let profile = profiles.last().expect("the user's runs have one");
        self.keep("profile.json", || profile.to_bytes())?;
        // Code that is kept as it was built runs unseen.
        let keeps_some = images.iter().any(|image| image.remarks().next().is_some());
        ensure!(
            self.libraries.is_empty() || !profile.functions.is_empty() || keeps_some,
            "{} ran no code of those libraries; check that it loads these copies of them, and ends by calling exit",
            self.program.display()
        );
        ensure!(
            coverage.is_none_or(|first| profile.peak_bytes >= first.peak_bytes / LEAST_REPEAT_DIVISOR),
            "{} used far less memory in its second run than in its first; \
             if the first uses up its input, give that as a file, or tune with --scope all",
            self.program.display()
        );
        progress.step("planning");
        let mut plans = side_by_side(&profiles, |profile| Ok(farside_plan::plan(profile, &outlines)))?;
        let own = plans.pop().unwrap_or_default();
        Ok(farside_plan::layered(plans, own, &outlines))
    }

    /// Writes each tuned image to its path in `outputs`. Returns the report of them all.
    fn write(
        &self,
        images: &[Image],
        plan: Plan,
        all: &Contents,
        outputs: &[&Path],
        progress: &Progress,
    ) -> Result<Report> {
        progress.step("rewriting the loops");
        let rewritten = side_by_side(images, |image| {
            let (net, defines) = (Net::new(), allocators::reaches(&all.defined, image.program.is_library));
            let (mut more, remarks) = image.compile(Stage::Rewritten, progress, |module| {
                net.rewrite(module, &plan, &defines, image.program.is_library)
            })?;
            more.extend(image.note_of_trust(&defines)?);
            Ok((more, [remarks.concat(), image.remarks().collect(), net.remarks()].concat()))
        })?;
        let (objects, remarks): (Vec<_>, Vec<_>) = rewritten.into_iter().unzip();
        let report = Report { plan, remarks: remarks.concat() };
        let stored = report.to_bytes();
        self.keep("report.json", || stored.clone())?;
        let linked = side_by_side(images.iter().zip(objects).zip(outputs), |((image, objects), output)| {
            let sections = [(Bundle::SECTION, image.program.bundle()?), (Report::ELF_SECTION, &stored)];
            image.link_tuned(&objects, &sections, output)
        })?;
        for ((path, tuned), Image { program, .. }) in outputs.iter().zip(linked).zip(images) {
            program.publish(&tuned, path).with_context(|| format!("cannot write {}", path.display()))?;
        }
        Ok(report)
    }

    fn keep(&self, name: &str, contents: impl FnOnce() -> Vec<u8>) -> Result<()> {
        let Some(path) = self.keep.as_ref().map(|folder| folder.join(name)) else { return Ok(()) };
        fs::write(&path, contents()).with_context(|| format!("cannot write {}", path.display()))
    }
}

fn read_plan(path: &Path) -> Result<KeptPlan> {
    Ok(KeptPlan::from_bytes(&fs::read(path).with_context(|| format!("cannot read {}", path.display()))?)?)
}

/// Runs the workload on the large images with only counters in them. Returns the scope, and the counts behind it.
fn choose_scope(images: &[Image], workload: &Workload, progress: &Progress) -> Result<Option<(Scope, Profile)>> {
    if !images.iter().any(|image| image.is_large) {
        return Ok(None);
    }
    let (mut instrumented, mut sketches) = (Instrumented::default(), Vec::new());
    progress.step("building the code with counters");
    let large = images.iter().filter(|image| image.is_large);
    for (program, (path, more)) in side_by_side(large, |image| Ok((image.program, image.cover(progress)?)))? {
        instrumented.add(program, path);
        sketches.extend(more);
    }
    progress.step("finding the code that runs");
    let mut coverages = match workload.profile(&instrumented, Output::Dropped) {
        // Unoptimised code needs more stack, which a small thread may not have.
        Err(error) if error.downcast_ref::<Failed>().is_some_and(|run| run.status.signal() == Some(libc::SIGSEGV)) => {
            progress.step("that run crashed, so all the code will be profiled");
            return Ok(None);
        }
        outcome => outcome?,
    };
    let scope =
        coverages.iter().map(|coverage| Scope::choose(coverage, &sketches)).fold(Scope::default(), Scope::union);
    let coverage = coverages.pop().expect("the user's runs have one");
    progress.step(&format!(
        "{} of {} functions ran; tuning {}",
        coverage.functions.len(),
        sketches.len(),
        scope.size()
    ));
    Ok(Some((scope, coverage)))
}

fn instrument(module: &Module) -> Result<Outline> {
    Ok(farside_pass::instrument(module))
}
