//! Every checker is fed a record that breaks its promise, and one that comes close without doing so.

mod endings;
mod overload;
mod record;
mod safety;
mod service;
mod story;
