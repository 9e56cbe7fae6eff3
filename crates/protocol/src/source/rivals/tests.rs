use super::*;
use crate::context::Host;
use crate::fixtures::{at, crew, evidence, member_with, members, ms, recovered_crew, spec};
use crate::wire::PeerBody;
use crate::{Action, Ledger, Owner, SessionId, Settings, Step, Term};

/// Host 0 is the source of a crew that was recovered from a log which ends at 5@1.
struct Recovered {
    host: Host,
    member: Member,
    census: Census,
}

fn own_crew() -> Crew {
    recovered_crew(at(1, 5), 9)
}

impl Recovered {
    fn with(ledger: Ledger) -> Self {
        let mut host = Host::new(HostId(0), Settings::default(), 0);
        let ctx = &mut host.at(ms(0), SessionId::default());
        let member = member_with(ctx, spec(), own_crew(), ledger);
        let census = Census::new(ctx, spec().site, Duration::ZERO);
        Self { host, member, census }
    }

    fn new() -> Self {
        Self::with(Ledger::default())
    }

    /// The sky names hosts 5, 6 and so on, which give these answers.
    fn hearing<const N: usize>(mut self, answers: [CensusAnswer; N]) -> Self {
        self.census.on_hosts(ms(0), (5..).map(HostId).take(N).collect(), CensusAnswer::default());
        self.census.poll(&mut self.host.at(ms(0), SessionId::default()), &own_crew());
        let mut actions = Vec::new();
        self.host.drain(&mut actions);
        for action in actions {
            if let Action::Send { to, message } = action
                && let PeerBody::Census { round } = message.body
            {
                self.census.on_reply(ms(0), to, round, answers[to.0 as usize - 5].clone());
            }
        }
        self
    }

    fn rivals(&mut self, now: u64) -> Rivals {
        Rivals::found_by(&mut self.host.at(ms(now), SessionId::default()), &self.census, &self.member)
    }
}

fn showing(evidence: Evidence) -> CensusAnswer {
    CensusAnswer { evidence: Some(evidence), ..CensusAnswer::default() }
}

/// The crew that the session really went on with.
fn later_crew() -> Evidence {
    evidence(&crew(at(1, 7), &[5, 6, 7]), at(1, 8))
}

#[test]
fn nothing_is_ruled_out_until_the_sky_has_said_whom_to_ask() {
    assert!(!Recovered::new().rivals(60_000).are_ruled_out());
    assert!(Recovered::new().hearing([]).rivals(0).are_ruled_out());
}

#[test]
fn nothing_is_ruled_out_until_added_hosts_have_had_a_second_to_call_one_that_has_just_started() {
    let is_ruled_out = |has_just_started| {
        let mut recovered = Recovered::new();
        recovered.host.configuration.version = 1;
        let ctx = &mut recovered.host.at(ms(0), SessionId::default());
        recovered.census = Census::new(ctx, spec().site, Duration::ZERO);
        let mut recovered = recovered.hearing([CensusAnswer { has_just_started, ..<_>::default() }]);
        [999, 1000].map(|now| recovered.rivals(now).are_ruled_out())
    };
    assert_eq!([true, false].map(is_ruled_out), [[false, true], [true, true]]);
}

#[test]
fn any_one_doubt_keeps_other_crews_from_being_ruled_out() {
    let one = || vec![HostId(5)];
    let doubts = [
        Rivals { is_early: true, ..Rivals::default() },
        Rivals { lacks_configuration: true, ..Rivals::default() },
        Rivals { silent: one(), ..Rivals::default() },
        Rivals { ahead: one(), ..Rivals::default() },
    ];
    assert_eq!(doubts.map(|it| it.are_ruled_out()), [false; 4]);
}

/// Not even an operator can overrule a crew that counts as running.
#[test]
fn a_crew_counts_as_running_only_if_it_may_serve_holds_more_and_has_said_so_lately() {
    let runs = |evidence, now| Recovered::new().hearing([showing(evidence)]).rivals(now).running.is_some();
    let running = Evidence { is_running: true, ..later_crew() };
    assert!(runs(running.clone(), 0) && !runs(running.clone(), 3000) && !runs(later_crew(), 0));
    assert!(!runs(Evidence { crew: recovered_crew(at(1, 8), 20), ..running }, 0), "it is not confirmed");
    let earlier = evidence(&crew(at(1, 2), &[5, 6, 7]), at(1, 5));
    assert!(!runs(Evidence { is_running: true, ..earlier }, 0), "it holds no more");
}

#[test]
fn a_copy_is_ahead_if_it_has_owned_the_state_since_this_session_last_did() {
    let is_ahead = |tenure, epoch| {
        let mut ledger = Ledger::default();
        ledger.ownership.recorded = Some(Owner { epoch: 2, session: spec().id() });
        ledger.ownership.tenure = tenure;
        let answer = CensusAnswer { copy_epoch: Some(epoch), ..CensusAnswer::default() };
        !Recovered::with(ledger).hearing([answer]).rivals(0).ahead.is_empty()
    };
    assert_eq!([1, 2, 3].map(|epoch| is_ahead(Tenure::Current, epoch)), [false, false, true]);
    assert!(!is_ahead(Tenure::Past, 3), "it runs no turns, and need not wait");
}

#[test]
fn without_stations_an_operator_can_give_up_later_commits_but_not_another_recovery() {
    let stands = |evidence| Recovered::new().hearing([showing(evidence)]).rivals(0).irreconcilable;
    let other = Crew { confirmed: Term(7), ..recovered_crew(at(1, 4), 7) };
    assert_eq!([later_crew(), evidence(&other, at(7, 8))].map(stands), [None, Some((HostId(5), false))]);
}

#[test]
fn a_rival_recovery_counts_for_what_it_set_out_to_commit_until_most_of_its_hosts_have_joined_this_one() {
    let is_ahead = |voters: &[u32], sixth: Crew| {
        let rival = Crew { voters: members(voters), ..recovered_crew(at(1, 7), 20) };
        let attempt = Evidence { least_end: at(1, 4), ..evidence(&rival, at(1, 7)) };
        let answers = [showing(attempt), showing(evidence(&sixth, at(1, 4)))];
        Recovered::new().hearing(answers).rivals(0).ahead.contains(&HostId(5))
    };
    let earlier = crew(at(1, 2), &[0, 1, 2]);
    assert!(!is_ahead(&[0, 5, 6], own_crew()));
    assert!(is_ahead(&[0, 5, 6], earlier), "host 6 has not joined");
    assert!(is_ahead(&[0, 5, 7], own_crew()), "host 7 has not answered");
    assert!(is_ahead(&[5, 6, 7], own_crew()), "only host 6 has joined");
}

#[test]
fn only_a_client_that_could_confirm_the_log_is_compared_with() {
    let compared = |known: &[u32]| {
        let mut ledger = Ledger::default();
        known.iter().for_each(|&client| ledger.then(Step::Joined(ClientId(client))));
        let mut member = Recovered::with(ledger).member;
        [1, 2].into_iter().for_each(|client| member.on_hello(ms(0), ClientId(client), Hello::default()));
        Vec::from_iter(hellos_of_known_clients(&member).map(|(client, _)| client.0))
    };
    assert_eq!([compared(&[2]), compared(&[])], [vec![2], vec![1, 2]]);
}

#[test]
fn no_new_consent_can_give_up_a_converted_close() {
    let close = crate::fixtures::converted_close();
    let shown = Evidence { ended: Some(close.clone()), ..evidence(&close.crew, close.crew.since) };
    assert_eq!(Recovered::new().hearing([showing(shown)]).rivals(0).irreconcilable, Some((HostId(5), true)));
}
