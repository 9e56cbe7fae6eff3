//! Sockets and threads around the protocol's client, the operator's client, and the cluster file
//! from which both start.

mod cluster;
pub mod operator;

pub use cluster::{Cluster, ClusterFile, FileError, read_secret, write_secret};
pub use operator::Operator;
pub use statite_net::{ClusterKey, Credential, Grant};
