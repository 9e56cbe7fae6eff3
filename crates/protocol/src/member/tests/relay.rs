use crate::context::Host;
use crate::fixtures::{at, crew, entry, member, ms};
use crate::member::log::Log;
use crate::member::relay::Relays;
use crate::wire::{RaftMessage, Relay};
use crate::{Action, HostId, Position, SessionId, Settings, StoredLog};

/// Whether a member with entries 1 to 3 of term 1, and 4 to 6 of term 2, passes on those after 3 and up to `last`.
fn is_forwarded(last: Position) -> bool {
    let mut log = Log::new(StoredLog::default(), crew(Position::GENESIS, &[0, 1, 2]));
    log.append(&Vec::from_iter((1..=6).map(|index| entry(at(1 + index / 4, index), 10))));
    let (mut relays, append) = (Relays::default(), RaftMessage { log: at(1, 3), ..RaftMessage::default() });
    relays.add(member(0), Relay { to: member(2), append, last });

    let (mut host, mut actions) = (Host::new(HostId(1), Settings::default(), 0), Vec::new());
    relays.flush(&mut host.at(ms(0), SessionId::default()), &log);
    host.drain(&mut actions);
    actions.iter().any(|action| matches!(action, Action::Send { .. }))
}

#[test]
fn a_relay_is_never_filled_in_with_entries_of_another_term() {
    assert!(is_forwarded(at(2, 5)));
    assert!(!is_forwarded(at(1, 5)));
}
