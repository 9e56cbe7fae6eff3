//! How host calls read and write the app's memory.

use std::ops::Range;

use wasmtime::AsContextMut;

use crate::{PAGE, failure::Failure, membrane::Membrane};

pub(crate) type Caller<'a> = wasmtime::Caller<'a, Membrane>;

/// The app's memory during a host call.
pub(crate) struct Guest<'a>(&'a [u8]);

impl Guest<'_> {
    pub fn read(&self, at: u32, len: u32) -> Result<&[u8], Failure> {
        self.0.get(span(at, len)).ok_or(Failure::BadPointer { at, len })
    }
}

fn span(at: u32, len: u32) -> Range<usize> {
    at as usize..at as usize + len as usize
}

fn split(caller: &mut impl AsContextMut<Data = Membrane>) -> (&mut [u8], &mut Membrane) {
    caller.as_context().data().memory.expect("an instance has its memory").data_and_store_mut(caller)
}

pub(crate) fn reading<'a>(caller: &'a mut Caller) -> (Guest<'a>, &'a mut Membrane) {
    let (bytes, membrane) = split(caller);
    (Guest(bytes), membrane)
}

/// The only way for a host call to write to the app's memory, because a cut must learn of every write.
pub(crate) fn writing(
    caller: &mut impl AsContextMut<Data = Membrane>,
    at: u32,
    len: u32,
) -> Result<(&mut [u8], &mut Membrane), Failure> {
    let span = span(at, len);
    if let Some(cards) = caller.as_context().data().cards
        && let Some(cards) = cards.data_mut(&mut *caller).get_mut(span.start / PAGE..span.end.div_ceil(PAGE))
    {
        cards.fill(1);
    }
    let (bytes, membrane) = split(caller);
    Ok((bytes.get_mut(span).ok_or(Failure::BadPointer { at, len })?, membrane))
}

pub(crate) fn write(
    caller: &mut impl AsContextMut<Data = Membrane>,
    at: u32,
    bytes: &[u8],
) -> Result<(), Failure> {
    writing(caller, at, bytes.len() as u32)?.0.copy_from_slice(bytes);
    Ok(())
}

/// Copies as much of `source`, from `offset` on, as fits in `capacity`, and says how much that was.
pub(crate) fn write_part(
    caller: &mut Caller,
    at: u32,
    capacity: u32,
    source: &[u8],
    offset: u64,
) -> Result<u32, Failure> {
    let rest = source.get(offset as usize..).unwrap_or_default();
    let part = &rest[..rest.len().min(capacity as usize)];
    write(caller, at, part)?;
    Ok(part.len() as u32)
}
