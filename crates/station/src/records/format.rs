//! The bytes of a file of records. `docs/formats.md` describes them.

use serde::{Deserialize, Serialize};
use statite_protocol::wire::{self, since7};
use statite_protocol::{Rank, SessionId, StationRecord};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

const MAGIC: &[u8; 8] = b"STATREC\n";
/// The records of version 3 lack [`StationRecord::request`].
const VERSION: u64 = 4;
/// Its checksums cover only the body, and its records lack [`StationRecord::revoked`] too.
pub(super) const EARLIER_VERSION: u64 = 2;
/// The header is rewritten in place, so it has a sector to itself.
pub(super) const HEADER_BYTES: usize = 4096;
/// Begins each frame, so that the next one can be found after damage.
const MARKER: &[u8; 4] = b"\xF5REC";

/// The checksums hold, so another build wrote it.
pub(super) struct OtherFormat;

/// `R` is a [`StationRecord`] or a reference to one.
#[derive(Serialize, Deserialize)]
pub(super) enum Frame<R = Box<StationRecord>> {
    /// Replaces the session's record.
    Record(SessionId, R),
    /// Raises these sessions' marks.
    Marks(Vec<(SessionId, Rank)>),
}

#[derive(Default)]
pub(super) struct Contents {
    pub frames: Vec<Frame>,
    pub is_of_earlier_version: bool,
    /// If bytes that had been synced are wrong or missing, how many of the frames precede the last of those bytes.
    pub before_damage: Option<usize>,
}

/// `synced` is a length up to which the file is durable already. Whatever is wrong beyond it may be a torn write.
pub(super) fn header(synced: u64) -> Vec<u8> {
    header_of(VERSION, synced)
}

pub(super) fn header_of(version: u64, synced: u64) -> Vec<u8> {
    let mut header = [*MAGIC, version.to_le_bytes(), synced.to_le_bytes()].concat();
    header.extend(xxh3_64(&header).to_le_bytes());
    header
}

/// The lower half is random, so that a directory which was emptied or put back does not use a number again.
pub(super) fn number_after(last: u64) -> u64 {
    (last | u64::from(u32::MAX)) + 1 + u64::from(rand::random::<u32>())
}

/// After a power cut, the end of a file can hold blocks of a deleted one. So a frame is valid only in its own place.
fn checksum(body: &[u8], file_number: u64, offset: u64) -> u64 {
    xxh3_64_with_seed(body, xxh3_64_with_seed(&offset.to_le_bytes(), file_number))
}

/// `bytes` will be written at `offset` in the file with this number.
pub(super) fn append_frame(
    bytes: &mut Vec<u8>,
    file_number: u64,
    offset: u64,
    frame: &Frame<&StationRecord>,
) {
    let encoded = wire::encode(frame);
    // A frame of version 6 begins with its tag, which is lower than any version.
    let body = encoded.strip_prefix(&[wire::OLDEST_WRITTEN]).unwrap_or(&encoded);
    let checksum = checksum(body, file_number, offset + bytes.len() as u64);
    bytes.extend(MARKER);
    bytes.extend((body.len() as u32).to_le_bytes());
    bytes.extend(checksum.to_le_bytes());
    bytes.extend(body);
}

fn decode_frame(body: &[u8]) -> Option<Frame> {
    if body.first() > Some(&wire::OLDEST_WRITTEN) {
        return wire::decode(body).ok();
    }
    // In postcard a zero is an empty set or `None`, here for the fields that earlier versions lack. After a whole frame it
    // is ignored.
    since7::as_version(wire::OLDEST_WRITTEN, || postcard::from_bytes(&[body, &[0, 0]].concat()).ok())
}

pub(super) fn parse(file: &[u8], number: u64) -> Result<Contents, OtherFormat> {
    // Without a header, all that is there may have been synced, and more.
    let likely_version = if number > u32::MAX.into() { VERSION } else { EARLIER_VERSION };
    let (version, synced) = parse_header(file)?.unwrap_or((likely_version, u64::MAX));
    let is_of_earlier_version = version == EARLIER_VERSION;
    let (mut contents, mut offset) =
        (Contents { is_of_earlier_version, ..Contents::default() }, HEADER_BYTES);
    while offset < file.len() {
        let expected =
            |body| if is_of_earlier_version { xxh3_64(body) } else { checksum(body, number, offset as u64) };
        if let Some((_, body, rest)) =
            split_frame(&file[offset..]).filter(|&(found, body, _)| found == expected(body))
        {
            contents.frames.push(decode_frame(body).ok_or(OtherFormat)?);
            offset = file.len() - rest.len();
        } else {
            if (offset as u64) < synced {
                contents.before_damage = Some(contents.frames.len());
            }
            offset += 1;
        }
    }
    if (file.len() as u64) < synced {
        contents.before_damage = Some(contents.frames.len());
    }
    Ok(contents)
}

/// The version and the synced length, unless the header is damaged.
pub(super) fn parse_header(file: &[u8]) -> Result<Option<(u64, u64)>, OtherFormat> {
    let [_, version, synced, ..] = *file.as_chunks().0 else { return Ok(None) };
    let [version, synced] = [version, synced].map(u64::from_le_bytes);
    match file.starts_with(&header_of(version, synced)) {
        true if !(EARLIER_VERSION..=VERSION).contains(&version) => Err(OtherFormat),
        is_whole => Ok(is_whole.then_some((version, synced))),
    }
}

/// The checksum and the body of the frame that begins here, and what follows it.
fn split_frame(bytes: &[u8]) -> Option<(u64, &[u8], &[u8])> {
    let (length, rest) = bytes.strip_prefix(MARKER)?.split_first_chunk()?;
    let (checksum, rest) = rest.split_first_chunk()?;
    let (body, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    Some((u64::from_le_bytes(*checksum), body, rest))
}
