//! An application that sends live inputs, watches transient outputs, and sometimes loses its record.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use statite_protocol::wire::Reason;
use statite_protocol::{Digest, LiveInput, Missed, Removal, Seq, Time, Track, TransientOutput};

use super::{ClientKind, Saved, Terminal};
use crate::report::{Checked, Promise, ensure};
use crate::rng::ms;
use crate::world::World;
use crate::{app, live};

/// What one process knows.
#[derive(Default)]
pub(super) struct Live {
    /// It has lost its record, and has yet to be given the session's.
    pub is_afresh: bool,
    /// An earlier process was this client, and may have dropped its last input on any track.
    carries_on: bool,
    /// The live inputs that have been neither sent whole nor dropped, by ticket.
    offered: BTreeMap<u64, Offered>,
    /// By track, the last live input that was begun or dropped, and whether it was dropped.
    last_input: BTreeMap<Track, (u64, bool)>,
    last_output: BTreeMap<Track, Seq>,
}

struct Offered {
    input: LiveInput,
    stale_after: Time,
    unsent: VecDeque<Bytes>,
}

impl Live {
    pub fn of_next_process(&self) -> Self {
        Self { is_afresh: self.is_afresh, carries_on: true, ..Self::default() }
    }

    fn take(&mut self, ticket: u64) -> Checked<Offered> {
        let unknown = || Promise::LiveData.broken(format!("ticket {ticket} is reported twice"));
        self.offered.remove(&ticket).map_or_else(unknown, Ok)
    }

    /// The input is begun or dropped. Returns whether it depends on one that was dropped.
    fn decide(&mut self, ticket: u64, input: &LiveInput, is_dropped: bool) -> Checked<bool> {
        let (before, was_dropped) =
            self.last_input.insert(input.track, (ticket, is_dropped)).unwrap_or((0, self.carries_on));
        ensure!(before < ticket, LiveData, "ticket {ticket} is decided after {before}");
        Ok(input.is_dependent && was_dropped)
    }
}

impl Terminal {
    pub(super) fn lose_record(&mut self) {
        (self.acknowledged, self.delivered, self.digest) = Default::default();
        self.unacknowledged.clear();
        self.live.is_afresh = true;
    }

    /// Call it once its events have been taken. One that waits behind a longer lifetime is reported after that one.
    pub(super) fn check_stale_inputs_are_reported(&self, now: Duration) -> Checked {
        let overdue = self.live.offered.iter().find(|(_, it)| {
            let is_stale = self.clock.read(now) > it.stale_after + LIFETIMES[2];
            self.is_finished() || (is_stale && it.unsent.len() == it.input.parts.len())
        });
        overdue.map_or(Ok(()), |(ticket, _)| {
            Promise::LiveData.broken(format!("client {} is not told of ticket {ticket}", self.index))
        })
    }
}

const LIFETIMES: [Duration; 3] = [ms(20), ms(200), ms(1000)];

impl World {
    pub(super) fn offer_live(&mut self, index: usize) {
        let terminal = &mut self.terminals[index];
        if !self.plan.has_live_data() || terminal.client_kind != ClientKind::Regular || self.rng.percent(70) {
            return;
        }
        let (count, length) = self.rng.pick(&[(1, 8), (1, 80), (1, 80), (2, 1500), (4, 8000)]);
        let input = LiveInput {
            parts: (0..count).map(|_| app::input(Seq(self.rng.bits()), length, app::LIVE)).collect(),
            lifetime: self.rng.pick(&LIFETIMES),
            track: live::track(self.rng.bits()),
            is_dependent: self.rng.percent(50),
        };
        let now = terminal.clock.read(self.agenda.now());
        if let Ok(ticket) = terminal.client.offer_live(now, input.clone()) {
            let (stale_after, unsent) = (now + input.lifetime, input.parts.clone().into());
            terminal.live.offered.insert(ticket, Offered { input, stale_after, unsent });
        }
    }

    /// Its acknowledgement then shows that these bytes, and no dropped ones, have this number in the history.
    pub(super) fn on_live_sent(&mut self, index: usize, ticket: u64, number: Seq, is_last: bool) -> Checked {
        let (now, terminal) = (self.agenda.now(), &mut self.terminals[index]);
        let mut offered = terminal.live.take(ticket)?;
        if offered.unsent.len() == offered.input.parts.len() {
            let is_useless = terminal.live.decide(ticket, &offered.input, false)?
                || terminal.clock.read(now) > offered.stale_after;
            ensure!(!is_useless, LiveData, "client {index} sends ticket {ticket}, which is of no use");
        }
        terminal.unacknowledged.extend(offered.unsent.pop_front().map(|part| (now, part)));
        let fits = (number, is_last) == (terminal.offered(), offered.unsent.is_empty());
        ensure!(fits, LiveData, "client {index} is wrongly told that ticket {ticket} has number {number}");
        terminal.live.offered.extend((!is_last).then_some((ticket, offered)));
        self.tally.count("parts of live inputs sent");
        Ok(())
    }

    pub(super) fn on_live_dropped(&mut self, index: usize, ticket: u64) -> Checked {
        let (now, terminal) = (self.agenda.now(), &mut self.terminals[index]);
        let Offered { input, stale_after, .. } = terminal.live.take(ticket)?;
        let is_over = terminal.client.refusal().is_some_and(|it| !it.can_reopen());
        let is_useless =
            terminal.live.decide(ticket, &input, true)? || terminal.clock.read(now) > stale_after || is_over;
        let has_run = self.sessions[terminal.session].oracle.has_run_part(terminal.id, &input.parts[0]);
        ensure!(is_useless && !has_run, LiveData, "client {index} wrongly drops ticket {ticket}");
        self.tally.count("live inputs dropped");
        Ok(())
    }

    pub(super) fn on_transient(&mut self, index: usize, output: &TransientOutput) -> Checked {
        let (terminal, &TransientOutput { track, number, missed, is_dependent, .. }) =
            (&mut self.terminals[index], output);
        let before = terminal.live.last_output.insert(track, number).unwrap_or_default();
        let is_wanted = self.plan.client_settings.tracks.contains(track);
        ensure!(
            is_wanted && number == before.next() + missed && !(is_dependent && missed > 0),
            LiveData,
            "client {index} gets number {number} after {before} on track {track}, with {missed} missed"
        );
        self.tally.count("transient outputs delivered");
        self.tally.add("transient outputs missed", if before > Seq(0) { missed } else { 0 });
        self.sessions[terminal.session].oracle.delivered_transient(terminal.id, terminal.term, output)
    }

    /// A regular client that has expired or fallen behind starts again without its record, until the faults are over.
    pub(super) fn return_if_removed(&mut self, index: usize) {
        let (now, terminal) = (self.agenda.now(), &mut self.terminals[index]);
        let reason = terminal.refusal.as_ref().map(|it| &it.reason);
        let may_return = matches!(reason, Some(Reason::Removed(Removal::Expired | Removal::FellBehind)));
        if may_return
            && self.plan.has_live_data()
            && terminal.client_kind == ClientKind::Regular
            && now < self.faults.over_at
        {
            terminal.excuse(now, now);
            terminal.lose_record();
            terminal.reopen(&self.plan, now);
            self.sessions[terminal.session].oracle.remembers_only((index, terminal.id), Seq(0), Seq(0));
        }
    }

    pub(super) fn on_position(
        &mut self,
        index: usize,
        (acknowledged, delivered, digest): (Seq, Seq, Digest),
        missed: Option<Missed>,
    ) -> Checked {
        let terminal = &mut self.terminals[index];
        ensure!(
            std::mem::take(&mut terminal.live.is_afresh),
            Order,
            "client {index} is moved to another position"
        );
        (terminal.acknowledged, terminal.delivered, terminal.digest) = (acknowledged, delivered, digest);
        terminal.saved = Saved { acknowledged, delivered, digest, inputs: Vec::new() };
        // If the session has no input of this client, nothing tells this process from the first.
        terminal.live.carries_on = acknowledged > Seq(0);
        let session = &self.sessions[terminal.session];
        let may_not_know = session.shared_tokens.contains(&terminal.id) || session.oracle.may_lose;
        let is_untold = std::mem::take(&mut terminal.is_removed) && missed.is_none() && !may_not_know;
        ensure!(!is_untold, LiveData, "client {index} was removed, and is not told what it missed");
        self.tally.count("clients that joined afresh");
        self.tally.add("clients that returned after a removal", missed.is_some().into());
        Ok(())
    }
}
