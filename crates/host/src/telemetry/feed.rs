//! The host's recent events, in ring buffers that operators read at their own pace.

use std::collections::VecDeque;
use std::time::SystemTime;

use parking_lot::Mutex;
use statite_admin::{Cursor, FeedEvent, Page, Record, Topic};
use statite_protocol::SessionId;

const KEPT: usize = 4096;
/// The live thread may be waiting for the ring while a page is made, so pages are short.
const PAGE: usize = 256;
const LONGEST_LINE: usize = 1024;

/// Each topic has its own ring, so an app that logs heavily cannot evict the notices of a handover.
pub(crate) struct Feed {
    /// Distinguishes this process's cursors from those issued before a restart.
    run: u64,
    notices: Mutex<Ring>,
    app_logs: Mutex<Ring>,
}

#[derive(Default)]
struct Ring {
    dropped: u64,
    records: VecDeque<Record>,
}

impl Feed {
    pub fn new() -> Self {
        Self { run: rand::random(), notices: Mutex::default(), app_logs: Mutex::default() }
    }

    pub fn push(&self, at: SystemTime, session: SessionId, mut what: FeedEvent) {
        if let FeedEvent::Logged { line, .. } = &mut what {
            line.truncate(line.floor_char_boundary(LONGEST_LINE));
            line.shrink_to_fit();
        }
        let mut ring = self.ring(what.topic()).lock();
        if ring.records.len() == KEPT {
            ring.records.pop_front();
            ring.dropped += 1;
        }
        ring.records.push_back(Record { at, session, what });
    }

    /// What follows `after`, or with `None` the oldest records that are still kept.
    pub fn page(&self, topic: Topic, session: Option<SessionId>, after: Option<Cursor>) -> Page {
        let ring = self.ring(topic).lock();
        let wanted = after.filter(|cursor| cursor.run == self.run).map_or(ring.dropped, |cursor| cursor.read);
        let end = ring.dropped + ring.records.len() as u64;
        let mut read = wanted.clamp(ring.dropped, end);
        let unread = ring.records.range((read - ring.dropped) as usize..).inspect(|_| read += 1);
        let records = unread.filter(|record| session.is_none_or(|one| one == record.session));
        Page {
            records: records.take(PAGE).cloned().collect(),
            missed: ring.dropped.saturating_sub(wanted),
            next: Cursor { run: self.run, read },
            more: read < end,
        }
    }

    fn ring(&self, topic: Topic) -> &Mutex<Ring> {
        match topic {
            Topic::Notices => &self.notices,
            Topic::AppLogs => &self.app_logs,
        }
    }
}

#[cfg(test)]
mod tests {
    use statite_protocol::Notice;

    use super::*;

    fn log(feed: &Feed, session: u8, lines: std::ops::Range<usize>) {
        for line in lines {
            let what = FeedEvent::Logged { level: "info".into(), line: line.to_string() };
            feed.push(SystemTime::UNIX_EPOCH, SessionId([session; 16]), what);
        }
    }

    #[test]
    fn a_reader_gets_each_record_of_its_session_once() {
        let feed = Feed::new();
        log(&feed, 1, 0..PAGE);
        log(&feed, 2, 0..50);
        log(&feed, 1, PAGE..PAGE + 3);
        let page = |after| feed.page(Topic::AppLogs, Some(SessionId([1; 16])), after);
        let first = page(None);
        let second = page(Some(first.next));
        assert_eq!((first.records.len(), first.more), (PAGE, true));
        assert_eq!((second.records.len(), second.more), (3, false));
        assert!(page(Some(second.next)).records.is_empty());
    }

    #[test]
    fn a_slow_reader_is_told_what_it_missed_and_notices_outlast_the_flood() {
        let feed = Feed::new();
        feed.push(SystemTime::UNIX_EPOCH, SessionId::default(), FeedEvent::Notice(Notice::Sealed));
        let start = feed.page(Topic::AppLogs, None, None).next;
        log(&feed, 1, 0..KEPT + 7);
        assert_eq!(feed.page(Topic::AppLogs, None, Some(start)).missed, 7);
        assert_eq!(feed.page(Topic::Notices, None, None).records.len(), 1);
    }

    #[test]
    fn a_cursor_from_before_a_restart_skips_nothing() {
        let (before, after) = (Feed::new(), Feed::new());
        log(&before, 1, 0..9);
        log(&after, 1, 0..4);
        let stale = before.page(Topic::AppLogs, None, None).next;
        assert_eq!(after.page(Topic::AppLogs, None, Some(stale)).records.len(), 4);
    }
}
