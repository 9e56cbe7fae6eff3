//! The open connections, and which to close when there are too many.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::net::{IpAddr, Shutdown, TcpStream};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};

pub struct Slots {
    limit: usize,
    table: Mutex<Table>,
    freed: Condvar,
}

#[derive(Default)]
struct Table {
    /// In order of arrival.
    open: BTreeMap<u64, Entry>,
    arrivals: u64,
    /// How many have been closed to make room, and still hold a descriptor and a thread.
    lingering: usize,
}

struct Entry {
    stream: Arc<TcpStream>,
    peer: IpAddr,
    protected: bool,
}

/// A connection's place on the server. The connection stays open until this is dropped too.
pub struct Slot {
    slots: Arc<Slots>,
    number: u64,
}

/// While this lives, its connection is not closed to make room, and does not count towards the limit.
pub struct Protection<'a>(&'a Slot);

impl Slots {
    pub fn new(limit: usize) -> Self {
        Self { limit, table: Mutex::default(), freed: Condvar::new() }
    }

    /// Whether another connection may be admitted, after waiting up to `timeout` for that. A connection that has been
    /// closed keeps its descriptor until its handler returns, so no more than the limit may be in that state.
    pub fn await_room(&self, timeout: Duration) -> bool {
        let mut table = self.table.lock();
        self.freed.wait_while_for(&mut table, |table| table.lingering >= self.limit, timeout);
        table.lingering < self.limit
    }

    pub fn admit(self: &Arc<Self>, stream: Arc<TcpStream>, peer: IpAddr) -> Slot {
        let connection = Entry { stream, peer, protected: false };
        let mut table = self.table.lock();
        table.shed_to(self.limit.saturating_sub(1));
        table.arrivals += 1;
        let number = table.arrivals;
        table.open.insert(number, connection);
        Slot { slots: self.clone(), number }
    }

    pub fn shed_half(&self) {
        let mut table = self.table.lock();
        let half = table.unprotected().count() / 2;
        table.shed_to(half);
    }

    pub fn shed_all(&self) {
        self.table.lock().shed_to(0);
    }
}

impl Table {
    fn unprotected(&self) -> impl Iterator<Item = (u64, IpAddr)> {
        self.open.iter().filter(|(_, it)| !it.protected).map(|(&number, it)| (number, it.peer))
    }

    fn shed_to(&mut self, count: usize) {
        while self.unprotected().count() > count
            && let Some(connection) = self.victim().and_then(|number| self.open.remove(&number))
        {
            // This makes the connection's thread fail its read or write. An error here means that the socket
            // was closed already.
            let _ = connection.stream.shutdown(Shutdown::Both);
            self.lingering += 1;
        }
    }

    /// The oldest connection of the address that has most, so that a flood displaces only itself.
    fn victim(&self) -> Option<u64> {
        let mut counts = BTreeMap::<IpAddr, usize>::new();
        self.unprotected().for_each(|(_, peer)| *counts.entry(peer).or_default() += 1);
        self.unprotected()
            .max_by_key(|&(number, peer)| (counts[&peer], Reverse(number)))
            .map(|(number, _)| number)
    }
}

impl Slot {
    /// For an authenticated peer. The caller must limit how many of those there are.
    pub fn protect(&self) -> Protection<'_> {
        self.set_protected(true);
        Protection(self)
    }

    /// As [`protect`](Self::protect), for a caller that passes the slot on.
    pub fn set_protected(&self, protected: bool) {
        self.slots.table.lock().open.entry(self.number).and_modify(|it| it.protected = protected);
    }
}

impl Drop for Protection<'_> {
    fn drop(&mut self) {
        self.0.set_protected(false);
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        let mut table = self.slots.table.lock();
        if table.open.remove(&self.number).is_none() {
            table.lingering -= 1;
            self.slots.freed.notify_one();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn a_flood_displaces_neither_another_address_nor_a_protected_connection() {
        let (listener, slots) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(Slots::new(3)));
        let admit = |peer: u8| {
            let stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            slots.admit(stream.into(), [10, 0, 0, peer].into())
        };
        let open = || slots.table.lock().open.keys().copied().collect::<Vec<_>>();

        let (_other, proved) = (admit(1), admit(2));
        let protection = proved.protect();
        let _flood = [2; 8].map(admit);
        assert_eq!(open(), [1, 2, 9, 10]);

        drop(protection);
        let _newcomer = admit(3);
        assert_eq!(open(), [1, 10, 11]);
    }
}
