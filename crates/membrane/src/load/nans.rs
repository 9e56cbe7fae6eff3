//! Finds the arithmetic whose NaNs must be made canonical.
//!
//! Processors differ in the bits of a NaN, and an app is promised the canonical one. Cranelift would replace every result
//! by masking, which takes longer than the arithmetic. But further arithmetic, a comparison or a conversion to an integer
//! cannot tell one NaN from another. So only a result whose bits may reach anything else is checked. No app can see the
//! difference.

use wasm_encoder::{Ieee32, Ieee64, InstructionSink};
use wasmparser::{FunctionBody, Operator};

const NAN_32: u32 = 0x7fc0_0000;
const NAN_64: u64 = 0x7ff8_0000_0000_0000;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Shape {
    F32,
    F64,
    F32x4,
    F64x2,
}

impl Shape {
    /// Replaces any NaN in the value on top of the stack. `scratch` is a local of its type.
    ///
    /// On x86 a scalar `select` becomes a branch. That is predicted, so the next operation does not wait for the check.
    pub fn make_canonical(self, code: &mut InstructionSink, scratch: u32) {
        let in_both_halves = |half: u64| i128::from(half) << 64 | i128::from(half);
        code.local_tee(scratch);
        match self {
            Self::F32 => code.f32_const(Ieee32::new(NAN_32)),
            Self::F64 => code.f64_const(Ieee64::new(NAN_64)),
            Self::F32x4 => code.v128_const(in_both_halves(u64::from(NAN_32) << 32 | u64::from(NAN_32))),
            Self::F64x2 => code.v128_const(in_both_halves(NAN_64)),
        };
        code.local_get(scratch).local_get(scratch);
        match self {
            Self::F32 => code.f32_ge().select(),
            Self::F64 => code.f64_ge().select(),
            Self::F32x4 => code.f32x4_eq().v128_bitselect(),
            Self::F64x2 => code.f64x2_eq().v128_bitselect(),
        };
    }
}

/// What is done with a value.
#[derive(Clone, Copy, Default, PartialEq)]
enum Use {
    #[default]
    Nothing,
    /// Only what treats all NaNs of this shape alike.
    Numbers(Shape),
    Bits,
}

impl Use {
    fn and(self, other: Self) -> Self {
        match (self, other) {
            (Self::Nothing, only) | (only, Self::Nothing) => only,
            _ if self == other => self,
            _ => Self::Bits,
        }
    }
}

/// A local, for the whole function, or one instruction's result.
#[derive(Clone, Default)]
struct Value {
    used: Use,
    /// The values whose bits it may hold.
    origins: Vec<usize>,
}

struct Flow {
    /// The locals come first.
    values: Vec<Value>,
    /// The operands since the last branch, block or call. `None` holds no result of arithmetic.
    stack: Vec<Option<usize>>,
}

impl Flow {
    fn pop(&mut self) -> Option<usize> {
        self.stack.pop().flatten()
    }

    fn push_new(&mut self, origins: Vec<usize>) -> usize {
        self.stack.push(Some(self.values.len()));
        self.values.push(Value { used: Use::Nothing, origins });
        self.values.len() - 1
    }

    fn consume(&mut self, operands: usize, used: Use) {
        for value in self.stack.drain(self.stack.len().saturating_sub(operands)..).flatten() {
            self.values[value].used = self.values[value].used.and(used);
        }
    }

    /// Returns the result, if it is arithmetic's.
    fn follow(&mut self, operator: &Operator) -> Option<(usize, Shape)> {
        let top = self.stack.last().copied().flatten();
        let (operands, results) = fixed_arity(operator).unwrap_or((usize::MAX, 0));
        match (operator, role(operator)) {
            (&Operator::LocalGet { local_index }, _) => self.stack.push(Some(local_index as usize)),
            (&Operator::LocalSet { local_index } | &Operator::LocalTee { local_index }, _) => {
                self.values[local_index as usize].origins.extend(top);
                self.stack.pop_if(|_| results == 0);
            }
            (Operator::Select, _) => {
                let operands = [self.pop(), self.pop(), self.pop()];
                self.push_new(operands.into_iter().flatten().collect());
            }
            (_, Some(Role::Arithmetic { from, to })) => {
                self.consume(operands, Use::Numbers(from));
                return Some((self.push_new(Vec::new()), to));
            }
            (_, Some(Role::Sign(shape))) => {
                self.consume(1, Use::Numbers(shape));
                self.stack.push(top);
            }
            (_, Some(Role::Test(shape))) => {
                self.consume(operands, Use::Numbers(shape));
                self.stack.push(None);
            }
            (_, None) => {
                self.consume(operands, Use::Bits);
                self.stack.extend(std::iter::repeat_n(None, results));
            }
        }
        None
    }

    /// Whatever is done with a value is done with its origins. A use grows at most twice, so this takes linear time.
    fn pass_uses_back(&mut self) {
        let mut changed = Vec::from_iter(0..self.values.len());
        while let Some(value) = changed.pop() {
            let Value { used, origins } = self.values[value].clone();
            for origin in origins {
                let grown = self.values[origin].used.and(used);
                if std::mem::replace(&mut self.values[origin].used, grown) != grown {
                    changed.push(origin);
                }
            }
        }
    }
}

/// The offsets of the instructions whose results must be made canonical, in order. `locals` includes the parameters.
pub(super) fn visible_results(body: &FunctionBody, locals: u32) -> wasmparser::Result<Vec<(usize, Shape)>> {
    let mut flow = Flow { values: vec![Value::default(); locals as usize], stack: Vec::new() };
    let (mut operators, mut results) = (body.get_operators_reader()?, Vec::new());
    while !operators.eof() {
        let (operator, offset) = operators.read_with_offset()?;
        results.extend(flow.follow(&operator).map(|(value, shape)| (value, offset, shape)));
    }
    flow.pass_uses_back();
    results.retain(|&(value, _, shape)| flow.values[value].used.and(Use::Numbers(shape)) == Use::Bits);
    Ok(results.into_iter().map(|(_, offset, shape)| (offset, shape)).collect())
}

/// How many operands and results it has. Branches, blocks and calls have no fixed numbers.
pub(super) fn fixed_arity(operator: &Operator) -> Option<(usize, usize)> {
    macro_rules! one {
        (arity $operands:tt -> $results:tt) => {
            Some(($operands, $results))
        };
        (arity custom) => {
            None
        };
    }
    macro_rules! all {
        ($(@$proposal:ident $name:ident $({ $($immediates:tt)* })? => $visit:ident ($($arity:tt)*))*) => {
            match operator {
                $(Operator::$name { .. } => one!($($arity)*),)*
                _ => None,
            }
        };
    }
    wasmparser::for_each_operator!(all)
}

enum Role {
    /// Any NaN that it gives is of the processor's choosing. **Every such instruction must be listed.**
    Arithmetic { from: Shape, to: Shape },
    /// It gives integers, and the same ones for every NaN.
    Test(Shape),
    /// It passes on all bits but the sign.
    Sign(Shape),
}

fn role(operator: &Operator) -> Option<Role> {
    use {Operator::*, Shape::*};
    let arithmetic = |from, to| Role::Arithmetic { from, to };
    Some(match operator {
        F32Add | F32Sub | F32Mul | F32Div | F32Min | F32Max | F32Sqrt | F32Ceil | F32Floor | F32Trunc
        | F32Nearest => arithmetic(F32, F32),
        F64Add | F64Sub | F64Mul | F64Div | F64Min | F64Max | F64Sqrt | F64Ceil | F64Floor | F64Trunc
        | F64Nearest => arithmetic(F64, F64),
        F32x4Add | F32x4Sub | F32x4Mul | F32x4Div | F32x4Min | F32x4Max | F32x4Sqrt | F32x4Ceil
        | F32x4Floor | F32x4Trunc | F32x4Nearest => arithmetic(F32x4, F32x4),
        F64x2Add | F64x2Sub | F64x2Mul | F64x2Div | F64x2Min | F64x2Max | F64x2Sqrt | F64x2Ceil
        | F64x2Floor | F64x2Trunc | F64x2Nearest => arithmetic(F64x2, F64x2),
        F32DemoteF64 => arithmetic(F64, F32),
        F64PromoteF32 => arithmetic(F32, F64),
        F32x4DemoteF64x2Zero => arithmetic(F64x2, F32x4),
        F64x2PromoteLowF32x4 => arithmetic(F32x4, F64x2),

        F32Eq | F32Ne | F32Lt | F32Gt | F32Le | F32Ge | I32TruncF32S | I32TruncF32U | I64TruncF32S
        | I64TruncF32U | I32TruncSatF32S | I32TruncSatF32U | I64TruncSatF32S | I64TruncSatF32U => {
            Role::Test(F32)
        }
        F64Eq | F64Ne | F64Lt | F64Gt | F64Le | F64Ge | I32TruncF64S | I32TruncF64U | I64TruncF64S
        | I64TruncF64U | I32TruncSatF64S | I32TruncSatF64U | I64TruncSatF64S | I64TruncSatF64U => {
            Role::Test(F64)
        }
        F32x4Eq | F32x4Ne | F32x4Lt | F32x4Gt | F32x4Le | F32x4Ge | I32x4TruncSatF32x4S
        | I32x4TruncSatF32x4U => Role::Test(F32x4),
        F64x2Eq
        | F64x2Ne
        | F64x2Lt
        | F64x2Gt
        | F64x2Le
        | F64x2Ge
        | I32x4TruncSatF64x2SZero
        | I32x4TruncSatF64x2UZero => Role::Test(F64x2),

        F32Neg | F32Abs => Role::Sign(F32),
        F64Neg | F64Abs => Role::Sign(F64),
        F32x4Neg | F32x4Abs => Role::Sign(F32x4),
        F64x2Neg | F64x2Abs => Role::Sign(F64x2),
        _ => return None,
    })
}

#[cfg(test)]
mod tests {
    use wasmparser::{Parser, Payload};

    use super::*;

    fn checks(code: &str) -> usize {
        let module = format!("(module (memory 1) (func (param $x f64) (local $y f64) {code}))");
        let module = wat::parse_str(module).unwrap();
        let body = Parser::new(0).parse_all(&module).find_map(|it| match it.unwrap() {
            Payload::CodeSectionEntry(body) => Some(body),
            _ => None,
        });
        visible_results(&body.unwrap(), 2).unwrap().len()
    }

    #[test]
    fn a_formula_is_checked_once_if_it_is_stored_and_never_if_it_is_only_compared() {
        let formula = "(local.set $y (f64.mul (local.get $x) (local.get $x)))
            (local.set $x (f64.sqrt (f64.add (f64.neg (local.get $y)) (local.get $y))))";
        assert_eq!(checks(&format!("{formula} (f64.store (i32.const 0) (local.get $x))")), 1);
        assert_eq!(checks(&format!("{formula} (br_if 0 (f64.lt (local.get $x) (local.get $y)))")), 0);
    }
}
