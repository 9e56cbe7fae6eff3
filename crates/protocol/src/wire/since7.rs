//! For `#[serde(default, with)]` on a field that version 6 lacks.
//!
//! A value is encoded as version 6 for as long as all such fields in it have their defaults, so the build before can read it.
//! Give one another value only once the session, or else the cluster, is at version 7. Formats that name their fields, such as
//! JSON, always have the field.

use std::cell::Cell;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

#[derive(Clone, Copy, PartialEq)]
enum Fields {
    Present,
    Absent,
    /// They are being left out, and one had a value.
    Dropped,
}

// Serde has no way to pass a value to the fields of a derived type.
thread_local!(static FIELDS: Cell<Fields> = const { Cell::new(Fields::Present) });

fn with<T>(fields: Fields, run: impl FnOnce() -> T) -> (Fields, T) {
    let before = FIELDS.replace(fields);
    let result = run();
    (FIELDS.replace(before), result)
}

/// Runs an encoder or a decoder of that version's layout.
pub fn as_version<T>(version: u8, run: impl FnOnce() -> T) -> T {
    with(if version < 7 { Fields::Absent } else { Fields::Present }, run).1
}

/// The earliest version in which `encode` drops nothing, and its result. `encode` is told which is being tried.
pub fn in_earliest_version<T>(mut encode: impl FnMut(u8) -> T) -> (u8, T) {
    match with(Fields::Absent, || encode(6)) {
        (Fields::Absent, result) => (6, result),
        _ => (7, as_version(7, || encode(7))),
    }
}

pub fn serialize<T, S>(value: &T, serializer: S) -> Result<S::Ok, S::Error>
where
    T: Serialize + Default + PartialEq,
    S: Serializer,
{
    if FIELDS.get() == Fields::Present {
        return value.serialize(serializer);
    }
    if *value != T::default() {
        FIELDS.set(Fields::Dropped);
    }
    serializer.serialize_unit()
}

pub fn deserialize<'de, T, D>(deserializer: D) -> Result<T, D::Error>
where
    T: Deserialize<'de> + Default,
    D: Deserializer<'de>,
{
    if FIELDS.get() == Fields::Present { T::deserialize(deserializer) } else { Ok(T::default()) }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::{decode, decode_each, encode, encode_into};

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Item {
        first: u8,
        #[serde(default, with = "super")]
        added: u8,
        last: u8,
    }

    fn items(added: [u8; 2]) -> Vec<Item> {
        added.map(|added| Item { first: 1, added, last: 2 }).into()
    }

    #[test]
    fn a_value_is_of_version_6_until_any_new_field_in_it_is_set() {
        let expected: [(_, &[u8]); 2] = [([0, 0], &[6, 2, 1, 2, 1, 2]), ([0, 9], &[7, 2, 1, 0, 2, 1, 9, 2])];
        let mut joined = Vec::new();
        for (added, bytes) in expected {
            assert_eq!(encode(&items(added)), bytes);
            assert_eq!(decode::<Vec<Item>>(bytes).unwrap(), items(added));
            encode_into(&items(added), &mut joined);
        }
        assert_eq!(joined, [expected[0].1, expected[1].1].concat());
        let decoded = Vec::from_iter(decode_each::<Vec<Item>>(&joined).map(Result::unwrap));
        assert_eq!(decoded, [items([0, 0]), items([0, 9])]);
    }
}
