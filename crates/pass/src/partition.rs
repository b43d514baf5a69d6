//! Cuts a module into parts that are compiled apart, and that link together into what the whole would have been.
//!
//! Each part is made from its own copy of the module. Every copy assigns the symbols to parts in the same way, gives the
//! same hidden global names to the local symbols that are used across parts, and then drops the definitions that are not
//! its own. Part 0 has all the variables, and so the constructors in their order.

use std::cmp::Reverse;
use std::collections::HashMap;

use crate::ir::{Function, Linkage, Symbol, Unit};
use crate::module::{LlvmError, Module};

/// One way to cut a module.
pub struct Partition<'a> {
    /// The functions that go to part 0, if it is set aside for them.
    pub first: Option<&'a dyn Fn(&str) -> bool>,
    /// How many parts share the other functions.
    pub shares: usize,
    /// Ends the new names of local symbols. No other partition in the same link may have it.
    pub suffix: &'a str,
}

impl Partition<'_> {
    /// Reduces `module` to one part. It keeps the imported bodies for whose name and size `keeps_import` holds.
    ///
    /// A module that cannot be cut is all in part 0. Returns false for its other parts, which do not exist.
    pub fn keep(
        &self,
        module: &Module,
        part: usize,
        keeps_import: impl Fn(&str, usize) -> bool,
    ) -> Result<bool, LlvmError> {
        let unit = module.unit();
        if !can_be_cut(unit) {
            return Ok(part == 0);
        }
        let parts = self.assign(unit);
        let part_of = |symbol: Symbol| {
            let mut target = symbol.as_value();
            let mut next = symbol.aliasee();
            while let Some(aliasee) = next {
                (target, next) = (aliasee, parts.aliasees.get(&aliasee).copied());
            }
            target.as_function().and_then(|function| parts.functions.get(&function)).copied().unwrap_or(0)
        };
        let emitted = unit.symbols().into_iter().filter(|symbol| symbol.is_emitted());
        let emitted: Vec<_> = emitted.map(|symbol| (symbol, part_of(symbol))).collect();
        for (index, &(symbol, home)) in emitted.iter().enumerate() {
            // The link has chosen among the copies of each group already, and a group cannot span objects.
            symbol.leave_comdat();
            if symbol.referrers().into_iter().any(|referrer| !referrer.is_emitted() || part_of(referrer) != home) {
                self.publish(symbol, index);
            }
        }

        // The C API cannot delete a body, but `elim-avail-extern` deletes all that are marked as imported.
        let is_kept = |one: &Function| one.is_imported() && keeps_import(&one.name(), one.instructions().len());
        let imports: Vec<_> = unit.definitions().into_iter().filter(is_kept).collect();
        let names: Vec<_> = imports.iter().map(|function| function.name()).collect();
        imports.iter().for_each(|function| function.symbol().set_linkage(Linkage::LLVMExternalLinkage));
        for (symbol, _) in emitted.into_iter().filter(|&(_, home)| home != part) {
            match symbol.linkage() {
                Linkage::LLVMAppendingLinkage => symbol.erase_list(),
                _ if symbol.aliasee().is_some() => symbol.replace_with_declaration(),
                _ => symbol.set_linkage(Linkage::LLVMAvailableExternallyLinkage),
            }
        }
        module.run_passes("elim-avail-extern")?;
        for function in names.iter().filter_map(|name| module.unit().function(name)) {
            function.symbol().set_linkage(Linkage::LLVMAvailableExternallyLinkage);
        }
        module.run_passes("globaldce")?;
        Ok(true)
    }

    /// The largest function goes first, and each to the part that has least so far.
    fn assign(&self, unit: Unit) -> Assignment {
        let (mut functions, mut sizes) = (HashMap::new(), vec![0; self.shares]);
        let own = unit.definitions().into_iter().filter(|function| !function.is_imported());
        let mut own: Vec<_> = own.map(|function| (function, function.instructions().len())).collect();
        own.sort_by_key(|&(_, size)| Reverse(size));
        let offset = usize::from(self.first.is_some());
        for (function, size) in own {
            let is_first = has_labels_in_data(function) || self.first.is_some_and(|first| first(&function.name()));
            let least = (0..self.shares).min_by_key(|&share| sizes[share]).unwrap_or(0);
            let part = if is_first { 0 } else { least + offset };
            if let Some(share) = part.checked_sub(offset) {
                sizes[share] += size;
            }
            functions.insert(function, part);
        }
        let aliasees = unit.symbols().into_iter().filter_map(|alias| Some((alias.as_value(), alias.aliasee()?)));
        Assignment { functions, aliasees: aliasees.collect() }
    }

    /// Lets other parts refer to a symbol, and keeps its own part from discarding it.
    fn publish(&self, symbol: Symbol, index: usize) {
        match symbol.linkage() {
            Linkage::LLVMLinkOnceAnyLinkage => symbol.set_linkage(Linkage::LLVMWeakAnyLinkage),
            Linkage::LLVMLinkOnceODRLinkage => symbol.set_linkage(Linkage::LLVMWeakODRLinkage),
            _ if symbol.is_local() => {
                let name = Some(symbol.name()).filter(|name| !name.is_empty());
                // The assembler keeps a name that starts with `.L` to itself.
                let name = name.filter(|name| !name.starts_with(".L")).unwrap_or_else(|| format!("unnamed.{index}"));
                symbol.rename(&format!("{name}{}", self.suffix));
                symbol.set_linkage(Linkage::LLVMExternalLinkage);
                symbol.hide();
            }
            _ => {}
        }
    }
}

/// The part of each function, and what each alias stands for.
struct Assignment {
    functions: HashMap<Function, usize>,
    aliasees: HashMap<crate::ir::Value, crate::ir::Value>,
}

/// Assembly may define symbols and macros, and may name local ones that are marked as used. An indirect function must stay with its
/// resolver.
fn can_be_cut(unit: Unit) -> bool {
    let is_list = |symbol: Symbol| matches!(&*symbol.name(), "llvm.used" | "llvm.compiler.used");
    let marks_locals =
        || unit.symbols().into_iter().any(|one| one.is_local() && one.referrers().into_iter().any(is_list));
    let has_assembly = || {
        let mut instructions = unit.definitions().into_iter().flat_map(Function::instructions);
        instructions.any(|call| call.is_call() && call.called_value().is_inline_assembly())
    };
    !unit.all_assembly().any(|text| text.contains(".macro"))
        && unit.assembly_only_declares()
        && unit.resolvers().is_empty()
        && !(has_assembly() && marks_locals())
}

/// Whether it takes the addresses of its own blocks, as for a computed `goto`. Their table is a variable.
fn has_labels_in_data(function: Function) -> bool {
    function.blocks().into_iter().any(|block| block.as_value().users().into_iter().any(|user| user.is_constant()))
}

#[cfg(test)]
mod tests {
    use super::*;

    const PROGRAM: &str = "
        $shared = comdat any
        @count = internal thread_local global i64 0
        @table = internal constant [1 x ptr] [ptr blockaddress(@jumps, %there)]
        @llvm.global_ctors = appending global [1 x { i32, ptr, ptr }] [{ i32, ptr, ptr } { i32 1, ptr @cold, ptr null }]
        @other_name = alias void (), ptr @cold
        define linkonce_odr void @shared() comdat { ret void }
        define internal void @helper() { ret void }
        define internal void @cold() {
          store i64 1, ptr @count
          call void @helper()
          call void @shared()
          ret void
        }
        define void @jumps() {
          %to = load ptr, ptr @table
          indirectbr ptr %to, [label %there]
        there:
          ret void
        }
        define void @hot() {
          call void @other_name()
          call void @shared()
          ret void
        }";

    /// The names that a part defines, with a star on the local ones.
    fn defined(part: usize) -> String {
        let module = Module::parse(PROGRAM.as_bytes()).unwrap();
        let partition = Partition { first: Some(&|name| name == "hot"), shares: 1, suffix: ".x" };
        assert!(partition.keep(&module, part, |_, _| true).unwrap());
        module.verify().unwrap();
        let emitted = module.unit().symbols().into_iter().filter(|symbol| symbol.is_emitted());
        emitted.map(|one| one.name() + if one.is_local() { "*" } else { "" }).collect::<Vec<_>>().join(" ")
    }

    #[test]
    fn each_symbol_is_in_one_part_and_stays_local_if_it_can() {
        assert_eq!(defined(0), "jumps hot count.x table* llvm.global_ctors");
        assert_eq!(defined(1), "shared helper* cold.x other_name");
    }
}
