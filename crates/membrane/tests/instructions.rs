//! Every numeric instruction gives the same bits on every engine, for the values at which processors differ.

mod common;

use common::*;
use statite_membrane::Engine;
use wasmparser::Validator;

const TYPES: [&str; 5] = ["i32", "i64", "f32", "f64", "v128"];
const PARAMETERS: &str = "(param $a i32) (param $b i32) (param $out i32)";

/// Read as either one 64-bit or two 32-bit numbers: zeroes, infinities, quiet and signalling NaNs with signs
/// and payloads, subnormals, halves to round, the ends of the integers' ranges, and shifts that are too long.
const VALUES: [u64; 20] = [
    0,
    0x8000_0000_8000_0000,
    0x8000_0000_0000_0000,
    0x0000_0001_0000_0001,
    0xffff_ffff_ffff_ffff,
    0x7fff_ffff_7fff_ffff,
    0x7ff0_0000_0000_0000,
    0xfff0_0000_0000_0000,
    0xff80_0000_7f80_0000,
    0x7ff0_0001_7f80_0001,
    0xfff8_1234_ffc1_2345,
    0x3fe0_0000_3f00_0000,
    0x4004_0000_4020_0000,
    0xbff8_0000_bfc0_0000,
    0x41e0_0000_4f00_0000,
    0x41f0_0000_4f80_0000,
    0x43e0_0000_5f00_0000,
    0x43f0_0000_5f80_0000,
    0x8000_8000_8080_8000,
    0x0000_0021_0000_0041,
];

/// The names of the instructions that have no immediates.
fn names() -> Vec<String> {
    macro_rules! list {
        ($(@$proposal:ident $op:ident $({ $($immediates:tt)* })? => $visit:ident $arity:tt)*) => {
            [$((stringify!($visit), stringify!($($($immediates)*)?))),*]
        };
    }
    let plain =
        wasmparser::for_each_operator!(list).into_iter().filter(|(_, immediates)| immediates.is_empty());
    plain.map(|(visit, _)| visit.trim_start_matches("visit_").replacen('_', ".", 1)).collect()
}

fn can_trap(name: &str) -> bool {
    [".div_", ".rem_", ".trunc_f"].iter().any(|part| name.contains(part))
}

/// Code that applies the instruction to the operands at `$a` and `$b`, and stores the result at `$out`.
fn application(name: &str) -> Option<String> {
    let pairs = TYPES.iter().flat_map(|&ty| [(ty, None), (ty, Some(ty))]).chain([("v128", Some("i32"))]);
    let mut candidates = pairs.flat_map(|pair| TYPES.map(|result| (pair, result))).map(|((a, b), result)| {
        let b = b.map_or(String::new(), |b| format!("({b}.load (local.get $b))"));
        format!("({result}.store (local.get $out) ({name} ({a}.load (local.get $a)) {b}))")
    });
    candidates.find(|code| {
        let module = wat::parse_str(format!("(module (memory 1) (func {PARAMETERS} {code}))"));
        let features = wasmparser::WasmFeatures::WASM2;
        module.is_ok_and(|module| Validator::new_with_features(features).validate_all(&module).is_ok())
    })
}

#[test]
fn every_numeric_instruction_gives_the_same_bits_on_every_engine() {
    let instructions: Vec<_> = names()
        .into_iter()
        .filter(|name| name.contains('.') && !can_trap(name))
        .filter_map(|name| application(&name).map(|code| (name, code)))
        .collect();
    assert!(instructions.len() > 300, "only {} were found", instructions.len());

    let function = |(name, code): &(String, String)| format!("(func ${name} {PARAMETERS} {code})");
    let functions: String = instructions.iter().map(function).collect();
    let table: String = instructions.iter().map(|(name, _)| format!("${name} ")).collect();
    let data: String =
        VALUES.iter().flat_map(|value| value.to_le_bytes()).map(|byte| format!("\\{byte:02x}")).collect();
    let fields =
        format!(r#"(memory 1) (data (i32.const 64) "{data}") (table funcref (elem {table})) {functions}"#);
    let (count, pairs) = (VALUES.len(), VALUES.len().pow(2));
    let on_input = format!(
        "(local $pair i32)
        (memory.fill (i32.const 1024) (i32.const 0) (i32.const {bytes}))
        (loop
            (call_indirect (param i32 i32 i32)
                (i32.add (i32.const 64) (i32.shl (i32.div_u (local.get $pair) (i32.const {count})) (i32.const 3)))
                (i32.add (i32.const 64) (i32.shl (i32.rem_u (local.get $pair) (i32.const {count})) (i32.const 3)))
                (i32.add (i32.const 1024) (i32.shl (local.get $pair) (i32.const 4)))
                (i32.wrap_i64 (call $argument)))
            (br_if 0 (i32.ne (local.tee $pair (i32.add (local.get $pair) (i32.const 1))) (i32.const {pairs}))))
        (drop (call $broadcast (i32.const 1024) (i32.const {bytes})))",
        bytes = 16 * pairs
    );
    let app = app("", &fields, &on_input);

    let mut copies = Engine::ALL.map(|engine| started(&app, engine));
    let mut differences = Vec::new();
    for (number, (name, _)) in instructions.iter().enumerate() {
        let results = copies.each_mut().map(|wasm| record(wasm, &input(number as u64)).unwrap().emitted);
        assert_eq!(results[0].len(), 1);
        let differing = Engine::ALL.into_iter().zip(&results).filter(|(_, result)| **result != results[0]);
        differences.extend(differing.map(|(engine, _)| format!("{name} on {engine}")));
    }
    assert!(differences.is_empty(), "these differ from Cranelift: {differences:#?}");
}
