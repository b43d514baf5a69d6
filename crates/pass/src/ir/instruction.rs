//! What only instructions have: a place, memory semantics, callees, incoming edges, metadata.

use super::{Block, Function, Opcode, Ordering, Predicate, Value, attribute_kind, count};
use llvm_sys::{LLVMAttributeFunctionIndex as FUNCTION, LLVMTailCallKind, core::*, prelude::*};
use std::ptr::null_mut;

impl Value {
    /// The block that holds this value, if it is an instruction.
    pub fn block(self) -> Option<Block> {
        self.is_instruction().then(|| Block(ffi!(LLVMGetInstructionParent(self.0))))
    }

    /// The next instruction of the block.
    pub fn next(self) -> Option<Value> {
        assert!(self.is_instruction());
        let next = ffi!(LLVMGetNextInstruction(self.0));
        (!next.is_null()).then_some(Value(next))
    }

    /// Deletes an instruction that nothing uses. Its handle must not be used again.
    pub fn erase(self) {
        assert!(self.is_instruction() && ffi!(LLVMGetFirstUse(self.0)).is_null());
        ffi!(LLVMInstructionEraseFromParent(self.0));
    }

    /// Whether this is a phi.
    pub fn is_phi(self) -> bool {
        self.opcode() == Some(Opcode::LLVMPHI)
    }

    /// Whether this is a load.
    pub fn is_load(self) -> bool {
        self.opcode() == Some(Opcode::LLVMLoad)
    }

    /// Whether this is a store.
    pub fn is_store(self) -> bool {
        self.opcode() == Some(Opcode::LLVMStore)
    }

    /// Whether this is a call or an invoke.
    pub fn is_call(self) -> bool {
        matches!(self.opcode(), Some(Opcode::LLVMCall | Opcode::LLVMInvoke))
    }

    /// Whether this ends a block.
    pub fn is_terminator(self) -> bool {
        self.is(LLVMIsATerminatorInst)
    }

    /// A phi's values, each with the block that it comes from.
    pub fn incoming(self) -> Vec<(Value, Block)> {
        assert!(self.is_phi());
        let edge =
            |index| ffi!((Value(LLVMGetIncomingValue(self.0, index)), Block(LLVMGetIncomingBlock(self.0, index))));
        (0..ffi!(LLVMCountIncoming(self.0))).map(edge).collect()
    }

    /// The value that a phi takes from `block`.
    pub fn incoming_from(self, block: Block) -> Option<Value> {
        self.incoming().into_iter().find(|&(_, from)| from == block).map(|(value, _)| value)
    }

    /// Gives a phi one more edge.
    pub fn add_incoming(self, mut value: Value, mut block: Block) {
        assert!(self.is_phi());
        ffi!(LLVMAddIncoming(self.0, &mut value.0, &mut block.0, 1));
    }

    /// A terminator's targets. A conditional branch lists the taken one first, a switch its default.
    pub fn successors(self) -> Vec<Block> {
        assert!(self.is_terminator());
        (0..ffi!(LLVMGetNumSuccessors(self.0))).map(|index| Block(ffi!(LLVMGetSuccessor(self.0, index)))).collect()
    }

    /// Redirects one of a terminator's edges. Phis are left as they are.
    pub fn set_successor(self, index: usize, target: Block) {
        assert!(index < self.successors().len());
        ffi!(LLVMSetSuccessor(self.0, count(index), target.0));
    }

    /// The value that a conditional branch or a switch decides on.
    pub fn condition(self) -> Option<Value> {
        match self.opcode()? {
            Opcode::LLVMBr if ffi!(LLVMIsConditional(self.0)) != 0 => Some(Value(ffi!(LLVMGetCondition(self.0)))),
            Opcode::LLVMSwitch => Some(self.operand(0)),
            _ => None,
        }
    }

    /// The predicate of an integer or pointer comparison.
    pub fn predicate(self) -> Option<Predicate> {
        (self.opcode() == Some(Opcode::LLVMICmp)).then(|| ffi!(LLVMGetICmpPredicate(self.0)))
    }

    /// Whether this is an `or` whose operands share no bit, and so an addition.
    pub fn is_disjoint_or(self) -> bool {
        self.opcode() == Some(Opcode::LLVMOr) && ffi!(LLVMGetIsDisjoint(self.0)) != 0
    }

    /// The ordering of a load, a store, a read-modify-write or a fence; the stronger one of a compare-and-swap.
    pub fn ordering(self) -> Ordering {
        match self.opcode() {
            Some(Opcode::LLVMLoad | Opcode::LLVMStore | Opcode::LLVMAtomicRMW | Opcode::LLVMFence) => {
                ffi!(LLVMGetOrdering(self.0))
            }
            Some(Opcode::LLVMAtomicCmpXchg) => match ffi!(LLVMGetCmpXchgSuccessOrdering(self.0)) {
                Ordering::LLVMAtomicOrderingMonotonic => ffi!(LLVMGetCmpXchgFailureOrdering(self.0)),
                stronger => stronger,
            },
            _ => Ordering::LLVMAtomicOrderingNotAtomic,
        }
    }

    /// What an atomic read-modify-write computes.
    pub fn update(self) -> super::Update {
        assert!(self.opcode() == Some(Opcode::LLVMAtomicRMW));
        ffi!(LLVMGetAtomicRMWBinOp(self.0))
    }

    /// Whether this is a volatile load or store.
    pub fn is_volatile(self) -> bool {
        (self.is_load() || self.is_store()) && ffi!(LLVMGetVolatile(self.0)) != 0
    }

    /// The alignment that a load, a store or an alloca promises.
    pub fn alignment(self) -> u32 {
        assert!(self.is_load() || self.is_store() || self.is(LLVMIsAAllocaInst));
        ffi!(LLVMGetAlignment(self.0))
    }

    /// Sets the alignment of a load, a store, an alloca or a global variable.
    pub fn aligned(self, bytes: u32) -> Self {
        assert!(self.is_load() || self.is_store() || self.is(LLVMIsAAllocaInst) || self.is(LLVMIsAGlobalVariable));
        ffi!(LLVMSetAlignment(self.0, bytes));
        self
    }

    /// The bytes of a local variable, if this is an `alloca` of a constant size.
    pub fn variable_bytes(self) -> Option<u64> {
        let count = (self.opcode() == Some(Opcode::LLVMAlloca)).then(|| self.operand(0).as_int())??;
        let element = super::Type(ffi!(LLVMGetAllocatedType(self.0)));
        self.block()?.function().unit().stride_bytes(element).checked_mul(count.try_into().ok()?)
    }

    /// What a call calls: a function, a pointer or inline assembly.
    pub fn called_value(self) -> Value {
        assert!(self.is_call());
        Value(ffi!(LLVMGetCalledValue(self.0)))
    }

    /// The signature by which a call calls.
    pub fn call_type(self) -> super::Type {
        assert!(self.is_call());
        super::Type(ffi!(LLVMGetCalledFunctionType(self.0)))
    }

    /// The function that this value calls, if it is a direct call.
    pub fn callee(self) -> Option<Function> {
        self.is_call().then(|| self.called_value().as_function()).flatten()
    }

    /// A call's arguments, which are its first operands.
    pub fn arguments(self) -> Vec<Value> {
        assert!(self.is_call());
        (0..ffi!(LLVMGetNumArgOperands(self.0))).map(|index| self.operand(index as usize)).collect()
    }

    /// Has the uses of this value load it from a stack slot, which `slot` is asked for when it is needed. `is_wanted` chooses
    /// among the instructions before which a load would go.
    pub fn load_in_uses(self, is_wanted: impl Fn(Value) -> bool, mut slot: impl FnMut() -> Value) {
        // A phi must have the same value on all edges from one block, as from the cases of a `switch`.
        let mut loads = std::collections::HashMap::new();
        for user in self.users() {
            for index in (0..user.operand_count()).filter(|&index| user.operand(index) == self) {
                let at = if user.is_phi() { user.incoming()[index].1.terminator() } else { user };
                if is_wanted(at) {
                    let load = || super::Builder::before(at).load(self.ty(), slot());
                    user.set_operand(index, *loads.entry(at).or_insert_with(load));
                }
            }
        }
    }

    /// Whether this is a call that the code generator may turn into a jump.
    pub fn is_in_tail_position(self) -> bool {
        let mut rest = std::iter::successors(self.next(), |one| one.next());
        self.opcode() == Some(Opcode::LLVMCall) && ffi!(LLVMIsTailCall(self.0)) != 0 && rest.all(Value::only_returns)
    }

    /// Whether an instruction does nothing, or does nothing but lead to a return.
    pub fn only_returns(self) -> bool {
        const MAX_JUMPS: usize = 8;
        let is_idle =
            |one: Value| one.is_phi() || one.callee().is_some_and(|it| it.name().starts_with("llvm.lifetime.end"));
        let jump = |one: &Value| {
            let [next] = (one.opcode() == Some(Opcode::LLVMBr)).then(|| one.successors())?[..] else { return None };
            next.instructions().into_iter().find(|&one| !is_idle(one))
        };
        is_idle(self)
            || std::iter::successors(Some(self), jump).take(MAX_JUMPS).any(|one| one.opcode() == Some(Opcode::LLVMRet))
    }

    /// The text of the assembly that a call runs, if it runs any.
    pub fn assembly(self) -> Option<String> {
        let assembly = self.is_call().then(|| self.called_value()).filter(|callee| callee.is_inline_assembly())?;
        let mut length = 0;
        Some(super::text(ffi!(LLVMGetInlineAsmAsmString(assembly.0, &mut length)), length))
    }

    /// Whether this is a call that must stay directly before its return.
    pub fn is_must_tail(self) -> bool {
        self.opcode() == Some(Opcode::LLVMCall)
            && ffi!(LLVMGetTailCallKind(self.0)) == LLVMTailCallKind::LLVMTailCallKindMustTail
    }

    /// The value of a function attribute of a call, or else of its callee; zero for one that is only a flag.
    pub fn call_attribute(self, name: &str) -> Option<u64> {
        assert!(self.is_call());
        let attribute = ffi!(LLVMGetCallSiteEnumAttribute(self.0, FUNCTION, attribute_kind(name)));
        if attribute.is_null() {
            self.callee()?.attribute(name)
        } else {
            Some(ffi!(LLVMGetEnumAttributeValue(attribute)))
        }
    }

    /// Leaves a note on a call, as a string attribute. Copies of the call have it too.
    pub fn set_call_note(self, key: &str, note: &str) {
        assert!(self.is_call());
        let (key, key_length, note, length) =
            (key.as_ptr().cast(), count(key.len()), note.as_ptr().cast(), count(note.len()));
        let attribute = ffi!(LLVMCreateStringAttribute(self.context(), key, key_length, note, length));
        ffi!(LLVMAddCallSiteAttribute(self.0, FUNCTION, attribute));
    }

    /// Removes a call's note.
    pub fn remove_call_note(self, key: &str) {
        ffi!(LLVMRemoveCallSiteStringAttribute(self.0, FUNCTION, key.as_ptr().cast(), count(key.len())));
    }

    /// The note that a call has under this key.
    pub fn call_note(self, key: &str) -> Option<String> {
        assert!(self.is_call());
        let attribute = ffi!(LLVMGetCallSiteStringAttribute(self.0, FUNCTION, key.as_ptr().cast(), count(key.len())));
        (!attribute.is_null()).then(|| {
            let mut length = 0;
            let note = ffi!(LLVMGetStringAttributeValue(attribute, &mut length));
            super::text(note, length as usize)
        })
    }

    /// Gives a call a function attribute that is only a flag.
    pub fn add_call_attribute(self, name: &str) {
        assert!(self.is_call());
        let attribute = ffi!(LLVMCreateEnumAttribute(self.context(), attribute_kind(name), 0));
        ffi!(LLVMAddCallSiteAttribute(self.0, FUNCTION, attribute));
    }

    /// Removes an attribute from a call, from its result and from each of its arguments.
    pub fn remove_call_attribute(self, name: &str) {
        for place in (0..=count(self.arguments().len())).chain([FUNCTION]) {
            ffi!(LLVMRemoveCallSiteEnumAttribute(self.0, place, attribute_kind(name)));
        }
    }

    /// Makes a load or a store volatile.
    pub fn make_volatile(self) {
        assert!(matches!(self.opcode(), Some(Opcode::LLVMLoad | Opcode::LLVMStore)));
        ffi!(LLVMSetVolatile(self.0, 1));
    }

    /// Whether an instruction carries metadata of this kind, such as `nontemporal`.
    pub fn has_metadata(self, kind: &str) -> bool {
        self.is_instruction() && !ffi!(LLVMGetMetadata(self.0, self.metadata_kind(kind))).is_null()
    }

    /// Gives an instruction metadata of this kind, with nothing in it.
    pub fn add_flag(self, kind: &str) {
        let node = ffi!(LLVMMetadataAsValue(self.context(), LLVMMDNodeInContext2(self.context(), null_mut(), 0)));
        ffi!(LLVMSetMetadata(self.0, self.metadata_kind(kind), node));
    }

    /// Adds the alias scope of this name to an instruction's list of this kind. The scope has a domain to itself.
    pub fn add_scope(self, kind: &str, name: &str) {
        let (context, kind) = (self.context(), self.metadata_kind(kind));
        let node = |parts: &mut [LLVMMetadataRef]| ffi!(LLVMMDNodeInContext2(context, parts.as_mut_ptr(), parts.len()));
        let name = ffi!(LLVMMDStringInContext2(context, name.as_ptr().cast(), name.len()));
        let (old, mut scopes) = (ffi!(LLVMGetMetadata(self.0, kind)), Vec::new());
        if !old.is_null() {
            scopes.resize(ffi!(LLVMGetMDNodeNumOperands(old)) as usize, null_mut());
            ffi!(LLVMGetMDNodeOperands(old, scopes.as_mut_ptr()));
        }
        let mut scopes: Vec<_> = scopes.into_iter().map(|scope| ffi!(LLVMValueAsMetadata(scope))).collect();
        scopes.push(node(&mut [name, node(&mut [name])]));
        let list = node(&mut scopes);
        ffi!(LLVMSetMetadata(self.0, kind, LLVMMetadataAsValue(context, list)));
    }

    /// Gives an access the alias scopes of another.
    pub fn copy_scopes_from(self, other: Value) {
        for kind in ["alias.scope", "noalias"].map(|kind| self.metadata_kind(kind)) {
            let scopes = ffi!(LLVMGetMetadata(other.0, kind));
            ffi!(LLVMSetMetadata(self.0, kind, scopes));
        }
    }

    /// Drops a call's promise to use nothing on its caller's stack.
    pub fn forget_tail(self) {
        if self.opcode() == Some(Opcode::LLVMCall) {
            ffi!(LLVMSetTailCall(self.0, 0));
        }
    }

    /// Removes an instruction's metadata of this kind.
    pub fn remove_metadata(self, kind: &str) {
        assert!(self.is_instruction());
        ffi!(LLVMSetMetadata(self.0, self.metadata_kind(kind), null_mut()));
    }

    /// Says how often a branch takes each of its successors, relative to the others.
    pub fn set_branch_weights(self, weights: &[u32]) {
        let context = self.context();
        let label = "branch_weights";
        let mut parts = vec![ffi!(LLVMMDStringInContext2(context, label.as_ptr().cast(), label.len()))];
        let weight =
            |&weight| ffi!(LLVMValueAsMetadata(LLVMConstInt(LLVMInt32TypeInContext(context), u64::from(weight), 0)));
        parts.extend(weights.iter().map(weight));
        let node = ffi!(LLVMMetadataAsValue(context, LLVMMDNodeInContext2(context, parts.as_mut_ptr(), parts.len())));
        ffi!(LLVMSetMetadata(self.0, self.metadata_kind("prof"), node));
    }

    pub(super) fn metadata_kind(self, kind: &str) -> u32 {
        ffi!(LLVMGetMDKindIDInContext(self.context(), kind.as_ptr().cast(), count(kind.len())))
    }

    pub(super) fn context(self) -> LLVMContextRef {
        ffi!(LLVMGetTypeContext(self.ty().0))
    }
}
