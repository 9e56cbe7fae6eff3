use std::time::SystemTime;

use statite_cluster::ClusterFile;
use statite_net::ClusterKey;
use statite_protocol::{Rank, Term};
use tempfile::TempDir;

use super::format::HEADER_BYTES;
use super::*;

const NUMBER: u64 = 9 << 32;

struct Disk {
    root: TempDir,
    cluster: ClusterFile,
}

impl Disk {
    fn new() -> Self {
        let authority = ClusterKey::generate().authority();
        let cluster = ClusterFile::new(authority, SystemTime::now(), <_>::default(), <_>::default());
        Self { root: tempfile::tempdir().unwrap(), cluster }
    }

    fn claim(&self, station: &str) -> Result<Directory, StationError> {
        Directory::claim(self.root.path(), station.parse().unwrap(), &self.cluster)
    }

    /// Also returns whether damage is reported.
    fn start(&self) -> Result<(Records, RecordFile, bool), StationError> {
        let directory = self.claim("farm/1")?;
        let (records, file) = open(&directory, &[2, 5].into())?;
        directory.mark()?;
        Ok((records, file, directory.has_kept_damage()))
    }

    fn only_file(&self) -> PathBuf {
        let [file] = self.claim("farm/1").unwrap().files(EXTENSION).unwrap().try_into().unwrap();
        file
    }
}

fn record(session: u8, generation: u64) -> (SessionId, StationRecord) {
    (
        SessionId([session; 16]),
        StationRecord { generation: Term(generation), is_relied_on: true, ..<_>::default() },
    )
}

/// A file of three records, of which two are synced, and the offset at which each ends.
fn two_of_three_synced() -> (Vec<u8>, [usize; 3]) {
    let mut bytes = vec![0; HEADER_BYTES];
    let ends = [1, 2, 3].map(|session| {
        let (session, record) = record(session, 7);
        format::append_frame(&mut bytes, NUMBER, 0, &Frame::Record(session, &record));
        bytes.len()
    });
    let header = format::header(ends[1] as u64);
    bytes[..header.len()].copy_from_slice(&header);
    (bytes, ends)
}

#[test]
fn a_flipped_bit_costs_one_record_and_is_damage_only_if_that_was_synced() {
    let (whole, ends) = two_of_three_synced();
    for offset in (0..format::header(0).len()).chain(HEADER_BYTES..whole.len()) {
        for bit in 0..8 {
            let mut bytes = whole.clone();
            bytes[offset] ^= 1 << bit;
            let contents = format::parse(&bytes, NUMBER).ok().unwrap();
            assert_eq!(contents.frames.len(), if offset < HEADER_BYTES { 3 } else { 2 });
            assert_eq!(contents.before_damage.is_some(), offset < ends[1], "at {offset}");
        }
    }
}

#[test]
fn a_short_file_is_damaged_only_if_it_lacks_what_was_synced() {
    let (whole, ends) = two_of_three_synced();
    for length in 0..=whole.len() {
        let contents = format::parse(&whole[..length], NUMBER).ok().unwrap();
        assert_eq!(contents.frames.len(), ends.iter().filter(|&&end| end <= length).count());
        assert_eq!(contents.before_damage.is_some(), length < ends[1], "at {length}");
    }
}

#[test]
fn damage_is_kept_and_reported_and_only_later_records_are_relied_on() {
    let (disk, (mut bytes, ends)) = (Disk::new(), two_of_three_synced());
    disk.start().unwrap();
    bytes[ends[1] - 1] ^= 1;
    let path = disk.root.path().join(format!("{NUMBER:016x}.{EXTENSION}"));
    fs::write(&path, &bytes).unwrap();
    for _restart in 0..2 {
        let (records, _, is_reported) = disk.start().unwrap();
        assert_eq!(
            Vec::from_iter(records.iter().map(|(id, it)| (id.0[0], it.is_relied_on))),
            [(1, false), (3, true)]
        );
        assert!(is_reported && fs::read(path.with_extension(DAMAGED)).unwrap() == bytes);
    }
}

#[test]
fn the_latest_record_outlasts_restarts_and_a_deleted_file_is_not_a_new_disk() {
    let disk = Disk::new();
    let (_, mut file, is_reported) = disk.start().unwrap();
    assert!(!is_reported);
    for generation in [4, 5] {
        file.append(&Records::from([record(1, generation)]), Vec::new()).unwrap();
    }
    for _restart in 0..2 {
        let (records, _, is_reported) = disk.start().unwrap();
        assert_eq!((records, is_reported), ([record(1, 5)].into(), false));
    }
    fs::remove_file(disk.only_file()).unwrap();
    assert!(disk.start().unwrap().2);
}

#[test]
fn a_mark_that_is_written_alone_raises_its_record_after_a_restart() {
    let (disk, (session, earlier)) = (Disk::new(), record(1, 4));
    let (mut file, mark) = (disk.start().unwrap().1, Rank { generation: Term(5), ..Rank::default() });
    file.append([(&session, &earlier)], Vec::new()).unwrap();
    file.append([], vec![(session, mark)]).unwrap();
    let raised = StationRecord { generation: Term(5), mark: Some(mark), ..earlier };
    assert_eq!(disk.start().unwrap().0, [(session, raised)].into());
}

#[test]
fn a_later_format_is_refused_and_left_as_it_is() {
    let disk = Disk::new();
    disk.start().unwrap();
    fs::write(disk.only_file(), format::header_of(5, 0)).unwrap();
    assert!(matches!(disk.start(), Err(StationError::OtherFormat(_))));
    assert_eq!(fs::read(disk.only_file()).unwrap(), format::header_of(5, 0));
}

#[test]
fn a_directory_serves_one_station_of_one_cluster_in_one_process() {
    let mut disk = Disk::new();
    disk.start().unwrap();
    for other in ["farm/2", "north/1"] {
        assert!(matches!(disk.claim(other), Err(StationError::OtherStation { .. })));
    }
    let running = disk.claim("farm/1").unwrap();
    assert!(matches!(disk.claim("farm/1"), Err(StationError::InUse(_))));
    let _inherited_by_a_child = running.handle.try_clone().unwrap();
    drop(running);
    disk.cluster = Disk::new().cluster;
    assert!(matches!(disk.claim("farm/1"), Err(StationError::OtherCluster(_))));
}

/// R1361.
#[test]
fn a_frame_from_another_file_or_another_offset_is_not_read() {
    let (bytes, ends) = two_of_three_synced();
    let count = |bytes: &[u8], number| format::parse(bytes, number).ok().unwrap().frames.len();
    assert_eq!(count(&bytes, NUMBER + 1), 0);
    assert_eq!(count(&[&bytes, &bytes[HEADER_BYTES..ends[0]]].concat(), NUMBER), 3);
}

/// R1220.
#[test]
fn an_earlier_builds_record_makes_up_only_for_revoked_stations_that_its_list_skips() {
    let (disk, (session, mut record)) = (Disk::new(), record(1, 4));
    record.stations = [1, 4].into();
    let mut body = statite_protocol::wire::encode(&Frame::Record(session, &record))[1..].to_vec();
    body.truncate(body.len() - 2);
    let mut bytes = format::header_of(format::EARLIER_VERSION, 0);
    bytes.resize(HEADER_BYTES, 0);
    let (length, checksum) = (body.len() as u32, xxhash_rust::xxh3::xxh3_64(&body));
    bytes.extend([&b"\xF5REC"[..], &length.to_le_bytes(), &checksum.to_le_bytes(), &body].concat());
    fs::write(disk.root.path().join("0000000000000001.records"), bytes).unwrap();
    record.revoked = [2].into();
    for _restart in 0..2 {
        assert_eq!(disk.start().unwrap().0, [(session, record.clone())].into());
    }
}

#[test]
fn a_file_that_is_written_over_an_earlier_one_has_none_of_its_records() {
    let disk = Disk::new();
    let (_, mut first, _) = disk.start().unwrap();
    let directory = disk.claim("farm/1").unwrap();
    first.append(&Records::from([record(1, 4), record(2, 4)]), Vec::new()).unwrap();
    first.sync().unwrap();
    let (number, length) = (first.number, first.length);
    first.keep_as_spare(&directory).unwrap();
    let mut next = RecordFile::create(&directory, number, 0).unwrap();
    next.append(&Records::from([record(1, 5)]), Vec::new()).unwrap();
    next.sync().unwrap();
    drop(directory);
    assert_eq!(fs::metadata(disk.only_file()).unwrap().len(), length);
    let (records, _, is_reported) = disk.start().unwrap();
    assert_eq!((records, is_reported), ([record(1, 5)].into(), false));
}

#[test]
fn room_that_was_written_in_advance_is_no_damage_and_hides_none() {
    for is_cut_short in [false, true] {
        let disk = Disk::new();
        let (first, directory) = (disk.start().unwrap().1, disk.claim("farm/1").unwrap());
        let number = first.number;
        first.keep_as_spare(&directory).unwrap();
        let mut next = RecordFile::create(&directory, number, 1 << 16).unwrap();
        next.append(&Records::from([record(1, 5)]), Vec::new()).unwrap();
        next.sync().unwrap();
        drop(directory);
        let mut bytes = fs::read(disk.only_file()).unwrap();
        assert_eq!(bytes.len(), 1 << 16);
        if is_cut_short {
            bytes[HEADER_BYTES..].fill(0);
            fs::write(disk.only_file(), bytes).unwrap();
        }
        let (records, _, is_reported) = disk.start().unwrap();
        assert_eq!((records.is_empty(), is_reported), (is_cut_short, is_cut_short));
    }
}
