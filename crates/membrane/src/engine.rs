//! The three code generators, each configured so that a module computes the same bits on all of them.

use std::{fmt, str::FromStr, sync::Arc};

use parking_lot::Mutex;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use wasmparser::WasmFeatures;
use wasmtime::{Config, Inlining, Strategy};

use crate::{
    region::{ADDRESS_SPACE, GUARD, Lender},
    stack::REAL_STACK,
};

/// What every engine implements, and implements deterministically.
pub(crate) const FEATURES: WasmFeatures =
    WasmFeatures::WASM2.difference(WasmFeatures::GC_TYPES).union(WasmFeatures::EXTENDED_CONST);

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, JsonSchema,
)]
#[serde(rename_all = "lowercase")]
pub enum Engine {
    /// The optimising compiler.
    #[default]
    Cranelift,
    /// The single-pass compiler.
    Winch,
    /// The interpreter.
    Pulley,
}

impl Engine {
    pub const ALL: [Self; 3] = [Self::Cranelift, Self::Winch, Self::Pulley];

    pub fn name(self) -> &'static str {
        match self {
            Self::Cranelift => "cranelift",
            Self::Winch => "winch",
            Self::Pulley => "pulley",
        }
    }

    /// Otherwise the module is rewritten to do it (`load/nans.rs`).
    pub(crate) fn makes_nans_canonical(self) -> bool {
        self != Self::Cranelift
    }

    /// The process's one Wasmtime engine of this kind. A host that never runs an app never makes it.
    pub(crate) fn wasmtime(self) -> wasmtime::Result<wasmtime::Engine> {
        let made = &mut MADE.lock()[self as usize];
        if let Some(engine) = made {
            return Ok(engine.clone());
        }
        Ok(made.insert(wasmtime::Engine::new(&self.config()?)?).clone())
    }

    fn config(self) -> wasmtime::Result<Config> {
        let mut config = Config::new();
        match self {
            Self::Cranelift => config.strategy(Strategy::Cranelift),
            Self::Winch => config.strategy(Strategy::Winch),
            Self::Pulley => config.target("pulley64")?,
        };
        config
            .wasm_features(WasmFeatures::all(), false)
            // The second memory is the membrane's own: the cards that show which pages were written.
            .wasm_features(FEATURES | WasmFeatures::MULTI_MEMORY, true)
            .cranelift_nan_canonicalization(self.makes_nans_canonical())
            .epoch_interruption(true)
            .max_wasm_stack(REAL_STACK)
            // Nothing here is asynchronous, but Wasmtime wants this to be no smaller.
            .async_stack_size(REAL_STACK)
            // A function's real frame must hold only what that function is counted for.
            .compiler_inlining(Inlining::No)
            // Its pool of threads would stay for the life of a host.
            .parallel_compilation(crate::load::is_compiler())
            .with_host_memory(Arc::new(Lender))
            .memory_init_cow(false)
            .memory_may_move(false)
            .memory_reservation(ADDRESS_SPACE as u64);
        if self != Self::Pulley {
            config.memory_guard_size(GUARD as u64);
        }
        Ok(config)
    }
}

static MADE: Mutex<[Option<wasmtime::Engine>; 3]> = Mutex::new([None, None, None]);

/// Makes every turn that is running now look at its time limit.
pub(crate) fn interrupt_all() {
    MADE.lock().iter().flatten().for_each(wasmtime::Engine::increment_epoch);
}

impl fmt::Display for Engine {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.name())
    }
}

impl FromStr for Engine {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let known = Self::ALL.into_iter().find(|engine| engine.name() == name);
        known.ok_or_else(|| format!("there is no engine `{name}`; choose cranelift, winch or pulley"))
    }
}
