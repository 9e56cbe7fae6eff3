//! The checks of live data, and of what the app is told of its clients.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use statite_protocol::wire::{self, Standing, Transients};
use statite_protocol::{
    ClientId, Digest, HostId, Index, Note, Piece, Position, Presence, Term, Track, Transient, TransientOutput,
};

use super::Oracle;
use super::history::History;
use super::stream::Stream;
use crate::app;
use crate::report::{Checked, Promise, ensure};

/// One client's part of a history.
#[derive(Debug, Default)]
pub struct LiveHistory {
    transients: BTreeMap<Track, Stream<Transient>>,
    /// The parts of live inputs that have been run. No two are offered with the same bytes.
    parts: BTreeSet<u64>,
    told: Option<Presence>,
    is_logged_as_away: bool,
    is_afresh_and_untold: bool,
}

impl LiveHistory {
    pub fn on_input(&mut self, payload: &Bytes) -> Checked {
        let is_here = matches!(self.told, None | Some(Presence::Returned | Presence::Afresh));
        ensure!(is_here && !self.is_afresh_and_untold, LiveData, "an input follows {:?} untold", self.told);
        let is_new =
            payload.last() != Some(&app::LIVE) || self.parts.insert(Digest::default().chain(payload).0);
        ensure!(is_new, LiveData, "a live input is run twice");
        Ok(())
    }

    pub fn on_presence(&mut self, change: Presence) -> Checked {
        let before = self.told.replace(change);
        let is_true = match change {
            _ if matches!(before, Some(Presence::Removed(_))) => false,
            Presence::Away => self.is_logged_as_away && before != Some(Presence::Away),
            Presence::Returned => before == Some(Presence::Away),
            Presence::Afresh => std::mem::take(&mut self.is_afresh_and_untold),
            Presence::Removed(_) => true,
        };
        ensure!(is_true, LiveData, "the app is told {change:?} after {before:?}");
        Ok(())
    }
}

impl History {
    pub(super) fn emit_transient(&mut self, index: Index, output: &Transient) {
        for (_, streams) in self.clients.iter_mut().filter(|(id, _)| output.to.is_none_or(|to| to == **id)) {
            streams.live.transients.entry(output.track).or_default().push(index, output.clone());
        }
    }

    pub(super) fn note_presence(&mut self, note: &Note) {
        if let Note::Left(client) | Note::Returned(client) | Note::Claimed(client, _) | Note::Afresh(client) =
            note
            && let Some(streams) = self.clients.get_mut(client)
        {
            streams.live.is_logged_as_away = matches!(note, Note::Left(_));
            streams.live.is_afresh_and_untold |= matches!(note, Note::Afresh(_));
        }
    }

    fn transients(&self, client: ClientId, track: Track) -> Option<&Stream<Transient>> {
        self.clients.get(&client)?.live.transients.get(&track)
    }
}

impl Oracle {
    pub(super) fn sent_transients(
        &mut self,
        host: HostId,
        log: Position,
        client: ClientId,
        message: &Transients,
    ) -> Checked {
        self.authorise(host, log, message.stream.0)?;
        message.pieces.iter().try_for_each(|piece| {
            let Ok(Piece { track, number, .. }) = wire::decode(piece) else {
                return Promise::Contract.broken(format!("host {} sends a malformed piece", host.0));
            };
            self.justify(host, log, |history| {
                history.transients(client, track).is_some_and(|it| it.last() >= number)
            })
        })
    }

    pub(super) fn sent_standing(
        &mut self,
        host: HostId,
        log: Position,
        client: ClientId,
        standing: &Standing,
    ) -> Checked {
        self.authorise(host, log, standing.term)?;
        self.justify(host, log, |history| history.inputs(client) >= standing.acknowledged)
    }

    /// A client that follows `term` gives its application a transient output.
    pub fn delivered_transient(&self, client: ClientId, term: Term, output: &TransientOutput) -> Checked {
        let TransientOutput { track, number, is_dependent, payload, .. } = output;
        let agrees = |it: &Transient| (it.is_dependent, &it.payload) == (*is_dependent, payload);
        match self
            .history_of(term)
            .transients(client, *track)
            .filter(|it| it.get(*number).is_some_and(agrees))
        {
            Some(all) => self.check_noted(term, all.index_of(*number)),
            None => Promise::OneValuePerNumber
                .broken(format!("number {number} on track {track} of {client:?} differs from history's")),
        }
    }

    pub fn has_run_part(&self, client: ClientId, part: &Bytes) -> bool {
        let digest = Digest::default().chain(part).0;
        self.history.clients.get(&client).is_some_and(|it| it.live.parts.contains(&digest))
    }
}
