//! From a sampled stack to the place in the program that it is charged to.

use std::cell::OnceCell;
use std::collections::HashMap;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::rc::Rc;

use farside_abi::RUNTIME_LIBRARY;
use farside_launch::{Build, Registers, Sample};
use farside_plan::{Location, PACKAGE_TREES_FOLDER};
use farside_shelter::proc;

use super::image::{Image, Step};
use super::python::{Place, Script, package_of};

const MAX_FRAMES: usize = 128;
/// The extensions of the sources that Farside's compilers take.
const TUNABLE_SOURCES: [&str; 9] = ["c", "cc", "cpp", "cxx", "h", "hh", "hpp", "hxx", "rs"];

/// A range of the job's addresses that holds code from a file.
struct Mapping {
    range: Range<usize>,
    offset: u64,
    path: String,
}

/// What is known about one address of code.
struct Code {
    image: Rc<Image>,
    file_name: String,
    /// The Python package that its file was installed with.
    package: Option<String>,
    build: Build,
    /// In the image's own terms.
    address: u64,
    step: Option<Step>,
    location: OnceCell<Location>,
    function: OnceCell<Option<String>>,
}

/// The code of a running process.
pub struct Program {
    pid: u32,
    folder: PathBuf,
    /// If it has a Python interpreter.
    script: Option<Script>,
    mappings: Vec<Mapping>,
    images: HashMap<String, Option<Rc<Image>>>,
    known: HashMap<usize, Rc<Code>>,
    /// An unknown address may be in a library that has been loaded since the mappings were read.
    may_reread: bool,
}

impl Program {
    pub fn new(pid: u32) -> Self {
        let (mappings, images, known) = Default::default();
        Self { pid, script: None, folder: format!("/proc/{pid}").into(), mappings, images, known, may_reread: true }
    }

    /// Call it before each batch of samples.
    pub fn expect_changes(&mut self) {
        self.may_reread = true;
        if self.mappings.is_empty() {
            self.read_mappings();
        }
        self.script.iter().for_each(Script::want);
    }

    /// The site of a `sample`, for one look now and then. For a Python script it renews [`Self::script_line`] instead.
    pub fn locate(&mut self, sample: Option<&Sample>) -> Option<String> {
        self.may_reread = true;
        if self.mappings.is_empty() {
            self.read_mappings();
        }
        match &self.script {
            Some(script) => script.glance(),
            None => return Some(self.site(sample?)?.0),
        }
        None
    }

    /// Where a Python script's main thread has last been seen, whether or not it was waiting for far memory.
    pub fn script_line(&self) -> Option<String> {
        let Place { line, callee } = self.script.as_ref()?.latest_place(self.pid)?;
        Some(callee.map_or(line.clone(), |callee| format!("{line} ({callee})")))
    }

    /// Where the user would look for the cause. In Python that is a line of the script, followed by what it has called.
    /// It comes with how the code there was built.
    pub fn site(&mut self, sample: &Sample) -> Option<(String, Build)> {
        let mut frames = self.unwind(sample);
        frames.retain(|code| code.file_name != RUNTIME_LIBRARY);
        let Some(script) = &self.script else { return native_site(&frames) };
        frames.truncate(frames.iter().take_while(|code| !is_interpreter(&code.file_name)).count());
        let native = native_site(&frames).filter(|_| !frames.iter().all(|code| code.is_in_libc()));
        let (native, mut build) = native.map_or((None, Build::Stock), |(site, build)| (Some(site), build));
        // A tuned package leaves much to the wheel's own code, and tuning it again would change nothing.
        if self.mappings.iter().any(|mapping| mapping.path.contains(PACKAGE_TREES_FOLDER)) {
            build = Build::Tuned;
        }
        let package = frames.iter().rev().find_map(|code| code.package.as_deref());
        let Some(Place { line, callee }) = script.place(sample, package) else {
            return Some((native.unwrap_or_else(|| "the Python interpreter".to_owned()), build));
        };
        let callee = callee.or_else(|| native?.split(".cpython-").next().map(str::to_owned));
        Some((callee.map_or(line.clone(), |callee| format!("{line} ({callee})")), build))
    }

    /// The frames, innermost first, as far as the copy of the stack goes.
    fn unwind(&mut self, sample: &Sample) -> Vec<Rc<Code>> {
        let (mut frames, mut registers) = (Vec::new(), Some(sample.registers));
        while let Some(now) = registers.filter(|_| frames.len() < MAX_FRAMES) {
            let code = self.code(now.instruction);
            registers = match code.as_ref().and_then(|code| code.step) {
                Some(Step::Outermost) => None,
                Some(Step::Caller { is_from_frame, offset, saved_frame }) if !is_from_frame || now.frame != 0 => {
                    let base = if is_from_frame { now.frame } else { now.stack };
                    caller(sample, now, base, offset, saved_frame)
                }
                _ => self.search_for_caller(sample, now),
            };
            frames.extend(code);
        }
        frames
    }

    /// For code without tables, and for frames that need the frame pointer, which the kernel does not tell of a thread
    /// in a fault: the next word that points just after a call is taken for the return address.
    fn search_for_caller(&mut self, sample: &Sample, now: Registers) -> Option<Registers> {
        let words = sample.words.iter().map(|&(index, word)| (sample.registers.stack + 8 * usize::from(index), word));
        let mut words = words.filter(|&(at, _)| at >= now.stack);
        let (at, word) =
            words.find(|(_, word)| self.code(word - 1).is_some_and(|code| code.image.ends_call(code.address)))?;
        let frame = word_at(sample, at - 8).filter(|&frame| frame > at).unwrap_or(0);
        Some(Registers { instruction: word - 1, stack: at + 8, frame })
    }

    fn code(&mut self, address: usize) -> Option<Rc<Code>> {
        if let Some(code) = self.known.get(&address) {
            return Some(Rc::clone(code));
        }
        let holds = |mapping: &&Mapping| mapping.range.contains(&address);
        if !self.mappings.iter().any(|mapping| holds(&mapping)) && std::mem::take(&mut self.may_reread) {
            self.read_mappings();
        }
        let mapping = self.mappings.iter().find(holds)?;
        let open = || {
            // A program that has been rebuilt since it started can still be read through its process.
            let executable = self.folder.join("exe");
            let is_executable = executable.read_link().is_ok_and(|path| path == Path::new(&mapping.path));
            Image::open(if is_executable { &executable } else { Path::new(&mapping.path) }).map(Rc::new)
        };
        let image = self.images.entry(mapping.path.clone()).or_insert_with(open).clone()?;
        let own_address = image.address_at(mapping.offset + (address - mapping.range.start) as u64)?;
        let code = Rc::new(Code {
            file_name: mapping.path.trim_end_matches(" (deleted)").rsplit('/').next()?.to_owned(),
            package: package_of(&mapping.path).map(str::to_owned),
            build: image.build(),
            address: own_address,
            step: image.step(own_address),
            image,
            location: OnceCell::new(),
            function: OnceCell::new(),
        });
        self.known.insert(address, Rc::clone(&code));
        Some(code)
    }

    fn read_mappings(&mut self) {
        let text = std::fs::read(self.folder.join("maps")).unwrap_or_default();
        // A process that has ended has none, and its last samples need the old ones.
        if !text.is_empty() {
            self.mappings = proc::mappings(&text).filter_map(as_code).collect();
        }
        if self.mappings.iter().any(|mapping| mapping.path.rsplit('/').next().is_some_and(is_interpreter)) {
            self.script.get_or_insert_with(|| Script::follow(self.pid));
        }
    }
}

impl Code {
    fn is_in_libc(&self) -> bool {
        self.file_name.starts_with("libc.so")
    }
}

fn is_interpreter(file_name: &str) -> bool {
    let version = file_name.trim_start_matches("lib").strip_prefix("python");
    version.is_some_and(|version| version.chars().next().is_none_or(|first| first.is_ascii_digit()))
}

/// The innermost line of the user's own code, however deep in libraries the thread was. Failing that, a line of a
/// package; and for code without line tables, a function and its library.
fn native_site(frames: &[Rc<Code>]) -> Option<(String, Build)> {
    let (mut lines, mut build) = (Location::default(), Build::Stock);
    for code in frames {
        lines.0.extend_from_slice(&code.location.get_or_init(|| code.image.location(code.address)).0);
        build = build.max(code.build);
        if let Some(line) = lines.users_lines().next() {
            // A language's runtime may have line tables too, but its user has no source to rebuild.
            let source = Path::new(&*line.file);
            let is_tunable = source.extension().is_some_and(|it| TUNABLE_SOURCES.iter().any(|known| it == *known));
            build = if code.build == Build::Stock && is_tunable && source.exists() {
                Build::FromSource
            } else {
                code.build
            };
            break;
        }
    }
    if !lines.0.is_empty() {
        return Some((lines.to_string(), build));
    }
    // `memcpy` and its kin say less than their caller does.
    let frames = &frames[frames.iter().position(|code| !code.is_in_libc()).unwrap_or(0)..];
    let innermost = frames.first()?;
    let named = frames.iter().take_while(|code| code.file_name == innermost.file_name).find_map(|code| {
        let function = code.function.get_or_init(|| code.image.function(code.address)).as_ref()?;
        Some(format!("{function} in {}", code.file_name))
    });
    Some((named.unwrap_or_else(|| format!("{}+{:#x}", innermost.file_name, innermost.address)), innermost.build))
}

/// The caller's registers. Its instruction is the last byte of the call, which has the call's line.
fn caller(sample: &Sample, now: Registers, base: usize, offset: i64, saved_frame: Option<i64>) -> Option<Registers> {
    let add = |address: usize, offset: i64| address.checked_add_signed(offset.try_into().ok()?);
    let stack = add(base, offset).filter(|&stack| stack > now.stack)?;
    let frame = saved_frame.map_or(Some(now.frame), |offset| word_at(sample, add(stack, offset)?));
    Some(Registers { instruction: word_at(sample, stack - 8)? - 1, stack, frame: frame.unwrap_or(0) })
}

fn word_at(sample: &Sample, address: usize) -> Option<usize> {
    let index = u16::try_from(address.checked_sub(sample.registers.stack)? / 8).ok()?;
    Some(sample.words[sample.words.binary_search_by_key(&index, |&(index, _)| index).ok()?].1)
}

/// `None` unless it is of code from a file.
fn as_code(mapping: proc::Mapping) -> Option<Mapping> {
    let path = mapping.code_path()?.to_string_lossy().into();
    Some(Mapping { range: mapping.addresses, offset: mapping.offset, path })
}
