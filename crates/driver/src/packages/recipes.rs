//! Which packages are tuned, and how to build and train those that we know. The scripts are in `recipes/`, beside `src/`.
//!
//! Two builds of one source can give different results: by their flags, their compilers' order of operands, or the libraries that they found.
//! So a package is rebuilt only if it is a wheel for which a recipe has been checked. Any other is tuned only from the bitcode that it carries.

use std::fs;

use anyhow::{Result, bail};

use super::installed::Installed;
use crate::link::Bundle;
use crate::section;

/// A library without a recipe is worth tuning from this share of the survey.
const LEAST_SHARE: f64 = 0.05;

/// Packages that a user would spend long on building, for nothing.
const HOPELESS: [(&str, &str); 3] = [
    ("duckdb", "its loops run over short batches, which page faults serve as well as tuning does"),
    ("polars", "its published source does not build with stable Rust"),
    ("pyarrow", "its source distribution lacks the C++ library that does the work"),
];

macro_rules! by_name {
    ($($name:literal),*) => { [$(($name, include_str!(concat!("../../recipes/", $name)))),*] };
}

pub struct Recipe {
    name: &'static str,
    /// Add one only once the script's edits have been read against its source, and its own tests end as they do with its wheel when
    /// every threshold is zero. `tests/numpy/check --tuned` runs them on far memory: the latest, or those given by `--instead`.
    versions: &'static [&'static str],
    /// The modules to build, of those that the run has loaded.
    modules: &'static [&'static str],
    /// What pip installs for the build, in the versions that were checked. Cython's is the wheel's own.
    pub tools: &'static [&'static str],
    /// Files that the script finds in the unpacked source, by name.
    pub aids: &'static [(&'static str, &'static str)],
    /// Runs in the unpacked source, and leaves in `$OUT` the libraries that its arguments name. `$SITE` has the stock ones.
    pub script: &'static str,
    /// Drives the loops that matter, and prints digests of its answers.
    pub training: &'static str,
}

macro_rules! recipe {
    ($name:literal, $($field:ident: $value:expr),*) => {
        Recipe {
            name: $name,
            $($field: &$value,)*
            script: include_str!(concat!("../../recipes/", $name, ".sh")),
            training: include_str!(concat!("../../recipes/train_", $name, ".py")),
        }
    };
}

const RECIPES: [Recipe; 3] = [
    recipe!(
        "numpy",
        versions: ["2.3.5", "2.4.6"],
        modules: ["_multiarray_umath"],
        tools: ["cython", "ninja==1.13.2"],
        aids: by_name!("graft.py", "room.h", "numpy_argsort.hpp", "numpy_orders.hpp", "numpy_unique.hpp", "numpy_updates.h")
    ),
    recipe!(
        "scipy",
        versions: ["1.16.3", "1.17.1"],
        modules: ["_sparsetools", "_traversal", "_min_spanning_tree"],
        tools: ["cython", "numpy==2.4.6"],
        aids: by_name!("graft.py", "scipy_methods.cpp")
    ),
    recipe!(
        "pandas",
        versions: ["3.0.6", "3.1.2"],
        modules: ["algos", "groupby", "hashtable", "join"],
        tools: ["cython", "meson==1.13.1", "ninja==1.13.2", "numpy==2.4.6", "versioneer[toml]==0.30"],
        aids: by_name!("room.h", "pandas_parts.h", "pandas_dealing.pxi", "pandas_groups.pxi", "pandas_merges.pxi", "pandas_parts.pxi", "pandas_tables.py", "pandas_wheel.py")
    ),
];

/// The libraries of `package` to tune, and the recipe by which they must first be built, if any. An error says why a busy package is left as it is.
pub fn choose(package: &Installed) -> Result<(Vec<String>, Option<&'static Recipe>)> {
    let busy = Vec::from_iter(package.loaded.iter().filter(|(_, share)| **share >= LEAST_SHARE).map(|(path, _)| path));
    let has_bitcode = |path: &&String| {
        fs::read(package.site.join(path)).is_ok_and(|file| section::find(&file, Bundle::SECTION).is_some())
    };
    let own: Vec<_> = busy.iter().copied().filter(has_bitcode).cloned().collect();
    if !own.is_empty() {
        if let Some(path) = own.iter().find(|path| !package.is_lone_extension(path)) {
            bail!(
                "a copy of {path} would not share its state with the package's other libraries. Tune it in place, by \
                 `farside tune --library`"
            );
        }
        return Ok((own, None));
    }
    if let Some(recipe) = RECIPES.iter().find(|recipe| recipe.name == package.name) {
        // However little they did on the small input.
        let wanted: Vec<_> =
            package.loaded.keys().filter(|path| recipe.modules.contains(&stem(path))).cloned().collect();
        let is_checked = recipe.versions.contains(&&*package.version) && package.is_manylinux_wheel();
        if !wanted.is_empty() && !is_checked {
            bail!(
                "its recipe has been checked only with the published wheels of {}, as pip installs them",
                recipe.versions.join(", ")
            );
        }
        return Ok((wanted, Some(recipe)));
    }
    if busy.is_empty() {
        return Ok((Vec::new(), None));
    }
    match HOPELESS.iter().find(|(name, _)| package.name.split("_runtime").next() == Some(name)) {
        Some((_, why)) => bail!("{why}"),
        None => bail!(
            "another build of it could give other results. To tune it, first install it from source: \
             CC=farside-cc CXX=farside-c++ pip install --force-reinstall --no-deps --no-cache-dir --no-binary {0} {0}=={1}",
            package.name,
            package.version
        ),
    }
}

/// A library's name without its folders and its suffixes.
pub fn stem(path: &str) -> &str {
    path.rsplit('/').next().and_then(|name| name.split('.').next()).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    #[test]
    fn every_tool_has_one_version() {
        for tool in super::RECIPES.iter().flat_map(|recipe| recipe.tools) {
            assert!(*tool == "cython" || tool.contains("=="), "{tool}");
        }
    }
}
