//! Promises 8 to 14 and 16, which are about time and cost.
//!
//! Each checker has two parts: one observes a session as it runs, and one judges the findings of the whole run.

pub(crate) mod abrupt_loss;
pub(crate) mod admission;
pub(crate) mod catch_up;
pub(crate) mod flat_cost;
pub(crate) mod floor;
pub(crate) mod latency;
pub(crate) mod no_hiding;
pub(crate) mod overhead;
pub(crate) mod overload;
pub(crate) mod pause;
pub(crate) mod rare_refusal;
mod stalls;

pub use catch_up::Seeding;
pub use flat_cost::{Growth, Usage};
pub use no_hiding::Latencies;
pub use overload::Excuse;
pub use pause::Handover;
