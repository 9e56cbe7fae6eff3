//! The ledger's rules, away from any log: against a naive model, and at each of its limits.

use std::collections::BTreeMap;

use super::*;
use crate::backlog::ITEM_OVERHEAD;
use crate::{ClientId, Digest, wire};

const MIB: usize = 1 << 20;

impl Ledger {
    pub(crate) fn then(&mut self, step: Step) {
        self.apply(&Outcome { steps: vec![step], ..Outcome::default() });
    }

    pub(crate) fn noting(&mut self, note: Note) {
        self.then(Step::Note(note));
    }

    pub(crate) fn output(&mut self, to: Option<ClientId>, payload: &[u8]) {
        let steps = vec![Step::Output { to, length: payload.len() as u32 }];
        self.apply(&Outcome { steps, outputs: payload.to_vec(), ..Outcome::default() });
    }

    /// One output that weighs exactly this much.
    pub(crate) fn weigh_down(&mut self, to: Option<u32>, weight: usize) {
        self.output(to.map(ClientId), &vec![0; weight - ITEM_OVERHEAD]);
    }

    fn with_clients(count: u32) -> Self {
        let mut ledger = Self::default();
        (1..=count).for_each(|client| ledger.then(Step::Joined(ClientId(client))));
        ledger
    }

    fn removed(&self) -> Vec<(u32, Removal)> {
        (0..2000).filter_map(|id| Some((id, self.clients.departed(ClientId(id))?.why))).collect()
    }

    pub(crate) fn fail(&mut self, event: Event, why: &str, suspends: bool) {
        let failure = Box::new(Failure { event, tape: Bytes::new(), why: why.into() });
        self.noting(Note::Failed { failure, suspends });
    }
}

/// Every output that a client was ever owed, each with whether it was a broadcast.
#[derive(Default)]
struct Model {
    outputs: Vec<(Vec<u8>, bool)>,
    confirmed: usize,
}

impl Model {
    fn unconfirmed(&self, counts: impl Fn(bool) -> bool) -> usize {
        let outputs = self.outputs[self.confirmed..].iter().filter(|(_, is_broadcast)| counts(*is_broadcast));
        outputs.map(|(payload, _)| payload.len() + ITEM_OVERHEAD).sum()
    }

    fn compare(&self, outputs: Outputs) {
        let last = self.outputs.len();
        assert_eq!((outputs.settled(), outputs.last()), (Seq(self.confirmed as u64), Seq(last as u64)));
        assert_eq!(outputs.weight(), self.unconfirmed(|_| true));
        let mut digest = Digest::default();
        for number in 0..=last + 1 {
            let payload = number.checked_sub(1).and_then(|it| self.outputs.get(it)).map(|it| &it.0[..]);
            digest = payload.map_or(digest, |payload| digest.chain(payload));
            let count = Seq(number as u64);
            assert_eq!(outputs.get(count), payload.filter(|_| number > self.confirmed));
            assert_eq!(outputs.accounts_for(count, None), number <= last);
            assert_eq!(outputs.accounts_for(count, Some(digest)), number <= last);
            assert_eq!(outputs.accounts_for(count, Some(Digest(1))), number < self.confirmed);
        }
    }
}

#[test]
fn each_client_sees_what_it_would_with_a_copy_of_its_own_of_every_broadcast() {
    for seed in 0..40 {
        let mut state = Digest(seed);
        let mut draw = |below: usize| {
            state = state.chain(b"next");
            state.0 as usize % below
        };
        let (mut ledger, mut models) = (Ledger::default(), BTreeMap::<ClientId, Model>::new());
        for step in 0..150 {
            let (client, payload) = (ClientId(draw(4) as u32), vec![step; draw(5)]);
            match draw(40) {
                0 => {
                    ledger.noting(Note::Barred(client));
                    models.remove(&client);
                }
                1..6 => {
                    ledger.then(Step::Joined(client));
                    if ledger.clients.departed(client).is_none() {
                        models.entry(client).or_default();
                    }
                }
                6..16 => {
                    ledger.output(Some(client), &payload);
                    models.entry(client).and_modify(|model| model.outputs.push((payload, false)));
                }
                16..26 => {
                    ledger.output(None, &payload);
                    models.values_mut().for_each(|model| model.outputs.push((payload.clone(), true)));
                }
                26..38 => {
                    let through = draw(models.get(&client).map_or(0, |model| model.outputs.len()) + 3);
                    ledger.noting(Note::Confirmed(client, Seq(through as u64)));
                    let confirm =
                        |it: &mut Model| it.confirmed = through.clamp(it.confirmed, it.outputs.len());
                    models.entry(client).and_modify(confirm);
                }
                _ => {
                    let decoded = wire::decode(&wire::encode(&ledger)).unwrap();
                    assert_eq!(std::mem::replace(&mut ledger, decoded), ledger);
                }
            }

            let clients = &ledger.clients;
            assert!(clients.iter().map(|(client, _)| client).eq(models.keys().copied()));
            clients.iter().for_each(|(client, account)| models[&client].compare(clients.outputs(account)));
            let own: usize = models.values().map(|model| model.unconfirmed(|shared| !shared)).sum();
            let shared = models.values().map(|model| model.unconfirmed(|shared| shared)).max();
            assert_eq!(clients.weight(), own + shared.unwrap_or(0));
        }
    }
}

#[test]
fn a_client_is_removed_just_past_its_own_limit() {
    let mut ledger = Ledger::with_clients(2);
    ledger.weigh_down(None, 16 * MIB);
    ledger.weigh_down(Some(1), 16 * MIB);
    ledger.weigh_down(Some(2), MIB);
    assert_eq!(ledger.removed(), []);
    ledger.output(Some(ClientId(1)), b"");
    assert_eq!(ledger.removed(), [(1, Removal::FellBehind)]);
    assert_eq!(ledger.clients.weight(), 17 * MIB);
}

#[test]
fn past_the_limit_on_all_clients_the_largest_that_is_away_goes_first() {
    let mut ledger = Ledger::with_clients(6);
    [5, 6].into_iter().for_each(|client| ledger.noting(Note::Left(ClientId(client))));
    let weights = [(1, 31), (2, 32), (3, 31), (4, 31), (5, 2), (6, 1)];
    weights.into_iter().for_each(|(client, mib)| ledger.weigh_down(Some(client), mib * MIB));
    assert_eq!(ledger.removed(), []);
    ledger.output(Some(ClientId(1)), b"");
    assert_eq!(ledger.removed(), [(5, Removal::FellBehind)]);

    ledger.then(Step::Joined(ClientId(7)));
    ledger.weigh_down(Some(7), 3 * MIB);
    assert_eq!(ledger.removed(), [2, 5, 6].map(|client| (client, Removal::FellBehind)));
}

#[test]
fn with_too_many_accounts_the_one_that_has_been_away_longest_expires() {
    let mut ledger = Ledger::with_clients(1023);
    for client in [7, 3] {
        ledger.noting(Note::Left(ClientId(client)));
        ledger.noting(Note::Served { millis: 1 });
    }
    ledger.then(Step::Joined(ClientId(1024)));
    assert_eq!(ledger.removed(), []);
    ledger.then(Step::Joined(ClientId(1025)));
    assert_eq!(ledger.removed(), [(7, Removal::Expired)]);
}

#[test]
fn only_a_client_that_is_still_away_expires_and_its_number_is_never_used_again() {
    let mut ledger = Ledger::with_clients(3);
    let ids = [1, 2, 3].map(ClientId);
    ledger.then(Step::Took(ids[0], [0; 4]));
    assert!(!ledger.depends_on_uptime());
    for client in ids {
        ledger.noting(Note::Served { millis: 1000 });
        ledger.noting(Note::Left(client));
    }
    assert!(ledger.clients.away_since(Duration::from_secs(2)).eq([ids[0], ids[1]]));
    ledger.noting(Note::Returned(ids[1]));
    ledger.noting(Note::Claimed(ids[2], Box::default()));
    assert!(ledger.depends_on_uptime());
    ids.into_iter().for_each(|client| ledger.noting(Note::Expired(client)));
    assert_eq!((ledger.removed(), ledger.depends_on_uptime()), (vec![(1, Removal::Expired)], false));

    // This input was on its way to the app.
    ledger.then(Step::Took(ids[0], [0; 4]));
    ledger.then(Step::Joined(ids[0]));
    assert_eq!((ledger.clients.get(ids[0]), ledger.clients.saved_through(ids[0])), (None, Seq(2)));
    assert_eq!(ledger.clients.last_inputs().map(|(_, inputs)| inputs.0).sum::<u64>(), 2);
}

#[test]
fn inputs_can_be_compared_from_the_last_confirmed_output_on_within_bounds() {
    let (mut ledger, client) = (Ledger::with_clients(1), ClientId(1));
    let run = |ledger: &mut Ledger, numbers: std::ops::RangeInclusive<u64>| {
        for number in numbers {
            ledger.then(Step::Took(client, Account::hash(&number.to_le_bytes())));
            ledger.output(Some(client), b"");
        }
    };
    let forgotten = |ledger: &Ledger| {
        let account = ledger.clients.get(client).unwrap();
        let ran = |number: Seq| account.ran(number, &number.0.to_le_bytes());
        let forgotten = account.forgotten_inputs();
        assert!(
            !ran(forgotten) && ran(forgotten.next()) && ran(account.inputs) && !ran(account.inputs.next())
        );
        assert!(!account.ran(account.inputs, b"other"));
        forgotten.0
    };
    run(&mut ledger, 1..=3000);
    ledger.noting(Note::Confirmed(client, Seq(2000)));
    run(&mut ledger, 3001..=4000);
    ledger.noting(Note::Confirmed(client, Seq(3000)));
    assert_eq!(forgotten(&ledger), 0);
    ledger.noting(Note::Confirmed(client, Seq(3001)));
    assert_eq!(forgotten(&ledger), 3000 - 1024);
    run(&mut ledger, 4001..=70_000);
    assert_eq!(forgotten(&ledger), 70_000 - 65_536);
    assert_eq!(ledger.clients.weight(), 4 * 65_536 + (70_000 - 3001) * ITEM_OVERHEAD);
}

#[test]
fn only_the_latest_failures_are_kept_and_their_reasons_are_cut_short() {
    let (mut ledger, client) = (Ledger::with_clients(1), ClientId(1));
    for _ in 0..70 {
        ledger.then(Step::Took(client, [0; 4]));
        ledger.fail(Event::Input { client, payload: Bytes::new() }, &"€".repeat(200), false);
    }
    let failed = &ledger.clients.get(client).unwrap().failed;
    let kept = (1..=70).map(|number| (number, if number < 7 { 0 } else { 399 }));
    assert!(failed.iter().map(|it| (it.number.0, it.why.len())).eq(kept));
    assert_eq!(ledger.clients.weight(), 70 * 4 + 64 * 400 + 6 * 48);
    (0..65_536).for_each(|_| ledger.then(Step::Took(client, [0; 4])));
    assert_eq!(ledger.clients.weight(), 65_536 * 4);
}

#[test]
fn a_failure_counts_for_a_minute_of_service_or_until_a_resume() {
    let mut ledger = Ledger::default();
    ledger.fail(Event::Timer { id: 1 }, "first", false);
    ledger.noting(Note::Served { millis: 59_999 });
    ledger.fail(Event::Timer { id: 1 }, "second", true);
    assert_eq!((ledger.recent_failures(), ledger.depends_on_uptime()), (2, true));
    ledger.noting(Note::Served { millis: 1 });
    assert_eq!(
        (ledger.recent_failures(), &ledger.suspension.as_ref().unwrap().failure.why[..]),
        (1, "second")
    );
    ledger.noting(Note::Resumed);
    assert_eq!((ledger.recent_failures(), ledger.suspension), (0, None));
}

#[test]
fn effects_are_answered_in_order_and_the_services_position_is_judged_by_their_bodies() {
    let effect = |n: u8| Effect { path: format!("/{n}"), body: vec![n].into() };
    let mut ledger = Ledger::default();
    (1..=4).for_each(|n| ledger.then(Step::Effect(Box::new(effect(n)))));
    ledger.then(Step::Answered);
    ledger.noting(Note::Answered(Seq(2)));
    let unanswered: Vec<_> = (0..6).map(|n| ledger.effect(Seq(n))).collect();
    assert_eq!(unanswered, [None, None, None, Some(effect(3)), Some(effect(4)), None]);
    assert_eq!(ledger.unanswered_effects(), 2);

    for count in 0..6 {
        let digest = (1..=count).fold(Digest::default(), |digest, n| digest.chain(&[n]));
        assert_eq!(ledger.effects.accounts_for(Seq(count.into()), Some(digest)), count <= 4);
        assert_eq!(ledger.effects.accounts_for(Seq(count.into()), Some(Digest(1))), count < 2);
    }
}

#[test]
fn nothing_reopens_a_session_that_is_closed() {
    let mut ledger = Ledger::default();
    [Closure::Closed, Closure::Closing].into_iter().for_each(|closure| ledger.noting(Note::Closure(closure)));
    assert_eq!(ledger.closure, Closure::Closed);
}
