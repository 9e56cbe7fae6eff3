//! A client that keeps sending, and at the end compares all it got with a run that never moved.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use bytes::Bytes;
use statite_client::{ClientEvent, Cluster, ClusterKey, Grant, Options, Session};
use statite_membrane::Bundle;
use statite_protocol::{ClientId, HostId, Seq, SessionId};
use statite_reference::{FINAL_INPUT, Kind, Output, Reference, Settings};

use super::sink::Sink;
use super::{TIMEOUT, eventually};

const ME: ClientId = ClientId(0);

pub struct Technician {
    pub id: SessionId,
    pub session: Arc<Session>,
    /// Every host that has served the session, in order.
    pub hosts: Vec<HostId>,
    pub outputs: Vec<Bytes>,
    stop: Arc<AtomicBool>,
    sender: JoinHandle<()>,
    reference: Reference,
    pub sink: Sink,
}

fn payload(number: Seq) -> Bytes {
    let length = if number.0.is_multiple_of(8) { 150 } else { 10 };
    number.0.to_le_bytes().repeat(length).into()
}

impl Technician {
    pub fn attach(
        cluster: &Cluster,
        key: &ClusterKey,
        id: SessionId,
        bundle: &Bundle,
        settings: &Settings,
        sink: Sink,
    ) -> Self {
        let token = key.token(Grant {
            session: id.0,
            client: ME.0,
            site: "farm".parse().unwrap(),
            cell: <_>::default(),
        });
        let session = Arc::new(Session::open(cluster, token, Options::default()).unwrap());
        let (stop, gap) = (Arc::<AtomicBool>::default(), Duration::from_secs_f64(1.0 / settings.input_rate));
        let (theirs, should_stop) = (session.clone(), stop.clone());
        let sender = thread::spawn(move || {
            let mut number = Seq(1);
            while !should_stop.load(Relaxed) && theirs.send(payload(number)).is_ok() {
                number = number.next();
                thread::sleep(gap);
            }
        });
        let reference = Reference::new(bundle, settings).unwrap();
        Self { id, session, hosts: Vec::new(), outputs: Vec::new(), stop, sender, reference, sink }
    }

    /// Takes events until `done`.
    #[track_caller]
    pub fn work_until(&mut self, what: &str, mut done: impl FnMut(&Self) -> bool) {
        let give_up = Instant::now() + TIMEOUT;
        while !done(self) {
            let refusal = self.session.refusal();
            assert!(Instant::now() < give_up, "gave up waiting until {what}; refused: {refusal:?}");
            match self.session.next_event_within(Duration::from_millis(10)) {
                Some(ClientEvent::Moved { host, .. }) => self.hosts.push(host),
                Some(ClientEvent::Output { number, payload }) => {
                    self.outputs.push(payload);
                    assert_eq!(number.0, self.outputs.len() as u64);
                }
                _ => {}
            }
        }
    }

    /// Waits until a host for which `wanted` holds serves, and then for 200 more outputs.
    #[track_caller]
    pub fn served_by(&mut self, wanted: impl Fn(HostId) -> bool) {
        self.work_until("the wanted host takes over", |me| me.hosts.last().is_some_and(|&host| wanted(host)));
        let enough = self.outputs.len() + 200;
        self.work_until("it serves", |me| me.outputs.len() >= enough);
    }

    /// Asserts that every output, every effect and the final state are those of the reference run.
    pub fn finish(mut self) {
        self.work_until("an effect is applied", |me| !me.sink.applied.lock().is_empty());
        self.stop.store(true, Relaxed);
        self.work_until("the last input is offered", |me| me.sender.is_finished());
        let last = self.session.send(FINAL_INPUT).unwrap();
        let is_final = |output: &Bytes| matches!(Output::parse(output).unwrap().kind, Kind::Final { .. });
        self.work_until("the final receipt comes", |me| me.outputs.last().is_some_and(is_final));
        self.session.wait_until_saved(last).unwrap();

        let input = |_, number| if number == last { FINAL_INPUT.into() } else { payload(number) };
        self.outputs.drain(..).for_each(|output| self.reference.output(ME, output, input).unwrap());
        let mut given = 0;
        let verified = eventually("the sink has every effect", || {
            for body in &self.sink.applied.lock()[given..] {
                given += 1;
                self.reference.effect(body.clone(), 200, given.to_string().into()).unwrap();
            }
            Some(self.reference.finish().unwrap()).filter(|verified| verified.effects == given as u64)
        });
        assert!(
            verified.final_digest.is_some() && verified.turns > last.0 && verified.effects > 0,
            "{verified:?}"
        );
    }
}
