//! Functions and their attributes.

use super::{Block, Builder, Function, Opcode, Type, Unit, Value, attribute_kind, c_string, count, list};
use llvm_sys::{LLVMAttributeFunctionIndex as FUNCTION, LLVMLinkage, core::*};

impl Function {
    /// The function's address.
    pub fn as_value(self) -> Value {
        Value(self.0)
    }

    /// The symbol.
    pub fn name(self) -> String {
        self.as_value().name()
    }

    /// The module that holds the function.
    pub fn unit(self) -> Unit {
        Unit(ffi!(LLVMGetGlobalParent(self.0)))
    }

    /// The signature.
    pub fn ty(self) -> Type {
        Type(ffi!(LLVMGlobalGetValueType(self.0)))
    }

    /// Whether this module has the function's body.
    pub fn is_defined(self) -> bool {
        ffi!(LLVMIsDeclaration(self.0)) == 0
    }

    /// Whether this is one of LLVM's own `llvm.*` functions.
    pub fn is_intrinsic(self) -> bool {
        ffi!(LLVMGetIntrinsicID(self.0)) != 0
    }

    /// Makes a definition invisible outside its module, so that it disappears once nothing calls it.
    pub fn make_internal(self) {
        ffi!(LLVMSetLinkage(self.0, LLVMLinkage::LLVMInternalLinkage));
    }

    /// The parameters.
    pub fn parameters(self) -> Vec<Value> {
        list(ffi!(LLVMGetFirstParam(self.0)), LLVMGetNextParam).map(Value).collect()
    }

    /// The blocks, the entry first.
    pub fn blocks(self) -> Vec<Block> {
        list(ffi!(LLVMGetFirstBasicBlock(self.0)), LLVMGetNextBasicBlock).map(Block).collect()
    }

    /// The block where a definition starts.
    pub fn entry(self) -> Block {
        assert!(self.is_defined());
        Block(ffi!(LLVMGetFirstBasicBlock(self.0)))
    }

    /// Every instruction, block by block.
    pub fn instructions(self) -> Vec<Value> {
        self.blocks().into_iter().flat_map(Block::instructions).collect()
    }

    /// How many blocks a computed jump can reach: it lists them as its targets, and the program uses their addresses.
    pub fn computed_targets(self) -> usize {
        let is_computed = |from: &Block| from.terminator().opcode() == Some(Opcode::LLVMIndirectBr);
        let is_target = |block: &Block| block.address().is_some() && block.predecessors().iter().any(is_computed);
        self.blocks().into_iter().filter(is_target).count()
    }

    /// Adds an empty block at the end.
    pub fn add_block(self, name: &str) -> Block {
        Block(ffi!(LLVMAppendBasicBlockInContext(self.as_value().context(), self.0, c_string(name).as_ptr())))
    }

    /// Reserves stack space for the whole of each call.
    pub fn add_stack_slot(self, ty: Type) -> Value {
        Builder::before(self.entry().first_insertion_point()).alloca(ty)
    }

    /// Gives the local variables a first block of their own, which only jumps on.
    pub fn separate_variables(self) {
        let old = self.entry();
        let builder = Builder::at_end(Block::split_before(old.first_insertion_point(), "variables"));
        old.instructions().into_iter().filter(|one| one.variable_bytes().is_some()).for_each(|one| builder.adopt(one));
        builder.jump(old);
    }

    /// Drops what its attributes promised about its body. What its callers were promised about its effect
    /// still holds, because it drains its buffers before it returns; so it must not be inlined into them.
    pub fn forget_promises(self) {
        let about_body = ["memory", "nosync", "nofree", "willreturn", "speculatable", "alwaysinline"];
        let about_arguments = ["captures", "readonly", "readnone", "writeonly", "initializes"];
        about_body.into_iter().chain(about_arguments).for_each(|name| self.remove_attribute(name));
        self.add_attribute("noinline");
    }

    /// The value of a function attribute; zero for one that is only a flag.
    pub fn attribute(self, name: &str) -> Option<u64> {
        let attribute = ffi!(LLVMGetEnumAttributeAtIndex(self.0, FUNCTION, attribute_kind(name)));
        (!attribute.is_null()).then(|| ffi!(LLVMGetEnumAttributeValue(attribute)))
    }

    /// Adds a function attribute that is only a flag, such as `nounwind`.
    pub fn add_attribute(self, name: &str) {
        let attribute = ffi!(LLVMCreateEnumAttribute(self.as_value().context(), attribute_kind(name), 0));
        ffi!(LLVMAddAttributeAtIndex(self.0, FUNCTION, attribute));
    }

    /// Removes an attribute from the function, from its result and from each of its parameters.
    pub fn remove_attribute(self, name: &str) {
        for place in (0..=ffi!(LLVMCountParams(self.0))).chain([FUNCTION]) {
            ffi!(LLVMRemoveEnumAttributeAtIndex(self.0, place, attribute_kind(name)));
        }
    }

    /// The value of an attribute that is a string; empty if there is none.
    pub fn string_attribute(self, key: &str) -> String {
        let attribute = ffi!(LLVMGetStringAttributeAtIndex(self.0, FUNCTION, key.as_ptr().cast(), count(key.len())));
        if attribute.is_null() {
            return String::new();
        }
        let mut length = 0;
        let start = ffi!(LLVMGetStringAttributeValue(attribute, &mut length));
        super::text(start, length as usize)
    }

    /// Sets an attribute that is a string.
    pub fn set_string_attribute(self, key: &str, value: &str) {
        let (context, lengths) = (self.as_value().context(), [key, value].map(|text| count(text.len())));
        let attribute = ffi!(LLVMCreateStringAttribute(
            context,
            key.as_ptr().cast(),
            lengths[0],
            value.as_ptr().cast(),
            lengths[1]
        ));
        ffi!(LLVMAddAttributeAtIndex(self.0, FUNCTION, attribute));
    }

    /// Compiles this function for the same processor as `model`, so that it may use the same instructions.
    pub fn copy_target_from(self, model: Function) {
        for key in ["target-cpu", "target-features", "tune-cpu", "min-legal-vector-width"] {
            let attribute =
                ffi!(LLVMGetStringAttributeAtIndex(model.0, FUNCTION, key.as_ptr().cast(), count(key.len())));
            if !attribute.is_null() {
                ffi!(LLVMAddAttributeAtIndex(self.0, FUNCTION, attribute));
            }
        }
    }
}
