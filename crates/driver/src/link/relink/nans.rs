//! Asks the stock code generator which of two NaNs each sum and product gives.

use anyhow::Result;
use farside_pass::{Module, StockBuild};

use super::{MERGED, Relink};
use crate::link::passes::{self, Passes};
use crate::toolchain;

/// With these, an instruction keeps its line when it is moved, and one that has none does not take its neighbour's. They hold for a whole
/// process, so they are given to one that does nothing else.
const KEEP_LINES: [&str; 4] = ["-mllvm", "-pick-merged-source-locations", "-mllvm", "-use-unknown-locations=Enable"];

impl Relink {
    /// Notes the answers in the `module` of this `name`, which must be as the first link had it.
    pub(super) fn note_stock_orders(&self, module: &Module, name: &str, known: &Passes) -> Result<()> {
        let compiled_alone = self.fat_objects().find(|(input, _)| input.name == name && !input.is_rust);
        let of_link = passes::lto_level(&self.rest);
        let flags = compiled_alone.map_or_else(|| vec![format!("-{of_link}")], |(input, _)| input.flags.clone());
        let optimises = passes::optimises(&flags);
        let passes = match compiled_alone {
            _ if !optimises => "default<O0>".to_owned(),
            Some(_) => known.under(&flags)?,
            None => format!("{}<{of_link}>", if name == MERGED { "lto" } else { "thinlto" }),
        };
        let stock = StockBuild { passes, inlines: compiled_alone.is_none(), optimises };

        let copy = self.write(&format!("{name}.numbered"), &farside_pass::numbered_copy(module, &stock)?)?;
        let mut clang = toolchain::llvm_tool("clang");
        clang.args(["-S", "-fPIC", "-fverbose-asm", "-w", "-Xclang", "-disable-llvm-passes"]).args(KEEP_LINES);
        clang.arg(passes::level(&flags).unwrap_or("-O2")).args(["-o", "-", "-xir"]).arg(&copy);
        farside_pass::note_stock_orders(module, &stock, &toolchain::capture(&mut clang)?);
        Ok(std::fs::remove_file(copy)?)
    }
}
