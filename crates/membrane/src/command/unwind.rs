//! Stopping a command inside a host call, and resuming it there, through the functions that Asyncify exports.
//!
//! Asyncify saves each frame's locals to a buffer in linear memory, but all of that memory is the program's. None of
//! the program's own code runs while its stack unwinds or rewinds, so the buffer is borrowed from the bottom of memory
//! for that long, and the bytes that were there are put back. In between, the stack is kept in the image's header.

use std::{mem, sync::Arc, task::Poll};

use wasmtime::{AsContextMut, Caller, Global, Instance, Result, Store};

use crate::{
    abi::{START_REWIND, START_UNWIND, STOP_REWIND, STOP_UNWIND},
    access::{write, writing},
    failure::Failure,
    limits,
    membrane::Membrane,
    process::{Phase, Unwinder},
};

const BUFFER: u32 = 0;
/// The buffer begins with the address of the top of the saved stack, and that of its own end.
const FRAMES: u32 = BUFFER + 8;
/// A local takes at most 16 bytes in the buffer, and counts 8 towards the stack limit.
const SAVED_PER_COUNTED: u32 = 2;

impl Unwinder {
    pub fn new(store: &mut Store<Membrane>, instance: Instance, depth: Global) -> Result<Arc<Self>> {
        Ok(Arc::new(Self {
            start_unwind: instance.get_typed_func(&mut *store, START_UNWIND.name)?,
            stop_unwind: instance.get_typed_func(&mut *store, STOP_UNWIND.name)?,
            start_rewind: instance.get_typed_func(&mut *store, START_REWIND.name)?,
            stop_rewind: instance.get_typed_func(&mut *store, STOP_REWIND.name)?,
            depth,
        }))
    }

    /// Runs the program from where it blocked until it blocks again. `main` calls its entry point.
    pub fn resume(
        self: &Arc<Self>,
        store: &mut Store<Membrane>,
        main: impl FnOnce(&mut Store<Membrane>) -> Result<()>,
    ) -> Result<()> {
        store.data_mut().turn.phase = match store.data_mut().process().stack.take() {
            None => Phase::Running(self.clone()),
            Some(stack) => {
                let displaced = borrow(store, &stack, stack.len() as u32)?;
                self.start_rewind.call(&mut *store, BUFFER)?;
                Phase::Rewinding(self.clone(), displaced)
            }
        };
        main(store)?;
        let Phase::Unwinding(displaced) = mem::take(&mut store.data_mut().turn.phase) else {
            return Err(store.data().turn.written.exit(0).into());
        };
        let (buffer, _) = writing(store, BUFFER, displaced.len() as u32)?;
        let top = u32::from_le_bytes(*buffer.first_chunk().expect("the buffer begins with two addresses"));
        let stack = buffer.get(FRAMES as usize..top as usize).ok_or(Failure::BlockedTooDeep)?.to_vec();
        store.data_mut().process().stack = Some(stack);
        self.stop_unwind.call(&mut *store, ())?;
        Ok(write(store, BUFFER, &displaced)?)
    }
}

/// Makes a host call that can block. `attempt` is repeated in each turn until it is ready, and must leave the
/// program's memory alone until then. `None` means that the call is not ready, and its result will be ignored.
pub(crate) fn blocking<T>(
    caller: &mut Caller<Membrane>,
    attempt: impl FnOnce(&mut Caller<Membrane>) -> Result<Poll<T>>,
) -> Result<Option<T>> {
    let unwinder = match mem::take(&mut caller.data_mut().turn.phase) {
        Phase::Running(unwinder) => Some(unwinder),
        Phase::Rewinding(unwinder, displaced) => {
            unwinder.stop_rewind.call(&mut *caller, ())?;
            write(caller, BUFFER, &displaced)?;
            Some(unwinder)
        }
        Phase::Outside | Phase::Unwinding(_) => None,
    };
    if let Poll::Ready(result) = attempt(caller)? {
        caller.data_mut().turn.phase = unwinder.map_or(Phase::Outside, Phase::Running);
        return Ok(Some(result));
    }
    let unwinder = unwinder.ok_or(Failure::BlockedOutsideMain)?;
    let depth = unwinder.depth.get(&mut *caller).unwrap_i32() as u32;
    let capacity = depth.saturating_mul(SAVED_PER_COUNTED).min(limits::BLOCKED_STACK_BYTES as u32);
    caller.data_mut().turn.phase = Phase::Unwinding(borrow(caller, &[], capacity)?);
    unwinder.start_unwind.call(caller, BUFFER)?;
    Ok(None)
}

/// Lays out a buffer that holds `stack` and has room for `capacity` bytes. Returns what was there.
fn borrow(
    store: &mut impl AsContextMut<Data = Membrane>,
    stack: &[u8],
    capacity: u32,
) -> Result<Vec<u8>, Failure> {
    let (buffer, _) = writing(store, BUFFER, FRAMES - BUFFER + capacity)?;
    let displaced = buffer.to_vec();
    buffer[..4].copy_from_slice(&(FRAMES + stack.len() as u32).to_le_bytes());
    buffer[4..8].copy_from_slice(&(FRAMES + capacity).to_le_bytes());
    buffer[8..][..stack.len()].copy_from_slice(stack);
    Ok(displaced)
}
