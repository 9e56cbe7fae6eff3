//! Temporary probes and switches.
#![allow(unsafe_code, missing_docs)]
use std::os::fd::AsRawFd;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

const RECORDS: usize = 1 << 25;
static NEXT: AtomicUsize = AtomicUsize::new(0);
static MAP: LazyLock<usize> = LazyLock::new(|| {
    let Ok(dir) = std::env::var("PROBE_DIR") else { return 0 };
    let file = std::fs::File::create_new(format!("{dir}/{}", std::process::id())).unwrap();
    file.set_len(RECORDS as u64 * 24).unwrap();
    unsafe { libc::mmap(std::ptr::null_mut(), RECORDS * 24, 3, libc::MAP_SHARED, file.as_raw_fd(), 0) as usize }
});
static VARIANTS: LazyLock<Vec<u64>> = LazyLock::new(|| {
    std::env::var("VARIANTS").unwrap_or("0".into()).split(',').map(|it| it.parse().unwrap()).collect()
});
pub fn nanos() -> u64 {
    std::time::UNIX_EPOCH.elapsed().unwrap().as_nanos() as u64
}
pub fn on(bit: u64) -> bool {
    VARIANTS[(nanos() / 1_000_000_000) as usize % VARIANTS.len()] & bit != 0
}
pub fn at(kind: u8, session: [u8; 16], key: u64) {
    with(kind, session, key, 0)
}
pub fn with(kind: u8, session: [u8; 16], key: u64, extra: u64) {
    let now = nanos();
    if *MAP == 0 || !(600..750).contains(&(now / 1_000_000 % 1000)) {
        return;
    }
    let place = NEXT.fetch_add(1, Relaxed);
    if place < RECORDS {
        let session = u64::from(u32::from_le_bytes(session[12..].try_into().unwrap()));
        let record = [now, session << 32 | extra.min(0xff_ffff) << 8 | u64::from(kind), key];
        unsafe { (*MAP as *mut [u64; 3]).add(place).write(record) }
    }
}
pub fn slack(nanos: u64) {
    unsafe { libc::prctl(libc::PR_SET_TIMERSLACK, nanos) };
}
