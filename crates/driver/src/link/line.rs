//! As much of lld's command line as it takes to tell inputs from options.

use std::ffi::OsString;

/// Options whose value may be the next argument. With any other, the value can only be joined on by `=`.
#[rustfmt::skip]
const TAKES_A_VALUE: &[&str] = &[
    "L", "Map", "O", "R", "T", "Tbss", "Tdata", "Ttext", "auxiliary", "b", "call-graph-ordering-file",
    "compress-debug-sections", "default-script", "defsym", "dependency-file", "dynamic-linker", "dynamic-list", "e",
    "entry", "error-limit", "exclude-libs", "export-dynamic-symbol", "export-dynamic-symbol-list", "f", "filter", "fini",
    "format", "h", "hash-style", "image-base", "init", "just-symbols", "keep-unique", "l", "library", "library-path",
    "m", "mllvm", "o", "oformat", "orphan-handling", "output", "plugin", "plugin-opt", "reproduce",
    "retain-symbols-file", "rpath", "rpath-link", "script", "section-start", "soname", "sort-section",
    "symbol-ordering-file", "sysroot", "threads", "trace-symbol", "u", "undefined", "undefined-glob",
    "unresolved-symbols", "version-script", "wrap", "y", "z",
];

/// Options that ask lld for an account of its work.
#[rustfmt::skip]
pub const REPORTS: &[&str] = &[
    "M", "Map", "cref", "fatal-warnings", "print-archive-stats", "print-gc-sections", "print-map", "reproduce",
    "save-temps", "t", "trace", "trace-symbol", "v", "verbose", "why-extract", "y",
];

/// One input, or one option with its value.
#[derive(Debug, PartialEq)]
pub enum Word {
    /// A file to link.
    Input(String),
    /// Anything else.
    Option {
        /// Without its dashes.
        name: String,
        /// Empty if it has none.
        value: String,
        /// The arguments as they were written.
        spelling: Vec<String>,
    },
}

/// What a link makes.
#[derive(Debug, PartialEq)]
pub enum Product {
    /// A dynamically linked program.
    Executable,
    /// A shared library.
    SharedLibrary,
    /// A static program, which cannot load the runtime; a partial link; or only a version number.
    Other,
}

/// Splits a command line, with no response files left in it, into words.
pub fn parse(arguments: &[OsString]) -> Vec<Word> {
    let mut arguments = arguments.iter().map(|argument| argument.to_string_lossy().into_owned());
    let mut words = Vec::new();
    while let Some(argument) = arguments.next() {
        if !argument.starts_with('-') {
            words.push(Word::Input(argument));
            continue;
        }
        let bare = argument.trim_start_matches('-');
        let next = if TAKES_A_VALUE.contains(&bare) { arguments.next() } else { None };
        let (name, value) = next.as_deref().map_or_else(|| split_joined(&argument), |value| (bare, value));
        let (name, value) = (name.to_owned(), value.to_owned());
        words.push(Word::Option { name, value, spelling: [argument].into_iter().chain(next).collect() });
    }
    words
}

fn split_joined(argument: &str) -> (&str, &str) {
    let bare = argument.trim_start_matches('-');
    let (name, value) = bare.split_once('=').unwrap_or((bare, ""));
    let has_one_letter_name = ["-l", "-L", "-T"].iter().any(|prefix| argument.starts_with(prefix));
    if has_one_letter_name && !TAKES_A_VALUE.contains(&name) { bare.split_at(1) } else { (name, value) }
}

/// The value of each option that has one of `names`.
pub fn values<'a>(words: &'a [Word], names: &'a [&str]) -> impl Iterator<Item = &'a str> {
    words.iter().filter_map(|word| match word {
        Word::Option { name, value, .. } if names.contains(&name.as_str()) => Some(value.as_str()),
        _ => None,
    })
}

/// The file that a link writes.
pub fn output(words: &[Word]) -> &std::path::Path {
    values(words, &["o", "output"]).last().unwrap_or("a.out").as_ref()
}

/// What `words` ask for.
pub fn product(words: &[Word]) -> Product {
    let has = |names| values(words, names).next().is_some();
    if has(&["r", "relocatable", "version"]) {
        Product::Other
    } else if has(&["shared", "Bshareable"]) {
        Product::SharedLibrary
    } else if has(&["dynamic-linker"]) {
        Product::Executable
    } else {
        Product::Other
    }
}

/// The arguments that `words` were read from.
pub fn spell<'a>(words: impl IntoIterator<Item = &'a Word>) -> Vec<OsString> {
    let spelling = |word: &'a Word| match word {
        Word::Input(path) => std::slice::from_ref(path),
        Word::Option { spelling, .. } => spelling,
    };
    words.into_iter().flat_map(spelling).map(OsString::from).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn words(line: &str) -> Vec<Word> {
        parse(&line.split(' ').map(OsString::from).collect::<Vec<_>>())
    }

    #[test]
    fn values_are_found_however_they_are_written() {
        let summary: Vec<_> = words("-o a.out a.o -lm -l z -L/x=y --library=q --lto-O3 -Ttext=0 --version-script v")
            .into_iter()
            .map(|word| match word {
                Word::Input(path) => path,
                Word::Option { name, value, .. } => format!("{name}:{value}"),
            })
            .collect();
        assert_eq!(summary.join(" "), "o:a.out a.o l:m l:z L:/x=y library:q lto-O3: Ttext:0 version-script:v");
    }

    #[test]
    fn only_dynamic_programs_are_executables() {
        assert_eq!(product(&words("-pie -dynamic-linker /ld.so a.o")), Product::Executable);
        assert_eq!(product(&words("-shared a.o")), Product::SharedLibrary);
        assert_eq!(product(&words("-static -pie --no-dynamic-linker a.o")), Product::Other);
        assert_eq!(product(&words("-dynamic-linker /ld.so -r a.o")), Product::Other);
    }
}
