//! Takes one executable or library through the pass, on all cores.
//!
//! With a [`Scope`], each module is cut in two. Its *hot* part is canonicalised, profiled and rewritten. Its *cold* part is
//! compiled once, as an ordinary build would, and serves both the profiled image and the tuned one.

use std::collections::{HashMap, HashSet};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use farside_pass::{Calls, Cycles, GrowthPaths, Module, Partition};
use farside_plan::{Code, FunctionId, Location, Obstacle, Outcome, Remark, Scope, Sketch};
use rayon::prelude::*;

use super::net::Again;
use super::program::Program;
use crate::link::{Bundle, ORDINARY_IMPORT_INSTRUCTIONS, Origin, Relink, Unit, in_parallel};
use crate::progress::Progress;

/// A module of a large image is compiled in one piece for each such fraction of the image that it holds.
const PIECES_PER_IMAGE: usize = 32;
/// Each piece reads the whole module first.
const MAX_PIECES: usize = 12;
/// What must be inlined before a module is cut, as nothing is inlined across pieces.
const INLINE: &str = "always-inline,cgscc(inline,function(sroa,early-cse,simplifycfg)),globaldce";

const STACK_GROWER: &str = r#"
    target triple = "x86_64-unknown-linux-gnu"
    @slot = private global ptr @farside.grow_stacks, section ".init_array.0", align 8
    declare void @farside_load_3() nonlazybind
    define internal void @farside.grow_stacks() nounwind {
      call void @farside_load_3()
      ret void
    }"#;

/// The functions of a module, each with whether it is local.
type Functions = Vec<(Code, bool)>;
/// The object of each cold part of a module, and the names of its functions.
type ColdParts = Vec<(Vec<u8>, Vec<String>)>;

/// An executable or a shared library, unpacked.
pub struct Image<'a> {
    /// The file that it came from.
    pub program: &'a Program,
    /// Whether it has so much code that only a part should be tuned.
    pub is_large: bool,
    relink: Relink,
    /// The allocator's functions that any of its objects or shared libraries defines, with or without bitcode.
    allocators: Vec<String>,
    /// As they were linked, and after [`Self::canonicalise`] their hot parts in canonical form.
    units: Vec<Unit>,
    /// What the stock compiler runs on each of them after its inlining.
    last_passes: HashMap<String, String>,
    /// The names of those that must stay one object.
    whole: HashSet<String>,
    cold_objects: Vec<Unit>,
    /// Names that more than one module gives to a function.
    clashes: HashSet<String>,
    /// Names that an earlier image has too, and what is added to them in profiles and plans.
    taken: (HashSet<String>, String),
    keep: Option<PathBuf>,
}

/// What an image holds, by the names that profiles and plans use.
#[derive(Default)]
pub struct Contents {
    /// The canonical functions.
    pub code: Vec<Code>,
    /// All functions, hot or cold.
    pub defined: HashSet<String>,
}

/// Which image is being built.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stage {
    /// The profiled one. It is not optimised again, which would take longer than it runs.
    Instrumented,
    /// The tuned one.
    Rewritten,
}

impl<'a> Image<'a> {
    /// Finds the live modules of `program`. Each later stage's IR is written to `keep`.
    pub fn unpack(program: &'a Program, bundle: Bundle, is_large: bool, keep: Option<PathBuf>) -> Result<Self> {
        let libraries = program.libraries()?;
        let relink = Relink::unpack(bundle, program.interface()?, &libraries, &Origin::of(&program.path)?)?;
        let (units, whole) = in_parallel(&relink.resolve(farside_pass::MAX_CALLEE_INSTRUCTIONS)?, |unit| {
            let module = Module::parse(&unit.contents)?;
            farside_pass::forget_types(&module);
            if relink.has_compiled(&unit.name) {
                farside_pass::expect_inlining_by_link(&module);
            }
            Ok((module.to_bitcode(), (program.is_library && module.binds_own_exports()).then(|| unit.name.clone())))
        })?;
        let libraries = libraries.values().map(|path| (path.clone(), path.clone()));
        let mut allocators = Vec::new();
        for (origin, path) in relink.objects().chain(libraries) {
            allocators.extend(super::allocators::defined_in(&origin, &std::fs::read(path)?));
        }
        let (cold_objects, clashes, taken) = Default::default();
        let last_passes = relink.last_passes()?;
        Ok(Self {
            program,
            is_large,
            relink,
            allocators,
            units,
            last_passes,
            whole: whole.into_iter().flatten().collect(),
            cold_objects,
            clashes,
            taken,
            keep,
        })
    }

    /// Builds the image that only counts calls and iterations. Returns its path, and what its functions are like.
    pub fn cover(&self, progress: &Progress) -> Result<(PathBuf, Vec<Sketch>)> {
        progress.expect(self.units.len());
        let (objects, sketches) = in_parallel(&self.units, |unit| {
            let module = Module::parse(&unit.contents)?;
            module.run_passes("elim-avail-extern,default<O0>")?;
            let sketches = farside_pass::cover(&module);
            module.strip_debug_information();
            let object = module.into_unoptimised_object()?;
            progress.advance();
            Ok((object, sketches))
        })?;
        Ok((self.link_instrumented(&objects)?, sketches.into_iter().flatten().collect()))
    }

    /// Canonicalises the functions in `scope`, and compiles the others. The result is for [`Self::enrol`].
    pub fn canonicalise(&mut self, scope: Option<&Scope>, progress: &Progress) -> Result<Vec<(Functions, ColdParts)>> {
        progress.expect(self.units.len());
        let scope = scope.filter(|_| self.is_large);
        let survey = |unit: &Unit| {
            let module = Module::parse(&unit.contents)?;
            Ok((Vec::new(), (Calls::of(&module), GrowthPaths::of(module)?)))
        };
        let (calls, paths): (Vec<_>, Vec<_>) = in_parallel(&self.units, survey)?.1.into_iter().unzip();
        let (cycles, paths) = (Cycles::new(&calls, &self.relink.exposed()?), GrowthPaths::from_iter(paths));
        let (units, results): (_, Vec<_>) = in_parallel(&self.units, |unit| {
            let (hot, cold) =
                rayon::join(|| self.hot_part(unit, scope, &cycles, &paths), || self.cold_parts(unit, scope, &cycles));
            let (bitcode, code) = hot?;
            progress.advance();
            Ok((bitcode, (code, cold?)))
        })?;
        self.units = units;
        let functions = Some(cycles.guarded_functions()).filter(|&functions| functions > 0);
        let guarded =
            functions.map(|functions| (self.program.name().to_string(), Obstacle::GuardedDepth { functions }));
        self.relink.kept_as_built.extend(guarded);
        Ok(results)
    }

    /// Adds the image's functions to the `contents` of the earlier images.
    pub fn enrol(&mut self, results: Vec<(Functions, ColdParts)>, contents: &mut Contents) -> Result<()> {
        contents.defined.extend(self.relink.redefined().into_iter().chain(self.allocators.clone()));
        // Any module's place will do, as this constructor has a priority.
        if let Some(unit) = self.units.first() {
            self.cold_objects.push(Unit { name: unit.name.clone(), contents: self.stack_grower()? });
        }

        let mut seen = HashSet::new();
        let names = results.iter().flat_map(|(code, _)| code).map(|(code, _)| &code.symbol);
        self.clashes = names.filter(|&name| !seen.insert(name)).cloned().collect();
        let earlier = contents.code.iter().map(|code| &code.symbol).filter(|&name| seen.contains(name));
        self.taken = (earlier.cloned().collect(), format!(".00{}", contents.code.len()));
        for (unit, (code, cold)) in self.units.iter().zip(results) {
            for (Code { symbol, fingerprint }, is_local) in code {
                let symbol = self.unique_in_image(unit, &symbol).filter(|_| is_local).unwrap_or(symbol);
                let unique = self.unique_in_process(&symbol).unwrap_or_else(|| symbol.clone());
                contents.defined.extend([symbol, unique.clone()]);
                contents.code.push(Code { symbol: unique, fingerprint });
            }
            for (object, names) in cold {
                contents.defined.extend(names);
                self.cold_objects.push(Unit { name: unit.name.clone(), contents: object });
            }
        }
        Ok(())
    }

    /// An object that asks the runtime for larger stacks, as rewritten and instrumented functions have larger frames.
    fn stack_grower(&self) -> Result<Vec<u8>> {
        let module = Module::parse(STACK_GROWER.as_bytes())?;
        if self.program.is_library {
            farside_pass::fit_for_library(&module);
        }
        Ok(module.into_object()?)
    }

    fn hot_part(
        &self,
        unit: &Unit,
        scope: Option<&Scope>,
        cycles: &Cycles,
        paths: &GrowthPaths,
    ) -> Result<(Vec<u8>, Functions)> {
        let module = Module::parse(&unit.contents)?;
        self.snapshot(unit, "0-input", &module)?;
        cycles.limit_frames(&module);
        if let Some(scope) = scope {
            self.cut(unit, scope, &module, 0, |name, _| scope.contains(name))?;
        }
        farside_pass::canonicalise(
            &module,
            paths,
            |name| scope.is_some_and(|scope| scope.is_idle(name)),
            &self.relink.redefined(),
        )?;
        Ok((module.to_bitcode(), module.code()))
    }

    fn cold_parts(&self, unit: &Unit, scope: Option<&Scope>, cycles: &Cycles) -> Result<ColdParts> {
        let Some(scope) = scope else { return Ok(Vec::new()) };
        let compile = |part| {
            let module = Module::parse(&unit.contents)?;
            cycles.keep_frames(&module);
            if !self.cut(unit, scope, &module, part, |_, size| size <= ORDINARY_IMPORT_INSTRUCTIONS)? {
                return Ok(None);
            }
            let names = module.function_names();
            module.verify()?;
            module.optimise()?;
            Ok(Some((farside_pass::thaw(module, self.last_passes(unit))?.into_object()?, names)))
        };
        (1..=self.pieces(unit)).into_par_iter().map(compile).filter_map(Result::transpose).collect()
    }

    fn cut(
        &self,
        unit: &Unit,
        scope: &Scope,
        module: &Module,
        part: usize,
        keeps_import: impl Fn(&str, usize) -> bool,
    ) -> Result<bool> {
        if self.whole.contains(&unit.name) {
            return Ok(part == 0);
        }
        let (first, suffix) = (|name: &str| scope.contains(name), format!(".llvm.{}", unit.number()));
        let partition = Partition { first: Some(&first), shares: self.pieces(unit), suffix: &suffix };
        Ok(partition.keep(module, part, keeps_import)?)
    }

    fn last_passes(&self, unit: &Unit) -> Option<&str> {
        self.last_passes.get(&unit.name).map(String::as_str)
    }

    fn pieces(&self, unit: &Unit) -> usize {
        let image_bytes: usize = self.units.iter().map(|unit| unit.contents.len()).sum();
        if self.is_large && !self.whole.contains(&unit.name) {
            (PIECES_PER_IMAGE * unit.contents.len() / image_bytes).clamp(1, MAX_PIECES)
        } else {
            1
        }
    }

    /// Looks at a copy of each canonical module.
    pub fn inspect<T: Send>(&self, look: impl Fn(&Module) -> Result<T> + Sync) -> Result<Vec<T>> {
        Ok(in_parallel(&self.units, |unit| Ok((Vec::new(), self.change(unit, &look)?.1)))?.1)
    }

    /// Makes objects of each canonical module, once `change` has been applied to it.
    pub fn compile<T: Send>(
        &self,
        stage: Stage,
        progress: &Progress,
        change: impl Fn(&Module) -> Result<T> + Sync,
    ) -> Result<(Vec<Unit>, Vec<T>)> {
        progress.expect(self.units.len());
        let (_, results) = in_parallel(&self.units, |unit| {
            let (module, result) = self.change(unit, &change)?;
            self.snapshot(unit, if stage == Stage::Rewritten { "2-rewritten" } else { "2-instrumented" }, &module)?;
            module.verify()?;
            let objects = self.generate(unit, stage, module)?;
            progress.advance();
            let objects: Vec<_> =
                objects.into_iter().map(|contents| Unit { name: unit.name.clone(), contents }).collect();
            Ok((Vec::new(), (objects, result)))
        })?;
        let (objects, results): (Vec<_>, _) = results.into_iter().unzip();
        Ok((objects.into_iter().flatten().collect(), results))
    }

    fn generate(&self, unit: &Unit, stage: Stage, module: Module) -> Result<Vec<Vec<u8>>> {
        let (shares, suffix) = (self.pieces(unit), format!(".llvm.0{}", unit.number()));
        match stage {
            Stage::Instrumented => {
                // Its outline has all the lines that a profile needs, and nothing calls its plain copies.
                module.strip_debug_information();
                module.run_passes("globaldce")?;
            }
            Stage::Rewritten if shares > 1 => module.run_passes(INLINE)?,
            Stage::Rewritten => {}
        }
        let finish = |module: Module, part: usize| {
            if stage == Stage::Rewritten {
                module.optimise_versions()?;
                self.snapshot(unit, &format!("3-rewritten-optimised-{part}"), &module)?;
            }
            let passes = self.last_passes(unit).filter(|_| stage == Stage::Rewritten);
            Ok(farside_pass::thaw(module, passes)?.into_object()?)
        };
        if shares == 1 {
            return Ok(vec![finish(module, 0)?]);
        }
        let bitcode = module.to_bitcode();
        drop(module);
        let piece = |part| {
            let module = Module::parse(&bitcode)?;
            let exists = Partition { first: None, shares, suffix: &suffix }.keep(&module, part, |_, _| true)?;
            exists.then(|| finish(module, part)).transpose()
        };
        (0..shares).into_par_iter().map(piece).filter_map(Result::transpose).collect()
    }

    /// Profiles and plans know a function by its name, so functions that share one are told apart. A local one is renamed
    /// for good. One that another image has too must keep its symbol, and has the other name only during `change`.
    fn change<T>(&self, unit: &Unit, change: impl Fn(&Module) -> Result<T>) -> Result<(Module, T)> {
        loop {
            let module = Module::parse(&unit.contents)?;
            module.rename_local_functions(|name| self.unique_in_image(unit, name));
            self.snapshot(unit, "1-canonical", &module)?;
            match module.with_names(|name| self.unique_in_process(name), || change(&module)) {
                Err(error) if error.is::<Again>() => {}
                result => return Ok((module, result?)),
            }
        }
    }

    fn unique_in_image(&self, unit: &Unit, name: &str) -> Option<String> {
        self.clashes.contains(name).then(|| format!("{name}.{}", unit.number()))
    }

    fn unique_in_process(&self, name: &str) -> Option<String> {
        self.taken.0.contains(name).then(|| format!("{name}{}", self.taken.1))
    }

    /// Links an image that is run only during tuning, and returns its path.
    pub fn link_instrumented(&self, objects: &[Unit]) -> Result<PathBuf> {
        let origin = Origin::of(&self.program.path)?;
        self.relink.link_temporary(objects.iter().chain(&self.cold_objects), &origin, self.program.is_library)
    }

    /// Links the tuned image, with `sections` in it, to be written to `output`. Returns its path in a temporary folder.
    pub fn link_tuned(&self, objects: &[Unit], sections: &[(&str, &[u8])], output: &Path) -> Result<PathBuf> {
        let origin = Origin::seen_from(output, &self.program.path)?;
        let new_folder = Origin::of_output(output)?;
        let linked = self.relink.link(objects.iter().chain(&self.cold_objects), sections, &origin, &new_folder);
        linked.with_context(|| format!("cannot link {} again as it was, so nothing is written", self.program.name()))
    }

    /// The object that says so, if the image takes `new` or `delete` for the usual ones.
    pub fn note_of_trust(&self, reaches: &dyn Fn(&str) -> bool) -> Result<Option<Unit>> {
        let trusts = |unit: &&Unit| super::allocators::trusts_an_operator(&unit.contents, reaches);
        let Some(unit) = self.units.iter().find(trusts) else { return Ok(None) };
        let contents = Module::parse(super::allocators::note_of_trust().as_bytes())?.into_object()?;
        Ok(Some(Unit { name: unit.name.clone(), contents }))
    }

    /// A remark for each object that keeps its machine code.
    pub fn remarks(&self) -> impl Iterator<Item = Remark> {
        self.relink.kept_as_built.iter().map(|(name, obstacle)| Remark {
            function: FunctionId::new(name),
            nest: None,
            location: Location::default(),
            outcome: Outcome::LeftAlone { accesses: Vec::new(), obstacle: obstacle.clone() },
        })
    }

    fn snapshot(&self, unit: &Unit, stage: &str, module: &Module) -> Result<()> {
        let Some(folder) = &self.keep else { return Ok(()) };
        let path = folder.join(format!("{}.{stage}.ll", unit.name));
        let written = std::fs::create_dir_all(folder).and_then(|()| std::fs::write(&path, module.to_text()));
        written.with_context(|| format!("cannot write {}", path.display()))
    }
}
