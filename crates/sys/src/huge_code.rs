//! Maps the program's code in huge pages.
//!
//! A virtual core that has slept has lost its address translations, and each costs about 45 ns to make again. One round of a
//! live thread runs code from hundreds of small pages. See journal/a-cheaper-live-thread.md.

#![allow(unsafe_code)]

use std::ops::Range;

use crate::{Slices, prefer, spawn};

/// The binary must be linked for pages of this size.
const HUGE_PAGE: usize = 2 << 20;
/// The `libc` crate does not have it for every C library.
const MADV_COLLAPSE: libc::c_int = 25;

/// The pages stay the file's, so processes share them. Where the kernel or the file system cannot do this, nothing changes.
pub fn map_code_in_huge_pages() {
    // The first process to run a file may wait for tens of milliseconds, while its pages are copied together.
    spawn("huge-code", || {
        prefer(Slices::Long);
        let maps = std::fs::read_to_string("/proc/self/maps").unwrap_or_default();
        if let Some(code) = huge_pages_around(&maps, (map_code_in_huge_pages as *const ()).addr()) {
            // SAFETY: the advice changes no contents. It is only a hint, so failure is fine.
            unsafe { libc::madvise(code.start as *mut _, code.len(), MADV_COLLAPSE) };
        }
    });
}

/// The whole huge pages of the mapping that holds `address`.
fn huge_pages_around(maps: &str, address: usize) -> Option<Range<usize>> {
    let range = |line: &str| {
        let (start, end) = line.split(' ').next()?.split_once('-')?;
        Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
    };
    let Range { start, end } = maps.lines().filter_map(range).find(|it| it.contains(&address))?;
    Some(start.next_multiple_of(HUGE_PAGE)..end - end % HUGE_PAGE).filter(|it| !it.is_empty())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_whole_huge_pages_of_the_codes_own_mapping_are_asked_for() {
        let maps = "100000-255000 r--p 00000000 fe:00 7 /bin/a\n255000-abc000 r-xp 00155000 fe:00 7 /bin/a\n";
        assert_eq!(huge_pages_around(maps, 0x25_6000), Some(0x40_0000..0xa0_0000));
        assert_eq!([0x10_0000, 0xab_c000].map(|it| huge_pages_around(maps, it)), [None, None]);
    }
}
