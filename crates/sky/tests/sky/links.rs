//! How placement fits a session's bases and its log in with those of other sessions.

use std::sync::Arc;

use statite_sky::{Advice, BaseStatus, Booking, Bookings, Fetching, HostId, LogPath, Situation, Sky};

use crate::{secs, sky};

const MIB: u64 = 1 << 20;

/// Hosts 0 to 2 set at 200 s, and 3 to 5 follow. Each plane is a ring, and `joins` lie between them.
fn planes(joins: &[(u32, u32, u32)]) -> Sky {
    let pass = |host| {
        let (plane, rise, set) = if host < 3 { (0, -100, 200) } else { (1, 170, 900) };
        format!("{{ host = {host}, plane = {plane}, rise_s = {rise}, set_s = {set} }}")
    };
    let rings = [(0, 1), (1, 2), (2, 0), (3, 4), (4, 5), (5, 3)].map(|(a, b)| (a, b, 2500));
    let link = |(a, b, mbit): &(u32, u32, u32)| format!("{{ between = [{a}, {b}], mbit = {mbit} }}");
    sky(&format!(
        "sites = ['a']\ntopology = 'listed'\nreach_before_s = 500\npasses = [{}]\nlinks = [{}]",
        (0..6).map(pass).collect::<Vec<_>>().join(","),
        rings.iter().chain(joins).map(link).collect::<Vec<_>>().join(","),
    ))
}

fn session(salt: u64, mib: u64) -> Situation {
    Situation {
        tenure: secs(100.0),
        members: vec![HostId(1), HostId(2)],
        hot: vec![HostId(1), HostId(2)],
        state_bytes: mib * MIB,
        log_bytes_per_second: 1_000_000,
        ..Situation::new("a".parse().unwrap(), salt, HostId(0))
    }
}

/// Advises each session in turn, with the others' bookings. They first book at the start, as running sessions do.
fn settle(sky: &Sky, sessions: &[Situation], now: f64) -> Vec<Advice> {
    let (mut bookings, mut advice) = (Bookings::default(), vec![Advice::default(); sessions.len()]);
    for now in [0.0, 0.0, now, now, now + 1.5, now + 1.5] {
        for (session, advice) in sessions.iter().zip(&mut advice) {
            let successor = advice.next.map(|next| next.to);
            let situation = Situation { bookings: Arc::new(bookings.clone()), successor, ..session.clone() };
            *advice = sky.advise(&situation, secs(now));
            bookings.insert(Arc::new(advice.booking.clone()));
        }
    }
    advice
}

fn status_of_successor(advice: &Advice) -> BaseStatus {
    advice.booking.bases.iter().find(|base| base.for_successor).unwrap().status
}

#[test]
fn thin_links_side_by_side_are_found_and_a_lone_one_is_not() {
    let ends = |sky: Sky| {
        let links = sky.parallel_links(HostId(0), HostId(4), secs(0.0));
        let mut ends: Vec<_> = links.iter().map(|link| (link.from.0, link.to.0)).collect();
        ends.sort_unstable();
        ends
    };
    assert_eq!(ends(planes(&[(0, 3, 100), (1, 4, 80), (2, 5, 120)])), [(0, 3), (1, 4), (2, 5)]);
    assert_eq!(ends(planes(&[(0, 3, 100)])), []);
    assert_eq!(ends(planes(&[(0, 3, 2500), (1, 4, 2500)])), []);
}

#[test]
fn state_crosses_once_and_bases_take_turns() {
    let sessions: Vec<_> = (0..6).map(|salt| session(salt, 256)).collect();
    let advice = settle(&planes(&[(0, 3, 50), (1, 4, 50)]), &sessions, 150.0);
    let bases = advice.iter().flat_map(|advice| &advice.booking.bases);
    assert_eq!(bases.clone().count(), 6, "each session books one base: {advice:?}");
    assert_eq!(bases.filter(|base| base.status == BaseStatus::Started).count(), 1);
}

#[test]
fn under_overload_those_that_can_arrive_go_first_and_the_rest_get_none_of_the_link() {
    // The link carries about 1,900 MiB in the time left.
    let sessions = [session(0, 1), session(1, 4000), session(2, 1000), session(3, 1200), session(4, 300)];
    let (sky, mut bookings) = (planes(&[(0, 3, 100)]), Bookings::default());
    // A base that is under way keeps the others waiting.
    let fetching = vec![Fetching { host: HostId(3), donor: Some(HostId(0)), bytes_left: Some(100 * MIB) }];
    let members = [1, 2, 3].map(HostId).into();
    let first = Situation { fetching, members, successor: Some(HostId(3)), ..sessions[0].clone() };
    let mut statuses = Vec::new();
    for _ in 0..4 {
        statuses.clear();
        for session in [&first].into_iter().chain(&sessions[1..]) {
            let advice =
                sky.advise(&Situation { bookings: Arc::new(bookings.clone()), ..session.clone() }, secs(1.0));
            statuses.push(status_of_successor(&advice));
            bookings.insert(Arc::new(advice.booking));
        }
    }
    assert_eq!(
        statuses,
        [BaseStatus::Started, BaseStatus::Late, BaseStatus::Late, BaseStatus::Fits, BaseStatus::Fits]
    );
}

#[test]
fn an_urgent_base_does_not_wait_for_those_that_are_paced_to_later_deadlines() {
    let sky = planes(&[(0, 3, 2500)]);
    let mut booking = sky.advise(&session(0, 256), secs(190.0)).booking;
    booking.bases.iter_mut().for_each(|base| (base.status, base.due) = (BaseStatus::Paced, secs(300.0)));
    let others = (1..20).map(|session| Arc::new(Booking { session, ..booking.clone() }));
    let mut bookings: Bookings = others.collect();
    let mut advise = |now| {
        let advice = sky.advise(&Situation { bookings: Arc::new(bookings.clone()), ..session(0, 256) }, now);
        bookings.insert(Arc::new(advice.booking.clone()));
        advice
    };
    advise(secs(190.0));
    assert_eq!(status_of_successor(&advise(secs(191.5))), BaseStatus::Started);
}

#[test]
fn overdue_bases_do_not_all_wait_for_each_other_when_bookings_are_stale() {
    let (sky, mut bookings) = (planes(&[(0, 3, 2500)]), Arc::new(Bookings::default()));
    // Each has lost a voter, and wants host 2 at once.
    let short = |salt| Situation {
        members: vec![HostId(1)],
        hot: vec![HostId(1)],
        avoid: [3, 4, 5].map(HostId).into(),
        ..session(salt, 4096)
    };
    let mut advice = Vec::new();
    for now in (10..30).map(f64::from) {
        let advise = |salt| sky.advise(&Situation { bookings: bookings.clone(), ..short(salt) }, secs(now));
        advice = (0..12).map(advise).collect();
        // Each hears only of the others' places in the queue, a second late.
        let queued = |advice: &Advice| {
            let mut booking = advice.booking.clone();
            booking.bases.iter_mut().for_each(|base| base.status = BaseStatus::Fits);
            Arc::new(booking)
        };
        bookings = Arc::new(advice.iter().map(queued).collect());
    }
    let statuses: Vec<_> = advice.iter().map(|advice| advice.booking.bases[0].status).collect();
    assert_eq!(
        statuses.iter().filter(|&&it| it == BaseStatus::Started).count(),
        2,
        "one for each donor: {statuses:?}"
    );
}

#[test]
fn a_log_crosses_once_and_logs_spread_over_parallel_links() {
    let (members, hot) = ([1, 2, 3, 4].map(HostId).to_vec(), [1, 2, 3].map(HostId).to_vec());
    let across = |salt| Situation { members: members.clone(), hot: hot.clone(), ..session(salt, 1) };
    let sessions: Vec<_> = (0..9).map(across).collect();
    let advice = settle(&planes(&[(0, 3, 50), (1, 4, 50), (2, 5, 50)]), &sessions, 1.0);
    assert!(
        advice.iter().all(|it| it.log_paths.contains(&(HostId(4), LogPath::From(HostId(3))))),
        "{advice:?}"
    );
    let logs = |near: u32| {
        advice.iter().filter(|it| it.booking.log_links.contains(&(HostId(near), HostId(near + 3)))).count()
    };
    assert_eq!([0, 1, 2].map(logs), [3, 3, 3]);
}

fn three_links() -> Sky {
    planes(&[(0, 3, 50), (1, 4, 50), (2, 5, 50)])
}

/// Hosts 3 and 4 have their bases, and 3 is the successor.
fn crossed(salt: u64) -> Situation {
    let members = [1, 2, 3, 4].map(HostId).to_vec();
    Situation { hot: members.clone(), members, successor: Some(HostId(3)), ..session(salt, 1) }
}

#[test]
fn a_log_is_still_announced_to_those_who_share_its_links_once_its_bases_have_crossed() {
    let booking = three_links().advise(&crossed(0), secs(1.0)).booking;
    assert!(booking.bases.is_empty(), "{booking:?}");
    assert_eq!(booking.also_tell, [0, 1, 2].map(HostId));
}

#[test]
fn the_member_that_feeds_another_does_not_change_when_it_lags_for_a_moment() {
    let lagging = Situation { hot: [1, 2, 4].map(HostId).into(), ..crossed(0) };
    assert_eq!(three_links().advise(&lagging, secs(1.0)).log_paths, [(HostId(4), LogPath::From(HostId(3)))]);
}

#[test]
fn no_log_is_sent_over_the_link_of_a_host_that_is_down() {
    let without_2 = |salt| Situation { avoid: vec![HostId(2)], ..crossed(salt) };
    let advice = settle(&three_links(), &Vec::from_iter((0..9).map(without_2)), 1.0);
    let logs = |near: u32| {
        advice.iter().filter(|it| it.booking.log_links.contains(&(HostId(near), HostId(near + 3)))).count()
    };
    assert!(logs(1) > 0 && logs(2) == 0, "{advice:?}");
}

#[test]
fn a_learner_gives_up_its_base_if_a_voters_must_cross_as_well() {
    let fetch = |host| Fetching { host: HostId(host), donor: Some(HostId(1)), bytes_left: Some(200 * MIB) };
    // Host 2 is lost, and host 4 has taken its place.
    let repairing = Situation {
        members: [1, 3, 4].map(HostId).into(),
        hot: vec![HostId(1)],
        avoid: vec![HostId(2)],
        fetching: vec![fetch(3), fetch(4)],
        successor: Some(HostId(3)),
        ..session(0, 256)
    };
    let advice = three_links().advise(&repairing, secs(150.0));
    assert_eq!(
        advice.booking.bases.iter().filter(|base| base.status == BaseStatus::Started).count(),
        1,
        "{advice:?}"
    );
}

#[test]
fn a_learner_keeps_its_base_if_a_voters_crosses_to_another_plane() {
    let windows = [(-100, 200), (170, 900), (-100, 400)];
    let pass = |host: usize| {
        let (rise, set) = windows[host / 3];
        format!("{{ host = {host}, plane = {}, rise_s = {rise}, set_s = {set} }}", host / 3)
    };
    let link = |a, b, mbit| format!("{{ between = [{a}, {b}], mbit = {mbit} }}");
    let rings = (0..9).map(|host| link(host, host / 3 * 3 + (host + 1) % 3, 2500));
    let joins = (0..3).flat_map(|near| [link(near, near + 3, 50), link(near, near + 6, 50)]);
    let sky = sky(&format!(
        "sites = ['a']\ntopology = 'listed'\nreach_before_s = 500\npasses = [{}]\nlinks = [{}]",
        (0..9).map(pass).collect::<Vec<_>>().join(","),
        rings.chain(joins).collect::<Vec<_>>().join(","),
    ));
    let fetch = |host| Fetching { host: HostId(host), donor: Some(HostId(1)), bytes_left: Some(200 * MIB) };
    let repairing = Situation {
        members: [1, 3, 4, 6].map(HostId).into(),
        hot: vec![HostId(1), HostId(3)],
        avoid: vec![HostId(2)],
        fetching: vec![fetch(4), fetch(6)],
        successor: Some(HostId(3)),
        ..session(0, 256)
    };
    let advice = sky.advise(&repairing, secs(20.0));
    assert!(advice.crew.contains(&HostId(6)) && advice.upcoming.contains(&HostId(4)), "{advice:?}");
}

/// Host 2 is lost, and the only others are across the thin links.
fn repairing(salt: u64, mib: u64) -> Situation {
    let survivor = vec![HostId(1)];
    let (members, avoid) = (survivor.clone(), vec![HostId(2)]);
    Situation { members, hot: survivor, avoid, needs_repair: true, ..session(salt, mib) }
}

#[test]
fn repairs_take_turns_ahead_of_planned_bases_if_the_state_may_be_stranded() {
    let sessions = [repairing(1, 2048), repairing(2, 2048), repairing(3, 2048), session(0, 2048)];
    let advice = settle(&three_links(), &sessions, 150.0);
    let has_started = |advice: &Advice| status_of_successor(advice) == BaseStatus::Started;
    assert_eq!(Vec::from_iter(advice.iter().map(has_started)), [true, false, false, false]);
    let queued: Vec<_> = advice.iter().map(|it| it.queued_repair.is_some()).collect();
    assert_eq!(queued, [false, true, true, false]);
}

#[test]
fn repairs_start_at_once_if_all_can_cross_long_before_their_plane_is_out_of_reach() {
    let advice = settle(&three_links(), &[0, 1, 2].map(|salt| repairing(salt, 256)), 150.0);
    assert!(advice.iter().all(|it| status_of_successor(it) == BaseStatus::Started), "{advice:?}");
}

#[test]
fn a_queued_repair_is_not_held_back_for_its_log_which_crosses_anyway() {
    let heavy = |salt| Situation { log_bytes_per_second: 7_000_000, ..repairing(salt, 4096) };
    let advice = settle(&three_links(), &[1, 2].map(heavy), 150.0);
    assert!(advice.iter().any(|it| status_of_successor(it) == BaseStatus::Started), "{advice:?}");
}

#[test]
fn a_repair_does_not_wait_for_a_planned_base_that_has_started() {
    let sky = three_links();
    let planned = settle(&sky, &[session(0, 4000)], 150.0).remove(0);
    assert_eq!(status_of_successor(&planned), BaseStatus::Started);
    let mut bookings = Bookings::from_iter([Arc::new(planned.booking)]);
    let [_, advice] = [152.0, 153.5].map(|now| {
        let situation = Situation { bookings: Arc::new(bookings.clone()), ..repairing(1, 128) };
        let advice = sky.advise(&situation, secs(now));
        bookings.insert(Arc::new(advice.booking.clone()));
        advice
    });
    assert_eq!(status_of_successor(&advice), BaseStatus::Started);
}

#[test]
fn a_new_source_keeps_the_successor_whose_base_has_crossed() {
    for (salt, learner) in (0..12).zip([3, 4, 5].map(HostId).into_iter().cycle()) {
        let members = vec![HostId(1), learner];
        let elected = Situation { members, hot: Vec::new(), ..repairing(salt, 256) };
        assert_eq!(three_links().advise(&elected, secs(150.0)).next.unwrap().to, learner);
    }
}

#[test]
fn no_delta_sync_crosses_links_on_which_a_base_is_late() {
    let catching_up = Situation { members: [1, 2, 3].map(HostId).into(), ..session(0, 256) };
    let waits = |mib| {
        let advice = settle(&three_links(), &[catching_up.clone(), session(1, mib), session(2, mib)], 150.0);
        advice[0].waiting.contains(&HostId(3))
    };
    assert_eq!([64, 512].map(waits), [false, true]);
}

#[test]
fn members_are_leaving_in_their_last_seconds_within_reach() {
    let leaving = |now| three_links().advise(&crossed(0), secs(now)).leaving;
    assert_eq!([490.0, 495.0].map(leaving), [vec![], [1, 2, 0].map(HostId).to_vec()]);
}

#[test]
fn no_donor_across_thin_links_is_offered_while_a_near_one_is_hot() {
    let (members, hot) = ([1, 2, 3, 4].map(HostId).into(), [1, 2, 3].map(HostId).into());
    let fetching = vec![Fetching { host: HostId(4), donor: None, bytes_left: None }];
    let advice = three_links().advise(&Situation { members, hot, fetching, ..crossed(0) }, secs(180.0));
    assert!(advice.donors.contains(&(HostId(4), vec![HostId(3)])), "{advice:?}");
}
