//! The app that every story runs. An input's first word says what else it does beside being answered.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use statite_protocol::*;

/// What one `flood` or `shout` emits.
pub const MIB: usize = 1 << 20;
/// A version that fails to take the data.
pub const BROKEN: BundleHash = [0xbb; 32];
pub const EXPIRY: Duration = Duration::from_secs(10);

/// A version that wants a last turn, in which it makes a call.
pub const WITH_LAST_TURN: BundleHash = [0xcc; 32];
pub const CLOSING_TIME: Duration = Duration::from_secs(12);

/// Events on which the app fails.
#[derive(Clone, Copy)]
pub struct Defect {
    pub on: fn(&Event) -> bool,
    pub depends_on_host: bool,
}

/// Folds every input into a hash and answers it with that, so that outputs show any lost, repeated or
/// reordered turn.
#[derive(Clone, Default)]
pub struct Tally {
    digest: Digest,
    has_timer: bool,
    /// How many turns it needs to finish with its last input.
    steps: u64,
    /// It takes no input until its effect has been answered.
    is_loading: bool,
    /// Each answer makes another effect.
    is_polling: bool,
    has_last_turn: bool,
    /// The clients and tickets of the inputs that it will finish with as the service answers.
    awaiting: VecDeque<(ClientId, u64)>,
    /// Every event that was used up, and whether its turn finished.
    pub history: Vec<(Event, bool)>,
    /// Set by the host before it runs a batch.
    pub defect: Option<Defect>,
    /// Also set by the host: it has the memory for a checkpoint.
    pub has_room: bool,
    pub checkpoint: Option<Box<Tally>>,
}

impl App for Tally {
    fn record(&mut self, event: &Event, tape: &mut Vec<u8>, emitted: &mut Vec<Emission>) -> Result<(), Trap> {
        if *event == (Event::Upgrade { bundle: BROKEN }) {
            return Err(Trap::new("it cannot read the data"));
        }
        // A turn that fails has already changed the state and emitted.
        self.replay(event, &[], emitted)?;
        let defect = self.defect.filter(|defect| (defect.on)(event));
        if defect.is_some() || matches!(event, Event::Input { payload, .. } if payload.starts_with(b"trap")) {
            tape.extend_from_slice(b"tape");
            let depends_on_host = defect.is_some_and(|defect| defect.depends_on_host);
            return Err(Trap { why: "it trapped".into(), depends_on_host });
        }
        Ok(())
    }

    fn replay(&mut self, event: &Event, _: &[u8], emitted: &mut Vec<Emission>) -> Result<(), Trap> {
        self.use_up(event, true);
        if matches!(event, Event::Answer { .. })
            && let Some((client, ticket)) = self.awaiting.pop_front()
        {
            emitted.push(Emission::Handling(Handling::Ended { client, ticket, failure: None }));
        }
        if matches!(event, Event::Answer { .. }) && self.is_polling {
            emitted.push(Emission::Effect(Effect { path: "/".into(), body: "poll".into() }));
        }
        self.has_last_turn |= *event == Event::Upgrade { bundle: WITH_LAST_TURN };
        if let Event::Closing { .. } = event {
            emitted.push(call(b"call orders"));
        }
        let Event::Input { client, payload } = event else { return Ok(()) };
        self.digest = self.digest.chain(payload);
        emitted.push(Emission::Output { to: Some(*client), payload: self.digest.to_string().into() });
        let mib = |to| {
            let payload = Bytes::from(vec![self.digest.0 as u8; MAX_PAYLOAD]);
            std::iter::repeat_n(Emission::Output { to, payload }, MIB / MAX_PAYLOAD)
        };
        match payload.split(|&byte| byte == b' ').next() {
            Some(b"effect") => {
                emitted.push(Emission::Effect(Effect { path: "/".into(), body: payload.clone() }))
            }
            Some(b"load") => {
                self.is_loading = true;
                emitted.push(Emission::Effect(Effect { path: "/".into(), body: payload.clone() }))
            }
            Some(b"call") => emitted.push(call(payload)),
            Some(b"give-up") => {
                emitted.push(Emission::GiveUp(Seq(str::from_utf8(&payload[8..]).unwrap().parse().unwrap())))
            }
            Some(b"broadcast") => emitted.push(Emission::Output { to: None, payload: payload.clone() }),
            Some(b"job") => {
                emitted.push(Emission::Job(NewJob { worker: 0, continues: false, args: payload.clone() }))
            }
            Some(b"frame") => {
                let (track, is_dependent, payload) =
                    (Track::default(), payload != "frame 1", payload.repeat(2000).into());
                emitted.push(Emission::Transient(Transient { to: None, track, is_dependent, payload }))
            }
            Some(b"flood") => emitted.extend(mib(Some(*client))),
            Some(b"shout") => emitted.extend(mib(None)),
            Some(b"begin") => {
                emitted.push(Emission::Handling(Handling::Continues { client: *client, ticket: 7 }))
            }
            Some(b"await") => {
                self.awaiting.push_back((*client, self.digest.0));
                emitted
                    .push(Emission::Handling(Handling::Continues { client: *client, ticket: self.digest.0 }));
                emitted.push(Emission::Effect(Effect { path: "/".into(), body: payload.clone() }))
            }
            Some(b"abandon") => {
                let failure = Some("it was abandoned".into());
                emitted.push(Emission::Handling(Handling::Ended { client: ClientId(1), ticket: 7, failure }))
            }
            Some(b"steps") => self.steps = str::from_utf8(&payload[6..]).unwrap().parse().unwrap(),
            Some(b"poll") => self.is_polling = true,
            Some(b"timer") => self.has_timer = true,
            _ => {}
        }
        Ok(())
    }

    fn discard(&mut self, event: &Event) {
        self.use_up(event, false);
    }

    fn kept_event(&self) -> Option<Event> {
        let last = self.history.iter().rfind(|(event, _)| !matches!(event, Event::Upgrade { .. }));
        last.filter(|(_, finished)| !finished).map(|(event, _)| event.clone())
    }

    fn checkpoint(&mut self) -> bool {
        self.checkpoint = self.has_room.then(|| Box::new(Self { checkpoint: None, ..self.clone() }));
        self.has_room
    }

    fn roll_back(&mut self) -> bool {
        self.checkpoint.take().map(|earlier| *self = *earlier).is_some()
    }

    fn drop_checkpoint(&mut self) {
        self.checkpoint = None;
    }

    fn policy(&self) -> Policy {
        Policy { client_expiry: EXPIRY, ..Policy::default() }
    }

    fn closing_time(&self) -> Option<Duration> {
        self.has_last_turn.then_some(CLOSING_TIME)
    }

    fn holds_inputs(&self) -> bool {
        self.is_loading || self.steps > 0
    }

    fn is_retry(&self, event: &Event) -> bool {
        self.steps > 0 && matches!(event, Event::Timer { .. })
    }

    fn next_timer(&self) -> Option<(u64, Duration)> {
        (self.has_timer || self.steps > 0).then_some((1, Duration::ZERO))
    }

    fn digest_slice(&self, _: u64) -> u64 {
        self.digest.0
    }
}

/// For `call SERVICE`, which a timeout in milliseconds may follow. A call to `photographs` has the largest body.
fn call(input: &[u8]) -> Emission {
    let mut words = str::from_utf8(input).unwrap().split(' ').skip(1);
    let service = words.next().unwrap().to_owned();
    let timeout = words.next().map(|it| Duration::from_millis(it.parse().unwrap()));
    let body = vec![7; if service == "photographs" { MAX_CALL_BODY } else { 1 }].into();
    Emission::Call(NewCall { service, body, timeout, ..NewCall::default() }.into())
}

impl Tally {
    fn use_up(&mut self, event: &Event, finished: bool) {
        self.has_timer &= !matches!(event, Event::Timer { .. });
        self.steps = if self.is_retry(event) { self.steps - 1 } else { 0 };
        self.is_loading &= !matches!(event, Event::Answer { .. });
        self.history.push((event.clone(), finished));
    }
}
