use std::time::Duration;

use super::metadata;
use crate::context::Host;
use crate::fixtures::{at, crew, evidence, joint_crew, member, ms, outline, recovered_crew, restarted};
use crate::node::recovery::{Finding, Recovery};
use crate::wire::{
    CensusAnswer, CloseRecord, HeldLog, Holding, PeerBody, PeerMessage, ProbeReply, Tombstone,
};
use crate::{Action, Crew, Evidence, HostId, Index, MemberId, Position, SessionId, Settings};

/// Host 0, asking since 1000 ms. Once it has restarted, its log runs from 3@1 to 9@1.
struct Asker {
    recovery: Recovery,
    host: Host,
    now: u64,
    alive: bool,
    has_base: bool,
    round: u64,
    census_round: u64,
    /// Whom the last poll asked.
    asked: Vec<u32>,
}

impl Asker {
    fn new(crew: Crew, alive: bool) -> Self {
        let mut host = Host::new(HostId(0), Settings::default(), 0);
        let recovery = Recovery::new(
            &mut host.at(ms(1000), SessionId::default()),
            &metadata(crew),
            &outline(at(1, 3), at(1, 9)),
            alive,
        );
        let mut asker = Self {
            recovery,
            host,
            now: 1000,
            alive,
            has_base: true,
            round: 0,
            census_round: 0,
            asked: Vec::new(),
        };
        asker.poll(1000);
        asker
    }

    fn poll(&mut self, now: u64) -> Option<Finding> {
        let (own, mut actions) = ((!self.alive).then_some(held(at(1, 9), self.has_base)), Vec::new());
        let finding = self.recovery.poll(&mut self.host.at(ms(now), SessionId::default()), own);
        self.host.drain(&mut actions);
        (self.now, self.asked) = (now, Vec::new());
        for action in actions {
            match action {
                Action::Send { to, message: PeerMessage { body: PeerBody::RecoveryProbe(probe), .. } } => {
                    self.round = probe.round;
                    self.asked.push(to.0);
                }
                Action::Send { message: PeerMessage { body: PeerBody::Census { round }, .. }, .. } => {
                    self.census_round = round;
                }
                // There is no host outside the crew.
                Action::ListHosts { .. } => self.recovery.census.as_mut().unwrap().on_hosts(
                    ms(now),
                    Vec::new(),
                    CensusAnswer::default(),
                ),
                other => unreachable!("{other:?}"),
            }
        }
        finding
    }

    fn hear(&mut self, from: u32, round: u64, holding: Holding) {
        self.recovery.on_probe_reply(
            ms(self.now),
            HostId(from),
            ProbeReply { round, holding, lacks_a_disk: false },
        );
    }

    /// The sky names host 5 after all, which answers the census with this.
    fn hear_outsider(&mut self, evidence: Evidence) {
        let now = ms(self.now);
        self.recovery.census.as_mut().unwrap().on_hosts(now, vec![HostId(5)], CensusAnswer::default());
        self.poll(self.now);
        let answer = CensusAnswer { evidence: Some(evidence), ..CensusAnswer::default() };
        self.recovery.census.as_mut().unwrap().on_reply(now, HostId(5), self.census_round, answer);
    }

    /// What it finds once hosts 1, 2 and so on have given these answers to its last round.
    fn finds<const N: usize>(&mut self, answers: [Option<Holding>; N]) -> Option<Finding> {
        for (from, answer) in (1..).zip(answers) {
            answer.into_iter().for_each(|holding| self.hear(from, self.round, holding));
        }
        let (finding, asked) = (self.poll(self.now), self.asked.clone());
        let finding = finding.or_else(|| self.poll(self.now));
        self.asked = asked;
        finding
    }
}

fn three() -> Crew {
    crew(at(1, 2), &[0, 1, 2])
}

fn replica(member: MemberId, leader: Option<u32>) -> Option<Holding> {
    Some(Holding::Replica { member, crew: three(), leader: leader.map(HostId) })
}

fn disk(host: u32, log: Position, has_base: bool) -> Option<Holding> {
    recovered(host, held(log, has_base))
}

fn recovered(host: u32, log: HeldLog) -> Option<Holding> {
    let stored = Box::new((three(), member(host)));
    Some(Holding::Recovered { crew: three(), log, spare: restarted(host), stored })
}

fn held(end: Position, has_base: bool) -> HeldLog {
    HeldLog {
        end,
        readable_after: end.index.min(Index(3)),
        is_damaged: false,
        has_base,
        is_incomplete: false,
        committed: Position::GENESIS,
        awaits_disk: false,
    }
}

fn nothing(host: u32) -> Option<Holding> {
    Some(Holding::Nothing { spare: restarted(host) })
}

fn retired(crew: Crew, ending: Option<CloseRecord>) -> Holding {
    Holding::Retired(Tombstone {
        crew,
        ending,
        progress: None,
        owner: None,
        undelivered: Default::default(),
        origin: None,
        site: None,
        is_settled: true,
        is_proven: true,
        deleted_log: None,
    })
}

#[test]
fn it_asks_ten_times_a_second_and_less_often_once_nobody_has_answered_for_20_s() {
    let mut asker = Asker::new(three(), false);
    assert_eq!(asker.asked, [1, 2]);
    let asks = |asker: &mut Asker, now| {
        asker.poll(now);
        !asker.asked.is_empty()
    };
    let times = [1099, 1100, 20_900, 21_000, 21_499, 21_500, 21_999, 22_000];
    assert_eq!(times.map(|now| asks(&mut asker, now)), [false, true, true, true, false, true, false, true]);
    asker.finds([nothing(1)]);
    assert_eq!([22_500, 22_600].map(|now| asks(&mut asker, now)), [true, true]);
}

/// An answer to an earlier process, or about an earlier crew, may be of a log that has grown since.
#[test]
fn an_answer_counts_only_if_it_is_to_a_round_of_this_recovery_and_for_one_second() {
    let mut asker = Asker::new(three(), false);
    for round in [asker.round - 1, asker.round + 1] {
        asker.hear(1, round, nothing(1).unwrap());
    }
    assert_eq!(asker.recovery.silent_hosts(), [1, 2].map(HostId));
    asker.finds([nothing(1)]);
    let silent_at = |now| {
        asker.poll(now);
        asker.recovery.silent_hosts().len()
    };
    assert_eq!([1999, 2000].map(silent_at), [1, 2]);
}

#[test]
fn an_answer_that_was_overtaken_is_ignored() {
    let mut asker = Asker::new(three(), false);
    let first = asker.round;
    asker.finds([nothing(1)]);
    asker.poll(1100);
    asker.finds([replica(restarted(1), Some(2))]);
    asker.hear(1, first, nothing(1).unwrap());
    assert!(asker.recovery.hears_of_leader());
}

#[test]
fn it_follows_a_newer_crew_and_asks_everyone_in_it_afresh() {
    let mut asker = Asker::new(three(), false);
    for no_news in [crew(at(1, 1), &[3, 4, 5]), crew(at(1, 2), &[3, 4, 5]), crew(at(1, 3), &[])] {
        asker.finds([Some(retired(no_news, None)), nothing(2)]);
        assert_eq!(asker.recovery.crew(), &three());
    }
    asker.finds([Some(retired(crew(at(1, 3), &[1, 2, 3]), None))]);
    assert_eq!(asker.asked, [1, 2, 3]);
    assert_eq!(asker.recovery.silent_hosts(), [1, 2, 3].map(HostId));
    let older = |host| disk(host, at(1, 8), true);
    assert!(asker.finds([older(1), older(2), older(3)]).is_none(), "only that crew's hosts recover it");
}

#[test]
fn an_ending_that_one_host_reports_is_not_forgotten_for_anothers_answer() {
    let progress = Some(crate::Progress::of(&crate::Ledger::default()));
    let committed = Holding::Retired(Tombstone { progress, ..Tombstone::forced(three(), None, None) });
    let answers = [Some(committed), Some(retired(three(), None))];
    assert!(matches!(Asker::new(three(), false).finds(answers), Some(Finding::Ended(_))));
}

#[test]
fn a_close_that_was_never_committed_is_believed_only_from_a_majority() {
    let forced = || Some(retired(three(), Some(CloseRecord::Original)));
    for is_alive in [false, true] {
        let ends = |answers| matches!(Asker::new(three(), is_alive).finds(answers), Some(Finding::Ended(_)));
        assert!(ends([forced(), forced()]) && !ends([forced(), nothing(2)]));
    }
}

#[test]
fn a_member_gives_up_only_when_a_majority_of_identities_are_known_to_be_dead() {
    let gives_up = |crew, answers| matches!(Asker::new(crew, true).finds(answers), Some(Finding::NoMajority));
    assert!(gives_up(three(), [nothing(1), replica(restarted(2), None)]));
    assert!(!gives_up(three(), [nothing(1), replica(member(2), None)]));
    assert!(!gives_up(three(), [nothing(1), None]));
    let with_its_former_self = Crew { voters: vec![restarted(0), member(1), member(2)], ..three() };
    assert!(gives_up(with_its_former_self, [nothing(1), None]));
}

#[test]
fn a_member_also_gives_up_when_everyone_has_answered_for_two_seconds_and_nobody_leads() {
    let gives_up_at = |answers: [Option<Holding>; 2]| {
        let mut asker = Asker::new(three(), true);
        (1000..5000).step_by(100).find(|&now| asker.poll(now).or(asker.finds(answers.clone())).is_some())
    };
    assert_eq!(gives_up_at([replica(member(1), None), replica(member(2), None)]), Some(3100));
    assert_eq!(gives_up_at([replica(member(1), None), replica(member(2), Some(2))]), None);
    assert_eq!(gives_up_at([replica(member(1), None), None]), None);
}

#[test]
fn the_host_with_the_most_advanced_log_recovers_the_crew_under_fresh_identities() {
    let finding = Asker::new(three(), false).finds([disk(1, at(1, 8), true), nothing(2)]);
    let Some(Finding::Reform(crew)) = finding else { panic!("it did not recover the crew") };
    assert_eq!((crew.since, crew.gaps), (at(crew.reformed.0, 10), vec![(at(1, 9), crew.reformed)]));
    assert!(crew.reformed.0 > 1_000_000 && crew.voters[0] != member(0));
    assert_eq!(crew.voters[1..], [restarted(1), restarted(2)]);
}

/// O1942.
#[test]
fn backups_that_are_recovered_before_there_are_stations_cannot_give_up_a_converted_close() {
    let finding = Asker::new(three(), false).finds([disk(1, at(1, 8), true), nothing(2)]);
    let Some(Finding::Reform(crew)) = finding else { panic!("it did not recover the crew") };
    assert!(crew.reformed < crate::Term::FIRST_GENERATION);
    assert!(!crew.accepting_loss().has_given_up_close(&crate::fixtures::converted_close()));
}

#[test]
fn a_recovery_waits_while_any_host_is_silent_or_live_or_holds_more() {
    for third in [None, replica(member(2), None), disk(2, at(2, 4), false), disk(1, at(1, 8), true)] {
        let finding = Asker::new(three(), false).finds([disk(1, at(1, 8), true), third.clone()]);
        assert!(finding.is_none(), "{third:?}");
    }
}

/// A recovery restarts the logs that lag. If power fails just then, they are empty, and still count.
#[test]
fn a_recovery_needs_a_majority_of_logs_in_each_half_however_short() {
    let empty = |host| disk(host, Position::GENESIS, false);
    let finds = |answers| Asker::new(joint_crew(at(1, 2)), false).finds(answers);
    assert!(matches!(finds([empty(1), nothing(2), nothing(3)]), Some(Finding::Reform(it)) if it.is_joint()));
    assert!(matches!(finds([nothing(1), empty(2), nothing(3)]), Some(Finding::Lost)));
    assert!(matches!(finds([nothing(1), nothing(2), empty(3)]), Some(Finding::Lost)));
}

/// O2904.
#[test]
fn a_learner_finds_out_that_too_few_disks_are_left_and_never_re_forms_the_crew() {
    let finds = |second| {
        let crew = Crew { learners: vec![member(0)], ..crew(at(1, 2), &[1, 2, 3]) };
        Asker::new(crew, false).finds([disk(1, at(1, 8), true), second, nothing(3)])
    };
    assert!(matches!(finds(nothing(2)), Some(Finding::Lost)));
    assert!(finds(disk(2, at(1, 8), true)).is_none());
}

#[test]
fn a_recovery_needs_a_base_whose_log_joins_on_to_the_most_advanced() {
    let is_lost = |other| {
        let mut asker = Asker { has_base: false, ..Asker::new(three(), false) };
        matches!(asker.finds([other, nothing(2)]).expect("everyone has answered"), Finding::Lost)
    };
    assert!(!is_lost(disk(1, at(1, 3), true)));
    assert!(is_lost(disk(1, at(1, 2), true)) && is_lost(disk(1, at(1, 8), false)));
}

#[test]
fn a_log_that_may_have_lost_its_end_does_not_count_towards_the_majority() {
    let log = HeldLog { is_incomplete: true, ..held(at(1, 8), true) };
    let incomplete = recovered(1, log);
    let finds = |third| Asker::new(three(), false).finds([incomplete.clone(), third]);
    assert!(matches!(finds(nothing(2)), Some(Finding::Lost)));
    assert!(matches!(finds(disk(2, at(1, 8), true)), Some(Finding::Reform(_))));
}

#[test]
fn every_host_finds_a_session_lost_and_not_only_the_one_with_the_most_advanced_log() {
    let mut asker = Asker { has_base: false, ..Asker::new(three(), false) };
    assert!(matches!(
        asker.finds([disk(1, at(1, 20), false), disk(2, at(1, 8), false)]),
        Some(Finding::Lost)
    ));
}

#[test]
fn no_recovery_is_needed_while_a_majority_may_be_holding_an_election() {
    let is_needed = |answers, now| {
        let mut asker = Asker::new(three(), false);
        asker.finds::<2>(answers);
        asker.recovery.is_needed(ms(now))
    };
    assert!(!is_needed([None, None], 1100) && is_needed([None, None], 1600));
    assert!(!is_needed([replica(member(1), None), replica(member(2), None)], 1600));
    assert!(is_needed([replica(member(1), None), disk(2, at(1, 8), true)], 1100));
}

/// Simulator seed 92001843, in which that host then named a newer crew, which was serving.
#[test]
fn nor_while_a_host_has_had_no_time_to_answer() {
    let mut asker = Asker::new(three(), false);
    asker.finds([disk(1, at(1, 8), true), None]);
    assert!(!asker.recovery.is_needed(ms(1100)), "it says so before it can know");
    assert!(asker.recovery.is_needed(ms(1600)));
}

/// The list of what recoveries left out is all that makes a host keep a base from beyond their logs.
#[test]
fn a_recovery_keeps_the_gaps_in_its_own_log_though_it_has_followed_a_later_attempt() {
    let (own, later) = (recovered_crew(at(0, 2), 1), recovered_crew(at(0, 5), 7));
    let mut asker = Asker::new(own.clone(), false);
    asker.finds([Some(retired(later.clone(), None))]);
    assert_eq!(asker.recovery.crew(), &later);
    let Some(Finding::Reform(crew)) = asker.finds([disk(1, at(0, 2), true), disk(2, at(0, 2), true)]) else {
        panic!("it does not re-form the crew");
    };
    assert_eq!(crew.gaps, [own.gaps[0], (at(1, 9), crew.reformed)], "a gap is forgotten");
}

#[test]
fn a_session_is_not_found_lost_while_a_host_outside_the_crew_shows_it_running() {
    let is_lost = |is_running| {
        let mut asker = Asker::new(three(), false);
        assert!(matches!(asker.finds([nothing(1), nothing(2)]), Some(Finding::Lost)));
        asker.hear_outsider(Evidence { is_running, ..evidence(&three(), at(1, 2)) });
        asker.poll(1000).is_some()
    };
    assert_eq!([false, true].map(is_lost), [true, false]);
}

#[test]
fn nor_while_one_knows_of_a_later_crew_even_if_that_lacks_this_log() {
    let mut asker = Asker::new(three(), false);
    asker.finds([nothing(1), nothing(2)]);
    asker.hear_outsider(evidence(&recovered_crew(at(1, 2), 9), at(1, 2)));
    assert!(asker.poll(1000).is_none() && asker.recovery.crew() == &three());
}

#[test]
fn a_damaged_log_is_passed_over_only_if_every_other_is_whole_and_one_has_a_base() {
    let damaged = HeldLog { is_damaged: true, readable_after: Index(15), ..held(at(1, 20), false) };
    let finds = |has_base, third| {
        let mut asker = Asker { has_base, ..Asker::new(three(), false) };
        asker.finds([recovered(1, damaged), third]).expect("everyone has answered")
    };
    assert!(matches!(finds(true, disk(2, at(1, 8), false)), Finding::Reform(_)));
    assert!(matches!(finds(true, nothing(2)), Finding::Lost), "the empty disk may have had more");
    assert!(matches!(finds(false, disk(2, at(1, 8), false)), Finding::Lost));
}

#[test]
fn of_equal_logs_one_that_is_on_its_disk_is_chosen() {
    let waiting = |host| recovered(host, HeldLog { awaits_disk: true, ..held(at(1, 9), true) });
    assert!(matches!(Asker::new(three(), false).finds([waiting(1), waiting(2)]), Some(Finding::Reform(_))));
}

#[test]
fn a_member_whose_log_goes_on_beyond_a_recovered_one_is_left_out() {
    let mut asker = Asker::new(three(), false);
    asker.finds([disk(1, at(1, 9), true), disk(2, at(1, 10), true)]);
    assert_eq!(asker.recovery.left_out_of(&recovered_crew(at(1, 9), 9)), [member(2)]);
}

/// The census chooses its hosts by that time.
#[test]
fn a_recovered_crew_carries_the_time_at_which_the_session_was_last_served() {
    let (mut asker, mut stored) = (Asker::new(three(), false), metadata(three()));
    stored.bounds.served_at = Duration::from_secs(77);
    let ctx = &mut asker.host.at(ms(1000), SessionId::default());
    asker.recovery = Recovery::new(ctx, &stored, &outline(at(1, 3), at(1, 9)), false);
    asker.poll(1000);
    let finding = asker.finds([disk(1, at(1, 8), true), nothing(2)]);
    assert!(matches!(finding, Some(Finding::Reform(crew)) if crew.stopped_at == stored.bounds.served_at));
}

#[test]
fn a_session_is_not_found_lost_while_a_host_says_that_it_lacks_a_disk() {
    let mut asker = Asker::new(three(), false);
    asker.finds([nothing(1)]);
    let is_lost = [true, false].map(|lacks_a_disk| {
        let reply = ProbeReply { round: asker.round, holding: nothing(2).unwrap(), lacks_a_disk };
        asker.recovery.on_probe_reply(ms(1000), HostId(2), reply);
        asker.finds([]).is_some()
    });
    assert_eq!(is_lost, [false, true]);
}

#[test]
fn a_log_that_is_not_damaged_is_never_passed_over_for_lack_of_a_base() {
    let ahead = HeldLog { readable_after: Index(15), ..held(at(1, 20), false) };
    let finding = Asker::new(three(), false).finds([recovered(1, ahead), disk(2, at(1, 8), true)]);
    assert!(matches!(finding, Some(Finding::Lost)));
}

/// R330. Host 1's disk is empty, so the outgoing half has a majority only with host 2's. That has missed the
/// confirmation of the crew's own recovery, or has joined an attempt from a shorter log.
#[test]
fn an_outranked_log_of_an_unconfirmed_recovery_does_not_lead_and_is_still_whole() {
    let first = recovered_crew(at(0, 2), 1);
    let joint = Crew {
        gaps: first.gaps.clone(),
        reformed: first.reformed,
        confirmed: first.reformed,
        ..joint_crew(at(1, 7))
    };
    for (unconfirmed, end) in [(first, at(1, 4)), (recovered_crew(at(0, 2), 5), at(5, 3))] {
        let holds = |host, stored: &Crew, end| {
            let (log, stored) = (held(end, true), Box::new((stored.clone(), member(host))));
            Some(Holding::Recovered { crew: joint.clone(), log, spare: restarted(host), stored })
        };
        let empty = Some(Holding::Nothing { spare: restarted(1) });
        let answers = [empty, holds(2, &unconfirmed, end), holds(3, &joint, at(1, 8))];
        let Some(Finding::Reform(crew)) = Asker::new(joint.clone(), false).finds(answers) else {
            panic!("it does not re-form beside a log that ends at {end}");
        };
        assert_eq!(crew.gaps.last().unwrap().0, at(1, 9));
    }
}
