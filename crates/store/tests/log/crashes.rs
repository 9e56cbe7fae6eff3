//! Random histories, cut off at random points.

use std::time::Duration;

use proptest::prelude::*;
use statite_store::MemoryDisk;

use crate::model::{Kept, Model, batches};
use crate::{Host, play};

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, max_shrink_iters: 64, ..Default::default() })]

    /// The disk stops after a chosen number of changes, which may be the writer's or the cleaner's.
    #[test]
    fn power_loss_keeps_every_synced_batch_and_no_part_of_another(
        lives in prop::collection::vec((batches(120), 1..4_usize, 0..300_u64, any::<u64>()), 1..4),
    ) {
        // A roomy disk keeps more spares.
        for is_ever_roomy in [false, true] {
            let (mut host, mut stamp) = (Host::start(MemoryDisk::default()), 0);
            for &(ref batches, stride, changes, seed) in &lives {
                host.disk.fail_after(changes);
                if is_ever_roomy && !seed.is_multiple_of(4) {
                    host.disk.claim_room(u64::MAX);
                }
                let history = play(&mut host, batches, stride, &mut stamp);
                let synced = host.synced.0 as usize;
                host = host.lose_power(seed);
                prop_assert!(history[synced..].contains(&Model::found_by(&host)));
            }
        }
    }

    /// Syncs take time, so power can fail between a write of the cleaner's and its sync.
    #[test]
    fn a_disk_that_is_slow_and_then_fails_keeps_every_synced_batch(
        batches in batches(24),
        delays in prop::collection::vec(0..8_u64, 24),
        changes in 0..60_u64,
        heals: bool,
        seed: u64,
    ) {
        let (mut host, mut stamp) = (Host::start(MemoryDisk::default()), 0);
        host.disk.delay_syncs(delays.into_iter().map(Duration::from_millis));
        host.disk.fail_after(changes);
        let mut history = vec![Model::found_by(&host)];
        for batch in &batches {
            let mut model = history.last().unwrap().clone();
            host.submit(model.apply(batch, &mut stamp), Duration::ZERO);
            history.push(model);
            std::thread::sleep(Duration::from_micros(1300));
        }
        if !host.settle() && heals {
            host.disk.heal();
            while !host.settle() {}
        }
        let synced = host.synced.0 as usize;
        prop_assert!(history[synced..].contains(&Model::found_by(&host.lose_power(seed))));
    }

    #[test]
    fn a_disk_that_fails_and_heals_loses_nothing(batches in batches(80), changes in 0..150_u64, seed: u64) {
        let mut host = Host::start(MemoryDisk::default());
        host.disk.fail_after(changes);
        let history = play(&mut host, &batches, 2, &mut 0);
        host.disk.heal();
        prop_assert!(host.settle());
        for (session, kept) in &history.last().unwrap().0 {
            if let Kept::Member { start, entries, .. } = kept {
                prop_assert_eq!(&host.entries(*session, start.index.0 + 1), entries);
            }
        }
        prop_assert_eq!(&Model::found_by(&host.lose_power(seed)), history.last().unwrap());
    }

    #[test]
    fn a_flipped_bit_leaves_the_last_state_and_a_log_that_works(
        before in batches(100),
        after in batches(40),
        // Headers are a small target, so half of the flips aim at the start of a sector.
        offset in prop_oneof![any::<usize>(), any::<usize>().prop_map(|n| n & !(511 - 31))],
    ) {
        let (mut host, mut stamp) = (Host::start(MemoryDisk::default()), 0);
        let history = play(&mut host, &before, 1, &mut stamp);
        let disk = host.disk.after_power_loss(0);
        disk.corrupt(offset);

        let mut host = Host::start(disk);
        prop_assert_eq!(&Model::found_by(&host), history.last().unwrap());
        let history = play(&mut host, &after, 1, &mut stamp);
        prop_assert_eq!(&Model::found_by(&host.lose_power(0)), history.last().unwrap());
    }
}
