//! Placement under orbits, where many sessions want the same few hosts.

use std::sync::Arc;

use statite_sky::{
    Advice, BaseStatus, BookedBase, Booking, Bookings, Claim, HostId, Link, LogPath, SiteId, Situation, Sky,
};

use crate::{REFERENCE_SHELL, secs, sky};

fn hornsea(keys: &str) -> Sky {
    sky(&format!("sites = ['hornsea']\n{REFERENCE_SHELL}\n{keys}"))
}

fn founded(sky: &Sky, salt: u64) -> Situation {
    let [source, members @ ..] = sky.first_crew(SiteId(0), salt, &[], secs(0.0)).unwrap();
    Situation {
        members: members.into(),
        hot: members.into(),
        state_bytes: 256 << 20,
        log_bytes_per_second: 1_000_000,
        ..Situation::new("hornsea".parse().unwrap(), salt, source)
    }
}

fn successor(sky: &Sky, situation: &Situation) -> HostId {
    sky.advise(situation, secs(0.0)).next.unwrap().to
}

fn beside(other: Booking, situation: &Situation) -> Situation {
    Situation { bookings: Arc::new([Arc::new(other)].into_iter().collect()), ..situation.clone() }
}

#[test]
fn a_busy_link_does_not_bring_the_next_learner_forward() {
    let sky = hornsea("");
    let sessions = (1..50).map(|salt| founded(&sky, salt));
    let ready: Vec<_> = sessions.filter(|it| it.hot.contains(&successor(&sky, it))).collect();
    assert!(!ready.is_empty());
    for alone in ready {
        let to = successor(&sky, &alone);
        let base = BookedBase {
            to,
            links: sky.route(alone.source, to, secs(0.0)).unwrap().links.iter().map(Link::id).collect(),
            bytes_per_link: 50 << 30,
            due: secs(100.0),
            for_successor: false,
            is_repair: false,
            status: BaseStatus::Paced,
            since: secs(0.0),
        };
        let crowded = beside(Booking { bases: vec![base], ..Booking::default() }, &alone);
        assert_eq!(sky.advise(&crowded, secs(0.0)).upcoming, sky.advise(&alone, secs(0.0)).upcoming);
    }
}

#[test]
fn sessions_give_way_on_a_crowded_successor_only_to_those_that_will_not() {
    let sky = hornsea("");
    let moved = |session, is_firm, bytes_per_second| {
        let moves = |alone: &Situation| {
            let host = successor(&sky, alone);
            let other = Booking {
                session,
                claims: vec![Claim { host, bytes_per_second, is_firm }],
                ..Booking::default()
            };
            successor(&sky, &beside(other, alone)) != host
        };
        (1..50).map(|salt| founded(&sky, salt)).filter(moves).count()
    };
    let two_links = 625_000_000;
    assert!(moved(u64::MAX, true, two_links) >= 10);
    assert_eq!(moved(0, false, two_links), moved(u64::MAX, true, two_links));
    assert_eq!(moved(u64::MAX, false, two_links), 0, "the other session is the one to leave");
    assert_eq!(moved(0, true, 1_000_000), 0);
}

/// Sessions with one source and one member, a link apart. Each is advised in turn, with the others' bookings.
fn on_one_link(sky: &Sky, sessions: u64, share_each: f64) -> (Link, Vec<Situation>, Vec<Advice>) {
    let route = |it: &Situation| sky.route(it.source, it.members[0], secs(0.0)).unwrap().links;
    let first = (1..50).map(|salt| founded(sky, salt)).find(|it| route(it).len() == 1).unwrap();
    let (link, members) = (route(&first)[0], vec![first.members[0]]);
    let log_bytes_per_second = (share_each * link.bytes_per_second()) as u64;
    let alike = Situation { hot: members.clone(), members, log_bytes_per_second, ..first };
    let mut situations: Vec<_> = (0..sessions).map(|salt| Situation { salt, ..alike.clone() }).collect();
    let (mut bookings, mut advice) = (Bookings::default(), Vec::new());
    for _ in 0..4 {
        advice.clear();
        for situation in &mut situations {
            situation.bookings = Arc::new(bookings.clone());
            advice.push(sky.advise(situation, secs(0.0)));
            bookings.insert(Arc::new(advice.last().unwrap().booking.clone()));
        }
    }
    (link, situations, advice)
}

fn is_detour(&(_, path): &(HostId, LogPath)) -> bool {
    matches!(path, LogPath::Over(_))
}

#[test]
fn logs_that_would_overfill_a_link_go_round_it_and_stay_on_their_way() {
    let sky = hornsea("");
    let (link, situations, advice) = on_one_link(&sky, 24, 0.05);
    let booked: Vec<_> = advice.iter().flat_map(|it| &it.booking.log_links).collect();
    let logs_on = |link| booked.iter().filter(|&&&it| it == link).count();
    assert!(booked.iter().all(|&&it| logs_on(it) <= 17), "{booked:?}");
    assert!(logs_on(link.id()) >= 12, "the link is still the first choice");
    for (situation, advice) in situations.iter().zip(&advice) {
        assert_eq!(sky.advise(situation, secs(1.0)).log_paths, advice.log_paths);
        assert!(!advice.booking.also_tell.is_empty());
    }
}

#[test]
fn logs_that_fit_go_straight_and_only_their_crews_are_told() {
    let (_, _, advice) = on_one_link(&hornsea(""), 3, 0.03);
    assert!(advice.iter().all(|it| !it.log_paths.iter().any(is_detour) && it.booking.also_tell.is_empty()));
}

#[test]
fn no_log_goes_round_by_a_host_that_is_avoided() {
    let sky = hornsea("");
    let (_, situations, advice) = on_one_link(&sky, 24, 0.05);
    let (situation, advice) = (situations.last().unwrap(), advice.last().unwrap());
    let by = |advice: &Advice| -> Vec<_> {
        let ends =
            |&(_, path): &_| if let LogPath::Over((near, far)) = path { vec![near, far] } else { vec![] };
        advice.log_paths.iter().flat_map(ends).collect()
    };
    let avoid = by(advice);
    assert!(!avoid.is_empty());
    let then = sky.advise(&Situation { avoid: avoid.clone(), ..situation.clone() }, secs(0.0));
    assert!(by(&then).iter().all(|host| !avoid.contains(host)), "{then:?}");
}
