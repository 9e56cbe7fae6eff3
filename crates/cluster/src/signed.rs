//! A version of the cluster file, as an operator signed it.
//!
//! The signature covers the text and not its meaning, so builds that would print the same file differently still agree
//! on it. In a file it is a line of its own, and covers all that follows. Settings of one machine go above it.

use std::path::Path;

use data_encoding::BASE64URL_NOPAD as BASE64;
use serde::{Deserialize, Serialize};
use statite_net::{Authority, ClusterKey};

use crate::file::{ClusterFile, FileError, replace_file};

const KEY: &str = "signature";
const EXPLANATION: &str =
    "# Change what follows with `statite cluster apply`. `bind` and `site_binds` go above.";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Signed {
    pub(crate) text: String,
    signature: Vec<u8>,
}

/// Why a version of the configuration was not taken.
#[derive(Debug, thiserror::Error)]
pub enum Unusable {
    #[error("the configuration is not signed by an authority that is trusted here")]
    Untrusted,
    #[error("this build cannot read the configuration, and may need an upgrade: {0}")]
    Syntax(#[from] Box<toml::de::Error>),
    #[error("the configuration is wrong: {0}")]
    Sky(#[from] statite_sky::ConfigError),
}

impl Signed {
    pub fn new(file: &ClusterFile, key: &ClusterKey) -> Self {
        let text = file.shared_text();
        Self { signature: key.sign(text.as_bytes()), text }
    }

    /// Takes a file's signature line out. Returns the rest of the file, and the part that claims to be signed.
    pub(crate) fn split(text: &str) -> (String, Option<Self>) {
        let is_signature =
            |line: &str| line.strip_prefix(KEY).is_some_and(|it| it.trim_start().starts_with('='));
        let start = text.split_inclusive('\n').take_while(|line| !is_signature(line)).map(str::len).sum();
        let Some((line, below)) = text[start..].split_once('\n') else { return (text.into(), None) };
        let signature = line.split('"').nth(1).and_then(|it| BASE64.decode(it.as_bytes()).ok());
        // The empty line keeps the line numbers in errors right.
        (
            format!("{}\n{below}", &text[..start]),
            signature.map(|signature| Self { text: below.into(), signature }),
        )
    }

    pub(crate) fn is_signed_by_any(&self, authorities: &[Authority]) -> bool {
        authorities.iter().any(|authority| authority.has_signed(self.text.as_bytes(), &self.signature))
    }

    pub(crate) fn parse(&self) -> Result<ClusterFile, Unusable> {
        Ok(toml::from_str(&self.text).map_err(Box::new)?)
    }

    /// Writes it as a cluster file, below the local settings of `local`.
    pub fn save(&self, path: &Path, local: &ClusterFile) -> Result<(), FileError> {
        let signature = BASE64.encode(&self.signature);
        let text = format!("{}{EXPLANATION}\n{KEY} = \"{signature}\"\n{}", local.local_text(), self.text);
        replace_file(path, text.as_bytes(), 0o644)
    }
}
