//! WASI preview 1 as a thin shim over the membrane, so that existing libraries run unchanged.
//!
//! Clocks and randomness are the recorded ones, and the only files are the assets.
//! A call that the manifest does not grant fails with `ENOTCAPABLE`; any other fails with `ENOSYS`.

mod files;
mod poll;
mod streams;
mod strings;

use wasmparser::ValType::{I32, I64};
use wasmtime::{Linker, Module, Result, Val};

use crate::{
    Capability,
    abi::{Function, WASI_MODULE, function},
    access::{Caller, reading, write, writing},
    membrane::Membrane,
};

pub(crate) const FUNCTIONS: &[Function] = &[
    function("args_get", &[I32, I32], &[I32], None),
    function("args_sizes_get", &[I32, I32], &[I32], None),
    function("environ_get", &[I32, I32], &[I32], None),
    function("environ_sizes_get", &[I32, I32], &[I32], None),
    function("clock_res_get", &[I32, I32], &[I32], None),
    function("clock_time_get", &[I32, I64, I32], &[I32], None),
    function("random_get", &[I32, I32], &[I32], None),
    function("sched_yield", &[], &[I32], None),
    function("proc_exit", &[I32], &[], None),
    function("poll_oneoff", &[I32, I32, I32, I32], &[I32], None),
    function("fd_write", &[I32, I32, I32, I32], &[I32], None),
    function("fd_read", &[I32, I32, I32, I32], &[I32], None),
    function("fd_pread", &[I32, I32, I32, I64, I32], &[I32], None),
    function("fd_seek", &[I32, I64, I32, I32], &[I32], None),
    function("fd_tell", &[I32, I32], &[I32], None),
    function("fd_close", &[I32], &[I32], None),
    function("fd_fdstat_get", &[I32, I32], &[I32], None),
    function("fd_filestat_get", &[I32, I32], &[I32], None),
    function("fd_prestat_get", &[I32, I32], &[I32], None),
    function("fd_prestat_dir_name", &[I32, I32, I32], &[I32], None),
    function("path_filestat_get", &[I32, I32, I32, I32, I32], &[I32], None),
    function("path_open", &[I32, I32, I32, I32, I32, I64, I64, I32, I32], &[I32], None),
];

mod errno {
    pub const SUCCESS: i32 = 0;
    pub const BADF: i32 = 8;
    pub const INVAL: i32 = 28;
    pub const ISDIR: i32 = 31;
    pub const MFILE: i32 = 33;
    pub const NAMETOOLONG: i32 = 37;
    pub const NOENT: i32 = 44;
    pub const NOSYS: i32 = 52;
    pub const NOTDIR: i32 = 54;
    pub const ROFS: i32 = 69;
    pub const NOTCAPABLE: i32 = 76;
}

const STDIN: u32 = 0;
const STDOUT: u32 = 1;
const STDERR: u32 = 2;
const CLOCK_REALTIME: u32 = 0;
const CLOCK_MONOTONIC: u32 = 1;
/// A transfer may be short, so any further buffers are left for the next call. This bounds the work
/// of one call, during which the turn's time limit is not looked at.
const MAX_BUFFERS: u32 = 1024;

pub(super) fn define(linker: &mut Linker<Membrane>, module: &Module) -> Result<()> {
    linker
        .func_wrap(WASI_MODULE, "clock_res_get", clock_res_get)?
        .func_wrap(WASI_MODULE, "clock_time_get", clock_time_get)?
        .func_wrap(WASI_MODULE, "random_get", random_get)?
        .func_wrap(WASI_MODULE, "sched_yield", || errno::SUCCESS)?
        .func_wrap(WASI_MODULE, "proc_exit", proc_exit)?
        .func_wrap(WASI_MODULE, "poll_oneoff", poll::poll_oneoff)?
        .func_wrap(WASI_MODULE, "fd_write", streams::fd_write)?;
    strings::define(linker)?;
    files::define(linker)?;

    linker.allow_shadowing(true);
    for import in module.imports().filter(|import| import.module() == WASI_MODULE) {
        if let Some(ty) = import.ty().func()
            && FUNCTIONS.iter().all(|function| function.name != import.name())
        {
            linker.func_new(WASI_MODULE, import.name(), ty.clone(), |_, _, results| {
                results.fill(Val::I32(errno::NOSYS));
                Ok(())
            })?;
        }
    }
    Ok(())
}

fn succeed(caller: &mut Caller, at: u32, result: &[u8]) -> Result<i32> {
    write(caller, at, result)?;
    Ok(errno::SUCCESS)
}

/// The address and length of each buffer in an array of `iovec`.
fn buffers(caller: &mut Caller, at: u32, count: u32) -> Result<Vec<(u32, u32)>> {
    let (guest, _) = reading(caller);
    let (words, _) = guest.read(at, count.min(MAX_BUFFERS) * 8)?.as_chunks();
    Ok(words.chunks_exact(2).map(|pair| (u32::from_le_bytes(pair[0]), u32::from_le_bytes(pair[1]))).collect())
}

fn proc_exit(caller: Caller, status: u32) -> Result<()> {
    Err(caller.data().turn.written.exit(status).into())
}

fn clock_res_get(mut caller: Caller, clock: u32, result: u32) -> Result<i32> {
    match clock {
        CLOCK_REALTIME | CLOCK_MONOTONIC => succeed(&mut caller, result, &1u64.to_le_bytes()),
        _ => Ok(errno::INVAL),
    }
}

fn clock_time_get(mut caller: Caller, clock: u32, _precision: u64, result: u32) -> Result<i32> {
    let membrane = caller.data_mut();
    let time = match clock {
        CLOCK_REALTIME if membrane.grants(Capability::WallClock) => membrane.wall_clock()?,
        CLOCK_MONOTONIC if membrane.grants(Capability::Clock) => membrane.clock()?,
        CLOCK_REALTIME | CLOCK_MONOTONIC => return Ok(errno::NOTCAPABLE),
        _ => return Ok(errno::INVAL),
    };
    succeed(&mut caller, result, &time.to_le_bytes())
}

fn random_get(mut caller: Caller, at: u32, len: u32) -> Result<i32> {
    if !caller.data().grants(Capability::Random) {
        return Ok(errno::NOTCAPABLE);
    }
    let (target, membrane) = writing(&mut caller, at, len)?;
    membrane.random(target)?;
    Ok(errno::SUCCESS)
}
