//! The apps that an operator has deployed to this host, which keeps them while no session uses them.

use rand::seq::IteratorRandom;
use statite_admin::keepers_of;
use statite_membrane::Bundle;
use statite_protocol::{BundleHash, HostId};
use statite_store::Bundles;

use super::ahead::Hint;
use super::find::{fetch, lacking_parts, read};
use crate::dependencies::Dependencies;
use crate::mail::Mail;

/// A keeper reminds this many of those after it, so that dead ones in between seldom leave any out.
const REMINDED: usize = 3;

/// `None` unless all of its assets are on the disk too.
pub(crate) fn read_whole(bundles: &Bundles, hash: &BundleHash) -> Result<Option<Bundle>, String> {
    let Some(bundle) = read(bundles, hash) else { return Ok(None) };
    Ok(lacking_parts(bundles, &bundle)?.is_empty().then_some(bundle))
}

/// It is read last, which also keeps it from a sweep that has begun already.
pub(crate) fn keep(bundles: &Bundles, hash: BundleHash) -> Result<(), String> {
    bundles
        .set_deployed(&hash, true)
        .map_err(|error| format!("cannot record that the app is deployed: {error}"))?;
    read_whole(bundles, &hash)?.map(drop).ok_or_else(|| "it has lost the app meanwhile; try again".into())
}

pub(crate) fn release(bundles: &Bundles, hash: BundleHash) -> Result<(), String> {
    bundles
        .set_deployed(&hash, false)
        .map_err(|error| format!("cannot record that the app is removed: {error}"))
}

pub(crate) fn kept(bundles: &Bundles) -> Result<Vec<(String, BundleHash)>, String> {
    let hashes = bundles.deployed().map_err(|error| format!("cannot list the bundles: {error}"))?;
    let named = |hash| Some((read_whole(bundles, &hash).ok()??.manifest().name.clone(), hash));
    Ok(hashes.into_iter().filter_map(named).collect())
}

/// Names one of this host's deployed apps to its next keepers. They may have lost their disks, or be new.
pub(super) fn remind_keepers(host: &Dependencies) {
    let Some(bundle) = host.bundles.deployed().into_iter().flatten().choose(&mut rand::rng()) else { return };
    let mut keepers = keepers_of(bundle, &host.cluster.newest().file);
    let own_place = keepers.iter().position(|&it| it == host.host);
    keepers.rotate_left(own_place.unwrap_or(0));
    let hint = Hint { bundle, holders: vec![host.host], is_deployed: true };
    for to in keepers.into_iter().filter(|&it| it != host.host).take(REMINDED) {
        host.mailbox.post(Mail::SendHint { to, hint: hint.encode() });
    }
}

/// A keeper that was silent while the app was removed must not bring it back.
pub(super) fn replace_copy(host: &Dependencies, hash: BundleHash, holders: &[HostId]) -> Result<(), String> {
    let bundles = &host.bundles;
    let is_removed = || bundles.is_removed(&hash).map_err(|error| error.to_string());
    let is_kept = bundles.deployed().is_ok_and(|it| it.contains(&hash));
    if is_removed()? || (is_kept && read_whole(bundles, &hash)?.is_some()) {
        return Ok(());
    }
    fetch(host, hash, holders)?;
    if is_removed()? { Ok(()) } else { keep(bundles, hash) }
}
