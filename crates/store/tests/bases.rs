//! Bases and bundles: what is stored comes back, and what is damaged or unfinished never does.

use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, io};

use proptest::prelude::*;
use rand::{Rng, RngCore, SeedableRng};
use statite_protocol::wire::{self, Tombstone};
use statite_protocol::{Crew, Index, Position, SessionId, Stored, Term, Ticket, Write};
use statite_store::{
    BaseReader, BaseWriter, CHUNK, Disk, FilePool, LogEvent, MemoryDisk, PAGE, Preamble, RealDisk, Settings,
    Store,
};

const SESSION: SessionId = SessionId([1; 16]);
const POSITION: Position = Position { term: Term(3), index: Index(77) };

/// Opens a store in one directory, and gives the session metadata so that its bases are kept.
fn open(disk: impl Disk + 'static, directory: &Path) -> (Store, Vec<Stored>) {
    let (sender, events) = crossbeam_channel::unbounded();
    let settings = Settings { segment_bytes: 8 << 10, ..Settings::default() };
    let opened = Store::open(Arc::new(disk), directory, directory, settings, move |e| drop(sender.send(e)));
    let (store, found) = opened.unwrap();
    store.log.submit(Ticket(1), vec![(SESSION, Write::Metadata("header".into()))], Duration::ZERO).unwrap();
    assert!(matches!(events.recv(), Ok(LogEvent::Synced(_))));
    (store, found)
}

/// Stretches of zero, repetitive and random pages.
fn state(seed: u64, pages: usize) -> (Preamble, Vec<u8>) {
    let mut random = rand::rngs::StdRng::seed_from_u64(seed);
    let (mut memory, mut kind) = (vec![0; pages * PAGE], 0);
    for page in memory.chunks_mut(PAGE) {
        if random.random_ratio(1, 20) {
            kind = random.random_range(0..3);
        }
        random.fill_bytes(&mut page[..[PAGE, 100, 0][kind]]);
    }
    let (ledger, header) = ("ledger".into(), "header".into());
    (
        Preamble { session: SESSION, position: POSITION, ledger, header, memory_len: memory.len() as u64 },
        memory,
    )
}

fn encode(preamble: &Preamble, memory: &[u8]) -> Vec<u8> {
    let mut writer = BaseWriter::begin(Vec::new(), preamble).unwrap();
    memory.chunks(CHUNK).enumerate().for_each(|(number, chunk)| writer.chunk(number, chunk).unwrap());
    writer.finish().unwrap()
}

fn decode(reader: BaseReader<impl io::Read>) -> io::Result<(Preamble, Vec<u8>)> {
    let (preamble, mut memory) = (reader.preamble().clone(), vec![0; reader.preamble().memory_len as usize]);
    reader.finish(Some(&mut memory)).map(|_| (preamble, memory))
}

fn eventually(mut holds: impl FnMut() -> bool) {
    assert!((0..30_000).inspect(|_| std::thread::sleep(Duration::from_millis(1))).any(|_| holds()));
}

fn files(disk: &dyn Disk, directory: &Path, extension: &str) -> Vec<PathBuf> {
    let paths = disk.list(directory).unwrap();
    paths.into_iter().filter(|path| path.extension().is_some_and(|own| own == extension)).collect()
}

fn has_pooled_files(disk: &dyn Disk, directory: &Path) -> bool {
    !files(disk, directory, "scrap").is_empty()
}

/// A roomy disk, from which a base with another position than [`POSITION`] has just been deleted.
fn with_pooled_files(pages: usize) -> (MemoryDisk, Store) {
    let (disk, (preamble, memory)) = (MemoryDisk::default(), state(1, pages));
    disk.claim_room(u64::MAX);
    let ((store, _), position) = (open(disk.clone(), Path::new("d")), Position { term: Term(1), ..POSITION });
    store.bases.save(&Preamble { position, ..preamble }, &memory).unwrap();
    store.bases.remove(SESSION, position).unwrap();
    eventually(|| has_pooled_files(&disk, Path::new("d")));
    (disk, store)
}

#[test]
fn a_base_and_a_bundle_survive_a_restart_on_the_real_disk() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path().join("not/there/yet");
    let (base, (store, _)) = (state(1, 1001), open(RealDisk, &directory));
    store.bases.save(&base.0, &base.1).unwrap();
    let hash = store.bundles.put(b"a bundle").unwrap();
    drop(store);

    let (store, found) = open(RealDisk, &directory);
    assert!(matches!(&found[..], [Stored::Member { bases, .. }] if *bases == [POSITION]));
    assert!(store.bases.load(SESSION, POSITION).and_then(decode).unwrap() == base);
    assert_eq!(store.bundles.get(&hash).unwrap().unwrap(), &b"a bundle"[..]);
    assert_eq!(store.bundles.get(&[0; 32]).unwrap(), None);

    store.bases.forget(SESSION).unwrap();
    assert_eq!(store.bases.list().unwrap(), []);
}

#[test]
fn a_damaged_bundle_counts_as_missing() {
    let disk = MemoryDisk::default();
    let (here, settings) = (Path::new("d"), Settings::default());
    let (store, _) = Store::open(Arc::new(disk.clone()), here, here, settings, drop).unwrap();
    for offset in [0, 7, 10] {
        let hash = store.bundles.put(b"a bundle").unwrap();
        disk.corrupt(offset);
        assert_eq!(store.bundles.get(&hash).unwrap(), None);
    }
}

#[test]
fn zero_pages_take_no_room_and_repetitive_ones_little() {
    let (preamble, memory) = state(1, 256);
    assert!(encode(&preamble, &vec![0; memory.len()]).len() < 200);
    assert!(encode(&preamble, &vec![7; memory.len()]).len() < memory.len() / 50);
}

#[test]
fn pages_that_are_mostly_noise_are_still_packed() {
    let (preamble, mut memory) = state(1, CHUNK / PAGE);
    rand::rngs::StdRng::seed_from_u64(1).fill_bytes(&mut memory);
    memory.chunks_mut(PAGE).for_each(|page| page[..PAGE / 4].fill(7));
    let packed = encode(&preamble, &memory);
    assert!(packed.len() < memory.len() * 4 / 5);
    assert_eq!(decode(BaseReader::begin(&packed[..]).unwrap()).unwrap().1, memory);
}

#[test]
fn bases_and_bundles_that_the_log_does_not_explain_are_kept_and_reported() {
    let (disk, (preamble, memory), here) = (MemoryDisk::default(), state(1, 4), Path::new("d"));
    let (store, _) = open(disk.clone(), here);
    store.bases.save(&preamble, &memory).unwrap();
    let hash = store.bundles.put(b"a bundle").unwrap();

    let (disk, now) = (disk.after_power_loss(0), Instant::now());
    let opened = Store::open(Arc::new(disk.clone()), Path::new("other"), here, Settings::default(), drop);
    let (store, _) = opened.unwrap();
    assert_eq!(store.bases.list().unwrap(), [(SESSION, POSITION)]);
    assert_eq!(store.unexplained.len(), 2);
    for now in [now, now + Duration::from_secs(1)] {
        store.bundles.sweep(now, &Default::default(), Duration::ZERO).unwrap();
    }
    assert!(store.bundles.get(&hash).unwrap().is_some());

    let (store, found) = open(disk.after_power_loss(0), here);
    assert!(matches!(&found[..], [Stored::Member { bases, .. }] if *bases == [POSITION]));
    assert!(store.unexplained.is_empty());
}

#[test]
fn a_tombstone_clears_away_only_the_bases_from_before_it() {
    let (disk, (preamble, memory), here) = (MemoryDisk::default(), state(1, 4), Path::new("d"));
    let (synced, syncs) = crossbeam_channel::unbounded();
    let report = move |event| drop(synced.send(event));
    let (store, _) = Store::open(Arc::new(disk.clone()), here, here, Settings::default(), report).unwrap();
    let later = Position { index: POSITION.index.next(), ..POSITION };
    for position in [POSITION, later] {
        store.bases.save(&Preamble { position, ..preamble.clone() }, &memory).unwrap();
    }
    let (voters, outgoing, learners, reformed, gaps) = Default::default();
    let crew = Crew {
        exact_from: Term(0),
        hosts_ahead: [].into(),
        since: POSITION,
        voters,
        outgoing,
        learners,
        reformed,
        gaps,
        confirmed: reformed,
        loss_accepted: reformed,
        earlier_loss_accepted: reformed,
        short_of_a_disk: Term(0),
        checks_void_through: Default::default(),
        version: <_>::default(),
        stopped_at: Default::default(),
    };
    let tombstone = wire::encode(&Tombstone {
        crew,
        ending: None,
        progress: None,
        owner: None,
        undelivered: Default::default(),
        origin: None,
        site: None,
        is_settled: true,
        is_proven: true,
        deleted_log: None,
    });
    store.log.submit(Ticket(1), vec![(SESSION, Write::Retire(tombstone))], Duration::ZERO).unwrap();
    assert!(matches!(syncs.recv(), Ok(LogEvent::Synced(_))));

    let (store, _) = open(disk.after_power_loss(0), here);
    assert_eq!(store.bases.list().unwrap(), [(SESSION, later)]);
    assert_eq!(store.unexplained.len(), 1);
}

#[test]
fn a_disk_that_refused_a_base_is_unfit_until_it_could_take_it() {
    let (disk, (preamble, mut memory)) = (MemoryDisk::default(), state(1, 1000));
    rand::rngs::StdRng::seed_from_u64(1).fill_bytes(&mut memory);
    let (store, _) = open(disk.clone(), Path::new("d"));
    disk.limit_to(3 << 20);
    assert!(store.bases.unfitness(false).is_none());
    assert!(store.bases.save(&preamble, &memory).is_err());
    eventually(|| disk.used_bytes() < 100 << 10);
    assert!(store.bases.unfitness(false).is_some(), "most of the disk is free, but that is too little");
    disk.limit_to(20 << 20);
    assert!(store.bases.unfitness(true).is_none());

    disk.fail_after(0);
    assert!(store.bundles.put(b"a bundle").is_err());
    assert!(store.bases.unfitness(false).is_some(), "it has room, and takes no writes");
    disk.heal();
    assert!(store.bases.unfitness(true).is_none());

    disk.claim_room(1 << 20);
    assert!(store.bases.unfitness(false).is_some(), "it is nearly full, although no write has failed yet");
}

#[test]
fn a_new_base_overwrites_one_that_was_deleted_and_keeps_nothing_of_it() {
    let (disk, store) = with_pooled_files(300);
    let (preamble, memory) = state(2, 300);
    let memory = vec![7; memory.len()];
    assert!(disk.used_bytes() > 100 << 10);
    store.bases.save(&preamble, &memory).unwrap();
    assert!(disk.used_bytes() < 30 << 10, "the old file is still there, or its end is");
    assert!(store.bases.load(SESSION, POSITION).and_then(decode).unwrap().1 == memory);
}

#[test]
fn a_small_base_leaves_a_large_pooled_file_which_goes_when_room_is_short() {
    let (disk, store) = with_pooled_files(300);
    let (preamble, memory) = state(2, 2);
    store.bases.save(&preamble, &memory).unwrap();
    assert!(disk.used_bytes() > 100 << 10);

    disk.claim_room(1 << 30);
    eventually(|| disk.used_bytes() < 30 << 10);
}

#[test]
fn the_pool_is_kept_within_its_limit() {
    let (disk, home, (preamble, memory)) = (MemoryDisk::default(), Path::new("d"), state(1, 300));
    disk.claim_room(u64::MAX);
    let file_pool_bytes = encode(&preamble, &memory).len() as u64 * 5 / 2;
    let settings = Settings { file_pool_bytes, ..Settings::default() };
    let (store, _) = Store::open(Arc::new(disk.clone()), home, home, settings, drop).unwrap();
    for term in 1..=5 {
        let position = Position { term: Term(term), ..POSITION };
        store.bases.save(&Preamble { position, ..preamble.clone() }, &memory).unwrap();
    }
    store.bases.forget(SESSION).unwrap();
    let is_the_logs = |path: &PathBuf| path.ends_with("statite.bounds") || path.ends_with("statite.unused");
    let others = || disk.list(home).unwrap().into_iter().filter(|path| !is_the_logs(path)).count();
    eventually(|| others() == 2 && files(&disk, home, "scrap").len() == 2);
}

#[test]
fn the_pool_shrinks_again_after_a_peak() {
    let (disk, store) = with_pooled_files(2);
    let (preamble, memory) = state(1, 2);
    let pooled = || files(&disk, Path::new("d"), "scrap").len();
    for at_once in [4].into_iter().chain([1; 50]) {
        for term in 1..=at_once {
            let position = Position { term: Term(term), ..POSITION };
            store.bases.save(&Preamble { position, ..preamble.clone() }, &memory).unwrap();
        }
        store.bases.forget(SESSION).unwrap();
        eventually(|| files(&disk, Path::new("d"), "draft").is_empty());
    }
    assert!(pooled() <= 2, "the pool still has {} files, where one is used", pooled());
}

#[test]
fn a_base_that_a_backup_links_to_is_never_changed() {
    let directory = tempfile::tempdir().unwrap();
    let (bases, backup) = (directory.path().join("bases"), directory.path().join("backup"));
    let (base, (store, _)) = (state(1, 600), open(RealDisk, &bases));
    store.bases.save(&base.0, &base.1).unwrap();
    std::fs::hard_link(&files(&RealDisk, &bases, "base")[0], &backup).unwrap();

    store.bases.forget(SESSION).unwrap();
    eventually(|| files(&RealDisk, &bases, "draft").is_empty());
    store.bases.save(&base.0, &state(2, 600).1).unwrap();
    let kept = std::fs::File::open(&backup).unwrap();
    assert!(BaseReader::begin(kept).and_then(decode).unwrap() == base);
}

/// Its thread has outlived a store, and the next one has recycled the draft that it is still writing.
#[test]
fn a_file_that_somebody_is_still_writing_is_not_reused() {
    let directory = tempfile::tempdir().unwrap();
    let (old, new) = (state(1, 600), state(2, 600));
    let stream = encode(&old.0, &old.1);
    let stale_writer = open(RealDisk, directory.path()).0.bases.receive(&stream[..], <_>::default()).unwrap();

    let (store, _) = open(RealDisk, directory.path());
    eventually(|| files(&RealDisk, directory.path(), "draft").is_empty());
    store.bases.save(&new.0, &new.1).unwrap();
    assert!(stale_writer.finish(None).and_then(|verified| verified.publish()).is_err());
    assert!(store.bases.load(SESSION, POSITION).and_then(decode).unwrap() == new);
}

/// A segment of one log becomes a segment of another, and a base another's base.
#[test]
fn neighbours_overwrite_each_others_pooled_files_and_inherit_nothing() {
    let (disk, pool) = (MemoryDisk::default(), Path::new("all/scrapyard"));
    disk.claim_room(u64::MAX);
    let start = |disk: &MemoryDisk, home: &str| {
        let settings = Settings { segment_bytes: 8 << 10, shares_file_pool: true, ..Settings::default() };
        let (sender, events) = crossbeam_channel::unbounded();
        let report = move |event| drop(sender.send(event));
        let (store, found) =
            Store::open(Arc::new(disk.clone()), home.as_ref(), home.as_ref(), settings, report).unwrap();
        let enrol = move |store: &Store, session| {
            store
                .log
                .submit(Ticket(1), vec![(session, Write::Metadata("header".into()))], Duration::ZERO)
                .unwrap();
            assert!(matches!(events.recv(), Ok(LogEvent::Synced(_))));
        };
        (store, found, enrol)
    };
    let (old, (first, _, enrol)) = (state(1, 300), start(&disk, "all/first"));
    (0..40).for_each(|n| enrol(&first, SessionId([n + 2; 16])));
    first.bases.save(&old.0, &old.1).unwrap();
    // The cleaner's first pass replaces this marker with the bounds.
    eventually(|| files(&disk, Path::new("all/first"), "unused").is_empty());
    drop(first);
    let shared = Settings { shares_file_pool: true, ..Settings::default() };
    let file_pool = FilePool::open(Arc::new(disk.clone()), Path::new("all/first"), shared).unwrap();
    for path in
        &[files(&disk, Path::new("all/first"), "log"), files(&disk, Path::new("all/first"), "base")].concat()
    {
        let file = disk.open(path).unwrap();
        if file.size().unwrap() < 8 << 10 {
            file.write_at((8 << 10) - 512, &[0; 512]).and_then(|()| file.sync()).unwrap();
        }
        file_pool.put(path).unwrap();
    }
    let left = || disk.list(Path::new("all/first")).unwrap();
    eventually(|| left().iter().all(|path| path.ends_with("statite.bounds")));
    let pooled = files(&disk, pool, "scrap").len();

    let (new, (second, _, enrol)) = (state(2, 300), start(&disk, "all/second"));
    second.bases.save(&new.0, &new.1).unwrap();
    enrol(&second, SESSION);
    eventually(|| files(&disk, Path::new("all/second"), "log").len() > 1);
    assert!(files(&disk, pool, "scrap").len() <= pooled - 2, "a base and a segment were not both taken");
    for seed in 0..16 {
        let (store, found, _) = start(&disk.after_power_loss(seed), "all/second");
        assert!(matches!(&found[..], [Stored::Member { session: SESSION, .. }]));
        assert!(store.bases.load(SESSION, POSITION).and_then(decode).unwrap() == new);
    }
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..Default::default() })]

    #[test]
    fn after_power_loss_a_base_is_whole_or_absent(seed: u64, pages in 0..300_usize, changes in 0..12_u64) {
        let disk = MemoryDisk::default();
        let (base, (store, _)) = (state(seed, pages), open(disk.clone(), Path::new("d")));
        disk.fail_after(changes);
        let stream = encode(&base.0, &base.1);
        let stored = store.bases.receive(&stream[..], <_>::default()).and_then(|incoming_base| incoming_base.finish(None)?.publish());

        let (store, _) = open(disk.after_power_loss(seed), Path::new("d"));
        if stored.is_ok() || !store.bases.list().unwrap().is_empty() {
            prop_assert!(store.bases.load(SESSION, POSITION).and_then(decode).unwrap() == base);
        }
    }

    #[test]
    fn power_loss_while_a_base_overwrites_another_leaves_neither_half_made(seed: u64, changes in 0..12_u64) {
        let ((disk, store), (preamble, memory)) = (with_pooled_files(200), state(seed, 200));
        disk.fail_after(changes);
        let saved = store.bases.save(&preamble, &memory);

        let (store, _) = open(disk.after_power_loss(seed), Path::new("d"));
        let found = store.bases.list().unwrap();
        prop_assert!(saved.is_err() || found == [(SESSION, POSITION)]);
        for (_, position) in found {
            let expected = state(if position == POSITION { seed } else { 1 }, 200).1;
            prop_assert!(store.bases.load(SESSION, position).and_then(decode).unwrap().1 == expected);
        }
    }

    #[test]
    fn a_damaged_or_cut_stream_never_gives_another_state(
        seed: u64,
        pages in 0..200_usize,
        offset in prop_oneof![0..130_usize, any::<usize>()],
        flip in 1..=255_u8,
    ) {
        let base = state(seed, pages);
        let mut stream = encode(&base.0, &base.1);
        prop_assert!(BaseReader::begin(&stream[..]).and_then(decode).unwrap() == base);

        let offset = offset % stream.len();
        prop_assert!(BaseReader::begin(&stream[..offset]).and_then(decode).is_err());
        stream[offset] ^= flip;
        // Different LZ4 encodings can decode to the same bytes.
        prop_assert!(BaseReader::begin(&stream[..]).and_then(decode).ok().is_none_or(|found| found == base));
    }
}

#[test]
fn everything_on_the_real_disk_is_private_even_if_it_was_not_before() {
    let root = tempfile::tempdir().unwrap();
    let directory = root.path().join("data/store");
    let mode = |path: &Path| path.metadata().unwrap().permissions().mode() & 0o777;
    let expect_private = || {
        assert_eq!(mode(&directory), 0o700);
        for extension in ["log", "base", "bundle"] {
            let modes: Vec<_> =
                files(&RealDisk, &directory, extension).iter().map(|path| mode(path)).collect();
            assert!(!modes.is_empty() && modes.iter().all(|&mode| mode == 0o600), "{extension}: {modes:?}");
        }
    };
    let (store, (preamble, memory)) = (open(RealDisk, &directory).0, state(1, 3));
    store.bases.save(&preamble, &memory).unwrap();
    store.bundles.put(b"bundle").unwrap();
    drop(store);
    expect_private();
    assert_eq!(mode(&root.path().join("data")), 0o700);

    let foreign = directory.join("notes.txt");
    fs::write(&foreign, "").unwrap();
    let expose = |path: &Path, mode| fs::set_permissions(path, fs::Permissions::from_mode(mode)).unwrap();
    RealDisk.list(&directory).unwrap().iter().for_each(|path| expose(path, 0o644));
    expose(&directory, 0o755);
    drop(open(RealDisk, &directory));
    expect_private();
    assert_eq!(mode(&foreign), 0o644);
}

#[test]
fn a_base_read_over_used_memory_leaves_none_of_its_bytes_even_if_it_breaks_off() {
    let (preamble, state) = state(1, 600);
    assert!(state.chunks(PAGE).any(|page| page == [0; PAGE]));
    let stream = encode(&preamble, &state);
    for length in [stream.len(), stream.len() * 2 / 3] {
        let mut memory = vec![0xee; state.len()];
        let outcome = BaseReader::begin(&stream[..length]).unwrap().finish(Some(&mut memory));
        assert_eq!((outcome.is_ok(), memory == state), (length == stream.len(), length == stream.len()));
        assert!(
            memory.chunks(PAGE).zip(state.chunks(PAGE)).all(|(got, right)| got == right || got == [0; PAGE])
        );
    }
}
