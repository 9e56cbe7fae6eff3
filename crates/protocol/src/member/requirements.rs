//! What the source asks a member to hold and how soon, and how the member gets it.

use std::time::Duration;

use super::{Member, Projection, projection};
use crate::context::Context;
use crate::{BaseKind, BundleHash, HostId, Index, Origin, Position, Priority, Urgency};

/// What a member should hold, and where it can get it.
pub(crate) struct Requirements<'a> {
    pub donors: &'a [HostId],
    pub base: BaseKind,
    pub urgency: Urgency,
    pub waits_to_load: bool,
    pub trim_through: Index,
    pub turn_rate: f32,
    pub catching_up: bool,
    pub bundle: Option<BundleHash>,
}

impl Member {
    /// Makes sure that there is a base and a copy, and trims the log.
    pub fn meet_requirements(&mut self, ctx: &mut Context, requirements: &Requirements) {
        // On a full disk, the old state would for ever take the room that the new one needs.
        let needs_room = ctx.host.disk_failing && !requirements.donors.is_empty();
        let checked = self.bases.checked(&self.consensus);
        if checked.and(self.base_with_bundles()).is_some() || needs_room {
            self.consensus.drop_former_logs(ctx);
        }
        self.bases.delete_obsolete(ctx, &self.consensus, needs_room);
        self.preparation.want(ctx, &self.consensus, requirements.bundle);
        self.review_versions(ctx);
        self.note_size();
        if self.copy.as_ref().is_some_and(|copy| copy.is_behind_damage(&self.consensus)) {
            self.drop_copy(ctx);
        }
        self.lacks_memory &= !self.copy.as_ref().is_some_and(|copy| copy.is_hot(ctx.now));
        let donor = self.bases.donor(requirements.donors, requirements.base);
        let held = self.bases.held(&self.consensus);
        if self.copy.as_mut().is_some_and(|copy| !copy.mend(ctx, donor, !self.source_is_stopped)) {
            self.drop_copy(ctx);
        }

        // A copy that cannot keep up never cuts a base, so only a fetched one lets its log be trimmed.
        let is_outgrown =
            self.bases.is_outgrown(ctx, &self.consensus, self.needs.state_bytes, self.sets_soon);
        // Entries that an unconfirmed recovery has left out can be replayed on no later base. No turn runs meanwhile.
        let recovered_end = self.consensus.crew().served_end().filter(|_| !ctx.host.disk_failing);
        let keeps_base = held.zip(recovered_end).is_some_and(|(base, end)| base <= end);
        let is_held = self.is_paused && !self.source_is_stopped;
        let must_restart = |copy: &Projection| {
            copy.needs_newer_base(ctx, requirements)
                || (is_outgrown && copy.cannot_catch_up(ctx.now, requirements, is_held))
        };
        let wants_new_base =
            !keeps_base && self.copy.as_ref().map_or(self.lacks_memory && is_outgrown, must_restart);
        if let Some(donor) = donor
            && (self.bases.awaits_needless_cut(requirements) || (self.bases.can_start(ctx) && wants_new_base))
        {
            self.drop_copy(ctx);
            self.fetch_copy(ctx, donor, requirements);
        }
        // Until a voter has done so, it does not count as a disk that can rebuild the session.
        let must_load_bundle = self.consensus.versions().unseen.is_some()
            && self.consensus.crew().voters.contains(&self.consensus.me);
        match &mut self.copy {
            Some(_) if is_held => {}
            Some(copy) if self.is_paused => {
                donor.into_iter().for_each(|donor| copy.delta_sync_to_spare_replay(ctx, donor))
            }
            Some(copy) => {
                donor.into_iter().for_each(|donor| copy.delta_sync_if_behind(ctx, donor, requirements))
            }
            None if requirements.waits_to_load
                && !must_load_bundle
                && self.bases.to_build_from(&self.consensus, false).is_some() => {}
            None if ctx.now >= self.rebuild_at => self.build(ctx, donor, requirements),
            None => {}
        }

        let lacking = held.is_none() && !self.bases.awaits_commit(&self.consensus);
        if held.is_none() {
            self.bases.hurry(ctx, requirements);
        }
        // A base from before an upgrade would keep the old bundle, and have every rebuild run the upgrade again.
        // One from before parking would have a waking session replay its log.
        let least = self.upgraded_at().max(self.parked_at().filter(|_| self.parking.is_settling));
        let is_outdated = !self.bases.awaits_commit(&self.consensus)
            && held.zip(least).is_some_and(|(base, index)| base.index < index);
        // A missing base does not wait for a copy that is paused or behind, unless that copy may yet diverge.
        let should_cut = |copy: &Projection| {
            let is_usable =
                copy.has_reached(self.consensus.log().readable_after()) && self.bases.trusts(copy.origin);
            let is_long =
                is_outgrown || copy.meter.is_slow_to_rebuild(self.needs.state_bytes, self.loads_first);
            (lacking && is_usable) || ((lacking || is_outdated || is_long) && copy.is_hot(ctx.now))
        };
        let wants_to_cut =
            !keeps_base && self.bases.can_start(ctx) && self.copy.as_ref().is_some_and(should_cut);
        if wants_to_cut {
            // A save would wait for the end of its own copy's turn.
            let is_busy = self.copy.as_ref().is_some_and(|copy| !copy.is_idle());
            match donor.filter(|_| lacking && is_busy && requirements.base.may_be_stored()) {
                Some(donor) => self.bases.fetch(ctx, donor, requirements),
                None => {
                    self.bases.save(ctx, if lacking { Priority::Repair } else { Priority::Spare });
                    self.copy.iter_mut().for_each(|copy| copy.meter.since_base = Duration::ZERO);
                }
            }
        }

        let sound = if needs_room { held } else { checked };
        if let Some(base) = sound.filter(|_| self.consensus.former_logs().is_empty()) {
            let copy_needs = self.copy.as_ref().map_or(base, Projection::needs_log_after);
            // No follower can be sent entries that cannot be read, so trimming them does not wait for any follower.
            let unwanted = requirements.trim_through.max(self.consensus.log().readable_after());
            self.consensus.trim(ctx, unwanted.min(base.index).min(copy_needs.index));
        }
    }

    pub fn on_base_stored(&mut self, ctx: &mut Context, base: Option<Position>) {
        self.bases.on_stored(ctx.now, &self.consensus, base);
        if base.is_none() && self.copy.as_ref().is_some_and(|c| c.origin == Origin::Fetch && c.is_building())
        {
            self.drop_copy(ctx);
        }
    }

    fn build(&mut self, ctx: &mut Context, donor: Option<HostId>, requirements: &Requirements) {
        let origin = match (self.bases.to_build_from(&self.consensus, donor.is_none()), donor) {
            (Some(Position::GENESIS), _) => Origin::Genesis,
            (Some(base), _) => Origin::Base(base),
            (None, Some(donor))
                if self.bases.can_start(ctx) && !self.bases.awaits_commit(&self.consensus) =>
            {
                return self.fetch_copy(ctx, donor, requirements);
            }
            (None, _) => return,
        };
        self.start_copy(ctx, origin);
    }

    fn fetch_copy(&mut self, ctx: &mut Context, donor: HostId, requirements: &Requirements) {
        let is_kept =
            requirements.base == BaseKind::Cut && projection::pace(ctx, self.needs, None).wants_cut_kept();
        let base = if is_kept { BaseKind::KeptCut } else { requirements.base };
        self.bases.fetch(ctx, donor, &Requirements { base, ..*requirements });
        self.start_copy(ctx, Origin::Fetch);
        self.copy.iter_mut().filter(|_| is_kept).for_each(|copy| copy.expect_kept_cut(donor));
    }

    fn start_copy(&mut self, ctx: &mut Context, origin: Origin) {
        let bundle = self.preparation.wanted().unwrap_or(self.consensus.versions().current);
        self.copy = Some(Projection::build(ctx, &self.consensus, origin, bundle));
    }

    /// Only a copy at the log's end can show that an upgrade has made the state smaller.
    fn note_size(&mut self) {
        let is_current =
            |copy: &&Projection| copy.state_bytes > 0 && copy.has_reached(self.consensus.end().index);
        let known = self.consensus.state_bytes().max(self.needs.state_bytes);
        self.consensus
            .note_state_bytes(self.copy().filter(is_current).map_or(known, |copy| copy.state_bytes));
    }

    /// Other versions can be forgotten once the log starts after the last upgrade, since no base from before its start
    /// is ever used, and while the copy is close enough to the log's end to show that no further one is there.
    fn review_versions(&mut self, ctx: &mut Context) {
        let (known, log) = (self.consensus.versions(), &self.consensus.log().outline);
        let (current, wanted) = (self.bundle(), self.preparation.wanted());
        let has_seen_all = self.ledger().is_some()
            && self.copy().is_some_and(|copy| copy.is_hot(ctx.now) && copy.newest_upgrade().is_none());
        let may_forget = has_seen_all
            && self.consensus.former_logs().is_empty()
            && self.upgraded_at().is_none_or(|index| log.start.index >= index);
        let kept = if may_forget { known.without_others(current) } else { known.clone() };
        self.consensus.record_versions(ctx, kept.with(current, wanted));
    }
}
