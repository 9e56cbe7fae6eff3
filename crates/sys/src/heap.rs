//! Returns the allocator's free memory to the system.

#![allow(unsafe_code)]

use std::time::Duration;

use libmimalloc_sys::{mi_collect, mi_option_get, mi_option_set, mi_option_t, mi_thread_init};

use crate::{Slices, prefer, spawn_after};

/// The bindings have no name for this option, so it is changed only if it has its usual value.
const PURGE_DELAY: (mi_option_t, libc::c_long) = (15, 1000);
const NEVER_MS: libc::c_long = 24 * 60 * 60 * 1000;
const SWEEP_EVERY: Duration = Duration::from_secs(3);

/// Has free memory returned to the system now and then. Otherwise the allocator does that on whichever
/// thread next allocates, which can take 20 ms. Call this before starting any other thread.
pub fn sweep_heap_in_background() {
    let (option, usual) = PURGE_DELAY;
    // SAFETY: options may be read and set at any time, so long as only one thread does it.
    unsafe {
        if mi_option_get(option) == usual {
            mi_option_set(option, NEVER_MS);
        }
    }
    spawn_after(SWEEP_EVERY, "sweeper", sweep);
}

fn sweep() {
    prefer(Slices::Long);
    // SAFETY: it touches only memory that is free. It would do nothing on a thread that the allocator does not know.
    unsafe {
        mi_thread_init();
        mi_collect(true);
    }
    spawn_after(SWEEP_EVERY, "sweeper", sweep);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_allocator_has_not_renumbered_its_options() {
        // SAFETY: no other test touches the options.
        assert_eq!(unsafe { mi_option_get(PURGE_DELAY.0) }, PURGE_DELAY.1);
    }
}
