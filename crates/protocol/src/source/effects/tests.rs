use bytes::Bytes;

use super::*;
use crate::context::Host;
use crate::fixtures::ms;
use crate::{ANSWER_PART, Effect, EffectChange, HostId, Ledger, SessionId, Settings, Step, part_digests};

/// A source whose log has one effect for each of the names.
struct Calling {
    host: Host,
    ledger: Ledger,
    effects: Effects,
    now: u64,
}

impl Calling {
    fn to(services: &[&str]) -> Self {
        let mut ledger = Ledger::default();
        for name in services {
            ledger.then(Step::Effect(Effect { service: ServiceName::new(name), ..Effect::default() }.into()));
        }
        let effects = Effects::of(&ledger.effects);
        Self { host: Host::new(HostId(0), Settings::default(), 0), ledger, effects, now: 0 }
    }

    fn actions(&mut self) -> Vec<Action> {
        let mut actions = Vec::new();
        self.host.drain(&mut actions);
        actions
    }

    /// The effects that it calls now, and zero for a call that it abandons.
    fn poll(&mut self) -> Vec<u64> {
        let ctx = &mut self.host.at(ms(self.now), SessionId::default());
        self.effects.follow_calls(ctx, ms(1000), &self.ledger.effects);
        self.effects.issue(ctx, (Term(1), ms(1000)), &self.ledger.effects, |_| true);
        let number =
            |it| if let Action::Call { call: Call::Effect { number, .. }, .. } = it { number.0 } else { 0 };
        self.actions().into_iter().map(number).collect()
    }

    fn answer(&mut self, service: &str, answer: ServiceAnswer) -> Option<Answered> {
        let (service, now) = (ServiceName::new(service), ms(self.now));
        let answer =
            self.host.at(now, SessionId::default()).attempts().of(&service).on_answer(now, Term(1), answer);
        self.effects.on_answer(now, service, answer)
    }

    /// Commits up to so many events of a long answer, and returns their offsets in parts.
    fn deliver(&mut self, most: usize) -> Vec<usize> {
        let next = |_| {
            self.now += 1;
            let ctx = &mut self.host.at(ms(self.now), SessionId::default());
            let event = self.effects.next_part(ctx, &self.ledger.effects)?;
            self.ledger.then(Step::of_answer(&event).unwrap());
            let offset =
                if let Event::AnswerPart(part) = &event { part.offset } else { event.answer_offset() };
            Some(offset as usize / ANSWER_PART)
        };
        (0..most).map_while(next).collect()
    }
}

fn status(number: u64, status: u16) -> ServiceAnswer {
    ServiceAnswer::Effect { number: Seq(number), status, body: Bytes::new() }
}

fn four_parts(fill: u8) -> ServiceAnswer {
    let (body, headers) = (Bytes::from(vec![fill; 4 * ANSWER_PART]), String::new());
    let part_digests = part_digests(&body);
    ServiceAnswer::Detailed { number: Seq(1), status: 200, body, headers, is_cut: false, part_digests }
}

/// A call that an earlier pipeline of this term made can be answered at any time.
#[test]
fn only_the_answer_that_is_awaited_is_logged() {
    let mut it = Calling::to(&[""; 6]);
    (1..=4).for_each(|effect| it.ledger.then(Step::answered(effect)));
    it.effects = Effects::of(&it.ledger.effects);
    let logged = [4, 6, 5, 5, 6].map(|number| (it.answer("", status(number, 200)).is_some(), it.poll()).0);
    assert_eq!(logged, [false, false, true, false, true]);
}

/// Attempts to connect run out after 2, 4, 8 and 16 s. The next has 32, and must not be cut short by a handover. If it
/// connects, its lease has ended and it fails all the same, so nor must the call after it.
#[test]
fn calls_have_been_failing_only_from_the_first_failure_to_the_last() {
    let mut it = Calling::to(&[""]);
    for at in [2000, 6000, 14_000, 30_000, 48_000] {
        it.now = at;
        it.answer("", ServiceAnswer::Failed);
    }
    assert_eq!(it.effects.failing_for().as_secs(), 28);
    it.answer("", status(1, 200));
    assert!(it.effects.failing_for().is_zero());
}

#[test]
fn the_service_is_asked_its_position_one_call_at_a_time_until_it_answers() {
    let asks = |it: &mut Calling, now| {
        it.now = now;
        let ctx = &mut it.host.at(ms(now), SessionId::default());
        it.effects.ask_positions(ctx, (Term(1), Time::NEVER), &it.ledger.effects);
        !it.actions().is_empty()
    };
    let it = &mut Calling::to(&[]);
    assert!(asks(it, 0) && !asks(it, 1000));
    it.answer("", ServiceAnswer::Failed);
    assert!(!asks(it, 1099) && asks(it, 1100));
    it.answer("", ServiceAnswer::Position(None));
    assert!(!asks(it, 2000));
}

#[test]
fn a_service_waits_only_for_its_own_calls_and_rejections() {
    let mut it = Calling::to(&["a", "a", "b", "b", "b"]);
    assert_eq!((it.poll(), it.poll()), (vec![1, 3], vec![]));
    let Some(Answered::Rejection(note)) = it.answer("a", status(1, 400)) else { panic!("it is a rejection") };
    it.answer("b", status(3, 200));
    assert_eq!(it.poll(), [4]);
    it.ledger.then(Step::Note(note));
    assert_eq!(it.poll(), [2]);
}

#[test]
fn a_call_is_overtaken_only_once_it_is_given_up_and_a_restore_does_not_repeat_it() {
    let mut it = Calling::to(&["a", "a"]);
    assert_eq!(it.poll(), [1]);
    it.ledger.then(Step::EffectChange(EffectChange::GivenUp(Seq(1)).into()));
    assert_eq!(it.poll(), [0]);
    assert!(it.answer("a", status(1, 200)).is_none());
    assert_eq!((it.poll(), it.ledger.last_rejected()), (vec![2], Seq(1)));
}

#[test]
fn a_new_source_goes_on_with_a_long_answer_only_if_it_has_the_same_bytes() {
    for (fill, rest) in [(1, &[2, 3][..]), (2, &[0, 1, 2, 3])] {
        let mut it = Calling::to(&["a", "a"]);
        it.answer("a", four_parts(1));
        assert_eq!((it.deliver(2), it.poll()), (vec![0, 1], vec![]));
        it.effects = Effects::of(&it.ledger.effects);
        it.answer("a", four_parts(fill));
        assert_eq!((it.deliver(9), it.poll()), (rest.to_vec(), vec![2]));
    }
}

#[test]
fn the_end_of_a_long_answer_does_not_count_after_an_upgrade_until_the_parts_have_come_again() {
    let mut it = Calling::to(&["a"]);
    it.answer("a", four_parts(1));
    it.deliver(3);
    it.ledger.then(Step::Upgraded([0; 32].into()));
    it.effects.on_upgrade();
    it.ledger.then(Step::Answered { effect: Seq(1), offset: 3 * ANSWER_PART as u32 });
    assert_eq!(it.ledger.unanswered_effects(), 1);
    assert_eq!((it.deliver(9), it.ledger.unanswered_effects()), (vec![0, 1, 2, 3], 0));
}
