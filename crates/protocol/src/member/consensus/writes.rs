//! Writing Raft's entries to the disk, and following their syncs.

use super::Consensus;
use crate::context::Context;
use crate::member::log::Log;
use crate::member::translate;
use crate::{Index, Notice, Position, StoredLog, Ticket, Write};

/// Beyond this much unsynced log, a follower drops entries and a source stops running turns.
const UNSYNCED_LIMIT: usize = 16 << 20;

pub(super) struct Unsynced {
    pub ticket: Ticket,
    through: Position,
    bytes: usize,
}

impl Consensus {
    /// The last write that is not on disk yet, if any, and where the log on the disk ends meanwhile.
    pub fn unsynced(&self) -> Option<(Ticket, Position)> {
        let outline = &self.log().outline;
        let synced = outline.position(Index(self.raft.raft_log.persisted)).unwrap_or(outline.start);
        self.unsynced.back().map(|write| (write.ticket, synced))
    }

    pub fn is_synced(&self) -> bool {
        self.unsynced.is_empty()
    }

    /// Whether too much of the log is waiting for a sync or a commit to let it out of memory.
    pub fn is_backed_up(&self, ctx: &Context) -> bool {
        self.log().recent_bytes > ctx.host.settings.log_cache_bytes + UNSYNCED_LIMIT
            // However large the cache is, one session's writes must fit in one of the store's batches.
            || self.unsynced_bytes > 2 * UNSYNCED_LIMIT
            || ctx.host.sync_times.is_backed_up()
    }

    pub fn is_half_backed_up(&self, ctx: &Context) -> bool {
        self.log().recent_bytes > ctx.host.settings.log_cache_bytes + UNSYNCED_LIMIT / 2
    }

    pub(super) fn is_disk_behind(&self, ctx: &Context) -> bool {
        self.unsynced_bytes > UNSYNCED_LIMIT || ctx.host.sync_times.is_backed_up()
    }

    pub fn trim(&mut self, ctx: &mut Context, through: Index) {
        let outline = &self.log().outline;
        if let Some(through) = outline.position(through.min(self.applied())).filter(|&p| p != outline.start) {
            self.log_mut().trim(through);
            ctx.write(Write::Trim(through));
        }
    }

    /// Returns whether any of this member's writes were waiting for `ticket`.
    pub fn on_synced(&mut self, ctx: &mut Context, ticket: Ticket) -> bool {
        if self.unsynced.front().is_none_or(|write| write.ticket > ticket) {
            return false;
        }
        while let Some(write) = self.unsynced.pop_front_if(|write| write.ticket <= ticket) {
            self.unsynced_bytes -= write.bytes;
            self.raft.on_persist_entries(write.through.index.0, write.through.term.0);
        }
        self.store_raft_changes(ctx);
        true
    }

    /// Copies Raft's new entries to the log and the disk, and applies the changes of crew that it has committed.
    pub(in crate::member) fn store_raft_changes(&mut self, ctx: &mut Context) {
        if let Some(snapshot) = self.raft.raft_log.unstable_snapshot() {
            let start = translate::position(snapshot.get_metadata().term, snapshot.get_metadata().index);
            let crew = translate::crew_in_snapshot(snapshot).expect("`to_raft` encoded it");
            let old = std::mem::replace(self.log_mut(), Log::new(StoredLog::after(start), crew));
            self.raft.raft_log.stable_snap(start.index.0);
            self.raft.on_persist_snap(start.index.0);
            self.restart_log(ctx, old.outline, start);
        }

        let entries: Vec<_> =
            self.raft.raft_log.unstable_entries().iter().map(translate::entry_from_raft).collect();
        if let Some(last) = entries.last().map(|entry| entry.position) {
            self.log_mut().append(&entries);
            self.raft.raft_log.stable_entries(last.index.0, last.term.0);
            for (entry, bundle) in entries.iter().filter_map(|entry| Some((entry, entry.upgrade()?))) {
                self.record_versions(ctx, self.versions.needing(entry.position.index, Some(bundle)));
            }
            self.write_metadata(ctx);
            let bytes = entries.iter().map(|entry| entry.data.len()).sum();
            self.write(ctx, Write::Append(entries), bytes);
        }

        // A crew takes effect as soon as it is committed, however far behind the app's replay is.
        loop {
            let committed = self.committed();
            let Some(crew) = self.log_mut().proposed.pop_front_if(|crew| crew.since.index <= committed)
            else {
                break;
            };
            // Raft would take a change that names no member for the end of a joint crew.
            let change = translate::conf_change(self.crew(), &crew);
            let has_same_members = change.changes.is_empty() && !self.crew().is_joint() && !crew.is_joint();
            if self.crew().can_become(&crew)
                && (has_same_members || self.raft.apply_conf_change(&change).is_ok())
            {
                self.lease.keep_only(&crew);
                self.log_mut().crew = crew.clone();
                self.write_metadata(ctx);
                ctx.notice(Notice::CrewChanged(crew));
            } else {
                self.has_lost_its_crew = true;
            }
        }
        // The `raft` crate lets a leader that has removed itself go on leading, and later panics.
        if self.is_leader() && !self.crew().contains(self.me) {
            self.raft.become_follower(self.raft.term, raft::INVALID_ID);
        }
        let applied = self.raft.raft_log.committed.min(self.raft.raft_log.persisted);
        self.raft.commit_apply(applied);
    }

    /// The base that the new log continues from may be of any version.
    pub fn restart_log(&mut self, ctx: &mut Context, old: StoredLog, start: Position) {
        self.former_logs.add(old, start.index);
        self.in_metadata.take_if(|_| !self.former_logs.is_empty());
        self.record_versions(ctx, self.versions.needing(start.index, None));
        self.write_metadata(ctx);
        self.write(
            ctx,
            if self.former_logs.is_empty() { Write::Restart(start) } else { Write::Skip(start) },
            0,
        );
    }

    pub fn write(&mut self, ctx: &mut Context, write: Write, bytes: usize) {
        self.unsynced_bytes += bytes;
        self.unsynced.push_back(Unsynced { ticket: ctx.write(write), through: self.end(), bytes });
    }
}
