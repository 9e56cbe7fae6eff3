//! Sleeping until there is something to do.

use std::os::fd::{AsFd, BorrowedFd};
use std::time::{Duration, Instant};

use nix::poll::{PollFd, PollFlags, ppoll};
use nix::sys::time::TimeSpec;

use super::{Acceptor, Endpoint};

/// Bytes a second: two full links, with the kernel's overhead.
const FASTEST_FILLING: f64 = 1.2e9;

impl Endpoint {
    /// Sleeps until a packet arrives, a [`Waker`](crate::Waker) wakes it, a flush is due or `until` comes.
    /// It may return early. Follow it with `receive` and `flush`.
    pub fn wait(&mut self, until: Option<Instant>) {
        wait_any(&mut [self], until);
    }

    /// As `wait`, but packets gather without waking it: for `longest`, or less if the socket could not hold them.
    pub fn wait_gathering(&mut self, longest: Duration, until: Option<Instant>) {
        let longest =
            longest.min(Duration::from_secs_f64(self.socket.receive_buffer_bytes as f64 / FASTEST_FILLING));
        let deadlines = self.next_deadline().into_iter().chain(until);
        let timeout =
            deadlines.map(|at| at.saturating_duration_since(Instant::now())).fold(longest, Duration::min);
        let fds = &mut [PollFd::new(self.waker.event_fd(), PollFlags::POLLIN)];
        let is_signalled =
            self.waker.begin_wait() && ppoll(fds, Some(TimeSpec::from_duration(timeout)), None) != Ok(0);
        self.known_empty = false;
        self.waker.end_wait(is_signalled);
    }

    /// As `wait`, but also ends when `readable` can be read or `writable` written.
    pub fn wait_beside(
        &mut self,
        readable: Option<BorrowedFd<'_>>,
        writable: Option<BorrowedFd<'_>>,
        until: Option<Instant>,
    ) {
        let others = [
            readable.map(|fd| PollFd::new(fd, PollFlags::POLLIN)),
            writable.map(|fd| PollFd::new(fd, PollFlags::POLLOUT)),
        ];
        sleep(&mut [self], others, until);
    }

    /// False if the last wait found nothing to receive.
    pub fn may_have_arrivals(&self) -> bool {
        !self.known_empty
    }

    /// When `receive` and `flush` must next be called even if no packet comes.
    pub fn next_deadline(&self) -> Option<Instant> {
        let undelivered = (!self.events.is_empty()).then(Instant::now);
        let acceptor = self.acceptor.as_ref().and_then(Acceptor::deadline);
        [self.links.next_deadline(), self.pending_dials.due, self.review_at, acceptor, undelivered]
            .into_iter()
            .flatten()
            .min()
    }
}

/// [`Endpoint::wait`] for a thread that drives several endpoints.
pub fn wait_any(endpoints: &mut [&mut Endpoint], until: Option<Instant>) {
    sleep(endpoints, [None, None], until);
}

/// As [`wait_any`], but also ends when `readable` can be read.
pub fn wait_any_beside(endpoints: &mut [&mut Endpoint], readable: BorrowedFd<'_>, until: Option<Instant>) {
    sleep(endpoints, [Some(PollFd::new(readable, PollFlags::POLLIN)), None], until);
}

fn sleep(endpoints: &mut [&mut Endpoint], others: [Option<PollFd<'_>>; 2], until: Option<Instant>) {
    let until = endpoints.iter().filter_map(|endpoint| endpoint.next_deadline()).chain(until).min();
    let timeout = until.map(|until| until.saturating_duration_since(Instant::now()));
    // With one socket, `receive` finds out as cheaply as a poll would whether anything is there.
    let must_poll = endpoints.len() > 1 || timeout.is_none_or(|timeout| !timeout.is_zero());
    if !(must_poll && endpoints.iter().all(|endpoint| endpoint.waker.begin_wait())) {
        for endpoint in endpoints {
            endpoint.known_empty = false;
            endpoint.waker.end_wait(false);
        }
        return;
    }
    let mut fds: Vec<_> = (endpoints.iter())
        .flat_map(|endpoint| [endpoint.socket.as_fd(), endpoint.waker.event_fd()])
        .map(|fd| PollFd::new(fd, PollFlags::POLLIN))
        .chain(others.into_iter().flatten())
        .collect();
    // The one error to expect is a signal, and returning early is allowed.
    let polled = ppoll(&mut fds, timeout.map(TimeSpec::from_duration), None).is_ok();
    let ready: Vec<_> = fds.iter().map(|fd| !polled || fd.any() != Some(false)).collect();
    for (endpoint, ready) in endpoints.iter_mut().zip(ready.chunks(2)) {
        endpoint.known_empty = !ready[0];
        endpoint.waker.end_wait(ready[1]);
    }
}
