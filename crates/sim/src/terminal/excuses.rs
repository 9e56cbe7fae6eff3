//! When a client may go unserved for over two seconds. Each exception covers only the clients that it concerns, and
//! only while its cause lasts. docs/promises.md lists the same ones.

use super::{ClientKind, MOST_CONNECTED, RESUMPTION, Terminal};
use crate::intensity::Intensity;
use crate::world::World;

impl World {
    /// Whether the client is owed an acknowledgement of every input within two seconds, and no refusal,
    /// whenever there is no excuse.
    pub(super) fn is_owed_service(&self, terminal: &Terminal) -> bool {
        let has_its_token =
            terminal.client_kind != ClientKind::Liar && !terminal.is_removed && !terminal.is_finished();
        self.plan.intensity <= Intensity::Single && self.plan.always_standby && has_its_token
    }

    /// While there is an excuse, the limit starts afresh, after the time that the waiting inputs take to run.
    pub(super) fn note_excuse(&mut self, index: usize) {
        let terminal = &self.terminals[index];
        if self.is_owed_service(terminal) && self.has_excuse(terminal) {
            let waiting: usize = self.present(terminal.session).map(|it| it.unacknowledged.len()).sum();
            // The time on a host of half speed that also runs the session's steady load.
            self.terminals[index].limit_from = self.agenda.now() + self.plan.turn_cost * 3 * waiting as u32;
        }
    }

    pub(crate) fn has_excuse(&self, terminal: &Terminal) -> bool {
        let (now, session) = (self.agenda.now(), &self.sessions[terminal.session]);
        let is_closing = session.closes.is_some_and(|(from, _)| now >= from);
        // The oracle learns of a suspension only once it is committed.
        let is_suspended =
            session.oracle.is_suspended() || session.suspended_at.is_some_and(|at| now < at + RESUMPTION);
        let holds_back_a_burst = session.has_burst && terminal.congested;
        let awaits_a_place = !terminal.has_place && self.present(terminal.session).count() > MOST_CONNECTED;
        is_closing || is_suspended || holds_back_a_burst || awaits_a_place || now < session.excused_until
    }

    fn present(&self, session: usize) -> impl Iterator<Item = &Terminal> {
        self.terminals.iter().filter(move |it| it.session == session && !it.has_left)
    }
}
