//! A module's global symbols, whatever their kind: functions, variables and aliases.

use super::{Function, Unit, Value, list, text};
use llvm_sys::{LLVMLinkage as Linkage, LLVMVisibility, comdat::LLVMSetComdat, core::*, prelude::LLVMValueRef};

/// A function, a global variable or an alias.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Symbol(LLVMValueRef);

impl Unit {
    /// All its functions, variables and aliases, declared or defined.
    pub fn symbols(self) -> Vec<Symbol> {
        let functions = list(ffi!(LLVMGetFirstFunction(self.0)), LLVMGetNextFunction);
        let variables = list(ffi!(LLVMGetFirstGlobal(self.0)), LLVMGetNextGlobal);
        let aliases = list(ffi!(LLVMGetFirstGlobalAlias(self.0)), LLVMGetNextGlobalAlias);
        functions.chain(variables).chain(aliases).map(Symbol).collect()
    }

    /// The assembly that stands outside any function.
    pub fn assembly(self) -> String {
        let mut length = 0;
        text(ffi!(LLVMGetModuleInlineAsm(self.0, &mut length)), length)
    }

    /// Whether that assembly does no more than name symbols, as the C++ library's does.
    pub fn assembly_only_declares(self) -> bool {
        self.assembly().lines().all(|line| line.trim_start().starts_with(".globl") && !line.contains(';'))
    }

    /// Whether any of its assembly, in a function or outside, has the assembler read a file.
    pub fn assembly_reads_files(self) -> bool {
        let mut texts = self.all_assembly().map(|text| text.to_lowercase());
        texts.any(|text| text.contains(".incbin") || text.contains(".include"))
    }

    /// Each piece of its assembly, in a function or outside.
    pub fn all_assembly(self) -> impl Iterator<Item = String> {
        let inline = self.definitions().into_iter().flat_map(Function::instructions).filter_map(|call| call.assembly());
        inline.chain([self.assembly()])
    }
}

impl Function {
    /// The function as a symbol.
    pub fn symbol(self) -> Symbol {
        Symbol(self.0)
    }
}

impl Symbol {
    /// Its address.
    pub fn as_value(self) -> Value {
        Value(self.0)
    }

    /// Empty if it has none.
    pub fn name(self) -> String {
        self.as_value().name()
    }

    /// Changes its name in this module only.
    pub fn rename(self, name: &str) {
        ffi!(LLVMSetValueName2(self.0, name.as_ptr().cast(), name.len()));
    }

    /// How the linker treats it.
    pub fn linkage(self) -> Linkage {
        ffi!(LLVMGetLinkage(self.0))
    }

    /// Changes how the linker treats it.
    pub fn set_linkage(self, linkage: Linkage) {
        ffi!(LLVMSetLinkage(self.0, linkage));
    }

    /// Whether only this module can name it.
    pub fn is_local(self) -> bool {
        matches!(self.linkage(), Linkage::LLVMInternalLinkage | Linkage::LLVMPrivateLinkage)
    }

    /// Whether this module's object will hold it.
    pub fn is_emitted(self) -> bool {
        ffi!(LLVMIsDeclaration(self.0)) == 0 && self.linkage() != Linkage::LLVMAvailableExternallyLinkage
    }

    /// Whether a shared library would export it, and let another file replace it.
    pub fn has_default_visibility(self) -> bool {
        !self.is_local() && ffi!(LLVMGetVisibility(self.0)) == LLVMVisibility::LLVMDefaultVisibility
    }

    /// Keeps it out of a shared library's exports.
    pub fn hide(self) {
        ffi!(LLVMSetVisibility(self.0, LLVMVisibility::LLVMHiddenVisibility));
    }

    /// If it is a variable, has LLVM assume nothing about the value that it starts with.
    pub fn distrust_initial_value(self) {
        if self.as_value().is(LLVMIsAGlobalVariable) {
            ffi!(LLVMSetExternallyInitialized(self.0, 1));
        }
    }

    /// Whether it gives the loader anything to call at the start or at the end.
    pub fn lists_structors(self) -> bool {
        if !self.as_value().is(LLVMIsAGlobalVariable) || !self.is_emitted() {
            return false;
        }
        let section = ffi!(LLVMGetSection(self.0));
        // SAFETY: LLVM ends the name with a zero.
        let section = (!section.is_null()).then(|| unsafe { std::ffi::CStr::from_ptr(section) }.to_string_lossy());
        section.is_some_and(|name| name.starts_with(".init_array") || name.starts_with(".fini_array"))
            || matches!(&*self.name(), "llvm.global_ctors" | "llvm.global_dtors")
                && self.as_value().operand(0).operand_count() > 0
    }

    /// What it stands for, if it is an alias.
    pub fn aliasee(self) -> Option<Value> {
        (!ffi!(LLVMIsAGlobalAlias(self.0)).is_null()).then(|| Value(ffi!(LLVMAliasGetAliasee(self.0))))
    }

    /// Takes it out of the group of sections that the linker keeps or drops together.
    pub fn leave_comdat(self) {
        if self.aliasee().is_none() {
            ffi!(LLVMSetComdat(self.0, std::ptr::null_mut()));
        }
    }

    /// The symbols whose bodies or values refer to it.
    pub fn referrers(self) -> Vec<Self> {
        let (mut found, mut pending) = (Vec::new(), self.as_value().users());
        while let Some(user) = pending.pop() {
            if user.is_instruction() {
                found.extend(user.block().map(|block| block.function().symbol()));
            } else if ffi!(LLVMIsAGlobalValue(user.0)).is_null() {
                pending.extend(user.users());
            } else {
                found.push(Self(user.0));
            }
        }
        found
    }

    /// Puts a declaration of the same name in its place. It is left unused, for `globaldce` to remove.
    pub fn replace_with_declaration(self) {
        let module = ffi!(LLVMGetGlobalParent(self.0));
        let ty = ffi!(LLVMGlobalGetValueType(self.0));
        let declaration = if ffi!(LLVMGetTypeKind(ty)) == llvm_sys::LLVMTypeKind::LLVMFunctionTypeKind {
            ffi!(LLVMAddFunction(module, c"".as_ptr(), ty))
        } else {
            let variable = ffi!(LLVMAddGlobal(module, ty, c"".as_ptr()));
            let mut target = self;
            while let Some(next) = target.aliasee() {
                target = Self(next.0);
            }
            if !ffi!(LLVMIsAGlobalVariable(target.0)).is_null() {
                ffi!(LLVMSetThreadLocalMode(variable, LLVMGetThreadLocalMode(target.0)));
            }
            variable
        };
        self.give_way_to(Self(declaration));
    }

    fn give_way_to(self, other: Self) {
        let name = self.name();
        ffi!(LLVMSetVisibility(other.0, LLVMGetVisibility(self.0)));
        self.as_value().replace_uses_with(other.as_value());
        self.rename("");
        self.set_linkage(Linkage::LLVMInternalLinkage);
        other.rename(&name);
    }

    /// Removes a variable that nothing refers to.
    pub fn erase_variable(self) {
        assert!(self.as_value().is(LLVMIsAGlobalVariable) && self.as_value().users().is_empty());
        ffi!(LLVMDeleteGlobal(self.0));
    }

    /// Removes one of LLVM's own lists, such as that of constructors. Nothing refers to those.
    pub fn erase_list(self) {
        assert!(self.linkage() == Linkage::LLVMAppendingLinkage);
        self.erase_variable();
    }
}
