//! `poll_oneoff`, through which a command sleeps, or waits for its streams with a timeout.
//!
//! Time is the session's clock and waking is a timer, so a sleep carries on across moves.

use std::task::Poll;

use wasmtime::Result;

use super::{CLOCK_MONOTONIC, CLOCK_REALTIME, STDIN, errno, files, streams};
use crate::{
    Capability,
    access::{Caller, reading, write},
    command::unwind::blocking,
    failure::Failure,
    membrane::Membrane,
    process::Reading,
    tape::Revision,
};

const SUBSCRIPTION_BYTES: usize = 48;
const EVENT_BYTES: usize = 32;
const MAX_SUBSCRIPTIONS: u32 = 1024;

const CLOCK: u8 = 0;
const READ: u8 = 1;
const WRITE: u8 = 2;
const ABSOLUTE: u8 = 1;

struct Subscription([u8; SUBSCRIPTION_BYTES]);

enum Readiness {
    Ready {
        errno: i32,
        bytes: usize,
    },
    At(u64),
    Waiting,
    /// A line is left over, and gets a turn of its own. If that fails the line is dropped, so it cannot be promised yet.
    NextTurn,
    BadDescriptor,
}

pub(super) fn poll_oneoff(mut caller: Caller, at: u32, events: u32, count: u32, result: u32) -> Result<i32> {
    if !caller.data().is_command() {
        return Ok(errno::NOSYS);
    }
    if !(1..=MAX_SUBSCRIPTIONS).contains(&count) {
        return Ok(errno::INVAL);
    }
    let ready = blocking(&mut caller, |caller| attempt(caller, at, events, count))?;
    if ready == Some(0) { Ok(errno::BADF) } else { streams::report(&mut caller, result, ready) }
}

/// Gives the number of events. That is 0 if a descriptor is bad, which fails the whole call, as it does in Wasmtime.
fn attempt(caller: &mut Caller, at: u32, events_at: u32, count: u32) -> Result<Poll<u32>> {
    let (guest, membrane) = reading(caller);
    let (subscriptions, _) = guest.read(at, count * SUBSCRIPTION_BYTES as u32)?.as_chunks();
    let (mut events, mut deadline, mut awaits_line) = (Vec::new(), None, false);
    for subscription in subscriptions.iter().copied().map(Subscription) {
        match subscription.readiness(membrane)? {
            Readiness::Ready { errno, bytes } => events.push(subscription.event(errno, bytes)),
            Readiness::At(time) => deadline = Some(time.min(deadline.unwrap_or(time))),
            Readiness::Waiting => {}
            Readiness::NextTurn => awaits_line = true,
            Readiness::BadDescriptor => {
                membrane.process().polling_since = None;
                return Ok(Poll::Ready(0));
            }
        }
    }
    if awaits_line {
        membrane.block_on_stdin();
        return Ok(Poll::Pending);
    }
    if events.is_empty() {
        // A turn that has used up its room for output has asked for the next at once.
        if let Some(deadline) = deadline
            && !(membrane.state.timers.earliest().is_some() && membrane.tape.has(Revision::EarliestWake)?)
        {
            membrane.resume_at(deadline);
        }
        return Ok(Poll::Pending);
    }
    membrane.process().polling_since = None;
    write(caller, events_at, events.as_flattened())?;
    Ok(Poll::Ready(events.len() as u32))
}

impl Subscription {
    fn field<const N: usize>(&self, offset: usize) -> [u8; N] {
        *self.0[offset..].first_chunk().expect("the field is inside the subscription")
    }

    fn readiness(&self, membrane: &mut Membrane) -> Result<Readiness, Failure> {
        let ([kind], subject) = (self.field(8), u32::from_le_bytes(self.field(16)));
        let is_bad = (kind == READ && !files::can_read(membrane, subject))
            || (kind == WRITE && !files::can_write(membrane, subject));
        let is_open = files::can_read(membrane, subject) || files::can_write(membrane, subject);
        if is_bad
            && !(is_open && membrane.tape.has(Revision::OpenPolls)?)
            && membrane.tape.has(Revision::Descriptors)?
        {
            return Ok(Readiness::BadDescriptor);
        }
        let bytes = match kind {
            CLOCK => return self.timeout(membrane, subject),
            READ if subject == STDIN => {
                membrane.reading = Reading::AskedForMore;
                let unread = membrane.process().stdin.len();
                if unread > 0 && membrane.turn.readable == 0 && membrane.tape.has(Revision::PolledLines)? {
                    return Ok(Readiness::NextTurn);
                }
                unread
            }
            WRITE if streams::reaches_clients(membrane, subject) => membrane.room_for_output(),
            // Assets and the log never block.
            READ | WRITE => 1,
            _ => return Ok(Readiness::Ready { errno: errno::INVAL, bytes: 0 }),
        };
        Ok(if bytes == 0 { Readiness::Waiting } else { Readiness::Ready { errno: errno::SUCCESS, bytes } })
    }

    fn timeout(&self, membrane: &mut Membrane, clock: u32) -> Result<Readiness, Failure> {
        let ready = |errno| Ok(Readiness::Ready { errno, bytes: 0 });
        let (timeout, [flags]) = (u64::from_le_bytes(self.field(24)), self.field(40));
        if !membrane.grants(Capability::Clock) {
            return ready(errno::NOTCAPABLE);
        }
        let now = membrane.clock()?;
        let since = *membrane.process().polling_since.get_or_insert(now);
        let deadline = match (clock, flags & ABSOLUTE != 0) {
            (CLOCK_REALTIME | CLOCK_MONOTONIC, false) => since.saturating_add(timeout),
            (CLOCK_MONOTONIC, true) => timeout,
            (CLOCK_REALTIME, true) if membrane.grants(Capability::WallClock) => {
                now.saturating_add(timeout.saturating_sub(membrane.wall_clock()?))
            }
            (CLOCK_REALTIME, true) => return ready(errno::NOTCAPABLE),
            _ => return ready(errno::INVAL),
        };
        if deadline <= now { ready(errno::SUCCESS) } else { Ok(Readiness::At(deadline)) }
    }

    fn event(&self, errno: i32, bytes: usize) -> [u8; EVENT_BYTES] {
        let mut event = [0; EVENT_BYTES];
        event[..8].copy_from_slice(&self.field::<8>(0));
        event[8..10].copy_from_slice(&(errno as u16).to_le_bytes());
        event[10] = self.0[8];
        event[16..24].copy_from_slice(&(bytes as u64).to_le_bytes());
        event
    }
}
