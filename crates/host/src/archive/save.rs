//! Copies a session from its hosts' disks. This works even if no host has a live copy or a vote.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, DirBuilder, File, Permissions, TryLockError};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use statite_admin::{Call, Operator, OperatorError, Reply, SessionSurvey};
use statite_protocol::wire::{self, Trace};
use statite_protocol::{BundleHash, Entry, HostId, Index, Position, SessionId};
use statite_store::BaseReader;

use super::plan::{COMMIT_TIME, End, Plan, Stretch, newest_end, plans, plans_for_base};
use super::salvage::readable_plans;
use super::{
    Archive, ArchiveError, BASE, BUNDLE, DISAGREEMENT, Disagreement, LOG, SUMMARY, Saved, UNFINISHED,
    part_files, upgrade_file,
};

/// Bases are replaced and crews move while a save is made, and each attempt asks the hosts again.
const ATTEMPTS: usize = 4;
const POLL_INTERVAL: Duration = Duration::from_millis(50);

impl Archive {
    /// Saves into a directory that is new or empty, or has a save that was cut short. It is durable when this succeeds,
    /// and empty if not.
    ///
    /// If a voter's replay differs from the log, its base is preferred, so that a replay of the save shows where.
    pub fn save(&self, operator: &mut Operator, session: &SessionSurvey) -> Result<Saved, ArchiveError> {
        let objectors = operator.objectors(session);
        let mut holders = session.holders.iter().filter(|(host, _)| objectors.contains(host));
        let saved = holders.find_map(|&(host, _)| self.save_state_of(operator, session, host).ok());
        match saved {
            Some(saved) if self.disagreement()?.is_some() => return Ok(saved),
            // It may have been outvoted meanwhile.
            Some(_) => self.remove_files(),
            None => {}
        }
        self.save_if(operator, session, None, |_| true)
    }

    /// The same with the base of this host and no other.
    pub fn save_state_of(
        &self,
        operator: &mut Operator,
        session: &SessionSurvey,
        host: HostId,
    ) -> Result<Saved, ArchiveError> {
        self.save_if(operator, session, Some(host), |_| true)
    }

    /// The same for a session that has stopped for good. Fails unless a source confirms that the save lacks nothing,
    /// and no voter has another state.
    pub fn save_last(&self, operator: &mut Operator, session: &SessionSurvey) -> Result<Saved, ArchiveError> {
        let saved = self.save_if(operator, session, None, |end| end.is_last)?;
        if !saved.is_last {
            self.remove_files();
            return Err(ArchiveError::CopiesDisagree);
        }
        Ok(saved)
    }

    /// Saves a base that no log leads to. Nothing in it counts as known to be committed.
    pub fn save_base(
        &self,
        operator: &mut Operator,
        session: &SessionSurvey,
        base: Position,
    ) -> Result<Saved, ArchiveError> {
        operator.set_cell(session.cell);
        self.fill(|| {
            let mut outcome = Err(ArchiveError::NoHolder);
            for plan in plans_for_base(session, base) {
                outcome = outcome.or_else(|_| {
                    self.copy(operator, &plan, session, None).inspect_err(|_| self.remove_files())
                });
            }
            outcome
        })
    }

    fn save_if(
        &self,
        operator: &mut Operator,
        session: &SessionSurvey,
        base_host: Option<HostId>,
        will_do: fn(End) -> bool,
    ) -> Result<Saved, ArchiveError> {
        let saved = self.fill(|| self.try_plans(operator, session.clone(), base_host, will_do));
        saved.map_err(|error| match error {
            ArchiveError::NoHolder | ArchiveError::Host(_) if session.has_lost_its_app() => {
                ArchiveError::LostApp
            }
            error => error,
        })
    }

    pub(super) fn fill(
        &self,
        save: impl FnOnce() -> Result<Saved, ArchiveError>,
    ) -> Result<Saved, ArchiveError> {
        let lock = self.prepare_directory()?;
        let saved = save();
        fs::remove_file(self.directory.join(UNFINISHED)).map_err(self.failed(UNFINISHED))?;
        self.sync(".")?;
        drop(lock);
        saved
    }

    /// The save that is here, if it is sound, durable and the last of this session.
    pub fn last_save_of(&self, session: SessionId) -> Option<Saved> {
        let saved = self.verify().ok().filter(|saved| saved.is_last && saved.spec.id() == session)?;
        self.sync(SUMMARY)
            .and_then(|()| self.sync("."))
            .and_then(|()| self.sync_parents())
            .ok()
            .map(|()| saved)
    }

    /// Fails as [`save`](Self::save) would if the directory cannot be used.
    pub fn check_directory(&self) -> Result<(), ArchiveError> {
        let _lock = self.prepare_directory()?;
        fs::remove_file(self.directory.join(UNFINISHED)).map_err(self.failed(UNFINISHED))
    }

    fn try_plans(
        &self,
        operator: &mut Operator,
        mut session: SessionSurvey,
        base_host: Option<HostId>,
        will_do: fn(End) -> bool,
    ) -> Result<Saved, ArchiveError> {
        operator.set_cell(session.cell);
        let (mut outcome, mut confirmed_end) = (Err(ArchiveError::NoHolder), None);
        for attempt in 1..=ATTEMPTS {
            // A session can write its log faster than a slow link carries it. The base that has had it trimmed will do
            // for an earlier end, with no log at all.
            // But a crew that has been recovered since may have another history, which that end says nothing of.
            let earlier = confirmed_end.filter(|&(_, reformed)| reformed == session.status().crew.reformed);
            let end = earlier.map_or_else(|| newest_end(operator, &mut session), |(end, _)| end);
            if let Some([one, other]) = session.rival_histories().filter(|_| !end.confirmed) {
                return Err(ArchiveError::RivalHistories(one, other));
            }
            confirmed_end = (end.confirmed && will_do(end)).then(|| (end, session.status().crew.reformed));
            session = operator.resurvey(&session).unwrap_or(session);
            if !will_do(end) {
                outcome = Err(ArchiveError::Unconfirmed);
            }
            for plan in
                plans(&session, end).into_iter().filter(|it| will_do(it.end) && it.has_base_of(base_host))
            {
                outcome = self.copy(operator, &plan, &session, None).inspect_err(|_| self.remove_files());
                if matches!(outcome, Ok(_) | Err(ArchiveError::File { .. })) {
                    return outcome;
                }
            }
            if attempt == ATTEMPTS && will_do(end) {
                return self.salvage(operator, &session, end, base_host)?.map_or(outcome, Ok);
            }
            thread::sleep(POLL_INTERVAL);
            session = operator.survey()?.get(session.id()).ok_or(ArchiveError::NoHolder)?;
        }
        outcome
    }

    /// Saves what can be read from all the logs together. A session whose source confirms its end is never saved short,
    /// since it has the state, and a later save can have all of it.
    fn salvage(
        &self,
        operator: &mut Operator,
        session: &SessionSurvey,
        end: End,
        base_host: Option<HostId>,
    ) -> Result<Option<Saved>, ArchiveError> {
        let plans = readable_plans(operator, session, end)?;
        for plan in plans.iter().filter(|it| it.end.confirmed == end.confirmed && it.has_base_of(base_host)) {
            let short_of = (plan.end.through < end.through).then_some(end.through);
            match self.copy(operator, plan, session, short_of).inspect_err(|_| self.remove_files()) {
                Ok(saved) => return Ok(Some(saved)),
                Err(error @ ArchiveError::File { .. }) => return Err(error),
                Err(_) => {}
            }
        }
        Ok(None)
    }

    /// Returns the lock that keeps other saves out of it.
    fn prepare_directory(&self) -> Result<File, ArchiveError> {
        DirBuilder::new().recursive(true).mode(0o700).create(&self.directory).map_err(self.failed(""))?;
        let (lock, occupied) =
            (self.open(".")?.into_inner(), || ArchiveError::Occupied(self.directory.clone()));
        if matches!(lock.try_lock(), Err(TryLockError::WouldBlock)) {
            return Err(occupied());
        }
        // A save that has its summary is whole, and may be all that is left of a session.
        if self.directory.join(UNFINISHED).exists() && self.verify().is_err() {
            self.remove_files();
            fs::remove_file(self.directory.join(UNFINISHED)).map_err(self.failed(UNFINISHED))?;
        }
        if fs::read_dir(&self.directory).map_err(self.failed(""))?.next().is_some() {
            return Err(occupied());
        }
        fs::set_permissions(&self.directory, Permissions::from_mode(0o700)).map_err(self.failed(""))?;
        self.create(UNFINISHED).map(|_| lock)
    }

    pub(super) fn remove_files(&self) {
        let _ = fs::remove_file(self.directory.join(SUMMARY));
        let is_ours = |name: &str| {
            [BASE, LOG, DISAGREEMENT].contains(&name) || name.ends_with(".bundle") || name.ends_with(".asset")
        };
        for file in fs::read_dir(&self.directory).into_iter().flatten().flatten() {
            if file.file_name().to_str().is_some_and(is_ours) {
                let _ = fs::remove_file(file.path());
            }
        }
    }

    fn copy(
        &self,
        operator: &mut Operator,
        plan: &Plan,
        session: &SessionSurvey,
        short_of: Option<Position>,
    ) -> Result<Saved, ArchiveError> {
        let (base, host) = (plan.base, plan.stretches.last().expect("a plan has a stretch").host);
        let Trace::Held { spec, .. } = operator.inspect(host, plan.session)? else {
            return Err(ArchiveError::Changed(host));
        };
        let holders: Vec<_> = session.holders.iter().map(|&(host, _)| host).collect();
        // The log comes first. A host keeps a base for as long as that is being read, but not the entries after it.
        let upgrades = self.copy_log(operator, plan)?.into_iter().map(|hash| (upgrade_file(hash), hash));
        self.copy_base(operator, plan)?;
        let bundles = upgrades.chain([(BUNDLE.into(), self.base_bundle(&spec, base)?)]);
        let bundles = self.copy_bundles(operator, holders, bundles)?;
        let mut files: Vec<_> = bundles.iter().map(String::as_str).chain([BASE, LOG]).collect();

        let End { through, confirmed, is_last, committed } = plan.end;
        // Asked last, since a member may object while the rest is copied.
        let objectors = operator.objectors(session);
        let is_last = is_last && objectors.is_empty();
        if !objectors.is_empty() {
            self.write(DISAGREEMENT, &wire::encode(&Disagreement { objectors, base_host: plan.base_host }))?;
            files.push(DISAGREEMENT);
        }
        let saved = Saved {
            spec: *spec,
            host,
            base,
            through,
            confirmed,
            is_last,
            committed,
            reformed: plan.reformed,
            short_of,
            version: session.holders.iter().map(|(_, it)| it.crew.version).max().unwrap_or_default(),
        };
        self.finish(&saved, &files).map(|()| saved)
    }

    pub(super) fn finish(&self, saved: &Saved, files: &[&str]) -> Result<(), ArchiveError> {
        files.iter().try_for_each(|name| self.sync(name))?;
        self.write_summary(saved, files)?;
        self.sync(SUMMARY)?;
        self.sync_parents()
    }

    /// A directory's name is durable only once its parent is synced, and this command or one just before it may have made
    /// any part of the path.
    fn sync_parents(&self) -> Result<(), ArchiveError> {
        let directory = self.directory.canonicalize().map_err(self.failed(""))?;
        let device = fs::metadata(&directory).map_err(self.failed(""))?.dev();
        for depth in 1..directory.ancestors().count() {
            let name = "../".repeat(depth);
            let parent = directory.join(&name);
            if fs::metadata(&parent).map_err(self.failed(&name))?.dev() != device {
                break;
            }
            match File::open(parent) {
                // A directory that may be written and not read can be synced only with its whole file system.
                Err(error) if error.kind() == ErrorKind::PermissionDenied => {
                    return rustix::fs::syncfs(self.open(".")?.get_ref())
                        .map_err(|it| self.failed(&name)(it.into()));
                }
                opened => opened.and_then(|it| it.sync_all()).map_err(self.failed(&name))?,
            }
        }
        Ok(())
    }

    /// Copies them with their assets, and returns the names of the files. A member that has never built a copy, or not yet
    /// replayed an upgrade, may lack a bundle.
    fn copy_bundles(
        &self,
        operator: &mut Operator,
        mut holders: Vec<HostId>,
        bundles: impl Iterator<Item = (String, BundleHash)>,
    ) -> Result<Vec<String>, ArchiveError> {
        let (mut names, mut parts) = (Vec::new(), BTreeMap::new());
        let mut copy = |name: String, hash| {
            let bytes = operator.download(&mut holders, hash)?;
            self.write(&name, &bytes).inspect(|()| names.push(name)).map(|()| bytes)
        };
        for (name, hash) in bundles {
            parts.extend(part_files(copy(name, hash)?));
        }
        parts.into_iter().try_for_each(|(name, hash)| copy(name, hash).map(drop))?;
        Ok(names)
    }

    /// An empty file stands for a fresh instance.
    fn copy_base(&self, operator: &mut Operator, plan: &Plan) -> Result<(), ArchiveError> {
        let (&Plan { session, base, .. }, mut file, mut offset) = (plan, self.create(BASE)?, 0);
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
    fn copy_log(&self, operator: &mut Operator, plan: &Plan) -> Result<BTreeSet<BundleHash>, ArchiveError> {
        let (mut file, mut last, mut upgrades) = (self.create(LOG)?, plan.base, BTreeSet::new());
        let mut fetch = |host, from| fetch_entries(operator, host, plan.session, from);
        let Stretch { host, log_start, .. } = plan.stretches[0];
        let has_base = host == plan.base_host
            || plan.base == log_start
            || (plan.base.index > log_start.index && fetch(host, plan.base.index)?[0].position == plan.base);
        if !has_base {
            return Err(ArchiveError::Changed(host));
        }
        for &Stretch { host, through, .. } in &plan.stretches {
            while last.index < through.index {
                let mut entries = fetch(host, last.index.next())?;
                entries.retain(|entry| entry.position.index <= through.index);
                last = entries.last().expect("the first is the one asked for").position;
                upgrades.extend(entries.iter().filter_map(Entry::upgrade));
                self.append(&mut file, &entries)?;
            }
            if last != through {
                return Err(ArchiveError::Changed(host));
            }
        }
        Ok(upgrades)
    }

    pub(super) fn append(&self, log: &mut File, entries: &[Entry]) -> Result<(), ArchiveError> {
        let part = wire::encode(&entries);
        let length = (part.len() as u64).to_le_bytes();
        log.write_all(&length).and_then(|()| log.write_all(&part)).map_err(self.failed(LOG))
    }

    pub(super) fn sync(&self, name: &str) -> Result<(), ArchiveError> {
        self.open(name)?.get_ref().sync_all().map_err(self.failed(name))
    }

    pub(super) fn create(&self, name: &str) -> Result<File, ArchiveError> {
        let path = self.directory.join(name);
        File::options().write(true).create_new(true).mode(0o600).open(path).map_err(self.failed(name))
    }

    pub(super) fn write(&self, name: &str, bytes: &[u8]) -> Result<(), ArchiveError> {
        self.create(name)?.write_all(bytes).map_err(self.failed(name))
    }
}

fn fetch_bytes(operator: &mut Operator, host: HostId, call: &Call) -> Result<Bytes, OperatorError> {
    match operator.call(host, call)? {
        Reply::Bytes(bytes) => Ok(bytes),
        _ => Err(OperatorError::Garbled(host)),
    }
}

/// Never empty. Hosts read only what they have synced, so the newest entries may take a moment.
fn fetch_entries(
    operator: &mut Operator,
    host: HostId,
    session: SessionId,
    from: Index,
) -> Result<Vec<Entry>, OperatorError> {
    let (call, give_up) = (Call::ReadLog { session, from }, Instant::now() + COMMIT_TIME);
    loop {
        match operator.call(host, &call) {
            Ok(Reply::Entries(entries)) if entries.first().is_some_and(|e| e.position.index == from) => {
                return Ok(entries);
            }
            Err(OperatorError::Refused { .. }) if Instant::now() < give_up => thread::sleep(POLL_INTERVAL),
            Ok(_) => return Err(OperatorError::Garbled(host)),
            Err(error) => return Err(error),
        }
    }
}
