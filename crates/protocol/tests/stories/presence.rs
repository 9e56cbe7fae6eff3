//! Where one copy puts the news that a client has left or returned.

use std::time::Duration;

use statite_protocol::*;

use crate::machine::{batch, input};

const COLLECTION: Event = Event::Timer { id: 9 };
const RELEASE: Event = Event::Timer { id: 1 };

/// An input needs all the memory, which every turn but a collection leaves garbage in. A collection holds inputs until a
/// timer. While it `is_slow`, news of presence runs out of time.
#[derive(Default)]
struct Cramped {
    is_collected: bool,
    holds: bool,
    is_release_due: bool,
    is_slow: bool,
    ignores_presence: bool,
    turns: Vec<Event>,
}

impl App for Cramped {
    fn record(&mut self, event: &Event, _: &mut Vec<u8>, _: &mut Vec<Emission>) -> Result<(), Trap> {
        match event {
            Event::Input { .. } if !self.is_collected => return Err(Trap::new("out of memory")),
            Event::Presence { .. } if self.is_slow => {
                return Err(Trap { why: "too slow".into(), depends_on_host: true });
            }
            &COLLECTION => (self.is_collected, self.holds) = (true, true),
            &RELEASE => (self.holds, self.is_release_due) = (false, false),
            _ => self.is_collected = false,
        }
        self.turns.push(event.clone());
        Ok(())
    }

    fn replay(&mut self, _: &Event, _: &[u8], _: &mut Vec<Emission>) -> Result<(), Trap> {
        unreachable!("there is one copy")
    }

    fn follows_presence(&self) -> bool {
        !self.ignores_presence
    }

    fn holds_inputs(&self) -> bool {
        self.holds
    }

    fn reached_memory_limit(&self) -> bool {
        !self.is_slow
    }

    fn collection_timer(&self) -> Option<u64> {
        (!self.is_slow).then_some(9)
    }

    fn next_timer(&self) -> Option<(u64, Duration)> {
        self.is_release_due.then_some((1, Duration::ZERO))
    }

    fn digest_slice(&self, _: u64) -> u64 {
        0
    }
}

fn news(client: u32, change: Presence) -> Event {
    Event::Presence { client: ClientId(client), change }
}

fn run(machine: &mut Machine<Cramped>, events: Vec<Event>, notes: Vec<Note>) -> Ran {
    machine.run(Batch { notes, ..batch(machine, events) })
}

fn with_two_clients() -> Machine<Cramped> {
    let mut machine = Machine::new(Cramped::default(), BaseMetadata::default());
    run(&mut machine, [1, 2].map(|it| Event::Joined { client: ClientId(it) }).into(), vec![]);
    machine.app.turns.clear();
    machine
}

/// Client 1's input has run out of memory, and its collection is holding inputs.
fn collecting() -> Machine<Cramped> {
    let mut machine = with_two_clients();
    (0..2).for_each(|_| _ = run(&mut machine, vec![input(1, "large")], vec![]));
    assert_eq!(std::mem::take(&mut machine.app.turns), [COLLECTION]);
    machine
}

/// As in O1670 and O1722.
#[test]
fn news_waits_for_the_second_try_that_a_collection_is_for() {
    let mut machine = collecting();
    let ran = run(&mut machine, vec![], vec![Note::Left(ClientId(2))]);
    assert_eq!(ran.next_timer, None, "there is nothing to run meanwhile");
    machine.app.is_release_due = true;
    run(&mut machine, vec![], vec![]);
    run(&mut machine, vec![input(1, "large")], vec![]);
    assert_eq!(machine.app.turns, [RELEASE, input(1, "large"), news(2, Presence::Away)]);
}

#[test]
fn news_of_a_client_comes_before_its_own_input_even_if_a_collection_was_made_for_that() {
    let mut machine = collecting();
    run(&mut machine, vec![], vec![Note::Afresh(ClientId(1))]);
    machine.app.is_release_due = true;
    run(&mut machine, vec![input(1, "another")], vec![]);
    assert_eq!(machine.app.turns[..2], [RELEASE, news(1, Presence::Afresh)]);
}

#[test]
fn one_hosts_attempt_at_a_change_does_not_count_for_another_change() {
    for (second, fails) in [(Note::Left(ClientId(2)), true), (Note::Barred(ClientId(2)), false)] {
        let mut machine = with_two_clients();
        run(&mut machine, vec![], vec![Note::Left(ClientId(2))]);
        machine.app.is_slow = true;
        run(&mut machine, vec![], vec![second]);
        let ran = machine.run(Batch { host: HostId(1), ..batch(&machine, vec![]) });
        assert_eq!(matches!(ran.outcome.unfinished_turn(), Some(Note::Failed { .. })), fails);
    }
}

#[test]
fn news_that_fails_does_not_hide_a_fresh_start_in_the_same_entry() {
    let mut machine = with_two_clients();
    run(&mut machine, vec![], vec![Note::Left(ClientId(2))]);
    machine.app.is_slow = true;
    run(&mut machine, vec![], vec![]);
    machine.run(Batch { host: HostId(1), notes: vec![Note::Afresh(ClientId(2))], ..batch(&machine, vec![]) });
    machine.app.is_slow = false;
    run(&mut machine, vec![], vec![]);
    assert_eq!(machine.app.turns, [news(2, Presence::Afresh)]);
}

#[test]
fn no_input_follows_the_news_of_its_clients_removal() {
    let mut machine = with_two_clients();
    run(&mut machine, vec![], [1, 2].map(|it| Note::Barred(ClientId(it))).into());
    run(&mut machine, vec![], vec![]);
    let ran = run(&mut machine, vec![input(1, "late")], vec![]);
    assert_eq!(machine.app.turns, [1, 2].map(|it| news(it, Presence::Removed(Removal::Barred))));
    assert_eq!((ran.outcome.unfinished_turn(), ran.left_over), (None, vec![]));
}

/// O1891. The source had queued these before the removal was committed.
#[test]
fn no_app_gets_an_event_of_a_client_that_has_been_removed() {
    for ignores_presence in [false, true] {
        let mut machine = Machine::new(Cramped { ignores_presence, ..<_>::default() }, <_>::default());
        run(&mut machine, vec![joined(1)], vec![]);
        run(&mut machine, vec![], [1, 2].map(|it| Note::Barred(ClientId(it))).into());
        run(&mut machine, vec![], vec![]);
        machine.app.turns.clear();
        let ran = run(&mut machine, vec![joined(2), input(1, "late"), joined(3)], vec![]);
        assert_eq!((machine.app.turns, ran.left_over), (vec![joined(3)], vec![]));
    }
}

/// O1891. A client whose first join was still queued when it was removed and readmitted has a second one queued.
#[test]
fn a_client_joins_once() {
    let mut machine = with_two_clients();
    run(&mut machine, vec![joined(2), joined(3), joined(3)], vec![]);
    assert_eq!(machine.app.turns, [joined(3)]);
}

fn joined(client: u32) -> Event {
    Event::Joined { client: ClientId(client) }
}
