//! How to build and train each package that we know, and any other. The scripts are in `recipes/`, beside `src/`.

use anyhow::{Result, bail};

use super::installed::Installed;

/// A library without a recipe is worth building from this share of the survey.
const LEAST_SHARE: f64 = 0.05;

/// Packages that the general route would spend long on, for nothing.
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
    /// The modules to build, of those that the run has loaded.
    modules: &'static [&'static str],
    /// What pip installs for the build.
    pub tools: &'static [&'static str],
    /// The system's programs that it needs, which Debian's packages of the same names have.
    pub programs: &'static [&'static str],
    /// The system's headers that the build needs, each with the Debian package that has it.
    pub headers: &'static [(&'static str, &'static str)],
    /// Files that the script finds in the unpacked source, by name.
    pub aids: &'static [(&'static str, &'static str)],
    /// Runs in the unpacked source, and leaves in `$OUT` the libraries that its arguments name. `$SITE` has the stock ones.
    pub script: &'static str,
    /// Drives the loops that matter, and prints digests of its answers.
    pub training: Option<&'static str>,
}

macro_rules! recipe {
    ($name:literal, $($field:ident: $value:expr),*) => {
        Recipe {
            name: $name,
            $($field: &$value,)*
            script: include_str!(concat!("../../recipes/", $name, ".sh")),
            training: Some(include_str!(concat!("../../recipes/train_", $name, ".py"))),
            ..GENERAL
        }
    };
}

const RECIPES: [Recipe; 4] = [
    recipe!(
        "numpy",
        modules: ["_multiarray_umath", "_generator", "mtrand"],
        tools: ["cython", "ninja"],
        aids: by_name!(
            "budget.hpp", "graft.py", "numpy_argsort.cpp", "numpy_orders.hpp", "numpy_ranges.cpp", "numpy_ranges.h",
            "numpy_ranges.py", "numpy_shuffle.cpp"
        )
    ),
    recipe!(
        "scipy",
        modules: ["_sparsetools", "_traversal", "_shortest_path", "_min_spanning_tree"],
        tools: ["cython", "numpy"],
        aids: by_name!("budget.hpp", "scipy_sweeps.hpp", "strong_components.hpp")
    ),
    recipe!(
        "pandas",
        modules: ["algos", "groupby", "hashtable", "join"],
        tools: ["cython", "meson", "ninja", "numpy", "versioneer[toml]"],
        aids: by_name!("pandas_keys.h", "pandas_keys.pxi", "pandas_keys.py", "pandas_takes.py", "pandas_tables.py", "pandas_text.py")
    ),
    recipe!(
        "igraph",
        modules: ["_igraph"],
        programs: ["make"],
        headers: [("libxml2/libxml/parser.h", "libxml2-dev"), ("omp.h", "libomp-22-dev")],
        aids: by_name!("budget.hpp", "igraph_sweeps.cpp", "igraph_sweeps.h", "strong_components.hpp")
    ),
];

const GENERAL: Recipe = Recipe {
    name: "",
    modules: &[],
    tools: &[],
    programs: &[],
    headers: &[],
    aids: &[],
    script: include_str!("../../recipes/general.sh"),
    training: None,
};

/// The recipe for `package` and the libraries to tune, if there are any. An error says why a busy package is left as it is.
pub fn choose(package: &Installed) -> Result<Option<(&'static Recipe, Vec<String>)>> {
    let recipe = RECIPES.iter().find(|recipe| recipe.name == package.name);
    let is_wanted = |(path, share): &(&String, &f64)| match recipe {
        // However little it did on the small input.
        Some(recipe) => recipe.modules.contains(&stem(path)),
        None => **share >= LEAST_SHARE,
    };
    let libraries: Vec<_> = package.loaded.iter().filter(is_wanted).map(|(path, _)| path.clone()).collect();
    if libraries.is_empty() {
        return Ok(None);
    }
    if let Some((_, why)) = HOPELESS.iter().find(|(name, _)| package.name.split("_runtime").next() == Some(name)) {
        bail!("{why}");
    }
    if recipe.is_none() && package.is_direct() {
        bail!("it was not installed from an index; build it with farside-cc, and tune it with --library");
    }
    Ok(Some((recipe.unwrap_or(&GENERAL), libraries)))
}

/// A library's name without its folders, its suffixes, and the hash that a wheel's makers may have added.
pub fn stem(path: &str) -> &str {
    path.rsplit('/').next().and_then(|name| name.split(['.', '-']).next()).unwrap_or_default()
}
