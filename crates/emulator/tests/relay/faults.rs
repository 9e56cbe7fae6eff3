use std::time::Instant;

use statite_emulator::{Harm, Parties, Party, Rule, TerminalId};
use statite_sky::HostId;

use crate::world::*;

pub fn from_host(host: u32, harm: Harm) -> Rule {
    Rule { from: Parties::one(Party::Host(HostId(host).into())), to: Parties::All, both_ways: false, harm }
}

#[test]
fn a_one_way_partition_cuts_one_way_until_it_is_lifted() {
    let emulator = start(&sky(), settings());
    let (a, b) = (Socket::live(&emulator, 0), Socket::live(&emulator, 1));
    let rule = emulator.impose(from_host(0, Harm::Cut));
    a.send(1, [1, 2]);
    b.send(0, [3]);
    assert_eq!((a.take(1), b.rest()), (vec![3], vec![]));
    assert_eq!(emulator.lift(rule), 2);
    a.send(1, [4]);
    assert_eq!(b.take(1), [4]);
}

#[test]
fn isolated_parties_hear_only_each_other() {
    let emulator = start(&sky(), settings());
    let [a, b, c] = [0, 1, 2].map(|host| Socket::live(&emulator, host));
    emulator.impose(Rule::isolate([0, 1].map(|host| Party::Host(HostId(host).into()))));
    Socket::terminal(&emulator, 0).send(1, [1]);
    c.send(1, [2]);
    b.send(2, [3]);
    a.send(1, [4]);
    assert_eq!((b.take(1), b.rest(), c.rest()), (vec![4], vec![], vec![]));
}

#[test]
fn packets_are_duplicated_and_reordered() {
    let emulator = start(&sky(), settings());
    let (a, b) = (Socket::live(&emulator, 0), Socket::live(&emulator, 1));
    emulator.impose(from_host(0, Harm::Duplicate { chance: 1.0, within: ms(0) }));
    emulator.impose(from_host(0, Harm::Reorder { chance: 0.5, within: ms(200) }));
    send_train(&a, 1, 0..30);
    let mut arrived = b.take(60);
    assert!(!arrived.is_sorted());
    arrived.sort_unstable();
    assert_eq!(arrived, Vec::from_iter((0..60).map(|n| n / 2)));
}

#[test]
fn a_held_packet_outlives_its_rule_and_holds_up_no_other() {
    let emulator = start(&sky(), settings());
    let (a, b) = (Socket::live(&emulator, 0), Socket::live(&emulator, 1));
    let rule = emulator.impose(from_host(0, Harm::Hold { chance: 1.0, delay: ms(2_000) }));
    let began = Instant::now();
    a.send(1, [1]);
    assert_eq!(b.rest(), [0u8; 0]);
    emulator.lift(rule);
    a.send(1, [2]);
    assert_eq!(b.take(2), [2, 1]);
    assert!(began.elapsed() >= ms(2_000));
}

#[test]
fn a_terminal_that_changes_address_is_lost_at_the_old_one() {
    let emulator = start(&sky(), settings());
    let (terminal, host) = (Socket::terminal(&emulator, 0), Socket::live(&emulator, 0));
    terminal.send(0, [1]);
    let old = host.next().1;
    emulator.readdress(TerminalId(0));
    terminal.send(0, [2]);
    let new = host.next().1;
    host.udp.send_to(&[3], old).unwrap();
    host.udp.send_to(&[4], new).unwrap();
    assert_eq!([terminal.take(1), terminal.rest()].concat(), [4]);
}
