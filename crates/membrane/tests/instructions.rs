//! Every numeric instruction gives the same bits on every engine, for the values at which processors differ.

mod common;

use common::*;
use statite_membrane::Engine;
use wasmparser::Validator;

const TYPES: [&str; 5] = ["i32", "i64", "f32", "f64", "v128"];
const SHAPES: [(&str, &str); 4] = [("f32", "f32"), ("f64", "f64"), ("v128", "f32x4"), ("v128", "f64x2")];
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
    let instructions = numeric_instructions();
    assert!(instructions.len() > 300, "only {} were found", instructions.len());
    assert_engines_agree(&instructions);
}

/// Cranelift leaves a NaN as the processor made it wherever its bits seem not to matter. The other engines never do.
#[test]
fn no_instruction_shows_which_nan_the_arithmetic_before_it_gave() {
    let mut cases = Vec::new();
    for (name, code) in numeric_instructions() {
        for (ty, shape) in
            SHAPES.into_iter().filter(|&(ty, _)| name.contains('f') && code.contains(&load(ty, "a")))
        {
            let product = format!("({shape}.mul {} {})", load(ty, "a"), load(ty, "b"));
            cases.push((format!("{name}-after-{shape}"), code.replace(&load(ty, "a"), &product)));
            cases.push((format!("{name}-with-{shape}"), code.replace(&load(ty, "b"), &product)));
        }
    }
    assert!(cases.len() > 300, "only {} were found", cases.len());
    assert_engines_agree(&cases);
}

#[test]
fn a_nan_is_canonical_by_whichever_way_it_reaches_memory() {
    let ways = [
        "(local.set $x NAN) (local.set $y (local.get $x)) (local.get $y)",
        "(local.set $y (SHAPE.sqrt (local.tee $x NAN))) (local.get $x)",
        "(local.tee $x NAN)",
        "(SHAPE.neg (local.tee $x (SHAPE.abs NAN)))",
        "(select NAN (local.get $x) (local.get $a))",
        "(select (local.get $x) NAN (i32.eqz (local.get $a)))",
        "(select (result TYPE) NAN (local.get $x) (local.get $a))",
        "(block (result TYPE) (SHAPE.sqrt (br_if 0 NAN (local.get $a))))",
        "(if (result TYPE) (local.get $a) (then NAN) (else (local.get $x)))",
        "NAN (block (local.set $x (SHAPE.sqrt (local.get $x))))",
        "NAN (block (param TYPE) (local.set $x)) (local.get $x)",
        "NAN (i32.store (i32.const 0) (local.get $a)) (local.set $x (SHAPE.sqrt (local.get $y)))",
        "(loop (local.set $y (local.get $x)) (local.set $x NAN) (br_if 0 (local.tee $again (i32.eqz (local.get $again)))))
         (local.get $y)",
    ];
    let cases = SHAPES.into_iter().flat_map(|(ty, shape)| {
        ways.iter().enumerate().map(move |(number, way)| {
            let code = format!(
                "(local $x TYPE) (local $y TYPE) (local $again i32) (local.get $out) {way} TYPE.store"
            );
            let code = code.replace("NAN", &format!("(SHAPE.mul {} {})", load(ty, "a"), load(ty, "b")));
            (format!("{shape}-way-{number}"), code.replace("TYPE", ty).replace("SHAPE", shape))
        })
    });
    assert_engines_agree(&Vec::from_iter(cases));
}

/// Only Cranelift's loops are unrolled. These go round up to twenty times, and so are left from every copy.
#[test]
fn a_small_loop_ends_where_it_should_however_it_is_left() {
    let ends = [
        "(br_if $again MORE)",
        "(br_if $near (i32.eqz MORE)) (br $again)",
        "(if MORE (then (br $again)) (else (br $far)))",
        "(block (block (br_if 1 MORE) (br_if $far ODD) (br $near))) (br $again)",
        "(if ODD (then (br_if $again MORE) (return))) COUNT (br_if $again MORE)",
        "(drop (br_if $with_value (local.get $a) (i32.eqz MORE))) (br $again)",
        "(br_table $far $again MORE)",
        "(loop $inner COUNT (br_if $again (i32.and ODD MORE)) (br_if $inner MORE))",
    ];
    let count = "(local.set $a (i32.add (local.get $a) (i32.const 8)))
        (i32.store (local.get $out) (i32.add (i32.load (local.get $out)) (local.get $a)))";
    let passed = |place| format!("(i32.store8 offset={place} (local.get $out) (i32.const 1))");
    let cases = ends.iter().enumerate().map(|(number, end)| {
        let inner =
            format!("(block $far (block $near (loop $again COUNT {end}) {}) {})", passed(4), passed(5));
        let code = format!(
            "(i32.store offset=8 (local.get $out) (block $with_value (result i32) {inner} (i32.const 1)))"
        )
        .replace("COUNT", count)
        .replace("MORE", "(i32.lt_u (local.get $a) (local.get $b))")
        .replace("ODD", "(i32.eqz (i32.and (local.get $a) (i32.const 8)))");
        (format!("end-{number}"), code)
    });
    assert_engines_agree(&Vec::from_iter(cases));
}

/// Cranelift passes partial sums through globals, where a NaN is not canonical yet.
#[test]
fn long_sums_of_every_type_give_the_same_bits_on_every_engine() {
    let integers = [("i32", "i32"), ("i64", "i64"), ("v128", "i16x8"), ("v128", "i32x4"), ("v128", "i64x2")];
    let cases = integers.into_iter().chain(SHAPES).map(|(ty, shape)| {
        let add = |sum, address| format!("({shape}.add {sum} {})", load(ty, address));
        let sum = ["a", "b"].into_iter().cycle().take(14).fold(load(ty, "b"), add);
        (shape.to_owned(), format!("({ty}.store (local.get $out) {sum})"))
    });
    assert_engines_agree(&Vec::from_iter(cases));
}

fn load(ty: &str, address: &str) -> String {
    format!("({ty}.load (local.get ${address}))")
}

fn numeric_instructions() -> Vec<(String, String)> {
    let names = names().into_iter().filter(|name| name.contains('.') && !can_trap(name));
    names.filter_map(|name| application(&name).map(|code| (name, code))).collect()
}

/// Runs each named function's code on every pair of [`VALUES`].
fn assert_engines_agree(instructions: &[(String, String)]) {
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
