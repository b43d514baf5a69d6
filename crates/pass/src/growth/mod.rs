//! Brings the growth of the libraries' vectors to the form that C's has: an allocation, one copy and a free, all in the loop that
//! appends. Only then can that loop keep its buffers while its vectors grow.
//!
//! | What is in the way | Its remedy |
//! |---|---|
//! | Rust's `Vec` grows in a function that is never inlined, and often in another module | [`rusts`] |
//! | libstdc++ moves pairs, tuples and any class with a constructor one at a time | [`relocations`] |
//! | `new` may throw, and a frame can be left only at a landing pad | [`catch_new`] |

pub mod relocations;
pub mod rusts;

use crate::analysis::{known::Known, loops::Loops};
use crate::frames::frozen::is_frozen;
use crate::ir::{Block, Builder, Opcode, Unit, Value};

/// Gives a landing pad, which only lets the exception go on, to each call of `new` in a loop that has none.
pub fn catch_new(unit: Unit) {
    let Some(personality) = unit.function("__gxx_personality_v0") else { return };
    for function in unit.definitions().into_iter().filter(|&one| one.attribute("nounwind").is_none() && !is_frozen(one))
    {
        let may_throw = |call: &Value| {
            call.opcode() == Some(Opcode::LLVMCall)
                && Known::imported_by(*call) == Some(Known::Allocate)
                && call.call_attribute("nounwind").is_none()
                && !call.is_must_tail()
        };
        let mut calls: Vec<_> = function.instructions().into_iter().filter(may_throw).collect();
        if !calls.is_empty() {
            let loops = Loops::new(function);
            calls.retain(|call| call.block().and_then(|block| loops.innermost(block)).is_some());
        }
        for call in calls {
            function.set_personality(personality);
            let (rest, pad) = (call.block().expect("an instruction"), function.add_block("thrown"));
            Builder::at_end(pad).clean_up(|| {});
            Builder::at_end(Block::split_before(call, "allocating")).invoke_in_place_of(call, rest, pad);
        }
    }
}
