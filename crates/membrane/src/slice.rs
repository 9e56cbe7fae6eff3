//! A hint to the scheduler. It lives here because it needs `unsafe`.

#![allow(unsafe_code)]

/// For how long a thread runs at a time. It changes nothing about the thread's share of the processor.
#[derive(Clone, Copy, Debug)]
pub enum Slices {
    /// On waking, the thread does not wait milliseconds for one with long slices to finish its turn.
    Short,
    Long,
}

/// Applies to this thread, and to every thread and process that it starts.
///
/// Linux honours it from 6.12 on and asks for no privilege. Where it does not, nothing changes.
pub fn prefer(slices: Slices) {
    const SIZE: usize = size_of::<libc::sched_attr>();
    // SAFETY: all zeroes is a valid `sched_attr`, and the kernel reads or writes at most `SIZE`
    // bytes of it during each call.
    unsafe {
        let mut attributes: libc::sched_attr = std::mem::zeroed();
        if libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, SIZE, 0) == 0
            && attributes.sched_policy == libc::SCHED_OTHER as u32
        {
            attributes.sched_runtime = match slices {
                Slices::Short => 100_000,
                Slices::Long => 3_000_000,
            };
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0);
        }
    }
}
