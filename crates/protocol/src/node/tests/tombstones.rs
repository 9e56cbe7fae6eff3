use super::Alone;
use crate::Ending;
use crate::fixtures::{at, crew, ms, spec};
use crate::wire::{PeerBody, Request, Response, Tombstone, Trace};

/// A closed session's last voters decide who restores it. Two sets of them could each choose a copy.
#[test]
fn a_closed_sessions_tombstone_keeps_the_newest_crew_that_its_host_has_seen() {
    let (mut alone, member) = Alone::joined();
    let older = crew(at(1, 2), &[1, 2, 4]);
    let tombstone = Tombstone {
        crew: older,
        ending: Some(Ending::Closed),
        progress: None,
        owner: None,
        undelivered: Default::default(),
        origin: None,
    };
    alone.hear(1, PeerBody::Release { member, tombstone: Box::new(tombstone), is_in_doubt: false });
    alone.sync();

    match alone.node.operate(ms(0), Request::Inspect(spec().id())) {
        Response::Trace(Trace::Retired(kept)) => assert_eq!(kept.crew.since, at(2, 20)),
        other => panic!("{other:?}"),
    }
}
