//! Two threads take turns, so that one reads the hosts' packets, syncs what they changed and answers, and wakes no other.
//!
//! Packets that come meanwhile could only wait for the next sync, so nobody reads them. If a sync is slow, an alarm wakes
//! the other thread, which serves the dish from then on. So a hung disk holds up no ping, call or forwarded message.

use std::sync::Mutex;
use std::thread;
use std::time::Duration;

use rustix::fd::OwnedFd;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create, timerfd_settime,
};
use statite_sys::{Slices, prefer, with_block_cache};

use crate::directory::Directory;
use crate::dish::Dish;
use crate::error::StationError;
use crate::records::RecordFile;
use crate::syncer::Syncer;
use crate::witness::Witness;

const AT_ONCE: Duration = Duration::from_nanos(1);

struct Shifts<'a, 'env> {
    witness: &'a Witness,
    dish: Mutex<Dish>,
    syncer: Mutex<Syncer<'a, 'env>>,
    /// The thread that has neither sleeps on it.
    alarm: OwnedFd,
}

/// Runs until the station stops.
pub(crate) fn run(witness: &Witness, dish: Dish, directory: &Directory, file: RecordFile) {
    prefer(Slices::Short);
    let alarm = match timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC) {
        Ok(alarm) => alarm,
        Err(error) => return witness.stop(Some(StationError::Thread(error.into()))),
    };
    thread::scope(|scope| {
        let syncer = Syncer::new(witness, directory, file, scope);
        let shifts = Shifts { witness, dish: dish.into(), syncer: syncer.into(), alarm };
        thread::scope(|scope| {
            let other = thread::Builder::new().name("station-dish".into());
            match other.spawn_scoped(scope, || with_block_cache(|| shifts.work())) {
                Ok(_) => shifts.work(),
                Err(error) => witness.stop(Some(StationError::Thread(error))),
            }
        })
    });
}

impl Shifts<'_, '_> {
    fn work(&self) {
        self.witness.stop(self.take_turns().err());
        // The other thread then sees the stop too.
        self.set_alarm(AT_ONCE);
    }

    fn take_turns(&self) -> Result<(), StationError> {
        while self.witness.is_running() {
            let Ok(mut dish) = self.dish.try_lock() else {
                // The other thread may have answers to send, and writes for which it found the disk taken.
                self.witness.wake_dish();
                // The one error to expect is a signal.
                let _ = rustix::io::read(&self.alarm, &mut [0; 8]);
                continue;
            };
            self.set_alarm(Duration::ZERO);
            let Some(mut syncer) = dish.serve(self.witness, || self.syncer.try_lock().ok())? else { break };
            let absence = dish.longest_absence().max(AT_ONCE);
            drop(dish);
            self.set_alarm(absence);
            // After a failed sync the kernel may have dropped the pages, so a later one that succeeds would prove nothing.
            // The station therefore stops before the other thread can have the disk.
            if let Err(failure) = syncer.sync() {
                self.witness.stop(Some(failure));
            }
        }
        Ok(())
    }

    /// Zero turns it off.
    fn set_alarm(&self, after: Duration) {
        let [it_interval, it_value] =
            [Duration::ZERO, after].map(|it| Timespec::try_from(it).expect("it is short"));
        timerfd_settime(&self.alarm, TimerfdTimerFlags::empty(), &Itimerspec { it_interval, it_value })
            .expect("the timer and the time are valid");
    }
}
