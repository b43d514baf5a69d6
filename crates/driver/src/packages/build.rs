//! Builds a package's libraries from its source distribution, or finds them in the cache.

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use walkdir::WalkDir;

use super::installed::Installed;
use super::recipes::{Recipe, stem};
use super::survivor::Survivor;
use crate::progress::Progress;
use crate::toolchain;

const HEADERS: [(&str, &str); 2] = [("Python.h", "python3-dev"), ("vector", "g++")];

pub struct Build<'a> {
    package: &'a Installed,
    recipe: &'static Recipe,
    /// The stock libraries whose counterparts are to be tuned.
    libraries: &'a [String],
    /// In the cache. It has what the recipe made, and exists only once that is complete.
    pub folder: PathBuf,
}

impl<'a> Build<'a> {
    pub fn new(package: &'a Installed, recipe: &'static Recipe, libraries: &'a [String]) -> Result<Self> {
        let aids: String = recipe.aids.iter().map(|&(_, text)| text).collect();
        let inputs = [env!("CARGO_PKG_VERSION"), recipe.script, &aids, &package.records.concat(), &libraries.concat()];
        let key = twox_hash::XxHash3_64::oneshot(inputs.concat().as_bytes());
        let cache = dirs::cache_dir().context("there is no folder for the cache; set XDG_CACHE_HOME")?;
        let folder = cache.join(format!("farside/packages/{}-{}-{key:016x}", package.name, package.version));
        Ok(Self { package, recipe, libraries, folder })
    }

    /// What the build needs and this machine lacks, each with the Debian package that has it.
    pub fn missing(&self) -> Result<Vec<(String, String)>> {
        if self.folder.exists() {
            return Ok(Vec::new());
        }
        let works = |command: &mut Command| command.output().is_ok_and(|output| output.status.success());
        let llvm = |name| format!("{name}-{}", farside_abi::LLVM_MAJOR);
        let mut missing =
            vec![(llvm("clang++"), llvm("clang")), (llvm("ld.lld"), llvm("lld")), (llvm("llvm-nm"), llvm("llvm"))];
        missing.retain(|(program, _)| which::which(program).is_err());
        if which::which(llvm("clang++")).is_ok() {
            let include = self.ask_python("sysconfig.get_path('include')")?;
            for (header, debian) in HEADERS {
                let probe = tempfile::NamedTempFile::with_suffix(".cpp")?;
                fs::write(&probe, format!("#if !__has_include(<{header}>)\n#error\n#endif\n"))?;
                if !works(toolchain::llvm_tool("clang++").args(["-E", "-I", &include]).arg(probe.path())) {
                    missing.push((format!("<{header}>"), debian.into()));
                }
            }
        }
        if !works(Command::new(&self.package.python).args(["-c", "import ensurepip, venv"])) {
            missing.push(("Python's ensurepip".into(), "python3-venv".into()));
        }
        Ok(missing)
    }

    fn ask_python(&self, expression: &str) -> Result<String> {
        let program = format!("import sys, sysconfig; print({expression}, end='')");
        toolchain::capture(Command::new(&self.package.python).args(["-I", "-c", &program]))
    }

    /// Fills [`Self::folder`].
    pub fn run(&self, progress: &Progress) -> Result<()> {
        let cache = self.folder.with_file_name("");
        fs::create_dir_all(&cache).with_context(|| format!("cannot make {}", cache.display()))?;
        let log_path = self.folder.with_added_extension("log");
        let log = File::options().create(true).append(true).open(&log_path)?;
        // Another tuning may be building the same.
        log.lock()?;
        if self.folder.exists() {
            progress.say(&format!("{} is in the cache", self.package));
            return Ok(());
        }
        log.set_len(0)?;
        let survivor = Survivor::start("kill -KILL 0")?;
        let workshop = Workshop { build: self, folder: self.folder.with_added_extension("work"), log, survivor };
        // A build that was killed has left it.
        let _ = fs::remove_dir_all(&workshop.folder);
        let outcome = workshop.make(progress);
        let _ = fs::remove_dir_all(&workshop.folder);
        outcome.map_err(|error| anyhow::anyhow!("{error:#}; see {}", log_path.display()))
    }
}

/// Where one build takes place, with a virtual environment for its tools.
struct Workshop<'a> {
    build: &'a Build<'a>,
    folder: PathBuf,
    log: File,
    /// Ends the build's processes if we end first.
    survivor: Survivor,
}

impl Workshop<'_> {
    fn make(&self, progress: &Progress) -> Result<()> {
        let Build { package, recipe, libraries, .. } = *self.build;
        let out = self.folder.join("out");
        fs::create_dir_all(&out)?;
        fs::create_dir(self.folder.join("tmp"))?;

        progress.say(&format!("fetching the source of {package}"));
        ensure!(self.succeeds(self.command(&package.python)?.args(["-m", "venv", "tools"]))?, "venv failed");
        // The user's environment may name an index of its own.
        let settings = Path::new(&self.build.ask_python("sys.prefix")?).join("pip.conf");
        std::os::unix::fs::symlink(settings, self.folder.join("tools/pip.conf"))?;
        let source = self.fetch()?;
        recipe.aids.iter().try_for_each(|(name, text)| fs::write(source.join(name), text))?;
        let tools = recipe.tools.iter().map(|&tool| if tool == "cython" { self.cython() } else { tool.into() });
        ensure!(self.succeeds(self.pip("install")?.args(tools))?, "pip cannot install the tools that build it");

        progress
            .say(&format!("building {} of {package}", Vec::from_iter(libraries.iter().map(|it| stem(it))).join(", ")));
        let mut script = self.command("sh")?;
        script.args(["-euc", recipe.script, &package.name]).args(libraries).current_dir(source);
        ensure!(self.succeeds(script.env("SITE", &package.site).env("OUT", &out))?, "its build failed");
        ensure!(
            libraries.iter().all(|path| out.join(path).exists()),
            "its build does not make {}",
            libraries.join(", ")
        );
        fs::rename(out, &self.build.folder)?;
        progress.say(&format!("built {package}"));
        Ok(())
    }

    /// Returns the unpacked source.
    ///
    /// pip has no command that only fetches: it goes on to ask the build system for metadata, which for scipy takes Fortran
    /// and a whole build. As no build system is installed yet, pip gives up there, and is told to leave what it has unpacked.
    fn fetch(&self) -> Result<PathBuf> {
        let Installed { name, version, .. } = &self.build.package;
        let options = ["--no-deps", "--no-binary=:all:", "--no-build-isolation", "--no-clean"];
        self.succeeds(self.pip("download")?.args(options).arg(format!("{name}=={version}")))?;
        let mut files = WalkDir::new(self.folder.join("tmp")).min_depth(3).max_depth(3).into_iter().flatten();
        let found = files.find(|file| file.file_name() == "pyproject.toml" || file.file_name() == "setup.py");
        Ok(found.context("pip finds no source distribution of this version")?.path().with_file_name(""))
    }

    /// The version that the stock libraries were made with, as Cython's modules pass its structures to one another.
    fn cython(&self) -> String {
        let version = |library: &String| {
            let contents = fs::read(self.build.package.site.join(library)).ok()?;
            let mut names = contents.split(|&byte| byte == 0).filter_map(|name| name.strip_prefix(b"_cython_"));
            let version = names.find(|rest| rest.first().is_some_and(u8::is_ascii_digit))?;
            Some(str::from_utf8(version).ok()?.split('.').next()?.replace('_', "."))
        };
        self.build.libraries.iter().find_map(version).map_or("cython".into(), |version| format!("cython=={version}"))
    }

    fn pip(&self, verb: &str) -> Result<Command> {
        let mut pip = self.command(self.folder.join("tools/bin/python"))?;
        pip.args(["-m", "pip", verb]);
        Ok(pip)
    }

    fn command(&self, program: impl AsRef<std::ffi::OsStr>) -> Result<Command> {
        let users = std::env::var_os("PATH").unwrap_or_default();
        let path = [self.folder.join("tools/bin"), toolchain::home()?].into_iter().chain(std::env::split_paths(&users));
        let mut command = Command::new(program);
        command.current_dir(&self.folder).env("PATH", std::env::join_paths(path)?).env_remove("PYTHONPATH");
        command.env("TMPDIR", self.folder.join("tmp")).envs([("CC", "farside-cc"), ("CXX", "farside-c++")]);
        command.env("PLAIN_CXX", toolchain::llvm_tool("clang++").get_program());
        command.env("NM", toolchain::llvm_tool("llvm-nm").get_program());
        // Wheels are built by GCC for any x86-64, and fuse a product with a sum only where their source says so.
        command.envs(["CFLAGS", "CXXFLAGS"].map(|name| (name, "-ffp-contract=off")));
        command.env("CMAKE_BUILD_PARALLEL_LEVEL", std::thread::available_parallelism()?.to_string());
        Ok(command)
    }

    fn succeeds(&self, command: &mut Command) -> Result<bool> {
        command.process_group(self.survivor.group());
        command.stdin(Stdio::null()).stdout(self.log.try_clone()?).stderr(self.log.try_clone()?);
        Ok(command.status().with_context(|| format!("cannot start {}", command.get_program().display()))?.success())
    }
}
