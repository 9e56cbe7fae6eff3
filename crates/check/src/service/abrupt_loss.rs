//! Promise 10: within 2 s of a fault, the session has served a new input or told its client of a refusal.
//!
//! A fault need not take effect at the instant it is recorded, and packets in flight still arrive. So the time to
//! resume is the longer of two times: the time until an input that fell due after the fault is served, and the longest
//! silence that began while the fault or its aftermath lasted.

use std::collections::BTreeMap;
use std::time::Duration;

use statite_protocol::ClientId;
use statite_sky::SkyTime;

use crate::faults::Hit;
use crate::violation::{Check, require};
use crate::{Fault, Limits, Severity};

/// A silence that begins this soon after a fault counts from the fault. A wait shorter than this does not count as a
/// silence.
const IN_FLIGHT: Duration = Duration::from_millis(100);
/// If no input falls due for this long after a fault, the time to resume counts from the first that does.
const QUIET: Duration = Duration::from_secs(2);

struct PendingResume {
    hit: Hit,
    /// When the time to resume starts counting.
    owed: SkyTime,
    /// When an input that was due after the fault was served, or a refusal given.
    answered: Option<SkyTime>,
    /// The session already had a backlog, so serving any input counts as resuming.
    behind: bool,
}

#[derive(Default)]
pub(crate) struct AbruptLoss {
    resumes: Vec<PendingResume>,
    /// The index of the first watch that may be unanswered.
    open: usize,
    /// Times in which inputs waited and the clients were told nothing.
    silences: Vec<(SkyTime, SkyTime)>,
    last_answer: SkyTime,
    refused: bool,
    /// The clients that are known not to have reopened, and since when each has been refused.
    not_reopened: BTreeMap<ClientId, SkyTime>,
}

impl AbruptLoss {
    /// A fault that is reported late may already have been `answered`.
    pub fn fault(
        &mut self,
        at: SkyTime,
        fault: &Fault,
        waiting_since: Option<SkyTime>,
        answered: Option<SkyTime>,
    ) {
        let behind =
            fault.severity == Severity::Absence || waiting_since.is_some_and(|due| due + IN_FLIGHT < at);
        self.resumes.push(PendingResume {
            hit: Hit::new(at, fault),
            owed: at,
            answered: self.refused.then_some(at).or(answered),
            behind,
        });
    }

    /// `oldest` is when the oldest input of any client that still waits was due.
    pub fn served(&mut self, at: SkyTime, client: ClientId, due: SkyTime, oldest: Option<SkyTime>) {
        let owed_since = oldest.map_or(due, |oldest| oldest.min(due));
        self.answer(at, Some((due, owed_since)), |pending| pending.behind || due >= pending.hit.began);
        // A client that is started again reports no reopening, so an input from after the refusal ends it too.
        if self.not_reopened.get(&client).is_none_or(|&since| due > since) {
            self.not_reopened.remove(&client);
            self.refused = false;
        }
    }

    pub fn reopened(&mut self, at: SkyTime, client: ClientId) {
        if self.not_reopened.remove(&client).is_some() && self.not_reopened.is_empty() && self.refused {
            (self.refused, self.last_answer) = (false, self.last_answer.max(at));
        }
    }

    /// `until_reopened` is the client, if the record will say when it reopens.
    pub fn refused(&mut self, at: SkyTime, until_reopened: Option<ClientId>, waiting_since: Option<SkyTime>) {
        if let Some(client) = until_reopened {
            self.not_reopened.entry(client).or_insert(at);
        }
        self.answer(at, waiting_since.map(|due| (due, due)), |_| true);
        self.refused = true;
    }

    /// `due` holds the due times of the input that is answered and of the oldest input that was waiting.
    fn answer(
        &mut self,
        at: SkyTime,
        due: Option<(SkyTime, SkyTime)>,
        answers: impl Fn(&PendingResume) -> bool,
    ) {
        let (waiting_since, oldest) = due.unzip();
        let since = waiting_since.map(|due| due.max(self.last_answer)).filter(|_| !self.refused);
        self.silences.extend(since.filter(|&since| since + IN_FLIGHT < at).map(|since| (since, at)));
        self.last_answer = self.last_answer.max(at);
        for pending in &mut self.resumes[self.open..] {
            if pending.answered.is_none() && at >= pending.hit.began && answers(pending) {
                pending.answered = Some(at);
                pending.owed = oldest.filter(|&due| due > pending.owed + QUIET).unwrap_or(pending.owed);
            }
        }
        self.open +=
            self.resumes[self.open..].iter().take_while(|pending| pending.answered.is_some()).count();
    }

    pub fn end(&mut self, end: SkyTime, waiting_since: Option<SkyTime>) {
        self.answer(end, waiting_since.map(|due| (due, due)), |_| waiting_since.is_some());
    }

    /// Each span in which inputs waited and the clients got no answer, with its length excluding clients' absences.
    pub fn silences(&self) -> impl Iterator<Item = ((SkyTime, SkyTime), Duration)> {
        self.silences.iter().map(|&span| (span, self.present_during(span)))
    }

    /// Returns each fault with the time that the session took to resume, if any input depended on it.
    pub fn finish(self) -> Vec<(Hit, Duration)> {
        let resumed = |pending: &PendingResume| {
            let (began, answered) = (pending.hit.began, pending.answered?);
            let silences = self.silences.iter().filter(|&&(from, until)| pending.hit.touches(from, until));
            let silences =
                silences.map(|&(from, until)| (if from < began + IN_FLIGHT { began } else { from }, until));
            silences.chain([(pending.owed, answered)]).map(|span| self.present_during(span)).max()
        };
        let times: Vec<_> = self.resumes.iter().map(resumed).collect();
        self.resumes.into_iter().zip(times).filter_map(|(pending, time)| Some((pending.hit, time?))).collect()
    }

    /// The length of a span, counted from the end of the last client absence in it.
    fn present_during(&self, (from, until): (SkyTime, SkyTime)) -> Duration {
        let hits = self.resumes.iter().map(|pending| &pending.hit);
        let absences = hits.filter(|hit| hit.fault.severity == Severity::Absence && hit.began <= until);
        until.saturating_sub(absences.map(|hit| hit.ended).fold(from, SkyTime::max))
    }
}

pub(crate) fn judge(fault: &Fault, resume: Duration, limits: &Limits) -> Check {
    require!(
        resume.as_secs_f64() <= limits.resume_s,
        "after \"{}\" nothing was served or refused for {resume:.2?}; the limit is {} s",
        fault.kind,
        limits.resume_s
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLIENT: ClientId = ClientId(0);

    #[test]
    fn serving_a_client_that_was_quiet_does_not_hide_the_wait_of_one_that_was_not() {
        let ms = Duration::from_millis;
        let resume = |others_input| {
            let fault = Fault {
                kind: "kill".into(),
                lasts: ms(0),
                severity: Severity::Single,
                delays_packets: false,
            };
            let mut check = AbruptLoss::default();
            check.fault(ms(1000), &fault, None, None);
            check.served(ms(3510), CLIENT, ms(3500), others_input);
            check.finish()[0].1
        };
        assert_eq!([None, Some(ms(1010))].map(resume), [ms(10), ms(2510)]);
    }

    /// The client is refused in time, and then has two late answers, 2.9 s apart. `between` acts between them.
    fn late_answers(until_reopened: Option<ClientId>, between: impl Fn(&mut AbruptLoss)) -> Check {
        let ms = Duration::from_millis;
        let fault = Fault {
            kind: "delay".into(),
            lasts: ms(12_000),
            severity: Severity::Single,
            delays_packets: true,
        };
        let mut check = AbruptLoss::default();
        check.fault(ms(1000), &fault, None, None);
        check.refused(ms(2800), until_reopened, Some(ms(1000)));
        check.served(ms(3600), CLIENT, ms(1000), Some(ms(1010)));
        between(&mut check);
        check.served(ms(6500), CLIENT, ms(1010), Some(ms(1020)));
        judge(&fault, check.finish()[0].1, &Limits::default())
    }

    #[test]
    fn a_client_that_stays_refused_is_not_called_untold() {
        late_answers(Some(CLIENT), |_| {}).unwrap();
    }

    #[test]
    fn a_silence_counts_unless_the_client_is_known_to_be_still_refused() {
        let ms = Duration::from_millis;
        late_answers(None, |_| {}).unwrap_err();
        late_answers(Some(CLIENT), |check| check.reopened(ms(3700), CLIENT)).unwrap_err();
        late_answers(Some(CLIENT), |check| check.served(ms(3700), CLIENT, ms(2900), None)).unwrap_err();
        late_answers(Some(CLIENT), |check| check.served(ms(3700), ClientId(1), ms(1000), None)).unwrap_err();
    }
}
