//! Copies a session from its hosts' disks. This works even if no host has a live copy or a vote.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File, Permissions};
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt, PermissionsExt};
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use statite_admin::{Call, Operator, OperatorError, Reply, SessionSurvey};
use statite_protocol::wire::{self, SessionStatus, Trace};
use statite_protocol::{BundleHash, Entry, HostId, Index, Position, SessionId};
use statite_store::BaseReader;

use super::{Archive, ArchiveError, BASE, BUNDLE, LOG, SUMMARY, Saved, upgrade_file};

/// Bases are replaced and crews move while a save is made, and each attempt asks the hosts again.
const ATTEMPTS: usize = 4;
/// A source that has not committed its log's end after this long has lost its majority.
const COMMIT_TIME: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Where each part of a save comes from.
#[derive(Clone, Copy)]
struct Plan {
    session: SessionId,
    base_host: HostId,
    base: Position,
    log_host: HostId,
    log_start: Index,
    through: Position,
    confirmed: bool,
}

impl Archive {
    /// Saves into a directory that is new or empty. It is durable when this succeeds, and empty if not.
    pub fn save(&self, operator: &mut Operator, session: &SessionSurvey) -> Result<Saved, ArchiveError> {
        self.prepare_directory()?;
        operator.set_cell(session.cell);
        let (mut session, mut outcome) = (session.clone(), Err(ArchiveError::NoHolder));
        for _ in 0..ATTEMPTS {
            let (through, confirmed) = newest_end(operator, &mut session);
            session = operator.resurvey(&session).unwrap_or(session);
            let holders: Vec<_> = session.holders.iter().map(|&(host, _)| host).collect();
            for plan in plans(&session, through, confirmed) {
                outcome = self.copy(operator, plan, &holders).inspect_err(|_| self.remove_files());
                if matches!(outcome, Ok(_) | Err(ArchiveError::File { .. })) {
                    return outcome;
                }
            }
            thread::sleep(POLL_INTERVAL);
            session = operator.survey()?.get(session.id()).ok_or(ArchiveError::NoHolder)?;
        }
        outcome
    }

    fn prepare_directory(&self) -> Result<(), ArchiveError> {
        DirBuilder::new().recursive(true).mode(0o700).create(&self.directory).map_err(self.failed(""))?;
        if fs::read_dir(&self.directory).map_err(self.failed(""))?.next().is_some() {
            return Err(ArchiveError::Occupied(self.directory.clone()));
        }
        fs::set_permissions(&self.directory, Permissions::from_mode(0o700)).map_err(self.failed(""))
    }

    fn remove_files(&self) {
        let _ = fs::remove_file(self.directory.join(SUMMARY));
        let is_ours = |name: &str| [BASE, LOG].contains(&name) || name.ends_with(".bundle");
        for file in fs::read_dir(&self.directory).into_iter().flatten().flatten() {
            if file.file_name().to_str().is_some_and(is_ours) {
                let _ = fs::remove_file(file.path());
            }
        }
    }

    fn copy(&self, operator: &mut Operator, plan: Plan, holders: &[HostId]) -> Result<Saved, ArchiveError> {
        let Plan { session, base, log_host: host, through, confirmed, .. } = plan;
        let Trace::Held { spec, .. } = operator.inspect(host, session)? else {
            return Err(ArchiveError::Changed(host));
        };
        self.copy_base(operator, plan)?;
        let upgrades = self.copy_log(operator, plan)?.into_iter().map(|hash| (upgrade_file(hash), hash));
        let bundles: Vec<_> = upgrades.chain([(BUNDLE.into(), self.base_bundle(&spec, base)?)]).collect();
        bundles.iter().try_for_each(|(name, hash)| self.copy_bundle(operator, holders, name, *hash))?;

        let saved = Saved { spec: *spec, host, base, through, confirmed };
        let summary = wire::encode(&saved);
        self.write(SUMMARY, &[blake3::hash(&summary).as_bytes(), &summary[..]].concat())?;
        for name in bundles.iter().map(|(name, _)| name.as_str()).chain([BASE, LOG, SUMMARY, "."]) {
            self.open(name)?.get_ref().sync_all().map_err(self.failed(name))?;
        }
        // A parent that cannot be read cannot be synced, which is no reason to discard the save.
        let _ = File::open(self.directory.join("..")).and_then(|parent| parent.sync_all());
        Ok(saved)
    }

    /// A member that has never built a copy, or not yet replayed an upgrade, may lack a bundle.
    fn copy_bundle(
        &self,
        operator: &mut Operator,
        holders: &[HostId],
        name: &str,
        hash: BundleHash,
    ) -> Result<(), ArchiveError> {
        let mut fetched = Err(ArchiveError::NoHolder);
        for &host in holders {
            fetched = fetched.or_else(|_| Ok(fetch_bytes(operator, host, &Call::GetBundle(hash))?));
        }
        self.write(name, &fetched?)
    }

    /// An empty file stands for a fresh instance.
    fn copy_base(&self, operator: &mut Operator, plan: Plan) -> Result<(), ArchiveError> {
        let (Plan { session, base, .. }, mut file, mut offset) = (plan, self.create(BASE)?, 0);
        if base == Position::GENESIS {
            return Ok(());
        }
        while let part = fetch_bytes(operator, plan.base_host, &Call::ReadBase { session, base, offset })?
            && !part.is_empty()
        {
            file.write_all(&part).map_err(self.failed(BASE))?;
            offset += part.len() as u64;
        }
        let verified = BaseReader::begin(self.open(BASE)?).and_then(|reader| reader.finish(None));
        verified.map(drop).map_err(|problem| self.damaged(BASE, problem))
    }

    /// A position identifies the whole log up to it (Raft's log matching property). So if the log has the
    /// base's position and ends at the planned one, all that lies between is right. Returns the versions that
    /// it upgrades to.
    fn copy_log(&self, operator: &mut Operator, plan: Plan) -> Result<BTreeSet<BundleHash>, ArchiveError> {
        let (mut file, mut last, mut upgrades) = (self.create(LOG)?, plan.base, BTreeSet::new());
        let is_foreign = plan.base_host != plan.log_host && plan.base.index > plan.log_start;
        if is_foreign && fetch_entries(operator, plan, plan.base.index)?[0].position != plan.base {
            return Err(ArchiveError::Changed(plan.log_host));
        }
        while last.index < plan.through.index {
            let mut entries = fetch_entries(operator, plan, last.index.next())?;
            entries.retain(|entry| entry.position.index <= plan.through.index);
            last = entries.last().expect("the first is the one asked for").position;
            upgrades.extend(entries.iter().filter_map(Entry::upgrade));
            let part = wire::encode(&entries);
            let length = (part.len() as u64).to_le_bytes();
            file.write_all(&length).and_then(|()| file.write_all(&part)).map_err(self.failed(LOG))?;
        }
        if last == plan.through { Ok(upgrades) } else { Err(ArchiveError::Changed(plan.log_host)) }
    }

    fn create(&self, name: &str) -> Result<File, ArchiveError> {
        let path = self.directory.join(name);
        File::options().write(true).create_new(true).mode(0o600).open(path).map_err(self.failed(name))
    }

    fn write(&self, name: &str, bytes: &[u8]) -> Result<(), ArchiveError> {
        self.create(name)?.write_all(bytes).map_err(self.failed(name))
    }
}

/// The end of the most advanced log, and whether a source has committed it. A shorter log could lack an
/// acknowledged input, because members learn of a commit only after they have the entry.
fn newest_end(operator: &mut Operator, session: &mut SessionSurvey) -> (Position, bool) {
    let (mut asked, give_up) = (session.status().clone(), Instant::now() + COMMIT_TIME);
    let had_source = session.source().is_some();
    while had_source && Instant::now() < give_up {
        // After a handover, only the new source knows what is committed.
        if session.status().term != asked.term {
            asked = session.status().clone();
        }
        if let Some(source) = session.source().filter(|_| session.status().committed >= asked.log_end.index) {
            // A log that was recovered from disks may be stale, even though it is committed.
            let trace = operator.inspect(source, session.id());
            return (asked.log_end, matches!(trace, Ok(Trace::Held { confirmed: true, .. })));
        }
        thread::sleep(POLL_INTERVAL);
        if let Some(newer) = operator.resurvey(session).filter(|newer| newer.source().is_some()) {
            *session = newer;
        }
    }
    let ends = session.holders.iter().map(|(_, held)| held.log_end);
    (ends.max().expect("a surveyed session has a holder"), false)
}

/// The ways to get a base and the log from there to `through`, best first. Plans that put no load on the source
/// are preferred.
fn plans(surveyed: &SessionSurvey, through: Position, confirmed: bool) -> Vec<Plan> {
    let has_log = |held: &SessionStatus| {
        // Only one source writes in each term, and a log that ends in a later term has every committed entry.
        let (same_term, later_term) = (held.log_end.term == through.term, held.log_end.term > through.term);
        held.log_end.index >= through.index && (same_term || (later_term && confirmed))
    };
    let (session, mut plans) = (surveyed.id(), Vec::new());
    for &(log_host, ref log) in surveyed.holders.iter().filter(|(_, held)| has_log(held)) {
        for (base_host, base) in surveyed.holders.iter().filter_map(|(host, held)| Some((*host, held.base?)))
        {
            let is_own = base_host == log_host;
            // A host reports only a base that its own log holds and has committed.
            let through = if is_own && base.index > through.index { base } else { through };
            if (log.log_start..=through.index).contains(&base.index) {
                let log_start = log.log_start;
                plans.push(Plan { session, base_host, base, log_host, log_start, through, confirmed });
            }
        }
    }
    let source = surveyed.source();
    plans.sort_by_key(|it| (it.base_host != it.log_host, Some(it.base_host) == source, Reverse(it.base)));
    plans
}

fn fetch_bytes(operator: &mut Operator, host: HostId, call: &Call) -> Result<Bytes, OperatorError> {
    match operator.call(host, call)? {
        Reply::Bytes(bytes) => Ok(bytes),
        _ => Err(OperatorError::Garbled(host)),
    }
}

/// Never empty. Hosts read only what they have synced, so the newest entries may take a moment.
fn fetch_entries(operator: &mut Operator, plan: Plan, from: Index) -> Result<Vec<Entry>, OperatorError> {
    let (call, give_up) = (Call::ReadLog { session: plan.session, from }, Instant::now() + COMMIT_TIME);
    loop {
        match operator.call(plan.log_host, &call) {
            Ok(Reply::Entries(entries)) if entries.first().is_some_and(|e| e.position.index == from) => {
                return Ok(entries);
            }
            Err(OperatorError::Refused { .. }) if Instant::now() < give_up => thread::sleep(POLL_INTERVAL),
            Ok(_) => return Err(OperatorError::Garbled(plan.log_host)),
            Err(error) => return Err(error),
        }
    }
}
