//! The call stack: a limit that is counted in the module, and a real stack that the count cannot outgrow.
//!
//! Real frames differ between engines, processors and the two variants of a module. A limit on them would
//! let a turn succeed on the source and overflow on its successor. So each function has a size that depends
//! on its code alone, the module adds these up as it runs, and the real stack is [`REAL_PER_COUNTED`] times
//! as large as the sum can get.
//!
//! That is enough because a frame holds only values that its function has computed, of at most 16 bytes each.
//! Counting locals and operands would not be: an optimiser keeps the result of any instruction for as long
//! as it could be used again, across calls too. So instructions count as well, each for 64 real bytes,
//! which also covers the values that instrumentation and bounds checks derive from it.

use std::{
    io,
    sync::{Arc, Mutex, PoisonError},
};

use corosensei::stack::DefaultStack;

/// How deep an app's calls may go, in the bytes of [`frame_bytes`].
pub(crate) const STACK_BUDGET: u32 = 512 << 10;

/// A module with a larger frame is rejected.
pub(crate) const LARGEST_FRAME: u32 = STACK_BUDGET / 4;

const INSTRUCTIONS_PER_BYTE: u32 = 8;
const REAL_PER_COUNTED: usize = 64 * INSTRUCTIONS_PER_BYTE as usize;

/// The engines' own limit. One frame can lie beyond the budget: that of a function which makes no calls and
/// so is not counted, or that of the function which finds the budget spent.
pub(crate) const REAL_STACK: usize = (STACK_BUDGET + LARGEST_FRAME) as usize * REAL_PER_COUNTED;

/// Room for a host call that the deepest function makes.
const HOST_CALL_STACK: usize = 2 << 20;

/// What one call counts for. `instructions` is the sum of [`weight`] over the function's body.
pub(crate) fn frame_bytes(locals: u32, operands: u32, instructions: u32) -> u32 {
    let slots = locals.saturating_add(operands).saturating_mul(8);
    slots.saturating_add(64 + instructions.div_ceil(INSTRUCTIONS_PER_BYTE))
}

/// How many times an instruction counts, given how many values it leaves on the operand stack.
pub(crate) fn weight(operator: &wasmparser::Operator, results: u32) -> u32 {
    use wasmparser::Operator::*;
    match operator {
        // These only name or forget a value that something else computed.
        LocalGet { .. } | LocalSet { .. } | LocalTee { .. } | Drop | Nop => 0,
        _ => results.max(1),
    }
}

/// The stack on which one copy's turns run, so that they do not depend on the calling thread's.
///
/// It is only address space until it is used, and what an app does use is freed with its copy. But a kernel that limits a
/// process's memory counts all of it. So a copy's instances share one, as during an upgrade: only one runs at a time.
#[derive(Clone)]
pub(crate) struct Stack(Arc<Mutex<DefaultStack>>);

impl Stack {
    pub fn new() -> io::Result<Self> {
        DefaultStack::new(REAL_STACK + HOST_CALL_STACK).map(|stack| Self(Arc::new(stack.into())))
    }

    pub fn run<T>(&mut self, turn: impl FnOnce() -> T) -> T {
        corosensei::on_stack(&mut *self.0.lock().unwrap_or_else(PoisonError::into_inner), turn)
    }
}
