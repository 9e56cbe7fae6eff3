//! Apps' bundles on this host's disk.

use statite_membrane::Bundle;
use statite_store::Bundles;

/// One that is damaged counts as missing.
pub(crate) fn read(bundles: &Bundles, hash: &[u8; 32]) -> Option<Bundle> {
    let read = bundles.get(hash).inspect_err(|error| tracing::warn!(%error, "cannot read a bundle"));
    Bundle::decode(read.ok()??).ok()
}
