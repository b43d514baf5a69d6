//! Whether an instruction is sure to end soon, whatever its operands are.
//!
//! Signals wait while a nest holds its frame, and only a poll lets them in. So the frame must be left around anything that
//! may take long and has no poll. No answer here rests on a profile.

use super::{access::Access, cfg::Cfg, known::Known};
use crate::ir::{Function, Value};
use farside_abi::BRIEF_RANGE_BYTES;

/// A brief call runs no more instructions than this, with those of its callees.
const MAX_INSTRUCTIONS: usize = 4000;

/// The maths library's functions. Each has a variant that ends in `f`, and one that ends in `l`.
const MATHS: &str = "acos acosh asin asinh atan atan2 atanh cbrt ceil copysign cos cosh erf erfc exp exp10 exp2 expm1 fabs \
    fdim floor fma fmax fmin fmod frexp hypot ilogb ldexp lgamma llrint llround log log10 log1p log2 logb lrint lround modf \
    nan nearbyint nextafter pow remainder remquo rint round roundeven scalbln scalbn sin sincos sinh sqrt tan tanh tgamma trunc";
/// The other functions of the C library and of the compiler's own that only compute.
const OTHERS: &str = "__errno_location __ctype_b_loc __ctype_tolower_loc __ctype_toupper_loc pthread_self tolower toupper \
    isalnum isalpha isblank iscntrl isdigit isgraph islower isprint ispunct isspace isupper isxdigit div ldiv lldiv \
    __mulsc3 __muldc3 __mulxc3 __divsc3 __divdc3 __divxc3";

/// Whether a call runs no loop, other than one of the C library's over a string.
pub fn is_brief_call(call: Value, defines: &dyn Fn(&str) -> bool) -> bool {
    let mut instructions_left = MAX_INSTRUCTIONS;
    let mut pending = vec![call];
    while let Some(call) = pending.pop() {
        let Some(callee) = call.callee().filter(|_| long_range_bytes(call).is_none()) else { return false };
        if !callee.is_defined() {
            if callee.is_intrinsic() || is_brief_library_function(&callee.name()) && !defines(&callee.name()) {
                continue;
            }
            return false;
        }
        let body = callee.instructions();
        // A recursion ends here too.
        match instructions_left.checked_sub(body.len()) {
            Some(left) if !callee.is_interposable() && !has_cycle(callee) => instructions_left = left,
            _ => return false,
        }
        pending.extend(body.into_iter().filter(|one| one.is_call()));
    }
    true
}

/// The length of the ranges that a call copies, fills, compares or hashes, unless that is sure to be brief.
pub fn long_range_bytes(instruction: Value) -> Option<Value> {
    let is_long = |access: &&Access| access.bytes().is_none_or(|bytes| bytes > BRIEF_RANGE_BYTES);
    Access::of(instruction).first().filter(is_long).map(|access| access.length)
}

fn is_brief_library_function(name: &str) -> bool {
    let is_among = |list: &str, name: &str| list.split_whitespace().any(|one| one == name);
    Known::named(name).is_some()
        || is_among(OTHERS, name)
        || is_among(MATHS, name)
        || name.strip_suffix(['f', 'l']).is_some_and(|name| is_among(MATHS, name))
}

fn has_cycle(function: Function) -> bool {
    let cfg = Cfg::new(function);
    cfg.blocks().iter().any(|&from| from.successors().into_iter().any(|to| cfg.position(to) <= cfg.position(from)))
}
