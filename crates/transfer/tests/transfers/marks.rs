//! Bases over links that honour their marks.

use statite_emulator::LinkId;
use statite_protocol::HostId;
use statite_sky::SkyConfig;
use statite_store::MemoryDisk;
use statite_transfer::Settings;

use crate::world::{World, memory, session};
use crate::{NOW, assert_arrives, host};

/// The bytes that cross each link into the receiver of an urgent base, in a mesh in which no other host runs.
fn bytes_into_receiver(link_priority: bool) -> Vec<u64> {
    let world = World::new(6, SkyConfig { link_mbit: 10.0, link_priority, ..Default::default() }, 0.0);
    let [donor, receiver] = [0, 1].map(|it| host(&world, it, &MemoryDisk::default(), Settings::default()));
    let mib = if link_priority { 16 } else { 2 };
    donor.run(session(0), memory(0, mib));
    assert_arrives(&receiver, receiver.fetch(session(0), 0, NOW), mib);
    let links = world.emulator.record().links.into_iter();
    links.filter(|it| matches!(it.link, LinkId::Laser(_, HostId(1)))).map(|it| it.carried.bulk).collect()
}

#[test]
fn an_urgent_base_spills_over_spare_routes_if_links_honour_marks() {
    let bytes = bytes_into_receiver(true);
    assert!(bytes.iter().filter(|&&bytes| bytes > 1 << 20).count() >= 3, "{bytes:?}");
}

#[test]
fn it_takes_one_if_they_do_not() {
    assert_eq!(bytes_into_receiver(false).len(), 1);
}
