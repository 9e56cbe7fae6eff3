//! The safety checks of one session. The oracle sees every write, every sync and every packet at the true time when
//! it leaves, and trusts no host's own reports.
//!
//! Whatever a host emits must follow from its own log, by entries that two disks have held. Those
//! entries then become history, and every later emitter's log must contain it.

mod ahead;
mod calls;
mod entries;
mod history;
mod jobs;
mod live;
mod marks;
mod stream;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use statite_protocol::wire::{self, Emit, HostMessage};
use statite_protocol::{
    Call, ClientId, Closure, Crew, Digest, Entry, EntryKind, HostId, Index, Note, Policy, Position,
    ProtocolVersion, Recording, Seq, Term,
};

use self::entries::Entries;
use self::history::History;
pub use self::history::OperatorRequests;
use self::marks::Marks;
use crate::excuse::Excuse;
use crate::report::{Checked, Promise, Tally, ensure};

/// How many entries the oracle keeps, if the plan has it forget old ones.
const MEMORY: u64 = 2_000;

/// A terminal's number, and the client whose token it has opened. Several may have opened the same one.
pub type ClientProcess = (usize, ClientId);

pub struct Oracle {
    pub requests: OperatorRequests,
    policy: Policy,
    first_version: ProtocolVersion,
    entries: Entries,
    /// The log of the session that this one was restored from, if any.
    original: Vec<Entry>,
    history: History,
    marks: Marks,
    served: calls::Served,
    emitter: Option<(Term, HostId)>,
    /// Each term that has emitted, and how many histories had been abandoned by then.
    terms: BTreeMap<Term, usize>,
    forgets: bool,
    /// Two disks have been damaged, so the newest entries may exist nowhere.
    pub may_lose: bool,
    /// The last entry that each client, and the sink, has seen a consequence of.
    seen: BTreeMap<ClientProcess, Index>,
    sink_seen: Index,
    /// Whether a recovery can find that out.
    pub sink_keeps_position: bool,
    /// Where sources' logs ended when they were told the sink's position.
    pub sink_heard_at: Vec<Position>,
    /// The excuses that it has used.
    pub tally: Tally,
    /// Clients that saw something which a recovery then left out. They must never be served again.
    contradicted: BTreeSet<ClientProcess>,
    abandoned: Vec<Abandoned>,
    /// The furthest that each host's own base and log have ever reached. A source cannot know of later damage.
    rebuildable: BTreeMap<HostId, Index>,
    /// The entries with an input that was the last of some acknowledgement, in whichever history.
    pub acknowledged_entries: BTreeSet<Position>,
}

/// A history whose end was lost with its disks.
struct Abandoned {
    history: History,
    /// The last entry that was kept.
    fork: Index,
    is_accepted: bool,
}

impl Oracle {
    pub fn new(policy: Policy, first_version: ProtocolVersion, forgets: bool) -> Self {
        Self {
            requests: OperatorRequests::default(),
            policy,
            first_version,
            entries: Entries::default(),
            original: Vec::new(),
            history: History::new(policy).at(first_version),
            marks: Marks::default(),
            served: BTreeMap::new(),
            emitter: None,
            terms: BTreeMap::new(),
            forgets,
            may_lose: false,
            rebuildable: BTreeMap::new(),
            seen: BTreeMap::new(),
            sink_seen: Index(0),
            sink_keeps_position: true,
            sink_heard_at: Vec::new(),
            tally: Tally::default(),
            contradicted: BTreeSet::new(),
            abandoned: Vec::new(),
            acknowledged_entries: BTreeSet::new(),
        }
    }

    pub fn restore(&mut self, original: Vec<Entry>) -> Checked {
        self.history = History::after(self.policy, &original)?.at(self.first_version);
        self.original = original;
        Ok(())
    }

    pub fn rollbacks(&self) -> u64 {
        self.abandoned.len() as u64
    }

    pub fn effects(&self) -> Seq {
        self.history.effects.last()
    }

    /// The last effect whose answer is known to be committed.
    pub fn answered(&self) -> Seq {
        self.history.answered
    }

    pub fn jobs(&self) -> &jobs::JobHistory {
        &self.history.jobs
    }

    pub fn outputs(&self, client: ClientId) -> Seq {
        self.history.outputs(client)
    }

    /// After a restore or a removal. Joining takes a turn, and the client has no streams until then.
    pub fn has_yet_to_join(&self, client: ClientId) -> bool {
        self.history.clients.get(&client).is_some_and(|it| it.is_expected || it.readmitted.is_some())
    }

    pub fn inputs(&self, client: ClientId) -> Seq {
        self.history.inputs(client)
    }

    pub fn end(&self) -> Position {
        self.history.end()
    }

    pub fn is_suspended(&self) -> bool {
        self.history.is_suspended
    }

    pub fn closure(&self) -> Closure {
        self.history.closure
    }

    /// How much of history is in the log that ends here.
    pub fn shared_with(&self, log: Position) -> Position {
        self.entries.fork(self.history.end(), log)
    }

    /// Whether the state at `base` includes this entry's turns.
    pub fn is_in_base(&self, entry: Position, base: Position) -> bool {
        self.entries.leads_to(entry, base)
    }

    /// A host whose log ends at `log` says that it is committed this far.
    pub fn committed(&mut self, host: HostId, log: Position, through: Index) -> Checked {
        self.justify(host, log, |history| history.end().index >= through.min(log.index))
    }

    /// A host whose log ends at `log` says that the session is closed.
    pub fn closed(&mut self, host: HostId, log: Position) -> Checked {
        // A close by force does not wait for a recovered log to be confirmed.
        if self.closure() == Closure::Closed || (self.may_lose && self.requests.forced) {
            return Ok(());
        }
        self.follow(host, log)?;
        self.justify(host, log, |history| history.closure == Closure::Closed)
    }

    pub fn written(&mut self, before: Position, entries: &[Entry]) -> Checked {
        self.entries.add(before, entries)
    }

    pub fn synced(&mut self, host: HostId, entries: &[Entry]) {
        self.entries.synced(host, entries);
    }

    pub fn can_rebuild(&mut self, host: HostId, through: Index) {
        let furthest = self.rebuildable.entry(host).or_default();
        *furthest = through.max(*furthest);
    }

    /// A host whose log ends at `log` sends a client a message.
    pub fn replied(
        &mut self,
        host: HostId,
        log: Position,
        client: ClientId,
        message: &HostMessage,
    ) -> Checked {
        match message {
            HostMessage::Emit(emit) => self.emitted(host, log, client, emit),
            HostMessage::Transients(it) => self.sent_transients(host, log, client, it),
            HostMessage::Standing(it) => self.sent_standing(host, log, client, it),
            HostMessage::Refused { refusal, .. } if !self.may_lose => {
                self.justify(host, log, |history| history.inputs(client) >= refusal.saved_through)
            }
            HostMessage::Refused { .. }
            | HostMessage::Crew { .. }
            | HostMessage::Candidate { .. }
            | HostMessage::Unreleased(_) => Ok(()),
        }
    }

    fn emitted(&mut self, host: HostId, log: Position, client: ClientId, emit: &Emit) -> Checked {
        self.authorise(host, log, emit.term)?;
        let last = emit.first + emit.outputs.len() as u64 - 1;
        self.justify(host, log, |history| {
            history.inputs(client) >= emit.acknowledged && history.outputs(client) >= last
        })?;
        self.history.clients.entry(client).and_modify(|it| it.sent = it.sent.max(last));
        let entry =
            self.history.clients.get(&client).map(|streams| streams.inputs.index_of(emit.acknowledged));
        let disks = self.rebuildable.values().filter(|&&through| Some(through) >= entry).count();
        ensure!(
            disks >= 2,
            AcknowledgedMeansKept,
            "host {} acknowledges what {disks} disks can rebuild",
            host.0
        );
        (0..)
            .zip(&emit.outputs)
            .try_for_each(|(i, payload)| self.history.check_output(client, emit.first + i, payload).map(drop))
    }

    pub fn called(&mut self, host: HostId, log: Position, term: Term, call: &Call) -> Checked {
        let Call::Effect { number, effect, .. } = call else { return Ok(()) };
        self.authorise(host, log, term)?;
        self.justify(host, log, |history| history.effects.last() >= *number)?;
        self.check_noted(term, self.history.effects.index_of(*number))?;
        let agrees = self.history.effects.get(*number).is_none_or(|body| *body == effect.body);
        ensure!(agrees, OneValuePerNumber, "host {} sent another effect {number} than history's", host.0);
        Ok(())
    }

    pub fn sink_applied(&mut self, term: Term, number: Seq) {
        let forks = self.abandoned_since(term).iter().map(|old| old.fork);
        let kept = forks.fold(self.history_of(term).effects.index_of(number), Index::min);
        self.sink_seen = self.sink_seen.max(kept);
    }

    /// Whether no rollback between these terms has lost the effect.
    pub fn share_effect(&self, terms: [Term; 2], effect: Seq) -> bool {
        let [a, b] = terms.map(|term| self.abandoned.len() - self.abandoned_since(term).len());
        self.abandoned[a.min(b)..a.max(b)].iter().all(|Abandoned { history, fork, .. }| {
            effect <= history.effects.last() && history.effects.index_of(effect) <= *fork
        })
    }

    /// The history of `term` must have run these very bytes as this input. Returns whether the app failed on them.
    pub fn holds(&self, client: ClientId, term: Term, number: Seq, payload: &[u8]) -> Checked<bool> {
        let taken = self.history_of(term).clients.get(&client).and_then(|streams| streams.inputs.get(number));
        match taken.filter(|taken| taken.digest == Digest::default().chain(payload)) {
            Some(taken) => Ok(taken.failed),
            None => Promise::AcknowledgedMeansKept
                .broken(format!("what {client:?} offered as input {number} is not in history")),
        }
    }

    /// A client that follows `term` tells its application that its inputs are saved this far.
    pub fn acknowledged(
        &mut self,
        process @ (_, client): ClientProcess,
        term: Term,
        through: Seq,
    ) -> Checked {
        let inputs = self.history_of(term).clients.get(&client).map(|streams| &streams.inputs);
        let Some(inputs) = inputs.filter(|inputs| inputs.last() >= through) else {
            return Promise::AcknowledgedMeansKept
                .broken(format!("{client:?}'s input {through} is not in history"));
        };
        let index = inputs.index_of(through);
        if !self.forgets {
            let end = self.history_of(term).end();
            let entry = self.entries.back_from(end).nth(end.index.beyond(index) as usize);
            self.acknowledged_entries.extend(entry.map(|it| it.entry.position));
        }
        self.saw(process, term, index)
    }

    /// A client that follows `term` gives its application an output.
    pub fn delivered(
        &mut self,
        process @ (_, client): ClientProcess,
        term: Term,
        number: Seq,
        payload: &Bytes,
    ) -> Checked {
        let index = self.history_of(term).check_output(client, number, payload)?;
        self.saw(process, term, index)
    }

    /// Packets of an abandoned history may arrive long after it was abandoned.
    fn history_of(&self, term: Term) -> &History {
        self.abandoned_since(term).first().map_or(&self.history, |old| &old.history)
    }

    fn abandoned_since(&self, term: Term) -> &[Abandoned] {
        &self.abandoned[self.terms.get(&term).copied().unwrap_or(0)..]
    }

    /// A client's application went back to what it had saved.
    pub fn remembers_only(&mut self, process @ (_, client): ClientProcess, inputs: Seq, outputs: Seq) {
        if let Some(streams) = self.history.clients.get(&client) {
            let seen = streams.inputs.index_of(inputs).max(streams.outputs.index_of(outputs));
            self.seen.insert(process, seen);
        }
    }

    fn saw(&mut self, client: ClientProcess, term: Term, index: Index) -> Checked {
        self.check_noted(term, index)?;
        let later = self.abandoned_since(term);
        let is_current = later.is_empty();
        ensure!(
            !is_current || !self.contradicted.contains(&client),
            HonestRefusal,
            "{client:?} is served from older state than it saw"
        );
        if later.iter().any(|old| index > old.fork) {
            self.contradicted.insert(client);
        }
        let seen = self.seen.entry(client).or_default();
        *seen = index.max(*seen);
        Ok(())
    }

    /// Terms never go back, each has one host, and a new one begins with all of history. The exception is a recovery
    /// after the crew's disks and every station have forgotten an earlier one, which nothing tells from a first.
    fn authorise(&mut self, host: HostId, log: Position, term: Term) -> Checked {
        let earlier = self.emitter.replace((term, host));
        let may_follow =
            |newest| newest < term || (self.may_lose && self.was_granted_in_ignorance(term, newest));
        match earlier {
            Some(same) if same == (term, host) => return Ok(()),
            Some((newest, other)) if !may_follow(newest) || self.terms.contains_key(&term) => {
                let what =
                    format!("host {} emits in term {term} after host {} has in {newest}", host.0, other.0);
                return Promise::OneEmitter.broken(what);
            }
            _ => {}
        }
        self.tally.excuse(Excuse::TermFell, earlier.is_some_and(|(newest, _)| newest > term));
        self.follow(host, log)?;
        self.terms.insert(term, self.abandoned.len());
        Ok(())
    }

    /// Makes history a part of this log, which is allowed to lack some only if disks were lost.
    fn follow(&mut self, host: HostId, log: Position) -> Checked {
        let (end, fork) = (self.history.end(), self.entries.fork(self.history.end(), log));
        if fork == end {
            return Ok(());
        }
        ensure!(self.may_lose, AcknowledgedMeansKept, "host {} emits from a log that lacks {end}", host.0);
        let crews = self.entries.back_from(log).filter(|it| it.entry.kind == EntryKind::Crew);
        let crews: Vec<_> = crews
            .filter_map(|it| Some((it.entry.position, wire::decode::<Crew>(&it.entry.data).ok()?)))
            .collect();
        let confirmation =
            crews.iter().rfind(|(at, crew)| *at > fork && crew.confirmed > fork.term).map(|it| it.0);
        let has_heard_sink =
            confirmation.is_none_or(|at| self.sink_heard_at.iter().any(|it| it.term == at.term && *it < at));
        let loss_accepted = crews.first().map_or(Term(0), |(_, crew)| crew.loss_accepted);
        self.roll_back(fork, loss_accepted, has_heard_sink)
    }

    /// What a station remembers can be lost only on an operator's word. What the sink has applied can be lost only if the
    /// sink did not say so in time. A client that received something which is lost must be refused.
    fn roll_back(&mut self, fork: Position, loss_accepted: Term, has_heard_sink: bool) -> Checked {
        let is_accepted = self.requests.accepted_loss && loss_accepted > fork.term;
        let (end, marks) = (self.end(), self.check_marks_are_kept(fork));
        let is_unseen = marks.is_ok() && !(has_heard_sink && self.sink_keeps_position);
        ensure!(
            self.sink_seen <= fork.index || is_unseen || (is_accepted && !self.sink_keeps_position),
            HonestRefusal,
            "the session went back to {fork}, behind its sink"
        );
        let was_shown = self.seen.values().chain([&self.sink_seen]).any(|&seen| seen > fork.index);
        self.tally.excuse(Excuse::UnseenRollback, was_shown && !is_accepted);
        self.tally.excuse(Excuse::BehindTheService, self.sink_seen > fork.index);
        self.contradicted
            .extend(self.seen.iter().filter(|(_, seen)| **seen > fork.index).map(|(client, _)| *client));
        let history = std::mem::replace(
            &mut self.history,
            History::after(self.policy, &self.original)?.at(self.first_version),
        );
        self.abandoned.push(Abandoned { history, fork: fork.index, is_accepted });
        let kept: Vec<_> = self.entries.back_from(fork).collect();
        kept.into_iter().rev().try_for_each(|written| self.history.extend(&written.entry, &self.requests))?;
        let has_ended = self.history.is_final || self.closure() == Closure::Closed;
        let mut lost = self.entries.back_from(end).take(end.index.beyond(fork.index) as usize);
        let is_harmless =
            has_ended && !was_shown && lost.all(|it| is_logged_again(&it.entry, self.requests.forced));
        self.tally.excuse(Excuse::AfterTheLastTurn, is_harmless && !is_accepted && marks.is_err());
        if is_accepted || is_harmless { Ok(()) } else { marks }
    }

    /// Takes entries from a host's log into history until `enough` holds.
    fn justify(&mut self, host: HostId, log: Position, enough: impl Fn(&History) -> bool) -> Checked {
        if enough(&self.history) {
            return Ok(());
        }
        let end = self.history.end();
        ensure!(
            self.entries.fork(end, log) == end,
            AcknowledgedMeansKept,
            "host {}'s log lacks {end}",
            host.0
        );
        let mut ahead: Vec<_> =
            self.entries.back_from(log).take(log.index.beyond(end.index) as usize).collect();
        while !enough(&self.history) {
            let Some(written) = ahead.pop() else {
                return Promise::AcknowledgedMeansKept
                    .broken(format!("host {} emits more than its log holds", host.0));
            };
            let (position, disks) = (written.entry.position, written.disks());
            ensure!(
                disks >= 2,
                AcknowledgedMeansKept,
                "host {} releases {position}, which {disks} disks hold",
                host.0
            );
            self.history.extend(&written.entry, &self.requests)?;
        }
        if self.forgets {
            self.entries.forget(end.index - MEMORY);
            self.history.forget(end.index - MEMORY);
        }
        Ok(())
    }
}

/// Whether a closing session that has lost this entry finds out all that it said again. A forced close gives up
/// what is owed, which the session would not do again by itself.
fn is_logged_again(entry: &Entry, is_forced: bool) -> bool {
    use Note::{Afresh, Answered, Claimed, Confirmed, Left, Returned, Served, Succeeded, Vouched};
    let is_repeated = |note: &Note| {
        let is_of_client = matches!(note, Claimed(..) | Afresh(_) | Confirmed(..) | Left(_) | Returned(_));
        #[cfg(feature = "next-version")]
        let is_of_client = is_of_client || crate::faults::builds::is_new(note);
        let is_plain_close = matches!(note, Note::Closure(_)) && !is_forced;
        let is_of_service = matches!(note, Answered(_) | Succeeded(..));
        is_of_client || is_plain_close || is_of_service || matches!(note, Served { .. } | Vouched(_))
    };
    entry.kind != EntryKind::Turns
        || entry.data.is_empty()
        || wire::decode::<Recording>(&entry.data)
            .is_ok_and(|it| it.turns.is_empty() && it.notes.iter().all(is_repeated))
}

#[cfg(test)]
mod tests {
    use statite_protocol::StationRecord;

    use super::*;
    use crate::terminal::tests::calm_world;

    /// The sink has applied the effect of a calm run's last entry, and the session goes back to its start.
    fn is_passed(
        forgets: bool,
        sink_keeps_position: bool,
        has_heard_sink: bool,
        accepted: (bool, u64),
    ) -> bool {
        let mut world = calm_world();
        let oracle = &mut world.sessions[0].oracle;
        (oracle.sink_seen, oracle.sink_keeps_position) = (oracle.end().index, sink_keeps_position);
        oracle.requests.accepted_loss = accepted.0;
        if forgets {
            let old = StationRecord { stations: [1, 2].into(), ..StationRecord::default() };
            (0..2).for_each(|station| oracle.station_holds(station, Some(&old)).unwrap());
        }
        oracle.roll_back(Position::GENESIS, Term(accepted.1), has_heard_sink).is_ok()
    }

    #[test]
    fn only_an_operator_takes_a_session_back_behind_its_sink_and_only_if_that_keeps_no_position() {
        let cases =
            [(true, false, 0), (true, true, 9), (false, false, 9), (false, true, 0), (false, true, 9)];
        for has_heard_sink in [false, true] {
            let passed = cases
                .map(|(keeps, asked, recovery)| is_passed(false, keeps, has_heard_sink, (asked, recovery)));
            assert_eq!(passed, [false, false, false, false, true]);
        }
    }

    #[test]
    fn emptied_stations_excuse_no_loss() {
        let mut world = calm_world();
        let oracle = &mut world.sessions[0].oracle;
        (0..2).for_each(|station| oracle.station_holds(station, None).unwrap());
        assert!(oracle.roll_back(Position::GENESIS, Term(0), false).is_err());
    }

    #[test]
    fn a_close_excuses_no_lost_save() {
        let is_excused =
            [Note::Left(ClientId(0)), Note::Saving(statite_protocol::Saving::Awaited)].map(|note| {
                let data = wire::encode(&Recording { notes: vec![note], ..Recording::default() });
                is_logged_again(&Entry { position: Position::GENESIS, kind: EntryKind::Turns, data }, false)
            });
        assert_eq!(is_excused, [true, false]);
    }

    #[test]
    fn a_lost_close_is_excused_unless_it_was_forced() {
        let notes = vec![Note::Closure(Closure::Closed)];
        let data = wire::encode(&Recording { notes, ..Recording::default() });
        let entry = Entry { position: Position::GENESIS, kind: EntryKind::Turns, data };
        assert_eq!([false, true].map(|is_forced| is_logged_again(&entry, is_forced)), [true, false]);
    }

    #[test]
    fn stations_that_forget_excuse_that_only_if_the_sink_was_not_heard() {
        assert_eq!(
            [true, false].map(|has_heard_sink| is_passed(true, true, has_heard_sink, (false, 0))),
            [false, true]
        );
    }

    #[test]
    fn a_term_may_fall_only_after_every_station_has_forgotten_a_grant() {
        let may_fall = |forgetful: usize| {
            let mut world = calm_world();
            let oracle = &mut world.sessions[0].oracle;
            oracle.may_lose = true;
            [(Term(90), 2), (Term(50), forgetful)].into_iter().all(|(generation, stations)| {
                let record = statite_protocol::StationRecord { generation, ..Default::default() };
                (0..stations).for_each(|station| oracle.station_holds(station, Some(&record)).unwrap());
                oracle.authorise(HostId(0), oracle.end(), generation).is_ok()
            })
        };
        assert_eq!([0, 1, 2].map(may_fall), [false, false, true]);
    }

    #[test]
    fn showing_what_no_station_has_noted_is_caught() {
        let mut world = calm_world();
        let oracle = &mut world.sessions[0].oracle;
        assert!(oracle.acknowledged((0, ClientId(0)), Term(1), Seq(1)).is_ok());
        oracle.marks = Marks::default();
        let violation = oracle.acknowledged((0, ClientId(0)), Term(1), Seq(1)).unwrap_err();
        assert_eq!(violation.promise, Promise::NoteThenShow);
    }
}
