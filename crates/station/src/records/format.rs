//! The bytes of a file of records. `docs/formats.md` describes them.

use serde::{Deserialize, Serialize};
use statite_protocol::{Rank, SessionId, StationRecord};
use xxhash_rust::xxh3::xxh3_64;

const MAGIC: &[u8; 8] = b"STATREC\n";
const VERSION: u64 = 2;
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

pub(super) fn append_frame(bytes: &mut Vec<u8>, frame: &Frame<&StationRecord>) {
    let body = postcard::to_stdvec(frame).expect("every sequence in it knows its length");
    bytes.extend(MARKER);
    bytes.extend((body.len() as u32).to_le_bytes());
    bytes.extend(xxh3_64(&body).to_le_bytes());
    bytes.extend(body);
}

pub(super) fn parse(file: &[u8]) -> Result<Contents, OtherFormat> {
    // Without a header, all that is there may have been synced, and more.
    let synced = parse_header(file)?.unwrap_or(u64::MAX);
    let (mut contents, mut offset) = (Contents::default(), HEADER_BYTES);
    while offset < file.len() {
        if let Some((body, rest)) = split_frame(&file[offset..]) {
            contents.frames.push(postcard::from_bytes(body).map_err(|_| OtherFormat)?);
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

pub(super) fn parse_header(file: &[u8]) -> Result<Option<u64>, OtherFormat> {
    let [_, version, synced, ..] = *file.as_chunks().0 else { return Ok(None) };
    let [version, synced] = [version, synced].map(u64::from_le_bytes);
    match file.starts_with(&header_of(version, synced)) {
        true if version != VERSION => Err(OtherFormat),
        is_whole => Ok(is_whole.then_some(synced)),
    }
}

/// The body of the frame that begins here, and what follows it.
fn split_frame(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (length, rest) = bytes.strip_prefix(MARKER)?.split_first_chunk()?;
    let (checksum, rest) = rest.split_first_chunk()?;
    let (body, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    (xxh3_64(body) == u64::from_le_bytes(*checksum)).then_some((body, rest))
}
