//! Keeps each reference bound to what the first link bound it to.
//!
//! A shared library reaches its own exported functions and variables through the loader, so that a program or a preloaded
//! library can replace them. LLVM assumes that a replacement would do the same, and inlines the body that it has. It makes no
//! such assumption about a weak definition, so these functions are weak until code is generated.

use std::collections::HashSet;

use crate::ir::{Linkage, Symbol};
use crate::module::{LlvmError, Module};

/// Marks a function that is only weak for the time being.
const STRONG: &str = "farside-strong";

impl Module {
    /// Keeps all later passes from relying on the definitions for whose names `is_replaceable` holds.
    pub fn keep_replaceable(&self, is_replaceable: impl Fn(&str) -> bool) -> Result<(), LlvmError> {
        for symbol in self.unit().symbols().into_iter().filter(|symbol| is_replaceable(&symbol.name())) {
            match (symbol.linkage(), symbol.as_value().as_function()) {
                (Linkage::LLVMAvailableExternallyLinkage, _) => symbol.replace_with_declaration(),
                (Linkage::LLVMExternalLinkage, Some(function)) if function.is_defined() => {
                    symbol.set_linkage(Linkage::LLVMWeakAnyLinkage);
                    function.set_string_attribute(STRONG, "true");
                }
                (Linkage::LLVMExternalLinkage, None) => symbol.distrust_initial_value(),
                _ => {}
            }
        }
        self.run_passes("globaldce")
    }

    /// Whether it both holds and uses one of those definitions, so that LTO may have inlined it in some places.
    pub fn may_inline(&self, is_replaceable: impl Fn(&str) -> bool) -> bool {
        let is_held = |one: &Symbol| one.is_emitted() || one.linkage() == Linkage::LLVMAvailableExternallyLinkage;
        let mut held = self.unit().symbols().into_iter().filter(is_held);
        held.any(|one| {
            is_replaceable(&one.name()) && one.referrers().iter().any(|it| it.as_value().as_function().is_some())
        })
    }

    /// Whether it reaches one of its own exports without the loader, as under `-fno-semantic-interposition`. Only code in the same
    /// object can do that.
    pub fn binds_own_exports(&self) -> bool {
        let is_used_export =
            |one: &Symbol| one.is_emitted() && one.has_default_visibility() && !one.referrers().is_empty();
        let names: HashSet<_> = self.unit().symbols().into_iter().filter(is_used_export).map(Symbol::name).collect();
        // The C API does not tell.
        let is_bound = |line: &str| {
            let name = line.split_once('@').and_then(|(_, rest)| rest.split([' ', '(']).next());
            line.contains(" dso_local ") && name.is_some_and(|name| names.contains(name.trim_matches('"')))
        };
        !names.is_empty() && self.to_text().lines().any(is_bound)
    }

    /// Gives those definitions their own linkage back.
    pub(crate) fn restore_linkage(&self) {
        for function in self.unit().definitions() {
            if function.is_interposable() && !function.string_attribute(STRONG).is_empty() {
                function.symbol().set_linkage(Linkage::LLVMExternalLinkage);
            }
        }
    }

    /// Keeps all later passes from relying on its copies of the inline functions for whose names `has_lost` holds.
    pub fn distrust_copies(&self, has_lost: impl Fn(&str) -> bool) {
        for symbol in self.unit().definitions().into_iter().map(|function| function.symbol()) {
            let is_copy = matches!(symbol.linkage(), Linkage::LLVMLinkOnceODRLinkage | Linkage::LLVMWeakODRLinkage);
            if is_copy && has_lost(&symbol.name()) {
                symbol.set_linkage(Linkage::LLVMWeakAnyLinkage);
            }
        }
    }

    /// Keeps the module's copies of inline functions even once it has no use for them, as other modules may have given up theirs.
    pub fn keep_copies(&self) {
        for symbol in self.unit().symbols() {
            match symbol.linkage() {
                Linkage::LLVMLinkOnceODRLinkage => symbol.set_linkage(Linkage::LLVMWeakODRLinkage),
                Linkage::LLVMLinkOnceAnyLinkage => symbol.set_linkage(Linkage::LLVMWeakAnyLinkage),
                _ => {}
            }
        }
    }
}
