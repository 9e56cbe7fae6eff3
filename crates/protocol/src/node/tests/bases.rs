use super::Alone;
use crate::fixtures::{member, ms, spec};
use crate::member::Bases;
use crate::wire::{Request, Response};
use crate::{Needs, SessionSpec};

const MIB: u64 = 1 << 20;

/// How many MiB a log grows by before a new base is due, on a host with so many sessions.
fn longest_log_mib(state_mib: u64, sessions: usize, sets_soon: bool) -> u64 {
    let mut node = Alone::empty().node;
    for number in 0..sessions {
        let Response::Reserved(me) = node.operate(ms(0), Request::Reserve(Needs::default())) else {
            panic!("it has no limits")
        };
        let spec = SessionSpec { name: format!("s{number}"), founders: [member(1), member(2), me], ..spec() };
        assert_eq!(node.operate(ms(0), Request::Found(spec)), Response::Done);
    }
    node.poll(ms(0), &mut Vec::new());
    let session = *node.replicas.keys().next().unwrap();
    let replica = node.replicas.get_mut(&session).unwrap();
    let (ctx, member) = (node.host.at(ms(0), session), &mut replica.member);
    let is_outgrown_after = |mib: &u64| {
        member.consensus.log_mut().appended_bytes = mib * MIB + 1;
        Bases::default().is_outgrown(&ctx, &member.consensus, state_mib * MIB, sets_soon)
    };
    (0..).find(is_outgrown_after).unwrap()
}

#[test]
fn logs_are_shorter_on_a_busier_host_down_to_half_the_state() {
    let sessions = [1, 6, 8, 12, 40];
    assert_eq!(sessions.map(|sessions| longest_log_mib(256, sessions, false)), [256, 256, 192, 128, 128]);
    assert_eq!(sessions.map(|sessions| longest_log_mib(1, sessions, false)), [16; 5]);
}

#[test]
fn a_busy_host_that_sets_soon_lets_a_log_grow_by_the_whole_state() {
    assert_eq!(longest_log_mib(256, 40, true), 256);
}
