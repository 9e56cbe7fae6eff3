//! The bases on a member's disk, and the one that is being fetched or saved.
//!
//! A member saves a new base once its log has grown by half the state's size, or by up to the whole size on a host that has
//! few sessions or sets within 60 s. It also does once replay would take over 1 s and over 60 ms for each MiB of state, since
//! a recovery waits for that.

use std::collections::BTreeSet;
use std::time::Duration;

use super::consensus::Consensus;
use super::outline::Verdict;
use super::requirements::Requirements;
use crate::context::{Context, Need};
use crate::{BaseKind, Fetch, HostId, Notice, Origin, Position, Priority, Time, Urgency};

const RETRY_AFTER: Duration = Duration::from_millis(200);

#[derive(Clone, Copy)]
enum BaseJob {
    Fetch { fetch: Fetch, due: Time },
    Save,
}

#[derive(Default)]
pub(crate) struct Bases {
    pub stored: Vec<Position>,
    /// A copy built from each of these failed. They are kept, in case nothing better can be had.
    suspect: BTreeSet<Position>,
    /// Those that failed their checks when they were last read.
    corrupt: Vec<Position>,
    /// Those that were found on the disk, and have not been read since.
    unread: Vec<Position>,
    job: Option<BaseJob>,
    /// How much of the state that a fetch is bringing has yet to arrive.
    bytes_left: Option<u64>,
    failures: usize,
    /// Whether the fetch that last failed had asked for a stored base.
    failed_for_stored: bool,
    retry_at: Time,
    /// When the first and the last fetch failed, since one last got further than any before it.
    failing: Option<(Time, Time)>,
    least_left: Option<u64>,
    /// How much had been appended to the log when the newest base was stored.
    log_bytes_then: u64,
    /// How much of the growth since then came under earlier identities. A restart forgets it.
    pub earlier_growth: Option<u64>,
}

impl Bases {
    pub fn found(stored: Vec<Position>) -> Self {
        Self { stored, ..Self::default() }
    }

    /// For bases that may have rotted while the host was down.
    pub fn unread(stored: Vec<Position>) -> Self {
        Self { unread: stored.clone(), ..Self::found(stored) }
    }

    /// Bases that the log continues from, newest first. A log that was never trimmed continues
    /// from a fresh instance, which needs no file.
    fn usable<'a>(&'a self, consensus: &'a Consensus) -> impl Iterator<Item = Position> + 'a {
        let all = self.stored.iter().rev().copied().chain([Position::GENESIS]);
        all.filter(|&base| consensus.log().damage.allows(&consensus.log().outline, base))
    }

    /// The newest base that others may rely on: trusted, committed, and reached by the synced log.
    pub fn held(&self, consensus: &Consensus) -> Option<Position> {
        self.usable(consensus).find(|base| !self.suspect.contains(base) && base.index <= consensus.applied())
    }

    /// The held base, once older state may be deleted in its favour. If it is corrupt, that state may be the last.
    pub fn checked(&self, consensus: &Consensus) -> Option<Position> {
        self.held(consensus).filter(|base| !self.unread.contains(base))
    }

    /// Whether a sound base from the log's start or later is on disk. A save can use it even if the log never reaches it.
    pub fn has_new(&self, consensus: &Consensus) -> bool {
        let log = &consensus.log().outline;
        let mut sound =
            self.stored.iter().filter(|base| !self.suspect.contains(base) && !self.unread.contains(base));
        sound.any(|&base| base.index >= log.start.index && log.judge(base) != Verdict::Never)
    }

    pub fn is_unread(&self, base: Position) -> bool {
        self.unread.contains(&base)
    }

    pub fn note_sound(&mut self, base: Position) {
        self.unread.retain(|&it| it != base);
    }

    pub fn to_build_from(&self, consensus: &Consensus, last_resort: bool) -> Option<Position> {
        let doubt = |base: &Position| (self.suspect.contains(base), self.corrupt.contains(base));
        self.usable(consensus).filter(|base| last_resort || !self.suspect.contains(base)).min_by_key(doubt)
    }

    pub fn distrust(&mut self, base: Position) {
        self.suspect.insert(base);
    }

    pub fn note_load(&mut self, base: Position, is_corrupt: bool) {
        self.corrupt.retain(|&it| it != base);
        self.corrupt.extend(is_corrupt.then_some(base));
    }

    pub fn are_all_corrupt(&self, consensus: &Consensus) -> bool {
        self.usable(consensus).all(|base| self.corrupt.contains(&base))
    }

    pub fn trusts(&self, origin: Origin) -> bool {
        match origin {
            Origin::Genesis => !self.suspect.contains(&Position::GENESIS),
            Origin::Base(base) => !self.suspect.contains(&base),
            Origin::Fetch => true,
        }
    }

    /// How many bytes the log has grown by since the newest base.
    pub fn log_growth(&self, consensus: &Consensus) -> u64 {
        let log = consensus.log();
        let found = || self.usable(consensus).next().map_or(0, |base| log.found_bytes_after(base.index));
        let appended = log.appended_bytes.saturating_sub(self.log_bytes_then);
        appended.saturating_add(self.earlier_growth.unwrap_or_else(found))
    }

    pub fn is_outgrown(
        &self,
        ctx: &Context,
        consensus: &Consensus,
        state_bytes: u64,
        sets_soon: bool,
    ) -> bool {
        // Its whole log will soon be deleted, so it may take as much disk as if it were alone.
        let sharers = if sets_soon { 1 } else { ctx.host.replicas };
        self.log_growth(consensus) > ctx.host.settings.longest_log_bytes(state_bytes, sharers)
    }

    /// Whether a base is on disk but the log has not yet reached or committed it.
    pub fn awaits_commit(&self, consensus: &Consensus) -> bool {
        let newest = self.stored.iter().rfind(|&&base| !is_beyond_recovery(consensus, base));
        newest.is_some_and(|base| base.index > consensus.applied() && !self.suspect.contains(base))
    }

    pub fn can_start(&self, ctx: &Context) -> bool {
        let grace = || if self.failures == 0 { Duration::ZERO } else { ctx.host.delays.grace(ctx.now) };
        self.job.is_none() && ctx.now >= self.retry_at + grace()
    }

    /// The donor to ask. After each failed fetch, the next one is tried. One that could not cut a base may well
    /// send a stored one.
    pub fn donor(&self, donors: &[HostId], base: BaseKind) -> Option<HostId> {
        let failures = if base.may_be_stored() && !self.failed_for_stored { 0 } else { self.failures };
        donors.get(failures.checked_rem(donors.len())?).copied()
    }

    pub fn fetch(
        &mut self,
        ctx: &mut Context,
        donor: HostId,
        &Requirements { base, urgency, .. }: &Requirements,
    ) {
        self.ask(ctx, Fetch { session: ctx.session, donor, base, urgency });
        self.bytes_left = None;
        // It has been told to wait since, so those failures say nothing of now.
        self.failing.take_if(|(_, last)| ctx.now.since(*last) > 10 * RETRY_AFTER);
        ctx.notice(Notice::Seeding { donor, within: urgency.within });
    }

    pub fn on_progress(&mut self, bytes_left: u64) {
        self.bytes_left = Some(bytes_left);
        if self.least_left.is_none_or(|least| bytes_left < least) {
            (self.failing, self.least_left) = (None, Some(bytes_left));
        }
    }

    /// For how long its fetches have kept failing. It is zero while one is bringing bytes.
    pub fn failing_for(&self) -> Duration {
        let is_arriving = self.fetch_progress().is_some_and(|(_, left)| left.is_some());
        self.failing.filter(|_| !is_arriving).map_or(Duration::ZERO, |(first, last)| last.since(first))
    }

    pub fn fetch_progress(&self) -> Option<(HostId, Option<u64>)> {
        if let BaseJob::Fetch { fetch, .. } = self.job? { Some((fetch.donor, self.bytes_left)) } else { None }
    }

    /// Whether a fetch is still waiting for a cut, although a stored base would now do.
    pub fn awaits_needless_cut(&self, &Requirements { base, urgency, .. }: &Requirements) -> bool {
        let is_for_cut =
            matches!(self.job, Some(BaseJob::Fetch { fetch, .. }) if !fetch.base.may_be_stored());
        is_for_cut
            && self.bytes_left.is_none()
            && base.may_be_stored()
            && urgency.priority == Priority::Repair
    }

    /// Brings a fetch forward, if it is now needed much sooner than it was, or its priority has risen.
    pub fn hurry(&mut self, ctx: &mut Context, &Requirements { urgency, .. }: &Requirements) {
        let Some(BaseJob::Fetch { fetch, due }) = self.job else { return };
        if urgency.priority < fetch.urgency.priority
            || due.since(ctx.now) > urgency.within * 3 / 2 + RETRY_AFTER
        {
            let priority = urgency.priority.min(fetch.urgency.priority);
            let urgency = Urgency { priority, within: urgency.within.min(due.since(ctx.now)) };
            self.ask(ctx, Fetch { urgency, ..fetch });
        }
    }

    fn ask(&mut self, ctx: &mut Context, fetch: Fetch) {
        self.job = Some(BaseJob::Fetch { fetch, due: ctx.now + fetch.urgency.within });
        ctx.need(Need::FetchBase(fetch));
    }

    pub fn save(&mut self, ctx: &mut Context, priority: Priority) {
        ctx.need(Need::SaveBase(ctx.session, priority));
        self.job = Some(BaseJob::Save);
    }

    /// A save is abandoned when the copy that it is cut from is dropped.
    pub fn copy_dropped(&mut self) {
        self.job.take_if(|job| matches!(job, BaseJob::Save));
    }

    pub fn on_stored(&mut self, now: Time, consensus: &Consensus, base: Option<Position>) {
        let job = self.job.take();
        let Some(base) = base else {
            let for_stored = matches!(job, Some(BaseJob::Fetch { fetch, .. }) if fetch.base.may_be_stored());
            let earlier = if for_stored && !self.failed_for_stored { 0 } else { self.failures };
            (self.failures, self.failed_for_stored) = (earlier + 1, for_stored);
            self.retry_at = now + RETRY_AFTER;
            if matches!(job, Some(BaseJob::Fetch { .. })) {
                self.failing = Some((self.failing.map_or(now, |(first, _)| first), now));
            }
            return;
        };
        (self.failing, self.least_left) = (None, None);
        self.suspect.remove(&base);
        self.note_sound(base);
        (self.log_bytes_then, self.earlier_growth) = (consensus.log().appended_bytes, Some(0));
        if let Err(place) = self.stored.binary_search(&base) {
            self.stored.insert(place, base);
        }
    }

    /// Deletes bases of a history that was overwritten, and those that a held one has replaced.
    ///
    /// One from before the log's start is kept until a newer one is held, or on a full disk until one has arrived.
    /// The donor may be lost first, and it would then be the last.
    pub fn delete_obsolete(&mut self, ctx: &mut Context, consensus: &Consensus, needs_room: bool) {
        let held = self.checked(consensus);
        let may_be_last = |base: Position| {
            held.is_none() && !needs_room && base.index < consensus.log().outline.start.index
        };
        let useless = |base: &mut Position| {
            let is_replaced = Some(*base) < held || consensus.log().outline.judge(*base) == Verdict::Never;
            let is_of_former_log = consensus.former_logs().continue_from(*base);
            is_replaced && !may_be_last(*base) && !is_of_former_log && !is_beyond_recovery(consensus, *base)
        };
        for base in self.stored.extract_if(.., useless) {
            ctx.need(Need::DropBase(ctx.session, base));
        }
    }
}

/// Such a base may hold the only copy of acknowledged work, so it stays until the host leaves and sets it aside.
fn is_beyond_recovery(consensus: &Consensus, base: Position) -> bool {
    consensus.crew().may_lack(base, consensus.term()) && consensus.log().outline.judge(base) != Verdict::Holds
}
