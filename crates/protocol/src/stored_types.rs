//! Fails when the bytes of a stored type change and the version does not. A host would otherwise take an earlier
//! build's records for its own, and read them wrongly or not at all.

use serde::de::DeserializeOwned;

use crate::fixtures::spec;
use crate::member::ReplicaMetadata;
use crate::wire::{self, Tombstone};
use crate::{Ancestor, BaseMetadata, Crew, Entry, Ledger, Note, Recording};

/// The version, and the fingerprint of the types as the newest formats on disk have them.
const KNOWN: (u8, &str) = (5, "7b9392ab25f38cca");

/// Notes how far the type reads into each of many fixed strings of bytes. That depends on every field and variant
/// within it, and on no name. Most bytes are 0 or 1, which any tag or length accepts.
fn note_shape<T: DeserializeOwned>(prefix: &[u8], fingerprint: &mut blake3::Hasher) {
    let (mut noise, mut whole) = (blake3::Hasher::new().finalize_xof(), 0);
    for sample in 0..20_000_u32 {
        let (mut tail, ones) = ([0; 1024], [16, 64, 128, 200][sample as usize % 4]);
        noise.fill(&mut tail);
        let small = tail.map(|byte| if byte >= 232 { byte - 230 } else { u8::from(byte < ones) });
        let bytes = [prefix, &small].concat();
        let mut reader = postcard::Deserializer::from_bytes(&bytes);
        let is_whole = T::deserialize(&mut reader).is_ok();
        let read = bytes.len() - reader.finalize().expect("a slice has a rest").len();
        fingerprint.update(&(2 * read as u64 + u64::from(is_whole)).to_le_bytes());
        whole += u32::from(is_whole);
    }
    assert!(whole > 100, "too few samples reach the end of {}; give it a prefix", std::any::type_name::<T>());
}

#[test]
fn stored_types_change_only_with_the_version() {
    let mut fingerprint = blake3::Hasher::new();
    // Noise is not a site's name.
    note_shape::<ReplicaMetadata>(&wire::encode(&spec())[1..], &mut fingerprint);
    let others = [
        note_shape::<Ancestor>,
        note_shape::<Tombstone>,
        note_shape::<Entry>,
        note_shape::<Crew>,
        note_shape::<Recording>,
        note_shape::<Note>,
        note_shape::<BaseMetadata>,
        note_shape::<Ledger>,
    ];
    others.iter().for_each(|note| note(&[], &mut fingerprint));
    assert_eq!(
        (wire::VERSION, &fingerprint.finalize().to_hex()[..16]),
        KNOWN,
        "the bytes of metadata, tombstones, entries or bases have changed. If a release has written the present \
         version, raise it as docs/formats.md says. Either way, keep the tests of crates/migrate passing, update \
         that document, and put the left value into `KNOWN`"
    );
}
