//! Host calls: the two interfaces through which an app reaches the [`Membrane`].

mod jobs;
mod native;
mod services;
mod transients;
pub(crate) mod wasi;

use wasmtime::{Linker, Module};

use crate::membrane::Membrane;

/// Every host call. Inspection has already refused a module that imports one it was not granted.
pub(crate) fn linker(module: &Module) -> wasmtime::Result<Linker<Membrane>> {
    let mut linker = Linker::new(module.engine());
    native::define(&mut linker)?;
    jobs::define(&mut linker)?;
    services::define(&mut linker)?;
    transients::define(&mut linker)?;
    wasi::define(&mut linker, module)?;
    Ok(linker)
}
