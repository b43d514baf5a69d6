//! How the stock build would optimise a crate after writing its bitcode. The bitcode does not say, so `cargo farside` records it.

use std::path::Path;
use std::process::Command;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::link::passes::Passes;

/// Holds the settings of the crate that is being linked.
const VARIABLE: &str = "FARSIDE_RUST_SETTINGS";
/// Those of a library are in a file beside it.
const EXTENSION: &str = "farside";

/// Between which units of code generation rustc inlines.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Lto {
    /// None, and nothing more is inlined inside one.
    Off,
    /// Those of one crate.
    Local,
    /// All, if the callee is small.
    Thin,
    /// All, as one module.
    Fat,
}

/// One crate's.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Settings {
    /// As LLVM names it: `O3`.
    pub level: String,
    pub lto: Lto,
}

impl Settings {
    /// Those that rustc takes from its `-C` options. `option` gives the value of one.
    pub fn new<'a>(option: impl Fn(&str) -> Option<&'a str>) -> Self {
        let level = format!("O{}", option("opt-level").unwrap_or("0"));
        let lto = match option("lto") {
            Some("off" | "no" | "n" | "false") => Lto::Off,
            Some("thin") => Lto::Thin,
            Some(_) => Lto::Fat,
            None if option("codegen-units") == Some("1") => Lto::Off,
            None => Lto::Local,
        };
        Self { lto: if level == "O0" { Lto::Off } else { lto }, level }
    }

    /// Records them for the link that `rustc` makes, and for those that use its `library`.
    pub fn record(&self, rustc: &mut Command, library: Option<&Path>) -> Result<()> {
        let text = serde_json::to_string(self)?;
        if let Some(path) = library {
            path.parent().map(std::fs::create_dir_all).transpose()?;
            std::fs::write(path.with_added_extension(EXTENSION), &text)?;
        }
        rustc.env(VARIABLE, text);
        Ok(())
    }

    /// Those of a `library`, or else of the crate that is being linked. Without a record they are rustc's defaults at the link's `level`.
    pub fn recorded(library: Option<&Path>, level: &str) -> Self {
        let text = match library {
            Some(path) => std::fs::read_to_string(path.with_added_extension(EXTENSION)).ok(),
            None => std::env::var(VARIABLE).ok(),
        };
        let default = || Self::new(|name| level.strip_prefix('O').filter(|_| name == "opt-level"));
        text.and_then(|text| serde_json::from_str(&text).ok()).unwrap_or_else(default)
    }

    /// The passes that rustc has yet to run, if any.
    pub fn passes(&self) -> Result<Option<String>> {
        let level = &self.level;
        Ok(Some(match self.lto {
            _ if level == "O0" => return Ok(None),
            Lto::Off => Passes::default().under(&[format!("-{level}")])?,
            Lto::Local | Lto::Thin => format!("thinlto<{level}>"),
            Lto::Fat => format!("lto<{level}>"),
        }))
    }
}
