//! Placement under orbits, where many sessions want the same few hosts.

use std::sync::Arc;

use statite_sky::{BaseStatus, BookedBase, Booking, Claim, HostId, Link, SiteId, Situation, Sky};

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
