//! What the loader and other files see of a linked file. A second link must leave it as the first link made it.
//!
//! It is read from the file, not from the link line, as `cmake --install` and `patchelf` edit files after they are linked.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use anyhow::{Context, Result, bail};
use farside_abi::RUNTIME_LIBRARY;
use object::read::elf::{Dyn, ElfFile64, ElfSymbol64};
use object::{LittleEndian, Object, ObjectSection, ObjectSymbol, ObjectSymbolTable, RelocationFlags, elf};

use super::member::is_vector_function;
use super::origin::{self, Origin};
use super::structors::Structors;

type File<'a> = ElfFile64<'a, LittleEndian>;

/// How the names begin of the unloaded sections that compilers, linkers and packagers make.
#[rustfmt::skip]
const TOOLS_SECTIONS: &[&str] = &[
    ".BTF", ".GCC", ".comment", ".ctf", ".debug", ".farside", ".gdb", ".gnu", ".llvm", ".note", ".rel", ".shstrtab", ".stab",
    ".stack_sizes", ".strtab", ".symtab", ".zdebug",
];

/// The outside of an executable or a shared library.
#[derive(Clone, Debug, Default)]
pub struct Interface {
    /// The loader that starts an executable.
    pub interpreter: Option<String>,
    /// A library's name for itself.
    pub soname: Option<String>,
    /// The libraries that are loaded with it, in the order in which they are searched for symbols.
    pub needed: Vec<String>,
    /// The folders in which the loader looks for those.
    pub library_path: Vec<String>,
    /// That path is a `DT_RPATH`, which comes before `LD_LIBRARY_PATH` and serves its libraries too.
    pub path_is_inherited: bool,
    /// What a `$ORIGIN` stands for that its code gives to `dlopen`. It is that token, unless the file was tuned into another folder.
    pub(super) origin_in_code: String,
    /// Its code or data spells that token out. It may also compute it.
    names_origin: bool,
    /// Its own definitions that it reaches through the loader, so that another file can replace them. Weak ones are left
    /// out: either the compiler knows that they may be replaced, or C++ says that all copies are alike.
    pub replaceable: HashSet<String>,
    /// Its constructors and destructors.
    pub(super) structors: Structors,
    /// It was linked with `-Bsymbolic`.
    pub(super) binds_to_itself: bool,
    /// It calls vector forms of `exp` and its like, which round otherwise than the plain ones.
    pub(super) calls_vector_library: bool,
    /// Each in words, with its version, kind and visibility; and its bare name.
    exports: BTreeMap<String, String>,
    /// The names of all that it defines for the loader, copies included.
    pub(super) symbols: BTreeSet<String>,
    /// Those of which it has an old version.
    pub(super) superseded: HashSet<String>,
    /// What it takes from other files, each with its versions.
    imports: BTreeMap<String, BTreeSet<String>>,
    /// The functions of other files that the loader may look up as late as their first call.
    lazy_imports: BTreeSet<String>,
    /// The sections that are not loaded, and that no tool has made. The program may read them from its file.
    pub(super) own_sections: BTreeSet<String>,
}

impl Interface {
    /// Where a file has its [`Self::origin_in_code`], if that is not the usual one.
    pub(super) const ORIGIN_SECTION: &'static str = ".farside.origin";

    /// Reads a linked file.
    pub fn of(contents: &[u8]) -> Result<Self> {
        let file = File::parse(contents)?;
        let interpreter = file.section_by_name(".interp").map(|section| section.data()).transpose()?;
        let interpreter = interpreter.map(|path| text(path).trim_end_matches('\0').to_owned());
        let origin_in_code = crate::section::find(contents, Self::ORIGIN_SECTION).map_or(origin::TOKEN.into(), text);
        let mut interface = Self { interpreter, origin_in_code, ..Self::default() };
        interface.read_dynamic_section(&file)?;
        interface.read_symbols(&file)?;
        let own = file.sections().filter(|it| it.address() != 0 && it.name() != Ok(".dynstr"));
        interface.names_origin =
            interface.origin_in_code != origin::TOKEN || own.filter_map(|it| it.data().ok()).any(origin::is_named_in);
        let unloaded = file.sections().filter(|it| it.address() == 0 && it.size() > 0);
        let names = unloaded.filter_map(|it| it.name().ok().map(str::to_owned));
        interface.own_sections = names.filter(|name| !TOOLS_SECTIONS.iter().any(|it| name.starts_with(it))).collect();
        Ok(interface)
    }

    fn read_dynamic_section(&mut self, file: &File) -> Result<()> {
        let sections = file.elf_section_table();
        let (entries, strings) = sections.dynamic(LittleEndian, file.data())?.context("it has no dynamic section")?;
        let strings = sections.strings(LittleEndian, file.data(), strings)?;
        let values = |tag| entries.iter().filter(move |entry| entry.tag32(LittleEndian) == Some(tag));
        let texts =
            |tag| values(tag).map(|entry| Ok(text(entry.string(LittleEndian, strings)?))).collect::<Result<Vec<_>>>();
        (self.soname, self.needed) = (texts(elf::DT_SONAME)?.pop(), texts(elf::DT_NEEDED)?);
        let (runpath, rpath) = (texts(elf::DT_RUNPATH)?.pop(), texts(elf::DT_RPATH)?.pop());
        self.path_is_inherited = runpath.is_none() && rpath.is_some();
        self.library_path = runpath.or(rpath).iter().flat_map(|path| path.split(':')).map(str::to_owned).collect();
        self.binds_to_itself =
            values(elf::DT_FLAGS).any(|flags| flags.d_val(LittleEndian) & u64::from(elf::DF_SYMBOLIC) != 0);
        Ok(())
    }

    fn read_symbols(&mut self, file: &File) -> Result<()> {
        let table = file.dynamic_symbol_table().context("it has no dynamic symbols")?;
        let (mut copies, mut pointers) = (HashSet::new(), HashMap::new());
        for (place, relocation) in file.dynamic_relocations().into_iter().flatten() {
            let mut target = relocation.addend().cast_unsigned();
            if relocation.flags() == (RelocationFlags::Elf { r_type: elf::R_X86_64_COPY }) {
                copies.insert(place);
            } else if let object::RelocationTarget::Symbol(index) = relocation.target() {
                let symbol = table.symbol_by_index(index)?;
                target = symbol.address();
                if !symbol.is_undefined() && !symbol.is_weak() {
                    self.replaceable.insert(text(symbol.name_bytes()?));
                }
                if symbol.is_undefined()
                    && relocation.flags() == (RelocationFlags::Elf { r_type: elf::R_X86_64_JUMP_SLOT })
                {
                    self.lazy_imports.insert(text(symbol.name_bytes()?));
                }
            }
            pointers.insert(place, target);
        }

        self.calls_vector_library = table.symbols().any(|symbol| symbol.name_bytes().is_ok_and(is_vector_function));
        let defined = table.symbols().filter(|symbol| !symbol.is_undefined());
        self.symbols = defined.map(|symbol| text(symbol.name_bytes().unwrap_or_default())).collect();
        let versions = file.elf_section_table().versions(LittleEndian, file.data())?.unwrap_or_default();
        for symbol in table.symbols().filter(|symbol| symbol.is_undefined() || copies.contains(&symbol.address())) {
            let version = versions.version(versions.version_index(LittleEndian, symbol.index()))?;
            self.imports.entry(text(symbol.name_bytes()?)).or_default().extend(version.map(|it| text(it.name())));
        }
        // An executable's copy of a library's variable is the code generator's choice, and changes nothing.
        for symbol in table.symbols().filter(|symbol| is_export(symbol) && !copies.contains(&symbol.address())) {
            let index = versions.version_index(LittleEndian, symbol.index());
            let version = versions.version(index)?.map(|version| format!("@{}", text(version.name())));
            let (name, version, raw) = (text(symbol.name_bytes()?), version.unwrap_or_default(), symbol.elf_symbol());
            let protected = if raw.st_visibility() == elf::STV_PROTECTED { "protected " } else { "" };
            let old = if index.is_hidden() { "old " } else { "" };
            self.superseded.extend(index.is_hidden().then(|| name.clone()));
            self.exports.insert(format!("the {old}{protected}symbol {name}{version}"), name);
        }

        self.structors = Structors::of(file, &pointers);
        Ok(())
    }

    /// Whether each function that it calls is defined when it starts, given the `libraries` that it loads.
    pub(super) fn can_bind_at_start(&self, libraries: &[Self]) -> bool {
        self.lazy_imports.iter().all(|name| {
            self.imports.get(name).is_some_and(|versions| !versions.is_empty())
                || libraries.iter().any(|library| library.symbols.contains(name))
        })
    }

    /// The interface of a file that loads the same libraries from another folder.
    pub(super) fn moved(&self, origin: &Origin, can_wrap_openers: bool) -> Result<Self> {
        let mut moved = self.clone();
        for text in moved.needed.iter_mut().chain(&mut moved.library_path) {
            *text = origin.apply(text)?;
        }
        // A file is not refused for a token that it does not seem to have.
        if self.opens_libraries() && (self.names_origin || can_wrap_openers && origin.is_expressible_in_code()) {
            moved.origin_in_code = origin.apply_in_code(&self.origin_in_code)?;
        }
        Ok(moved)
    }

    fn opens_libraries(&self) -> bool {
        origin::OPENERS.iter().any(|&name| self.imports.contains_key(name))
    }

    /// The names that it exports, and `other` does not.
    pub fn exports_beyond<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = &'a String> {
        self.symbols.difference(&other.symbols)
    }

    /// The names that it takes from other files than the runtime, and `other` does not.
    pub fn imports_beyond<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = &'a str> {
        let names = self.imports.keys().map(String::as_str);
        names.filter(|&name| !other.imports.contains_key(name) && !name.starts_with("farside_"))
    }

    /// The names that it imports with a version, and `other` with none.
    pub(super) fn imports_versioned_since<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = &'a str> {
        let versioned = self.imports.iter().filter(|(_, versions)| !versions.is_empty()).map(|(name, _)| name.as_str());
        versioned.filter(|&name| other.imports.get(name).is_some_and(BTreeSet::is_empty))
    }

    /// The names that it and `other` do not both export, in the same way.
    pub fn exports_unlike<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = &'a String> {
        let is_in_both = |words: &String| self.exports.contains_key(words) && other.exports.contains_key(words);
        self.exports.iter().chain(&other.exports).filter(move |(words, _)| !is_in_both(words)).map(|(_, name)| name)
    }

    /// Leaves out the exports that are only [copies](super::member::copies).
    pub fn without(mut self, copies: &HashSet<String>) -> Self {
        self.exports.retain(|_, name| !copies.contains(name));
        self
    }

    /// Fails, with the first difference, unless a file with the interface `second` can stand in for this one.
    ///
    /// New code may need libraries that the old did not, which are searched last, and folders in which to find the runtime.
    pub fn check(&self, second: &Self) -> Result<()> {
        let libraries =
            |of: &Self| of.needed.iter().filter(|name| *name != RUNTIME_LIBRARY).cloned().collect::<Vec<_>>();
        if !libraries(second).starts_with(&libraries(self)) {
            bail!("it would load {} in place of {}", libraries(second).join(", "), libraries(self).join(", "));
        }
        let is_same_kind = self.library_path.is_empty() || self.path_is_inherited == second.path_is_inherited;
        if !second.library_path.starts_with(&self.library_path) || !is_same_kind {
            bail!(
                "it would look for libraries in {}, not {}",
                second.library_path.join(":"),
                self.library_path.join(":")
            );
        }
        if (&self.interpreter, &self.soname) != (&second.interpreter, &second.soname) {
            bail!("it would have another loader or another soname");
        }
        if self.binds_to_itself != second.binds_to_itself {
            bail!("it would bind its own symbols in another way");
        }
        if self.calls_vector_library && !second.calls_vector_library {
            bail!(
                "it would no longer call its library of vector functions; build it without -flto, or without -fveclib"
            );
        }
        if let Some(export) = self.exports.keys().find(|&export| !second.exports.contains_key(export)) {
            bail!("it would no longer export {export}");
        }
        if let Some(export) = second.exports.keys().find(|&export| !self.exports.contains_key(export)) {
            bail!("it would export {export}");
        }
        for (name, old) in &self.imports {
            if let Some(new) = second.imports.get(name).and_then(|new| new.difference(old).next())
                && !old.is_empty()
            {
                bail!("a shared library has been upgraded, and it would use the new {name}@{new}; link it again");
            }
        }
        self.structors.check(&second.structors)
    }
}

/// C++ has each file make its own copy of the inline functions and templates that it needs. Which those are depends on what
/// was inlined, and no other file relies on them. The same goes for the weak symbols that tuning adds.
fn is_export(symbol: &ElfSymbol64<LittleEndian>) -> bool {
    let name = symbol.name_bytes().unwrap_or_default();
    let is_copy = symbol.is_weak() && (name.starts_with(b"_Z") || name.starts_with(b"farside"));
    !symbol.is_undefined() && !symbol.is_local() && !is_copy
}

fn text(bytes: &[u8]) -> String {
    String::from_utf8_lossy(bytes).into_owned()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::toolchain;

    /// The interface of a library of two files, each with a constructor and a function, linked with `line`.
    fn library(line: &str) -> Interface {
        let folder = tempfile::tempdir().unwrap();
        for name in ["one", "two"] {
            let source = format!(
                "int puts(const char *), one(void); int {name}(void) {{ return 1; }}
                 __attribute__((constructor)) static void start_{name}(void) {{ puts(\"{name}\"); one(); }}"
            );
            std::fs::write(folder.path().join(name).with_extension("c"), source).unwrap();
        }
        std::fs::write(folder.path().join("hide"), "{ local: two; };").unwrap();
        std::fs::write(folder.path().join("version"), "V1 { global: two; };").unwrap();
        let mut clang = toolchain::llvm_tool("clang");
        clang.args(["-shared", "-fPIC", "-fuse-ld=lld"]).args(line.split(' ')).current_dir(&folder);
        toolchain::capture(&mut clang).unwrap();
        Interface::of(&std::fs::read(folder.path().join("a.out")).unwrap()).unwrap()
    }

    #[test]
    fn each_kind_of_difference_is_found() {
        let first = library("one.c two.c -Wl,-rpath,/a");
        assert_eq!(first.replaceable, HashSet::from(["one".into()]));
        first.check(&library("-O2 one.c two.c -Wl,-rpath,/a")).unwrap();
        for (line, complaint) in [
            ("two.c one.c -Wl,-rpath,/a", "run start_two in the turn of start_one"),
            ("one.c two.c -Wl,-rpath,/b", "look for libraries in /b"),
            ("one.c two.c -Wl,-rpath,/a,--disable-new-dtags", "look for libraries"),
            ("one.c two.c -Wl,-rpath,/a -lm", "load libm"),
            ("one.c two.c -Wl,-rpath,/a,-soname,new", "another soname"),
            ("one.c two.c -Wl,-rpath,/a,-Bsymbolic", "bind its own symbols"),
            ("one.c two.c -Wl,-rpath,/a,--version-script=hide", "no longer export the symbol two"),
            ("one.c two.c -Wl,-rpath,/a,--version-script=version", "no longer export the symbol two"),
            ("one.c two.c -Wl,-rpath,/a -fvisibility=protected", "no longer export the symbol one"),
            ("one.c two.c -Wl,-rpath,/a,--defsym=three=two", "export the symbol three"),
        ] {
            let error = first.check(&library(line)).unwrap_err().to_string();
            assert!(error.contains(complaint), "{line}: {error}");
        }
    }
}
