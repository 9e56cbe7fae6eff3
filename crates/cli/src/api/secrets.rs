//! The secrets by which callers authenticate. There can be several, so that one can be replaced without a pause.

use std::path::Path;
use std::str::FromStr;

use statite_cluster::{FileError, write_secret};

const SHORTEST: usize = 32;

/// Hashes, which are compared in constant time.
pub struct Secrets(Vec<blake3::Hash>);

impl Secrets {
    pub fn generate(path: &Path) -> Result<(), FileError> {
        write_secret(path, &blake3::Hash::from_bytes(rand::random()))
    }

    pub fn admit(&self, authorization: Option<&str>) -> bool {
        authorization.and_then(|it| it.split_once(' ')).is_some_and(|(scheme, secret)| {
            scheme.eq_ignore_ascii_case("Bearer") && self.0.contains(&blake3::hash(secret.trim().as_bytes()))
        })
    }
}

impl FromStr for Secrets {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let secrets = Vec::from_iter(text.lines().map(str::trim).filter(|line| !line.is_empty()));
        let is_sound = |it: &&str| it.len() >= SHORTEST && it.bytes().all(|byte| byte.is_ascii_graphic());
        if secrets.is_empty() || !secrets.iter().all(is_sound) {
            return Err(format!(
                "each line must be one secret of {SHORTEST} or more ASCII characters, without spaces"
            ));
        }
        Ok(Self(secrets.iter().map(|it| blake3::hash(it.as_bytes())).collect()))
    }
}
