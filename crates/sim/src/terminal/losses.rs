//! Promise 10, which has no exceptions: within two seconds of an abrupt loss, a client has had a new input
//! acknowledged or has been refused.

use std::time::Duration;

use statite_protocol::HostId;

use super::RESUMPTION;
use crate::report::{Checked, ensure};
use crate::rng::ms;
use crate::world::World;

/// A client that offers nothing for this long after a loss is owed an answer only from its next input on.
const QUIET: Duration = ms(100);

impl World {
    /// This host is about to be killed.
    pub(crate) fn note_loss(&mut self, host: HostId) {
        let now = self.agenda.now();
        for number in 0..self.sessions.len() {
            let survey = self.survey(self.sessions[number].id);
            if survey.source().is_some_and(|(_, it)| it.crew.voters.iter().any(|voter| voter.host() == host))
            {
                let clients = self.terminals.iter_mut().filter(|it| it.session == number && it.has_place);
                clients.filter(|it| it.refusal.is_none()).for_each(|it| it.losses.push_back(now));
            }
        }
    }

    pub(super) fn check_losses(&mut self, index: usize) -> Checked {
        let (now, terminal) = (self.agenda.now(), &mut self.terminals[index]);
        let is_answered = |lost: &Duration| terminal.served_offer.is_some_and(|offered| offered > *lost);
        terminal.losses.retain(|lost| !is_answered(lost) && *lost >= terminal.asleep_until);
        let Some(&lost) = terminal.losses.front() else { return Ok(()) };
        let new = terminal.unacknowledged.partition_point(|&(offered, _)| offered <= lost);
        let Some(&(offered, _)) = terminal.unacknowledged.get(new) else { return Ok(()) };
        let since = if offered > lost + QUIET { offered } else { lost };
        ensure!(
            now <= since + RESUMPTION,
            Resumption,
            "client {index} has had neither a new input acknowledged nor a refusal since the loss at {lost:.2?}"
        );
        Ok(())
    }
}
