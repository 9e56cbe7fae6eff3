//! Appends a line to `/dev/shm/statite-probes`, if that exists, for each step that was slow.

use std::fmt::Display;
use std::fs::File;
use std::io::Write;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

static FILE: LazyLock<Option<File>> =
    LazyLock::new(|| File::options().append(true).open("/dev/shm/statite-probes").ok());

pub fn since(kind: &str, began: Instant, detail: impl Display) {
    slow(kind, began.elapsed(), detail);
}

pub fn slow(kind: &str, took: Duration, detail: impl Display) {
    if took > Duration::from_millis(1) {
        note(kind, took, detail);
    }
}

pub fn note(kind: &str, took: Duration, detail: impl Display) {
    let Some(mut file) = FILE.as_ref() else { return };
    let now = crate::scheduler::read_clock(libc::CLOCK_MONOTONIC).unwrap_or_default().as_secs_f64() * 1e3;
    let thread = std::thread::current();
    #[allow(unsafe_code)]
    // SAFETY: it takes no argument.
    let tid = unsafe { libc::gettid() };
    let (name, pid, took) = (thread.name().unwrap_or("?"), std::process::id(), took.as_secs_f64() * 1e3);
    _ = file.write_all(format!("{now:.3} {took:.3} {kind} {pid} {tid} {} {detail}\n", name.replace(' ', "_")).as_bytes());
}

/// Whether `/dev/shm/statite-x-NAME` exists.
#[macro_export]
macro_rules! switch {
    ($name:literal) => {{
        static IS_ON: std::sync::LazyLock<bool> =
            std::sync::LazyLock::new(|| std::path::Path::new(concat!("/dev/shm/statite-x-", $name)).exists());
        *IS_ON
    }};
}
