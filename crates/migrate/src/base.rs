//! Reads a base of versions 1 to 3, and writes it again, a chunk at a time.

use std::io::{self, Read, Write};

use bytes::Bytes;
use statite_protocol::SessionId;
use statite_store::{BaseWriter, Preamble};

use crate::{convert, invalid, v3};

const PAGE: usize = 4096;
const CHUNK: usize = 64 * PAGE;
/// In place of a chunk's number: the hash follows.
const END: u32 = u32::MAX;

/// Whether a file that starts so is a base of an earlier version.
pub fn is_old(start: &[u8]) -> bool {
    matches!(start.strip_prefix(b"STATBASE"), Some([1..=3, 0, 0, 0, ..]))
}

/// The new base gets its closing hash only if the old one matches its own.
pub fn rewrite(mut input: impl Read, output: impl Write) -> io::Result<()> {
    let mut hasher = blake3::Hasher::new();
    let preamble = read_preamble(&mut input, &mut hasher)?;
    let (mut writer, mut next) = (BaseWriter::begin(output, &preamble)?, 0);
    let (mut body, mut pages, mut chunk) = (vec![0; CHUNK], vec![0; CHUNK], vec![0; CHUNK]);
    while let number = u32::from_le_bytes(take(&mut input)?)
        && number != END
    {
        let mask = u64::from_le_bytes(take(&mut input)?);
        let body_len = u32::from_le_bytes(take(&mut input)?) as usize;
        let pages = &mut pages[..mask.count_ones() as usize * PAGE];
        if number < next || body_len > pages.len() {
            return Err(invalid(format!("chunk {number} is out of order or too long")));
        }
        next = number + 1;
        if body_len == pages.len() {
            input.read_exact(pages)?;
        } else {
            input.read_exact(&mut body[..body_len])?;
            lz4_flex::block::decompress_into(&body[..body_len], pages).map_err(invalid)?;
        }
        hasher.update(&number.to_le_bytes()).update(&mask.to_le_bytes());
        hasher.update(blake3::hash(pages).as_bytes());

        let mut present = pages.chunks_exact(PAGE);
        for (n, page) in chunk.chunks_exact_mut(PAGE).enumerate() {
            page.copy_from_slice(
                (mask >> n & 1 == 1).then(|| present.next()).flatten().unwrap_or(&[0; PAGE]),
            );
        }
        writer.chunk(number as usize, &chunk)?;
    }
    check(&hasher, &mut input)?;
    writer.finish().map(drop)
}

fn read_preamble(input: &mut impl Read, hasher: &mut blake3::Hasher) -> io::Result<Preamble> {
    let (start, len, mut encoded) = (take::<12>(input)?, take(input)?, Vec::new());
    input.take(u32::from_le_bytes(len).min(256 << 20).into()).read_to_end(&mut encoded)?;
    check(hasher.update(&start).update(&len).update(&encoded), input)?;
    let (session, position, ledger, header, memory_len): (_, v3::Position, Bytes, Bytes, u64) =
        convert::whole(&encoded)?;
    let (ledger, header) = (convert::base_metadata(&ledger)?, convert::header(&header)?);
    Ok(Preamble { session: SessionId(session), position: position.into(), ledger, header, memory_len })
}

fn check(hasher: &blake3::Hasher, input: &mut impl Read) -> io::Result<()> {
    if hasher.finalize() == take::<32>(input)? { Ok(()) } else { Err(invalid("it does not match its hash")) }
}

fn take<const N: usize>(input: &mut impl Read) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    input.read_exact(&mut bytes).map(|()| bytes)
}
