//! Runs a [`Bundle`]'s link in two halves, so that the pass can work on the bitcode in between.
//!
//! In the first half lld does ThinLTO's bookkeeping: it picks definitions, drops what is dead, and imports callees across
//! modules. In the second it links the same line, with an object in each module's place.
//!
//! **Invariant: the result is the program that the first link gave.** The order of objects decides the order of constructors,
//! and which of two weak definitions wins. It depends on the order of the symbols in the machine code, so it is found by
//! replaying the first link, and then written out. Libraries and their paths come from the first link's [`Interface`].

mod arithmetic;
mod changes;
mod frames;
mod loose;
mod nans;
mod origin;

use std::collections::{HashMap, HashSet};
use std::ffi::OsString;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use farside_abi::RUNTIME_LIBRARY;
use farside_pass::Module;
use farside_plan::Obstacle;
use object::read::archive::ArchiveFile;
use object::{Object, ObjectSymbol};
use rayon::prelude::*;
use tempfile::TempDir;

use super::bundle::{Bundle, Part};
use super::interface::Interface;
use super::line::{self, Word};
use super::origin::Origin;
use super::passes::Passes;
use super::structors::Structors;
use super::unit::{Unit, in_parallel};
use super::{SEAL, STOP_AFTER_IMPORTS, USUAL_HOMES, lld, member, named, runtime_library, unwinding};
use crate::{seal, section, toolchain};

/// ThinLTO's own default. With no profile to follow, more inlining would only slow the link.
pub const ORDINARY_IMPORT_INSTRUCTIONS: usize = 100;

/// The name of the one module into which lld merges all bitcode that was not made for ThinLTO.
const MERGED: &str = "0-merged";

/// Options whose outcome is taken from the first link's file.
#[rustfmt::skip]
const FROM_THE_INTERFACE: &[&str] =
    &["R", "disable-new-dtags", "dynamic-linker", "enable-new-dtags", "h", "no-as-needed", "rpath", "soname"];

/// An object of the link.
#[derive(Default)]
struct Input {
    /// Its file in the folder, as the first link saw it.
    name: String,
    /// The name that the user knows it by.
    given_name: String,
    /// The file of its bitcode, if that is to be compiled again.
    bitcode: Option<PathBuf>,
    /// The name of the archive that it came from.
    archive: Option<String>,
    /// It is linked only if one of its symbols is wanted.
    is_lazy: bool,
    /// The first link compiled it, and so put its code after all other objects.
    was_bitcode: bool,
    is_rust: bool,
    /// The recorded flags of its compilation.
    flags: Vec<String>,
    /// ThinLTO is shown only its machine code, so its bitcode neither lends functions nor borrows any.
    stands_alone: bool,
    /// It is from an archive of which the first link may have had another release.
    may_differ: bool,
}

/// A bundle, unpacked into a temporary folder.
pub struct Relink {
    /// The objects that keep their machine code although they have bitcode, and why.
    pub kept_as_built: Vec<(String, Obstacle)>,
    work: TempDir,
    first: Interface,
    /// The [copies](member::copies) in the first link's objects.
    copies: HashSet<String>,
    is_library: bool,
    /// Those that the first link used, in its order; then the lazy ones that it did not.
    inputs: Vec<Input>,
    /// The arguments that make the first link again.
    first_line: Vec<OsString>,
    /// Where the shared libraries that it loads are now.
    libraries: Vec<PathBuf>,
    /// Those that it needs by a name with `$ORIGIN`.
    found_by_origin: HashMap<String, PathBuf>,
    /// The options and the shared libraries.
    rest: Vec<OsString>,
}

impl Relink {
    /// Unpacks `bundle`, whose link made a file with the interface `first`. `libraries` gives the paths of the shared
    /// libraries that the file loads, and `origin` its folder.
    pub fn unpack(
        bundle: Bundle,
        first: Interface,
        libraries: &HashMap<String, PathBuf>,
        origin: &Origin,
    ) -> Result<Self> {
        let mut relink = Self::empty(&bundle, first)?;
        relink.find_by_origin(origin)?;
        let runtime = || toolchain::runtime_folder().map(|folder| folder.join(RUNTIME_LIBRARY));
        let mut whole_line = if relink.is_library { Vec::new() } else { vec![runtime()?.into()] };
        for (index, part) in bundle.parts.into_iter().enumerate() {
            whole_line.extend(relink.unpack_part(index + 1, part, bundle.opens_rust_library, libraries)?);
        }
        relink.put_in_order(whole_line.clone())?;
        relink.keep_loose_code()?;
        relink.restore_folded_calls()?;
        relink.keep_arithmetic_apart()?;
        relink.keep_unsplit_bitcode_apart()?;
        relink.first_line = whole_line;
        relink.libraries = libraries.values().cloned().collect();

        let mut rest = vec!["-Bdynamic".into()];
        if relink.is_library {
            // What the first link never reached through the loader, no call does now. The user's own choice comes later, and wins.
            rest.push("-Bsymbolic-non-weak".into());
            rest.extend(relink.first.replaceable.iter().map(|name| format!("--export-dynamic-symbol={name}").into()));
        } else if relink.binds_at_start(&runtime()?) {
            rest.extend(["-z".into(), "now".into()]);
        }
        for name in &relink.first.needed {
            let path = if name == RUNTIME_LIBRARY { Some(runtime()?) } else { libraries.get(name).cloned() };
            rest.extend(relink.shared_library(name, path.as_ref())?);
        }
        rest.push("--as-needed".into());
        for word in line::parse(&relink.rest) {
            match word {
                Word::Input(path) => rest.push(path.into()),
                Word::Option { name, .. } if FROM_THE_INTERFACE.contains(&name.as_str()) => {}
                Word::Option { spelling, .. } => rest.extend(spelling.into_iter().map(OsString::from)),
            }
        }
        rest.extend(["-Bdynamic", "--no-whole-archive", "--format=elf"].map(OsString::from));
        rest.extend(relink.first.soname.iter().map(|name| format!("--soname={name}").into()));
        rest.extend(relink.first.interpreter.iter().map(|path| format!("--dynamic-linker={path}").into()));
        rest.extend(relink.first.path_is_inherited.then(|| "--disable-new-dtags".into()));
        if relink.is_library {
            // The runtime keeps pointers into the library's tables.
            rest.extend(["-z".into(), "nodelete".into()]);
        }
        relink.rest = rest;
        Ok(relink)
    }

    fn empty(bundle: &Bundle, first: Interface) -> Result<Self> {
        let (work, is_library) = (crate::scratch::folder()?, bundle.is_library());
        let (kept_as_built, copies, inputs, first_line, libraries, found_by_origin, rest) = Default::default();
        Ok(Self {
            kept_as_built,
            work,
            first,
            copies,
            is_library,
            inputs,
            first_line,
            libraries,
            found_by_origin,
            rest,
        })
    }

    /// The symbols to which the link line gives another meaning, by `--wrap` or `--defsym`.
    pub fn redefined(&self) -> Vec<String> {
        let words = line::parse(&self.rest);
        line::values(&words, &["wrap", "defsym"])
            .filter_map(|value| value.split('=').next())
            .map(str::to_owned)
            .collect()
    }

    /// The objects that the first link used: the name of the archive or the file that each came from, and its path now.
    pub fn objects(&self) -> impl Iterator<Item = (PathBuf, PathBuf)> {
        let used = self.inputs.iter().filter(|input| !input.is_lazy);
        used.map(|input| (input.archive.as_ref().unwrap_or(&input.name).into(), self.folder().join(&input.name)))
    }

    /// A folder that lasts as long as `self`.
    pub fn folder(&self) -> &Path {
        self.work.path()
    }

    /// Returns the arguments that stand for the part in the first link.
    fn unpack_part(
        &mut self,
        position: usize,
        part: Part,
        opens_rust_library: bool,
        libraries: &HashMap<String, PathBuf>,
    ) -> Result<Vec<OsString>> {
        let arguments = match part {
            Part::Verbatim(argument) => vec![argument.into()],
            Part::Object { name: given, contents, archive, is_lazy } => {
                let name = format!("{position}-{}", given.chars().take(48).collect::<String>());
                let (path, was_bitcode) = (self.write(&name, &contents)?, member::is_bitcode(&contents));
                let (is_rust, given_name) = (member::is_rusts(&given), given.clone());
                self.copies.extend(member::copies(&contents));
                let of_rust = || member::rust_library_bitcode(&given, &contents).filter(|_| opens_rust_library);
                let bitcode = match member::bitcode(&contents).or_else(of_rust) {
                    None => {
                        // A partial link keeps its objects' seals, and spoils their bitcode.
                        if seal::is_broken(&contents, seal::IN_OBJECT) {
                            self.kept_as_built.push((given.clone(), Obstacle::Edited { object: given }));
                        }
                        None
                    }
                    Some(_) if was_bitcode => Some(path.clone()),
                    Some(bitcode) => match member::obstacle(&given, &contents) {
                        Some(obstacle) => {
                            self.kept_as_built.push((given, obstacle));
                            None
                        }
                        None => Some(self.write(&format!("{name}.thin"), bitcode)?),
                    },
                };
                let flags = member::recorded_flags(&contents);
                let stands_alone = member::has_indirect_function(&contents)
                    || member::has_outer_assembly(&contents)
                    || self.is_library && member::binds_own_exports(&contents)
                    || member::hides_question_for_thread(&contents)
                    || flags.iter().any(|flag| flag == member::FULL_LTO_FLAG);
                self.inputs.push(Input {
                    name,
                    given_name,
                    bitcode,
                    archive,
                    is_lazy,
                    was_bitcode,
                    is_rust,
                    flags,
                    stands_alone,
                    may_differ: false,
                });
                return Ok(object_arguments(path, is_lazy));
            }
            Part::File { prefix, contents } => {
                let mut argument = OsString::from(prefix);
                argument.push(self.write(&position.to_string(), &contents)?);
                vec![argument]
            }
            Part::Named(file) => file.check().map(|()| Vec::new())?,
            // `--as-needed` dropped it, or the file has been edited since.
            Part::SharedLibrary { name, .. } if !self.first.needed.contains(&name) => Vec::new(),
            Part::SharedLibrary { name, .. } => return self.shared_library(&name, libraries.get(&name)),
        };
        self.rest.extend_from_slice(&arguments);
        Ok(arguments)
    }

    /// What has lld link to a library by the loader's `name` for it. Without a `path` it is one of the system's.
    fn shared_library(&self, name: &str, path: Option<&PathBuf>) -> Result<Vec<OsString>> {
        if self.found_by_origin.contains_key(name) {
            return Ok(vec![self.copy_to_link(name).into()]);
        }
        // The loader takes a name with a slash as a path, and so does lld.
        if name.contains('/') {
            return Ok(vec![name.into()]);
        }
        let by_name = format!("-l:{name}").into();
        let Some(path) = path else { return Ok(vec![by_name]) };
        let folder = self.folder().join(format!("{name}.d"));
        if !folder.exists() {
            fs::create_dir(&folder)?;
            std::os::unix::fs::symlink(std::path::absolute(path)?, folder.join(name))?;
        }
        Ok(vec!["-L".into(), folder.into(), by_name])
    }

    /// Replays the first link as far as its choice of objects, and keeps that choice.
    fn put_in_order(&mut self, mut line: Vec<OsString>) -> Result<()> {
        line.extend(["--trace", "--thinlto-index-only", "--lto-O0", "--lto-emit-llvm", "-o"].map(OsString::from));
        line.push(self.folder().join("replay").into());
        let trace = toolchain::capture(&mut lld(&line, self.folder())?)?;

        let mut unused: Vec<_> = std::mem::take(&mut self.inputs).into_iter().map(Some).collect();
        let places = unused.iter().flatten().enumerate().map(|(at, input)| (self.folder().join(&input.name), at));
        let (places, mut archives): (HashMap<_, _>, _) = (places.collect(), HashMap::new());
        for (index, file) in trace.lines().enumerate() {
            if let Some(&place) = places.get(Path::new(file)) {
                self.inputs.extend(unused[place].take().map(|input| Input { is_lazy: false, ..input }));
            } else if let Some((path, name)) = file.strip_suffix(')').and_then(|file| file.split_once('(')) {
                let archive = archives.entry(path).or_insert_with(|| fs::read(path).unwrap_or_default());
                let Some(contents) = only_member(archive, name) else { continue };
                let name = format!("system-{index}.o");
                self.write(&name, contents)?;
                self.inputs.push(Input {
                    name,
                    archive: path.rsplit('/').next().map(str::to_owned),
                    may_differ: named::is_the_toolchains(Path::new(path)),
                    ..Input::default()
                });
            }
        }
        // Should the second link want one of these after all, only ThinLTO could tell.
        let spare = |input: Input| Input { bitcode: input.bitcode.filter(|_| !input.stands_alone), ..input };
        self.inputs.extend(unused.into_iter().flatten().map(spare));
        Ok(())
    }

    /// Under `-fwhole-program-vtables`, lld refuses bitcode that was not made for that.
    fn keep_unsplit_bitcode_apart(&mut self) -> Result<()> {
        let compiled = self.inputs.iter().filter(|input| input.was_bitcode && !input.is_rust);
        let mut tests_types = false;
        for input in compiled {
            tests_types |= memchr::memmem::find(&fs::read(self.folder().join(&input.name))?, b".type.test").is_some();
        }
        self.inputs.iter_mut().for_each(|input| input.stands_alone |= tests_types && !input.was_bitcode);
        Ok(())
    }

    /// Whether the first link compiled any object, and so inlined between files.
    fn compiled_bitcode(&self) -> bool {
        self.inputs.iter().any(|input| input.was_bitcode)
    }

    /// The first half: the program's live modules, each with a copy of its callees of up to `import_instructions`.
    pub fn resolve(&self, import_instructions: usize) -> Result<Vec<Unit>> {
        // Before a full LTO some of those calls are in the bitcode already, so the check of the interface would not miss the others.
        let vectorises = self.rest.iter().any(|word| word.to_string_lossy().contains("-vector-library="));
        ensure!(
            !(vectorises && self.first.calls_vector_library && self.compiled_bitcode()),
            "the program would no longer call its library of vector functions; build it without -flto, or without -fveclib"
        );
        let has_lto = self.has_open_calls_in_lto()?;
        let is_c_lto = |input: &Input| input.was_bitcode && !input.is_rust;
        let lto_binds = !self.first.replaceable.is_empty() && self.inputs.iter().any(is_c_lto);
        let as_linked = if has_lto || lto_binds { self.as_folded_by_lto()? } else { None };
        let units = as_linked.map_or_else(|| self.import(import_instructions, |input| input.stands_alone), Ok)?;
        let had_code: HashSet<_> = self.fat_objects().map(|(input, _)| &input.name).collect();
        let passes = Passes::default();
        let guard = |unit: &Unit| {
            let module = Module::parse(&unit.contents)?;
            ensure!(
                !module.checks_types(),
                "code that is built with -fsanitize=cfi or -fvirtual-function-elimination cannot be tuned"
            );
            let has_orders = farside_pass::has_open_orders(&module);
            if has_orders {
                self.note_stock_orders(&module, &unit.name, &passes)?;
            }
            let is_settled = (has_lto || had_code.contains(&unit.name)) && farside_pass::settle(&module);
            if !self.first.replaceable.is_empty() {
                module.keep_replaceable(|name| self.first.replaceable.contains(name))?;
            } else if !is_settled && !has_orders {
                return Ok((unit.contents.clone(), ()));
            }
            Ok((module.to_bitcode(), ()))
        };
        Ok(in_parallel(&units, guard)?.0)
    }

    fn import(&self, import_instructions: usize, stands_alone: fn(&Input) -> bool) -> Result<Vec<Unit>> {
        let path = |input: &Input| {
            input.bitcode.clone().filter(|_| !stands_alone(input)).unwrap_or_else(|| self.folder().join(&input.name))
        };
        let mut arguments = self.line(self.inputs.iter(), |input| Ok(object_arguments(path(input), input.is_lazy)))?;
        let saved =
            |input: &Input| Some((input.name.clone(), input.bitcode.as_ref()?.with_added_extension("4.opt.bc")));
        let mut saved: Vec<_> = self.inputs.iter().filter_map(saved).collect();
        if saved.is_empty() {
            return Ok(Vec::new());
        }
        saved.push((MERGED.to_owned(), self.folder().join(format!("{MERGED}.0.4.opt.bc"))));

        arguments.extend(STOP_AFTER_IMPORTS.map(OsString::from));
        arguments.extend(self.used_unseen()?.iter().map(|name| format!("--undefined={name}").into()));
        arguments.push(format!("--mllvm=-import-instr-limit={import_instructions}").into());
        arguments.extend(["-o".into(), self.folder().join(MERGED).into()]);
        toolchain::capture(&mut lld(&arguments, self.folder())?)?;

        let mut units = Vec::new();
        for (name, path) in saved.into_iter().filter(|(_, path)| path.exists()) {
            units.push(Unit { name, contents: fs::read(&path)? });
            fs::remove_file(path)?;
        }
        let alone: Vec<_> = self.inputs.iter().filter(|input| stands_alone(input) && !input.is_lazy).collect();
        let own = if alone.is_empty() { HashSet::new() } else { self.unshared_copies()? };
        let in_machine_code = self.copies_in_machine_code()?;
        for input in alone {
            let Some(path) = &input.bitcode else { continue };
            let module = Module::parse(&fs::read(path)?)?;
            farside_pass::make_copies_private(&module, |name| own.contains(name));
            module.distrust_copies(|name| in_machine_code.contains(name));
            module.keep_copies();
            units.push(Unit { name: input.name.clone(), contents: module.to_bitcode() });
        }
        Ok(units)
    }

    /// The symbols that ThinLTO might take for dead or private, although assembly names them, or they are found by their section.
    fn used_unseen(&self) -> Result<Vec<String>> {
        let look = |input: &Input| {
            let module =
                input.bitcode.iter().map(|path| Ok(Module::parse(&fs::read(path)?)?)).collect::<Result<Vec<_>>>()?;
            let words: HashSet<_> = module.iter().flat_map(Module::assembly_words).collect();
            Ok((member::definitions(&fs::read(self.folder().join(&input.name))?), words))
        };
        let found: Vec<_> = self
            .inputs
            .par_iter()
            .filter(|input| !input.is_lazy && input.bitcode.is_some())
            .map(look)
            .collect::<Result<_>>()?;
        let words: HashSet<_> = found.iter().flat_map(|(_, words)| words).collect();
        // A script can gather any section.
        let has_script = line::values(&line::parse(&self.rest), &["script"]).next().is_some();
        let defined = found.iter().flat_map(|(definitions, _)| definitions);
        let used = defined.filter(|(name, is_placed)| {
            words.contains(name) || (has_script || *is_placed) && !self.copies.contains(name)
        });
        let mut used: Vec<_> = used.map(|(name, _)| name.clone()).collect();
        // What the first link threw away may refer to what nobody defines.
        if !used.is_empty() && line::values(&line::parse(&self.rest), &["gc-sections"]).next().is_some() {
            let linked = fs::read(self.link_as("collected", &unstripped(&self.first_line))?)?;
            let file = object::File::parse(&*linked)?;
            let kept: HashSet<_> = file.symbols().filter_map(|symbol| symbol.name().ok()).collect();
            used.retain(|name| kept.contains(name.as_str()));
        }
        Ok(used)
    }

    /// The second half. `objects` are what became of the modules, any number for each; `sections` are carried along, unloaded.
    /// Returns the path of a file that is the same to other files as the first link's, once it lies in `new_folder`, where `origin` holds.
    /// Fails if it is not.
    pub fn link<'a>(
        &self,
        objects: impl IntoIterator<Item = &'a Unit>,
        sections: &[(&str, &[u8])],
        origin: &Origin,
        new_folder: &Origin,
    ) -> Result<PathBuf> {
        let moved = self.first.moved(origin, !self.redefines_an_opener())?;
        let mut path = moved.library_path.clone();
        path.extend(self.spare_folders(&moved, new_folder));
        // A tuned library does without the runtime.
        if !self.is_library {
            let runtime = toolchain::runtime_folder()?.display().to_string();
            let homes = [runtime.as_str()].into_iter().chain(USUAL_HOMES.split(':')).map(str::to_owned);
            path.extend(homes.filter(|home| !self.first.library_path.contains(home)));
        }
        let mut copies = self.copies.clone();
        let objects = objects.into_iter().inspect(|object| copies.extend(member::copies(&object.contents)));
        let mut line = self.second_line(objects, sections, &path, !self.is_library)?;
        line.extend(self.follow_origin(&moved)?);
        let output = self.link_as("linked", &line)?;
        let second = Interface::of(&fs::read(&output)?)?.without(&copies);
        moved.without(&copies).check(&second)?;
        self.check_changes(&second)?;
        if !self.first.structors.are_distinct() {
            self.structors_of(&self.first_line)?.check(&self.structors_of(&line)?)?;
        }
        Ok(output)
    }

    /// Makes a link with all its symbols, to see which constructors it has from which object.
    fn structors_of(&self, line: &[OsString]) -> Result<Structors> {
        let map = self.folder().join("map");
        let unstripped = [unstripped(line), vec!["--Map".into(), map.clone().into()]].concat();
        let structors = Interface::of(&fs::read(self.link_as("mapped", &unstripped)?)?)?.structors;
        // Whatever is made of an object has its name, which starts with its place in the link.
        let names: HashMap<_, _> = self.inputs.iter().map(|input| (place_in(&input.name), &*input.name)).collect();
        let folder = format!("{}/", self.folder().display());
        Ok(structors.with_objects(&String::from_utf8_lossy(&fs::read(map)?), |path| {
            let file = path.split_once(&folder)?.1;
            names.get(&Some(place_in(file.trim_start_matches("mapped.lto."))?)).copied()
        }))
    }

    /// Marks what [`Self::link_temporary`] has made.
    pub const TEMPORARY_SECTION: &'static str = ".gnu.warning_farside_temporary";

    /// The second half, for a file that is only run here and now. `origin` is the first file's folder.
    pub fn link_temporary<'a>(
        &self,
        objects: impl IntoIterator<Item = &'a Unit>,
        origin: &Origin,
        is_library: bool,
    ) -> Result<PathBuf> {
        let runtime = toolchain::runtime_folder()?.display().to_string();
        // A library runs in the original's place. So does a program, if that folder can be written.
        let stays = is_library || !origin.is_expressible() || self.redefines_an_opener();
        let moved = if stays { self.first.clone() } else { self.first.moved(origin, true)? };
        let library_path = [&[runtime], &moved.library_path[..]].concat();
        let mut line = self.second_line(objects, &[(Self::TEMPORARY_SECTION, b"\n")], &library_path, !is_library)?;
        line.extend(self.follow_origin(&moved)?);
        if is_library {
            use farside_abi::profile::{ACCESS, BULK, ENTER};
            let probes = Module::parse(include_bytes!("library_probes.ll"))?.into_object()?;
            line.push(self.write("probes.o", &probes)?.into());
            line.extend([ENTER, ACCESS, BULK].map(|name| format!("--wrap={name}").into()));
        }
        self.link_as("instrumented", &line)
    }

    fn link_as(&self, name: &str, line: &[OsString]) -> Result<PathBuf> {
        let output = self.folder().join(name);
        toolchain::capture(&mut lld(&[line, &["-o".into(), output.clone().into()]].concat(), self.folder())?)?;
        unwinding::correct(&output)?;
        seal::close(&output, seal::IN_PROGRAM)?;
        Ok(output)
    }

    fn second_line<'a>(
        &self,
        objects: impl IntoIterator<Item = &'a Unit>,
        sections: &[(&str, &[u8])],
        library_path: &[String],
        needs_runtime: bool,
    ) -> Result<Vec<OsString>> {
        let mut paths = HashMap::<_, Vec<PathBuf>>::new();
        for object in objects {
            let siblings = paths.entry(&*object.name).or_default();
            siblings.push(self.write(&format!("{}.{}.o", object.name, siblings.len()), &object.contents)?);
        }
        let merged = Input { name: MERGED.to_owned(), bitcode: Some(PathBuf::new()), ..Input::default() };
        let group = |was_bitcode| self.inputs.iter().filter(move |input| input.was_bitcode == was_bitcode);
        let hides_archives = line::values(&line::parse(&self.rest), &["exclude-libs"]).next().is_some();
        let mut arguments = self.line(group(false).chain([&merged]).chain(group(true)), |input| {
            let files = match input.bitcode {
                Some(_) => paths.remove(&*input.name).unwrap_or_default(),
                None => vec![self.folder().join(&input.name)],
            };
            let arguments = |file| match input.archive.as_ref().filter(|_| hides_archives) {
                Some(archive) => member_arguments(file, archive, input.is_lazy),
                None => Ok(object_arguments(file, input.is_lazy)),
            };
            Ok(files.into_iter().map(arguments).collect::<Result<Vec<_>>>()?.concat())
        })?;
        if needs_runtime {
            // It goes first, as it stands in for parts of the C library.
            arguments.splice(..0, runtime_library(&toolchain::runtime_folder()?));
        }
        arguments.push(self.write("sections.o", &section::object_with(&[sections, &[SEAL]].concat())?)?.into());
        arguments.extend((!library_path.is_empty()).then(|| format!("--rpath={}", library_path.join(":")).into()));
        Ok(arguments)
    }

    /// The lazy inputs go last, where they cannot take the place of a definition that the first link chose.
    fn line<'a>(
        &self,
        inputs: impl Iterator<Item = &'a Input>,
        mut arguments: impl FnMut(&Input) -> Result<Vec<OsString>>,
    ) -> Result<Vec<OsString>> {
        let (mut used, mut lazy) = (Vec::new(), Vec::new());
        for input in inputs {
            if input.is_lazy { &mut lazy } else { &mut used }.extend(arguments(input)?);
        }
        Ok([used, self.rest.clone(), lazy].concat())
    }

    fn write(&self, name: &str, contents: &[u8]) -> Result<PathBuf> {
        let path = self.folder().join(name);
        fs::write(&path, contents).with_context(|| format!("cannot write {}", path.display()))?;
        Ok(path)
    }
}

/// `line`, changed so that its file has all symbols.
fn unstripped(line: &[OsString]) -> Vec<OsString> {
    let mut changed = Vec::<OsString>::new();
    for word in line::parse(line) {
        match word {
            Word::Input(path) => changed.push(path.into()),
            Word::Option { name, .. } if name == "retain-symbols-file" => {}
            Word::Option { spelling, .. } => changed.extend(spelling.into_iter().map(OsString::from)),
        }
    }
    // The last word on stripping counts.
    changed.extend(["--strip-debug".into(), "--discard-none".into()]);
    changed
}

fn place_in(name: &str) -> Option<usize> {
    name.split_once('-')?.0.parse().ok()
}

/// The contents of the member `name`, unless the archive has several of that name. Those are left for lld to extract.
fn only_member<'a>(archive: &'a [u8], name: &str) -> Option<&'a [u8]> {
    let members = ArchiveFile::parse(archive).ok()?.members().flatten();
    let mut namesakes = members.filter(|member| member.name() == name.as_bytes() && !member.is_thin());
    namesakes.next().filter(|_| namesakes.next().is_none())?.data(archive).ok()
}

fn object_arguments(path: PathBuf, is_lazy: bool) -> Vec<OsString> {
    if is_lazy { vec!["--start-lib".into(), path.into(), "--end-lib".into()] } else { vec![path.into()] }
}

/// Puts an object back into an archive of its old name, by which `--exclude-libs` knows it.
fn member_arguments(object: PathBuf, archive: &str, is_lazy: bool) -> Result<Vec<OsString>> {
    let path = object.with_added_extension("d").join(archive);
    fs::create_dir_all(object.with_added_extension("d"))?;
    fs::write(&path, member::archive_of("member.o", &fs::read(object)?))?;
    Ok(if is_lazy {
        vec![path.into()]
    } else {
        vec!["--whole-archive".into(), path.into(), "--no-whole-archive".into()]
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::link::input;

    /// Links a library of two objects, and then links it again in the same order, and in the opposite one.
    fn assert_exchange_is_refused(flags: &str, option: &str) {
        let folder = tempfile::tempdir().unwrap();
        let path = |name: &str| folder.path().join(name).display().to_string();
        for name in ["one", "two"] {
            let source = format!(
                "int puts(const char *); __attribute__((constructor)) static void start_{name}(void) {{ puts(\"{name}\"); }}"
            );
            fs::write(path("part.c"), source).unwrap();
            let mut clang = toolchain::llvm_tool("clang");
            clang.args(["-c", "-O1", "-fPIC", "-flto=thin", &path("part.c"), "-o", &path(name)]).args(flags.split(' '));
            toolchain::capture(&mut clang).unwrap();
        }
        let line = ["-shared", option, &path("one"), &path("two"), "-o", &path("first")].map(OsString::from);
        toolchain::capture(&mut lld(&line, folder.path()).unwrap()).unwrap();
        let first = Interface::of(&fs::read(path("first")).unwrap()).unwrap();
        let mut relink =
            Relink::unpack(input::collect(&line::parse(&line)), first, &HashMap::new(), &Origin::unmoved()).unwrap();

        let mut objects = relink.resolve(0).unwrap();
        for object in &mut objects {
            object.contents = Module::parse(&object.contents).unwrap().into_object().unwrap();
        }
        relink.link(&objects, &[], &Origin::unmoved(), &Origin::unmoved()).unwrap();
        relink.inputs.reverse();
        let error = relink.link(&objects, &[], &Origin::unmoved(), &Origin::unmoved()).unwrap_err().to_string();
        assert!(error.contains("in the turn of"), "{flags} {option}: {error}");
    }

    #[test]
    fn constructors_are_compared_although_their_names_do_not_tell_them_apart() {
        assert_exchange_is_refused("-ffat-lto-objects", "--strip-all");
        assert_exchange_is_refused("-ffat-lto-objects", "--discard-all");
        assert_exchange_is_refused("-ffat-lto-objects -Dstart_one=start -Dstart_two=start", "--discard-none");
        assert_exchange_is_refused("-Dstart_one=start -Dstart_two=start", "--strip-all");
    }
}
