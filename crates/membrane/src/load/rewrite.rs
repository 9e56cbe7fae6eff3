//! Rewrites a module so that instantiating it has no effect, and the host can read and set all of its state.
//!
//! Its memory becomes an import, its mutable globals become exports, and its data segments and start
//! function are left for the host to apply, once, when the session starts. An instance can then be put
//! around any image without disturbing it. No function, table or global changes its index. An empty function is
//! appended, which [`instrument`] calls to have the time limit checked.

use wasm_encoder::{
    CodeSection, ConstExpr, DataSection, ExportKind, ExportSection, Function, FunctionSection, GlobalSection,
    GlobalType, ImportSection, MemoryType, Module, RawSection, SectionId, TypeSection, ValType,
    reencode::{self, Reencode, RoundtripReencoder},
};
use wasmparser::{DataKind, Parser, Payload};

use super::{
    inspect::Outline,
    instrument::{Variant, instrument},
    rejection::Reason,
    sums,
    unroll::most_growth,
};
use crate::Engine;

/// What the rewritten module calls the things that it gained.
pub(crate) mod names {
    pub const MODULE: &str = "statite:membrane";
    pub const MEMORY: &str = "memory";
    pub const CARDS: &str = "cards";
    pub const START: &str = "statite:start";
    pub const DEPTH: &str = "statite:depth";

    pub fn global(index: u32) -> String {
        format!("statite:global:{index}")
    }
}

impl From<reencode::Error> for Reason {
    fn from(error: reencode::Error) -> Self {
        Self::Invalid(error.to_string())
    }
}

/// `original` must have passed inspection, so it has a memory section and an export section.
pub(super) fn rewrite(
    original: &[u8],
    outline: &Outline,
    variant: Variant,
    engine: Engine,
) -> Result<Vec<u8>, Reason> {
    let mut module = Module::new();
    let mut imports = Some(ImportSection::new());
    let mut globals = GlobalSection::new();
    let (mut types, mut code) = (TypeSection::new(), CodeSection::new());
    let mut empty_type = 0;
    // The other engines keep variables in memory anyway, and the other variant runs only for moments.
    let unrolls = (engine, variant) == (Engine::Cranelift, Variant::Plain);
    let mut spare_bytes = if unrolls { most_growth(original.len()) } else { 0 };

    for payload in Parser::new(0).parse_all(original) {
        let payload = payload?;
        let section = payload.as_section();
        if section.as_ref().is_some_and(|(id, _)| *id > SectionId::Import as u8)
            && let Some(imports) = imports.take()
        {
            module.section(&with_memories(imports, variant));
        }
        match payload {
            Payload::TypeSection(reader) => {
                for ty in reader.into_iter_err_on_gc_types() {
                    types.ty().func_type(&RoundtripReencoder.func_type(ty?)?);
                }
                empty_type = types.len();
                types.ty().function([], []);
                module.section(&types);
            }
            Payload::FunctionSection(reader) => {
                let mut functions = FunctionSection::new();
                RoundtripReencoder.parse_function_section(&mut functions, reader)?;
                if !functions.is_empty() {
                    module.section(functions.function(empty_type));
                }
            }
            Payload::ImportSection(reader) => {
                RoundtripReencoder.parse_import_section(imports.get_or_insert_default(), reader)?
            }
            Payload::MemorySection(_) | Payload::StartSection { .. } | Payload::CodeSectionStart { .. } => {}
            Payload::GlobalSection(reader) => {
                RoundtripReencoder.parse_global_section(&mut globals, reader)?
            }
            Payload::ExportSection(reader) => {
                let depth = GlobalType { val_type: ValType::I32, mutable: true, shared: false };
                globals.global(depth, &ConstExpr::i32_const(0));
                sums::add_globals(&mut globals);
                module.section(&globals);
                module.section(&exports(reader, outline)?);
            }
            Payload::CodeSectionEntry(body) => {
                let frame = outline.frames[code.len() as usize];
                code.function(&instrument(&body, frame, outline, variant, engine, &mut spare_bytes)?);
                if code.len() as usize == outline.frames.len() {
                    let mut empty = Function::new([]);
                    empty.instructions().end();
                    module.section(code.function(&empty));
                }
            }
            Payload::DataSection(reader) => {
                module.section(&passive_data(reader)?);
            }
            // Names make a trap's backtrace readable. Other custom sections refer to offsets that have moved.
            Payload::CustomSection(custom) if custom.name() != "name" => {}
            _ => {
                if let Some((id, range)) = section {
                    module.section(&RawSection { id, data: &original[range] });
                }
            }
        }
    }
    Ok(module.finish())
}

/// The real limits belong to the memory that the host supplies.
fn with_memories(mut imports: ImportSection, variant: Variant) -> ImportSection {
    let any = MemoryType { minimum: 0, maximum: None, memory64: false, shared: false, page_size_log2: None };
    imports.import(names::MODULE, names::MEMORY, any);
    if variant == Variant::Marking {
        imports.import(names::MODULE, names::CARDS, any);
    }
    imports
}

fn exports(reader: wasmparser::ExportSectionReader, outline: &Outline) -> Result<ExportSection, Reason> {
    let mut exports = ExportSection::new();
    RoundtripReencoder.parse_export_section(&mut exports, reader)?;
    for &index in &outline.mutable_globals {
        exports.export(&names::global(index), ExportKind::Global, index);
    }
    exports.export(names::DEPTH, ExportKind::Global, outline.globals);
    if let Some(start) = outline.start {
        exports.export(names::START, ExportKind::Func, start);
    }
    Ok(exports)
}

/// To `memory.init`, an active segment that has been applied looks exactly like an empty passive one.
fn passive_data(reader: wasmparser::DataSectionReader) -> Result<DataSection, Reason> {
    let mut data = DataSection::new();
    for segment in reader {
        let segment = segment?;
        let kept = if matches!(segment.kind, DataKind::Passive) { segment.data } else { &[] };
        data.passive(kept.iter().copied());
    }
    Ok(data)
}
