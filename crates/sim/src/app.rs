//! The simulated application. Every event and host call feeds its state, and every emission shows
//! that state, so an event that is lost, repeated or reordered changes all that follows.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::{BufMut, Bytes};
use serde::{Deserialize, Serialize};
use statite_protocol::{App, BundleHash, Digest, Effect, Emission, Event, Policy, Seq, Trap};

use crate::calls::{CLOSING_TIME, Made, WITH_CALLS};
use crate::jobs::{Submitted, WITH_JOBS};
use crate::live::{self, WITH_LIVE_DATA};
use crate::rng::ms;

/// Each input's last byte selects what the app does with it.
pub const ORDINARY: u8 = 0;
pub const POISON: u8 = 1;
/// Half a megabyte of output, for the sender or for everyone.
pub const LARGE: u8 = 2;
pub const LARGE_TO_ALL: u8 = 3;
/// A part of a live input. It is made before it has a number, so it begins with noise.
pub const LIVE: u8 = 4;
/// This and above are ordinary too. They keep apart the inputs of processes that share a token.
pub const ANOTHER: u8 = 16;

const LARGE_OUTPUTS: usize = 8;
const LARGE_BYTES: usize = 60_000;
/// Bits of the tape, above those of the clock, by which a host call makes its turn fail.
const TRAPS: u128 = 1 << 63;
const STALLS: u128 = 1 << 62;

const OVERLAY_TIMER: u64 = 0;
const REMINDER_TIMER: u64 = 1;
const MOST_UNANSWERED: u64 = 4;

/// A version of the app. One that is `broken` cannot take the data of any other.
pub fn bundle(number: u64, broken: bool) -> BundleHash {
    let mut bundle = [u8::from(broken); 32];
    bundle[1..9].copy_from_slice(&number.to_le_bytes());
    bundle
}

pub fn is_broken(bundle: BundleHash) -> bool {
    bundle[0] == 1
}

/// The bytes of a client's input are a function of its number, so anyone can check them.
pub fn input(number: Seq, length: usize, kind: u8) -> Bytes {
    let mut bytes = number.0.to_le_bytes().to_vec();
    bytes.resize(length.max(8), number.0 as u8);
    bytes.push(kind);
    bytes.into()
}

pub fn input_number(payload: &[u8]) -> Option<Seq> {
    payload.first_chunk().map(|bytes| Seq(u64::from_le_bytes(*bytes)))
}

/// What travels in a base.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct State {
    digest: Digest,
    clock: Duration,
    timers: BTreeMap<u64, Duration>,
    unanswered: u64,
    jobs: Option<Submitted>,
    has_live_data: bool,
    calls: Option<Made>,
}

/// The host's clock and randomness, as the app sees them. A projection never reads them.
#[derive(Clone, Copy, Debug, Default)]
pub struct Environment {
    pub monotonic: Duration,
    /// The wall clock, randomness and the host's probe in one: it differs by host and by call.
    pub noise: u64,
    pub turn_fault: Option<TurnFault>,
}

/// Makes the next turn of one kind fail.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct TurnFault {
    pub target: Target,
    /// If true, the turn runs out of time. Otherwise it traps.
    pub depends_on_host: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Target {
    Input,
    Timer,
    Answer,
    Join,
}

impl TurnFault {
    fn bits(self, event: &Event) -> u128 {
        match (self.target, event) {
            (Target::Input, Event::Input { .. })
            | (Target::Timer, Event::Timer { .. })
            | (
                Target::Answer,
                Event::Answer { .. } | Event::CutAnswer { .. } | Event::JobDone(_) | Event::CallDone(_),
            )
            | (Target::Join, Event::Joined { .. } | Event::Presence { .. }) => {
                if self.depends_on_host {
                    STALLS
                } else {
                    TRAPS
                }
            }
            _ => 0,
        }
    }
}

#[derive(Clone, Debug, Default)]
pub struct SimulatedApp {
    pub state: State,
    pub environment: Environment,
    /// The host's clock at the last turn, from which the app's clock runs on.
    anchor: Duration,
    /// An injected fault: the next replayed turn goes wrong.
    pub glitch: bool,
    policy: Policy,
    checkpoint: Option<(State, Duration)>,
    /// How often the whole state has been copied, until the host has charged for that.
    pub copies_made: u32,
}

impl SimulatedApp {
    pub fn restore(state: State, environment: Environment, policy: Policy) -> Self {
        Self { state, environment, anchor: environment.monotonic, policy, ..Self::default() }
    }

    fn clock(&self) -> Duration {
        self.state.clock + self.environment.monotonic.saturating_sub(self.anchor)
    }

    fn turn(&mut self, event: &Event, tape: [u8; 16], emitted: &mut Vec<Emission>) -> Result<(), Trap> {
        if matches!(event, Event::Upgrade { bundle } if is_broken(*bundle)) {
            return Err(Trap::new("the new version could not take the data"));
        }
        let state = &mut self.state;
        self.anchor = self.environment.monotonic;
        let calls = u128::from_le_bytes(tape);
        state.clock = Duration::from_micros((calls & !(TRAPS | STALLS)) as u64);
        state.digest = state.digest.chain(&tape);
        let (roll, now) = (state.digest.0, state.clock);
        match event {
            Event::Start { args } => {
                state.digest = state.digest.chain(args);
                state.jobs = args.starts_with(WITH_JOBS).then(Submitted::default);
                state.has_live_data = args.starts_with(WITH_LIVE_DATA);
                state.calls = args.starts_with(WITH_CALLS).then(Made::default);
                state.timers.insert(OVERLAY_TIMER, now);
            }
            Event::Joined { client } => {
                emitted.push(Emission::Output { to: Some(*client), payload: state.show(0) })
            }
            Event::Presence { .. } | Event::CallDone(_) | Event::Closing { .. } => {
                state.digest = state.digest.chain(event.to_string().as_bytes())
            }
            Event::Input { payload, .. } if payload.last() == Some(&POISON) => {
                return Err(Trap::new("the input was poison"));
            }
            Event::Input { client, payload } => {
                state.digest = state.digest.chain(&client.0.to_le_bytes()).chain(payload);
                emitted.push(Emission::Output { to: Some(*client), payload: state.show(payload.len() / 2) });
                if let Some(&kind @ (LARGE | LARGE_TO_ALL)) = payload.last() {
                    let (to, payload) = ((kind == LARGE).then_some(*client), state.show(LARGE_BYTES));
                    emitted.extend(std::iter::repeat_n(Emission::Output { to, payload }, LARGE_OUTPUTS));
                }
                // The timer is gone if the app failed on it.
                state.timers.entry(OVERLAY_TIMER).or_insert(now);
                if roll % 8 == 0 {
                    state.timers.entry(REMINDER_TIMER).or_insert(now + ms(roll % 31));
                }
            }
            Event::Timer { id } => {
                state.timers.remove(id).ok_or_else(|| Trap::new(format!("timer {id} was not set")))?;
                if *id == OVERLAY_TIMER {
                    state.timers.insert(OVERLAY_TIMER, now + ms(100 + roll % 400));
                    emitted.push(Emission::Output { to: None, payload: state.show(0) });
                }
                if state.unanswered < MOST_UNANSWERED {
                    state.unanswered += 1;
                    emitted.push(Emission::Effect(Effect { path: "/mix".into(), body: state.show(0) }));
                }
            }
            Event::Upgrade { bundle } => {
                state.digest = state.digest.chain(bundle);
                emitted.push(Emission::Output { to: None, payload: state.show(0) });
            }
            Event::Answer { body, .. } | Event::CutAnswer { body, .. } => {
                state.unanswered = state.unanswered.checked_sub(1).ok_or(Trap::new("nothing was asked"))?;
                state.digest = state.digest.chain(body);
            }
            Event::JobDone(result) => {
                state.forget_job(result.job);
                state.digest = state.digest.chain(&result.body);
                emitted.push(Emission::Output { to: None, payload: state.show(0) });
            }
        }
        if let (Some(jobs), Event::Input { .. } | Event::Upgrade { .. }) = (&mut state.jobs, event) {
            emitted.extend(jobs.submit(state.digest).map(Emission::Job));
        }
        state.calls.iter_mut().for_each(|calls| calls.on_turn(event, state.digest, emitted));
        emitted.extend(state.has_live_data.then(|| live::transient(event, state.digest)));
        // The turn fails last, when it has changed the state and emitted all that it would.
        match calls & (TRAPS | STALLS) {
            0 => Ok(()),
            TRAPS => Err(Trap::new("a host call's result made the app trap")),
            _ => Err(Trap { why: "the turn took too long".into(), depends_on_host: true }),
        }
    }
}

impl State {
    fn forget_job(&mut self, job: Seq) {
        self.jobs.as_mut().map(|jobs| jobs.unanswered.remove(&job));
    }

    fn show(&self, padding: usize) -> Bytes {
        let mut bytes = self.digest.0.to_le_bytes().to_vec();
        bytes.put_bytes(0, padding);
        bytes.into()
    }
}

impl App for SimulatedApp {
    fn record(&mut self, event: &Event, tape: &mut Vec<u8>, emitted: &mut Vec<Emission>) -> Result<(), Trap> {
        self.environment.noise = Digest(self.environment.noise).chain(&[]).0;
        let turn_fault = self.environment.turn_fault.map_or(0, |turn_fault| turn_fault.bits(event));
        let calls =
            (u128::from(self.environment.noise) << 64 | turn_fault | self.clock().as_micros()).to_le_bytes();
        tape.extend(calls);
        self.turn(event, calls, emitted)
    }

    fn replay(&mut self, event: &Event, tape: &[u8], emitted: &mut Vec<Emission>) -> Result<(), Trap> {
        if std::mem::take(&mut self.glitch) {
            return Err(Trap::new(GLITCH));
        }
        self.turn(event, tape.try_into().map_err(|_| Trap::new("the tape has the wrong length"))?, emitted)
    }

    fn discard(&mut self, event: &Event) {
        match event {
            Event::Timer { id } => _ = self.state.timers.remove(id),
            Event::CallDone(result) => self.state.calls.iter_mut().for_each(|it| it.on_result(result)),
            Event::JobDone(result) => self.state.forget_job(result.job),
            Event::Answer { .. } | Event::CutAnswer { .. } => {
                self.state.unanswered = self.state.unanswered.saturating_sub(1)
            }
            _ => {}
        }
    }

    fn checkpoint(&mut self) -> bool {
        (self.checkpoint, self.copies_made) = (Some((self.state.clone(), self.anchor)), self.copies_made + 1);
        true
    }

    fn roll_back(&mut self) -> bool {
        self.checkpoint.take().map(|checkpoint| (self.state, self.anchor) = checkpoint).is_some()
    }

    fn drop_checkpoint(&mut self) {
        self.checkpoint = None;
    }

    fn follows_presence(&self) -> bool {
        self.state.has_live_data
    }

    fn closing_time(&self) -> Option<Duration> {
        self.state.calls.as_ref().map(|_| CLOSING_TIME)
    }

    fn policy(&self) -> Policy {
        self.policy
    }

    fn next_timer(&self) -> Option<(u64, Duration)> {
        let (&id, due) = self.state.timers.iter().min_by_key(|(_, due)| **due)?;
        Some((id, due.saturating_sub(self.clock())))
    }

    fn digest_slice(&self, _: u64) -> u64 {
        self.state.digest.0
    }
}

/// The error message of an injected divergence.
pub const GLITCH: &str = "a bit flipped";
