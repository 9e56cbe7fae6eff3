//! The calls that emit transient outputs.

use bytes::Bytes;
use statite_protocol::{ClientId, Emission, MAX_TRANSIENT, Track, Transient};
use wasmtime::{Linker, Result};

use super::native::status;
use crate::{
    abi::{Declined, MODULE},
    access::{Caller, reading},
    membrane::Membrane,
};

pub(super) fn define(linker: &mut Linker<Membrane>) -> Result<()> {
    linker
        .func_wrap(MODULE, "send_transient", |caller: Caller, to, track, dependent, at, len| {
            call(caller, Some(ClientId(to)), track, dependent, at, len)
        })?
        .func_wrap(MODULE, "broadcast_transient", |caller: Caller, track, dependent, at, len| {
            call(caller, None, track, dependent, at, len)
        })?;
    Ok(())
}

fn call(
    mut caller: Caller,
    to: Option<ClientId>,
    track: u32,
    dependent: u32,
    at: u32,
    len: u32,
) -> Result<i32> {
    let (guest, membrane) = reading(&mut caller);
    Ok(status(emit(membrane, to, track, dependent != 0, guest.read(at, len)?)))
}

fn emit(
    membrane: &mut Membrane,
    to: Option<ClientId>,
    track: u32,
    is_dependent: bool,
    payload: &[u8],
) -> Result<(), Declined> {
    let track = Track::try_from(track).map_err(|_| Declined::Invalid)?;
    if payload.len() > MAX_TRANSIENT {
        return Err(Declined::TooLarge);
    }
    membrane.charge_emitted_bytes(payload.len())?;
    let payload = Bytes::copy_from_slice(payload);
    membrane.turn.emitted.push(Emission::Transient(Transient { to, track, is_dependent, payload }));
    Ok(())
}
