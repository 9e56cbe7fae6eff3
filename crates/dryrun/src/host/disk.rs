//! A process's logs and bases. It never fills, and is lost with its process.

use std::collections::{BTreeMap, VecDeque};

use statite_protocol::{Entry, Index, Position, SessionId, Write};

use crate::event::Snapshot;

#[derive(Default)]
pub(super) struct Disk {
    logs: BTreeMap<SessionId, VecDeque<Entry>>,
    pub bases: BTreeMap<(SessionId, Position), Snapshot>,
}

impl Disk {
    pub fn write(&mut self, session: SessionId, write: Write) {
        let log = self.logs.entry(session).or_default();
        match write {
            Write::Metadata(_) => {}
            Write::Append(entries) => {
                let Some(first) = entries.first().map(|entry| entry.position.index) else { return };
                while log.pop_back_if(|entry| entry.position.index >= first).is_some() {}
                log.extend(entries);
            }
            Write::Trim(through) => {
                while log.pop_front_if(|entry| entry.position.index <= through.index).is_some() {}
            }
            Write::Restart(_) | Write::Skip(_) | Write::Retire(_) => _ = self.logs.remove(&session),
        }
    }

    pub fn read(&self, session: SessionId, from: Index, max_bytes: usize) -> Vec<Entry> {
        let Some(log) = self.logs.get(&session) else { return Vec::new() };
        let Ok(first) = log.binary_search_by_key(&from, |entry| entry.position.index) else {
            return Vec::new();
        };
        let mut bytes = 0;
        let has_room = |entry: &&Entry| {
            let before = bytes;
            bytes += entry.data.len();
            before <= max_bytes
        };
        log.range(first..).take_while(has_room).cloned().collect()
    }
}
