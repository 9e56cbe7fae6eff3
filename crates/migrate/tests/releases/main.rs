//! Hosts' directories that `171906a` (version 1), `0a8102bb` (2), `bf8c219` (3), a build with the stored types of
//! `193c9407` (4) and `3b93b6a9` (5) wrote, as audit/cases/harness/releases.py had them do. audit/cases/upgrades/data_of_every_release.py runs hosts on
//! them, and restores the saves.

use std::collections::BTreeMap;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use statite_migrate::MigrationError;
use statite_protocol::{Crew, Entry, EntryKind, Event, HostId, Position, Recording, SessionId, Stored, wire};
use statite_store::{Disk, FileReader, MemoryDisk, Settings, Store};

/// Those whose files are written again.
const VERSIONS: [u32; 3] = [1, 2, 3];
/// Those whose records are converted as they are read.
const LATER_VERSIONS: [u32; 2] = [4, 5];
/// It joined last, so all its sessions have bases.
const HOST: u32 = 3;

type Files = BTreeMap<PathBuf, Vec<u8>>;

#[derive(Default, PartialEq)]
struct Found {
    stored: Vec<Stored>,
    entries: BTreeMap<(SessionId, Position), Entry>,
    /// The file of each, unless it is damaged.
    bases: BTreeMap<(SessionId, Position), Option<Vec<u8>>>,
    unexplained: Vec<String>,
}

/// Without the bundles, which are never converted.
fn files(version: u32, host: u32) -> Files {
    let path = format!("{}/tests/releases/version-{version}.tar.xz", env!("CARGO_MANIFEST_DIR"));
    let (mut unpacked, mut files) = (Vec::new(), Files::new());
    lzma_rs::xz_decompress(&mut &std::fs::read(path).unwrap()[..], &mut unpacked).unwrap();
    for mut file in tar::Archive::new(&unpacked[..]).entries().unwrap().map(Result::unwrap) {
        if let Ok(path) = file.path().unwrap().into_owned().strip_prefix(format!("./{host}"))
            && file.header().entry_type().is_file()
            && !has_extension(path, "bundle")
        {
            let bytes = files.entry(path.into()).or_default();
            file.read_to_end(bytes).unwrap();
            bytes.resize(bytes.len().next_multiple_of(512), 0);
        }
    }
    files
}

fn has_extension(path: &Path, extension: &str) -> bool {
    path.extension() == Some(extension.as_ref())
}

fn first_with(files: &Files, extension: &str) -> PathBuf {
    files.keys().find(|path| has_extension(path, extension)).unwrap().clone()
}

fn disk_with(files: &Files) -> MemoryDisk {
    let disk = MemoryDisk::default();
    for (path, bytes) in files {
        let file = disk.create(path).unwrap();
        file.write_at(0, bytes).and_then(|()| file.sync()).unwrap();
        disk.sync_directory(path.parent().unwrap()).unwrap();
    }
    disk
}

fn files_on(disk: &MemoryDisk) -> Files {
    let read = |path: PathBuf| {
        let mut bytes = Vec::new();
        FileReader::new(disk.open(&path).unwrap()).read_to_end(&mut bytes).unwrap();
        (path, bytes)
    };
    ["log", "log/migrating", "bases"]
        .iter()
        .flat_map(|it| disk.list(Path::new(it)).unwrap())
        .map(read)
        .collect()
}

fn migrate(disk: &MemoryDisk, host: u32) -> Result<(), MigrationError> {
    statite_migrate::migrate(disk, HostId(host), Path::new("log"), Path::new("bases"))?;
    statite_migrate::migrate_marks(disk, Path::new("log"), Path::new("bases"))
}

fn settings() -> Settings {
    Settings { segment_bytes: 8 << 10, ..Settings::default() }
}

/// What a host finds that starts on this disk.
fn start(disk: MemoryDisk, host: u32) -> Found {
    migrate(&disk, host).unwrap();
    let disk = Arc::new(disk.after_power_loss(0));
    let unopened = Store::read(disk, Path::new("log"), statite_migrate::current_record).unwrap();
    let (store, stored) = unopened.open(Path::new("bases"), settings(), drop).unwrap();
    let mut found = Found { stored, unexplained: store.unexplained, ..Found::default() };
    for stored in &found.stored {
        stored.check(HostId(host)).unwrap();
        let Stored::Member { session, log, bases, .. } = stored else { continue };
        let entries = store.log.read(*session, log.start.index.next(), usize::MAX).unwrap_or_default();
        found.entries.extend(entries.into_iter().map(|it| ((*session, it.position), it)));
        for &base in bases {
            let mut file = Vec::new();
            let is_whole = store.bases.copy_to(*session, base, &mut file).is_ok();
            found.bases.insert((*session, base), is_whole.then_some(file));
        }
    }
    found
}

fn is_incomplete(stored: &Stored) -> bool {
    matches!(stored, Stored::Member { incomplete: true, .. })
}

#[test]
fn members_that_each_convert_their_own_disk_have_the_same_entries() {
    for version in VERSIONS.into_iter().chain(LATER_VERSIONS) {
        let [one, other] = [2, HOST].map(|host| start(disk_with(&files(version, host)), host));
        for found in [&one, &other] {
            assert!(found.unexplained.is_empty() && !found.stored.iter().any(is_incomplete));
            assert!(found.bases.values().all(Option::is_some));
        }
        let shared =
            Vec::from_iter(one.entries.iter().filter_map(|(key, it)| Some((it, other.entries.get(key)?))));
        assert!(shared.len() > 30 && other.bases.len() >= 4);
        assert!(shared.iter().all(|(one, other)| one == other));
    }
}

#[test]
fn a_power_cut_or_a_kill_at_any_step_loses_nothing_and_nor_does_a_second() {
    for version in VERSIONS {
        let files = files(version, HOST);
        let (whole, old_segment) = (start(disk_with(&files), HOST), first_with(&files, "log"));
        for step in 0.. {
            let disk = disk_with(&files);
            disk.fail_after(step);
            let is_done = migrate(&disk, HOST).is_ok();
            for seed in 4 * step..4 * step + 4 {
                let cut = disk.after_power_loss(seed);
                // An earlier release must find all its files, or a segment that it refuses.
                let left = files_on(&cut);
                let is_new = |(path, bytes): (&PathBuf, &Vec<u8>)| {
                    path.parent() == old_segment.parent() && bytes.starts_with(b"STATLOG\n\x04")
                };
                assert!(left.iter().any(is_new) || files.iter().all(|(path, it)| left.get(path) == Some(it)));
                cut.fail_after(seed * 7 % 19);
                let _ = migrate(&cut, HOST);
                assert!(start(cut.after_power_loss(seed + 1), HOST) == whole, "{version}, {step}, {seed}");
            }
            disk.heal();
            assert!(start(disk, HOST) == whole, "{version}, {step}");
            if is_done {
                assert!(step > 20);
                break;
            }
        }
    }
}

#[test]
fn entries_of_versions_4_and_5_are_read_as_they_are() {
    LATER_VERSIONS.into_iter().for_each(check_entries);
}

fn check_entries(version: u32) {
    let entries = start(disk_with(&files(version, HOST)), HOST).entries;
    for Entry { kind, data, .. } in entries.values().filter(|it| !it.data.is_empty()) {
        assert_eq!(u32::from(data[0]), version);
        let (again, added) = match kind {
            EntryKind::Turns => (wire::encode(&wire::decode::<Recording>(data).unwrap()), wire::encode(&())),
            EntryKind::Crew => {
                let crew = Crew::decode(data).unwrap();
                (
                    wire::encode(&crew),
                    wire::encode(&(crew.loss_accepted, statite_protocol::ProtocolVersion::FIRST)),
                )
            }
        };
        assert_eq!(again, [&[6], &data[1..], &added[1..]].concat());
    }
}

/// The archive has no such entry, since a base followed its upgrade.
#[test]
fn an_entry_of_version_4_still_names_the_bundle_that_it_upgrades_to() {
    let bundle = [7; 32];
    let recording = Recording { turns: vec![(Event::Upgrade { bundle }, 0)], ..Recording::default() };
    let data = [&[4], &wire::encode(&recording)[1..]].concat().into();
    assert_eq!(Entry { position: Position::GENESIS, kind: EntryKind::Turns, data }.upgrade(), Some(bundle));
}

#[test]
fn versions_4_and_5_get_durable_new_marks_and_no_other_change_despite_a_power_cut_or_a_kill() {
    LATER_VERSIONS.into_iter().for_each(check_marks);
}

fn check_marks(version: u32) {
    let (old, ending) = (files(version, HOST), format!("-v{version}.owner"));
    let renamed = |path: &Path| PathBuf::from(path.to_str().unwrap().replace(&ending, "-v6.owner"));
    let new: Files = old.iter().map(|(path, bytes)| (renamed(path), bytes.clone())).collect();
    let marks = |files: &Files| Vec::from_iter(files.keys().filter(|it| has_extension(it, "owner")).cloned());
    assert_ne!(marks(&old), marks(&new));
    for step in 0.. {
        let disk = disk_with(&old);
        disk.fail_after(step);
        let is_done = migrate(&disk, HOST).is_ok();
        disk.heal();
        for left in (0..8).map(|seed| disk.after_power_loss(seed)).chain([disk.clone()]) {
            migrate(&left, HOST).unwrap();
            assert!(files_on(&left) == new, "{step}");
            let (log, bases) = (Path::new("log"), Path::new("bases"));
            let _store = Store::open(Arc::new(left.clone()), log, bases, settings(), drop).unwrap();
            for seed in 0..4 {
                assert_eq!(marks(&files_on(&left.after_power_loss(seed))), marks(&new), "{step}");
            }
        }
        if is_done {
            assert!(step >= 2);
            break;
        }
    }
}

#[test]
fn one_failed_call_is_not_taken_for_damage() {
    let files = files(2, HOST);
    let whole = start(disk_with(&files), HOST);
    for call in 0.. {
        let disk = disk_with(&files);
        disk.fail_once_after(call);
        let is_done = migrate(&disk, HOST).is_ok();
        if !disk.has_failed_once() {
            break;
        }
        assert!(!is_done || !files_on(&disk).values().any(|it| it.starts_with(b"STATBASE\x02")), "{call}");
        assert!(start(disk, HOST) == whole, "{call}");
    }
}

#[test]
fn a_full_disk_stops_it_until_there_is_room_and_unwanted_files_make_room() {
    let mut files = files(3, HOST);
    let whole = start(disk_with(&files), HOST);
    for room in [0, 4 << 10, 32 << 10] {
        let disk = disk_with(&files);
        disk.limit_to(disk.used_bytes() + room);
        assert!(migrate(&disk, HOST).unwrap_err().is_lack_of_room());
        assert!(files_on(&disk) == files);
    }
    files.insert("bases/0123456789abcdef.draft".into(), vec![1; 8 << 20]);
    let disk = disk_with(&files);
    disk.limit_to(disk.used_bytes());
    migrate(&disk, HOST).unwrap();
    disk.limit_to(1 << 30);
    assert!(start(disk, HOST) == whole);
}

#[test]
fn a_damaged_base_stays_as_it_is_and_is_found_damaged() {
    let whole = files(3, HOST);
    let base = first_with(&whole, "base");
    let end = whole[&base].iter().rposition(|&byte| byte != 0).unwrap();
    for offset in [0, 8, 13, 40, end - 40, end] {
        let mut files = whole.clone();
        files.get_mut(&base).unwrap()[offset] ^= 1;
        let disk = disk_with(&files);
        let found = start(disk.clone(), HOST);
        assert_eq!(found.bases.values().filter(|it| it.is_none()).count(), 1, "{offset}");
        assert!(files_on(&disk)[&base] == files[&base]);
    }
}

#[test]
fn a_log_that_has_lost_its_end_is_incomplete() {
    let mut files = files(3, HOST);
    let segment = files.get_mut(&first_with(&files, "log")).unwrap();
    let end = segment.iter().rposition(|&byte| byte != 0).unwrap();
    segment[end - 20_000..].fill(0);
    let mut stored = start(disk_with(&files), HOST).stored;
    stored.retain(|it| matches!(it, Stored::Member { .. }));
    assert!(stored.len() == 5 && stored.iter().all(is_incomplete));
}

#[test]
fn a_log_that_the_disk_refuses_in_part_is_kept() {
    let files = files(3, HOST);
    let (disk, segment) = (disk_with(&files), first_with(&files, "log"));
    disk.spoil_start(&segment);
    assert!(start(disk.clone(), HOST).unexplained.contains(&"log/refused-0".into()));
    assert!(disk.open(&Path::new("log/refused-0").join(segment.file_name().unwrap())).is_ok());
}

#[test]
fn a_kept_log_that_reads_again_is_converted_and_taken_back() {
    let kept =
        |path: &Path| path.strip_prefix("log").map_or(path.into(), |it| Path::new("log/refused-0").join(it));
    for files in [3, 4, 5].map(|version| files(version, HOST)) {
        let aside = files.iter().map(|(path, bytes)| (kept(path), bytes.clone())).collect();
        assert!(start(disk_with(&aside), HOST).entries == start(disk_with(&files), HOST).entries);
    }
}

#[test]
fn another_hosts_log_and_an_old_log_copied_over_a_new_one_are_refused_unchanged() {
    let old = files(3, HOST);
    let disk = disk_with(&old);
    assert!(migrate(&disk, 1).unwrap_err().to_string().contains("that host 3 wrote"));
    assert!(files_on(&disk) == old);

    migrate(&disk, HOST).unwrap();
    let both = files_on(&disk).into_iter().chain(old).collect();
    let disk = disk_with(&both);
    assert!(migrate(&disk, HOST).unwrap_err().to_string().contains("two versions"));
    assert!(files_on(&disk) == both);
}
