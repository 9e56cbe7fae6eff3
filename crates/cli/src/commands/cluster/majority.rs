//! The majority that must take part in a change of the sky or the addresses, and in a key's retirement. Any two have a
//! host in common, which is how one operator finds out about another's change.

use statite_cluster::ClusterFile;
use statite_net::ProcessId;

/// Says what is wrong unless `processes` are a majority of the hosts in `file`.
///
/// Each host counts by its first cell. Revoked hosts count too, or both sides of a partition could revoke the other.
pub fn check(file: &ClusterFile, processes: impl IntoIterator<Item = ProcessId>) -> Result<(), String> {
    let hosts = file.book.host_ids();
    let counts = |it: &ProcessId| it.cell.is_first() && hosts.binary_search(&it.host).is_ok();
    let count = processes.into_iter().filter(counts).count();
    if count > hosts.len() / 2 { Ok(()) } else { Err(format!("only {count} of {} hosts", hosts.len())) }
}

pub const ADVICE: &str = "Try again when a majority answers. If the others are lost for good, or the sky keeps them \
                          out of reach, and no other operator has changed anything through them, give --without-majority";
