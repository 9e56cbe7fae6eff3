//! A member's live copy: giving it work, taking its reports, and dropping it.

use std::time::Duration;

use super::Member;
use crate::context::{Context, Need};
use crate::{Batch, CopyReport, Crew, EntryKind, Notice, Origin, Outcome, Ran, Time, Usage};

const REBUILD_AFTER: Duration = Duration::from_millis(250);
/// How soon a copy that was refused memory is tried again.
const AFFORD_AFTER: Duration = Duration::from_secs(1);

impl Member {
    /// Has a source's copy run new turns.
    pub fn run(&mut self, ctx: &mut Context, batch: Batch) {
        self.copy.as_mut().expect("the batch was made for a copy").run(ctx, batch);
    }

    /// Whether these are the turns that belong at the end of the log.
    pub fn expects(&self, ran: &Ran) -> bool {
        ran.outcome.position == self.consensus.next_position()
            && self.copy().is_some_and(|copy| copy.expects(std::slice::from_ref(&ran.outcome)))
    }

    /// Logs turns that it [`expects`](Self::expects).
    pub fn log_turns(&mut self, ctx: &mut Context, ran: Ran, usage: Usage) {
        let Some(copy) = &mut self.copy else { return };
        copy.on_done(ctx.now, vec![ran.outcome], usage);
        self.consensus.propose(ctx, EntryKind::Turns, ran.data);
    }

    pub fn log_crew_ahead_of_batches(&mut self, ctx: &mut Context, crew: Crew) {
        self.consensus.propose_crew(ctx, crew);
        self.copy.iter_mut().for_each(|copy| copy.pass_over(self.consensus.end()));
    }

    /// Takes any report but that of a source's turns.
    pub fn on_copy(&mut self, ctx: &mut Context, report: CopyReport) {
        let Some(copy) = &mut self.copy else { return };
        if let Origin::Base(base) = copy.origin {
            self.bases.note_load(base, matches!(report, CopyReport::CorruptBase(_)));
            if copy.is_building() && matches!(report, CopyReport::Ready { .. }) {
                self.bases.note_sound(base);
            }
        }
        match report {
            // A member that was away has not been told of every version that its base and log name.
            CopyReport::Ready { position, ledger } => {
                ledger.upgrades.bundle().into_iter().for_each(|it| self.consensus.keep_version(ctx, it));
                copy.on_ready(ctx.now, position, *ledger);
                if !self.is_paused && !self.consensus.is_leader() {
                    copy.take_lines_if_behind(ctx, self.consensus.end().index, self.needs);
                }
            }
            CopyReport::Replayed { .. } if copy.is_stray() => copy.discard_report(ctx.now),
            CopyReport::Replayed { outcomes, usage } if copy.expects(&outcomes) => {
                let upgrades = outcomes.iter().filter_map(Outcome::upgrade);
                upgrades.for_each(|bundle| self.consensus.keep_version(ctx, bundle));
                copy.on_done(ctx.now, outcomes, usage)
            }
            CopyReport::Replayed { .. } => {
                ctx.notice(Notice::CopyFailed("its reports came out of order".into()));
                self.drop_copy(ctx);
            }
            // This member is no longer the source, so those turns will never be logged.
            CopyReport::Ran { ran, .. } => {
                copy.discard_report(ctx.now);
                if ran.is_spoiled || !(copy.is_stray() || copy.stray(ctx)) {
                    self.drop_copy(ctx);
                }
            }
            CopyReport::Diverged(divergence) => {
                ctx.notice(Notice::Diverged { position: divergence.position, why: divergence.why });
                self.invalidate_copy(ctx);
            }
            // The donor was lost part of the way, which says nothing against the base.
            CopyReport::Failed(why) if copy.is_taking_lines() || copy.is_stray() => {
                ctx.notice(Notice::CopyFailed(why));
                self.drop_copy(ctx);
            }
            CopyReport::Failed(why) | CopyReport::CorruptBase(why) => {
                ctx.notice(Notice::CopyFailed(why));
                self.invalidate_copy(ctx);
            }
            CopyReport::LacksMemory { why, bytes } => {
                self.refused_bytes = bytes;
                ctx.notice(Notice::CopyFailed(why));
                (self.rebuild_at, self.lacks_memory) = (ctx.now + AFFORD_AFTER, true);
                self.drop_copy(ctx);
            }
        }
    }

    /// How much memory its copy takes, or would need if it had one.
    pub fn wanted_bytes(&self) -> u64 {
        self.consensus.state_bytes().max(if self.lacks_memory { self.refused_bytes } else { 0 })
    }

    /// Another session needs the memory more, and is given `time` to take it.
    pub fn give_up_memory(&mut self, ctx: &mut Context, time: Duration) {
        if self.copy.is_some() {
            ctx.notice(Notice::CopyFailed("a session that has no copy on any host needs its memory".into()));
        }
        (self.rebuild_at, self.lacks_memory) = (ctx.now + time, true);
        self.drop_copy(ctx);
    }

    pub fn drop_copy(&mut self, ctx: &mut Context) {
        if self.copy.take().is_some() {
            self.bases.copy_dropped();
            ctx.need(Need::DropCopy(ctx.session));
        }
    }

    /// Drops a copy that failed or diverged. The next is built from another host's state if any
    /// can be had, since the fault may lie in the base.
    fn invalidate_copy(&mut self, ctx: &mut Context) {
        let fetching =
            self.copy.as_ref().is_some_and(|copy| copy.origin == Origin::Fetch && copy.is_building());
        if let Some(base) = self.bases.to_build_from(&self.consensus, false).filter(|_| !fetching) {
            self.bases.distrust(base);
        }
        self.rebuild_at = ctx.now + REBUILD_AFTER;
        self.drop_copy(ctx);
    }

    /// Brings the copy up to the log, and its ledger up to the commit.
    pub fn advance(&mut self, ctx: &mut Context, eager: bool) {
        // A copy that is not hot yet will want the entries that arrive meanwhile, and memory is
        // cheaper than reading them back from a log that every session on the host shares.
        let catching_up = self.copy.as_ref().is_some_and(|copy| !copy.is_hot(ctx.now)) && !self.is_paused;
        let extra = if catching_up { self.needs.state_bytes as usize / 4 } else { 0 };
        let applied = self.consensus.applied();
        self.consensus.log_mut().evict(ctx.now, applied, ctx.host.settings.log_cache_bytes + extra);

        self.review_disk(ctx);
        let Some(copy) = &mut self.copy else { return };
        let is_limited = self.consensus.is_leader() && !self.is_discarded;
        let through = if is_limited { self.consensus.rebuildable() } else { self.consensus.committed() };
        if !copy.release(ctx, &self.consensus, through) && !copy.stray(ctx) {
            self.drop_copy(ctx);
        } else if !self.is_paused || self.source_is_stopped {
            copy.feed(ctx, &mut self.consensus, eager);
        }
    }

    /// For a follower that is not polled as its log grows. Returns when it must be, if it has a running copy.
    pub fn next_replay(&mut self, now: Time) -> Option<Time> {
        self.copy.as_mut()?.follow_end(now, &self.consensus)
    }

    /// Works out whether this host's disk alone could rebuild the session.
    fn review_disk(&mut self, ctx: &mut Context) {
        if let Some(unseen) = self.consensus.versions().unseen {
            // The entry may have been replaced, and the log may now be shorter.
            let from = unseen.from.min(self.consensus.end().index);
            let is_prepared = unseen.bundle.is_some() && unseen.bundle == self.preparation.ready();
            if is_prepared || self.copy().is_some_and(|copy| copy.has_reached(from)) {
                self.consensus.record_versions(ctx, self.consensus.versions().all_seen());
            }
        }
        self.lacks_bundle = ctx.host.missing_bundles.contains(&self.bundle());
        self.consensus.set_can_rebuild(ctx.now, self.base_with_bundles().is_some());
    }
}
