//! Tries the stored types on fixed noise, which reaches variants that no release's checked-in files hold.

use std::any::type_name;
use std::io;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use statite_membrane::Header;
use statite_protocol::wire::{self, Tombstone};
use statite_protocol::{
    Ancestor, BaseMetadata, Crew, Entry, Ledger, MemberId, Note, Recording, ReplicaMetadata, SessionSpec,
    StationRecord,
};

use crate::convert::{by_name, take, whole};
use crate::{v3, v5};

/// Most bytes are 0 or 1, which any tag or length accepts.
fn samples(prefix: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    let mut noise = blake3::Hasher::new().finalize_xof();
    (0..20_000).map(move |sample| {
        let (mut tail, ones) = ([0; 1024], [16, 64, 128, 200][sample % 4]);
        noise.fill(&mut tail);
        [prefix, &tail.map(|byte| if byte >= 232 { byte - 230 } else { u8::from(byte < ones) })].concat()
    })
}

/// Metadata begins with this, and noise is not a site's name.
fn spec() -> Vec<u8> {
    let founders: [MemberId; 3] = postcard::from_bytes(&[0, 1, 2]).unwrap();
    let (name, site, args) = ("test".into(), "farm".parse().unwrap(), Bytes::new());
    let spec = SessionSpec {
        name,
        site,
        bundle: [0; 32],
        args,
        founders,
        ancestors: Vec::new(),
        kept_id: None,
        first_version: <_>::default(),
    };
    wire::encode(&spec)[1..].into()
}

/// Hashes how far the type reads into `bytes` of that version. That depends on every field and variant within it, and on no name.
/// Returns whether it read a whole value.
fn note_reach<T: DeserializeOwned>(version: u8, bytes: &[u8], fingerprint: &mut blake3::Hasher) -> bool {
    let mut reader = postcard::Deserializer::from_bytes(bytes);
    let is_whole = wire::since7::as_version(version, || T::deserialize(&mut reader).is_ok());
    let read = bytes.len() - reader.finalize().expect("a slice has a rest").len();
    fingerprint.update(&(2 * read as u64 + u64::from(is_whole)).to_le_bytes());
    is_whole
}

fn shape<T: DeserializeOwned>(prefix: &[u8]) -> String {
    shape_in::<T>(6, prefix)
}

fn shape_in<T: DeserializeOwned>(version: u8, prefix: &[u8]) -> String {
    let mut fingerprint = blake3::Hasher::new();
    let wholes = samples(prefix).filter(|bytes| note_reach::<T>(version, bytes, &mut fingerprint)).count();
    assert!(wholes > 100, "too few samples reach the end of {}; give it a prefix", type_name::<T>());
    fingerprint.finalize().to_hex()[..8].into()
}

/// The noise has no tag above 25, so it is tried behind each one that a note may have.
fn shape_of_every_note() -> String {
    let mut fingerprint = blake3::Hasher::new();
    for tag in 0..128 {
        samples(&[tag]).take(500).for_each(|bytes| _ = note_reach::<Note>(6, &bytes, &mut fingerprint));
    }
    fingerprint.finalize().to_hex()[..8].into()
}

/// A host would otherwise take an earlier build's records for its own, and read them wrongly or not at all.
#[test]
fn stored_types_change_only_with_the_version() {
    let shapes = [
        ("ReplicaMetadata", shape::<ReplicaMetadata>(&spec()), "008b4043"),
        ("Ancestor", shape::<Ancestor>(&[]), "72ba2457"),
        ("Tombstone", shape::<Tombstone>(&[]), "c5bb3c23"),
        ("Entry", shape::<Entry>(&[]), "dec874c8"),
        ("Recording", shape::<Recording>(&[]), "f270b868"),
        ("Note", shape_of_every_note(), "4fd4013f"),
        ("Crew", shape::<Crew>(&[]), "0c556ba9"),
        ("BaseMetadata", shape::<BaseMetadata>(&[]), "ac8ddcd6"),
        ("Ledger", shape::<Ledger>(&[]), "90a2f360"),
        ("StationRecord", shape::<StationRecord>(&[]), "67a4408a"),
        ("Header", shape::<Header>(&[]), "9a34eeed"),
        ("ReplicaMetadata of 7", shape_in::<ReplicaMetadata>(7, &spec()), "291b1247"),
        ("Tombstone of 7", shape_in::<Tombstone>(7, &[]), "b6156db3"),
        ("Recording of 7", shape_in::<Recording>(7, &[]), "e3ab01d1"),
        ("Crew of 7", shape_in::<Crew>(7, &[]), "efdf5940"),
        ("BaseMetadata of 7", shape_in::<BaseMetadata>(7, &[]), "4c59fca2"),
        ("Ledger of 7", shape_in::<Ledger>(7, &[]), "3d4c60ac"),
        ("StationRecord of 7", shape_in::<StationRecord>(7, &[]), "0c7607e4"),
    ];
    let changed =
        Vec::from_iter(shapes.iter().filter(|(_, now, known)| now != known).map(|it| (it.0, &it.1)));
    assert!(
        changed.is_empty() && wire::OLDEST_WRITTEN == 6,
        "these types have other bytes now: {changed:?}. If a release has written the present version, raise it as \
         docs/formats.md says. Either way, keep this crate's tests passing, update that document, and put those values here"
    );
}

/// Gives `decode` as much of each sample as it accepts, since some parts may follow the type's own fields.
fn check_conversion<Old: DeserializeOwned + Serialize, New: DeserializeOwned>(
    prefix: &[u8],
    decode: fn(&[u8]) -> io::Result<Old>,
) {
    let values = samples(prefix).filter_map(|bytes| {
        let mut rest = &bytes[..];
        take::<Old>(&mut rest).ok()?;
        let least = bytes.len() - rest.len();
        (least..=bytes.len().min(least + 32)).rev().find_map(|end| decode(&bytes[..end]).ok())
    });
    let (name, mut count) = (type_name::<Old>(), 0);
    for old in values {
        by_name::<New>(&old).unwrap_or_else(|error| panic!("{name}: {error}"));
        let named = rmp_serde::to_vec_named(&old).unwrap();
        let reader = &mut rmp_serde::Deserializer::from_read_ref(&named);
        // This reader gives up at a map whose keys are structures. Other samples have that map empty.
        let read = serde_ignored::deserialize::<_, _, New>(reader, |field| panic!("{name} loses `{field}`"));
        count += u32::from(read.is_ok());
    }
    assert!(count > 100, "too few samples reach the end of {name}; give it a prefix");
}

/// Fields are matched by name, so the compiler does not notice one that has been renamed, or added without a default.
#[test]
fn every_value_of_an_earlier_type_has_a_place_in_todays() {
    let spec = spec();
    check_conversion::<v3::ReplicaMetadata, ReplicaMetadata>(&spec[..spec.len() - 1], whole);
    check_conversion::<v3::Tombstone, Tombstone>(&[], whole);
    check_conversion::<v3::Recording, Recording>(&[], whole);
    check_conversion::<v3::BaseMetadata, BaseMetadata>(&[], whole);
    check_conversion::<_, Header>(&[], v3::Header::decode);
    check_conversion::<_, ReplicaMetadata>(&spec, v5::ReplicaMetadata::decode);
    check_conversion::<v5::Tombstone, Tombstone>(&[], whole);
    check_conversion::<_, BaseMetadata>(&[], v5::BaseMetadata::decode);
    check_conversion::<_, Header>(&[], v5::Header::decode);
}
