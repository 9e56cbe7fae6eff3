//! A host's disk: one write-ahead log for all its sessions, base files and bundles.

mod disk;

pub use disk::{Disk, File, MemoryDisk, RealDisk};
