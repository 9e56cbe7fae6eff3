//! Events on their way from one thread to another.

use std::mem::take;

use bytes::Bytes;
use statite_check::Event;
use statite_sky::SkyTime;

/// Events whose payloads have been copied into one buffer.
///
/// A payload that went to the checker in its own allocation would be freed on another core, and the
/// load thread would then miss its cache on nearly every allocation. This way it frees what it allocates.
#[derive(Default)]
pub(super) struct Notes {
    /// With empty payloads.
    events: Vec<(SkyTime, Event)>,
    /// For each arrival its number of outputs, and for each payload its length, in order.
    lengths: Vec<usize>,
    payloads: Vec<u8>,
}

impl Notes {
    pub fn len(&self) -> usize {
        self.events.len()
    }

    pub fn is_empty(&self) -> bool {
        self.events.is_empty()
    }

    pub fn push(&mut self, at: SkyTime, mut event: Event) {
        match &mut event {
            Event::Offered { payload, .. } | Event::Delivered { payload, .. } => self.copy(&take(payload)),
            Event::Arrived { outputs, .. } => {
                self.lengths.push(outputs.len());
                take(outputs).iter().for_each(|output| self.copy(output));
            }
            // The others are rare or have no payload.
            _ => {}
        }
        self.events.push((at, event));
    }

    fn copy(&mut self, payload: &[u8]) {
        self.lengths.push(payload.len());
        self.payloads.extend_from_slice(payload);
    }

    /// Leaves `later` empty.
    pub fn append(&mut self, later: &mut Self) {
        self.events.append(&mut later.events);
        self.lengths.append(&mut later.lengths);
        self.payloads.append(&mut later.payloads);
    }

    /// Takes out the events as they were pushed, and keeps the memory for the next ones.
    pub fn drain(&mut self) -> impl Iterator<Item = (SkyTime, Event)> {
        let (mut payloads, mut lengths) = (Bytes::copy_from_slice(&self.payloads), self.lengths.drain(..));
        self.payloads.clear();
        self.events.drain(..).map(move |(at, mut event)| {
            let mut length = || lengths.next().expect("`push` noted it");
            match &mut event {
                Event::Offered { payload, .. } | Event::Delivered { payload, .. } => {
                    *payload = payloads.split_to(length())
                }
                Event::Arrived { outputs, .. } => {
                    outputs.resize_with(length(), || payloads.split_to(length()))
                }
                _ => {}
            }
            (at, event)
        })
    }
}

#[cfg(test)]
mod tests {
    use statite_protocol::{ClientId, HostId, Seq, Term};

    use super::*;

    #[test]
    fn events_come_out_as_they_went_in_however_they_were_batched() {
        let (client, term, one) = (ClientId(0), Term(1), Seq(1));
        let arrived = |outputs: &[&'static str]| {
            let outputs = outputs.iter().map(|&output| output.into()).collect();
            Event::Arrived { client, host: HostId(2), term, acknowledged: one, first: one, outputs }
        };
        let events = [
            Event::Offered { client, input: one, due: SkyTime::ZERO, payload: "input".into() },
            arrived(&["first", "", "third"]),
            arrived(&[]),
            Event::Effect { term, effect: one, body: "effect".into(), applied: true },
            Event::Delivered { client, output: one, payload: "delivered".into(), receipt_for: None },
        ];
        let events: Vec<_> = (0..).map(SkyTime::from_secs).zip(events).collect();

        let (mut all, mut batch) = (Notes::default(), Notes::default());
        for size in 1..=events.len() {
            for events in events.chunks(size) {
                events.iter().for_each(|(at, event)| batch.push(*at, event.clone()));
                all.append(&mut batch);
            }
            assert_eq!(all.drain().collect::<Vec<_>>(), events);
        }
    }
}
