//! The child's side: it reads a job, writes an answer, and ends itself if it reaches a limit or loses its parent.

use std::{
    env,
    error::Error,
    fs,
    io::{self, Read, Write},
    os::unix::process::parent_id,
    panic, process, thread,
    time::Duration,
};

use bytes::Bytes;

use super::{Answer, Budget, IS_CHILD, Job, OVER_MEMORY, OVER_TIME};
use crate::{
    Bundle, Engine,
    load::{Outline, Variant, inspect::inspect, rewrite::rewrite},
};

const CHECK_EVERY: Duration = Duration::from_millis(5);
/// A host keeps the code in memory.
const MOST_CODE_BYTES: usize = 256 << 20;

/// It runs before `main`, so that every program that links this crate can be its own compiler, a test included.
#[used]
#[unsafe(link_section = ".init_array")]
static BEFORE_MAIN: extern "C" fn() = serve_if_child;

extern "C" fn serve_if_child() {
    let Some(parent) = env::var(IS_CHILD).ok().and_then(|id| id.parse().ok()) else { return };
    panic::set_hook(Box::new(|panic| {
        eprintln!("{}", panic.payload_as_str().unwrap_or("a panic"));
        process::abort()
    }));
    let outcome = serve(parent).inspect_err(|error| eprintln!("{error}"));
    exit(outcome.is_err().into())
}

fn serve(parent: u32) -> Result<(), Box<dyn Error>> {
    // If the machine runs out of memory first, the kernel should end this process and not a host.
    let _ = fs::write("/proc/self/oom_score_adj", "1000");
    // SAFETY: the call only reads the limit that it is given.
    unsafe { libc::setrlimit(libc::RLIMIT_CORE, &libc::rlimit { rlim_cur: 0, rlim_max: 0 }) };
    statite_sys::prefer(statite_sys::Slices::Long);

    let mut input = Vec::new();
    io::stdin().read_to_end(&mut input)?;
    let input = Bytes::from(input);
    let Job { bundle, engine, budget } = postcard::from_bytes(&input)?;
    let bundle = Bundle::decode(input.slice_ref(bundle))?;
    resident_mib()?;
    thread::Builder::new().spawn(move || watch(budget, parent))?;

    let outline = inspect(&bundle);
    let Some(engine) = engine else { return Ok(()) };
    let code = compile(&bundle, &outline?, engine)?;
    let answer: Answer = match &code {
        [Ok(plain), Ok(marking)] if plain.len() + marking.len() <= MOST_CODE_BYTES => Ok([plain, marking]),
        [Err(cause), _] | [_, Err(cause)] => Err(cause),
        _ => Err("its code is too large for a host to keep"),
    };
    Ok(postcard::to_io(&answer, io::stdout().lock())?.flush()?)
}

fn compile(bundle: &Bundle, outline: &Outline, engine: Engine) -> io::Result<[Result<Vec<u8>, String>; 2]> {
    let compile = |variant| {
        let module =
            rewrite(bundle.module(), outline, variant, engine).map_err(|reason| reason.to_string())?;
        let code = engine.wasmtime().and_then(|wasmtime| wasmtime.precompile_module(&module));
        code.map_err(|error| format!("{error:#}"))
    };
    thread::scope(|scope| {
        let marking = thread::Builder::new().spawn_scoped(scope, || compile(Variant::Marking))?;
        Ok([compile(Variant::Plain), marking.join().expect("a panic ends the process")])
    })
}

/// The kernel's own limits would count address space that is only reserved, and qemu ignores them.
fn watch(budget: Budget, parent: u32) {
    while parent_id() == parent {
        if resident_mib().is_ok_and(|mib| mib > budget.memory_mib) {
            exit(OVER_MEMORY);
        }
        if processor_time() > budget.time {
            exit(OVER_TIME);
        }
        thread::sleep(CHECK_EVERY);
    }
    exit(1)
}

fn resident_mib() -> io::Result<u64> {
    let status = fs::read_to_string("/proc/self/status")?;
    let kib =
        status.lines().find_map(|line| line.strip_prefix("VmRSS:")?.strip_suffix("kB")?.trim().parse().ok());
    kib.map(|kib: u64| kib >> 10).ok_or_else(|| io::Error::other("/proc/self/status has no VmRSS"))
}

fn processor_time() -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the call only writes to `time`.
    unsafe { libc::clock_gettime(libc::CLOCK_PROCESS_CPUTIME_ID, &mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

fn exit(status: i32) -> ! {
    // SAFETY: it runs no handlers, so it is safe whatever the other threads are doing.
    unsafe { libc::_exit(status) }
}
