//! What an operator can ask of a source, and what the source reports of itself.

use std::time::Duration;

use super::Source;
use super::life_cycle::LifeCycle;
use super::pipeline::Pipeline;
use crate::member::Member;
use crate::wire::{Hello, Request, Resume, Role, State};
use crate::{
    ClientId, Closure, HostId, Index, Owner, Position, Rank, Rejected, Saving, Seq, SessionId, StationId,
    Time, Upgrade,
};

/// Long enough for an operator to ask every host twice. A restore can be held up for this long.
const ANNOUNCEMENT_TIME: Duration = Duration::from_secs(10);
const STILL_LOADING: &str = "the source is still loading the session's state; try again";
const NO_LONGER_SUSPENDED: &str = "the session is no longer suspended on that event, which was not dropped";
const MAY_HAVE_ENDED: &str = "its stations may have lost the record of a forced close or a restore, so resuming needs \
                              that risk to be accepted";

impl Source {
    pub fn request_move(&mut self, now: Time, to: Option<HostId>) {
        self.placement.request_move(now, to);
    }

    pub fn close(&mut self, force: bool) {
        self.closure = self.closure.max(if force { Closure::Closed } else { Closure::Closing });
    }

    pub fn announce_close(&mut self, now: Time) {
        self.close_announced_until = now + ANNOUNCEMENT_TIME;
    }

    pub fn close_as_announced(&mut self, now: Time) -> Result<(), String> {
        if !self.is_about_to_close(now) {
            return Err("the announcement of this close has lapsed".into());
        }
        self.close(false);
        Ok(())
    }

    pub fn close_for_save(&mut self, now: Time, as_announced: bool) -> Result<(), String> {
        if as_announced {
            self.close_as_announced(now)?;
        }
        self.close(false);
        self.closes_for_save = true;
        Ok(())
    }

    pub fn is_about_to_close(&self, now: Time) -> bool {
        self.closure == Closure::Closing || now < self.close_announced_until
    }

    pub fn bar(&mut self, client: ClientId) {
        self.barred.insert(client);
    }

    /// `None` unless it is serving, since the log may otherwise be behind, or of a history that has been given up.
    pub fn saved_through(&self, now: Time, member: &Member, client: ClientId, hello: &Hello) -> Option<Seq> {
        self.pipeline.as_ref()?.serving_since().filter(|_| member.consensus.has_lease(now))?;
        Some(hello.saved_through(&member.ledger()?.clients, client))
    }

    /// Accepting a loss after the confirmation lets hosts delete what the recovery left out.
    pub fn resume(&mut self, resume: Resume) -> Result<(), String> {
        if self.has_lost_its_records() {
            return resume.accept_loss.then(|| self.stations.vouch()).ok_or_else(|| MAY_HAVE_ENDED.into());
        }
        let pipeline = self.pipeline.as_mut().ok_or(STILL_LOADING)?;
        let accepts_loss = resume.accept_loss && pipeline.life_cycle.is_confirmed();
        let is_waiver = pipeline.life_cycle.confirmation.is_some() && resume.accept_loss;
        pipeline.life_cycle.resume(resume)?;
        if is_waiver {
            self.stations.vouch();
        }
        self.accepts_loss |= accepts_loss;
        Ok(())
    }

    /// Returns whether the suspension that began at `position` has ended as asked, and that is committed. Only what is
    /// committed can show how it ended, since a rival's request or this one's may yet be lost.
    pub fn end_suspension(
        &mut self,
        member: &Member,
        position: Position,
        drops_event: bool,
    ) -> Result<bool, String> {
        let has_begun = member.ledger_position().is_some_and(|it| it.index >= position.index);
        let Some(committed) = member.ledger().filter(|_| has_begun) else { return Ok(false) };
        if committed.suspension.as_ref().is_none_or(|it| it.position != position) {
            return match committed.given_up.contains(position) {
                Some(is_dropped) if is_dropped == drops_event => Ok(member.is_confirmed()),
                Some(true) => Err("another command has dropped that event".into()),
                Some(false) => Err(NO_LONGER_SUSPENDED.into()),
                None => {
                    Err("so many later events have been dropped that the fate of that one is not known"
                        .into())
                }
            };
        }
        self.pipeline.as_mut().map_or(Ok(()), |it| it.end_suspension(position, drops_event)).map(|()| false)
    }

    /// Does nothing while the pipeline is not open, since the operator asks until the owner is committed.
    pub fn log_owner(&mut self, session: SessionId, owner: Owner) -> Result<(), String> {
        // The next owner can be recorded only in tombstones, and the state is not served until it is.
        if self.lingering.is_some() {
            self.lingers = false;
        }
        self.pipeline
            .as_mut()
            .map_or(Ok(()), |pipeline| pipeline.life_cycle.log_owner(owner, owner.session == session))
    }

    pub fn give_way_to(&mut self, owner: Owner) {
        self.pipeline.iter_mut().for_each(|pipeline| pipeline.life_cycle.give_way_to(owner));
    }

    /// Does nothing while the pipeline is not open, since the operator asks until the outcome is committed.
    pub fn request_upgrade(
        &mut self,
        now: Time,
        member: &Member,
        upgrade: Upgrade,
        may_fail_inputs: bool,
    ) -> Result<(), String> {
        let Some(pipeline) = &self.pipeline else { return Ok(()) };
        // An upgrade that has been run is only waiting for its commit, and must not be reported as refused.
        if upgrade.number <= pipeline.life_cycle.upgrades() {
            return Ok(());
        }
        // An upgrade that cannot be run yet is not kept pending, since a pending one stops former members from
        // being released.
        let may_run =
            pipeline.life_cycle.may_upgrade()? && upgrade.number == pipeline.life_cycle.upgrades() + 1;
        if may_run { self.upgrader.request(now, member, upgrade, may_fail_inputs) } else { Ok(()) }
    }

    /// How many upgrades the whole log has, committed or not. `None` until the source has replayed it.
    pub fn upgrades(&self) -> Option<u64> {
        self.life_cycle().map(LifeCycle::upgrades)
    }

    /// Without the lease, another source may have taken a request.
    pub fn is_version_settled(&self, now: Time, member: &Member) -> bool {
        member.ledger().is_some_and(|committed| self.upgrades() == Some(committed.upgrades.attempts))
            && !self.upgrader.is_pending(now)
            && member.consensus.has_lease(now)
    }

    /// Returns whether it is committed. Does nothing while the pipeline is not open, since the operator asks until then.
    pub fn log_saving(&mut self, member: &Member, saving: Saving) -> bool {
        let open = self.pipeline.as_mut().zip(member.ledger());
        open.is_some_and(|(pipeline, committed)| pipeline.life_cycle.log_saving(saving, committed))
    }

    /// The same for a save of which nothing is known.
    pub fn log_save(&mut self, member: &Member) -> bool {
        let Some(committed) = member.ledger() else { return false };
        match committed.saving {
            Saving::Through(_) | Saving::Awaited => true,
            Saving::Never | Saving::Unwanted => self.log_saving(member, Saving::Through(Index(0))),
        }
    }

    /// Like [`log_saving`](Self::log_saving).
    pub fn log_rejections(&mut self, member: &Member, rejections: Vec<(Seq, Rejected)>) -> bool {
        let open = self.pipeline.as_mut().zip(member.ledger());
        open.is_some_and(|(pipeline, committed)| pipeline.log_rejections(rejections, committed))
    }

    pub fn last_answered(&self) -> Seq {
        self.pipeline.as_ref().map_or(Seq(0), Pipeline::last_answered)
    }

    pub fn is_stalled(&self, now: Time) -> bool {
        self.commit_watch.is_stalled(now)
    }

    pub fn collectors(&self, now: Time) -> impl Iterator<Item = ClientId> {
        self.pipeline.iter().flat_map(move |pipeline| pipeline.life_cycle.collectors(now))
    }

    pub fn awaits_service(&self) -> bool {
        self.life_cycle().is_some_and(LifeCycle::awaits_service)
    }

    /// The session's state, if other hosts keep its recovered log from being confirmed.
    pub fn awaits_hosts(&self) -> Option<State> {
        let rivals = self.life_cycle()?.awaited_rivals()?;
        Some(State::AwaitsHosts { silent: rivals.silent.clone(), ahead: rivals.ahead.clone() })
    }

    /// The same, if the stations do.
    pub fn awaits_stations(&self) -> Option<State> {
        self.life_cycle()?.confirmation.as_ref()?.awaits_stations()
    }

    /// See [`Stations::need_an_operator`](super::Stations::need_an_operator).
    pub fn has_lost_its_records(&self) -> bool {
        self.life_cycle().is_some_and(LifeCycle::is_confirmed) && self.stations.need_an_operator()
    }

    /// The stations, if none of them answers.
    pub fn silent_stations(&self, now: Time) -> Option<Vec<StationId>> {
        self.stations.all_silent(now)
    }

    /// See [`SessionStatus::is_noted`](crate::wire::SessionStatus::is_noted).
    pub fn is_noted(&self) -> bool {
        self.stations.has_noted()
    }

    /// Whether a station has noted the commit that has this request's outcome, or none ever will.
    pub fn may_report_commit(&mut self, now: Time, request: Request) -> bool {
        // `resume` names the session as its own owner before it gives the word without which nothing is noted.
        let is_own = matches!(request, Request::LogOwner { session, owner } if owner.session == session);
        let is_unrecorded =
            matches!(request, Request::Bar { client, .. } if !self.stations.has_recorded_bar(client));
        self.life_cycle().is_some_and(LifeCycle::is_taken)
            || (is_own && self.has_lost_its_records())
            || (!is_unrecorded && self.unnoted.may_answer(now, &mut self.stations, request))
    }

    pub fn seed_mark(&mut self) -> Result<(), String> {
        if self.has_lost_its_records() {
            self.stations.vouch();
        }
        let pipeline = self.pipeline.as_mut().ok_or(STILL_LOADING)?;
        let Some(confirmation) = &mut pipeline.life_cycle.confirmation else { return Ok(()) };
        confirmation.seed_mark().map(|()| self.stations.vouch())
    }

    pub fn show_loss(&mut self, mark: Rank) -> Result<(), String> {
        let confirmation = self.pipeline.as_mut().and_then(|it| it.life_cycle.confirmation.as_mut());
        confirmation.map_or(Ok(()), |it| it.show_loss(mark))
    }

    pub fn role(&self, now: Time) -> Role {
        let next = self.placement.next(now);
        let (successor, fence_after) = (next.map(|next| next.to), next.map(|next| next.after));
        Role::Source { successor, standby: self.placement.standby(), fence_after }
    }
}

/// The entries of recoveries that are not confirmed do not count.
pub(super) fn has_only_its_founding(member: &Member) -> bool {
    let consensus = &member.consensus;
    consensus.crew().served_part(consensus.end()).index.0
        <= consensus.spec.start().index.0 + crate::FOUNDING_ENTRIES.0
}
