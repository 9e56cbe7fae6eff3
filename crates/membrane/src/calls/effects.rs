//! The calls of `statite_v1` that make effects and read their answers.

use statite_protocol::{Effect, Method, ServiceName};
use wasmtime::{Linker, Result};

use crate::{
    Capability,
    abi::{Declined, MODULE},
    access::{Caller, reading, write_part},
    effects::{Body, checked_header, checked_path},
    limits,
    membrane::Membrane,
};

/// Of `struct statite_request`, and of `struct statite_header`.
const REQUEST_BYTES: u32 = 56;
const HEADER_BYTES: u32 = 16;

pub(super) fn define(linker: &mut Linker<Membrane>) -> Result<()> {
    linker
        .func_wrap(MODULE, "effect", effect)?
        .func_wrap(MODULE, "effect_request", effect_request)?
        .func_wrap(MODULE, "effect_give_up", effect_give_up)?
        .func_wrap(MODULE, "answer_is_cut", |caller: Caller| u32::from(caller.data().turn.answer.is_cut))?
        .func_wrap(MODULE, "answer_offset", |caller: Caller| caller.data().turn.answer.offset)?
        .func_wrap(MODULE, "answer_headers", answer_headers)?;
    Ok(())
}

fn number(result: Result<u64, Declined>) -> i64 {
    result.map_or_else(|declined| declined as i64, |number| number as i64)
}

fn effect(mut caller: Caller, path: u32, path_len: u32, body: u32, body_len: u32) -> Result<i64> {
    let (guest, membrane) = reading(&mut caller);
    let (path, body) =
        (guest.read(path, path_len)?, Body { bytes: guest.read(body, body_len)?, lent_at: None });
    let effect = checked_path(path).map(|path| Effect { path, ..Effect::default() });
    Ok(number(effect.and_then(|effect| membrane.effect(effect, body, None))))
}

/// A structure's fields, two of 32 bits at a time. Most pairs are an address and a length.
fn pairs<const N: usize>(bytes: &[u8]) -> [(u32, u32); N] {
    let word = |place: usize| u32::from_le_bytes(bytes.as_chunks().0[place]);
    std::array::from_fn(|pair| (word(2 * pair), word(2 * pair + 1)))
}

fn effect_request(mut caller: Caller, at: u32) -> Result<i64> {
    let (guest, membrane) = reading(&mut caller);
    let read = |(at, len)| guest.read(at, len);
    let [service, method, path, (headers_at, header_count), body, (answer_limit, lends_body), (low, high)] =
        pairs(read((at, REQUEST_BYTES))?);
    if header_count > limits::HEADERS || answer_limit as usize > limits::BODY_BYTES {
        return Ok(Declined::TooLarge as i64);
    }
    let mut headers = Vec::new();
    for header in read((headers_at, header_count * HEADER_BYTES))?.chunks(HEADER_BYTES as usize) {
        let [name, value] = pairs(header);
        headers.push((read(name)?, read(value)?));
    }
    if headers.iter().map(|(name, value)| name.len() + value.len()).sum::<usize>() > limits::HEADER_BYTES {
        return Ok(Declined::TooLarge as i64);
    }
    let deadline = Some(u64::from(high) << 32 | u64::from(low)).filter(|&deadline| deadline != 0);
    if deadline.is_some() && !membrane.grants(Capability::Clock) {
        return Ok(Declined::Invalid as i64);
    }
    let effect = described(read(service)?, read(method)?, read(path)?, &headers, answer_limit);
    let body = Body { bytes: read(body)?, lent_at: (lends_body != 0).then_some(body.0) };
    Ok(number(effect.and_then(|effect| membrane.effect(effect, body, deadline))))
}

fn described(
    service: &[u8],
    method: &[u8],
    path: &[u8],
    headers: &[(&[u8], &[u8])],
    answer_limit: u32,
) -> Result<Effect, Declined> {
    Ok(Effect {
        service: ServiceName::new(str::from_utf8(service).or(Err(Declined::NotFound))?),
        method: str::from_utf8(method).ok().and_then(Method::named).ok_or(Declined::Invalid)?,
        path: checked_path(path)?,
        headers: headers.iter().map(|(name, value)| checked_header(name, value)).collect::<Result<_, _>>()?,
        answer_limit: Some(if answer_limit == 0 { limits::MESSAGE_BYTES as u32 } else { answer_limit }),
        ..Effect::default()
    })
}

fn effect_give_up(mut caller: Caller, effect: u64) -> i32 {
    number(caller.data_mut().give_up(effect).map(|()| 0)) as i32
}

fn answer_headers(mut caller: Caller, at: u32, capacity: u32) -> Result<u32> {
    let headers = caller.data().turn.answer.headers.clone();
    write_part(&mut caller, at, capacity, headers.as_bytes(), 0)?;
    Ok(headers.len() as u32)
}
