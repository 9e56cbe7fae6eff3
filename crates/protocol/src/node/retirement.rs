//! How a member gives up its identity, and then its data.

use std::time::Duration;

use super::Node;
use super::recovered_replica::RecoveredReplica;
use super::replica::Replica;
use crate::context::Need;
use crate::wire::{self, Tombstone};
use crate::{Crew, Notice, SessionId, Term, Time, Write};

const RETRY_AFTER: Duration = Duration::from_millis(200);

impl Node {
    /// Gives up a live identity, exactly as a restart would. The log must be synced first, so that the recovered
    /// replica reports it truthfully. If it is not synced, this does nothing, and the caller will try again.
    ///
    /// A full disk is not waited for. Only what it has synced is reported, which is all that was acknowledged.
    pub(super) fn seal(&mut self, now: Time, session: SessionId) {
        let cannot_write = self.host.at(now, session).cannot_write();
        if !self.replicas.get(&session).is_some_and(|it| it.member.consensus.is_synced() || cannot_write) {
            return;
        }
        let Some(Replica { member, shut_out_by, .. }) = self.replicas.remove(&session) else { return };
        let ctx = &mut self.host.at(now, session);
        let (metadata, log, needs) = (member.consensus.metadata(), member.consensus.log(), member.needs());
        let (outline, damage, unsynced) = (log.outline.clone(), log.damage, member.consensus.unsynced());
        let (bases, copy) = member.into_parts(ctx);
        ctx.notice(Notice::Sealed);
        let mut recovered = RecoveredReplica::new(ctx, metadata, outline, bases, needs);
        (recovered.damage, recovered.unsynced) = (damage, unsynced);
        recovered.recovery.shut_out_by = shut_out_by;
        if let Some(copy) = copy {
            recovered.keep_copy(now, copy);
        }
        self.recovered_replicas.insert(session, recovered);
    }

    pub(super) fn retire(&mut self, now: Time, session: SessionId, mut tombstone: Tombstone) {
        // This host may be the only one that knows of the save. It is released again when it next asks.
        if tombstone.ending.is_none() && self.report_save(now, session, &tombstone.crew.hosts()) {
            return;
        }
        // A logged close is the end of its own history, and not of one that was given up for it.
        let may_have_more = tombstone.ending.is_none()
            || (tombstone.progress.is_some() && tombstone.crew.loss_accepted > Term(0));
        if may_have_more && !self.set_aside(now, session, &tombstone.crew) {
            // A source repeats a release, but nobody repeats a close.
            if let Some(recovered) =
                self.recovered_replicas.get_mut(&session).filter(|_| tombstone.ending.is_some())
            {
                (recovered.recovery.ended, recovered.wake) = (Some(tombstone), now + RETRY_AFTER);
            }
            return;
        }
        // A host that never read the close from the log knows less of it.
        let knows_less = tombstone.ending.is_some() && tombstone.progress.is_none();
        if let Some(recorded) =
            self.recorded_tombstone(session).filter(|it| knows_less && it.progress.is_some())
        {
            tombstone = recorded.clone();
        }
        // A closed session's last voters decide who restores it, so nobody may forget a change of crew.
        // One that came back from old disks has a later term, and is not among those changes.
        let is_newer = |crew: &&Crew| {
            let last = &tombstone.crew;
            tombstone.ending.is_some() && crew.since > last.since && !crew.lacks_work_of(last, last.since)
        };
        if let Some(crew) = self.newest_crew(session).filter(is_newer) {
            tombstone.crew = crew.clone();
        }
        let ctx = &mut self.host.at(now, session);
        if let Some(mut replica) = self.replicas.remove(&session) {
            replica.member.drop_copy(ctx);
        }
        if self
            .recovered_replicas
            .remove(&session)
            .is_some_and(|mut recovered| recovered.take_copy().is_some())
        {
            ctx.need(Need::DropCopy(session));
        }
        self.unsynced_record = Some(ctx.write(Write::Retire(wire::encode(&tombstone))));
        ctx.host.attempts.remove(&session);
        ctx.host.senders.remove(&session);
        ctx.need(Need::Forget(session));
        ctx.notice(Notice::Retired);
        self.discarded.remove(&session);
        self.keep_tombstone(session, tombstone);
    }

    /// The tombstone of a closed session whose data this host still holds.
    pub(super) fn recorded_tombstone(&self, session: SessionId) -> Option<&Tombstone> {
        let joined = self.replicas.get(&session).and_then(|it| it.member.consensus.recorded_tombstone());
        joined.or_else(|| self.recovered_replicas.get(&session)?.metadata.tombstone.as_ref())
    }

    /// The tombstones of the closed sessions that have no member here, whether they are deleted or await a recovery.
    pub(super) fn endings(&self) -> impl Iterator<Item = (SessionId, &Tombstone)> {
        let deleted = self.tombstones.iter().filter(|(_, it)| it.ending.is_some());
        let recovered = self.recovered_replicas.iter();
        let recovered =
            recovered.filter_map(|(session, it)| Some((session, it.metadata.tombstone.as_ref()?)));
        deleted.chain(recovered).map(|(&session, tombstone)| (session, tombstone))
    }
}
