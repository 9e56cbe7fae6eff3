//! A closed session's backups serve again, since every station's disk has gone back too and no tombstone is in reach.
//! That is beyond the fault model, but what they then acknowledge must outlast the tombstones' return.

use statite_protocol::wire::Request;

use crate::former_crews::{REAL, Story, moved_on};
use crate::stage::Stage;

fn serving_after_a_close(is_logged: bool) -> Story {
    let mut story = moved_on();
    let stage = &mut story.stage;
    if is_logged {
        stage.close(false);
    } else {
        REAL.into_iter().for_each(|host| drop(stage.operate(host, Request::Discard(stage.spec.id()))));
    }
    stage.run_until("the deletion", |stage| REAL.iter().all(|&host| stage.hosts[host].disk.is_retired()));
    stage.quit(story.present);
    REAL.into_iter().for_each(|host| stage.kill(host));
    stage.wanted = vec![0, 1, 2];
    stage.applied.clear();
    story.bring_back_the_founders(story.old[2].clone());
    story.stage.put_stations_back();
    story.return_and_send();
    story.stage.settle(story.away);
    assert!(story.stage.processes[story.away].is_saved());
    story
}

/// R82.
#[test]
fn a_tombstone_that_returns_does_not_delete_the_crew_that_carried_on() {
    let returns: [fn(&mut Stage); 3] = [
        |stage| REAL.into_iter().for_each(|host| stage.start(host)),
        |stage| {
            (0..3).for_each(|host| stage.kill(host));
            REAL.into_iter().for_each(|host| stage.start(host));
            stage.run(5000);
            (0..3).for_each(|host| stage.start(host));
        },
        |stage| {
            let [first, _, third] = stage.disks();
            stage.restart_with_disks([first, stage.hosts[3].disk.clone(), third]);
        },
    ];
    for (way, bring_back) in returns.into_iter().enumerate() {
        for is_logged in [true, false] {
            let Story { mut stage, .. } = serving_after_a_close(is_logged);
            let source = stage.source().unwrap();
            let acknowledged = stage.status(source).unwrap().log_end;
            stage.run(600);
            bring_back(&mut stage);
            stage.run(20_000);
            let holders =
                (0..6).filter(|&host| stage.status(host).is_some_and(|it| it.log_end >= acknowledged));
            assert!(holders.count() >= 2, "inputs are deleted: way {way}, logged: {is_logged}");
        }
    }
}
