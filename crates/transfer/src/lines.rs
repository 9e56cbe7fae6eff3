//! The stream that brings a copy from one of a donor's cuts to the next.
//!
//! After a hash and a base without pages, it has batches of changed lines, an empty batch, and a hash of the batches. A batch is compressed
//! with LZ4, and holds runs of lines: the distance in lines from the end of the last run, and the bytes.

use std::io::{self, Read, Write};

use statite_membrane::{LINE, Lines};
use statite_store::CHUNK;
use statite_sys::give_way;
use xxhash_rust::xxh3::Xxh3;

/// A batch ends with the run that passes `CHUNK`, and compression can add a little.
const LARGEST_BATCH: usize = 2 * CHUNK;

pub(crate) fn write(lines: &Lines, memory: &[u8], output: &mut impl Write) -> io::Result<()> {
    let (mut runs, mut reached, mut hash) = (lines.runs().peekable(), 0, Xxh3::new());
    let (mut batch, mut packed) = (Vec::new(), vec![0; LARGEST_BATCH]);
    while runs.peek().is_some() {
        batch.clear();
        while let Some(run) = runs.next_if(|_| batch.len() < CHUNK) {
            let gap = (run.start - std::mem::replace(&mut reached, run.end)) / LINE;
            batch = postcard::to_extend(&(gap as u32, run.len()), batch).map_err(io::Error::other)?;
            batch.extend_from_slice(&memory[run]);
        }
        hash.update(&batch);
        let len = lz4_flex::block::compress_into(&batch, &mut packed).map_err(io::Error::other)?;
        output.write_all(&(len as u32).to_le_bytes())?;
        output.write_all(&packed[..len])?;
        give_way();
    }
    output.write_all(&0u32.to_le_bytes())?;
    output.write_all(&hash.digest128().to_le_bytes())
}

/// After an error the memory holds nothing of use.
pub(crate) fn apply(input: &mut impl Read, memory: &mut [u8]) -> io::Result<()> {
    let damaged = || io::Error::new(io::ErrorKind::InvalidData, "the changed lines are damaged");
    let (mut batch, mut packed) = (vec![0; LARGEST_BATCH], vec![0; LARGEST_BATCH]);
    let (mut reached, mut hash) = (0, Xxh3::new());
    while let len @ 1.. = u32::from_le_bytes(take(input)?) {
        let packed = packed.get_mut(..len as usize).ok_or_else(damaged)?;
        input.read_exact(packed)?;
        let len = lz4_flex::block::decompress_into(packed, &mut batch).map_err(|_| damaged())?;
        let mut rest = &batch[..len];
        hash.update(rest);
        while !rest.is_empty() {
            let ((gap, bytes), after): ((u32, &[u8]), _) =
                postcard::take_from_bytes(rest).map_err(|_| damaged())?;
            let start = reached + gap as usize * LINE;
            (reached, rest) = (start + bytes.len(), after);
            memory.get_mut(start..reached).ok_or_else(damaged)?.copy_from_slice(bytes);
        }
        give_way();
    }
    if u128::from_le_bytes(take(input)?) == hash.digest128() { Ok(()) } else { Err(damaged()) }
}

pub(crate) fn take<const N: usize>(input: &mut impl Read) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    input.read_exact(&mut bytes).map(|()| bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stream(earlier: &[u8], later: &[u8]) -> Vec<u8> {
        let mut stream = Vec::new();
        write(&Lines::between(earlier, later), later, &mut stream).unwrap();
        stream
    }

    #[test]
    fn any_pattern_of_changes_arrives() {
        for step in [1, 15, 16, 17, 33, 1024, 5000, usize::MAX] {
            let (mut earlier, mut later) = (vec![0; 4 * CHUNK], vec![0; 4 * CHUNK]);
            later.iter_mut().rev().step_by(step).for_each(|byte| *byte = rand::random::<u8>() | 1);
            apply(&mut &stream(&earlier, &later)[..], &mut earlier).unwrap();
            assert!(earlier == later, "every {step} bytes");
        }
    }

    #[test]
    fn damage_is_an_error_or_harmless() {
        let later = Vec::from_iter((0..8192).map(|n| u8::from(n % 700 == 0)));
        let whole = stream(&[], &later);
        for at in 0..whole.len() {
            assert!(apply(&mut &whole[..at], &mut [0; 8192]).is_err());
            for bit in 0..8 {
                let (mut damaged, mut memory) = (whole.clone(), vec![0; 8192]);
                damaged[at] ^= 1 << bit;
                assert!(apply(&mut &damaged[..], &mut memory).is_err() || memory == later);
            }
        }
    }
}
