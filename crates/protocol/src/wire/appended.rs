//! A last field that was added to a stored type, whose earlier records then need no conversion.
//!
//! Records from before it was added are read as having an empty one. The type must therefore come last in whatever is
//! encoded.

use serde::{Deserialize, Deserializer};

/// Postcard cannot be asked whether its input has ended, so any failure counts as that. Records have their own checksums.
pub(crate) fn deserialize<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    deserializer: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(deserializer).unwrap_or_default())
}
