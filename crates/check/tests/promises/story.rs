//! Synthetic records of one session, which are correct until a test tampers with them.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use statite_check::{
    Comparison, Event, Fault, Findings, Limits, Oracle, Promise, SessionCheck, Severity, Subject, Verdict,
};
use statite_protocol::wire::{Reason, Refusal};
use statite_protocol::{ClientId, HostId, Seq, SiteId, Term};
use statite_sky::{SkyConfig, WrittenPass};

pub const CLIENT: ClientId = ClientId(0);
pub const SUBJECT: Subject = Subject { session: 0, site: SiteId(0), seed: 1 };
/// One input is due every 10 ms, and takes 14 ms over a floor of 12.8.
const PACE: u64 = 10;
const LATENCY: u64 = 14;

pub fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// The app echoes each input, and makes an effect of every hundredth.
#[derive(Default)]
pub struct Echo {
    inputs: Vec<Bytes>,
    echoed: u64,
    last_effect: u64,
    hides_final_state: bool,
}

impl Oracle for Echo {
    fn offered(&mut self, _: ClientId, _: Seq, payload: &Bytes) {
        self.inputs.push(payload.clone());
    }

    fn output(&mut self, _: ClientId, output: Seq, payload: &Bytes) -> Result<(), String> {
        self.echoed = self.echoed.max(output.0);
        self.compare(output.0, payload)
    }

    fn effect(&mut self, effect: Seq, body: &Bytes) -> Result<(), String> {
        self.last_effect = self.last_effect.max(effect.0);
        self.compare(effect.0 * 100, body)
    }

    fn effects_expected(&self) -> Seq {
        Seq(self.echoed / 100)
    }

    fn finish(&mut self) -> Result<Comparison, String> {
        let left_over = self.last_effect.saturating_sub(self.echoed.div_ceil(100));
        Ok(Comparison {
            equal: self.echoed,
            left_over,
            final_state: self.echoed > 0 && !self.hides_final_state,
        })
    }
}

impl Echo {
    fn compare(&self, input: u64, bytes: &Bytes) -> Result<(), String> {
        let same = self.inputs.get(input as usize - 1) == Some(bytes);
        same.then_some(()).ok_or("not the echo".into())
    }
}

/// Times are in milliseconds.
pub struct Story {
    pub length: u64,
    /// From each of these times, the next host answers in the next term.
    pub moves: Vec<u64>,
    /// What would be served during one of these is served at its end.
    pub stalls: Vec<Range<u64>>,
    pub latency: u64,
    pub extra: Vec<(Duration, Event)>,
    /// Each host's window, in seconds.
    pub windows: Vec<Range<f64>>,
    pub limits: Limits,
    /// The session never shows the digest of its final state.
    pub hides_final_state: bool,
}

impl Story {
    pub fn new() -> Self {
        let (length, windows, limits) = (30_000, vec![0.0..1000.0; 3], Limits::default());
        let (moves, stalls, extra) = (vec![], vec![], vec![]);
        Self { length, moves, stalls, latency: LATENCY, extra, windows, limits, hides_final_state: false }
    }

    pub fn moving(mut self, at: u64) -> Self {
        self.moves.push(at);
        self
    }

    pub fn stalled(mut self, during: Range<u64>) -> Self {
        self.stalls.push(during);
        self
    }

    pub fn with(mut self, at: u64, event: Event) -> Self {
        self.extra.push((ms(at), event));
        self
    }

    pub fn hit(self, during: Range<u64>, severity: Severity) -> Self {
        let lasts = ms(during.end - during.start);
        self.with(
            during.start,
            Event::Fault(Fault { kind: "test".into(), lasts, severity, delays_packets: false }),
        )
    }

    pub fn refused(self, at: u64, reason: Reason, saved_through: u64) -> Self {
        self.with(
            at,
            Event::Refused {
                client: CLIENT,
                refusal: Refusal { reason, saved_through: Seq(saved_through) },
                until_reopened: false,
            },
        )
    }

    pub fn events(&self) -> Vec<(Duration, Event)> {
        let mut events = self.extra.clone();
        events.push((ms(0), Event::Crew { term: Term(1), hosts: (0..3).map(HostId).collect() }));
        let inputs_due = self.length / PACE;
        for number in 1..=inputs_due {
            let (input, due, payload) = (Seq(number), number * PACE, payload(number));
            events.push((
                ms(due),
                Event::Offered { client: CLIENT, input, due: ms(due), payload: payload.clone() },
            ));
            let stall = self.stalls.iter().find(|stall| stall.contains(&(due + self.latency)));
            let at = stall.map_or(due + self.latency, |stall| stall.end);
            let moved = self.moves.iter().filter(|&&time| time <= at).count() as u64;
            let served = [
                arrival((moved % 3) as u32, moved + 1, number, payload.clone()),
                Event::Acknowledged { client: CLIENT, through: input },
                Event::Delivered {
                    client: CLIENT,
                    output: input,
                    payload: payload.clone(),
                    receipt_for: Some(input),
                },
            ];
            events.extend(served.map(|event| (ms(at), event)));
            if number % 100 == 0 {
                let (term, effect) = (Term(moved + 1), Seq(number / 100));
                events.push((ms(at), Event::Effect { term, effect, body: payload, applied: true }));
            }
        }
        events.push((ms(self.length + 1000), Event::End { inputs_due }));
        events.sort_by_key(|&(at, _)| at);
        events
    }

    pub fn findings(&self, events: &[(Duration, Event)]) -> Findings {
        let pass = |(host, window): (u32, &Range<f64>)| WrittenPass {
            host,
            rise_s: window.start,
            set_s: window.end,
            ..WrittenPass::default()
        };
        let passes = (0..).zip(&self.windows).map(pass).collect();
        let sky = SkyConfig { sites: vec!["farm".into()], passes, ..SkyConfig::default() }.build().unwrap();
        let echo = Echo { hides_final_state: self.hides_final_state, ..Echo::default() };
        let mut check = SessionCheck::new(SUBJECT, Arc::new(sky), self.limits.clone(), echo);
        events.iter().for_each(|(at, event)| check.observe(*at, event));
        check.finish()
    }

    pub fn verdict(&self) -> Verdict {
        self.tampered(|_, _| true)
    }

    /// Lets `keep` change or remove each event.
    pub fn tampered(&self, mut keep: impl FnMut(Duration, &mut Event) -> bool) -> Verdict {
        let mut events = self.events();
        events.retain_mut(|(at, event)| keep(*at, event));
        self.findings(&events).judge(1, &self.limits)
    }
}

pub fn payload(number: u64) -> Bytes {
    number.to_string().into()
}

pub fn arrival(host: u32, term: u64, number: u64, output: Bytes) -> Event {
    let (host, term, number) = (HostId(host), Term(term), Seq(number));
    Event::Arrived {
        client: CLIENT,
        host,
        term,
        acknowledged: number,
        first: number,
        outputs: vec![output],
        sent: None,
    }
}

#[track_caller]
pub fn assert_breaks(verdict: &Verdict, promises: &[Promise]) {
    let mut broken: Vec<Promise> = verdict.violations.iter().map(|violation| violation.promise).collect();
    broken.dedup();
    assert_eq!(broken, promises, "{:#?}", verdict.violations);
    assert_eq!(verdict.passed, promises.is_empty());
}
