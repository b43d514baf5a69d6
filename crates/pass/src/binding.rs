//! Keeps each reference bound to what the first link bound it to.
//!
//! A shared library reaches its own exported functions and variables through the loader, so that a program or a preloaded
//! library can replace them. LLVM assumes that a replacement would do the same, and inlines the body that it has. It makes no
//! such assumption about a weak definition, so these functions are weak until code is generated.

use crate::ir::Linkage;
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
