//! A hint to the scheduler. It lives here because it needs `unsafe`.

#![allow(unsafe_code)]

/// Asks that this thread, and every thread and process that it starts, be run in short slices.
///
/// Such a thread gets no more of the processor than any other, but on waking it does not wait
/// milliseconds for a busy one to finish its turn. Linux honours this from 6.12 on and asks for no
/// privilege; where it does not, nothing changes.
pub fn prefer_short_slices() {
    const SLICE_NS: u64 = 100_000;
    const SIZE: usize = size_of::<libc::sched_attr>();
    // SAFETY: all zeroes is a valid `sched_attr`, and the kernel reads or writes at most `SIZE`
    // bytes of it during each call.
    unsafe {
        let mut attributes: libc::sched_attr = std::mem::zeroed();
        if libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, SIZE, 0) == 0
            && attributes.sched_policy == libc::SCHED_OTHER as u32
        {
            attributes.sched_runtime = SLICE_NS;
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0);
        }
    }
}
