//! Which hosts and stations must take a change for it to be confirmed.
//!
//! That is a majority of the hosts in the book. Any two majorities have a host in common, which is how one operator finds
//! out about another's change. A change of the hosts themselves would break that, so the former hosts count too until
//! that change is known to be confirmed, as in Raft's joint consensus. A version names them in signed comments.
//!
//! The one host that two bare majorities share may be on an old disk, so a station must have the change too. An operator
//! asks only the stations that it has heard of. So a version also names the stations whose addition may not be confirmed,
//! and those do not count.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::net::SocketAddr;

use statite_net::{AddressBook, HostId, Plane, ProcessId, StationId};

const PREFIX: &str = "# The hosts of an earlier version differed so:";
const NEW_STATION_PREFIX: &str = "# This station counts once its addition is confirmed: ";

type Hosts = BTreeMap<HostId, SocketAddr>;

/// Each host counts by its first cell. Revoked hosts count too, or both sides of a partition could revoke the other.
#[derive(Clone, Debug, PartialEq)]
pub struct Quorum {
    current: Hosts,
    former: Vec<Hosts>,
    /// Those whose addition is confirmed.
    stations: BTreeSet<StationId>,
    has_new_stations: bool,
}

/// Hosts whose configuration has been seen. One that is *in doubt* may lack a change that it has confirmed: it has
/// restarted, perhaps on an old disk, or has lost its disk and may have caught up from an old one.
#[derive(Clone, Debug, Default)]
pub struct Heard {
    is_sure: BTreeMap<HostId, bool>,
}

impl Heard {
    pub fn of(processes: &[ProcessId], in_doubt: &BTreeSet<HostId>) -> Self {
        let hosts = processes.iter().filter(|it| it.cell.is_first()).map(|it| it.host);
        Self { is_sure: hosts.map(|it| (it, !in_doubt.contains(&it))).collect() }
    }

    /// Returns whether that is news.
    pub fn add(&mut self, host: HostId, is_in_doubt: bool) -> bool {
        !self.is_sure_of(host) && self.is_sure.insert(host, !is_in_doubt) != Some(!is_in_doubt)
    }

    pub fn is_sure_of(&self, host: HostId) -> bool {
        self.is_sure.get(&host) == Some(&true)
    }

    fn has(&self, host: HostId) -> bool {
        self.is_sure.contains_key(&host)
    }

    /// How many that are not in doubt belong to every majority of `hosts`.
    fn overlap(&self, hosts: &Hosts) -> usize {
        (hosts.keys().filter(|it| self.is_sure_of(**it)).count() + 1).saturating_sub(hosts.len().div_ceil(2))
    }
}

#[derive(Debug)]
pub struct TooFew {
    count: usize,
    of: usize,
    are_former: bool,
    catching_up: Vec<HostId>,
}

impl fmt::Display for TooFew {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "only {} of {} {}",
            self.count,
            self.of,
            if self.are_former { "former hosts" } else { "hosts" }
        )?;
        if self.catching_up.is_empty() {
            return Ok(());
        }
        let hosts = Vec::from_iter(self.catching_up.iter().map(ToString::to_string)).join(", ");
        write!(
            f,
            " (not counting {hosts}, which started with an empty disk and must first hear from more hosts)"
        )
    }
}

impl Quorum {
    pub fn of(book: &AddressBook) -> Self {
        let with_address = |host| Some((host, book.address(host, Plane::Live)?));
        Self {
            current: book.host_ids().into_iter().filter_map(with_address).collect(),
            former: Vec::new(),
            stations: book.stations.clone(),
            has_new_stations: false,
        }
    }

    /// Succeeds if `processes` are a majority of the current hosts, and of each set of former ones, without those that are
    /// `catching_up`.
    pub fn check(&self, processes: &[ProcessId], catching_up: &BTreeSet<HostId>) -> Result<(), TooFew> {
        let present = BTreeSet::from_iter(processes.iter().filter(|it| it.cell.is_first()).map(|it| it.host));
        for (at, hosts) in [&self.current].into_iter().chain(&self.former).enumerate() {
            let (catching_up, counted): (Vec<_>, Vec<_>) =
                hosts.keys().filter(|it| present.contains(it)).partition(|it| catching_up.contains(it));
            if counted.len() <= hosts.len() / 2 {
                return Err(TooFew {
                    count: counted.len(),
                    of: hosts.len(),
                    are_former: at > 0,
                    catching_up,
                });
            }
        }
        Ok(())
    }

    /// Whether `processes` have two hosts in common with every majority, so that one disk cannot hide a change.
    pub fn overlaps_twice(&self, processes: &[ProcessId], catching_up: &BTreeSet<HostId>) -> bool {
        self.needs_nobody_else(&Heard::of(processes, catching_up))
    }

    /// Whether no host that has yet to be heard can have a confirmed change which `heard` lack, even if one is on an old
    /// disk. They overlap every majority twice, or lack only `revoked` hosts, which can pass nothing on.
    pub fn needs_no_other_host(&self, heard: &Heard, revoked: &BTreeSet<HostId>) -> bool {
        [&self.current].into_iter().chain(&self.former).all(|hosts| {
            heard.overlap(hosts) >= 2 || hosts.keys().all(|it| heard.has(*it) || revoked.contains(it))
        })
    }

    /// Whether `heard` have every confirmed change, even if one is on an old disk.
    pub fn needs_nobody_else(&self, heard: &Heard) -> bool {
        [&self.current].into_iter().chain(&self.former).all(|hosts| heard.overlap(hosts) >= 2)
    }

    /// The hosts that `heard` lack, and that may be the only ones with a confirmed change if all who are in doubt are on
    /// old disks. There are none if every majority includes one of `heard` that is not in doubt.
    pub fn awaited_beside(&self, heard: &Heard) -> BTreeSet<HostId> {
        let unmet = [&self.current].into_iter().chain(&self.former).filter(|it| heard.overlap(it) == 0);
        unmet.flat_map(Hosts::keys).copied().filter(|it| !heard.has(*it)).collect()
    }

    /// Whether every majority includes one of `heard` that is not in doubt.
    pub fn is_vouched_for_by(&self, heard: &Heard) -> bool {
        [&self.current].into_iter().chain(&self.former).all(|hosts| heard.overlap(hosts) >= 1)
    }

    /// Whether `host` has every confirmed change that any other still has, given all that `peers` have. Each comes with
    /// whether it counts itself. Every majority includes one of any half of the hosts.
    pub fn has_caught_up(&self, host: HostId, peers: &BTreeMap<HostId, bool>) -> bool {
        [&self.current].into_iter().chain(&self.former).filter(|it| it.contains_key(&host)).all(|hosts| {
            2 * hosts.keys().filter(|it| peers.get(it) == Some(&true)).count() >= hosts.len()
                || hosts.keys().all(|it| *it == host || peers.contains_key(it))
        })
    }

    /// Whether every operator asks this station, or one that leads to it, before a bare majority changes the layout.
    pub fn counts_station(&self, station: StationId) -> bool {
        self.stations.contains(&station)
    }

    /// Whether it is another once the layout is known to be confirmed.
    pub fn is_provisional(&self) -> bool {
        !self.former.is_empty() || self.has_new_stations
    }

    /// The hosts that still count and are no longer in the book, with their live addresses.
    pub fn removed(&self) -> BTreeMap<HostId, SocketAddr> {
        let all = self.former.iter().flatten().map(|(&host, &address)| (host, address));
        all.filter(|(host, _)| !self.current.contains_key(host)).collect()
    }

    /// For a version with `book`: one line for each set of these hosts that differs from that, and for each of its stations
    /// that does not count.
    pub(crate) fn lines(&self, book: &AddressBook) -> String {
        let new = Self::of(book).current;
        let line = |old: &Hosts| {
            let lacked = new.keys().filter(|it| !old.contains_key(it)).map(|it| format!(" -{}", it.0));
            let had = old.iter().filter(|(it, _)| !new.contains_key(it));
            let words: String =
                lacked.chain(had.map(|(it, address)| format!(" +{}={address}", it.0))).collect();
            (!words.is_empty()).then(|| format!("{PREFIX}{words}\n"))
        };
        let new_stations = book.stations.difference(&self.stations);
        BTreeSet::from_iter([&self.current].into_iter().chain(&self.former).filter_map(line))
            .into_iter()
            .chain(new_stations.map(|it| format!("{NEW_STATION_PREFIX}{it}\n")))
            .collect()
    }

    pub(crate) fn named_in(text: &str, book: &AddressBook) -> Self {
        let current = Self::of(book).current;
        let parse = |line: &str| {
            let mut hosts = current.clone();
            for word in line.strip_prefix(PREFIX)?.split_whitespace() {
                match word.split_once('=') {
                    Some((host, address)) => hosts.insert(HostId(host.parse().ok()?), address.parse().ok()?),
                    None => hosts.remove(&HostId(word.strip_prefix('-')?.parse().ok()?)),
                };
            }
            Some(hosts)
        };
        let comments = || text.lines().take_while(|it| it.starts_with('#'));
        let new_stations: BTreeSet<StationId> =
            comments().filter_map(|it| it.strip_prefix(NEW_STATION_PREFIX)?.parse().ok()).collect();
        Self {
            former: comments().filter_map(parse).collect(),
            current,
            stations: &book.stations - &new_stations,
            has_new_stations: !new_stations.is_empty(),
        }
    }
}

#[cfg(test)]
mod tests {
    use statite_net::{CellId, HostAddress};

    use super::*;

    fn book(hosts: &[u32]) -> AddressBook {
        AddressBook::listing(hosts.iter().map(|&host| {
            let live = ([10, 0, 0, host as u8], 7400).into();
            HostAddress { host: HostId(host), cell: CellId::FIRST, live, bulk: live }
        }))
    }

    #[test]
    fn a_host_catches_up_from_half_of_the_hosts_that_count_or_from_all() {
        let suffice = |hosts: &[u32], counting: &[u32], others: &[u32]| {
            let peers = counting.iter().chain(others).map(|it| (HostId(*it), counting.contains(it)));
            Quorum::of(&book(hosts)).has_caught_up(HostId(0), &peers.collect())
        };
        assert!(suffice(&[0, 1, 2, 3], &[1, 2], &[]) && suffice(&[0, 1, 2], &[], &[1, 2]));
        assert!(!suffice(&[0, 1, 2], &[1], &[]) && !suffice(&[0, 1, 2, 3, 4], &[1, 2], &[3]));
    }

    #[test]
    fn a_bare_majority_overlaps_every_other_twice_only_if_the_hosts_are_even() {
        let suffice = |hosts: u32, present: u32| {
            let [all, some] = [hosts, present].map(|count| book(&Vec::from_iter(0..count)));
            Quorum::of(&all).overlaps_twice(&some.processes(), &BTreeSet::new())
        };
        assert!(suffice(3, 3) && suffice(4, 3) && suffice(5, 4));
        assert!(!suffice(3, 2) && !suffice(4, 2) && !suffice(5, 3));
    }

    #[test]
    fn a_lost_station_is_made_up_for_by_more_than_a_bare_majority_or_by_all_who_can_answer() {
        let suffice = |hosts: u32, present: u32, revoked: &[u32]| {
            let revoked = revoked.iter().copied().map(HostId).collect();
            let quorum = Quorum::of(&book(&Vec::from_iter(0..hosts)));
            let present = book(&Vec::from_iter(0..present)).processes();
            quorum.needs_no_other_host(&Heard::of(&present, &BTreeSet::new()), &revoked)
        };
        assert!(suffice(5, 4, &[]) && suffice(1, 1, &[]) && suffice(3, 2, &[2]));
        assert!(!suffice(3, 2, &[]) && !suffice(5, 3, &[4]));
    }

    #[test]
    fn a_host_in_doubt_is_no_second_witness_but_leaves_nobody_to_wait_for() {
        let verdicts = |hosts: u32, present: u32| {
            let [all, some] = [hosts, present].map(|count| book(&Vec::from_iter(0..count)));
            let (quorum, heard) = (Quorum::of(&all), Heard::of(&some.processes(), &[HostId(0)].into()));
            (quorum.needs_nobody_else(&heard), quorum.needs_no_other_host(&heard, &BTreeSet::new()))
        };
        assert_eq!(
            [verdicts(3, 3), verdicts(5, 4), verdicts(5, 5)],
            [(false, true), (false, false), (true, true)]
        );
    }

    #[test]
    fn silent_hosts_are_awaited_unless_half_of_the_hosts_are_not_in_doubt() {
        let awaited = |hosts: u32, present: u32, in_doubt: u32| {
            let [all, some] = [hosts, present].map(|count| book(&Vec::from_iter(0..count)));
            let heard = Heard::of(&some.processes(), &(0..in_doubt).map(HostId).collect());
            Vec::from_iter(Quorum::of(&all).awaited_beside(&heard).into_iter().map(|it| it.0))
        };
        assert_eq!([awaited(3, 2, 0), awaited(3, 3, 3), awaited(4, 3, 1), awaited(5, 4, 1)], [[0; 0]; 4]);
        assert_eq!([awaited(3, 2, 1), awaited(4, 3, 2), awaited(5, 4, 2)], [[2], [3], [4]]);
    }

    #[test]
    fn the_hosts_of_every_unconfirmed_version_count() {
        let [first, second, third] = [&[0, 1, 2, 3, 4][..], &[0, 1, 2], &[0, 1, 5]].map(book);
        let next = |quorum: Quorum, book| Quorum::named_in(&quorum.lines(book), book);
        let quorum = next(next(Quorum::of(&first), &second), &third);
        let suffice = |hosts: &[u32]| quorum.check(&book(hosts).processes(), &BTreeSet::new()).is_ok();
        assert!(suffice(&[0, 1, 4]) && suffice(&[0, 2, 3, 5]));
        assert!(!suffice(&[0, 1, 5]) && !suffice(&[0, 3, 4, 5]) && !suffice(&[0, 2, 3, 4]));
        assert_eq!(quorum.removed(), Quorum::of(&book(&[2, 3, 4])).current);
        assert_eq!(next(quorum.clone(), &third), quorum);
    }

    #[test]
    fn an_added_station_counts_in_no_version_until_one_is_confirmed() {
        let stations = ["farm/1", "Île d'Yeu/1", " farm/2"].map(|it| it.parse::<StationId>().unwrap());
        let listing = |count| {
            let mut book = book(&[0, 1, 2]);
            book.stations.extend(&stations[..count]);
            book
        };
        let next = |quorum: Quorum, count| Quorum::named_in(&quorum.lines(&listing(count)), &listing(count));
        let counted = |quorum: &Quorum| stations.map(|it| quorum.counts_station(it));

        let first = next(Quorum::of(&listing(0)), 1);
        assert!(first.is_provisional() && counted(&first) == [false; 3]);
        let carried = next(next(next(Quorum::of(&listing(1)), 2), 3), 3);
        assert!(carried.is_provisional() && counted(&carried) == [true, false, false]);
        let confirmed = next(Quorum::of(&listing(3)), 3);
        assert!(!confirmed.is_provisional() && counted(&confirmed) == [true; 3]);
    }
}
