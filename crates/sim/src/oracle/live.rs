//! The checks of live data, and of what the app is told of its clients.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use statite_protocol::wire::{self, Standing, Transients};
use statite_protocol::{
    ClientId, Digest, Holder, HostId, Index, Lasting, Note, Piece, Position, Presence, Seq, Term, Track,
    Transient, TransientOutput,
};

use super::Oracle;
use super::history::{History, Streams};
use super::stream::Stream;
use crate::app;
use crate::report::{Checked, Promise, ensure};

/// One client's part of a history.
#[derive(Debug, Default)]
pub struct LiveHistory {
    transients: BTreeMap<Track, Stream<Transient>>,
    /// Those from before each time that the client was removed. They can still be on their way to an earlier process.
    ended: Vec<BTreeMap<Track, Stream<Transient>>>,
    /// The parts of live inputs that have been run. No two are offered with the same bytes.
    parts: BTreeSet<u64>,
    /// The processes that have claimed the token.
    holders: Vec<Holder>,
    told: Option<Presence>,
    is_logged_as_away: bool,
    is_afresh_and_untold: bool,
    /// It was removed before the session began to keep removed clients' tracks.
    has_lost_its_tracks: bool,
}

impl LiveHistory {
    pub fn after_restore() -> Self {
        Self { is_logged_as_away: true, ..Self::default() }
    }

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

impl Streams {
    /// Only a client that the app knows to be removed joins again, and no number that it may have seen is used again.
    pub(super) fn join_again(&mut self, client: ClientId, index: Index, keeps_tracks: bool) -> Checked {
        let is_removed = matches!(self.live.told.take(), Some(Presence::Removed(_)));
        (self.is_removed, self.live.is_logged_as_away) = (false, false);
        let restarts_tracks = std::mem::take(&mut self.live.has_lost_its_tracks) || !keeps_tracks;
        if std::mem::take(&mut self.is_expected) && !is_removed {
            return Ok(());
        }
        let Some(ended) = self.readmitted.take().filter(|_| is_removed) else {
            return Promise::NoDivergence.broken(format!("{client:?} joins again in entry {index}"));
        };
        let fits = (self.sent..=self.outputs.last()).contains(&ended.last);
        ensure!(fits, OneValuePerNumber, "{client:?} was sent output {}, and ends at {ended:?}", self.sent);
        self.outputs.truncate(ended.last);
        self.outputs.push(index, "the number that is skipped".into());
        if restarts_tracks {
            self.live.ended.push(std::mem::take(&mut self.live.transients));
        }
        self.live.is_afresh_and_untold = false;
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
        if *note == Note::KeepTracks {
            self.keeps_tracks = true;
            self.clients.values_mut().for_each(|it| it.live.has_lost_its_tracks = it.is_removed);
        }
        if let Note::Expired(client) | Note::Barred(client) = note
            && let Some(streams) = self.clients.get_mut(client)
        {
            streams.is_removed |= streams.live.is_logged_as_away || matches!(note, Note::Barred(_));
        }
        if let Note::Left(client) | Note::Returned(client) | Note::Claimed(client, _) | Note::Afresh(client) =
            note
            && let Some(streams) = self.clients.get_mut(client)
        {
            streams.live.is_logged_as_away = matches!(note, Note::Left(_)) || streams.is_expected;
            streams.live.is_afresh_and_untold |= matches!(note, Note::Afresh(_));
            if let Note::Claimed(_, holder) = note {
                streams.live.holders.push(**holder);
            }
        }
    }

    fn transients(&self, client: ClientId, track: Track) -> impl Iterator<Item = &Stream<Transient>> {
        let live = self.clients.get(&client).into_iter().map(|it| &it.live);
        live.flat_map(|it| it.ended.iter().chain([&it.transients])).filter_map(move |it| it.get(&track))
    }
}

impl Oracle {
    /// A transient output's place in its own history. Numbers jump only once an operator has accepted a loss.
    fn without_jumps(&self, number: Seq) -> Seq {
        if self.requests.accepted_loss { Seq(number.0 % Lasting::TRACK_JUMP) } else { number }
    }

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
            let number = self.without_jumps(number);
            self.justify(host, log, |history| {
                let current = history.clients.get(&client).and_then(|it| it.live.transients.get(&track));
                current.is_some_and(|it| it.last() >= number)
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
        self.justify(host, log, |history| {
            let is_claimed = |it: &Streams| it.live.holders.contains(&standing.holder);
            history.clients.get(&client).is_some_and(is_claimed)
                && history.inputs(client) >= standing.acknowledged
                && history.outputs(client) >= standing.outputs
        })
    }

    /// A client that follows `term` gives its application a transient output.
    pub fn delivered_transient(&self, client: ClientId, term: Term, output: &TransientOutput) -> Checked {
        let TransientOutput { track, number, is_dependent, payload, .. } = output;
        let number = &self.without_jumps(*number);
        let agrees = |it: &Transient| (it.is_dependent, &it.payload) == (*is_dependent, payload);
        match self.history_of(term).transients(client, *track).find(|it| it.get(*number).is_some_and(agrees))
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
