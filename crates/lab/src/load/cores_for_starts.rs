//! Keeps the reference runs that are building their states to one for each core.
//!
//! They map and fill memory in the relay's process. With hundreds of them runnable, one that loses its core while it
//! holds the lock on the address space waits long to get it back. The relay waits too, and every crew holds an election.

use parking_lot::{Condvar, Mutex};

pub(crate) struct CoresForStarts {
    free: Mutex<usize>,
    freed: Condvar,
}

impl CoresForStarts {
    pub fn new(cores: usize) -> Self {
        Self { free: Mutex::new(cores), freed: Condvar::new() }
    }

    /// Waits until a core is free.
    pub fn run<T>(&self, start: impl FnOnce() -> T) -> T {
        let mut free = self.free.lock();
        self.freed.wait_while(&mut free, |free| *free == 0);
        *free -= 1;
        drop(free);
        let started = start();
        *self.free.lock() += 1;
        self.freed.notify_one();
        started
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::SeqCst;
    use std::thread;
    use std::time::Duration;

    use super::*;

    #[test]
    fn as_many_start_at_once_as_there_are_cores_and_no_more() {
        let (cores, pair, running) = (CoresForStarts::new(2), Barrier::new(2), AtomicUsize::new(0));
        let start = || {
            let at_once = running.fetch_add(1, SeqCst) + 1;
            pair.wait();
            thread::sleep(Duration::from_millis(5));
            running.fetch_sub(1, SeqCst);
            at_once
        };
        let most = thread::scope(|scope| {
            let threads = [(); 12].map(|()| scope.spawn(|| cores.run(start)));
            threads.map(|it| it.join().unwrap()).into_iter().max()
        });
        assert_eq!(most, Some(2));
    }
}
