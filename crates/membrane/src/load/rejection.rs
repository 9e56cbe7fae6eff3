//! Why a module cannot be moved, in words that tell its author what to change.

use std::fmt;

use crate::{Capability, Engine};

/// Every reason found, so that an author can fix them in one go. Never empty.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rejection(pub Vec<Reason>);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Reason {
    #[error("it is not a valid WebAssembly module: {0}")]
    Invalid(String),
    #[error("it is a component, which hides its memory and globals; build a core module")]
    Component,
    #[error("it uses {name}, {why}; build it without that feature")]
    Feature { name: &'static str, why: &'static str },
    #[error(
        "function {function} uses `{instruction}`, which changes state that a base cannot hold; \
         link statically and without threads"
    )]
    HiddenState { function: u32, instruction: &'static str },
    #[error("global {0} holds a reference that can change, which has no portable form; store a table index")]
    ReferenceGlobal(u32),
    #[error("it has {count} {what}, over the limit of {limit}")]
    TooMany { what: &'static str, count: u64, limit: u64 },
    #[error("function {function} needs {bytes} bytes of stack for one call; split it")]
    Frame { function: u32, bytes: u32 },
    #[error("it defines no memory; link it without `--import-memory`")]
    NoMemory,
    #[error("it starts with {needed_mib} MiB of memory, over its limit; raise `limits.memory_mib`")]
    MemoryLimit { needed_mib: u64 },
    #[error(
        "it starts with {needed_mib} MiB of memory, over a worker's limit; raise `workers.{name}.memory_mib`"
    )]
    WorkerMemory { name: String, needed_mib: u64 },
    #[error("it submits jobs, but its manifest names no worker; add a table `[workers.NAME]`")]
    NoWorker,
    #[error("it submits jobs, but could not run them; export `statite_job_run`")]
    NoJobHandler,
    #[error(
        "it calls services, but could not be told that an outcome is unknown; export `statite_call_done`"
    )]
    NoCallHandler,
    #[error("a data segment is not at a constant address inside its initial memory; link it statically")]
    DataSegment,
    #[error("it imports `{0}`, which hosts do not provide; see docs/app-interface.md for what they do")]
    UnknownImport(String),
    #[error("it imports `{import}`, which its manifest does not grant; add `{}` under [capabilities]", capability.grant())]
    NotGranted { import: String, capability: Capability },
    #[error("`{name}` must have the type {expected}")]
    Signature { name: String, expected: String },
    #[error("it exports `{0}`, a name that is reserved for the handlers in docs/app-interface.md")]
    UnknownHandler(String),
    #[error("it exports no handler, so it could never run; export at least `statite_input`")]
    NoHandler,
    #[error(
        "it exports `_start` like a command, but has handlers or imports from `statite_v1` too; \
         build a reactor (`-mexec-model=reactor`, or a `cdylib`)"
    )]
    CommandAndReactor,
    #[error("it is a command that has not been made resumable; bundle it with `statite deploy`")]
    NotResumable,
    #[error("it is a command that uses Asyncify itself, which cannot be applied twice; build it without")]
    OwnAsyncify,
    #[error("{engine} cannot compile it: {cause}")]
    Engine { engine: Engine, cause: String },
    #[error("it cannot be validated: {0}")]
    Uninspectable(String),
    /// The fault may be this machine's.
    #[error("the compiler did not finish, so try again: {0}")]
    Interrupted(String),
    #[error("this host has tried it lately, and {0}")]
    FailedLately(String),
    #[error("its large assets have not been loaded")]
    AssetsNotLoaded,
}

impl From<wasmparser::BinaryReaderError> for Reason {
    fn from(error: wasmparser::BinaryReaderError) -> Self {
        Self::Invalid(error.to_string())
    }
}

impl From<Reason> for Rejection {
    fn from(reason: Reason) -> Self {
        Self(vec![reason])
    }
}

impl fmt::Display for Rejection {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("the module cannot be moved safely:")?;
        match &self.0[..] {
            [only] => write!(f, " {only}"),
            several => several.iter().try_for_each(|reason| write!(f, "\n  - {reason}")),
        }
    }
}

impl std::error::Error for Rejection {}

/// For an error that no module can cause.
pub(super) fn interrupted(error: wasmtime::Error) -> Reason {
    Reason::Interrupted(format!("{error:#}"))
}
