//! Finds an old log's segments among the files of its directory, and puts them in order.

use std::io;
use std::path::{Path, PathBuf};

use statite_store::Disk;
use xxhash_rust::xxh3::xxh3_64;

use super::segment::{Contents, Header, Segment, read_block, words};

const BOUNDS: &str = "statite.bounds";
const UNUSED: &str = "statite.unused";
/// Where the two copies are in the first sector, of a header and of the bounds alike.
const COPIES: [usize; 2] = [0, 256];
/// Where a segment has the header of the one before, and the bounds have that of the newest.
const BACKUP: usize = 128;

#[derive(Default)]
pub struct Chain {
    /// Oldest first, and one for each number.
    pub segments: Vec<Segment>,
    pub bounds: Bounds,
    /// The segments, the spares and the bounds.
    pub files: Vec<PathBuf>,
    pub duplicates: Vec<PathBuf>,
    /// Files that may be segments, and whose first sector the disk refuses.
    pub unread: Vec<PathBuf>,
    pub has_later_version: bool,
}

/// Zeros if the file is missing or damaged. Version 1 has none.
#[derive(Default)]
pub struct Bounds {
    /// Neither this segment nor a later one has been reclaimed.
    pub oldest: u64,
    /// A segment, and an offset up to which it has been synced.
    pub end: (u64, u64),
}

impl Chain {
    pub fn find(disk: &dyn Disk, directory: &Path) -> io::Result<Self> {
        let (mut chain, mut backups, mut headerless) = (Self::default(), Vec::new(), Vec::new());
        for path in disk.list(directory)? {
            let name = path.file_name().and_then(|name| name.to_str()).unwrap_or_default();
            if name == UNUSED || name == BOUNDS {
                if let (BOUNDS, Ok(sector)) = (name, first_sector(disk, &path)?) {
                    chain.bounds =
                        COPIES.into_iter().find_map(|at| decode_bounds(&sector[at..])).unwrap_or_default();
                    backups.extend(Header::decode(&sector[BACKUP..]));
                }
                chain.files.push(path);
            } else if is_segment_name(name) {
                let sector = first_sector(disk, &path)?;
                let decode = |at: usize| Header::decode(&sector.as_ref().ok()?[at..]);
                backups.extend(decode(BACKUP));
                match COPIES.into_iter().find_map(decode) {
                    Some(header) => chain.segments.push(Segment { path, header, end: 0 }),
                    None => {
                        chain.has_later_version |= sector.as_ref().is_ok_and(is_of_later_version);
                        headerless.push((path, sector.map(|sector| is_blank(&sector))));
                    }
                }
            }
        }
        // A reclaimed segment keeps its frames too, and must stay a spare.
        let first = chain.segments.iter().map(|it| it.header.number).min().unwrap_or(0);
        let oldest = if chain.bounds.oldest > 0 { chain.bounds.oldest } else { first };
        for header in backups.into_iter().filter(|header| header.number >= oldest) {
            if chain.segments.iter().all(|it| it.header.number != header.number) {
                chain.segments.extend(find_frames_of(disk, header, &mut headerless)?);
            }
        }
        for (path, is_blank) in headerless {
            match is_blank {
                Ok(is_blank) => chain.files.extend(is_blank.then_some(path)),
                // Other segments show whether this one is missing from the log. Without any, the store decides.
                Err(_) => chain.unread.push(path),
            }
        }
        chain.put_in_order();
        chain.files.extend(chain.segments.iter().map(|segment| segment.path.clone()));
        Ok(chain)
    }

    /// Of two segments with one number, the one that another names as its predecessor is taken.
    fn put_in_order(&mut self) {
        let named: Vec<_> = self.segments.iter().map(|segment| segment.header.previous.0).collect();
        self.segments.sort_by_key(|it| (it.header.number, !named.contains(&it.header.salt)));
        self.segments.dedup_by(|later, kept| {
            let repeats = later.header.number == kept.header.number;
            self.duplicates.extend(repeats.then(|| later.path.clone()));
            repeats
        });
    }
}

fn is_segment_name(name: &str) -> bool {
    let is_digit = |byte: u8| matches!(byte, b'0'..=b'9' | b'a'..=b'f');
    name.strip_suffix(".log").is_some_and(|stem| stem.len() == 16 && stem.bytes().all(is_digit))
}

/// The inner error is the disk's refusal of that sector.
fn first_sector(disk: &dyn Disk, path: &Path) -> io::Result<io::Result<[u8; 512]>> {
    let (file, mut sector) = (disk.open(path)?, [0; 512]);
    Ok(read_block(&*file, 0, &mut sector).map(|_| sector))
}

/// A header has hundreds of bits set, so one that has flipped in a spare does not make it a lost segment.
fn is_blank(sector: &[u8; 512]) -> bool {
    COPIES.iter().all(|&at| sector[at..at + 80].iter().map(|byte| byte.count_ones()).sum::<u32>() <= 1)
}

/// The first eight words are laid out alike in every version.
fn is_of_later_version(sector: &[u8; 512]) -> bool {
    let is_later =
        |bytes: &[u8]| words::<8>(bytes).is_some_and(|it| it[1] > 3 && it[7] == xxh3_64(&bytes[..56]));
    COPIES.iter().any(|&at| is_later(&sector[at..]))
}

fn decode_bounds(bytes: &[u8]) -> Option<Bounds> {
    let [oldest, segment, offset, checksum] = words(bytes)?;
    (checksum == xxh3_64(&bytes[..24])).then_some(Bounds { oldest, end: (segment, offset) })
}

/// Takes the file that has frames under this header out of `candidates`.
fn find_frames_of<T>(
    disk: &dyn Disk,
    header: Header,
    candidates: &mut Vec<(PathBuf, T)>,
) -> io::Result<Option<Segment>> {
    for n in 0..candidates.len() {
        if header.frames(&Contents::read(disk, &candidates[n].0)?.bytes, u64::MAX).next().is_some() {
            return Ok(Some(Segment { path: candidates.remove(n).0, header, end: 0 }));
        }
    }
    Ok(None)
}
