//! The course of a run: open, inject faults, heal, and demand progress.

use std::time::Duration;

use statite_protocol::Seq;

use super::{CAPABLE_SPEED, Event, World};
use crate::dice::ms;
use crate::faults::REPAIR;
use crate::plan::Weather;
use crate::report::{Checked, ensure};
use crate::trace::tell;

const INSPECTION: Duration = ms(200);
/// A fault is not single unless the last has been over for this long.
const BETWEEN_SINGLE_FAULTS: Duration = ms(5_000);
/// How long a cluster without faults has to put itself right. It covers a gap in the sky.
const GRACE: Duration = ms(20_000);

pub(super) enum Stage {
    /// Until every session has served an input.
    Opening,
    Faults {
        until: Duration,
    },
    Healing {
        due: Duration,
        goals: Goals,
    },
    Done,
}

/// What was under way when the faults ended, all of which must be finished.
pub(super) struct Goals {
    /// For each terminal, an input that it had not yet offered, and the last output made for it.
    terminals: Vec<(Seq, Seq)>,
    /// For each session, an effect that had not yet been made.
    effects: Vec<Seq>,
    /// Whether each session has been seen with a whole crew, and each without stragglers.
    repaired: Vec<bool>,
    tidy: Vec<bool>,
}

impl World {
    pub(super) fn inspect(&mut self) -> Checked {
        let now = self.agenda.now();
        self.events_at_inspection = self.events;
        self.agenda.after(INSPECTION, Event::Inspect);
        if let Some(finale) =
            self.plan.finale.filter(|_| now > self.plan.span / 2 && !matches!(self.stage, Stage::Opening))
        {
            self.press_finale(finale)?;
        }
        self.stage = match std::mem::replace(&mut self.stage, Stage::Done) {
            Stage::Opening => self.open()?,
            Stage::Faults { until } => self.continue_faults(until)?,
            Stage::Healing { due, mut goals } => match self.shortfall(&mut goals) {
                Some(what) => {
                    ensure!(now < due, Progress, "long after the last fault, {what}");
                    Stage::Healing { due, goals }
                }
                None => Stage::Done,
            },
            Stage::Done => Stage::Done,
        };
        Ok(())
    }

    fn open(&mut self) -> Checked<Stage> {
        let now = self.agenda.now();
        if self.sessions.iter().any(|session| self.terminals[session.first_terminal].acknowledged == Seq(0)) {
            ensure!(now < GRACE, Progress, "a new session has served nothing");
            return Ok(Stage::Opening);
        }
        self.agenda.after(self.plan.move_gap.unwrap_or_default(), Event::OperatorMoves);
        self.hosts.iter_mut().for_each(|host| host.disk.back_up());
        if self.plan.weather >= Weather::Storm {
            let within = self.plan.span / self.dice.pick(&[1, 1, 3, 10]);
            let begins = self.dice.span(Duration::ZERO, self.plan.span - within);
            for fault in std::mem::take(&mut self.faults.waiting) {
                let delay = self.dice.span(begins, begins + within);
                self.schedule(delay, fault);
            }
        }
        let until = if self.plan.weather == Weather::Calm { now + self.plan.span } else { now };
        Ok(Stage::Faults { until })
    }

    fn continue_faults(&mut self, until: Duration) -> Checked<Stage> {
        let (now, over_at) = (self.agenda.now(), self.faults.over_at);
        if self.plan.weather != Weather::Calm && self.dice.percent(10) {
            self.hosts.iter_mut().for_each(|host| host.disk.back_up());
        }
        if let Some(since) = self.faults.unrepaired_since {
            match self.defect() {
                Some(defect) => {
                    ensure!(now < since + REPAIR, Progress, "{REPAIR:?} after a host died, {defect}")
                }
                None => self.faults.unrepaired_since = None,
            }
        }
        if self.faults.pending > 0 || now < until.max(over_at) {
            return Ok(Stage::Faults { until });
        }
        if self.faults.waiting.is_empty() {
            return Ok(self.heal());
        }
        if over_at.is_zero() || now >= over_at + BETWEEN_SINGLE_FAULTS {
            if let Some(defect) = self.defect() {
                ensure!(now < over_at + GRACE, Progress, "{GRACE:?} after a single fault, {defect}");
            } else if let Some(fault) = self.faults.waiting.pop() {
                let delay = self.dice.span(Duration::ZERO, self.plan.span / 3);
                self.schedule(delay, fault);
            }
        }
        Ok(Stage::Faults { until })
    }

    fn defect(&mut self) -> Option<String> {
        let living: Vec<_> = self.sessions.iter().filter(|s| s.finale.is_none()).map(|s| s.id).collect();
        living.into_iter().find_map(|session| self.survey(session).defect())
    }

    pub(super) fn move_something(&mut self) -> Checked {
        let (Some(gap), Stage::Faults { .. }) = (self.plan.move_gap, &self.stage) else { return Ok(()) };
        let (delay, session) =
            (self.dice.span(Duration::ZERO, 2 * gap), self.dice.below(self.sessions.len()));
        self.agenda.after(delay, Event::OperatorMoves);
        self.request_move(self.sessions[session].id)
    }

    fn heal(&mut self) -> Stage {
        tell!(self, Story, "the faults are over");
        self.network.heal();
        // A host that cannot run the load is a fault too: no protocol can work off a backlog on it.
        self.hosts.iter_mut().for_each(|host| host.speed = host.speed.max(CAPABLE_SPEED));
        let terminals = self
            .terminals
            .iter()
            .map(|t| (t.offered().next(), self.sessions[t.session].oracle.outputs(t.id)));
        let goals = Goals {
            terminals: terminals.collect(),
            effects: self.sessions.iter().map(|session| session.oracle.effects().next()).collect(),
            repaired: vec![false; self.sessions.len()],
            tidy: vec![false; self.sessions.len()],
        };
        // At the heaviest load, the slowest capable host has a fifth of its time left for a backlog.
        let backlog: u64 = self.terminals.iter().map(|t| t.offered().beyond(t.acknowledged)).sum();
        Stage::Healing { due: self.agenda.now() + GRACE + self.plan.turn_cost * 10 * backlog as u32, goals }
    }

    /// The first goal that has not been reached.
    fn shortfall(&mut self, goals: &mut Goals) -> Option<String> {
        (0..self.sessions.len()).find_map(|number| {
            let session = &self.sessions[number];
            let (id, ends, may_lose) = (session.id, session.finale.is_some(), session.oracle.may_lose);
            let mut refused = false;
            for (index, terminal) in self.terminals.iter().enumerate().filter(|(_, t)| t.session == number) {
                let (input, output) = goals.terminals[index];
                // An ended session lingers for only so long. A client that was away then finds nobody.
                if terminal.refusal.is_some() && (may_lose || ends) {
                    refused = true;
                } else if ends {
                    return Some(format!("client {index} has not been told that its session ended"));
                } else if terminal.acknowledged < input || (terminal.delivered < output && !may_lose) {
                    return Some(format!(
                        "client {index} is not served; its refusal is {:?}",
                        terminal.refusal
                    ));
                }
            }
            if refused {
                // Give a recovery its chance, or few disasters would get as far as one.
                let hopeful = self.terminals.iter().any(|t| t.session == number && !t.is_finished());
                return (hopeful && self.agenda.now() < self.faults.over_at + GRACE / 5).then(String::new);
            }
            if session.sink.applied() < goals.effects[number] && !may_lose {
                return Some(format!("the sink is still at effect {}", session.sink.applied()));
            }
            let survey = self.survey(id);
            let (defect, stragglers) = (survey.defect(), survey.stragglers());
            goals.repaired[number] |= defect.is_none();
            goals.tidy[number] |= stragglers.is_empty() || may_lose;
            let untidy = (!goals.tidy[number]).then(|| format!("{stragglers:?} still keep the session"));
            defect.filter(|_| !goals.repaired[number]).or(untidy)
        })
    }
}
