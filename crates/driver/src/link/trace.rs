//! The objects that a linker says it has taken, and how to make lld take them in GNU ld's order.
//!
//! GNU ld goes through an archive in passes, and lld takes an earlier member as soon as that is wanted. The order decides that of
//! constructors and of tables that are gathered from sections, and which of two weak definitions wins.

use std::collections::{HashMap, HashSet};
use std::ffi::OsString;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use object::read::archive::ArchiveFile;
use object::{Object, ObjectSection, ObjectSymbol};

use super::line::{self, Word};
use super::{input, member, named};

/// An object that a link has taken.
#[derive(Clone, PartialEq, Eq, Hash)]
pub enum Taken {
    /// A file of its own, as the members of a thin archive are.
    File(PathBuf),
    /// A member of any other archive.
    Member(PathBuf, String),
}

/// The objects in a trace, but for those of the compiler's own archives.
#[derive(Default)]
pub struct Objects {
    order: Vec<Taken>,
    /// The thin archive of each file that has one. Only lld says that.
    thin: HashMap<PathBuf, PathBuf>,
}

impl Objects {
    /// Reads a trace, whose lines are `FILE`, `(ARCHIVE)MEMBER` or `ARCHIVE(MEMBER)`.
    pub fn of(trace: &str) -> Self {
        let mut objects = Self::default();
        objects.order = trace.lines().filter_map(|line| objects.read(line)).collect();
        objects
    }

    fn read(&mut self, line: &str) -> Option<Taken> {
        if let Ok(file) = Path::new(line).canonicalize() {
            return input::has_type(&file, object::elf::ET_REL).then_some(Taken::File(file));
        }
        let by_lld = || line.strip_suffix(')')?.rsplit_once('(');
        let (archive, name) = line.strip_prefix('(').and_then(|rest| rest.rsplit_once(')')).or_else(by_lld)?;
        let real = Path::new(archive).canonicalize().ok()?;
        if is_left_out(&real) {
            return None;
        }
        if input::first_bytes(&real)? != object::archive::THIN_MAGIC {
            return Some(Taken::Member(real, name.to_owned()));
        }
        let file = Path::new(archive).with_file_name(name).canonicalize().ok()?;
        self.thin.insert(file.clone(), real);
        Some(Taken::File(file))
    }

    /// Those that the line does not name.
    pub fn chosen(&self, words: &[Word]) -> HashSet<&Taken> {
        let named: HashSet<_> = words.iter().filter_map(named_by).collect();
        self.order.iter().filter(|&taken| !named.contains(taken)).collect()
    }

    /// Whether `other`, which has the same objects, is sure to have them in an order that makes the same program.
    pub fn are_ordered_like(&self, other: &Self) -> bool {
        let has_namesakes = |order: &[&Taken]| order.iter().collect::<HashSet<_>>().len() < order.len();
        if self.order == other.order && !has_namesakes(&Vec::from_iter(&self.order)) {
            return true;
        }
        let mut archives = Archives::default();
        let matters = |taken: &&Taken| match taken {
            Taken::File(path) => fs::read(path).is_ok_and(|contents| place_matters(&contents)),
            Taken::Member(archive, name) => archives.namesakes(archive, name).iter().any(|it| place_matters(it)),
        };
        let telling: HashSet<_> = self.order.iter().filter(matters).collect();
        let is_telling = |taken: &&Taken| telling.contains(taken);
        let [own, others] = [self, other].map(|objects| Vec::from_iter(objects.order.iter().filter(is_telling)));
        own == others && !has_namesakes(&own)
    }

    /// The line of `words` in two parts: GNU ld's objects in their order, up to the last that it chose; and all the rest.
    ///
    /// `ours` are lld's. `map` gives GNU ld's map, and is asked only about members that share a name.
    pub fn spell_out(
        &self,
        ours: &Self,
        words: &[Word],
        map: impl FnOnce() -> String,
        work: &Path,
    ) -> Result<(Vec<OsString>, Vec<OsString>)> {
        let (chosen, map) = (self.chosen(words), std::cell::LazyCell::new(map));
        let moved = &self.order[..self.order.iter().rposition(|it| chosen.contains(it)).map_or(0, |last| last + 1)];
        let (mut archives, mut turns, mut arguments) = (Archives::default(), HashMap::new(), Vec::new());
        for (place, taken) in moved.iter().enumerate() {
            let folder = work.join(format!("{place}.member"));
            let turn = *turns.entry(taken).and_modify(|turn| *turn += 1).or_insert(0);
            arguments.extend(match taken {
                Taken::File(path) => match ours.thin.get(path) {
                    Some(archive) => alone(archive, &file_name(path), &fs::read(path)?, &folder)?,
                    None => vec![path.into()],
                },
                Taken::Member(archive, name) => {
                    let namesakes = archives.namesakes(archive, name);
                    let symbol = (namesakes.len() > 1).then(|| reason(&map, archive, name, turn)).flatten();
                    let definer =
                        |symbol| namesakes.iter().find(|it| member::definitions(it).iter().any(|it| it.0 == symbol));
                    // The members of a whole archive are taken for no symbol, and in turn.
                    let contents = symbol.and_then(definer).or(namesakes.get(turn));
                    alone(archive, name, contents.context("no such member")?, &folder)?
                }
            });
        }
        let mut rest = Vec::new();
        for (at, word) in words.iter().enumerate() {
            // The compiler brackets each whole archive of its own, such as a sanitizer's. All others have been spelt out.
            let is_toolchains = |next: &Word| matches!(named_by(next), Some(Taken::File(path)) if is_left_out(&path));
            let is_spent = matches!(word, Word::Option { name, .. } if name == "whole-archive")
                && !words.get(at + 1).is_some_and(is_toolchains);
            if !is_spent && named_by(word).is_none_or(|taken| !turns.contains_key(&taken)) {
                rest.extend(line::spell([word]));
            }
        }
        Ok((arguments, rest))
    }
}

fn is_left_out(archive: &Path) -> bool {
    input::is_system(archive) && named::is_the_toolchains(archive)
}

fn named_by(word: &Word) -> Option<Taken> {
    let Word::Input(path) = word else { return None };
    Path::new(path).canonicalize().ok().map(Taken::File)
}

fn file_name(path: &Path) -> String {
    path.file_name().unwrap_or_default().to_string_lossy().into_owned()
}

/// The symbol for which a member of that name was taken in its `turn`. A map starts with `ARCHIVE(MEMBER) FILE (SYMBOL)` for each.
fn reason<'a>(map: &'a str, archive: &Path, name: &str, turn: usize) -> Option<&'a str> {
    let end = format!("({name})");
    let mut entries = map.match_indices(&end).filter(|&(at, _)| {
        let path = map[..at].rsplit('\n').next().unwrap_or_default();
        Path::new(path).canonicalize().is_ok_and(|path| path == archive)
    });
    Some(map[entries.nth(turn)?.0..].split_once(" (")?.1.split_once(')')?.0)
}

/// What links one member, from an archive in `folder` that has the old one's name. `--exclude-libs` and scripts know it by that.
fn alone(archive: &Path, name: &str, contents: &[u8], folder: &Path) -> Result<Vec<OsString>> {
    let path = folder.join(file_name(archive));
    fs::create_dir_all(folder)?;
    fs::write(&path, member::archive_of(name, contents))?;
    Ok(vec!["--whole-archive".into(), path.into(), "--no-whole-archive".into()])
}

/// Whether an object has constructors, a section of its own naming, or a weak definition that is not a mere copy.
fn place_matters(contents: &[u8]) -> bool {
    const LISTS: [&str; 3] = [".preinit_array", ".init_array", ".fini_array"];
    let Ok(file) = object::File::parse(contents) else { return false };
    let is_list = |name: &str| !name.starts_with('.') || LISTS.iter().any(|list| name.starts_with(list));
    file.sections().any(|section| section.size() > 0 && section.name().is_ok_and(is_list))
        || file.symbols().filter(|it| it.is_weak() && !it.is_undefined()).count() > member::copies(contents).len()
}

/// The members of archives, each of which is read once.
#[derive(Default)]
struct Archives(HashMap<PathBuf, HashMap<String, Vec<Vec<u8>>>>);

impl Archives {
    fn namesakes(&mut self, archive: &Path, name: &str) -> &[Vec<u8>] {
        let members = self.0.entry(archive.into()).or_insert_with(|| {
            let (contents, mut members) = (fs::read(archive).unwrap_or_default(), HashMap::<_, Vec<_>>::new());
            for member in ArchiveFile::parse(&*contents).iter().flat_map(ArchiveFile::members).flatten() {
                let name = String::from_utf8_lossy(member.name()).into_owned();
                members.entry(name).or_default().extend(member.data(&*contents).map(<[u8]>::to_vec));
            }
            members
        });
        members.get(name).map_or(&[], Vec::as_slice)
    }
}
