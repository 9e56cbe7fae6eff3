//! What a member stores beside its log, and when that is written again.

use std::collections::BTreeSet;

use super::Consensus;
use crate::context::Context;
use crate::member::bounds::LogBounds;
use crate::member::former_logs::FormerLogs;
use crate::member::metadata::{ReplicaMetadata, Versions};
use crate::wire::{self, Tombstone};
use crate::{BundleHash, Crew, HostId, Ticket, Write};

impl Consensus {
    pub fn former_logs(&self) -> &FormerLogs {
        &self.former_logs
    }

    pub fn record_former_logs(&mut self, ctx: &mut Context, logs: FormerLogs) {
        if !(logs.is_empty() && self.former_logs.is_empty()) {
            (self.former_logs, self.in_metadata) = (logs, None);
            self.write_metadata(ctx);
        }
    }

    pub fn drop_former_logs(&mut self, ctx: &mut Context) {
        if !self.former_logs.is_empty() {
            self.record_former_logs(ctx, FormerLogs::default());
            ctx.write(Write::Trim(self.log().outline.start));
        }
    }

    pub fn metadata(&self) -> ReplicaMetadata {
        let newest_crew = Crew { hosts_ahead: self.hosts_ahead(), ..self.log().newest_crew().clone() };
        let (committed_crew, bounds) = (self.crew().since, self.keeper.bounds);
        ReplicaMetadata {
            spec: self.spec.clone(),
            member: self.me,
            newest_crew,
            committed_crew,
            tombstone: self.tombstone.clone(),
            versions: self.versions.clone(),
            former_logs: self.former_logs.clone(),
            divergences: self.divergences.clone(),
            unowned_through: self.unowned_through,
            bounds: LogBounds { committed: bounds.committed.max(self.committed_position()), ..bounds },
        }
    }

    /// Nothing waits for this write.
    pub fn record_bounds(&mut self, ctx: &mut Context) {
        let has_leader = if self.is_leader() { self.is_answered(ctx.now) } else { self.hears_leader() };
        if self.keeper.look(ctx, self.committed_position(), has_leader && self.crew().is_confirmed()) {
            ctx.write(Write::Metadata(wire::encode(&self.metadata())));
        }
    }

    pub fn state_bytes(&self) -> u64 {
        self.keeper.bounds.state_bytes
    }

    /// A larger size is synced no later than any entry that is written afterwards.
    pub fn note_state_bytes(&mut self, ctx: &mut Context, bytes: u64) {
        if self.keeper.note_state_bytes(bytes) {
            ctx.write(Write::Metadata(wire::encode(&self.metadata())));
        }
    }

    pub fn has_unlogged_save(&self) -> bool {
        self.keeper.bounds.has_unlogged_save
    }

    pub fn record_unlogged_save(&mut self, ctx: &mut Context, is_unlogged: bool) -> Ticket {
        self.keeper.bounds.has_unlogged_save = is_unlogged;
        ctx.write(Write::Metadata(wire::encode(&self.metadata())))
    }

    pub fn versions(&self) -> &Versions {
        &self.versions
    }

    pub fn keep_version(&mut self, ctx: &mut Context, bundle: BundleHash) {
        self.record_versions(ctx, self.versions.with(self.versions.current, Some(bundle)));
    }

    pub fn record_versions(&mut self, ctx: &mut Context, versions: Versions) {
        if versions != self.versions {
            (self.versions, self.in_metadata) = (versions, None);
            self.write_metadata(ctx);
        }
    }

    pub fn record_divergences(&mut self, ctx: &mut Context) {
        self.in_metadata = None;
        self.write_metadata(ctx);
    }

    /// See [`Crew::hosts_ahead`].
    pub fn hosts_ahead(&self) -> BTreeSet<HostId> {
        self.log().newest_crew().hosts_ahead.iter().copied().chain(self.host_ahead).collect()
    }

    pub fn record_host_ahead(&mut self, ctx: &mut Context, host: HostId) {
        (self.host_ahead, self.in_metadata) = (Some(host), None);
        self.write_metadata(ctx);
    }

    pub fn knows_closed(&self) -> bool {
        self.tombstone.is_some()
    }

    pub fn recorded_tombstone(&self) -> Option<&Tombstone> {
        self.tombstone.as_ref()
    }

    /// Records the close in the metadata. Only a live copy can read it from the log, and a restart or a lost
    /// majority drops the copy.
    pub fn record_closed(&mut self, ctx: &mut Context, tombstone: Tombstone) {
        (self.tombstone, self.in_metadata) = (Some(tombstone), None);
        self.write_metadata(ctx);
    }

    pub(super) fn write_metadata(&mut self, ctx: &mut Context) {
        let crews = Some((self.log().newest_crew().since, self.crew().since));
        if std::mem::replace(&mut self.in_metadata, crews) != crews {
            self.write(ctx, Write::Metadata(wire::encode(&self.metadata())), 0);
        }
    }
}
