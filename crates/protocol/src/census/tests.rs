use super::*;
use crate::context::Host;
use crate::fixtures::{at, crew, ms, spec};
use crate::{SessionId, Settings};

/// Host 0, of a crew on hosts 0, 1 and 2, asking since 1000 ms.
struct Asker {
    census: Census,
    host: Host,
    round: u64,
    /// The correction of the clock with which each list was asked for.
    lists: Vec<Duration>,
}

impl Asker {
    fn new() -> Self {
        let mut host = Host::new(HostId(0), Settings::default(), 0);
        let census = Census::new(&mut host.at(ms(1000), SessionId::default()), spec().site, Duration::ZERO);
        let mut asker = Self { census, host, round: 0, lists: Vec::new() };
        asker.run(1000, Census::poll);
        asker
    }

    /// Returns whom it asks.
    fn run(&mut self, now: u64, poll: fn(&mut Census, &mut Context, &Crew)) -> Vec<u32> {
        poll(&mut self.census, &mut self.host.at(ms(now), SessionId::default()), &crew(at(1, 1), &[0, 1, 2]));
        let (mut actions, mut asked) = (Vec::new(), Vec::new());
        self.host.drain(&mut actions);
        for action in actions {
            match action {
                Action::ListHosts { slow_by, .. } => self.lists.push(slow_by),
                Action::Send { to, message } => {
                    let PeerBody::Census { round } = message.body else { unreachable!("{message:?}") };
                    self.round = round;
                    asked.push(to.0);
                }
                other => unreachable!("{other:?}"),
            }
        }
        asked
    }

    fn list(&mut self, hosts: &[u32]) {
        self.census.on_hosts(ms(1000), hosts.iter().copied().map(HostId).collect(), CensusAnswer::default());
    }

    fn meet(&mut self, client: u64, hello: Hello) {
        self.census.compare_with(
            &self.host.at(ms(1000), SessionId::default()),
            ClientId(client as _),
            &hello,
        );
    }

    fn silent(&mut self, now: u64) -> Option<Vec<HostId>> {
        self.census.silent(&self.host.at(ms(now), SessionId::default()), &crew(at(1, 1), &[0, 1, 2]))
    }
}

fn clock(sky_seconds: u32) -> Hello {
    Hello { sky_seconds, ..Hello::default() }
}

#[test]
fn a_clients_later_clock_voids_the_list_of_hosts_and_any_that_was_on_its_way() {
    let mut asker = Asker::new();
    asker.meet(1, clock(60));
    asker.run(1000, Census::poll);
    assert_eq!(asker.lists, [0, 60].map(Duration::from_secs));
    asker.list(&[]);
    assert_eq!(asker.silent(1000), None, "the slow clock's list is believed");
    asker.list(&[5]);
    assert_eq!(asker.silent(1000), Some(vec![HostId(5)]));
    asker.meet(2, clock(120));
    assert_eq!(asker.silent(1000), None);
}

#[test]
fn a_clock_that_agrees_or_a_clients_second_word_voids_nothing() {
    let mut asker = Asker::new();
    asker.list(&[]);
    asker.meet(1, clock(1));
    asker.meet(1, Hello { configuration: Layout { version: 9, hash: 9 }, ..clock(60) });
    assert!(asker.silent(1000).is_some() && !asker.census.lacks_configuration());
}

#[test]
fn a_configuration_that_a_client_has_is_waited_for_and_voids_the_list() {
    let mut asker = Asker::new();
    asker.list(&[]);
    asker.meet(2, Hello { configuration: Layout { version: 1, hash: 0 }, ..Hello::default() });
    assert!(!asker.census.lacks_configuration(), "that one has the same hosts");
    asker.meet(1, Hello { configuration: Layout { version: 2, hash: 2 }, ..Hello::default() });
    assert!(asker.census.lacks_configuration());
    asker.host.configuration = Layout { version: 2, hash: 2 };
    asker.run(1001, Census::poll);
    assert_eq!((asker.census.lacks_configuration(), asker.silent(1001)), (false, None));
}

#[test]
fn an_answer_counts_only_if_it_is_to_a_round_of_this_census_and_for_three_seconds() {
    let mut asker = Asker::new();
    asker.list(&[0, 1, 5]);
    assert_eq!(asker.run(1000, Census::poll), [5]);
    for round in [asker.round - 1, asker.round + 1] {
        asker.census.on_reply(ms(1000), HostId(5), round, CensusAnswer::default());
    }
    assert_eq!(asker.silent(1000), Some(vec![HostId(5)]));
    asker.census.on_reply(ms(1000), HostId(5), asker.round, CensusAnswer::default());
    assert_eq!([3999, 4000].map(|now| asker.silent(now).unwrap().len()), [0, 1]);
    assert_eq!([3999, 4000].map(|now| asker.census.has_answered_lately(ms(now), HostId(5))), [true, false]);
}

#[test]
fn a_confirmed_crew_goes_on_asking_the_hosts_that_it_has_never_heard_from() {
    let mut asker = Asker::new();
    asker.list(&[0, 5, 6]);
    assert_eq!(asker.run(1000, Census::poll_late), [5, 6]);
    asker.census.on_reply(ms(1000), HostId(5), asker.round, CensusAnswer::default());
    assert_eq!([5999, 6000].map(|now| asker.run(now, Census::poll_late)), [vec![], vec![6]]);
}

#[test]
fn the_askers_own_answer_counts_too() {
    let mut asker = Asker::new();
    asker.list(&[]);
    assert_eq!(Vec::from_iter(asker.census.answers(HostId(0)).map(|(host, _)| host)), [HostId(0)]);
}

#[test]
fn a_list_that_has_already_come_does_not_void_a_later_one() {
    let mut asker = Asker::new();
    asker.list(&[]);
    asker.meet(1, clock(60));
    asker.run(1000, Census::poll);
    asker.list(&[5]);
    assert_eq!(asker.silent(1000), Some(vec![HostId(5)]));
}

#[test]
fn a_confirmed_crew_goes_on_asking_the_sky_for_hosts() {
    let mut asker = Asker::new();
    asker.run(2000, Census::poll_late);
    assert_eq!(asker.lists.len(), 2);
}
