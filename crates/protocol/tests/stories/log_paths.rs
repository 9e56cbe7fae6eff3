//! Entries that reach a follower by way of other hosts, to keep traffic off a busy link.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use statite_protocol::wire::{MemberMessage, PeerBody};
use statite_protocol::{HostId, Position};
use statite_sky::{LogPath, ThinLinks};

use crate::stage::{Fate, HOP, Stage};

/// Host 2's entries come by `path`.
fn indirect(path: LogPath) -> Stage {
    let mut stage = Stage::serving();
    stage.log_paths = vec![(HostId(2), path)];
    stage.run(500);
    stage
}

/// The pairs of hosts between which entries travel in the next second.
fn hops(stage: &mut Stage) -> Vec<(usize, usize)> {
    let counts = Rc::new(RefCell::new(BTreeMap::<_, usize>::new()));
    let counter = counts.clone();
    stage.intercept(move |from, to, body| {
        *counter.borrow_mut().entry((from, to)).or_default() += match body {
            PeerBody::Member { message: MemberMessage::Raft(append), .. } => append.entries.len(),
            PeerBody::Forwarded(forwarded) => forwarded.append.entries.len(),
            _ => 0,
        };
        Fate::Deliver
    });
    stage.run(1000);
    counts.take().into_iter().filter(|&(_, entries)| entries > 0).map(|(hop, _)| hop).collect()
}

fn assert_same_log(stage: &mut Stage, hosts: [usize; 2]) {
    stage.client_idle = true;
    stage.run(300);
    let [a, b] = hosts.map(|host| &stage.hosts[host].disk.entries);
    let shared = a.len().min(b.len());
    assert!(shared > 100 && a[a.len() - shared..] == b[b.len() - shared..], "{shared} entries");
}

#[test]
fn a_member_passes_entries_on_from_its_own_log() {
    let mut stage = indirect(LogPath::From(HostId(1)));
    assert_eq!(hops(&mut stage), [(0, 1), (1, 2)]);
    assert_same_log(&mut stage, [0, 2]);
}

#[test]
fn hosts_that_are_not_members_forward_entries_over_their_link() {
    let mut stage = indirect(LogPath::Over((HostId(4), HostId(5))));
    assert_eq!(hops(&mut stage), [(0, 1), (0, 4), (4, 5), (5, 2)]);
    assert_same_log(&mut stage, [0, 2]);
}

#[test]
fn a_commit_never_waits_for_a_member_to_relay_its_entries() {
    let mut stage = Stage::serving();
    stage.log_paths = vec![(HostId(1), LogPath::From(HostId(2))), (HostId(2), LogPath::From(HostId(1)))];
    stage.run(500);
    assert_eq!(hops(&mut stage), [(0, 1), (0, 2)]);
}

#[test]
fn a_forwarder_that_dies_costs_no_member_its_place() {
    let mut stage = indirect(LogPath::Over((HostId(4), HostId(5))));
    let crew = stage.status(0).unwrap().crew;
    stage.kill(5);
    stage.run(6000);
    assert_eq!(stage.status(0).unwrap().crew, crew);
    assert!(stage.worst_wait < 50, "{}", stage.worst_wait);
}

#[test]
fn commits_that_depend_on_a_detour_are_soon_sent_directly_when_its_forwarder_dies() {
    let detour = LogPath::Over((HostId(4), HostId(5)));
    for (second, longest) in [(detour, 170), (LogPath::From(HostId(1)), 120)] {
        let mut stage = Stage::serving();
        stage.log_paths = vec![(HostId(1), detour), (HostId(2), second)];
        stage.run(500);
        let crew = stage.status(0).unwrap().crew;
        stage.kill(5);
        stage.run(6000);
        assert_eq!(stage.status(0).unwrap().crew, crew);
        assert!((50..longest).contains(&(stage.worst_wait - crate::stage::NOTING)), "{}", stage.worst_wait);
    }
}

#[test]
fn when_the_member_that_relays_is_lost_the_other_voter_is_sent_entries_directly() {
    let mut stage = indirect(LogPath::From(HostId(1)));
    stage.kill(1);
    stage.run(900);
    assert!(stage.worst_wait < 120, "{}", stage.worst_wait);
    assert_same_log(&mut stage, [0, 2]);
}

/// Simulator seed 74009144.
#[test]
fn entries_are_not_sent_over_a_link_that_ends_at_a_member_which_is_not_heard() {
    let mut stage = indirect(LogPath::Over((HostId(0), HostId(1))));
    stage.kill(1);
    stage.run(900);
    assert!(stage.worst_wait < 300, "{}", stage.worst_wait);
    assert_same_log(&mut stage, [0, 2]);
}

/// Host 3 joins, is advised to get its entries from host 1, and stays a learner since it gets no base. Returns how many
/// entries the source has sent it directly, which a full link drops. Host 1 gets no entries while `is_cut` is set.
fn with_learner(is_cut: Rc<Cell<bool>>) -> (Stage, Rc<Cell<usize>>) {
    let mut stage = Stage::serving();
    stage.payload = "a long input, so that the log soon outgrows its base and is trimmed";
    stage.run_until("the logs are trimmed", |stage| {
        stage.hosts[..3].iter().all(|host| host.disk.start != Position::GENESIS)
    });
    let direct = Rc::new(Cell::new(0));
    let counter = direct.clone();
    stage.intercept(move |from, to, body| {
        let PeerBody::Member { message: MemberMessage::Raft(append), .. } = body else {
            return Fate::Deliver;
        };
        if (from, to) == (0, 3) && !append.entries.is_empty() {
            counter.set(counter.get() + append.entries.len());
            return Fate::Lose;
        }
        if to == 1 && is_cut.get() && !append.entries.is_empty() { Fate::Lose } else { Fate::Deliver }
    });
    stage.hosts[3].transfers_stalled = true;
    (stage.wanted, stage.log_paths) = (vec![0, 1, 3], vec![(HostId(3), LogPath::From(HostId(1)))]);
    stage.run(1500);
    assert_eq!(stage.status(0).unwrap().crew.learners.len(), 1);
    (stage, direct)
}

#[test]
fn a_new_learner_is_sent_its_entries_by_the_advised_path_from_the_first() {
    let (mut stage, _) = with_learner(Rc::default());
    assert_same_log(&mut stage, [0, 3]);
}

#[test]
fn a_learner_is_not_sent_a_second_copy_of_entries_that_have_yet_to_reach_the_member_that_relays() {
    let is_cut = Rc::new(Cell::new(false));
    let (mut stage, direct) = with_learner(is_cut.clone());
    direct.set(0);
    is_cut.set(true);
    stage.run(700);
    assert_eq!(direct.get(), 0);
    is_cut.set(false);
    stage.run(1000);
    assert_same_log(&mut stage, [0, 3]);
}

/// Simulator seed 71050729.
#[test]
fn learners_that_are_advised_to_relay_to_each_other_still_get_the_log() {
    let mut stage = Stage::serving();
    stage.log_paths = vec![(HostId(3), LogPath::From(HostId(4))), (HostId(4), LogPath::From(HostId(3)))];
    stage.upcoming = vec![3, 4];
    stage.run(800);
    let end = stage.hosts[0].disk.end();
    stage.run(100);
    assert!([3, 4].iter().all(|&host| stage.hosts[host].disk.end() >= end));
}

#[test]
fn a_follower_that_is_behind_across_thin_links_is_sent_few_appends_and_still_recovers_from_their_loss() {
    let mut stage = Stage::serving();
    stage.thin_links =
        vec![(HostId(2), ThinLinks { round_trip: Duration::from_millis(2 * HOP), bytes_per_second: 1e6 })];
    stage.run(500);
    let appends = Rc::new(Cell::new(0));
    let counter = appends.clone();
    stage.intercept(move |_, to, body| match body {
        PeerBody::Member { message: MemberMessage::Raft(append), .. }
            if to == 2 && !append.entries.is_empty() =>
        {
            counter.set(counter.get() + 1);
            Fate::Lose
        }
        _ => Fate::Deliver,
    });
    stage.run(250);
    appends.set(0);
    stage.run(300);
    assert!(appends.get() <= 4, "{} appends", appends.get());
    stage.heal();
    stage.client_idle = true;
    stage.run(1500);
    let ends = [0, 2].map(|host| stage.hosts[host].disk.end());
    assert_eq!(ends[0], ends[1]);
    assert!(!stage.noticed(0, |it| matches!(it, statite_protocol::Notice::PassedOver { .. })));
}
