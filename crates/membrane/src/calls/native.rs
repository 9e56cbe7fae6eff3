//! The calls of `statite_v1`. They only move bytes across; the membrane decides what happens.

use statite_protocol::ClientId;
use wasmtime::{Linker, Result};

use crate::{
    LogLevel,
    abi::{Declined, MODULE},
    access::{Caller, reading, write_part, writing},
    failure::Failure,
    membrane::Membrane,
};

const LONGEST_ABORT_MESSAGE: u32 = 512;

pub(super) fn define(linker: &mut Linker<Membrane>) -> Result<()> {
    linker
        .func_wrap(MODULE, "payload", payload)?
        .func_wrap(MODULE, "abort", abort)?
        .func_wrap(MODULE, "send", send)?
        .func_wrap(MODULE, "suspend", suspend)?
        .func_wrap(MODULE, "broadcast", |caller: Caller, at, len| output(caller, None, at, len))?
        .func_wrap(MODULE, "clock", |mut caller: Caller| Result::<u64>::Ok(caller.data_mut().clock()?))?
        .func_wrap(MODULE, "wall_clock", |mut caller: Caller| {
            Result::<u64>::Ok(caller.data_mut().wall_clock()?)
        })?
        .func_wrap(MODULE, "probe", |mut caller: Caller| Result::<u64>::Ok(caller.data_mut().probe()?))?
        .func_wrap(MODULE, "random", random)?
        .func_wrap(MODULE, "timer_set", timer_set)?
        .func_wrap(MODULE, "timer_cancel", timer_cancel)?
        .func_wrap(MODULE, "log", log)?
        .func_wrap(MODULE, "asset_read", asset_read)?
        .func_wrap(MODULE, "effect", effect)?
        .func_wrap(MODULE, "answer_is_cut", |caller: Caller| u32::from(caller.data().turn.is_answer_cut))?
        .func_wrap(MODULE, "export_data", export_data)?
        .func_wrap(MODULE, "hold_inputs", hold_inputs)?
        .func_wrap(MODULE, "inputs_held", inputs_held)?
        .func_wrap(MODULE, "input_continues", input_continues)?
        .func_wrap(MODULE, "input_ended", input_ended)?
        .func_wrap(MODULE, "turn_continues", turn_continues)?
        .func_wrap(MODULE, "memory_limit", memory_limit)?;
    Ok(())
}

pub(super) fn status(result: Result<(), Declined>) -> i32 {
    result.map_or_else(|declined| declined as i32, |()| 0)
}

fn payload(mut caller: Caller, at: u32, capacity: u32) -> Result<u32> {
    let len = caller.data().turn.payload.len() as u32;
    let (target, membrane) = writing(&mut caller, at, capacity.min(len))?;
    target.copy_from_slice(&membrane.turn.payload[..target.len()]);
    Ok(len)
}

fn abort(mut caller: Caller, at: u32, len: u32) -> Result<()> {
    let (guest, _) = reading(&mut caller);
    let message = String::from_utf8_lossy(guest.read(at, len.min(LONGEST_ABORT_MESSAGE))?);
    Err(Failure::Aborted(message.replace(char::is_control, " ")).into())
}

/// Returns 1 if nobody will get the output. That is not an error, for which many apps would fail their turn.
fn send(mut caller: Caller, to: u32, at: u32, len: u32) -> Result<i32> {
    let (guest, membrane) = reading(&mut caller);
    if let Err(declined) = membrane.output(Some(ClientId(to)), guest.read(at, len)?) {
        return Ok(declined as i32);
    }
    let is_gone = membrane.clients.as_ref().is_some_and(|clients| !clients.contains(&ClientId(to)));
    Ok(membrane.tape.is_gone(ClientId(to), is_gone)?.into())
}

fn suspend(mut caller: Caller, at: u32, len: u32) -> Result<()> {
    caller.data_mut().turn.asks_for_suspension = true;
    abort(caller, at, len)
}

fn output(mut caller: Caller, to: Option<ClientId>, at: u32, len: u32) -> Result<i32> {
    let (guest, membrane) = reading(&mut caller);
    Ok(status(membrane.output(to, guest.read(at, len)?)))
}

fn random(mut caller: Caller, at: u32, len: u32) -> Result<()> {
    let (target, membrane) = writing(&mut caller, at, len)?;
    Ok(membrane.random(target)?)
}

fn timer_set(mut caller: Caller, id: u64, deadline: u64) -> Result<i32> {
    if caller.data().worker.is_some() {
        return Ok(Declined::Invalid as i32);
    }
    let outcome = caller.data_mut().state.timers.set(id, deadline);
    if outcome.is_ok() {
        caller.data_mut().withdraw_kept_timer(id)?;
    }
    Ok(status(outcome))
}

fn timer_cancel(mut caller: Caller, id: u64) -> Result<()> {
    caller.data_mut().state.timers.clear(id);
    Ok(caller.data_mut().withdraw_kept_timer(id)?)
}

fn log(mut caller: Caller, level: u32, at: u32, len: u32) -> Result<()> {
    let level = match level {
        0 => LogLevel::Error,
        1 => LogLevel::Warn,
        2 => LogLevel::Info,
        _ => LogLevel::Debug,
    };
    let (guest, membrane) = reading(&mut caller);
    membrane.log(level, guest.read(at, len)?);
    membrane.end_line();
    Ok(())
}

/// Assets are under the bundle's hash, so every copy reads the same bytes and nothing needs recording.
fn asset_read(
    mut caller: Caller,
    name: u32,
    name_len: u32,
    offset: u32,
    at: u32,
    capacity: u32,
) -> Result<i32> {
    let (guest, membrane) = reading(&mut caller);
    let name = str::from_utf8(guest.read(name, name_len)?).ok();
    let Some(asset) = name.and_then(|name| membrane.bundle.assets().get(name)).cloned() else {
        return Ok(Declined::NotFound as i32);
    };
    let Ok(len) = i32::try_from(asset.len()) else { return Ok(Declined::TooLarge as i32) };
    write_part(&mut caller, at, capacity, &asset, offset.into())?;
    Ok(len)
}

fn effect(mut caller: Caller, path: u32, path_len: u32, body: u32, body_len: u32) -> Result<i64> {
    let (guest, membrane) = reading(&mut caller);
    let number = membrane.effect(guest.read(path, path_len)?, guest.read(body, body_len)?);
    Ok(number.map_or_else(|declined| declined as i64, |number| number as i64))
}

fn export_data(mut caller: Caller, at: u32, len: u32) -> Result<i32> {
    let (guest, membrane) = reading(&mut caller);
    Ok(status(membrane.export(guest.read(at, len)?)?))
}

fn hold_inputs(mut caller: Caller, holds: u32) {
    caller.data_mut().state.holds_inputs = holds != 0;
}

fn inputs_held(caller: Caller) -> u32 {
    caller.data().state.holds_inputs.into()
}

/// An app that asks has dealt with any growth that was refused, so that is not why its turn fails, if it does.
fn memory_limit(mut caller: Caller) -> u64 {
    caller.data_mut().turn.refused_growth = None;
    let Membrane { worker, bundle, .. } = caller.data();
    worker.as_ref().map_or(bundle.manifest().limits.memory_bytes(), |worker| worker.memory_limit)
}

fn turn_continues(mut caller: Caller) {
    caller.data_mut().turn.continues = true;
}

fn input_continues(mut caller: Caller, client: u32, ticket: u64) -> Result<i32> {
    Ok(status(caller.data_mut().input_continues(ClientId(client), ticket)?))
}

fn input_ended(mut caller: Caller, client: u32, ticket: u64, at: u32, len: u32) -> Result<()> {
    let (guest, membrane) = reading(&mut caller);
    let failure = String::from_utf8_lossy(guest.read(at, len.min(LONGEST_ABORT_MESSAGE))?);
    membrane.input_ended(
        ClientId(client),
        ticket,
        (len > 0).then(|| failure.replace(char::is_control, " ")),
    )?;
    Ok(())
}
