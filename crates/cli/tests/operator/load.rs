//! A client that never stops sending, and checks every answer.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use statite_client::{ClientEvent, Session};

use crate::fleet::eventually;
use crate::probe::Client;

const IN_FLIGHT: u64 = 4;
const PACE: Duration = Duration::from_millis(5);

pub struct Load {
    pub session: Arc<Session>,
    answered: Arc<AtomicU64>,
    stop: Arc<AtomicBool>,
    thread: JoinHandle<Seen>,
}

#[derive(Debug, Default)]
pub struct Seen {
    pub refusals: usize,
    pub longest_wait: Duration,
}

impl Load {
    /// The client must be the only one that sends to its probe.
    pub fn start(client: Client) -> Self {
        let base = client.ask("?").count;
        let (session, answered, stop) = (Arc::new(client.0), Arc::default(), Arc::default());
        let theirs = (session.clone(), Arc::clone(&answered), Arc::clone(&stop));
        let thread = thread::spawn(move || run(&theirs.0, base, &theirs.1, &theirs.2));
        Self { session, answered, stop, thread }
    }

    /// Waits until inputs that are sent from now on have been answered.
    #[track_caller]
    pub fn await_progress(&self) {
        let wanted = self.answered.load(SeqCst) + 3 * IN_FLIGHT;
        eventually("the load is served", || {
            assert!(!self.thread.is_finished(), "the client has failed");
            self.answered.load(SeqCst) >= wanted
        });
    }

    /// Returns once every input has been answered, each of them once and in order.
    #[track_caller]
    pub fn finish(self) -> Seen {
        self.await_progress();
        self.stop.store(true, SeqCst);
        eventually("every input is answered", || self.thread.is_finished());
        let seen = self.thread.join().unwrap();
        println!("{} inputs: {seen:?}", self.answered.load(SeqCst));
        seen
    }
}

fn run(session: &Session, base: u64, answered: &AtomicU64, stop: &AtomicBool) -> Seen {
    let (mut seen, mut sent, mut answered_at) = (Seen::default(), 0, Instant::now());
    while !stop.load(SeqCst) || answered.load(SeqCst) < sent {
        if !stop.load(SeqCst) && sent < answered.load(SeqCst) + IN_FLIGHT {
            session.send(".").unwrap();
            sent += 1;
        }
        thread::sleep(PACE);
        while let Some(event) = session.next_event_within(Duration::ZERO) {
            match event {
                ClientEvent::Output { payload, .. } => {
                    let count = u64::from_le_bytes(payload[..8].try_into().unwrap());
                    assert_eq!(count, base + answered.fetch_add(1, SeqCst) + 1);
                    seen.longest_wait = seen.longest_wait.max(answered_at.elapsed());
                    answered_at = Instant::now();
                }
                ClientEvent::Refused(refusal) => {
                    assert!(refusal.can_reopen(), "{refusal:?}");
                    println!("{:?} after an answer: {refusal:?}", answered_at.elapsed());
                    seen.refusals += 1;
                }
                _ => {}
            }
        }
    }
    seen
}
