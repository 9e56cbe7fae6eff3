//! Version 1 of the interface between app and host, as `docs/app-interface.md` describes it.

use wasmparser::ValType::{self, I32, I64};

use crate::Capability::{self, *};

/// The module from which apps import host calls. An incompatible interface gets a new name.
pub(crate) const MODULE: &str = "statite_v1";
pub(crate) const WASI_MODULE: &str = "wasi_snapshot_preview1";

pub(crate) struct Function {
    pub name: &'static str,
    pub params: &'static [ValType],
    pub results: &'static [ValType],
    pub needs: Option<Capability>,
}

pub(crate) const fn function(
    name: &'static str,
    params: &'static [ValType],
    results: &'static [ValType],
    needs: Option<Capability>,
) -> Function {
    Function { name, params, results, needs }
}

pub(crate) const INITIALIZE: Function = function("_initialize", &[], &[], None);
pub(crate) const START: Function = function("statite_start", &[I32], &[], None);
pub(crate) const JOINED: Function = function("statite_joined", &[I32], &[], None);
pub(crate) const LEFT: Function = function("statite_left", &[I32, I32], &[], None);
pub(crate) const RETURNED: Function = function("statite_returned", &[I32, I32], &[], None);
pub(crate) const INPUT: Function = function("statite_input", &[I32, I32], &[], None);
pub(crate) const TIMER: Function = function("statite_timer", &[I64], &[], None);
pub(crate) const ANSWER: Function = function("statite_answer", &[I64, I32, I32], &[], None);
pub(crate) const EXPORT: Function = function("statite_export", &[], &[], None);
pub(crate) const IMPORT: Function = function("statite_import", &[I32], &[], None);
pub(crate) const RETRY: Function = function("statite_retry", &[I32], &[I32], None);
pub(crate) const COLLECT: Function = function("statite_collect", &[], &[], None);
pub(crate) const JOB_DONE: Function = function("statite_job_done", &[I64, I32, I32], &[], None);
pub(crate) const CALL_DONE: Function = function("statite_call_done", &[I64, I32, I32], &[], None);
pub(crate) const CLOSING: Function = function("statite_closing", &[I64], &[], None);
/// A global with the address of a byte, which the app sets if its `statite_closing` would do nothing. Hosts that do not know
/// it would refuse a name that began like a handler's.
pub(crate) const DECLINES_CLOSING: &str = "declines_statite_closing";
/// These two are called in a worker, and never in the session's own instance.
pub(crate) const WORKER_START: Function = function("statite_worker_start", &[I32], &[], None);
pub(crate) const JOB_RUN: Function = function("statite_job_run", &[I32, I32], &[], None);
pub(crate) const HANDLERS: &[Function] = &[
    START,
    JOINED,
    LEFT,
    RETURNED,
    INPUT,
    TIMER,
    ANSWER,
    EXPORT,
    IMPORT,
    RETRY,
    COLLECT,
    JOB_DONE,
    WORKER_START,
    JOB_RUN,
    CALL_DONE,
    CLOSING,
];

/// In an app that exports [`COLLECT`], the turns of this timer call that handler.
pub(crate) const COLLECTION_TIMER: u64 = u64::MAX - 1;

/// A command's entry point, and the functions that making it resumable adds.
pub(crate) const MAIN: Function = function("_start", &[], &[], None);
pub(crate) const START_UNWIND: Function = function("asyncify_start_unwind", &[I32], &[], None);
pub(crate) const STOP_UNWIND: Function = function("asyncify_stop_unwind", &[], &[], None);
pub(crate) const START_REWIND: Function = function("asyncify_start_rewind", &[I32], &[], None);
pub(crate) const STOP_REWIND: Function = function("asyncify_stop_rewind", &[], &[], None);
pub(crate) const ASYNCIFY: [Function; 4] = [START_UNWIND, STOP_UNWIND, START_REWIND, STOP_REWIND];

pub(crate) const HOST_CALLS: &[Function] = &[
    function("payload", &[I32, I32], &[I32], None),
    function("abort", &[I32, I32], &[], None),
    function("suspend", &[I32, I32], &[], None),
    function("send", &[I32, I32, I32], &[I32], Some(Output)),
    function("broadcast", &[I32, I32], &[I32], Some(Output)),
    function("send_transient", &[I32, I32, I32, I32, I32], &[I32], Some(Output)),
    function("broadcast_transient", &[I32, I32, I32, I32], &[I32], Some(Output)),
    function("clock", &[], &[I64], Some(Clock)),
    function("wall_clock", &[], &[I64], Some(WallClock)),
    function("random", &[I32, I32], &[], Some(Random)),
    function("probe", &[], &[I64], Some(Probe)),
    function("timer_set", &[I64, I64], &[I32], Some(Timers)),
    function("timer_cancel", &[I64], &[], Some(Timers)),
    function("log", &[I32, I32, I32], &[], Some(Log)),
    function("asset_read", &[I32, I32, I32, I32, I32], &[I32], Some(Assets)),
    function("effect", &[I32, I32, I32, I32], &[I64], Some(Service)),
    function("answer_is_cut", &[], &[I32], None),
    function("call", &[I32, I32, I32, I32, I32, I32, I32, I32, I32, I32, I64], &[I64], Some(Services)),
    function("call_give_up", &[I64], &[I32], None),
    function("answer_headers", &[I32, I32], &[I32], None),
    function("export_data", &[I32, I32], &[I32], None),
    function("hold_inputs", &[I32], &[], None),
    function("inputs_held", &[], &[I32], None),
    function("input_continues", &[I32, I64], &[I32], None),
    function("input_ended", &[I32, I64, I32, I32], &[], None),
    function("turn_continues", &[], &[], None),
    function("memory_limit", &[], &[I64], None),
    function("job_submit", &[I32, I32, I32, I32, I32], &[I64], None),
    function("job_return", &[I32, I32], &[I32], None),
];

/// Why a host call declined. Each depends only on the app's state, so every copy is told the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(i32)]
pub(crate) enum Declined {
    TooLarge = -1,
    TooMany = -2,
    Invalid = -3,
    NotFound = -4,
}

/// The bounds on what an app can ask of its host.
pub mod limits {
    /// Bytes in one output or one effect's body.
    pub const MESSAGE_BYTES: usize = statite_protocol::MAX_PAYLOAD;
    /// Outputs, effects, calls and jobs in one turn.
    pub const TURN_EMISSIONS: usize = 1024;
    /// Their bytes, taken together, without those of calls.
    pub const TURN_EMITTED_BYTES: usize = 1 << 20;
    /// Bytes of clock readings, probes and randomness in one turn, which all go into its log entry.
    pub const TURN_TAPE_BYTES: usize = 64 << 10;
    /// Bytes of log lines in one turn. The rest are dropped.
    pub const TURN_LOG_BYTES: usize = 64 << 10;
    /// Bytes in an effect's path, or in that of an open asset.
    pub const PATH_BYTES: usize = 1024;
    pub const CALL_HEADERS: u32 = 64;
    pub const UNANSWERED_EFFECTS: u64 = 256;
    pub const JOB_ARGUMENT_BYTES: usize = TURN_EMITTED_BYTES;
    /// The arguments of all jobs that await their results.
    pub const UNANSWERED_JOB_BYTES: usize = 16 << 20;
    /// Inputs that the app is still handling after their own turns.
    pub const UNFINISHED_INPUTS: u32 = 16 << 10;
    pub const TIMERS: usize = 1024;
    /// Assets open through WASI.
    pub const OPEN_FILES: usize = 64;
    /// Bytes of input that a command has been given and has not read.
    pub const UNREAD_INPUT_BYTES: usize = MESSAGE_BYTES;
    /// Bytes of locals on a command's call stack when it blocks. With the unread input, they go in an image's header.
    pub const BLOCKED_STACK_BYTES: usize = 60 << 10;
}
