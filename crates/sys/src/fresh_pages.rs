//! Filling fresh memory without holding up other threads.
//!
//! The kernel clears a huge page in one step, which nothing can interrupt. That takes 0.1 ms on a real machine. Where a
//! hypervisor must first supply the memory it takes 2 to 10, and a thread that wakes on that core waits for as long. Small
//! pages cost no more there, and can be interrupted. See journal/bases-and-the-tail.md.

#![allow(unsafe_code)]

use std::time::Duration;

use crate::thread_time;

/// A thread that serves clients should not wait for longer.
const SLOW_FAULT: Duration = Duration::from_millis(1);

/// Call it before overwriting the page at `memory[at]`, whose first byte it may change. If the system is slow to supply
/// that page, all that `memory` still lacks comes in small pages.
pub fn touch_page(memory: &mut [u8], at: usize) {
    if crate::switch!("huge") {
        return;
    }
    let began = thread_time();
    // SAFETY: the pointer comes from a reference.
    unsafe { std::ptr::write_volatile(&mut memory[at], 0) };
    if thread_time() - began > SLOW_FAULT {
        // SAFETY: the advice changes no contents. It is only a hint, so failure is fine.
        unsafe { libc::madvise(memory.as_mut_ptr().cast(), memory.len(), libc::MADV_NOHUGEPAGE) };
    }
}
