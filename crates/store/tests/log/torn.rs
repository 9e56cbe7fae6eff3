//! Every way in which a power cut and damage can leave the sectors of the last frame.

use std::path::{Path, PathBuf};

use statite_protocol::{Entry, Write};
use statite_store::{Disk, MemoryDisk};

use crate::damaged::{SECTOR, change, contents, segments, state};
use crate::{Host, at, entry, session};

/// Entries of zeros make a frame's sectors as like those that it overwrites, and as like damage, as they can be.
fn append(host: &mut Host, index: u64) {
    let zeros = Entry { data: vec![0; 1100].into(), ..entry(at(1, index), 1) };
    let writes =
        [Write::Metadata("header".into()), Write::Append(vec![zeros]), Write::Trim(at(1, index - 1))];
    host.submit(writes.map(|write| (session(0), write)).into(), Default::default());
    assert!(host.settle());
}

/// Logs at least `count` entries, and until one has gone into sectors that were written before. Returns that entry's
/// index, the disk before it, and the name and contents of its segment after it.
fn around_a_frame(count: u64) -> (u64, MemoryDisk, PathBuf, Vec<u8>) {
    let mut host = Host::start(MemoryDisk::default());
    (1..count).for_each(|index| append(&mut host, index));
    let overwrites = |index| {
        let before = host.disk.after_power_loss(0);
        append(&mut host, index);
        let after = host.disk.after_power_loss(0);
        let path = segments(&before).pop().filter(|path| segments(&after).last() == Some(path))?;
        let written = contents(&after, &path);
        (contents(&before, &path).len() == written.len()).then_some((index, before, path, written))
    };
    (count..).find_map(overwrites).unwrap()
}

/// The larger counts reach files that have been segments before.
#[test]
fn no_torn_frame_is_taken_for_damage_and_no_damaged_frame_for_a_torn_one() {
    const OLD: usize = 0;
    const NEW: usize = 1;
    for count in [2, 3, 200, 201, 202, 203] {
        let (index, before, path, written) = around_a_frame(count);
        before.remove(Path::new("log/statite.bounds")).ok();
        before.sync_directory(Path::new("log")).unwrap();
        let old = contents(&before, &path);
        let sectors = (0..old.len()).step_by(SECTOR).map(|at| at..at + SECTOR);
        let frame: Vec<_> = sectors.filter(|it| old[it.clone()] != written[it.clone()]).collect();
        assert_eq!(frame.len(), 3);

        for fates in (0..125).map(|n| [n % 5, n / 5 % 5, n / 25]) {
            let disk = before.after_power_loss(0);
            change(&disk, &path, |bytes| {
                for (at, fate) in frame
                    .iter()
                    .zip(fates)
                    .flat_map(|(sector, fate)| sector.clone().map(move |at| (at, fate)))
                {
                    bytes[at] = [old[at], written[at], 0, 0xff, !written[at]][fate];
                }
            });
            let found = state(&Host::start(disk), 0);
            if !fates.contains(&OLD) {
                assert!([(index, false), (index - 1, true)].contains(&found), "{fates:?} left {found:?}");
            } else if fates.iter().all(|&fate| fate <= NEW) {
                assert_eq!(found, (index - 1, false), "{fates:?}");
            }
        }
    }
}
