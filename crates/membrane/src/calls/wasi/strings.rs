//! Arguments and environment. A command's come from its manifest, and a reactor has none.

use wasmtime::{Linker, Result};

use super::{errno, succeed};
use crate::{
    abi::WASI_MODULE,
    access::{Caller, write},
    membrane::Membrane,
};

type List = fn(&Membrane) -> Vec<String>;

pub(super) fn define(linker: &mut Linker<Membrane>) -> Result<()> {
    for (name, list) in [("args", arguments as List), ("environ", environment)] {
        let sizes = move |caller: Caller, count, bytes| sizes_get(caller, list, count, bytes);
        let get = move |caller: Caller, pointers, at| get(caller, list, pointers, at);
        linker.func_wrap(WASI_MODULE, &format!("{name}_sizes_get"), sizes)?;
        linker.func_wrap(WASI_MODULE, &format!("{name}_get"), get)?;
    }
    Ok(())
}

fn arguments(membrane: &Membrane) -> Vec<String> {
    let manifest = membrane.bundle.manifest();
    let all = [&manifest.name].into_iter().chain(&manifest.command.args);
    all.filter(|_| membrane.is_command()).map(|argument| format!("{argument}\0")).collect()
}

fn environment(membrane: &Membrane) -> Vec<String> {
    let all = membrane.bundle.manifest().command.env.iter();
    all.filter(|_| membrane.is_command()).map(|(name, value)| format!("{name}={value}\0")).collect()
}

fn sizes_get(mut caller: Caller, list: List, count: u32, bytes: u32) -> Result<i32> {
    let strings = list(caller.data());
    write(&mut caller, count, &(strings.len() as u32).to_le_bytes())?;
    succeed(&mut caller, bytes, &(strings.concat().len() as u32).to_le_bytes())
}

fn get(mut caller: Caller, list: List, mut pointers: u32, mut at: u32) -> Result<i32> {
    for string in list(caller.data()) {
        write(&mut caller, pointers, &at.to_le_bytes())?;
        write(&mut caller, at, string.as_bytes())?;
        (pointers, at) = (pointers.wrapping_add(4), at.wrapping_add(string.len() as u32));
    }
    Ok(errno::SUCCESS)
}
