//! Standard input, output and error. For a command they are connected to its clients, and can block. For a reactor, output goes to the log.

use std::task::Poll;

use wasmtime::Result;

use super::{STDERR, STDOUT, buffers, errno, succeed};
use crate::{
    Capability, LogLevel, Stderr,
    access::{Caller, reading, writing},
    command::unwind::blocking,
    membrane::Membrane,
    process::Reading,
};

/// A command's standard input never ends, since another client can always come.
pub(super) fn read(mut caller: Caller, at: u32, count: u32, result: u32) -> Result<i32> {
    let attempt = |caller: &mut Caller| {
        let buffers = buffers(caller, at, count)?;
        let wanted: usize = buffers.iter().map(|&(_, capacity)| capacity as usize).sum();
        let membrane = caller.data_mut();
        let most = wanted.min(membrane.turn.readable);
        let line = match membrane.tape.is_of_first_revision() {
            true => wanted.min(membrane.process().stdin.len()),
            false => membrane.process().stdin.line_len(most),
        };
        if wanted > 0 && line == 0 {
            membrane.block_on_stdin();
            return Ok(Poll::Pending);
        }
        membrane.turn.readable -= line.min(most);
        membrane.reading = Reading::TookSome;
        let mut left = line as u32;
        for (at, capacity) in buffers {
            let (target, membrane) = writing(caller, at, capacity.min(left))?;
            membrane.process().stdin.read(target);
            left -= target.len() as u32;
        }
        Ok(Poll::Ready(line as u32))
    };
    let read = blocking(&mut caller, attempt)?;
    report(&mut caller, result, read)
}

pub(super) fn fd_write(mut caller: Caller, fd: u32, at: u32, count: u32, result: u32) -> Result<i32> {
    let level = match fd {
        _ if caller.data().state.has_closed(fd) => return Ok(errno::BADF),
        STDOUT => LogLevel::Info,
        STDERR => LogLevel::Warn,
        _ => return Ok(errno::BADF),
    };
    let written = if reaches_clients(caller.data(), fd) {
        blocking(&mut caller, |caller| send(caller, at, count))?
    } else {
        Some(log(&mut caller, level, at, count)?)
    };
    report(&mut caller, result, written)
}

pub(super) fn reaches_clients(membrane: &Membrane, fd: u32) -> bool {
    let is_output =
        fd == STDOUT || fd == STDERR && membrane.bundle.manifest().command.stderr == Stderr::Output;
    is_output && membrane.is_command() && membrane.grants(Capability::Output)
}

/// Returns only once all is written, in however many turns, since a program need not expect a short write.
fn send(caller: &mut Caller, at: u32, count: u32) -> Result<Poll<u32>> {
    if caller.data_mut().room_for_output() == 0 {
        return Ok(Poll::Pending);
    }
    let mut written = std::mem::take(&mut caller.data_mut().process().written_so_far);
    let mut skip = written;
    for (at, len) in buffers(caller, at, count)? {
        let skipped = skip.min(len);
        skip -= skipped;
        let mut left = (len - skipped).min(u32::MAX - written);
        let mut at = at.saturating_add(skipped);
        while left > 0 {
            let (guest, membrane) = reading(caller);
            let part = left.min(membrane.room_for_output() as u32);
            if part == 0 && membrane.tape.is_of_first_revision() {
                return Ok(Poll::Ready(written));
            } else if part == 0 {
                membrane.process().written_so_far = written;
                return Ok(Poll::Pending);
            }
            let text = guest.read(at, part)?;
            membrane.turn.written.send(text);
            membrane.turn.written.remember(text);
            (at, left, written) = (at.saturating_add(part), left - part, written + part);
        }
    }
    Ok(Poll::Ready(written))
}

/// Without the log capability the text is dropped, since a stray `printf` should not end a session.
fn log(caller: &mut Caller, level: LogLevel, at: u32, count: u32) -> Result<u32> {
    let mut written = 0u32;
    for (at, len) in buffers(caller, at, count)? {
        let (guest, membrane) = reading(caller);
        let text = guest.read(at, len)?;
        membrane.log(level, text);
        if membrane.is_command() {
            membrane.turn.written.remember(text);
        }
        written = written.saturating_add(len);
    }
    Ok(written)
}

/// Tells the program how much a call transferred, unless the call has blocked.
pub(super) fn report(caller: &mut Caller, result: u32, count: Option<u32>) -> Result<i32> {
    count.map_or(Ok(errno::SUCCESS), |count| succeed(caller, result, &count.to_le_bytes()))
}
