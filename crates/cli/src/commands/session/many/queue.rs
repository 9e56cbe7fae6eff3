//! Which session is worked on next.

use std::collections::{BTreeMap, VecDeque};

use statite_protocol::HostId;

/// An upgrade copies a session's state in memory, and a save sends it over the host's links. So sessions that share a
/// host are taken together only while they have no more state than this.
const STATE_PER_HOST: u64 = 256 << 20;

pub struct Task {
    pub number: usize,
    pub hosts: Vec<HostId>,
    pub state_bytes: u64,
    /// It is expected to find nothing to do, so it waits for no other task, and makes room for none.
    pub is_a_check: bool,
}

/// The first task runs alone, and each that ends makes room for one more. A mistake thus hits one session.
#[derive(Default)]
pub struct Queue {
    waiting: VecDeque<Task>,
    checks: VecDeque<Task>,
    running: usize,
    ended: usize,
    /// Of the running tasks.
    state_on: BTreeMap<HostId, u64>,
}

impl Queue {
    pub fn new(tasks: impl IntoIterator<Item = Task>) -> Self {
        let (checks, waiting) = tasks.into_iter().partition(|task| task.is_a_check);
        Self { waiting, checks, ..Self::default() }
    }

    /// `None` if none is left, or if another must end first.
    pub fn start(&mut self) -> Option<Task> {
        if let Some(check) = self.checks.pop_front() {
            return Some(check);
        }
        let fits = |task: &Task| {
            let mut busy = task.hosts.iter().filter_map(|host| self.state_on.get(host));
            busy.all(|&bytes| bytes == 0 || bytes + task.state_bytes <= STATE_PER_HOST)
        };
        let place = self.waiting.iter().position(fits).filter(|_| self.running <= self.ended)?;
        let task = self.waiting.remove(place)?;
        task.hosts.iter().for_each(|&host| *self.state_on.entry(host).or_default() += task.state_bytes);
        self.running += 1;
        Some(task)
    }

    pub fn end(&mut self, task: &Task) {
        if task.is_a_check {
            return;
        }
        task.hosts.iter().for_each(|&host| *self.state_on.entry(host).or_default() -= task.state_bytes);
        (self.running, self.ended) = (self.running - 1, self.ended + 1);
    }

    pub fn stop(&mut self) {
        self.waiting.clear();
        self.checks.clear();
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty() && self.checks.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The tasks of each round, if all take equally long. One without state is a check.
    fn rounds(tasks: &[(u32, u64)]) -> Vec<Vec<usize>> {
        let task = |(number, &(host, mib))| Task {
            number,
            hosts: vec![HostId(host)],
            state_bytes: mib << 20,
            is_a_check: mib == 0,
        };
        let mut queue = Queue::new(tasks.iter().enumerate().map(task));
        let round = || {
            let started = Vec::from_iter(std::iter::from_fn(|| queue.start()));
            started.iter().for_each(|task| queue.end(task));
            (!started.is_empty()).then(|| started.iter().map(|task| task.number).collect())
        };
        std::iter::from_fn(round).collect()
    }

    #[test]
    fn one_session_goes_first_and_then_ever_more() {
        assert_eq!(rounds(&[(0, 1); 8]), [&[0][..], &[1, 2], &[3, 4, 5, 6], &[7]]);
    }

    #[test]
    fn sessions_that_need_nothing_do_not_quicken_the_others() {
        assert_eq!(
            rounds(&[(0, 0), (0, 1), (0, 0), (0, 1), (0, 1), (0, 1)]),
            [&[0, 2, 1][..], &[3, 4], &[5]]
        );
    }

    #[test]
    fn large_sessions_on_one_host_take_turns_and_hold_up_no_others() {
        assert_eq!(rounds(&[(0, 300), (0, 300), (0, 200), (1, 200), (0, 50)]), [&[0][..], &[1, 3], &[2, 4]]);
    }
}
