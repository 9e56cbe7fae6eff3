//! What it costs the disk to get a log its next segments.

use std::path::{Path, PathBuf};
use std::time::Duration;

use statite_protocol::Write;
use statite_store::{Disk, MemoryDisk, Settings};

use crate::damaged::{SECTOR, contents};
use crate::{Host, at, entry, eventually, session};

const SEGMENT: usize = 64 << 10;

fn pooled(disk: &MemoryDisk) -> Vec<PathBuf> {
    let is_pooled_segment = |path: &PathBuf| path.to_string_lossy().contains(&format!("{SEGMENT}-"));
    disk.list(Path::new("log")).unwrap().into_iter().filter(is_pooled_segment).collect()
}

/// Appends entries to a new session until `is_done`, at a pace that lets the cleaner keep up.
fn grow(host: &mut Host, number: u8, mut is_done: impl FnMut(&Host) -> bool) {
    host.write(session(number), Write::Metadata("header".into()));
    for index in 1..20_000 {
        if is_done(host) {
            return;
        }
        host.write(session(number), Write::Append(vec![entry(at(1, index), 3000)]));
        std::thread::sleep(Duration::from_micros(100));
    }
    panic!("the log has grown for too long");
}

#[test]
fn a_pooled_segment_is_used_again_without_being_read_and_only_if_it_has_its_stamps() {
    let disk = MemoryDisk::default();
    disk.claim_room(1 << 40);
    let scrub_interval = Duration::from_secs(3600);
    let settings = Settings { segment_bytes: SEGMENT as u64, scrub_interval, ..Settings::default() };
    let mut host = Host::start_with(disk.clone(), settings);
    grow(&mut host, 0, |host| host.store.log.disk_bytes() > 200 * SEGMENT as u64);
    host.write(session(0), Write::Retire("gone".into()));
    eventually("the log is reclaimed", || host.store.log.disk_bytes() <= 2 * SEGMENT as u64);
    eventually("its files are pooled", || pooled(&disk).len() >= 40);

    let (read, before) = (disk.read_bytes(), pooled(&disk).len());
    grow(&mut host, 1, |_| pooled(&disk).len() <= before - 30);
    let read = disk.read_bytes() - read;
    assert!(read < 10 * SEGMENT, "{read} bytes were read to take 30 segments");

    let disk = disk.after_power_loss(0);
    for path in pooled(&disk).iter().filter(|path| path.to_string_lossy().contains("-0")) {
        let is_stamped = |sector: &[u8]| sector[SECTOR - 4] & 0b1111 == 0b0011;
        assert!(contents(&disk, path).chunks(SECTOR).skip(1).all(is_stamped), "{}", path.display());
    }
}
