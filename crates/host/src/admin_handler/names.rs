//! The names that this host [keeps](NamesCall) of sessions that it has no part in. Stations and other hosts have them too, so
//! no creation waits for this disk, and an unreadable file is passed over.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use statite_admin::{NamesCall, Reply, check_form_of_name};
use statite_protocol::wire::{self, Wanted};
use statite_protocol::{Facts, SessionId};
use statite_sys::Worker;

const FILE: &str = "names";
const MOST_NAMES: usize = 1 << 15;

pub(super) struct KeptNames {
    path: PathBuf,
    kept: Arc<Mutex<Kept>>,
    writer: Worker,
}

struct Kept {
    names: BTreeMap<SessionId, Facts>,
    is_write_queued: bool,
}

impl KeptNames {
    pub fn read(directory: &Path) -> Self {
        let path = directory.join(FILE);
        let stored = std::fs::read(&path).ok().and_then(|it| wire::decode(&it).ok());
        let names = stored.unwrap_or_default();
        Self {
            path,
            kept: Arc::new(Kept { names, is_write_queued: false }.into()),
            writer: Worker::new("names"),
        }
    }

    pub fn serve(&self, call: NamesCall) -> Reply {
        let mut kept = self.kept.lock();
        match call {
            NamesCall::Read(wanted) => {
                let found = kept.names.iter().filter(|(session, facts)| is_wanted(&wanted, session, facts));
                return Reply::Names(found.map(|(&session, facts)| (session, facts.clone())).collect());
            }
            NamesCall::Keep(_, facts)
                if facts.name_held().is_none_or(|it| check_form_of_name(it).is_err()) =>
            {
                return Reply::Refused("that is no name of an open session".into());
            }
            NamesCall::Keep(..) if kept.names.len() >= MOST_NAMES => return Reply::NameCount(MOST_NAMES),
            NamesCall::Keep(session, facts) => _ = kept.names.insert(session, *facts),
            NamesCall::Drop(sessions) => sessions.iter().for_each(|it| _ = kept.names.remove(it)),
        }
        if !std::mem::replace(&mut kept.is_write_queued, true) {
            let (path, kept) = (self.path.clone(), self.kept.clone());
            self.writer.run(move || write(&path, &kept));
        }
        Reply::NameCount(kept.names.len())
    }
}

fn is_wanted(wanted: &Wanted, session: &SessionId, facts: &Facts) -> bool {
    match wanted {
        Wanted::Open => true,
        Wanted::Sessions(sessions) => sessions.contains(session),
        Wanted::Named(name) => facts.name_held() == Some(name),
        Wanted::Copies(origin) => facts.origin.unwrap_or(*session) == *origin,
    }
}

fn write(path: &Path, kept: &Mutex<Kept>) {
    let bytes = {
        let mut kept = kept.lock();
        kept.is_write_queued = false;
        wire::encode(&kept.names)
    };
    if let Err(error) = statite_cluster::replace_file(path, &bytes, 0o600) {
        tracing::warn!(%error, "cannot store the names that this host keeps");
    }
}
