//! Makes Cranelift add up a long sum as it goes.
//!
//! It leaves each load where the module has it, but puts arithmetic off until the result is stored or tested. So in a dot
//! product or a filter, all the loads come first, and their values go through the stack. Storing a partial sum now and then
//! keeps them in registers. It goes to a global that nothing else reads, so no app can see the difference.

use std::collections::HashMap;

use wasm_encoder::{ConstExpr, GlobalSection, GlobalType, InstructionSink, ValType};
use wasmparser::{BinaryReader, Operator, OperatorsReader};

use super::nans::fixed_arity;

/// Half of the registers that x86 has of each kind.
const MOST_WAITING: u32 = 8;
/// There is one global for each, in this order.
const TYPES: [ValType; 5] = [ValType::I32, ValType::I64, ValType::F32, ValType::F64, ValType::V128];

pub(super) fn add_globals(globals: &mut GlobalSection) {
    let zeroes = [
        ConstExpr::i32_const(0),
        ConstExpr::i64_const(0),
        ConstExpr::f32_const(0.0.into()),
        ConstExpr::f64_const(0.0.into()),
        ConstExpr::v128_const(0),
    ];
    for (val_type, zero) in TYPES.into_iter().zip(&zeroes) {
        globals.global(GlobalType { val_type, mutable: true, shared: false }, zero);
    }
}

/// Takes a function's instructions. What is added to them is taken from `spare_bytes`.
pub(super) fn store_partial_sums(
    code: &[u8],
    first_global: u32,
    spare_bytes: &mut usize,
) -> wasmparser::Result<Vec<u8>> {
    let (mut operators, mut out) = (OperatorsReader::new(BinaryReader::new(code, 0)), Vec::new());
    let mut waiting = Waiting::default();
    while !operators.eof() {
        let (operator, start) = operators.read_with_offset()?;
        out.extend_from_slice(&code[start..operators.original_position()]);
        waiting.follow(&operator);
        if let Some(ty) = sum_type(&operator)
            && let Some(loads) =
                waiting.stack.last_mut().filter(|loads| **loads >= MOST_WAITING && *spare_bytes > 0)
        {
            let global = first_global + TYPES.iter().take_while(|&&it| it != ty).count() as u32;
            let before = out.len();
            InstructionSink::new(&mut out).global_set(global).global_get(global);
            (*loads, *spare_bytes) = (1, spare_bytes.saturating_sub(out.len() - before));
        }
    }
    Ok(out)
}

/// For each value, about how many loaded values wait in registers until it is computed. A wrong count costs only speed.
#[derive(Default)]
struct Waiting {
    stack: Vec<u32>,
    locals: HashMap<u32, u32>,
}

impl Waiting {
    fn follow(&mut self, operator: &Operator) {
        let Some((operands, results)) = fixed_arity(operator) else {
            self.stack.clear();
            if matches!(
                operator,
                Operator::Loop { .. } | Operator::Call { .. } | Operator::CallIndirect { .. }
            ) {
                self.locals = HashMap::new();
            }
            return;
        };
        let operands =
            self.stack.drain(self.stack.len().saturating_sub(operands)..).fold(0, u32::saturating_add);
        let loads = match *operator {
            Operator::LocalGet { local_index } => self.locals.get(&local_index).copied().unwrap_or(0),
            Operator::LocalSet { local_index } | Operator::LocalTee { local_index } => {
                self.locals.insert(local_index, operands);
                operands
            }
            _ if uses_memory(operator) => 1,
            _ => operands,
        };
        self.stack.extend(std::iter::repeat_n(loads, results));
    }
}

fn uses_memory(operator: &Operator) -> bool {
    macro_rules! one {
        (memarg $($rest:tt)*) => {
            true
        };
        ($($rest:tt)*) => {
            false
        };
    }
    macro_rules! all {
        ($(@$proposal:ident $name:ident $({ $($immediates:tt)* })? => $visit:ident $arity:tt)*) => {
            match operator {
                $(Operator::$name { .. } => one!($($($immediates)*)?),)*
                _ => false,
            }
        };
    }
    wasmparser::for_each_operator!(all)
}

/// The type of its result, if it is one of the instructions that sums and checksums are made of.
fn sum_type(operator: &Operator) -> Option<ValType> {
    use Operator::*;
    Some(match operator {
        I32Add | I32Sub | I32Xor | I32Or => ValType::I32,
        I64Add | I64Sub | I64Xor | I64Or => ValType::I64,
        F32Add | F32Sub => ValType::F32,
        F64Add | F64Sub => ValType::F64,
        I16x8Add | I32x4Add | I64x2Add | F32x4Add | F64x2Add | V128Xor => ValType::V128,
        _ => return None,
    })
}

#[cfg(test)]
mod tests {
    use wasm_encoder::MemArg;

    use super::*;

    fn stores_in_sum_of(loads: usize, mut spare_bytes: usize) -> usize {
        let (mut code, word) = (Vec::new(), MemArg { offset: 0, align: 0, memory_index: 0 });
        for _ in 0..loads {
            InstructionSink::new(&mut code).local_get(0).i32_const(0).i32_load(word).i32_add().local_set(0);
        }
        InstructionSink::new(&mut code).end();
        let rewritten = store_partial_sums(&code, 3, &mut spare_bytes).unwrap();
        let operators = OperatorsReader::new(BinaryReader::new(&rewritten, 0)).into_iter().flatten();
        operators.filter(|it| *it == Operator::GlobalSet { global_index: 3 }).count()
    }

    #[test]
    fn only_a_long_sum_is_stored_and_only_while_the_module_may_grow() {
        assert_eq!([7, 8, 22].map(|loads| stores_in_sum_of(loads, 100)), [0, 1, 3]);
        assert_eq!(stores_in_sum_of(22, 4), 1);
    }
}
