//! A server that ignores keys gets each call at most once, and what history says of a call is what its server saw.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use statite_protocol::{
    CallOutcome, CallRequest, CallResult, Claim, HostId, HttpAnswer, NewCall, Position, Seq,
};

use super::Oracle;
use crate::calls::KEYED;
use crate::excuse::Excuse;
use crate::report::{Checked, Promise, ensure};

#[derive(Default)]
pub struct CallHistory {
    /// Call 1 first.
    calls: Vec<Logged>,
    pub has_had_last_turn: bool,
}

struct Logged {
    call: NewCall,
    claim: Option<(HostId, Position)>,
    /// The text of an outcome that no note gives is empty.
    outcome: Option<CallOutcome>,
    is_told: bool,
    /// An upgrade has come since the app was told.
    may_be_told_again: bool,
    is_given_up: bool,
}

/// What the servers have seen of each call, in any history. A call is known by its number and its body.
pub type Served = BTreeMap<(Seq, Bytes), Seen>;

#[derive(Default)]
pub struct Seen {
    key: String,
    /// The entry of the first claim under which it was written.
    claimed_in: Position,
    pub writes: u32,
    /// When it was carried out, and when that was finished.
    pub applied: Option<(Duration, Duration)>,
    pub answers: Vec<HttpAnswer>,
    /// Some request's answer was lost, or came from a gateway.
    pub is_in_doubt: bool,
}

impl Logged {
    fn is_unknown(&self) -> bool {
        matches!(self.outcome, Some(CallOutcome::Unknown(_)))
    }
}

impl CallHistory {
    pub fn last(&self) -> Seq {
        Seq(self.calls.len() as u64)
    }

    pub fn first_untold(&self) -> Seq {
        Seq(self.calls.iter().take_while(|it| it.is_told).count() as u64).next()
    }

    fn get(&self, call: Seq) -> Option<&Logged> {
        self.calls.get(call.0.checked_sub(1)? as usize)
    }

    fn get_mut(&mut self, call: Seq) -> Checked<&mut Logged> {
        let found = self.calls.get_mut(call.0.wrapping_sub(1) as usize);
        found.map_or_else(|| Promise::CallsAtMostOnce.broken(format!("call {call} was never made")), Ok)
    }

    pub fn make(&mut self, call: NewCall) {
        let (is_told, may_be_told_again, is_given_up) = Default::default();
        self.calls.push(Logged { call, claim: None, outcome: None, is_told, may_be_told_again, is_given_up });
    }

    pub fn claim(&mut self, &Claim { call, host, .. }: &Claim, at: Position) -> Checked {
        self.get_mut(call)?.claim = Some((host, at));
        let (own, earlier) = self.calls[..call.0 as usize].split_last().expect("the call has been made");
        let is_open = |it: &Logged| it.outcome.is_none() || (it.is_unknown() && !it.is_given_up);
        let overtakes = earlier.iter().any(|it| it.call.service == own.call.service && is_open(it));
        ensure!(!overtakes, CallsAtMostOnce, "call {call} overtakes one that the app has not given up");
        Ok(())
    }

    pub fn end(&mut self, CallResult { call, outcome }: &CallResult) -> Checked {
        let earlier = self.get_mut(*call)?.outcome.replace(outcome.clone());
        ensure!(earlier.is_none(), CallsAtMostOnce, "call {call} has a second outcome");
        Ok(())
    }

    pub fn doubt_all(&mut self) {
        let is_doubted =
            |it: &&mut Logged| matches!(it.outcome, None | Some(CallOutcome::NotSent(_))) && !it.is_told;
        self.calls
            .iter_mut()
            .filter(is_doubted)
            .for_each(|it| it.outcome = Some(CallOutcome::Unknown(String::new())));
    }

    pub fn tell(&mut self, CallResult { call, outcome }: &CallResult) -> Checked {
        let logged = self.get_mut(*call)?;
        let is_unknown = logged.is_unknown() && matches!(outcome, CallOutcome::Unknown(_));
        let agrees = is_unknown || logged.outcome.as_ref() == Some(outcome);
        ensure!(
            agrees,
            CallsAtMostOnce,
            "the app is told {outcome:?} of call {call}, which is not in the log"
        );
        let was_told = std::mem::replace(&mut logged.is_told, true);
        let is_due = std::mem::take(&mut logged.may_be_told_again) || !was_told;
        ensure!(is_due, CallsAtMostOnce, "the app is told of call {call} again");
        Ok(())
    }

    pub fn give_up(&mut self, call: Seq) -> Checked {
        self.get_mut(call).map(|it| it.is_given_up = true)
    }

    /// A telling that an earlier upgrade has queued may still come after this one.
    pub fn on_upgrade(&mut self) {
        self.calls
            .iter_mut()
            .for_each(|it| it.may_be_told_again |= it.is_told && it.is_unknown() && !it.is_given_up);
    }
}

impl Oracle {
    pub fn calls(&self) -> &CallHistory {
        &self.history.calls
    }

    /// A host whose log ends at `log` begins a request. Returns the entry with its claim.
    pub fn requested(&mut self, host: HostId, log: Position, request: &CallRequest) -> Checked<Position> {
        let number = request.number;
        let claim_in =
            |calls: &CallHistory| calls.get(number)?.claim.filter(|it| (it.0, it.1.term) == (host, log.term));
        self.authorise(host, log, log.term)?;
        self.justify(host, log, |history| claim_in(&history.calls).is_some())?;
        let (_, at) = claim_in(&self.history.calls).expect("history has just been shown to hold it");
        self.check_noted(log.term, at.index)?;
        let is_open =
            self.history.calls.get(number).is_some_and(|it| it.call == request.call && it.outcome.is_none());
        ensure!(
            is_open,
            CallsAtMostOnce,
            "host {} sends a call {number} that is not open in history",
            host.0
        );
        Ok(at)
    }

    /// The first byte of a request leaves its host.
    pub fn call_written(&mut self, request: &CallRequest, claimed_in: Position) -> Checked<&mut Seen> {
        let (number, key) = (request.number, &request.key);
        let name = (number, request.call.body.clone());
        let is_anothers = self.served.iter().any(|(other, seen)| seen.key == *key && *other != name);
        ensure!(!is_anothers, CallsAtMostOnce, "call {number} has the key of another");
        if let Some(seen) = self.served.get(&name) {
            ensure!(seen.key == *key, CallsAtMostOnce, "call {number} came again with another key");
            let may_repeat = request.call.service == KEYED || self.is_forgotten(seen.claimed_in);
            ensure!(may_repeat, CallsAtMostOnce, "call {number} is written a second time");
            self.tally.excuse(Excuse::UnseenRollback, request.call.service != KEYED);
        }
        let seen =
            self.served.entry(name).or_insert(Seen { key: key.clone(), claimed_in, ..Seen::default() });
        seen.writes += 1;
        Ok(seen)
    }

    /// Whether this noted entry was lost with no operator's word, which takes every station's having forgotten it too.
    fn is_forgotten(&self, entry: Position) -> bool {
        let has_lost =
            |it: &super::Abandoned| it.fork < entry.index && self.entries.leads_to(entry, it.history.end());
        self.abandoned.iter().any(|it| !it.is_accepted && has_lost(it))
    }

    /// With `is_calm`, nothing has gone wrong but what the servers did.
    pub fn check_outcomes(&self, is_calm: bool) -> Checked {
        let mut last_applied = BTreeMap::new();
        for (Logged { call, outcome, .. }, number) in self.history.calls.calls.iter().zip((1..).map(Seq)) {
            let seen = self.served.get(&(number, call.body.clone()));
            let is_true = match outcome {
                _ if seen.is_some_and(|it| self.is_forgotten(it.claimed_in)) => continue,
                None => true,
                Some(CallOutcome::NotSent(_)) => seen.is_none(),
                Some(CallOutcome::Answered(answer)) => seen.is_some_and(|it| it.answers.contains(answer)),
                Some(CallOutcome::Unknown(why)) => {
                    let has_run_out = call.service == KEYED && call.timeout.is_some();
                    !is_calm
                        || why.is_empty()
                        || seen.is_some_and(|it| has_run_out || (it.is_in_doubt && call.service != KEYED))
                }
            };
            ensure!(is_true, CallsAtMostOnce, "call {number} has not ended as history says: {outcome:?}");
            if let (Some(CallOutcome::Answered(_)), Some((at, _))) = (outcome, seen.and_then(|it| it.applied))
            {
                let is_in_order = last_applied.insert(&call.service, at) <= Some(at);
                ensure!(is_in_order, CallsAtMostOnce, "call {number} was carried out before an earlier one");
            }
        }
        Ok(())
    }

    pub fn count_outcomes(&mut self) {
        for logged in &self.history.calls.calls {
            self.tally.count(match &logged.outcome {
                None => continue,
                Some(CallOutcome::Answered(_)) => "calls answered",
                Some(CallOutcome::NotSent(_)) => "calls not sent",
                Some(CallOutcome::Unknown(why)) if why.is_empty() => {
                    "calls unknown after a restore or a loss"
                }
                Some(CallOutcome::Unknown(_)) => "calls unknown",
            });
        }
        if self.history.calls.has_had_last_turn {
            self.tally.count("last turns");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// K2090.
    #[test]
    fn a_telling_that_one_upgrade_owes_may_come_after_the_next_but_only_once() {
        let (service, method, path, headers, body, timeout) = Default::default();
        let unknown = CallResult { call: Seq(1), outcome: CallOutcome::Unknown(String::new()) };
        let mut history = CallHistory::default();
        history.make(NewCall { service, method, path, headers, body, timeout });
        history.end(&unknown).unwrap();
        history.tell(&unknown).unwrap();

        history.on_upgrade();
        history.give_up(Seq(1)).unwrap();
        history.on_upgrade();
        assert!(history.tell(&unknown).is_ok());
        assert!(history.tell(&unknown).is_err());
    }
}
