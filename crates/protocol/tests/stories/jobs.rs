//! Where and when jobs run. The simulator checks their results under faults.

use statite_protocol::wire::{MemberMessage, PeerBody, PeerMessage};
use statite_protocol::{Closure, Event, HostId, Input, JobMessage, JobResult, JobStatus, Seq, Term};

use crate::stage::{Pid, Stage};

fn results(stage: &mut Stage) -> Vec<JobResult> {
    let result = |(event, _)| if let Event::JobDone(result) = event { Some(result) } else { None };
    stage.history().into_iter().filter_map(result).collect()
}

fn with_a_client() -> (Stage, Pid) {
    let mut stage = Stage::without_clients();
    let pid = stage.join(1);
    (stage, pid)
}

#[test]
fn a_job_starts_only_once_its_turn_is_committed_and_only_on_the_source() {
    let (mut stage, pid) = with_a_client();
    stage.stall_followers(true);
    stage.send(pid, "job");
    stage.run(100);
    assert_eq!((stage.ledger().jobs.unanswered(), stage.hosts[0].jobs.len()), (1, 0));
    stage.stall_followers(false);
    stage.run_until("it has its result", |stage| results(stage).len() == 1);
    assert_eq!([0, 1, 2].map(|host| stage.hosts[host].jobs.len()), [1, 0, 0]);
}

#[test]
fn a_job_that_is_running_at_a_fence_is_finished_there() {
    let (mut stage, pid) = with_a_client();
    stage.hosts[0].job_time = (2000, 0);
    stage.send(pid, "job");
    stage.settle(pid);
    stage.move_to(1);
    assert_eq!(results(&mut stage), []);
    stage.run_until("it has its result", |stage| results(stage).len() == 1);
    assert_eq!([0, 1].map(|host| stage.hosts[host].jobs.len()), [1, 0]);
}

#[test]
fn a_result_from_the_other_side_of_a_recovery_is_ignored() {
    for (reformed, body) in [(Term(0), "passed on"), (Term(7), "job")] {
        let (mut stage, pid) = with_a_client();
        stage.hosts[0].job_time = (100, 0);
        stage.send(pid, "job");
        stage.settle(pid);
        let result = JobResult::new(Seq(1), JobStatus::Done, "passed on");
        let message = MemberMessage::Job { reformed, worker: 0, message: JobMessage::Finished(result) };
        let [to, from, _] = stage.spec.founders;
        let message = PeerMessage { session: stage.spec.id(), body: PeerBody::Member { from, to, message } };
        stage.hosts[0].inbox.push_back(Input::Peer { from: HostId(1), message });
        stage.run(200);
        assert_eq!(Vec::from_iter(results(&mut stage).into_iter().map(|it| it.body)), [body]);
    }
}

#[test]
fn no_job_starts_once_a_close_has_stopped_the_turns() {
    let (mut stage, pid) = with_a_client();
    (stage.hosts[0].job_time, stage.sink_away) = ((4000, 0), true);
    ["effect", "job 1", "job 2", "job 3"].into_iter().for_each(|it| stage.send(pid, it));
    stage.run_until("the first has begun", |stage| !stage.hosts[0].jobs.is_empty());
    stage.close(false);
    stage.run(10_000);
    assert_eq!((stage.ledger().closure, stage.ledger().jobs.unanswered()), (Closure::Closing, 2));
    assert_eq!(stage.hosts[0].jobs, [Seq(1), Seq(2)]);
}

/// Keeps worker 0 busy for so many seconds, with jobs of 20 ms that wait for 30 on host 0.
fn starve(stage: &mut Stage, pid: Pid, seconds: u64) {
    stage.hosts.iter_mut().for_each(|host| host.job_time = (20, 0));
    stage.hosts[0].job_time = (20, 30);
    for _ in 0..20 * seconds {
        stage.send_many(pid, "job", 1);
        stage.run(50);
    }
}

#[test]
fn a_session_whose_jobs_are_starved_says_so_and_moves_only_to_a_host_with_idle_cores() {
    let (mut stage, pid) = with_a_client();
    stage.hosts.iter_mut().for_each(|host| host.has_no_idle_core = true);
    starve(&mut stage, pid, 20);
    let status = stage.status(0).unwrap();
    assert!(status.are_jobs_starved && status.needs.jobs.cores > 0.9, "{status:?}");
    assert_eq!(stage.source(), Some(0));

    stage.hosts[1].has_no_idle_core = false;
    starve(&mut stage, pid, 20);
    assert_eq!(stage.source(), Some(1));
    let status = stage.status(1).unwrap();
    assert!(!status.are_jobs_starved && (0.35..0.5).contains(&status.needs.jobs.cores), "{status:?}");
}
