//! What placement advises, case by case.

use std::collections::BTreeSet;
use std::time::Duration;

use proptest::prelude::*;
use statite_sky::{Fetching, HostId, SiteId, Situation, Sky};

use crate::{secs, sky};

/// Passes as (host, rise, set).
fn written(keys: &str, passes: &[(u32, i32, i32)]) -> Sky {
    let pass =
        |(host, rise, set): &(u32, i32, i32)| format!("{{ host = {host}, rise_s = {rise}, set_s = {set} }}");
    sky(&format!(
        "sites = ['a']\n{keys}\npasses = [{}]",
        passes.iter().map(pass).collect::<Vec<_>>().join(",")
    ))
}

fn hosts<const N: usize>(numbers: [u32; N]) -> Vec<HostId> {
    numbers.map(HostId).into()
}

fn on(source: u32, members: [u32; 2]) -> Situation {
    let fresh = Situation::new("a".parse().unwrap(), 7, HostId(source));
    Situation { tenure: secs(100.0), members: hosts(members), hot: hosts(members), ..fresh }
}

/// Host 1 is the source until 200 s. Host 0 came before it, 2 comes after it, and 3 is there throughout but far.
fn ordinary() -> Sky {
    let links = "links = [{ between = [1, 3], delay_ms = 30 }, { between = [2, 3], delay_ms = 30 }]";
    written(links, &[(0, -100, 100), (1, -10, 200), (2, 140, 400), (3, -10, 400)])
}

#[test]
fn a_near_successor_is_passed_over_if_it_is_a_dead_end() {
    let links = "links = [{ between = [0, 1], delay_ms = 2 }, { between = [1, 3], delay_ms = 60 },
                          { between = [1, 2], delay_ms = 60 }, { between = [0, 2], delay_ms = 5 }]";
    let sky = written(links, &[(0, 0, 100), (1, 50, 220), (2, 50, 220), (3, 170, 5000)]);
    for salt in 0..50 {
        let advice = sky.advise(&Situation { salt, ..on(0, [1, 2]) }, secs(10.0));
        assert_eq!(advice.next.unwrap().to, HostId(2));
    }
}

#[test]
fn the_successor_joins_a_minute_early_and_the_standby_stays() {
    let sky = ordinary();
    let early = sky.advise(&on(1, [0, 3]), secs(50.0));
    assert_eq!((early.crew, early.standby), (hosts([3, 0]), Some(HostId(3))));

    let fence = secs(50.0) + early.next.unwrap().after;
    let due = sky.advise(&on(1, [0, 3]), fence - secs(59.0));
    assert_eq!(due.crew, hosts([2, 3]));
    assert!((secs(30.0)..secs(59.0)).contains(&due.seed_within[0].1), "{due:?}");
}

/// The simulator kept a member with 78 ms left and let go one with 4 s, and then killed the source.
#[test]
fn of_two_members_that_both_set_too_soon_the_one_that_sets_later_stays() {
    for (sooner, later) in [(0, 3), (3, 0)] {
        let sky = written("", &[(sooner, -100, 101), (later, -100, 108), (1, -10, 140), (2, 115, 400)]);
        for salt in 0..10 {
            assert_eq!(sky.advise(&Situation { salt, ..on(1, [0, 3]) }, secs(100.0)).crew, hosts([2, later]));
        }
    }
}

#[test]
fn fences_are_spread_over_the_overlap_and_hold_still() {
    let sky = ordinary();
    let fence = |salt, now: f64| {
        let situation = Situation { salt, tenure: secs(now), ..on(1, [0, 3]) };
        let next = sky.advise(&situation, secs(now)).next.unwrap();
        assert!(next.after < next.latest && now + next.latest.as_secs_f64() < 200.0);
        now + next.after.as_secs_f64()
    };
    let mut seconds = BTreeSet::new();
    for salt in 0..200 {
        assert!((143.0..=192.0).contains(&fence(salt, 20.0)));
        assert!((fence(salt, 20.0) - fence(salt, 130.0)).abs() < 1e-6);
        seconds.insert(fence(salt, 20.0) as u32);
    }
    assert!(seconds.len() > 30);
}

/// Host 1 sets at 200 s, and 0 is its standby. Host 2 comes next, or else 4, which is farther.
fn thin() -> Sky {
    let keys = "link_mbit = 100\nreach_before_s = 500\nlinks = [{ between = [1, 4], delay_ms = 7 }]";
    written(keys, &[(0, -200, 200), (1, -10, 200), (2, 170, 900), (3, -200, 200), (4, 170, 900)])
}

#[test]
fn a_base_that_is_large_for_its_link_sets_out_early() {
    let upcoming =
        |state_bytes| thin().advise(&Situation { state_bytes, ..on(1, [0, 3]) }, secs(50.0)).upcoming;
    assert_eq!(upcoming(1 << 20), []);
    assert_eq!(upcoming(1 << 30), hosts([2]));
}

#[test]
fn a_base_with_no_time_for_a_second_try_keeps_to_a_worse_successor() {
    let next = |state_bytes| {
        let fetching =
            vec![Fetching { host: HostId(4), donor: Some(HostId(1)), bytes_left: Some(state_bytes / 8) }];
        let situation =
            Situation { state_bytes, successor: Some(HostId(4)), hot: hosts([0]), fetching, ..on(1, [0, 4]) };
        thin().advise(&situation, secs(150.0)).next.unwrap().to
    };
    assert_eq!([next(1 << 20), next(1 << 30)], [HostId(2), HostId(4)]);
}

#[test]
fn the_deadline_for_a_base_does_not_recede() {
    let sky = written("", &[(0, -100, 100), (1, -10, 900), (2, -10, 900), (3, -200, -100)]);
    let learning = Situation { members: hosts([0, 3, 2]), ..on(1, [0, 3]) };
    let due = |now| sky.advise(&learning, secs(now)).seed_within.into_iter().find(|slot| slot.0 == HostId(2));
    assert_eq!(due(95.0), Some((HostId(2), Duration::ZERO)));
}

#[test]
fn a_member_is_replaced_well_before_it_is_out_of_reach() {
    let sky = written("reach_after_s = 60", &[(0, -100, 0), (1, -10, 900), (2, -10, 900), (3, -10, 900)]);
    assert!(sky.advise(&on(1, [0, 2]), secs(10.0)).crew.contains(&HostId(0)));
    assert_eq!(
        BTreeSet::from_iter(sky.advise(&on(1, [0, 2]), secs(25.0)).crew),
        hosts([2, 3]).into_iter().collect()
    );
}

#[test]
fn a_source_out_of_range_hands_on_at_once_to_a_member_however_far() {
    let next = ordinary().advise(&on(1, [0, 3]), secs(210.0)).next.unwrap();
    assert_eq!((next.to, next.after, next.latest), (HostId(3), Duration::ZERO, Duration::ZERO));
}

#[test]
fn a_source_out_of_range_prefers_a_member_with_a_base_to_a_nearer_one_without() {
    let sky = written(
        "links = [{ between = [1, 3], delay_ms = 9 }]",
        &[(1, -10, 200), (2, 140, 400), (3, -10, 400)],
    );
    let successor = |situation| sky.advise(&situation, secs(210.0)).next.unwrap().to;
    assert_eq!(successor(on(1, [2, 3])), HostId(2));
    let fetching = vec![Fetching { host: HostId(2), donor: None, bytes_left: None }];
    assert_eq!(successor(Situation { fetching, ..on(1, [2, 3]) }), HostId(3));
}

#[test]
fn a_draining_source_has_time_to_seed_a_near_host() {
    let advice = ordinary().advise(&Situation { avoid: hosts([1]), ..on(1, [0, 3]) }, secs(150.0));
    let next = advice.next.unwrap();
    assert_eq!((next.to, next.after), (HostId(2), Duration::ZERO));
    assert_eq!(advice.seed_within[0], (HostId(2), Duration::ZERO));
}

#[test]
fn a_pin_moves_the_session_as_soon_as_its_host_is_in_range() {
    let pinned = |host| {
        ordinary()
            .advise(&Situation { pinned: Some(HostId(host)), ..on(1, [0, 3]) }, secs(50.0))
            .next
            .unwrap()
    };
    assert_eq!((pinned(3).to, pinned(3).after), (HostId(3), Duration::ZERO));
    assert_eq!((pinned(2).to, pinned(2).after), (HostId(2), secs(93.0)));
}

#[test]
fn a_gap_is_bridged_to_the_next_host_to_rise_however_long_it_lasts() {
    for rise in [130, 5000] {
        let sky = written(
            "reach_before_s = 1e4",
            &[(0, -200, -100), (1, 0, 100), (2, rise, rise + 200), (3, rise + 150, rise + 400)],
        );
        let next = sky.advise(&on(1, [0, 2]), secs(50.0)).next.unwrap();
        assert_eq!((next.to, next.after), (HostId(2), secs(50.0)));
        // Having arrived, the session waits there.
        let waiting = sky.advise(&on(2, [0, 1]), secs(110.0));
        assert!(waiting.next.is_none_or(|next| next.after > secs(f64::from(rise) - 110.0)), "{waiting:?}");
    }
}

#[test]
fn avoided_hosts_are_never_advised() {
    let sky = sky("sites = ['a']\nreach_before_s = 1e4\ntrain = { hosts = 12 }");
    let avoiding = |avoid| sky.advise(&Situation { avoid, ..on(0, [1, 2]) }, secs(1.0));
    let few = avoiding((1..10).map(HostId).collect());
    assert_eq!(BTreeSet::from_iter(few.crew), hosts([10, 11]).into_iter().collect());
    assert_eq!(few.next.unwrap().to, HostId(10));
    let none = avoiding(sky.hosts().collect());
    assert_eq!((none.next, none.crew), (None, Vec::new()));
}

#[test]
fn new_sessions_spread_over_the_hosts_in_range() {
    let sky = written("", &[(0, -10, 200), (1, -10, 200), (2, -10, 200), (3, -200, 3), (4, 100, 5000)]);
    let mut led = [0; 5];
    for salt in 0..300 {
        let crew = sky.first_crew(SiteId(0), salt, &[], Duration::ZERO).unwrap();
        assert_eq!(BTreeSet::from(crew).len(), 3);
        led[crew[0].0 as usize] += 1;
    }
    assert!(led[..3].iter().all(|&count| count > 70) && led[3..] == [0, 0], "{led:?}");
}

fn any_sky() -> impl Strategy<Value = Sky> {
    let passes = prop::collection::vec((-100..500, 1..300), 1..8);
    let topology = prop::sample::select(vec!["mesh", "ring", "listed"]);
    (passes, topology, 0..200, 1..30, any::<bool>()).prop_map(|(passes, topology, reach, speedup, repeats)| {
        let period = if repeats { "period_s = 400" } else { "" };
        let keys = format!("topology = '{topology}'\nspeedup = {speedup}\nreach_before_s = {reach}\nreach_after_s = {reach}\n{period}");
        let passes: Vec<_> = passes.iter().zip(0..).map(|(&(rise, length), host)| (host, rise, rise + length)).collect();
        written(&keys, &passes)
    })
}

fn any_situation() -> impl Strategy<Value = Situation> {
    let host = || (0..9u32).prop_map(HostId);
    let some = move || prop::collection::vec(host(), 0..4);
    (any::<u64>(), host(), some(), some(), prop::option::of(host()), prop::option::of(host())).prop_map(
        |(salt, source, members, avoid, successor, pinned)| Situation {
            salt,
            source,
            members,
            avoid,
            successor,
            pinned,
            ..on(0, [0, 0])
        },
    )
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(4000))]

    #[test]
    fn any_advice_can_be_acted_on(sky in any_sky(), situation in any_situation(), orbit_time in 0.0..900.0) {
        let now = secs(orbit_time / sky.speedup());
        let advice = sky.advise(&situation, now);
        let usable = |host: &HostId| *host != situation.source && !situation.avoid.contains(host);
        prop_assert!(advice.crew.len() <= 2 && BTreeSet::from_iter(&advice.crew).len() == advice.crew.len());
        prop_assert!(advice.crew.iter().all(|host| usable(host) && sky.reachable(*host, now)));
        prop_assert!(advice.next.is_none_or(|next| usable(&next.to) && next.after <= next.latest));
        prop_assert!(advice.standby.is_none_or(|host| advice.crew.contains(&host) && sky.window(host, SiteId(0), now).is_some()));

        let routed = |host: &HostId| usable(host) && sky.route(situation.source, *host, now).is_some();
        prop_assert!(advice.crew.len() >= sky.hosts().filter(routed).count().min(2));
        let overhead = || advice.in_range.iter().map(|&(host, _)| host);
        if !overhead().any(|host| host == situation.source) && overhead().any(|host| routed(&host)) {
            prop_assert!(advice.next.is_some_and(|next| next.after.is_zero() && overhead().any(|host| host == next.to)));
        }
    }
}

#[test]
fn a_base_comes_from_a_projection_unless_its_link_is_much_thinner_than_the_sources() {
    let donors = |links: &str| {
        let sky = written(links, &[(0, -100, 100), (1, -10, 200), (2, 140, 400), (3, -10, 195)]);
        let advice = sky.advise(&on(1, [0, 3]), secs(150.0));
        advice.donors.into_iter().find(|(newcomer, _)| *newcomer == HostId(2)).unwrap().1
    };
    assert!([hosts([0, 3, 1]), hosts([3, 0, 1])].contains(&donors("")));
    assert_eq!(donors("links = [{ between = [0, 2], mbit = 1000 }]"), hosts([3, 0, 1]));
    let thin = "links = [{ between = [0, 2], mbit = 100 }, { between = [3, 2], mbit = 200 }]";
    assert_eq!(donors(thin), hosts([1, 3, 0]));
}

#[test]
fn sessions_that_move_together_share_the_donors_that_are_equally_good() {
    let sky = written("", &[(0, -100, 100), (1, -10, 200), (2, 140, 400), (3, -10, 195)]);
    let donor = |salt| {
        let advice = sky.advise(&Situation { salt, ..on(1, [0, 3]) }, secs(150.0));
        advice.donors.into_iter().find(|(newcomer, _)| *newcomer == HostId(2)).unwrap().1[0]
    };
    let from = |host| (0..100).filter(|&salt| donor(salt) == HostId(host)).count();
    assert!(from(0) > 30 && from(3) > 30 && from(1) == 0);
}
