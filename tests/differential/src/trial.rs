//! Builds one generated program in each way, runs the builds, and compares what they print.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use fastrand::Rng;

use crate::coverage::Coverage;
use crate::generate::{self, Dialect, Family, pick};
use crate::patience;

/// Turns a hang into a failure. A bad plan may be slow, so it is generous.
const PATIENCE: Duration = Duration::from_secs(300);

/// What may be said on standard error. The first is true of any job under a bad enough plan. The second begins the name of a
/// step, which a tuning prints once it has taken ten seconds.
const NO_WARNINGS: [&str; 2] = ["farside: this job is thrashing", "farside tune: ["];

/// The file that `support.c` leaves when a run's OpenMP chunks were lengthened.
const LENGTHENED: &str = "lengthened";

/// Links the program around a generated library.
const LINK_HOST: &str = "clang-22 -rdynamic ../support.o";

/// What is shared by all trials.
pub struct Bench {
    family: Family,
    folder: PathBuf,
    /// Farside's programs are beside this one.
    tools: PathBuf,
}

/// One program's folder, in which its commands run.
struct Trial<'a> {
    bench: &'a Bench,
    folder: PathBuf,
    rng: Rng,
    coverage: Coverage,
}

impl Bench {
    /// Trials take place in `folder`.
    pub fn new(family: Family, folder: &Path) -> Result<Self> {
        fs::create_dir_all(folder).with_context(|| format!("cannot make {}", folder.display()))?;
        let tools = std::env::current_exe()?.with_file_name("");
        let bench = Self { family, folder: folder.canonicalize()?, tools };
        fs::write(bench.folder.join("support.c"), generate::SUPPORT)?;
        bench.shell(&bench.folder, "clang-22 -O2 -g -fPIC -c support.c")?;
        Ok(bench)
    }

    /// Tries one program. If it fails, its folder stays, with the commands that were run in `commands.sh`.
    pub fn try_seed(&self, seed: u64, seeks_races: bool) -> Result<Coverage> {
        let folder = self.folder.join(seed.to_string());
        if folder.exists() {
            fs::remove_dir_all(&folder)?;
        }
        fs::create_dir(&folder)?;
        let mut trial = Trial { bench: self, folder, rng: Rng::with_seed(!seed), coverage: Coverage::default() };
        let races = if seeks_races { trial.seek_races(seed) } else { Ok(()) };
        races.and_then(|()| trial.compare(seed)).with_context(|| format!("see {}", trial.folder.display()))?;
        fs::remove_dir_all(&trial.folder)?;
        Ok(trial.coverage)
    }

    /// Runs `line`, which must succeed and have no warning to give, and returns its output.
    fn shell(&self, folder: &Path, line: &str) -> Result<String> {
        writeln!(fs::File::options().create(true).append(true).open(folder.join("commands.sh"))?, "{line}")?;
        let inherited = std::env::var_os("PATH").unwrap_or_default();
        let path = std::env::join_paths([self.tools.clone()].into_iter().chain(std::env::split_paths(&inherited)))?;
        let mut command = patience::shell(line);
        command.current_dir(folder).env("PATH", path);
        // A rewrite that does not verify must fail the tuning, and not merely leave its function as it was.
        command.env("STRICT_FARSIDE_REWRITES", "1");
        let output = patience::output(&mut command, PATIENCE, patience::crowding).context("cannot start `timeout`")?;
        let complaint = String::from_utf8_lossy(&output.stderr);
        let is_expected = |line: &str| NO_WARNINGS.iter().any(|start| line.starts_with(start));
        let is_quiet = complaint.lines().all(is_expected);
        ensure!(output.status.success() && is_quiet, "`{line}` ended with {}\n{complaint}", output.status);
        Ok(String::from_utf8_lossy(&output.stdout).into_owned())
    }
}

impl Trial<'_> {
    /// Checks the generator: a program with a race has no one right output. A seed's Rust has the accesses of its C.
    fn seek_races(&self, seed: u64) -> Result<()> {
        let source = match self.bench.family {
            Family::Loops => generate::program(seed, Dialect::C),
            Family::Shapes => generate::program_of_shapes(seed, false),
        };
        fs::write(self.folder.join("sanitized.c"), source)?;
        self.shell("clang-22 -O1 -g -w -fopenmp -fsanitize=thread sanitized.c ../support.c -lm -o sanitized")?;
        // Archer tells the sanitizer how OpenMP's threads meet.
        let archer = "OMP_TOOL_LIBRARIES=$(llvm-config-22 --libdir)/libarcher.so";
        self.shell(&format!("{archer} TSAN_OPTIONS=halt_on_error=1,ignore_noninstrumented_modules=1 ./sanitized"))?;
        Ok(())
    }

    fn compare(&mut self, seed: u64) -> Result<()> {
        let is_library = match self.bench.family {
            Family::Loops => self.build_loops(seed).map(|()| false)?,
            Family::Shapes => self.build_shapes(seed)?,
        };
        let expected = self.shell("./stock")?;
        fs::write(self.folder.join("stock.txt"), &expected)?;

        let tunings = [
            ("profiled", "farside tune".to_owned()),
            ("misled", "DECOY=1 farside tune".to_owned()),
            ("random", format!("farside tune --random-plan {seed}")),
        ];
        for (name, tune) in &tunings {
            let tuned = if is_library {
                self.shell(&format!("cp untuned.so {name}.so && {LINK_HOST} ./{name}.so -o {name}"))?;
                self.shell(&format!("{tune} --library {name}.so -- ./{name}"))?;
                format!("{name}.so")
            } else {
                self.shell(&format!("{tune} -o {name} -- ./untuned"))?;
                (*name).to_owned()
            };
            self.coverage.add_program(&fs::read(self.folder.join(tuned))?)?;
        }
        for (name, _) in tunings {
            self.run_far(name, &expected)?;
        }
        // Outside a job a tuned library has no runtime, and runs its plain copies.
        if is_library {
            ensure!(self.shell("./random")? == expected, "the random build is WRONG outside a job");
        }
        if self.rng.u8(..4) == 0 {
            self.run_far("untuned", &expected)?;
        }
        Ok(())
    }

    /// Returns whether all of the generated code is in a shared library, `main` too.
    fn build_shapes(&mut self, seed: u64) -> Result<bool> {
        let (is_cpp, level) = (self.rng.bool(), pick(&mut self.rng, &[0, 1, 2, 2, 3]));
        let (source, [stock, far]) = match is_cpp {
            true => ("program.cpp", ["clang++-22", "farside-c++"]),
            false => ("program.c", ["clang-22", "farside-cc"]),
        };
        fs::write(self.folder.join(source), generate::program_of_shapes(seed, is_cpp))?;
        // A file whose sums may be reordered is not tuned, so most seeds ignore the pragma.
        let simd = if seed.is_multiple_of(16) { " -fopenmp-simd" } else { "" };
        let flags = format!("-O{level} -w -Wno-narrowing{simd} {source}");
        self.shell(&format!("{stock} {flags} ../support.o -lm -o stock"))?;
        let form = self.rng.u8(..5);
        self.shell(&match form {
            0 => format!("{far} {flags} -shared -fPIC -lm -o untuned.so && {LINK_HOST} ./untuned.so -o untuned"),
            1 => format!("{far} {flags} -c && ar rc all.a program.o && {far} ../support.o all.a -lm -o untuned"),
            _ => format!("{far} {flags} ../support.o -lm -o untuned"),
        })?;
        Ok(form == 0)
    }

    fn build_loops(&mut self, seed: u64) -> Result<()> {
        // Rust takes several times as long to build.
        let dialect = pick(&mut self.rng, &[Dialect::C, Dialect::C, Dialect::Rust]);
        fs::write(self.folder.join(dialect.file_name()), generate::program(seed, dialect))?;
        let level = pick(&mut self.rng, &[1, 2, 3, 3]);
        let (source, unwinding) = (dialect.file_name(), if level == 3 { " -fexceptions" } else { "" });
        let [stock, far] = match dialect {
            Dialect::C => ["clang-22", "farside-cc"]
                .map(|cc| format!("{cc} -O{level} -w -fopenmp{unwinding} {source} ../support.o -lm")),
            Dialect::Rust => ["", " -Clinker-plugin-lto -Clinker=farside-cc -Cdebuginfo=line-tables-only"]
                .map(|far| format!("rustc --edition=2021 -Copt-level={level}{far} {source} -Clink-arg=../support.o")),
        };
        self.shell(&format!("{stock} -o stock"))?;
        self.shell(&format!("{far} -o untuned")).map(drop)
    }

    fn run_far(&mut self, name: &str, expected: &str) -> Result<()> {
        let budget = pick(&mut self.rng, &["48MiB", "48MiB", "48MiB", "64MiB"]);
        let switch = pick(&mut self.rng, &["prefetch", "hints", "fields", "sections", "credits", "pacing"]);
        let without = if self.rng.u8(..6) == 0 { format!(" --without {switch}") } else { String::new() };
        let governor =
            pick(&mut self.rng, &["", "", "", " --governor restless", " --governor restless", " --governor general"]);
        // By default a fiber runs plain copies. The programs' fibers have room for rewritten loops too, and are there to leave those.
        let fibers = if self.rng.bool() { "FARSIDE_TUNED_FIBERS=true " } else { "" };
        let actual = self.shell(&format!(
            "{fibers}farside run --local-memory {budget}{without}{governor} --stats {name}.json -- ./{name}"
        ))?;
        if actual != expected {
            fs::write(self.folder.join(format!("{name}.txt")), &actual)?;
            let line = expected.lines().zip(actual.lines().chain([""])).find(|(right, wrong)| right != wrong);
            bail!("the {name} build is WRONG, first at `{}`", line.unwrap_or_default().0);
        }
        self.coverage.add_chunks(fs::remove_file(self.folder.join(LENGTHENED)).is_ok());
        self.coverage.add_run(serde_json::from_slice(&fs::read(self.folder.join(format!("{name}.json")))?)?);
        Ok(())
    }

    fn shell(&self, line: &str) -> Result<String> {
        self.bench.shell(&self.folder, line)
    }
}
