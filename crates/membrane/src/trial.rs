//! A small fixed app, by which a host measures its own speed. It goes through the same rewriting and the same code
//! generator as any other.

use std::time::Duration;

use bytes::Bytes;
use statite_protocol::{App, ClientId, Event};
use wasm_encoder::{
    BlockType, CodeSection, ExportKind, ExportSection, Function, FunctionSection, MemArg, MemorySection,
    MemoryType, Module, TypeSection, ValType,
};

use crate::{Assets, Bundle, Engine, ImageError, Manifest, Program, SystemBindings, Wasm, abi};

/// Steps of the loop for each byte of an input.
const STEPS_PER_BYTE: i32 = 1000;
const LONG_INPUT: [u8; 50] = [0; _];

pub struct Trial(Wasm);

impl Trial {
    /// What [`long_turn`](Self::long_turn) takes under Cranelift on the reference processor, which is one on which the
    /// reference app's `compute_us` is true.
    pub const REFERENCE_TIME: Duration = Duration::from_micros(200);

    pub fn new(engine: Engine) -> Result<Self, ImageError> {
        let manifest = Manifest::parse("name = 'trial'\nmodule = 'trial.wasm'").expect("it is a manifest");
        let bundle = Bundle::new(&manifest, &module(), &Assets::new()).expect("it is a bundle");
        let program =
            Program::load_trusted(&bundle, engine).map_err(|it| ImageError::Instantiate(it.to_string()))?;
        let mut trial = Self(Wasm::new(&program, Box::new(SystemBindings::default()))?);
        trial.turn(&Event::Start { args: Bytes::new() });
        Ok(trial)
    }

    pub fn empty_turn(&mut self) {
        self.turn(&Event::Input { client: ClientId(1), payload: Bytes::new() });
    }

    pub fn long_turn(&mut self) {
        self.turn(&Event::Input { client: ClientId(1), payload: Bytes::from_static(&LONG_INPUT) });
    }

    fn turn(&mut self, event: &Event) {
        self.0
            .replay(event, &[], &mut Vec::new())
            .expect("the app cannot trap, and replay has no time limit");
    }
}

fn module() -> Vec<u8> {
    let (mut types, mut functions) = (TypeSection::new(), FunctionSection::new());
    let (mut memories, mut exports, mut code) =
        (MemorySection::new(), ExportSection::new(), CodeSection::new());
    types.ty().function([ValType::I32; 2], []);
    functions.function(0);
    memories.memory(MemoryType {
        minimum: 1,
        maximum: None,
        memory64: false,
        shared: false,
        page_size_log2: None,
    });
    exports.export("memory", ExportKind::Memory, 0).export(abi::INPUT.name, ExportKind::Func, 0);
    code.function(&on_input());
    let mut module = Module::new();
    module.section(&types).section(&functions).section(&memories).section(&exports).section(&code);
    module.finish()
}

/// Each step is a short integer filter over memory, whose result is stored in floating point.
fn on_input() -> Function {
    let [steps, address, sum] = [1, 2, 3];
    let word = |offset| MemArg { offset, align: 2, memory_index: 0 };
    let mut function = Function::new([(2, ValType::I32)]);
    let code = &mut function.instructions();
    code.local_get(steps).i32_const(STEPS_PER_BYTE).i32_mul().local_tee(steps);
    code.if_(BlockType::Empty).loop_(BlockType::Empty);
    code.local_get(steps).i32_const(0xffc).i32_and().local_set(address);
    for (tap, weight) in (0..).zip([11, 23, 47, 61, 59, 43, 29, 13]) {
        code.local_get(address).i32_load(word(4 * tap)).local_get(steps).i32_xor();
        code.i32_const(weight).i32_mul().local_get(sum).i32_add().local_set(sum);
    }
    code.local_get(address).local_get(sum).f32_convert_i32_s().f32_store(word(8192));
    code.local_get(steps).i32_const(1).i32_sub().local_tee(steps).br_if(0).end().end().end();
    function
}
