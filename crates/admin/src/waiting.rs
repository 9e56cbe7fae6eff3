//! Asking hosts again and again, for a limited time.

use std::thread;
use std::time::{Duration, Instant};

use statite_protocol::wire::{Request, Response, Role};
use statite_protocol::{ProtocolVersion, Saving};

use super::{Call, Operator, OperatorError, Reply, SessionSurvey, Survey};

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// How long the last look may go on after the time is up.
const LAST_LOOK: Duration = Duration::from_secs(2);

/// However short a wait is, a host has this long to give its status.
const LEAST_PATIENCE: Duration = Duration::from_millis(500);

impl Operator {
    /// Like [`find`](Self::find), for a command that must end after `wait`. From now on a host that takes half of that
    /// to give its status counts as silent. Returns what is left of the wait too.
    ///
    /// Only a live member's word is taken in haste. Without one, slow hosts may hold the session that is meant.
    pub fn find_within(
        &mut self,
        name: &str,
        wait: Duration,
    ) -> Result<(SessionSurvey, Duration), OperatorError> {
        let (survey, wait) = self.survey_within(name, wait)?;
        let session = survey.find(name)?;
        self.cell = session.cell;
        Ok((session, wait))
    }

    /// The survey that [`find_within`](Self::find_within) goes by.
    pub fn survey_within(&mut self, name: &str, wait: Duration) -> Result<(Survey, Duration), OperatorError> {
        let began = Instant::now();
        self.patience = (wait / 2).max(LEAST_PATIENCE);
        let is_live = |it: SessionSurvey| it.is_open() && it.status().role != Role::Recovered;
        match self.survey().ok().filter(|survey| survey.find(name).is_ok_and(is_live)) {
            Some(survey) => Ok((self.completed_for(survey, name), wait.saturating_sub(began.elapsed()))),
            None => {
                self.patience = Duration::MAX;
                Ok((self.survey_for(name)?, wait))
            }
        }
    }

    /// Like [`survey`](Self::survey), for a command that must end after `wait`, and needs only some host's word.
    pub fn survey_in_haste(&mut self, wait: Duration) -> Result<Survey, OperatorError> {
        let usual = std::mem::replace(&mut self.patience, (wait / 2).max(LEAST_PATIENCE));
        let survey = self.survey();
        self.patience = usual;
        survey.or_else(|_| self.survey())
    }

    /// No wait goes on beyond `time` from now, and no call for much longer.
    pub fn end_after(&mut self, time: Duration) {
        self.give_up = Some(self.give_up_after(time));
    }

    pub(super) fn give_up_after(&self, time: Duration) -> Instant {
        let own = Instant::now() + time;
        self.give_up.map_or(own, |outer| outer.min(own))
    }

    /// No call lasts beyond this.
    pub(super) fn deadline(&self) -> Option<Instant> {
        self.give_up.map(|at| at + LAST_LOOK.min(self.patience))
    }

    /// Polls `look`, at least once, until it returns something or the time is up. Hosts that are slow to answer cannot
    /// make it last much longer.
    pub fn within<T>(&mut self, time: Duration, mut look: impl FnMut(&mut Self) -> Option<T>) -> Option<T> {
        let give_up = self.give_up_after(time);
        let outer = self.give_up.replace(give_up);
        let found = loop {
            match look(self) {
                None if Instant::now() < give_up => thread::sleep(LOOK_EVERY),
                found => break found,
            }
        };
        self.give_up = outer;
        found
    }

    /// Has whichever host is the source log what has been saved. Returns whether that was committed in time, or the
    /// session has closed. `session` is kept up to date.
    pub fn log_saving(&mut self, session: &mut SessionSurvey, saving: Saving, time: Duration) -> bool {
        let call = Call::Node(Request::LogSaving { session: session.id(), saving });
        let is_logged = |operator: &mut Self| {
            let reply = session.source().map(|source| operator.call(source.in_cell(session.cell), &call));
            // A closed session may be deleted at any moment.
            if let Some(now) = operator.follow(session) {
                *session = now;
            }
            (matches!(reply, Some(Ok(Reply::Node(Response::Done)))) || !session.is_open()).then_some(())
        };
        self.within(time, is_logged).is_some()
    }

    /// Tells every host of the session's cell of a save that some station has not recorded. Its holders may never return,
    /// and a close asks every host.
    pub fn have_save_witnessed(&mut self, session: &SessionSurvey) {
        if self.cluster.file.protocol >= ProtocolVersion::SEVEN {
            let mut processes = self.cluster.file.book.processes();
            processes.retain(|it| it.cell == session.cell);
            self.call_each(&processes, &Call::WitnessSave(session.id()));
        }
    }

    /// Has the session's holders remember a save until a source has logged it. Returns whether any has that on disk.
    pub fn remember_save(&mut self, session: &SessionSurvey, time: Duration) -> bool {
        let (call, mut pending, mut is_stored) =
            (Call::Node(Request::RememberSave(session.id())), session.processes(), false);
        self.within(time, |operator| {
            let replies = operator.call_each(&pending, &call);
            is_stored |= replies.iter().any(|reply| matches!(reply, Ok(Reply::Node(Response::Done))));
            let mut replies = replies.iter();
            pending.retain(|_| matches!(replies.next(), Some(Ok(Reply::Node(Response::Pending)))));
            pending.is_empty().then_some(())
        });
        is_stored
    }
}
