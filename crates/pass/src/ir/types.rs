//! LLVM types.

use super::{Type, Value, count};
use llvm_sys::{LLVMTypeKind as Kind, core::*};

impl Type {
    fn kind(self) -> Kind {
        ffi!(LLVMGetTypeKind(self.0))
    }

    /// As it is written, which is the same in every module.
    pub fn text(self) -> String {
        let message = ffi!(LLVMPrintTypeToString(self.0));
        let text = ffi!(std::ffi::CStr::from_ptr(message)).to_string_lossy().into_owned();
        ffi!(LLVMDisposeMessage(message));
        text
    }

    /// Whether this is `void`.
    pub fn is_void(self) -> bool {
        self.kind() == Kind::LLVMVoidTypeKind
    }

    /// Whether this is a scalar pointer in the ordinary address space.
    pub fn is_pointer(self) -> bool {
        self.kind() == Kind::LLVMPointerTypeKind && ffi!(LLVMGetPointerAddressSpace(self.0)) == 0
    }

    /// Whether this is `float` or `double`.
    pub fn is_float(self) -> bool {
        matches!(self.kind(), Kind::LLVMFloatTypeKind | Kind::LLVMDoubleTypeKind)
    }

    /// Whether this is `long double`.
    pub fn is_long_double(self) -> bool {
        self.kind() == Kind::LLVMX86_FP80TypeKind
    }

    /// Whether this is a floating-point number of any size.
    pub fn is_any_float(self) -> bool {
        let is_rare =
            matches!(self.kind(), Kind::LLVMHalfTypeKind | Kind::LLVMBFloatTypeKind | Kind::LLVMFP128TypeKind);
        self.is_float() || self.is_long_double() || is_rare
    }

    /// Whether this is a structure.
    pub fn is_struct(self) -> bool {
        self.kind() == Kind::LLVMStructTypeKind
    }

    /// Whether values of this type can be kept in memory.
    pub fn is_sized(self) -> bool {
        ffi!(LLVMTypeIsSized(self.0)) != 0
    }

    /// The width of a scalar integer.
    pub fn int_bits(self) -> Option<u32> {
        (self.kind() == Kind::LLVMIntegerTypeKind).then(|| ffi!(LLVMGetIntTypeWidth(self.0)))
    }

    /// The number of lanes of a fixed vector.
    pub fn lanes(self) -> Option<u32> {
        (self.kind() == Kind::LLVMVectorTypeKind).then(|| ffi!(LLVMGetVectorSize(self.0)))
    }

    /// The element type of an array or a vector.
    pub fn element(self) -> Option<Type> {
        matches!(self.kind(), Kind::LLVMArrayTypeKind | Kind::LLVMVectorTypeKind)
            .then(|| Type(ffi!(LLVMGetElementType(self.0))))
    }

    /// The type of a structure's member.
    pub fn member(self, index: u32) -> Type {
        assert!(self.is_struct() && index < ffi!(LLVMCountStructElementTypes(self.0)));
        Type(ffi!(LLVMStructGetTypeAtIndex(self.0, index)))
    }

    /// An array of `length` of this type.
    pub fn array(self, length: u64) -> Type {
        Type(ffi!(LLVMArrayType2(self.0, length)))
    }

    /// A vector of `lanes` of this type.
    pub fn vector(self, lanes: u32) -> Type {
        Type(ffi!(LLVMVectorType(self.0, lanes)))
    }

    /// The type of functions that return this type.
    pub fn function(self, parameters: &[Type]) -> Type {
        let mut raw: Vec<_> = parameters.iter().map(|parameter| parameter.0).collect();
        Type(ffi!(LLVMFunctionType(self.0, raw.as_mut_ptr(), count(raw.len()), 0)))
    }

    /// An integer constant, truncated to this type.
    pub fn constant(self, value: u64) -> Value {
        let bits = self.int_bits().expect("an integer type");
        let mask = u64::MAX >> 64u32.saturating_sub(bits);
        Value(ffi!(LLVMConstInt(self.0, value & mask, 0)))
    }

    /// Zero, null, or an aggregate of them.
    pub fn zero(self) -> Value {
        Value(ffi!(LLVMConstNull(self.0)))
    }

    /// A constant array of this type.
    pub fn constant_array(self, elements: &[Value]) -> Value {
        let mut raw: Vec<_> = elements.iter().map(|element| element.0).collect();
        Value(ffi!(LLVMConstArray2(self.0, raw.as_mut_ptr(), raw.len() as u64)))
    }
}
