//! Durable writes through io_uring, for a thread that must not wait for them.

#![allow(unsafe_code)]

use std::io;
use std::marker::PhantomData;
use std::ops::Deref;
use std::os::fd::{AsRawFd, BorrowedFd};

use io_uring::{EnterFlags, IoUring, opcode, types};

/// Carries one write at a time. Its completion does not wake the thread, unless that is polling the ring's descriptor.
pub struct Ring<B> {
    /// `None` once the kernel has refused a submission, which may then still be in the queue.
    ring: Option<IoUring>,
    /// The kernel is reading this. It is boxed so that it stays where it is.
    buffer: Option<Box<B>>,
    /// The kernel takes calls only from the thread that made the ring.
    _same_thread: PhantomData<*const ()>,
}

impl<B: Deref<Target = [u8]>> Ring<B> {
    /// Fails before Linux 6.1, and wherever io_uring is forbidden.
    pub fn new() -> io::Result<Self> {
        let ring =
            IoUring::builder().setup_single_issuer().setup_defer_taskrun().setup_taskrun_flag().build(2)?;
        Ok(Self { ring: Some(ring), buffer: None, _same_thread: PhantomData })
    }

    /// Begins to write and sync `buffer`. Gives it back if that could not begin.
    pub fn start(&mut self, file: BorrowedFd<'_>, offset: u64, buffer: B) -> Result<(), B> {
        let (Some(ring), None, Ok(length)) = (&mut self.ring, &self.buffer, u32::try_from(buffer.len()))
        else {
            return Err(buffer);
        };
        let buffer = Box::new(buffer);
        let write = opcode::Write::new(types::Fd(file.as_raw_fd()), buffer.as_ptr(), length);
        let write = write.offset(offset).rw_flags(libc::RWF_DSYNC).build();
        // SAFETY: the buffer is neither moved nor dropped until the write's completion has been read, and the
        // kernel takes its own reference to the file during `submit`.
        let is_queued = unsafe { ring.submission().push(&write) }.is_ok();
        if is_queued && matches!(ring.submit(), Ok(1)) {
            self.buffer = Some(buffer);
            Ok(())
        } else {
            self.ring = None;
            Err(*buffer)
        }
    }

    /// The buffer and whether all of it is durable, once the write has ended. Until then this makes no system call.
    pub fn finish(&mut self) -> Option<(B, io::Result<()>)> {
        let result = self.reap(false)?;
        let buffer = *self.buffer.take()?;
        let outcome = match usize::try_from(result) {
            Ok(written) if written == buffer.len() => Ok(()),
            Ok(_) => Err(io::ErrorKind::WriteZero.into()),
            Err(_) => Err(io::Error::from_raw_os_error(-result)),
        };
        Some((buffer, outcome))
    }
}

impl<B> Ring<B> {
    /// Readable when [`finish`](Self::finish) has something to do.
    pub fn descriptor(&self) -> Option<BorrowedFd<'_>> {
        // SAFETY: the ring keeps its descriptor open, and is borrowed for as long as the result.
        self.ring.as_ref().map(|ring| unsafe { BorrowedFd::borrow_raw(ring.as_raw_fd()) })
    }

    /// Waits for a write to end, however it does, and returns its buffer.
    pub fn wait(&mut self) -> Option<B> {
        while self.buffer.is_some() && self.reap(true).is_none() {}
        self.buffer.take().map(|buffer| *buffer)
    }

    fn reap(&mut self, wait: bool) -> Option<i32> {
        let ring = self.ring.as_mut().filter(|_| self.buffer.is_some())?;
        if wait || ring.submission().taskrun() {
            // SAFETY: this submits nothing, and passes no argument. If it is interrupted, the caller comes again.
            let _ =
                unsafe { ring.submitter().enter::<()>(0, wait.into(), EnterFlags::GETEVENTS.bits(), None) };
        }
        ring.completion().next().map(|completion| completion.result())
    }
}

impl<B> Drop for Ring<B> {
    fn drop(&mut self) {
        self.wait();
    }
}
