//! A host that is alive and much slower than the others should be replaced. Hosts that are all slow should stay.

use std::time::Duration;

use raft::eraftpb::MessageType::MsgRequestPreVote;
use statite_protocol::{MoveCause, Notice};

use crate::stage::{Fate, Stage, is_raft};

#[derive(Clone, Copy, Debug)]
enum Limp {
    /// The process runs for 10 ms in every 50.
    Stutter,
    /// Its links to other hosts become 30 ms longer, too gradually for an election.
    Lag,
    /// It needs one and a half cores.
    Processor,
    Disk,
}

fn limp(stage: &mut Stage, hosts: &[usize], how: Limp, milliseconds: u64) {
    for elapsed in 0..milliseconds {
        for &host in hosts {
            match how {
                Limp::Stutter => stage.hosts[host].frozen = (elapsed + 17 * host as u64) % 50 >= 10,
                Limp::Lag => stage.mesh.lag_at[host] = stage.mesh.lag_at[host].max(30.min(elapsed / 4)),
                Limp::Processor => stage.hosts[host].turn_cost = Duration::from_millis(3),
                Limp::Disk => stage.hosts[host].sync_interval = 60,
            }
        }
        stage.run(1);
    }
    hosts.iter().for_each(|&host| stage.hosts[host].frozen = false);
}

fn fences(stage: &Stage) -> Vec<MoveCause> {
    let cause =
        |(_, it): &(usize, Notice)| if let Notice::Fencing { why, .. } = it { Some(*why) } else { None };
    stage.notices.iter().filter_map(cause).collect()
}

#[test]
fn a_source_that_limps_hands_over_within_a_second() {
    for how in [Limp::Stutter, Limp::Lag, Limp::Processor] {
        let mut stage = Stage::serving();
        limp(&mut stage, &[0], how, 1000);
        assert_eq!(fences(&stage), [MoveCause::TooSlow], "{how:?}");
        assert!(stage.source() != Some(0) && stage.worst_wait < 250, "{how:?}: {} ms", stage.worst_wait);
        limp(&mut stage, &[0], how, 300);
        stage.worst_wait = 0;
        limp(&mut stage, &[0], how, 3000);
        assert!(stage.worst_wait < 30, "{how:?}: inputs still wait for {} ms", stage.worst_wait);
    }
}

/// With many sessions such a host falls ever further behind, so what it loses before it leaves is the longest wait.
#[test]
fn a_source_that_hardly_runs_hands_over_within_six_stalls() {
    let mut stage = Stage::serving();
    for elapsed in 0..370 {
        stage.hosts[0].frozen = elapsed % 60 >= 10;
        stage.run(1);
    }
    assert_eq!(fences(&stage), [MoveCause::TooSlow]);
}

/// T22: a live thread whose own rounds are long. The move would come as the spell ends, and all of the host's sessions
/// would make it together.
#[test]
fn a_source_that_is_swamped_for_a_moment_stays() {
    for (round, lasts) in [(36, 1500), (37, 800), (40, 400), (45, 280)] {
        let mut stage = Stage::serving_with_long_timeouts();
        stage.run(2500);
        for elapsed in 0..3 * (lasts + 1000) {
            stage.hosts[0].frozen = elapsed % (lasts + 1000) < lasts && elapsed % (lasts + 1000) % round > 0;
            stage.run(1);
        }
        assert_eq!((fences(&stage), stage.source()), (vec![], Some(0)), "with rounds of {round} ms");
    }
}

#[test]
fn a_source_whose_slow_disk_delays_nobody_stays() {
    let mut stage = Stage::serving();
    limp(&mut stage, &[0], Limp::Disk, 3000);
    assert!(fences(&stage).is_empty() && stage.worst_wait < 30);
}

#[test]
fn nothing_moves_when_every_host_limps_alike() {
    for how in [Limp::Stutter, Limp::Lag, Limp::Disk] {
        let mut stage = Stage::serving();
        stage.wanted = vec![0, 1, 2, 3];
        limp(&mut stage, &[0, 1, 2, 3], how, 9000);
        assert_eq!((fences(&stage), stage.voters(0)), (vec![], Some(vec![0, 1, 2])), "{how:?}");
    }
}

/// Each host by itself runs for up to 60 ms, and then waits for a core. Most waits are short and a few are long.
/// What its turns take by the clock changes tenfold.
#[test]
fn nothing_moves_among_hosts_that_are_only_busy() {
    for longest_stall in [30, 80, 200] {
        let (mut stage, mut changes_at) = (Stage::serving(), [0; 3]);
        for now in 0..30_000 {
            for (host, at) in changes_at.iter_mut().enumerate().filter(|(_, at)| **at <= now) {
                let random = xxhash_rust::xxh3::xxh3_64_with_seed(&[host as u8], now + longest_stall);
                let (share, host) = ((random % 1000) as f64 / 1000.0, &mut stage.hosts[host]);
                host.frozen = !host.frozen;
                host.turn_cost = Duration::from_micros(100 + (random >> 32) % 900);
                *at = now
                    + if host.frozen { share.powi(3) * longest_stall as f64 } else { share * 60.0 } as u64;
            }
            stage.run(1);
        }
        assert_eq!(fences(&stage), [], "with stalls of up to {longest_stall} ms");
    }
}

#[test]
fn a_session_whose_trouble_moves_with_it_moves_once() {
    let mut stage = Stage::serving();
    for elapsed in 0..20_000 {
        let source = stage.source();
        for (host, lag) in stage.mesh.lag_at.iter_mut().enumerate().filter(|_| elapsed % 4 == 0) {
            *lag = if Some(host) == source { 30.min(*lag + 1) } else { lag.saturating_sub(1) };
        }
        stage.run(1);
    }
    assert_eq!(fences(&stage), [MoveCause::TooSlow]);
}

#[test]
fn a_successor_that_limps_is_given_the_session_only_once_it_has_recovered() {
    let mut stage = Stage::serving();
    for elapsed in 0..4000 {
        stage.hosts[1].frozen = elapsed % 300 < 200;
        stage.wanted_source = (elapsed > 1000).then_some(1);
        stage.run(1);
    }
    assert_eq!(fences(&stage), []);
    stage.hosts[1].frozen = false;
    stage.run(2500);
    assert_eq!(fences(&stage), [MoveCause::Planned]);
}

#[test]
fn a_host_that_was_too_slow_is_not_given_the_session_straight_back() {
    let mut stage = Stage::serving();
    stage.wanted_source = Some(0);
    limp(&mut stage, &[0], Limp::Processor, 3000);
    assert_eq!(fences(&stage), [MoveCause::TooSlow]);
}

#[test]
fn the_only_standby_is_kept_through_a_slow_spell_and_not_for_ever() {
    let mut stage = Stage::serving();
    (stage.wanted, stage.out_of_range) = (vec![0, 1, 2, 3], vec![2, 3, 4, 5]);
    let is_replacing = |stage: &Stage| stage.noticed(0, |notice| matches!(notice, Notice::CrewProposed(_)));
    limp(&mut stage, &[1], Limp::Processor, 8000);
    assert!(!is_replacing(&stage));
    limp(&mut stage, &[1], Limp::Processor, 10_000);
    assert!(is_replacing(&stage));
}

#[test]
fn turns_that_become_longer_everywhere_move_nothing() {
    for micros in [700, 3000, 7000, 40_000, 200_000] {
        let mut stage = Stage::serving();
        stage.hosts.iter_mut().for_each(|host| host.turn_cost = Duration::from_micros(10));
        stage.run(1000);
        stage.hosts.iter_mut().for_each(|host| host.turn_cost = Duration::from_micros(micros));
        (0..500).for_each(|_| stage.offer());
        // Any source would be found saturated after that.
        stage.run(650);
        assert_eq!(fences(&stage), [], "with turns of {micros} us");
    }
}

#[test]
fn a_backlog_does_not_hide_that_the_source_stutters() {
    let mut stage = Stage::serving();
    stage.hosts.iter_mut().for_each(|host| host.turn_cost = Duration::from_micros(500));
    stage.run(500);
    (0..4000).for_each(|_| stage.offer());
    limp(&mut stage, &[0], Limp::Stutter, 1000);
    assert_eq!(fences(&stage), [MoveCause::TooSlow]);
}

/// On real hosts the turns of a follower take up to three times as long by the clock as on the processor.
#[test]
fn the_followers_waits_for_a_core_do_not_hide_that_the_source_limps() {
    for is_throttled in [true, false] {
        let mut stage = Stage::serving();
        for host in &mut stage.hosts {
            (host.turn_cost, host.core_wait) = (Duration::from_micros(300), Duration::from_micros(200));
        }
        stage.run(500);
        if is_throttled {
            (stage.hosts[0].turn_cost, stage.hosts[0].core_wait) =
                (Duration::from_micros(500), Duration::ZERO);
        }
        for elapsed in 0..800 {
            stage.hosts[0].frozen = !is_throttled && elapsed % 60 >= 10;
            (0..2).for_each(|_| stage.offer());
            stage.run(1);
        }
        assert_eq!(fences(&stage), [MoveCause::TooSlow], "throttled: {is_throttled}");
    }
}

#[test]
fn one_stall_now_and_then_moves_nothing() {
    let mut stage = Stage::serving();
    stage.intercept(|_, _, body| if is_raft(body, MsgRequestPreVote) { Fate::Lose } else { Fate::Deliver });
    for milliseconds in [100, 300, 200] {
        stage.hosts[0].frozen = true;
        stage.run(milliseconds);
        stage.hosts[0].frozen = false;
        stage.run(300);
    }
    assert_eq!((fences(&stage), stage.source()), (vec![], Some(0)));
}

/// The source runs for 20 ms in every 300, which is enough to keep its lease.
#[test]
fn a_source_that_limps_is_replaced_within_2_s() {
    let mut stage = Stage::serving();
    for elapsed in 0..2000 {
        stage.hosts[0].frozen = elapsed % 300 >= 20;
        stage.run(1);
    }
    assert!(
        stage.source() != Some(0),
        "the limping source kept the session: waits of {} ms",
        stage.worst_wait
    );
}

#[test]
fn a_source_stays_if_every_host_limps() {
    let mut stage = Stage::serving();
    for elapsed in 0..4000 {
        stage.hosts.iter_mut().for_each(|host| host.frozen = elapsed % 300 >= 20);
        stage.run(1);
    }
    assert!(!stage.noticed(0, |notice| matches!(notice, Notice::Fencing { .. })));
}

/// T22: on a saturated machine every host is late, and each replacement costs a base that makes them later.
#[test]
fn a_silent_voter_is_waited_for_longer_while_every_host_is_late() {
    let mut stage = Stage::serving();
    stage.wanted = vec![0, 1, 2, 3];
    let is_replacing = |stage: &Stage| stage.noticed(0, |notice| matches!(notice, Notice::CrewProposed(_)));
    for lag in 0..60 {
        stage.mesh.lag = 2 * lag;
        stage.run(150);
    }
    assert!(stage.source() == Some(0) && !is_replacing(&stage));
    stage.isolate(2);
    stage.run(2000);
    stage.heal();
    stage.run(3000);
    assert!(!is_replacing(&stage), "a voter was replaced while every host was late");
    stage.isolate(2);
    stage.run_until("it is replaced", |stage| stage.voters(0) == Some(vec![0, 1, 3]));
}

/// T2743. It would leave again at once.
#[test]
fn a_successor_that_limps_mildly_is_passed_over_for_a_sound_voter() {
    let mut stage = Stage::serving();
    stage.sets_at = Some((0, stage.now + 6000));
    for elapsed in 0..8000 {
        stage.hosts[1].frozen = elapsed % 100 >= 20;
        stage.wanted_source = (elapsed > 1000).then_some(1);
        stage.run(1);
    }
    assert_eq!((fences(&stage), stage.source()), (vec![MoveCause::Planned], Some(2)));
}

/// T3120: as just after a plane has passed its sessions on.
#[test]
fn a_source_that_limps_does_not_go_to_a_host_that_sets_within_10_s_and_before_it() {
    for (left, moves) in [(9_000, false), (13_000, true)] {
        let mut stage = Stage::serving();
        (stage.sets_at, stage.set_together) = (Some((1, stage.now + left)), vec![2]);
        stage.run(300);
        limp(&mut stage, &[0], Limp::Stutter, 1500);
        assert_eq!(
            fences(&stage),
            Vec::from_iter(moves.then_some(MoveCause::TooSlow)),
            "with {left} ms left"
        );
    }
}
