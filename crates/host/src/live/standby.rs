//! Lets the live thread run turns and syncs without the risk that a long one stops the host.
//!
//! The thread leaves all its state in a slot and sets an alarm. If the alarm rings, a second thread takes the state and
//! is the live thread from then on. The first finishes its work, and stands by in turn. Otherwise the second thread never wakes.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create, timerfd_settime,
};

/// The second thread ends once it has not been needed for this long.
const RETIRE_AFTER: Timespec = Timespec { tv_sec: 5, tv_nsec: 0 };
/// A thread that has been replaced is waited for this long, before a new one is started to stand by.
const BACK_WITHIN: Duration = Duration::from_millis(20);

pub(super) struct Standby<T> {
    alarm: OwnedFd,
    state: Mutex<State<T>>,
    /// What the second thread does with the state that it has taken.
    resume: fn(T),
}

struct State<T> {
    slot: Option<T>,
    takeovers: u64,
    thread: Thread,
    was_needed: bool,
}

#[derive(PartialEq)]
enum Thread {
    /// A new one may be started from this time on.
    Absent(Instant),
    Starting,
    Ready,
}

impl<T: Send + 'static> Standby<T> {
    pub fn new(resume: fn(T)) -> io::Result<Arc<Self>> {
        let alarm =
            timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC | TimerfdFlags::NONBLOCK)?;
        let state =
            State { slot: None, takeovers: 0, thread: Thread::Absent(Instant::now()), was_needed: false };
        Ok(Arc::new(Self { alarm, state: state.into(), resume }))
    }

    /// Whether a second thread is waiting. If there is none, one is started.
    pub fn is_ready(self: &Arc<Self>) -> bool {
        let mut state = self.state.lock();
        state.was_needed = true;
        if matches!(state.thread, Thread::Absent(until) if until <= Instant::now()) {
            state.thread = Thread::Starting;
            let standby = self.clone();
            statite_sys::spawn("live", move || standby.serve(standby.wait()));
        }
        state.thread == Thread::Ready
    }

    /// The life of either thread: it has the state until it is replaced, and then stands by unless another thread does.
    pub fn serve(self: &Arc<Self>, mut held: Option<T>) {
        while let Some(state) = held {
            (self.resume)(state);
            held = self.take_vacancy().then(|| self.wait()).flatten();
        }
    }

    fn take_vacancy(self: &Arc<Self>) -> bool {
        let mut state = self.state.lock();
        let is_vacant = matches!(state.thread, Thread::Absent(_)) && Arc::strong_count(self) > 1;
        if is_vacant {
            state.thread = Thread::Starting;
        }
        is_vacant
    }

    /// Does `work`, and gives `held` back unless that has taken longer than `limit` and the second thread has it.
    pub fn cover(&self, held: T, limit: Duration, work: impl FnOnce()) -> Option<T> {
        let mut state = self.state.lock();
        let takeovers = state.takeovers;
        state.slot = Some(held);
        self.set_alarm(limit);
        drop(state);

        work();

        let mut state = self.state.lock();
        if state.takeovers != takeovers {
            return None;
        }
        self.set_alarm(Duration::ZERO);
        state.slot.take()
    }

    /// Zero turns it off.
    fn set_alarm(&self, after: Duration) {
        let it_value = after.try_into().expect("the limit is short");
        let time = Itimerspec { it_interval: Timespec::default(), it_value };
        timerfd_settime(&self.alarm, TimerfdTimerFlags::empty(), &time)
            .expect("the timer and the time are valid");
    }

    fn wait(&self) -> Option<T> {
        self.state.lock().thread = Thread::Ready;
        loop {
            let polled = poll(&mut [PollFd::new(&self.alarm, PollFlags::IN)], Some(&RETIRE_AFTER));
            let mut state = self.state.lock();
            // Turning the alarm off also forgets that it rang, so the slot is full if it can be read.
            if rustix::io::read(&self.alarm, &mut [0; 8]).is_ok() {
                (state.takeovers, state.thread) =
                    (state.takeovers + 1, Thread::Absent(Instant::now() + BACK_WITHIN));
                return state.slot.take();
            }
            if polled == Ok(0) && !std::mem::take(&mut state.was_needed) && state.slot.is_none() {
                state.thread = Thread::Absent(Instant::now());
                return None;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::{Sender, channel};

    use super::*;

    #[test]
    fn work_that_overruns_loses_the_state_to_another_thread_each_time() {
        let (standby, (resumed, resumptions)) =
            (Standby::new(|it: Sender<()>| it.send(()).unwrap()).unwrap(), channel());
        for _ in 0..3 {
            while !standby.is_ready() {
                std::thread::yield_now();
            }
            assert!(standby.cover(resumed.clone(), Duration::from_secs(3600), || ()).is_some());
            let until_resumed = || resumptions.recv().unwrap();
            assert!(standby.cover(resumed.clone(), Duration::from_millis(1), until_resumed).is_none());
        }
    }
}
