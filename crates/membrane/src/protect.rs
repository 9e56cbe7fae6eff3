//! The other way to learn which pages were written: asynchronous userfaultfd write-protection, read back
//! with `PAGEMAP_SCAN`. It needs Linux 6.7. `STATITE_CUT=kernel` selects it, for comparison.

#![allow(unsafe_code)]

use std::{
    fs::File,
    io,
    os::fd::{AsRawFd, FromRawFd, OwnedFd},
};

use crate::{PAGE, region::ADDRESS_SPACE};

const USER_MODE_ONLY: i32 = 1;
const WP_UNPOPULATED_AND_ASYNC: u64 = 1 << 13 | 1 << 15;
const UFFDIO_API: u64 = 0xc018_aa3f;
const UFFDIO_REGISTER: u64 = 0xc020_aa00;
const UFFDIO_WRITEPROTECT: u64 = 0xc018_aa06;
const PAGEMAP_SCAN: u64 = 0xc060_6610;
const PAGE_IS_WRITTEN: u64 = 2;

pub(crate) fn selected() -> bool {
    static SELECTED: std::sync::OnceLock<bool> = std::sync::OnceLock::new();
    *SELECTED.get_or_init(|| std::env::var("STATITE_CUT").is_ok_and(|way| way == "kernel"))
}

pub(crate) struct Protection {
    _faults: OwnedFd,
    pagemap: File,
    base: u64,
    runs: Vec<[u64; 3]>,
}

fn ioctl(fd: &impl AsRawFd, request: u64, argument: &mut [u64]) -> io::Result<usize> {
    // SAFETY: each caller passes the words of the structure that its request is defined with.
    let result = unsafe { libc::ioctl(fd.as_raw_fd(), request as _, argument.as_mut_ptr()) };
    usize::try_from(result).map_err(|_| io::Error::last_os_error())
}

impl Protection {
    pub fn arm(base: u64, len: usize) -> io::Result<Self> {
        // SAFETY: the call takes no pointers.
        let fd = unsafe { libc::syscall(libc::SYS_userfaultfd, libc::O_CLOEXEC | USER_MODE_ONLY) };
        if fd < 0 {
            return Err(io::Error::last_os_error());
        }
        // SAFETY: the descriptor is new, and nobody else has it.
        let faults = unsafe { OwnedFd::from_raw_fd(fd as i32) };
        ioctl(&faults, UFFDIO_API, &mut [0xaa, WP_UNPOPULATED_AND_ASYNC, 0])?;
        ioctl(&faults, UFFDIO_REGISTER, &mut [base, ADDRESS_SPACE as u64, 2, 0])?;
        ioctl(&faults, UFFDIO_WRITEPROTECT, &mut [base, len as u64, 1])?;
        let runs = vec![[1; 3]; ADDRESS_SPACE / PAGE / 2 + 1];
        Ok(Self { _faults: faults, pagemap: File::open("/proc/self/pagemap")?, base, runs })
    }

    /// The pages written since they were last armed.
    pub fn written(&mut self, len: usize, rearm: bool) -> io::Result<Vec<u32>> {
        let (runs, capacity) = (self.runs.as_mut_ptr() as u64, self.runs.len() as u64);
        let (end, written) = (self.base + len as u64, PAGE_IS_WRITTEN);
        let mut scan = [96, rearm.into(), self.base, end, 0, runs, capacity, 0, 0, written, 0, written];
        let count = ioctl(&self.pagemap, PAGEMAP_SCAN, &mut scan)?;
        let page = |address: u64| ((address - self.base) / PAGE as u64) as u32;
        Ok(self.runs[..count].iter().flat_map(|&[start, end, _]| page(start)..page(end)).collect())
    }
}
