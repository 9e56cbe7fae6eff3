//! A message that goes to a station ahead of its note is checked as any other, and its rank must cover all that it shows.

use statite_protocol::wire::{HostMessage, Unreleased};
use statite_protocol::{ClientId, HostId, Position};

use super::Oracle;
use crate::report::{Checked, ensure};

impl Oracle {
    pub fn sent_ahead(
        &mut self,
        host: HostId,
        log: Position,
        client: ClientId,
        message: &Unreleased,
    ) -> Checked {
        let (shown, rank) = (HostMessage::from(message.shown.clone()), message.rank);
        self.replied(host, log, client, &shown)?;
        let streams = self.history.clients.get(&client);
        let last = match (&shown, streams) {
            (HostMessage::Emit(emit), Some(streams)) => {
                let output = (!emit.outputs.is_empty()).then(|| emit.first + emit.outputs.len() as u64 - 1);
                Some(streams.inputs.index_of(emit.acknowledged))
                    .max(output.map(|it| streams.outputs.index_of(it)))
            }
            _ => None,
        };
        ensure!(
            last <= Some(rank.end.index) && self.entries.fork(log, rank.end) == rank.end,
            NoteThenShow,
            "host {} sends entry {last:?} ahead, under the rank {rank}",
            host.0
        );
        Ok(())
    }
}
