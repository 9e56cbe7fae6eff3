//! The host calls by which a turn calls a named service, and reads its answer.

use std::time::Duration;

use wasmtime::{Linker, Result};

use super::native::status;
use crate::{
    abi::{Declined, MODULE},
    access::{Caller, Guest, reading, write_part},
    failure::Failure,
    limits,
    membrane::Membrane,
    services::RawCall,
};

/// The address and length of a header's name, and then of its value.
const HEADER_BYTES: u32 = 16;

pub(super) fn define(linker: &mut Linker<Membrane>) -> Result<()> {
    linker
        .func_wrap(MODULE, "call", call)?
        .func_wrap(MODULE, "call_give_up", |mut caller: Caller, call| {
            status(caller.data_mut().give_up_call(call))
        })?
        .func_wrap(MODULE, "answer_headers", answer_headers)?;
    Ok(())
}

#[expect(clippy::too_many_arguments, reason = "they are the interface's")]
fn call(
    mut caller: Caller,
    service: u32,
    service_len: u32,
    method: u32,
    method_len: u32,
    path: u32,
    path_len: u32,
    headers: u32,
    header_count: u32,
    body: u32,
    body_len: u32,
    timeout: u64,
) -> Result<i64> {
    if header_count > limits::CALL_HEADERS {
        return Ok(Declined::TooLarge as i64);
    }
    let (guest, membrane) = reading(&mut caller);
    let number = membrane.call(&RawCall {
        service: guest.read(service, service_len)?,
        method: guest.read(method, method_len)?,
        path: guest.read(path, path_len)?,
        headers: read_headers(&guest, headers, header_count)?,
        body: guest.read(body, body_len)?,
        timeout: (timeout > 0).then(|| Duration::from_nanos(timeout)),
    })?;
    Ok(number.map_or_else(|declined| declined as i64, |number| number as i64))
}

fn read_headers<'a>(guest: &'a Guest, at: u32, count: u32) -> Result<Vec<[&'a [u8]; 2]>, Failure> {
    let (words, _) = guest.read(at, count * HEADER_BYTES)?.as_chunks();
    let header = |words: &[[u8; 4]; 4]| {
        let [name, name_len, value, value_len] = words.map(u32::from_le_bytes);
        Ok([guest.read(name, name_len)?, guest.read(value, value_len)?])
    };
    words.as_chunks().0.iter().map(header).collect()
}

/// Each is a line of the form `name: value`.
fn answer_headers(mut caller: Caller, at: u32, capacity: u32) -> Result<u32> {
    let headers = caller.data().turn.answer_headers.iter();
    let text = String::from_iter(headers.flat_map(|(name, value)| [name, ": ", value, "\n"]));
    write_part(&mut caller, at, capacity, text.as_bytes(), 0)?;
    Ok(text.len() as u32)
}
