//! Where a session is in its life: recovered, suspended, owning its state, upgraded, saved or closing.
//!
//! A source decides these things in the order of its log, and so by what they will be once all of that is committed.

use std::collections::BTreeSet;
use std::time::Duration;

use super::collectors::Collectors;
use super::confirmation::Confirmation;
use super::finishing::{Activity, Finish};
use super::kept_outputs::KeptOutputs;
use super::rivals::Rivals;
use crate::context::Context;
use crate::ledger::EVERY_RECOVERY;
use crate::member::{Consensus, LocalClients, Member};
use crate::wire::{CLOSED_SINCE, DISPUTED, NO_MORE_TURNS, NOT_OWNER, Resume};
use crate::{
    ClientId, Closure, Crew, Dispute, End, Facts, Index, Ledger, Note, Owner, Ownership, Position,
    ProtocolVersion, Saving, Seq, SessionId, Tenure, Time,
};

pub(super) struct LifeCycle {
    /// Notes for the next entry. They cause one to be written at once.
    pub notes: Vec<Note>,
    pub confirmation: Option<Confirmation>,
    /// A client has objected after this term had served. Clients believe no dispute from such a term.
    pub is_disputed_late: bool,
    /// The entry with the failure that has suspended the session.
    suspended: Option<Position>,
    /// The suspension is one that ends by itself, and when it does, once this source has begun to wait.
    awaits_memory: bool,
    retry_at: Option<Time>,
    finish: Finish,
    closure: Closure,
    is_final: bool,
    ownership: Ownership,
    upgrades: u64,
    saving: Saving,
    /// Set once the close is committed.
    collectors: Option<Collectors>,
    kept: KeptOutputs,
    /// The clients that this pipeline has barred, whether or not that is committed yet.
    barred: BTreeSet<ClientId>,
    /// `None` if the site has no station.
    recorded: Option<Recorded>,
    /// It is closing, and waits for nothing but a station's record of that.
    is_ready_to_close: bool,
}

/// What some station has on its disk. See [`Facts`].
#[derive(Clone, Copy)]
struct Recorded {
    is_closed: bool,
    is_taken: bool,
    last_rejected: Seq,
}

/// Each attempt that fails costs the source its copy. The wait begins again at a handover, so it must be shorter than a stay.
const MEMORY_RETRY: Duration = Duration::from_secs(5);
const HALF_HANDLED: &str = "the event cannot be dropped, because the app has handled a part of it and has steps left. \
     Resume without --drop-event to run those, or upgrade the app to abandon them";
const AWAITS_MEMORY: &str = "the event cannot be dropped, because it only waits for the hosts' memory. Resume without \
     --drop-event to try it once more, and it is dropped if it still finds none";

impl LifeCycle {
    /// `ledger` is that of the whole log, committed or not.
    pub fn of(ledger: &Ledger, consensus: &Consensus) -> Self {
        Self {
            notes: Vec::new(),
            confirmation: Confirmation::of(ledger, consensus.crew(), consensus.objections_until),
            is_disputed_late: false,
            suspended: ledger.suspension.as_ref().map(|it| it.position),
            awaits_memory: ledger.suspension.as_ref().is_some_and(|it| it.awaits_memory),
            retry_at: None,
            finish: Finish::of(ledger),
            closure: ledger.closure,
            is_final: ledger.is_final,
            ownership: ledger.ownership,
            upgrades: ledger.upgrades.attempts,
            saving: ledger.saving,
            collectors: None,
            kept: KeptOutputs::of(ledger),
            barred: BTreeSet::new(),
            recorded: None,
            is_ready_to_close: false,
        }
    }

    /// Logs what the stations know and the log does not: it may have been put back, or have been out of an operator's reach.
    pub fn heed(&mut self, session: SessionId, facts: Option<&Facts>) {
        self.recorded = facts.map(|it| Recorded {
            is_closed: it.end != End::Open,
            is_taken: it.is_taken_from(session),
            last_rejected: it.last_rejected.unwrap_or_default(),
        });
        let Some(facts) = facts.filter(|_| self.closure != Closure::Closed) else { return };
        if let Some(owner) = facts.owner.filter(|owner| owner.session != session) {
            self.give_way_to(owner);
        }
        if facts.is_saved && self.saving == Saving::Never && self.confirmation.is_none() {
            self.saving = Saving::Through(Index(0));
            self.notes.push(Note::Saving(self.saving));
        }
    }

    /// Whether a station has a close, and this log is from before that. One that has run its last turn may finish closing.
    pub fn is_closed_since(&self) -> bool {
        self.recorded.is_some_and(|it| it.is_closed) && !self.is_final && self.closure != Closure::Closed
    }

    /// See [`Facts::is_taken_from`]. Its stations then note nothing, so its clients can be shown nothing more.
    pub fn is_taken(&self) -> bool {
        self.recorded.is_some_and(|it| it.is_taken)
    }

    pub fn is_ready_to_close(&self) -> bool {
        self.is_ready_to_close
    }

    pub fn awaits_record(&self, committed: &Ledger) -> bool {
        self.recorded.is_some_and(|it| {
            (self.is_ready_to_close && !it.is_closed) || it.last_rejected < committed.last_rejected()
        })
    }

    /// A rejection is recorded before any later effect is called, so that a restore learns of it even if the log is lost.
    pub fn may_call(&self, committed: &Ledger) -> bool {
        committed.may_call() && committed.ownership == self.ownership && !self.awaits_record(committed)
    }

    pub fn closure(&self) -> Closure {
        self.closure
    }

    pub fn is_suspended(&self) -> bool {
        self.suspended.is_some()
    }

    /// Not while a recovered log is unconfirmed, since that may need no operator.
    pub fn is_stopped_by(&self, suspension: Position) -> bool {
        self.suspended == Some(suspension) && self.is_confirmed()
    }

    pub fn suspend(&mut self, position: Position, awaits_memory: bool) {
        (self.suspended, self.awaits_memory, self.retry_at) = (Some(position), awaits_memory, None);
    }

    pub fn retry_if_due(&mut self, ctx: &mut Context) {
        if self.is_suspended() && self.awaits_memory && self.is_otherwise_open() {
            let at = *self.retry_at.get_or_insert(ctx.now + MEMORY_RETRY);
            if ctx.is_due(at) {
                self.suspended = None;
                self.notes.push(Note::Retrying);
            }
        }
    }

    pub fn count_upgrade(&mut self) {
        self.upgrades += 1;
    }

    /// Whether a recovery waits only for the service.
    pub fn awaits_service(&self) -> bool {
        self.confirmation.as_ref().is_some_and(Confirmation::awaits_service)
    }

    pub fn is_confirmed(&self) -> bool {
        self.confirmation.is_none()
    }

    pub fn awaited_rivals(&self) -> Option<&Rivals> {
        self.confirmation.as_ref()?.awaited_rivals()
    }

    pub fn is_in_doubt(&self) -> bool {
        self.confirmation.as_ref().is_some_and(Confirmation::is_in_doubt)
    }

    pub fn set_rivals(&mut self, rivals: Rivals) {
        if let Some(confirmation) = &mut self.confirmation {
            confirmation.set_rivals(rivals);
        }
    }

    /// Logs a confirmation that is complete: first in the crew, and then in the ledger, which lets turns run.
    /// No batch may be running. Returns the clients that an operator has barred with it.
    pub fn log_confirmation(&mut self, ctx: &mut Context, member: &mut Member) -> Vec<ClientId> {
        let consensus = &mut member.consensus;
        let Some(crew) = self.confirmation.as_ref().and_then(|it| it.conclude(consensus.crew())) else {
            return Vec::new();
        };
        // Followers store the end of a joint crew only once they know it to be committed, so they could forget this.
        if !consensus.can_change_crew(ctx.now) || consensus.crew().is_joint() || self.is_closed_since() {
            return Vec::new();
        }
        let awaits_range = self.confirmation.as_ref().is_some_and(Confirmation::awaits_range);
        if !(awaits_range && consensus.crew().is_confirmed()) {
            consensus.propose_crew(ctx, crew);
            member.advance(ctx, true);
        }
        if awaits_range {
            return Vec::new();
        }
        let mut barred = Vec::new();
        for note in self.confirmation.take().into_iter().flat_map(Confirmation::into_notes) {
            if let Note::Barred(client) = note {
                barred.push(client);
            }
            self.notes.push(note);
        }
        barred
    }

    /// Takes the confirmation back. It is too late for that once a close has run its last turn.
    pub fn dispute(&mut self, committed: &Ledger, crew: &Crew, dispute: Dispute) -> bool {
        self.is_disputed_late = !self.is_final && self.closure != Closure::Closed;
        if self.is_disputed_late {
            self.notes.push(Note::Disputed(Box::new(dispute.clone())));
            self.confirmation = Some(Confirmation::new(committed, crew, dispute, Time::ZERO));
        }
        self.is_disputed_late
    }

    pub fn is_finishing(&self) -> bool {
        self.finish != Finish::Unasked && self.closure == Closure::Open
    }

    pub fn takes_inputs(&self) -> bool {
        self.finish == Finish::Unasked && self.closure == Closure::Open
    }

    /// Carries on with a close that is `asked` for or that the log has begun. The app is first given its answers, unless
    /// it cannot run, or a save is to keep the effects for a restored session.
    pub fn finish_and_close(&mut self, ctx: &mut Context, member: &Member, app: Activity, asked: Closure) {
        if asked == Closure::Closing && self.finish == Finish::Unasked {
            self.finish = Finish::Asked;
        }
        if asked == Closure::Closed || !self.is_finishing() {
            return self.close(asked);
        }
        let owes_last_turn = || member.copy().is_some_and(|it| it.newest_ledger().owes_last_turn());
        // A power cut must not cost the app its answers, or its last turn.
        let is_recovering = self.confirmation.as_ref().is_some_and(|it| !it.is_disputed())
            && (self.finish == Finish::Logged || owes_last_turn());
        let can_run = (self.is_open_for_turns() || is_recovering) && !member.is_paused;
        if !can_run && member.version() >= ProtocolVersion::SEVEN && owes_last_turn() {
            self.notes.push(Note::NoLastTurn);
        }
        if !can_run || self.saving == Saving::Awaited || self.finish.poll(ctx, member, app, &mut self.notes) {
            self.close(Closure::Closing);
        }
    }

    /// Both notes go in one entry, so no session that serves on is left awaiting a save.
    pub fn close_for_save(&mut self) {
        if self.closure == Closure::Open {
            self.saving = Saving::Awaited;
            self.notes.push(Note::Saving(self.saving));
            self.close(Closure::Closing);
        }
    }

    pub fn close(&mut self, closure: Closure) {
        if closure > self.closure {
            self.closure = closure;
            self.notes.push(Note::Closure(closure));
        }
    }

    /// Returns whether it is `committed`, or something is that asks for as much. Commands repeat their requests, so two
    /// that could each replace the other's note would do so until they gave up.
    pub fn log_saving(&mut self, saving: Saving, committed: &Ledger) -> bool {
        let is_noted = match (self.saving, saving) {
            (Saving::Through(noted), Saving::Through(saved)) => noted >= saved,
            // The save that is awaited comes after the turns have stopped, and is not one that has only begun.
            (Saving::Awaited, Saving::Through(saved)) => self.closure == Closure::Open || saved == Index(0),
            // Hosts may remember an old save for good, and a close that is repeated passes that on each time.
            (Saving::Unwanted, Saving::Through(Index(0))) => !committed.takes_inputs(),
            (noted, _) => noted == saving,
        };
        if !is_noted && self.closure != Closure::Closed {
            self.saving = saving;
            self.notes.push(Note::Saving(saving));
        }
        is_noted && committed.saving == self.saving
    }

    /// Waits while a recovered log is unconfirmed: without the client's account, any newcomer could confirm it.
    pub fn bar(&mut self, clients: &BTreeSet<ClientId>, member: &Member) {
        if self.confirmation.is_some() || self.closure == Closure::Closed {
            return;
        }
        for &client in clients {
            let is_logged = || member.ledger().is_some_and(|it| it.clients.is_barred(client));
            if self.barred.insert(client) && !is_logged() {
                self.notes.push(Note::Barred(client));
            }
        }
    }

    /// Ends the wait of an unconfirmed recovery, if there is one.
    pub fn resume(&mut self, resume: Resume) -> Result<(), String> {
        if self.is_closed_since() {
            return Err(CLOSED_SINCE.into());
        }
        if self.closure == Closure::Open && self.ownership.tenure != Tenure::Current {
            return Err("another session with this state has taken it over".into());
        }
        if let Some(confirmation) = &mut self.confirmation {
            return confirmation.waive(resume);
        }
        if !self.takes_inputs() {
            return Err(NO_MORE_TURNS.into());
        }
        Ok(())
    }

    /// Only for a session that [is stopped by](Self::is_stopped_by) its suspension.
    pub fn end_suspension(&mut self) -> Result<(), String> {
        self.resume(Resume::default())?;
        self.notes.extend(self.suspended.take().map(|_| Note::Resumed));
        Ok(())
    }

    /// The same.
    pub fn resume_without_event(&mut self, has_kept_event: bool, has_steps: bool) -> Result<(), String> {
        // A step that only waits for memory has not failed, as far as the app knows.
        let is_that_event = has_kept_event && !(has_steps && self.awaits_memory);
        if !is_that_event && (has_steps || self.awaits_memory) {
            return Err(if has_steps { HALF_HANDLED } else { AWAITS_MEMORY }.into());
        }
        let given_up = self.suspended.map(|position| Note::GivenUp(position.into()));
        self.end_suspension()?;
        self.notes.extend(given_up);
        Ok(())
    }

    /// This and resuming are decided in the order of the log, so only one of two rivals succeeds.
    pub fn log_owner(&mut self, owner: Owner, is_own: bool) -> Result<(), String> {
        // Members copy the owner into their tombstones as soon as they see the close.
        if self.closure == Closure::Closed || self.ownership.recorded == Some(owner) {
            return Ok(());
        }
        owner.check_follows(self.ownership.recorded)?;
        let awaits_operator =
            self.is_suspended() || self.confirmation.as_ref().is_some_and(Confirmation::is_disputed);
        let is_stopped = (awaits_operator && self.takes_inputs()) || self.is_closed_since();
        if !is_own && self.ownership.tenure == Tenure::Current && !is_stopped {
            return Err("the session is neither suspended nor closed, and can still emit".into());
        }
        self.ownership.record(owner, is_own);
        self.notes.push(Note::Owner { owner, is_own });
        Ok(())
    }

    /// Stops the session if this other one has had the state since, which a log that was put back has forgotten.
    pub fn give_way_to(&mut self, owner: Owner) {
        let is_later = owner.epoch > self.ownership.recorded.map_or(0, |it| it.epoch);
        if is_later && self.closure != Closure::Closed {
            self.ownership.record(owner, false);
            self.notes.push(Note::Owner { owner, is_own: false });
        }
    }

    /// How many upgrades have been tried.
    pub fn upgrades(&self) -> u64 {
        self.upgrades
    }

    /// A suspended session may be upgraded, since that is how its app is fixed. False while a recovered log waits
    /// to be confirmed, which may need no operator.
    pub fn may_upgrade(&self) -> Result<bool, &'static str> {
        match () {
            () if self.is_closed_since() => Err(CLOSED_SINCE),
            () if !self.takes_inputs() => Err(NO_MORE_TURNS),
            () if self.ownership.tenure != Tenure::Current => Err(NOT_OWNER),
            () if self.confirmation.as_ref().is_some_and(Confirmation::is_disputed) => Err(DISPUTED),
            () => Ok(self.confirmation.is_none()),
        }
    }

    pub fn is_open_for_turns(&self) -> bool {
        !self.is_suspended() && self.is_otherwise_open()
    }

    /// Whether it would be open for turns but for a suspension.
    pub fn is_otherwise_open(&self) -> bool {
        let is_owner = self.ownership.tenure == Tenure::Current && !self.is_closed_since();
        is_owner && self.confirmation.is_none() && self.closure == Closure::Open
    }

    pub fn has_delivered_outputs(
        &mut self,
        now: Time,
        committed: &Ledger,
        local_clients: &LocalClients,
        can_serve: bool,
    ) -> bool {
        if self.is_taken() {
            return true;
        }
        let collectors = self.collectors.get_or_insert_with(|| Collectors::new(now, &committed.clients));
        if !can_serve {
            collectors.restart_waits(now);
        }
        collectors.are_done(now, &committed.clients, local_clients)
    }

    /// Call it before [`wind_down`](Self::wind_down), so that the log has what is kept by the time that it has the close.
    pub fn keep_outputs(
        &mut self,
        ctx: &mut Context,
        committed: &Ledger,
        local_clients: &LocalClients,
        can_serve: bool,
        version: ProtocolVersion,
    ) {
        // Once the log is final, such a client is told that it has come too late.
        if version >= ProtocolVersion::SEVEN && self.closure == Closure::Closing && !self.is_final {
            self.kept.let_join(committed, local_clients, &mut self.notes);
        }
        self.kept.begin(committed, local_clients, &mut self.notes);
        self.kept.count_down(ctx, committed, can_serve, &mut self.notes);
    }

    /// The clients that a close waits for.
    pub fn collectors(&self, now: Time) -> impl Iterator<Item = ClientId> {
        self.collectors.iter().flat_map(move |collectors| collectors.awaited(now))
    }

    /// A closing session is closed when the service's last answer is in, every connected client has its outputs, and
    /// no save is awaited. A station records that first, so no backup can undo a close that anyone has seen.
    pub fn wind_down(
        &mut self,
        now: Time,
        committed: &Ledger,
        local_clients: &LocalClients,
        can_serve: bool,
    ) {
        if committed.closure != Closure::Closing || self.confirmation.is_some() {
            return;
        }
        let has_delivered = self.has_delivered_outputs(now, committed, local_clients, can_serve)
            && !committed.owes_effects()
            && !committed.owes_calls();
        let owes_nothing = has_delivered && committed.saving == self.saving && !committed.awaits_save();
        self.is_ready_to_close = owes_nothing && committed.is_final;
        if owes_nothing && self.recorded.is_none_or(|it| it.is_closed) {
            self.close(Closure::Closed);
            self.notes.push(Note::Vouched(EVERY_RECOVERY));
        } else if !std::mem::replace(&mut self.is_final, true) {
            self.notes.push(Note::Final);
        }
    }
}

#[cfg(test)]
mod tests;
