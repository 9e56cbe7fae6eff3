//! Which hosts point lasers at each other: the "+grid". Each has one to the host ahead, one to the
//! host behind, and one into each neighbouring plane. There are none between shells.

use crate::ids::HostId;
use crate::routing::islands;

pub struct Grid {
    planes: Vec<u32>,
    /// Both directions of every link, sorted.
    links: Vec<(HostId, HostId)>,
    islands: Vec<u32>,
}

impl Grid {
    pub fn host_count(&self) -> u32 {
        self.planes.len() as u32
    }

    pub fn plane(&self, host: HostId) -> u32 {
        self.planes[host.0 as usize]
    }

    pub fn neighbours(&self, host: HostId) -> impl Iterator<Item = HostId> {
        let first = self.links.partition_point(|&(from, _)| from < host);
        self.links[first..].iter().take_while(move |&&(from, _)| from == host).map(|&(_, to)| to)
    }

    pub fn connected(&self, a: HostId, b: HostId) -> bool {
        self.islands[a.0 as usize] == self.islands[b.0 as usize]
    }
}

#[derive(Default)]
pub struct Builder {
    planes: Vec<u32>,
    plane_count: u32,
    links: Vec<(HostId, HostId)>,
}

impl Builder {
    pub fn host_count(&self) -> u32 {
        self.planes.len() as u32
    }

    /// Makes room for `count` more hosts and returns the number of the first.
    pub fn add_hosts(&mut self, count: u32) -> u32 {
        let first = self.host_count();
        self.planes.resize((first + count) as usize, 0);
        first
    }

    /// Puts hosts in a new plane and links them in a ring, in the order given.
    pub fn add_plane(&mut self, ring: &[u32]) {
        for (i, &host) in ring.iter().enumerate() {
            self.planes[host as usize] = self.plane_count;
            self.link(host, ring[(i + 1) % ring.len()]);
        }
        self.plane_count += 1;
    }

    pub fn link(&mut self, a: u32, b: u32) {
        if a != b {
            self.links.extend([(HostId(a), HostId(b)), (HostId(b), HostId(a))]);
        }
    }

    pub fn finish(mut self) -> Grid {
        self.links.sort_unstable();
        self.links.dedup();
        let islands = islands(self.host_count(), self.links.iter().copied());
        Grid { planes: self.planes, links: self.links, islands }
    }
}
