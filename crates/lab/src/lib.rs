//! The lab runs a [`Scenario`](scenario::Scenario) on real processes and judges it from outside.

pub mod scenario;
