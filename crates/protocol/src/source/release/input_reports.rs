//! Reports of which inputs have arrived, for clients whose messages [wait for a note](super::unnoted).
//!
//! Such a report shows nothing of the session, and the client sizes its window by how long it takes. So it does not wait
//! for a slow note. It goes ahead, in a copy of the last message that the client was sent.

use std::collections::BTreeMap;

use crate::wire::{Emit, Received};
use crate::{ClientId, Holder, Time};

#[derive(Default)]
pub(super) struct InputReports(BTreeMap<ClientId, Latest>);

struct Latest {
    channel: Channel,
    inputs: Received,
    /// It goes with the report. Otherwise it would wait in a full uplink twice: as a hello, and as a note.
    echo: Time,
    /// The last message that has left on this channel, without its outputs.
    sent: Option<Emit>,
}

/// A report holds only for messages that agree with its own in these.
type Channel = (Time, Holder, u32);

fn channel_of(emit: &Emit) -> Channel {
    (emit.since, emit.holder, emit.round)
}

impl InputReports {
    /// Call it for each new message, whether or not that has to wait.
    pub fn on_made(&mut self, client: ClientId, emit: &Emit) {
        let channel = channel_of(emit);
        let sent = self.0.get_mut(&client).filter(|it| it.channel == channel).and_then(|it| it.sent.take());
        self.0.insert(client, Latest { channel, inputs: emit.inputs.clone(), echo: emit.echo, sent });
    }

    /// Puts the latest report into a message that is about to leave.
    pub fn on_leaving(&mut self, client: ClientId, emit: &mut Emit) {
        let Some(latest) = self.0.get_mut(&client).filter(|it| it.channel == channel_of(emit)) else {
            return;
        };
        emit.inputs.clone_from(&latest.inputs);
        let outputs = std::mem::take(&mut emit.outputs);
        let first = emit.first + outputs.len() as u64;
        // A client takes word of congestion for service, so repeating that would put off its refusal.
        latest.sent =
            (!emit.congested).then(|| Emit { first, pending: None, lost_member: None, ..emit.clone() });
        emit.outputs = outputs;
    }

    pub fn retain(&mut self, is_wanted: impl Fn(ClientId) -> bool) {
        self.0.retain(|&client, _| is_wanted(client));
    }

    /// A message for each client that has not been sent its latest report.
    pub fn take_unsent(&mut self) -> impl Iterator<Item = (ClientId, Emit)> {
        self.0.iter_mut().filter_map(|(&client, latest)| {
            let sent = latest.sent.as_mut().filter(|it| it.inputs != latest.inputs)?;
            (sent.inputs, sent.echo) = (latest.inputs.clone(), latest.echo);
            Some((client, sent.clone()))
        })
    }
}
