//! Decides whether all of a module's state can be captured, and whether it behaves the same everywhere.
//!
//! A base holds one memory and the mutable globals. A module passes if nothing else in it can change.

use std::ops::Range;

use wasmparser::{
    BinaryReaderError, DataKind, ExternalKind, FuncToValidate, FunctionBody, Import, Operator, Parser,
    Payload, TypeRef, ValType, ValidPayload, Validator, ValidatorResources, WasmFeatures,
    WasmModuleResources,
    types::{Types, TypesRef},
};

use super::rejection::{Reason, Rejection};
use crate::{Bundle, Manifest, abi, asyncify, calls::wasi, engine::FEATURES, region::WASM_PAGE, stack};

/// What a module that can be moved asks of its hosts.
#[derive(Clone, Debug)]
pub struct Summary {
    /// Whether it has a `main` that blocks, instead of handlers.
    pub is_command: bool,
    /// The handlers that it exports.
    pub handlers: Vec<&'static str>,
    /// The capabilities behind the host calls that it imports. WASI's are decided call by call.
    pub capabilities: Vec<crate::Capability>,
    /// WASI functions that it imports and that always fail with `ENOSYS`.
    pub unsupported_wasi: Vec<String>,
    pub initial_memory: u64,
    pub max_memory: u64,
}

const MAX_MUTABLE_GLOBALS: u64 = 1024;
/// Tables live outside the memory limit, so they need their own.
const MAX_TABLE_ELEMENTS: u64 = 1 << 20;

const EVERY_FEATURE: WasmFeatures = WasmFeatures::all().difference(WasmFeatures::SHARED_EVERYTHING_THREADS);

/// Proposals that are left out on purpose, and why.
const UNMOVABLE: &[(WasmFeatures, &str, &str)] = &[
    (WasmFeatures::THREADS, "threads or atomics", "whose interleaving cannot be replayed"),
    (WasmFeatures::RELAXED_SIMD, "relaxed SIMD", "whose results differ between processors"),
    (WasmFeatures::GC, "garbage-collected types", "whose heap is not in linear memory"),
    (WasmFeatures::GC_TYPES, "`externref` or other managed references", "which have no portable form"),
    (WasmFeatures::EXCEPTIONS, "exception handling", "which not every engine supports"),
    (WasmFeatures::LEGACY_EXCEPTIONS, "exception handling", "which not every engine supports"),
    (WasmFeatures::TAIL_CALL, "tail calls", "which not every engine supports"),
    (WasmFeatures::MULTI_MEMORY, "several memories", "of which a base holds only one"),
    (WasmFeatures::MEMORY64, "64-bit memory", "which a base cannot hold"),
];

/// What a call of one function is charged against [`stack::STACK_BUDGET`].
#[derive(Clone, Copy)]
pub(crate) struct Frame {
    /// Parameters included.
    pub locals: u32,
    pub bytes: u32,
    pub calls: bool,
}

/// A reactor's host calls never call back, so they add no depth. A command's do, and they need to know the depth
/// in order to unwind it.
pub(super) fn deepens(operator: &Operator, outline: &Outline) -> bool {
    match operator {
        Operator::Call { function_index } => {
            *function_index >= outline.imported_functions || outline.summary.is_command
        }
        Operator::CallIndirect { .. } => true,
        _ => false,
    }
}

/// What rewriting and instantiation need to know about a module.
pub(crate) struct Outline {
    pub summary: Summary,
    /// The module's own limit on its memory, which a worker has too.
    pub declared_max_memory: u64,
    pub imported_functions: u32,
    /// Whether a table could hold a host call.
    pub refers_to_imports: bool,
    pub globals: u32,
    pub mutable_globals: Vec<u32>,
    pub start: Option<u32>,
    /// The active data segments: an address, and where the bytes are in the module.
    pub data: Vec<(usize, Range<usize>)>,
    /// One for each function that the module defines.
    pub frames: Vec<Frame>,
}

pub(crate) fn inspect(bundle: &Bundle) -> Result<Outline, Rejection> {
    let module = bundle.module();
    if Parser::is_component(module) {
        return Err(Reason::Component.into());
    }
    // A module that needs more features is inspected all the same, so that its author learns every reason at once.
    let (types, features, reasons) = match validate(module, FEATURES) {
        Ok(types) => (types, FEATURES, Vec::new()),
        Err(error) => {
            let types = validate(module, EVERY_FEATURE).map_err(|_| Reason::from(error.clone()))?;
            (types, EVERY_FEATURE, explain_features(module, error))
        }
    };
    let mut inspection = Inspection { reasons, ..Inspection::new(bundle.manifest(), types.as_ref()) };
    inspection.sections(module, features)?;
    inspection.state();
    inspection.entry_points();
    inspection.workers();
    if inspection.reasons.is_empty() { Ok(inspection.outline) } else { Err(Rejection(inspection.reasons)) }
}

fn validate(module: &[u8], features: WasmFeatures) -> Result<Types, BinaryReaderError> {
    Validator::new_with_features(features).validate_all(module)
}

/// Names the proposals without which the module stops being valid.
fn explain_features(module: &[u8], error: BinaryReaderError) -> Vec<Reason> {
    let needed = UNMOVABLE
        .iter()
        .filter(|(feature, ..)| validate(module, EVERY_FEATURE.difference(*feature)).is_err());
    let mut reasons: Vec<_> = needed.map(|&(_, name, why)| Reason::Feature { name, why }).collect();
    reasons.dedup();
    if reasons.is_empty() { vec![error.into()] } else { reasons }
}

struct Inspection<'a> {
    manifest: &'a Manifest,
    types: TypesRef<'a>,
    outline: Outline,
    reasons: Vec<Reason>,
    uses_host_calls: bool,
    polls: bool,
    submits_jobs: bool,
    has_asyncify_mark: bool,
    /// The indices of the functions of [`abi::ASYNCIFY`] that it exports.
    asyncify: Vec<u32>,
}

impl<'a> Inspection<'a> {
    fn new(manifest: &'a Manifest, types: TypesRef<'a>) -> Self {
        let memory = (types.memory_count() > 0).then(|| types.memory_at(0));
        let bytes = |pages: u64| pages.saturating_mul(WASM_PAGE as u64);
        let declared_max = memory.and_then(|memory| memory.maximum).map_or(u64::MAX, bytes);
        let summary = Summary {
            is_command: false,
            handlers: Vec::new(),
            capabilities: Vec::new(),
            unsupported_wasi: Vec::new(),
            initial_memory: memory.map_or(0, |memory| bytes(memory.initial)),
            max_memory: declared_max.min(manifest.limits.memory_bytes()),
        };
        let globals = types.global_count();
        let outline = Outline {
            summary,
            declared_max_memory: declared_max,
            imported_functions: 0,
            refers_to_imports: false,
            globals,
            mutable_globals: (0..globals).filter(|&index| types.global_at(index).mutable).collect(),
            start: None,
            data: Vec::new(),
            frames: Vec::new(),
        };
        Self {
            manifest,
            types,
            outline,
            reasons: Vec::new(),
            uses_host_calls: false,
            polls: false,
            submits_jobs: false,
            has_asyncify_mark: false,
            asyncify: Vec::new(),
        }
    }

    fn sections(&mut self, module: &[u8], features: WasmFeatures) -> Result<(), Reason> {
        // Validating again is how the height of each function's operand stack becomes known.
        let mut validator = Validator::new_with_features(features);
        for payload in Parser::new(0).parse_all(module) {
            let payload = payload?;
            if let ValidPayload::Func(function, body) = validator.payload(&payload)? {
                self.function(function, &body)?;
            }
            match payload {
                Payload::ImportSection(imports) => {
                    imports.into_imports().try_for_each(|import| import.map(|import| self.import(import)))?
                }
                Payload::ExportSection(exports) => {
                    exports.into_iter().try_for_each(|export| export.map(|export| self.export(export)))?
                }
                Payload::DataSection(segments) => {
                    segments.into_iter().try_for_each(|segment| self.data(segment?))?
                }
                Payload::StartSection { func, .. } => self.outline.start = Some(func),
                Payload::CustomSection(section) => self.has_asyncify_mark |= section.name() == asyncify::MARK,
                _ => {}
            }
        }
        Ok(())
    }

    fn import(&mut self, import: Import) {
        let name = format!("{}.{}", import.module, import.name);
        let TypeRef::Func(_) = import.ty else {
            let is_memory = matches!(import.ty, TypeRef::Memory(_));
            return self.reasons.push(if is_memory { Reason::NoMemory } else { Reason::UnknownImport(name) });
        };
        let index = self.outline.imported_functions;
        self.outline.imported_functions += 1;
        self.uses_host_calls |= import.module == abi::MODULE;
        let provided = match import.module {
            abi::MODULE => abi::HOST_CALLS,
            abi::WASI_MODULE => wasi::FUNCTIONS,
            _ => &[],
        };
        if let Some(function) = provided.iter().find(|function| function.name == import.name) {
            self.signature(index, function);
            self.polls |= function.name == "poll_oneoff";
            self.submits_jobs |= function.name == "job_submit";
            match function.needs {
                Some(capability) if !self.manifest.capabilities.grants(capability) => {
                    self.reasons.push(Reason::NotGranted { import: name, capability })
                }
                Some(capability) if !self.outline.summary.capabilities.contains(&capability) => {
                    self.outline.summary.capabilities.push(capability)
                }
                _ => {}
            }
        } else if import.module == abi::WASI_MODULE && self.function_type(index).results() == [ValType::I32] {
            // C libraries import much that they never call, so this is left to fail when it is called.
            self.outline.summary.unsupported_wasi.push(import.name.to_owned());
        } else {
            self.reasons.push(Reason::UnknownImport(name));
        }
    }

    fn export(&mut self, export: wasmparser::Export) {
        let is_function = export.kind == ExternalKind::Func;
        match abi::HANDLERS.iter().find(|handler| handler.name == export.name) {
            Some(handler) if is_function => {
                self.signature(export.index, handler);
                self.outline.summary.handlers.push(handler.name);
            }
            _ if export.name.starts_with("statite_") || export.name.starts_with("statite:") => {
                self.reasons.push(Reason::UnknownHandler(export.name.to_owned()))
            }
            _ if is_function && export.name == abi::INITIALIZE.name => {
                self.signature(export.index, &abi::INITIALIZE)
            }
            _ if is_function && export.name == abi::MAIN.name => {
                self.signature(export.index, &abi::MAIN);
                self.outline.summary.is_command = true;
            }
            _ => {
                if let Some(function) = abi::ASYNCIFY.iter().find(|it| is_function && it.name == export.name)
                {
                    self.signature(export.index, function);
                    self.asyncify.push(export.index);
                }
            }
        }
    }

    fn function_type(&self, index: u32) -> &wasmparser::FuncType {
        self.types[self.types.core_function_at(index)].unwrap_func()
    }

    fn signature(&mut self, index: u32, expected: &abi::Function) {
        let found = self.function_type(index);
        if found.params() != expected.params || found.results() != expected.results {
            let list =
                |types: &[ValType]| types.iter().map(ValType::to_string).collect::<Vec<_>>().join(", ");
            self.reasons.push(Reason::Signature {
                name: expected.name.to_owned(),
                expected: format!("({}) -> ({})", list(expected.params), list(expected.results)),
            });
        }
    }

    fn data(&mut self, segment: wasmparser::Data) -> Result<(), Reason> {
        let DataKind::Active { offset_expr, .. } = segment.kind else { return Ok(()) };
        let mut offset = offset_expr.get_operators_reader();
        let len = segment.data.len();
        match (offset.read()?, offset.read()?) {
            (Operator::I32Const { value }, Operator::End)
                if u64::from(value as u32) + len as u64 <= self.outline.summary.initial_memory =>
            {
                self.outline.data.push((value as u32 as usize, segment.range.end - len..segment.range.end))
            }
            // Its memory is 64-bit, which is already a reason.
            (Operator::I64Const { .. }, Operator::End) => {}
            _ => self.reject_once(Reason::DataSegment),
        }
        Ok(())
    }

    fn function(
        &mut self,
        function: FuncToValidate<ValidatorResources>,
        body: &FunctionBody,
    ) -> Result<(), Reason> {
        let index = function.index;
        if self.outline.frames.is_empty() {
            let mut imports = 0..self.outline.imported_functions;
            self.outline.refers_to_imports = imports.any(|it| function.resources.is_function_referenced(it));
        }
        let mut validator = function.into_validator(Default::default());
        validator.read_locals(&mut body.get_binary_reader())?;
        let mut operators = body.get_operators_reader()?;
        let (mut operands, mut instructions, mut calls) = (0, 0u32, false);
        while !operators.eof() {
            let (operator, offset) = operators.read_with_offset()?;
            let results =
                operator.operator_arity(&validator.visitor(offset)).map_or(0, |(_, results)| results);
            instructions = instructions.saturating_add(stack::weight(&operator, results));
            validator.op(offset, &operator)?;
            operands = operands.max(validator.operand_stack_height());
            calls |= deepens(&operator, &self.outline);
            if let Some(instruction) = changes_hidden_state(&operator) {
                self.reject_once(Reason::HiddenState { function: index, instruction });
            }
        }
        let locals = validator.len_locals();
        let frame = Frame { locals, bytes: stack::frame_bytes(locals, operands, instructions), calls };
        if frame.bytes > stack::LARGEST_FRAME {
            self.reject_once(Reason::Frame { function: index, bytes: frame.bytes });
        }
        self.outline.frames.push(frame);
        Ok(())
    }

    fn state(&mut self) {
        let Self { types, outline, reasons, .. } = self;
        let Summary { initial_memory, max_memory, .. } = outline.summary;
        if types.memory_count() == 0 {
            reasons.push(Reason::NoMemory);
        } else if initial_memory > max_memory {
            reasons.push(Reason::MemoryLimit { needed_mib: initial_memory.div_ceil(1 << 20) });
        }
        let is_reference = |index: &&u32| types.global_at(**index).content_type.is_reference_type();
        reasons
            .extend(outline.mutable_globals.iter().find(is_reference).map(|&at| Reason::ReferenceGlobal(at)));
        let elements =
            (0..types.table_count()).map(|index| types.table_at(index).initial).fold(0, u64::saturating_add);
        for (what, count, limit) in [
            ("mutable globals", outline.mutable_globals.len() as u64, MAX_MUTABLE_GLOBALS),
            ("table elements", elements, MAX_TABLE_ELEMENTS),
        ] {
            if count > limit {
                reasons.push(Reason::TooMany { what, count, limit });
            }
        }
    }

    fn entry_points(&mut self) {
        let Outline { summary, frames, imported_functions, .. } = &mut self.outline;
        // Host calls call these back, so they must not be able to make host calls.
        let is_leaf = |index: &u32| {
            index
                .checked_sub(*imported_functions)
                .and_then(|at| frames.get(at as usize))
                .is_some_and(|frame| !frame.calls)
        };
        let is_resumable = self.has_asyncify_mark
            && self.asyncify.len() == abi::ASYNCIFY.len()
            && self.asyncify.iter().all(is_leaf);
        if !summary.is_command {
            summary.unsupported_wasi.extend(self.polls.then(|| "poll_oneoff".into()));
            self.reasons.extend(summary.handlers.is_empty().then_some(Reason::NoHandler));
            let is_deaf = !summary.handlers.contains(&abi::CALL_DONE.name);
            let makes_calls = summary.capabilities.contains(&crate::Capability::Services);
            self.reasons.extend((makes_calls && is_deaf).then_some(Reason::NoCallHandler));
        } else if self.uses_host_calls || !summary.handlers.is_empty() {
            self.reasons.push(Reason::CommandAndReactor);
        } else if !is_resumable && !self.asyncify.is_empty() {
            self.reasons.push(Reason::OwnAsyncify);
        } else if !is_resumable && self.reasons.is_empty() {
            // Bundling does this once nothing else is wrong, so it is not among the things to fix.
            self.reasons.push(Reason::NotResumable);
        }
    }

    fn workers(&mut self) {
        let Self { manifest, outline: Outline { summary, .. }, reasons, submits_jobs: true, .. } = self
        else {
            return;
        };
        reasons.extend(manifest.workers.is_empty().then_some(Reason::NoWorker));
        reasons.extend((!summary.handlers.contains(&abi::JOB_RUN.name)).then_some(Reason::NoJobHandler));
        let needed_mib = summary.initial_memory.div_ceil(1 << 20);
        let too_small =
            manifest.workers.iter().filter(|(_, limits)| u64::from(limits.memory_mib) < needed_mib);
        reasons.extend(too_small.map(|(name, _)| Reason::WorkerMemory { name: name.clone(), needed_mib }));
    }

    /// One example of each kind of fault is enough; a large module could give thousands.
    fn reject_once(&mut self, reason: Reason) {
        let kind = std::mem::discriminant(&reason);
        if !self.reasons.iter().any(|known| std::mem::discriminant(known) == kind) {
            self.reasons.push(reason);
        }
    }
}

fn changes_hidden_state(operator: &Operator) -> Option<&'static str> {
    Some(match operator {
        Operator::TableSet { .. } => "table.set",
        Operator::TableGrow { .. } => "table.grow",
        Operator::TableFill { .. } => "table.fill",
        Operator::TableCopy { .. } => "table.copy",
        Operator::TableInit { .. } => "table.init",
        Operator::ElemDrop { .. } => "elem.drop",
        Operator::DataDrop { .. } => "data.drop",
        _ => return None,
    })
}
