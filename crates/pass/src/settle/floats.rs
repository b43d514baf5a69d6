//! Which floating-point arithmetic a module does, and whose rounding mode or flags it may use.

use crate::frames::must_stay_a_jump;
use crate::ir::{Builder, Function, Value};
use crate::module::Module;

/// What the names of the intrinsics and instructions contain that set a mode or read flags.
const WORDS: &[&str] =
    &["mxcsr", "fldcw", "fldenv", "stenv", "stsw", "xrstor", "llvm.set.rounding", ".fpenv", ".fpmode"];

/// A set of the processor's two units for such arithmetic. Each has its own mode and flags.
#[derive(Clone, Copy, Default, PartialEq, Eq, Debug)]
pub struct Floats(u8);

impl Floats {
    /// Neither.
    pub const NONE: Self = Self(0);
    /// The x87 unit, which serves only `long double`.
    pub const LONG: Self = Self(1);
    const PLAIN: Self = Self(2);
    /// Both.
    pub const ALL: Self = Self(3);

    /// The units that are in either set.
    #[must_use]
    pub fn or(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    /// Whether some unit is in both sets.
    pub fn meets(self, other: Self) -> bool {
        self.0 & other.0 != 0
    }

    /// The units for whose numbers a module has any instruction.
    pub fn used_by(module: &Module) -> Self {
        let instructions = module.unit().definitions().into_iter().flat_map(Function::instructions);
        let types = instructions.flat_map(|one| one.operands().into_iter().chain([one])).map(Value::ty);
        let numbers = types.map(|ty| ty.element().unwrap_or(ty)).filter(|ty| ty.is_any_float());
        numbers.map(|ty| if ty.is_long_double() { Self::LONG } else { Self::PLAIN }).fold(Self::NONE, Self::or)
    }

    /// Has the runtime check that these units round in the usual way, after each call of a function for whose name `may_set` holds.
    /// Call it once the module is optimised, so that no pass sees the checks.
    pub fn check_after_calls(self, module: &Module, may_set: impl Fn(&str) -> bool) {
        let unit = module.unit();
        let is_meant = |callee: Function| !callee.is_defined() && may_set(&callee.name());
        let calls = unit.definitions().into_iter().flat_map(Function::instructions);
        for call in calls.filter(|&call| call.callee().is_some_and(is_meant) && !must_stay_a_jump(call)) {
            let builder = match call.is_terminator() {
                true => Builder::before(call.successors()[0].first_insertion_point()),
                false => Builder::after(call),
            };
            let check = unit.declare("farside_check_rounding", unit.void().function(&[unit.int(32); 2]));
            builder.call(check, &self.as_arguments().map(|is_wanted| unit.i32(is_wanted)));
        }
    }

    /// A line of IR that has the runtime check them.
    pub fn check_as_text(self) -> String {
        let [plain, long] = self.as_arguments();
        format!("call void @farside_check_rounding(i32 {plain}, i32 {long})")
    }

    fn as_arguments(self) -> [u32; 2] {
        [Self::PLAIN, Self::LONG].map(|one| self.meets(one).into())
    }

    /// The units whose mode or flags a module may use: by an intrinsic, by assembly, or by one of the `calls`.
    pub fn reached_by(module: &Module, calls: &[&str]) -> Self {
        let unit = module.unit();
        let intrinsics = unit.functions().into_iter().filter(|one| one.is_intrinsic()).map(Function::name);
        let inline = unit.definitions().into_iter().flat_map(Function::instructions).filter_map(Value::assembly);
        let mut texts = intrinsics.chain(inline).chain([unit.assembly()]).map(|text| text.to_lowercase());
        let reaches = calls.iter().any(|name| unit.function(name).is_some())
            || texts.any(|text| WORDS.iter().chain(calls).any(|word| text.contains(word)));
        if reaches { Self::ALL } else { Self::NONE }
    }
}
