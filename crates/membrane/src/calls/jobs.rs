//! The calls by which a turn submits a job, and a job returns its result.

use wasmtime::{Linker, Result};

use crate::{
    abi::{Declined, MODULE},
    access::{Caller, reading},
    failure::Failure,
    limits,
    membrane::Membrane,
};

pub(super) fn define(linker: &mut Linker<Membrane>) -> Result<()> {
    linker.func_wrap(MODULE, "job_submit", job_submit)?.func_wrap(MODULE, "job_return", job_return)?;
    Ok(())
}

fn job_submit(
    mut caller: Caller,
    name: u32,
    name_len: u32,
    at: u32,
    len: u32,
    continues: u32,
) -> Result<i64> {
    let (guest, membrane) = reading(&mut caller);
    let number = membrane.submit_job(guest.read(name, name_len)?, guest.read(at, len)?, continues != 0);
    Ok(number.map_or_else(|declined| declined as i64, |number| number as i64))
}

/// Too long a result fails the job. A worker that ignored an error would return only a part.
fn job_return(mut caller: Caller, at: u32, len: u32) -> Result<i32> {
    let (guest, membrane) = reading(&mut caller);
    let Some(result) = membrane.worker.as_mut().and_then(|worker| worker.result.as_mut()) else {
        return Ok(Declined::Invalid as i32);
    };
    if result.len() + len as usize > limits::MESSAGE_BYTES {
        return Err(Failure::ResultTooLarge.into());
    }
    result.extend_from_slice(guest.read(at, len)?);
    Ok(0)
}
