//! Plain sockets through a real relay. A busy machine only makes packets late, so these tests put
//! lower bounds on time and never upper ones.

mod faults;
mod fleet;
mod impairments;
mod links;
mod world;
