//! Inspects and compiles modules in a child process, with limits on its memory and its processor time.
//!
//! A valid module can make the validator or a code generator panic, or use any amount of either. In the host's own
//! process that would end every session there.

#![allow(unsafe_code)]

mod child;
mod code;
mod slots;

use std::{
    env,
    ffi::OsStr,
    fs,
    io::{self, Write},
    os::unix::{
        ffi::OsStrExt,
        process::{CommandExt, ExitStatusExt},
    },
    process::{Command, Output, Stdio},
    thread,
    time::Duration,
};

use serde::{Deserialize, Serialize};

pub(super) use self::code::Code;
pub use self::slots::fit_compilers_to;
use super::rejection::Reason;
use crate::{Assets, Bundle, Engine};

/// In its environment, this makes a program a compiler before its `main` has begun.
const IS_CHILD: &str = "STATITE_IS_COMPILER";
/// The running program, even if its file has been replaced. Under qemu, this is the emulator, and `/proc/self` is faked.
const PROGRAM: &str = "/proc/thread-self/exe";
const COMMAND_LINE: &str = "/proc/thread-self/cmdline";

/// The child's exit statuses when it has reached a limit.
const OVER_MEMORY: i32 = 71;
const OVER_TIME: i32 = 72;

/// A large module is compiled on half of the machine's cores, within these bounds.
const FEWEST_THREADS: usize = 2;
const MOST_THREADS: usize = 16;

pub(crate) fn is_compiler() -> bool {
    env::var_os(IS_CHILD).is_some()
}

/// What a compiler may use. Time is processor time, so a busy or frozen machine does not count against a module.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Budget {
    pub memory_mib: u64,
    pub time: Duration,
}

impl Budget {
    /// Its parent repeats an inspection that has kept to this.
    pub(super) const INSPECTION: Self = Self { memory_mib: 384, time: Duration::from_secs(20) };

    /// What a module must keep to on every engine, to be given to hosts.
    pub fn to_admit(bundle: &Bundle) -> Self {
        let seconds = 30 + 60 * bundle.module().len() as u64 / (1 << 20);
        Self { memory_mib: 1024, time: Duration::from_secs(seconds.min(600)) }
    }

    /// A host may be much slower than the machine that admitted the module.
    pub fn to_run(bundle: &Bundle) -> Self {
        let Self { memory_mib, time } = Self::to_admit(bundle);
        Self { memory_mib: memory_mib * 5 / 4, time: time * 10 }
    }
}

#[derive(Serialize, Deserialize)]
struct Job<'a> {
    bundle: &'a [u8],
    /// Without one, the module is only inspected.
    engine: Option<Engine>,
    budget: Budget,
}

/// The code of each [`Variant`](super::Variant), or why there is none.
type Answer<'a> = Result<[&'a [u8]; 2], &'a str>;

/// Succeeds if the module is safe to inspect, whatever that will find.
pub(super) fn try_inspecting(bundle: &Bundle) -> Result<(), Reason> {
    run(bundle, None, Budget::INSPECTION).map(drop)
}

/// The module's two variants. It must have passed inspection.
pub(super) fn compile(bundle: &Bundle, engine: Engine, budget: Budget) -> Result<Code, Reason> {
    let _slot = slots::COMPILERS.take();
    let code = Code(run(bundle, Some(engine), budget)?);
    code.variants(engine)?;
    Ok(code)
}

fn run(bundle: &Bundle, engine: Option<Engine>, budget: Budget) -> Result<Vec<u8>, Reason> {
    let bare = Bundle::new(bundle.manifest(), bundle.module(), &Assets::new());
    let job = Job { bundle: bare.as_ref().unwrap_or(bundle).bytes(), engine, budget };
    let job = postcard::to_stdvec(&job).expect("a Vec accepts any bytes");
    let run_on = |threads| {
        start_and_wait(&job, threads)
            .map_err(|error| Reason::Interrupted(format!("cannot run a process for it: {error}")))
    };
    let cores =
        thread::available_parallelism().ok().filter(|_| engine.is_some() && bundle.is_slow_to_compile());
    let threads = cores.map_or(0, |cores| cores.get() / 2).clamp(FEWEST_THREADS, MOST_THREADS);
    let mut output = run_on(threads)?;
    // Each thread takes memory, and the verdict must not depend on the number of cores.
    if threads > FEWEST_THREADS && output.status.code() == Some(OVER_MEMORY) {
        output = run_on(FEWEST_THREADS)?;
    }
    if output.status.success() {
        return Ok(output.stdout);
    }
    let cause = blame(&output, budget).map_err(Reason::Interrupted)?;
    Err(match engine {
        Some(engine) => Reason::Engine { engine, cause },
        None => Reason::Uninspectable(cause),
    })
}

fn start_and_wait(job: &[u8], threads: usize) -> io::Result<Output> {
    // What precedes this program's own arguments is its name, or an emulator's command.
    let line = fs::read(COMMAND_LINE)?;
    let words: Vec<_> = line.split(|&byte| byte == 0).map(OsStr::from_bytes).collect();
    let leading = words.len().saturating_sub(env::args_os().len());
    let mut child = Command::new(PROGRAM)
        .arg0(words[0])
        .args(words.iter().take(leading).skip(1))
        .env(IS_CHILD, std::process::id().to_string())
        .env("RAYON_NUM_THREADS", threads.to_string())
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()?;
    // It reads all of this before it writes. If it ends first, its status says why.
    let _ = child.stdin.take().expect("it is piped").write_all(job);
    child.wait_with_output()
}

/// Why the child failed: `Ok` if that is the module's doing, and `Err` if it may be the machine's.
fn blame(output: &Output, Budget { memory_mib, time }: Budget) -> Result<String, String> {
    let said = String::from_utf8_lossy(&output.stderr).replace(char::is_control, " ");
    let said = format!("{:.300} ({})", said.trim(), output.status);
    match (output.status.code(), output.status.signal()) {
        (Some(OVER_MEMORY), _) => {
            Ok(format!("that takes over {memory_mib} MiB; split its largest functions"))
        }
        (Some(OVER_TIME), _) => {
            Ok(format!("that takes over {time:?} of processor time; split its largest functions"))
        }
        _ if said.starts_with("memory allocation of") => Err(said),
        (_, Some(libc::SIGABRT | libc::SIGSEGV | libc::SIGILL | libc::SIGTRAP)) => {
            Ok(format!("that crashes: {said}"))
        }
        _ => Err(said),
    }
}
