//! One variant of a program, instantiated around a memory: its handlers and its globals.

use std::sync::Arc;

use bytes::Bytes;
use statite_protocol::{CallOutcome, Event, JobResult, Presence, Removal};
use wasmtime::{Extern, Global, Linker, Module, Result, Store, TypedFunc, Val, WasmParams, WasmResults};

use crate::{
    Program, abi, failure::Failure, load::names, membrane::Membrane, process::Unwinder, stack::STACK_BUDGET,
    state::State, tape::Revision, unfinished::Retry,
};

/// A service's own 502 is repeated, so an app sees this status only in place of a success that it cannot be given.
const BAD_GATEWAY: u16 = 502;

/// In place of the status of a call that has no answer.
const NOT_SENT: i32 = -1;
const UNKNOWN: i32 = -2;

type Handler<Params> = Option<TypedFunc<Params, ()>>;

pub(crate) struct Instance {
    /// The module's start function and `_initialize`, which belong to the session's first turn.
    initializers: [Handler<()>; 2],
    start: Handler<u32>,
    joined: Handler<u32>,
    left: Handler<(u32, u32)>,
    returned: Handler<(u32, u32)>,
    input: Handler<(u32, u32)>,
    timer: Handler<u64>,
    answer: Handler<(u64, u32, u32)>,
    export: Handler<()>,
    import: Handler<u32>,
    retry: Option<TypedFunc<i32, i32>>,
    collect: Handler<()>,
    job_done: Handler<(u64, u32, u32)>,
    call_done: Handler<(u64, i32, u32)>,
    closing: Handler<u64>,
    /// See [`abi::DECLINES_CLOSING`].
    pub declines_closing_at: Option<u32>,
    worker_start: Handler<u32>,
    job_run: Handler<(u32, u32)>,
    main: Handler<()>,
    /// Only a command has one.
    unwinder: Option<Arc<Unwinder>>,
    can_tell_cut_answers: bool,
    globals: Vec<Global>,
    depth: Global,
}

impl Instance {
    pub fn new(
        store: &mut Store<Membrane>,
        program: &Program,
        linker: &Linker<Membrane>,
        module: &Module,
    ) -> Result<Self> {
        let instance = linker.instantiate(&mut *store, module)?;
        let mut global = |name: &str| instance.get_global(&mut *store, name).expect("rewriting exported it");
        let globals =
            program.outline.mutable_globals.iter().map(|&index| global(&names::global(index))).collect();
        let depth = global(names::DEPTH);
        let is_command = program.outline.summary.is_command;
        Ok(Self {
            initializers: [
                handler(store, instance, names::START)?,
                handler(store, instance, abi::INITIALIZE.name)?,
            ],
            start: handler(store, instance, abi::START.name)?,
            joined: handler(store, instance, abi::JOINED.name)?,
            left: handler(store, instance, abi::LEFT.name)?,
            returned: handler(store, instance, abi::RETURNED.name)?,
            input: handler(store, instance, abi::INPUT.name)?,
            timer: handler(store, instance, abi::TIMER.name)?,
            answer: handler(store, instance, abi::ANSWER.name)?,
            export: handler(store, instance, abi::EXPORT.name)?,
            import: handler(store, instance, abi::IMPORT.name)?,
            retry: handler(store, instance, abi::RETRY.name)?,
            collect: handler(store, instance, abi::COLLECT.name)?,
            job_done: handler(store, instance, abi::JOB_DONE.name)?,
            call_done: handler(store, instance, abi::CALL_DONE.name)?,
            closing: handler(store, instance, abi::CLOSING.name)?,
            declines_closing_at: (instance.get_global(&mut *store, abi::DECLINES_CLOSING))
                .and_then(|it| Some(it.get(&mut *store).i32()? as u32)),
            worker_start: handler(store, instance, abi::WORKER_START.name)?,
            job_run: handler(store, instance, abi::JOB_RUN.name)?,
            main: handler(store, instance, abi::MAIN.name)?,
            unwinder: is_command.then(|| Unwinder::new(store, instance, depth)).transpose()?,
            can_tell_cut_answers: module.imports().any(|import| import.name() == "answer_is_cut"),
            globals,
            depth,
        })
    }

    /// An event for which the app has no handler is ignored.
    pub fn handle(&self, store: &mut Store<Membrane>, event: &Event) -> Result<()> {
        if let Event::Start { .. } = event {
            self.initialize(store)?;
        }
        if let Some(unwinder) = &self.unwinder {
            store.data_mut().deliver(event)?;
            unwinder.resume(store, |store| self.call(store, &self.main, ()))?;
            store.data_mut().emit_written();
            return Ok(store.data_mut().set_binary_input_apart()?);
        }
        match event {
            Event::Start { args } => self.call(store, &self.start, args.len() as u32),
            Event::Joined { client } => self.call(store, &self.joined, client.0),
            Event::Presence { client, change } => {
                let (handler, detail) = match change {
                    Presence::Away => (&self.left, 0),
                    Presence::Removed(Removal::Expired) => (&self.left, 1),
                    Presence::Removed(Removal::FellBehind) => (&self.left, 2),
                    Presence::Removed(Removal::Barred) => (&self.left, 3),
                    Presence::Returned => (&self.returned, 0),
                    Presence::Afresh => (&self.returned, 1),
                };
                self.call(store, handler, (client.0, detail))
            }
            Event::Input { client, payload } => {
                self.call(store, &self.input, (client.0, payload.len() as u32))
            }
            Event::Timer { id: abi::COLLECTION_TIMER } if self.can_collect() => {
                self.call(store, &self.collect, ())
            }
            Event::Timer { id } => self.call(store, &self.timer, *id),
            Event::Answer { effect, status, .. } | Event::CutAnswer { effect, status, .. } => {
                let (Membrane { turn, tape, .. }, mut status) = (store.data_mut(), *status);
                turn.is_answer_cut = matches!(event, Event::CutAnswer { .. });
                if turn.is_answer_cut && !self.can_tell_cut_answers && tape.has(Revision::WholeAnswers)? {
                    turn.payload = format!("the service answered {status}, with a body that was too long, broke off or was not kept").into();
                    status = if status < 300 { BAD_GATEWAY } else { status };
                }
                let len = turn.payload.len() as u32;
                self.call(store, &self.answer, (effect.0, u32::from(status), len))
            }
            Event::JobDone(result) => {
                let JobResult { job, status, body, .. } = store.data().state.jobs.as_told(result);
                self.call(store, &self.job_done, (job.0, status as u32, body.len() as u32))
            }
            Event::CallDone(result) => {
                let turn = &mut store.data_mut().turn;
                let status = match &result.outcome {
                    CallOutcome::Answered(answer) => {
                        (turn.is_answer_cut, turn.answer_headers) = (answer.is_cut, answer.headers.clone());
                        answer.status.into()
                    }
                    CallOutcome::NotSent(_) => NOT_SENT,
                    CallOutcome::Unknown(_) => UNKNOWN,
                };
                let len = turn.payload.len() as u32;
                self.call(store, &self.call_done, (result.call.0, status, len))
            }
            Event::Closing { within } => self.call(store, &self.closing, within.as_nanos() as u64),
            // Both versions are called: the old one to export its data, and then the new one to import it, in place of its start.
            Event::Upgrade { .. } if store.data().turn.exported.is_some() => {
                self.call(store, &self.export, ())
            }
            Event::Upgrade { .. } => {
                self.initialize(store)?;
                self.call(store, &self.import, store.data().turn.payload.len() as u32)
            }
        }
    }

    fn initialize(&self, store: &mut Store<Membrane>) -> Result<()> {
        self.initializers.iter().try_for_each(|initializer| self.call(store, initializer, ()))
    }

    pub fn start_worker(&self, store: &mut Store<Membrane>) -> Result<()> {
        self.initialize(store)?;
        self.call(store, &self.worker_start, store.data().turn.payload.len() as u32)
    }

    pub fn run_job(&self, store: &mut Store<Membrane>, flags: u32) -> Result<()> {
        self.call(store, &self.job_run, (flags, store.data().turn.payload.len() as u32))
    }

    pub fn follows_presence(&self) -> bool {
        self.left.is_some() || self.returned.is_some()
    }

    pub fn has_last_turn(&self) -> bool {
        self.closing.is_some()
    }

    pub fn can_collect(&self) -> bool {
        self.collect.is_some() && self.unwinder.is_none()
    }

    pub fn can_retry(&self) -> bool {
        self.retry.is_some() && self.unwinder.is_none()
    }

    /// Runs the next turn of a [retry](crate::unfinished).
    pub fn retry(&self, store: &mut Store<Membrane>) -> Result<()> {
        let has_steps = match store.data().state.unfinished.next_turn() {
            Retry::Begin(event) => {
                store.data_mut().turn.payload = payload_of(&event, &store.data().state);
                store.data_mut().turn.takes_kept_event = true;
                self.call(store, &self.retry, -1)?;
                self.handle(store, &event)?;
                self.can_retry()
            }
            Retry::GiveUp => false,
            Retry::Step { failures } => self.call(store, &self.retry, failures.min(2) as i32)? != 0,
        };
        store.data_mut().state.unfinished.end_turn(has_steps);
        Ok(())
    }

    fn call<P: WasmParams, R: WasmResults + Default>(
        &self,
        store: &mut Store<Membrane>,
        handler: &Option<TypedFunc<P, R>>,
        params: P,
    ) -> Result<R> {
        let Some(handler) = handler else { return Ok(R::default()) };
        self.depth.set(&mut *store, Val::I32(0))?;
        handler.call(&mut *store, params).map_err(|error| {
            let overflowed = self.depth.get(store).unwrap_i32() as u32 > STACK_BUDGET;
            if overflowed { error.context(Failure::StackOverflow) } else { error }
        })
    }

    pub fn globals(&self, store: &mut Store<Membrane>) -> Vec<u128> {
        let bits = |global: &Global| match global.get(&mut *store) {
            Val::I32(value) => u128::from(value as u32),
            Val::I64(value) => u128::from(value as u64),
            Val::F32(bits) => u128::from(bits),
            Val::F64(bits) => u128::from(bits),
            Val::V128(value) => value.as_u128(),
            _ => unreachable!("inspection refuses mutable references"),
        };
        self.globals.iter().map(bits).collect()
    }

    pub fn set_globals(&self, store: &mut Store<Membrane>, values: &[u128]) {
        for (global, &bits) in self.globals.iter().zip(values) {
            let value = match global.get(&mut *store) {
                Val::I32(_) => Val::I32(bits as i32),
                Val::I64(_) => Val::I64(bits as i64),
                Val::F32(_) => Val::F32(bits as u32),
                Val::F64(_) => Val::F64(bits as u64),
                Val::V128(_) => Val::V128(bits.into()),
                _ => unreachable!("inspection refuses mutable references"),
            };
            global.set(&mut *store, value).expect("the global is mutable and keeps its type");
        }
    }
}

/// What the app reads with `payload` while it handles `event`.
pub(crate) fn payload_of(event: &Event, state: &State) -> Bytes {
    match event {
        Event::JobDone(result) => state.jobs.as_told(result).body,
        Event::CallDone(result) => match &result.outcome {
            CallOutcome::Answered(answer) => answer.body.clone(),
            CallOutcome::NotSent(why) | CallOutcome::Unknown(why) => why.clone().into(),
        },
        _ => event.payload().cloned().unwrap_or_default(),
    }
}

fn handler<P: WasmParams, R: WasmResults>(
    store: &mut Store<Membrane>,
    instance: wasmtime::Instance,
    name: &str,
) -> Result<Option<TypedFunc<P, R>>> {
    instance
        .get_export(&mut *store, name)
        .and_then(Extern::into_func)
        .map(|func| func.typed(&*store))
        .transpose()
}
