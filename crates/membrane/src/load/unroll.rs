//! Repeats the bodies of small innermost loops, so that the time limit is checked less often in them.
//!
//! Cranelift checks it at the top of every loop. The check may call the host, so the loop's variables go through the stack
//! each time round. Between the copies of a body they stay in registers.

use wasm_encoder::{BlockType, InstructionSink};
use wasmparser::{BinaryReader, Operator, OperatorsReader};

/// A frame may grow by as many times, which [the real stack](crate::stack) has room for.
const COPIES: usize = 4;
/// In a longer body the check hardly counts.
const LONGEST_BODY: usize = 400;
/// Cranelift's time and memory grow faster than a function does.
const MOST_GROWTH_OF_FUNCTION: usize = 8 << 10;

/// How much a module of this size may grow. It is well within the margin of [`Budget::to_run`](super::Budget::to_run).
pub(super) fn most_growth(module_bytes: usize) -> usize {
    (16 << 10) + module_bytes / 8
}

/// Takes a function's instructions. What is added to them is taken from `spare_bytes`.
pub(super) fn unroll(code: &[u8], spare_bytes: &mut usize) -> wasmparser::Result<Vec<u8>> {
    let (mut operators, mut out) = (OperatorsReader::new(BinaryReader::new(code, 0)), Vec::new());
    let (mut open, least_spare) = (None::<Body>, spare_bytes.saturating_sub(MOST_GROWTH_OF_FUNCTION));
    while !operators.eof() {
        let (operator, start) = operators.read_with_offset()?;
        let bytes = &code[start..operators.original_position()];
        out.extend_from_slice(bytes);
        if let Some(body) = open.take_if(|body| operator == Operator::End && body.depth == 0) {
            let unrolled = body.unrolled();
            let growth = unrolled.len() - (out.len() - body.loop_at);
            if *spare_bytes >= least_spare + growth {
                *spare_bytes -= growth;
                out.splice(body.loop_at.., unrolled);
            }
        } else if let Operator::Loop { blockty } = operator {
            let body = Body { loop_at: out.len() - bytes.len(), ..Body::default() };
            open = (blockty == wasmparser::BlockType::Empty).then_some(body);
        } else {
            open.take_if(|body| out.len() - body.loop_at > LONGEST_BODY || !body.add(&operator, bytes));
        }
    }
    Ok(out)
}

#[derive(Default)]
struct Body<'a> {
    /// Where its `loop` is in the output.
    loop_at: usize,
    /// How many blocks are open within it.
    depth: u32,
    instructions: Vec<Instruction<'a>>,
}

enum Instruction<'a> {
    Unchanged(&'a [u8]),
    /// A branch to a label outside the loop.
    Exit {
        label: u32,
        is_conditional: bool,
    },
}

impl<'a> Body<'a> {
    /// Returns false if a loop with this instruction is to stay as it is.
    fn add(&mut self, operator: &Operator, bytes: &'a [u8]) -> bool {
        use Operator::*;
        match operator {
            Call { .. } | CallIndirect { .. } | BrTable { .. } => return false,
            Block { .. } | If { .. } => self.depth += 1,
            End => self.depth -= 1,
            _ => {}
        }
        self.instructions.push(match *operator {
            Br { relative_depth: label } | BrIf { relative_depth: label } if label > self.depth => {
                Instruction::Exit { label, is_conditional: matches!(operator, BrIf { .. }) }
            }
            _ => Instruction::Unchanged(bytes),
        });
        true
    }

    /// Each copy but the last is in a block that stands in for the loop's label, so going round again leads to the next
    /// copy. Reaching the end of any copy leaves the loop.
    fn unrolled(&self) -> Vec<u8> {
        let mut out = Vec::new();
        InstructionSink::new(&mut out).block(BlockType::Empty).loop_(BlockType::Empty);
        for _ in 1..COPIES {
            InstructionSink::new(&mut out).block(BlockType::Empty);
            self.copy(2, &mut out);
            InstructionSink::new(&mut out).br(2).end();
        }
        self.copy(1, &mut out);
        InstructionSink::new(&mut out).end().end();
        out
    }

    fn copy(&self, added_labels: u32, out: &mut Vec<u8>) {
        for instruction in &self.instructions {
            match *instruction {
                Instruction::Unchanged(bytes) => out.extend_from_slice(bytes),
                Instruction::Exit { label, is_conditional: true } => {
                    InstructionSink::new(out).br_if(label + added_labels);
                }
                Instruction::Exit { label, .. } => _ = InstructionSink::new(out).br(label + added_labels),
            }
        }
    }
}
