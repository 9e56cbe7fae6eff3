//! Keeps a follower that is behind from flooding a thin link.
//!
//! Raft sends a backlog all at once, and sends an append again each time that a heartbeat is answered. On a link that barely
//! carries the log, that queues up seconds of it. Heartbeats then wait too, so members are replaced, which sends yet more.

use std::time::Duration;

use raft::eraftpb::{self as pb, MessageType};

use super::{APPEND_BYTES, APPENDS_IN_FLIGHT, Consensus};
use crate::{MemberId, Time};

/// An append that goes by way of other hosts may be overtaken by a heartbeat that left this much later.
const OVERTAKEN_WITHIN: Duration = Duration::from_millis(200);

impl Consensus {
    /// From now on these followers, and no others, have only about so many bytes in flight.
    pub fn limit_appends(&mut self, now: Time, limits: &[(MemberId, u64)]) {
        for (member, _) in self.limited.extract_if(.., |member, _| limits.iter().all(|(it, _)| it != member))
        {
            self.raft.adjust_max_inflight_msgs(member.0, APPENDS_IN_FLIGHT);
        }
        for &(member, bytes) in limits {
            self.limited.entry(member).or_insert(now);
            self.raft.adjust_max_inflight_msgs(
                member.0,
                (bytes.div_ceil(APPEND_BYTES) as usize).clamp(2, APPENDS_IN_FLIGHT),
            );
        }
    }

    /// Takes the answer to a heartbeat in Raft's place, if Raft would repeat an append that may still be on its way.
    pub(super) fn absorbs(&mut self, message: &pb::Message, heartbeat_sent: Option<Time>) -> bool {
        if message.msg_type == MessageType::MsgHeartbeatResponse
            && let Some(&appended) = self.limited.get(&MemberId(message.from))
            && (self.is_leader() && message.term == self.raft.term)
            && let Some(progress) = self.raft.mut_prs().get_mut(message.from).filter(|it| it.is_paused())
        {
            progress.recent_active = true;
            let is_early = heartbeat_sent.is_some_and(|at| at < appended + OVERTAKEN_WITHIN);
            // One more append shows whether the others were lost. Raft frees one place for it, but there may be hundreds too many.
            while !is_early && progress.ins.full() {
                progress.ins.free_first_one();
            }
            return is_early;
        }
        false
    }
}
