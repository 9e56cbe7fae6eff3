//! Taking over the name of a session whose `create` or `restore` was cut short.
//!
//! This is the only way in which a session ends without an operator's word, so it needs proof that the session has never
//! been seen to run, and never will be. Finding no mark proves neither.
//!
//! The proof has three parts:
//!
//! 1. Every station of the site still has the record that the first command made, and none has noted the session. A
//!    record that was refilled does not count. If all answer and none knows of a cell or founders, one such record is
//!    enough.
//! 2. Twice and 5 s apart, its founders hold nothing of it, or only what a power cut left of its founding.
//! 3. Once the next command has passed its other checks, every station refuses the session a first note. If one has
//!    noted it meanwhile, the command fails and the session carries on.
//!
//! Only then is the session recorded as closed. A crew that holds it is then asked to close it, and deletes it if its own
//! log too has nothing but the founding.

use std::time::Duration;

use statite_protocol::wire::{Request, SessionStatus, State, StationRequest, Wanted};
use statite_protocol::{End, FOUNDING_ENTRIES, Position, SessionId};

use super::{Call, NameError, Operator, OperatorError, SessionSurvey, Survey};

/// A command founds its session within this time of naming it, even if another site's station is silent.
const FOUNDING_TIME: Duration = Duration::from_secs(5);

impl Survey {
    /// The open sessions that have never been seen to run, and that no host is about to start.
    pub fn unstarted(&self) -> Vec<SessionId> {
        let stuck = self.sessions().into_iter().filter(|it| {
            matches!(it.state(), Some(State::Lost | State::Unmarked { .. }))
                && self.never_noted.contains(&it.id())
                && self.holds_its_name(it)
                && it.holders.iter().all(|(_, held)| has_only_its_founding(held))
        });
        let unheld = self.unheld().into_iter().filter(|it| it.is_unstarted);
        unheld.map(|it| it.id).chain(stuck.map(|it| it.id())).collect()
    }
}

/// Stations that have gone back to backups from the session's naming also say that it has never run.
fn has_only_its_founding(held: &SessionStatus) -> bool {
    let start = if held.restored_from.is_empty() { Position::GENESIS } else { Position::RESTORED };
    held.served_end().index.0 <= start.index.0 + FOUNDING_ENTRIES.0 && held.base_ahead().is_none()
}

impl Operator {
    /// The sessions with this name that stay unstarted for longer than a command takes. It changes nothing but `survey`,
    /// to which it adds what stations know of the name.
    pub fn find_abandoned(
        &mut self,
        survey: &mut Survey,
        name: &str,
    ) -> Result<Vec<SessionId>, OperatorError> {
        let wanted = Wanted::Named(name.into());
        self.consult_stations(survey, &wanted);
        let earlier = survey.unstarted();
        if !earlier.is_empty() {
            std::thread::sleep(FOUNDING_TIME);
            *survey = self.survey()?;
            self.consult_stations(survey, &wanted);
        }
        Ok(survey.unstarted().into_iter().filter(|it| earlier.contains(it)).collect())
    }

    /// Closes those. A command may only be slow, so every station must first refuse its session a first note. If that
    /// has started after all, this fails and the session carries on.
    pub fn close_abandoned(&mut self, survey: &Survey, sessions: &[SessionId]) -> Result<(), OperatorError> {
        for (&id, facts) in survey.recorded.iter().filter(|(id, _)| sessions.contains(id)) {
            let label = facts.label.clone().expect("an unstarted session's site is known");
            let records =
                self.ask_for_records(&self.stations_at(label.site), StationRequest::RefuseFirstNote(id));
            records.ensure_all_answered()?;
            if !records.never_noted(&self.cluster.file).contains(&id) {
                return Err(NameError::Taken { name: label.name, id }.into());
            }
            self.record_end(label.site, id, End::Closed).ensure_all_answered()?;
            if let Some(held) = survey.get(id).filter(|it| it.source().is_some()) {
                self.close_on_hosts(held);
            }
        }
        Ok(())
    }

    /// The name is free whether or not this succeeds.
    fn close_on_hosts(&mut self, mut session: SessionSurvey) {
        let close = Call::Node(Request::Close { session: session.id(), force: false });
        self.within(FOUNDING_TIME, |operator| {
            if let Some(source) = session.source() {
                _ = operator.call(source.in_cell(session.cell), &close);
            }
            match operator.follow(&session).filter(SessionSurvey::is_open) {
                Some(newer) => session = newer,
                None => return Some(()),
            }
            None
        });
    }
}
