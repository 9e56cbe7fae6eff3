//! Saves that a host makes on its own disk, of what a recovery has left out. Only an operator deletes them.

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use statite_membrane::{Bundle, PartHash};
use statite_protocol::{Index, Input, LeftOut, Position, SessionSpec};
use statite_store::{Bases, Bundles, Log};
use statite_sys::Worker;

use super::{Archive, ArchiveError, BASE, BUNDLE, LOG, Saved, linked_file, upgrade_file};
use crate::dependencies::Dependencies;

/// Within the base directory.
const DIRECTORY: &str = "left-out";
const PART_BYTES: usize = 1 << 20;

pub(crate) struct LeftOutSaves {
    directory: PathBuf,
    log: Arc<Log>,
    host: Arc<Dependencies>,
    worker: Worker,
}

impl LeftOutSaves {
    pub fn new(base_directory: &Path, log: Arc<Log>, host: Arc<Dependencies>) -> Self {
        let directory = base_directory.join(DIRECTORY);
        report(&directory, &host);
        Self { directory, log, host, worker: Worker::new("left-out") }
    }

    pub fn make(&mut self, left_out: LeftOut) {
        let (directory, log, host) = (self.directory.clone(), self.log.clone(), self.host.clone());
        self.worker.run(move || {
            let (session, end) = (left_out.spec.id(), left_out.end);
            let archive = Archive::at(&directory.join(format!("{session}-{}-{}", end.term, end.index)));
            let made = (archive.verify())
                .or_else(|_| {
                    archive.fill(|| {
                        archive.copy_from_disk(&left_out, &log, &host).inspect_err(|_| archive.remove_files())
                    })
                })
                .and_then(|_| [".", "..", "../.."].into_iter().try_for_each(|it| archive.sync(it)));
            match &made {
                Ok(()) => report(&directory, &host),
                Err(error) => tracing::error!(%session, %error, "cannot save what a recovery left out"),
            }
            host.mailbox.input(Input::SetAside { session, end: made.ok().map(|()| end) });
        });
    }
}

fn report(directory: &Path, host: &Dependencies) {
    let saves = fs::read_dir(directory).map_or(0, Iterator::count);
    host.telemetry.metrics.left_out.set(saves as i64);
    if saves > 0 {
        tracing::warn!(
            saves,
            "{} has saves of entries that recoveries left out. Delete them, unless disks were put back from a backup",
            directory.display()
        );
    }
}

impl Archive {
    /// Keeps whatever there is, even if a missing or damaged part means that it cannot be replayed.
    ///
    /// A file that cannot be copied is linked, since a read error may pass. The summary has no hash of such a file, which has
    /// a checksum of its own.
    fn copy_from_disk(&self, it: &LeftOut, log: &Log, host: &Dependencies) -> Result<Saved, ArchiveError> {
        let mut files = vec![LOG.to_owned()];
        self.copy_own_log(it, log)?;
        if it.has_base {
            match self.copy_own_base(it, &host.bases) {
                Ok(()) => files.push(BASE.into()),
                Err(error) => {
                    tracing::warn!(%error, "cannot copy a base into a save, so its file is linked there");
                    fs::remove_file(self.directory.join(BASE)).map_err(|_| error)?;
                    self.link(BASE, |to| host.bases.link(it.spec.id(), it.start, to))?;
                }
            }
        }
        let first = self.base_bundle(&it.spec, it.start).ok();
        let upgrades = it.bundles.iter().filter(|&&hash| it.bundles.len() > 1 || Some(hash) != first);
        let bundles = upgrades.map(|&hash| (upgrade_file(hash), hash));
        let mut parts = BTreeSet::new();
        for (name, hash) in bundles.chain(first.map(|hash| (BUNDLE.into(), hash))) {
            match host.bundles.get(&hash) {
                Ok(Some(bundle)) => {
                    self.write(&name, &bundle)?;
                    files.push(name);
                    parts.extend(Bundle::decode(bundle).iter().flat_map(Bundle::parts));
                }
                Ok(None) => {}
                Err(_) => self.link(&linked_file(hash), |to| host.bundles.link(&hash, to))?,
            }
        }
        self.link_parts(parts, &host.bundles)?;
        let saved = Saved {
            spec: SessionSpec::clone(&it.spec),
            host: host.host,
            base: it.start,
            through: it.end,
            confirmed: false,
            is_last: false,
            committed: Index(0),
            reformed: it.reformed,
            short_of: None,
            version: it.spec.first_version,
        };
        self.finish(&saved, &Vec::from_iter(files.iter().map(String::as_str))).map(|()| saved)
    }

    /// The name is made durable before the summary, which does not list it.
    fn link(&self, name: &str, link: impl FnOnce(&Path) -> io::Result<()>) -> Result<(), ArchiveError> {
        let path = self.directory.join(name);
        if !path.exists() {
            link(&path).map_err(self.failed(name))?;
        }
        self.sync(name).and_then(|()| self.sync("."))
    }

    /// Large assets are never copied. One outage can leave out entries of every session, and many may share 2 GiB.
    fn link_parts(&self, parts: BTreeSet<PartHash>, bundles: &Bundles) -> Result<(), ArchiveError> {
        let mut linked = Vec::new();
        for (hash, name) in parts.into_iter().map(|hash| (hash, linked_file(hash))) {
            match bundles.link(&hash, &self.directory.join(&name)) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                outcome => linked.push(outcome.map_err(self.failed(&name)).map(|()| name)?),
            }
        }
        linked.iter().map(String::as_str).chain(["."]).try_for_each(|name| self.sync(name))
    }

    fn copy_own_log(&self, it: &LeftOut, log: &Log) -> Result<(), ArchiveError> {
        let (mut file, mut next) = (self.create(LOG)?, it.start.index.next());
        while next <= it.end.index {
            let mut entries = match log.read(it.spec.id(), next, PART_BYTES) {
                Ok(entries) if !entries.is_empty() => entries,
                _ if next <= it.readable_after => {
                    next = next.next();
                    continue;
                }
                read => return Err(self.failed(LOG)(read.err().unwrap_or(io::ErrorKind::NotFound.into()))),
            };
            entries.retain(|entry| entry.position.index <= it.end.index);
            next = next + entries.len() as u64;
            self.append(&mut file, &entries)?;
        }
        Ok(())
    }

    fn copy_own_base(&self, it: &LeftOut, bases: &Bases) -> Result<(), ArchiveError> {
        let (mut file, mut offset) = (self.create(BASE)?, 0);
        let read = |offset| bases.read_part(it.spec.id(), it.start, offset, PART_BYTES);
        while it.start != Position::GENESIS
            && let part = read(offset).map_err(self.failed(BASE))?
            && !part.is_empty()
        {
            file.write_all(&part).map_err(self.failed(BASE))?;
            offset += part.len() as u64;
        }
        Ok(())
    }
}
