//! A second key that every credential implies, and that its renewals keep.
//!
//! Whoever has the cluster's key can issue a certificate in any name, but cannot sign with this. So it shows that a
//! peer is the same one as before.

use ring::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use serde::{Deserialize, Serialize};

use crate::keys::Credential;

pub struct LastingKey(Ed25519KeyPair);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastingPublicKey([u8; 32]);

impl Credential {
    /// A secret for one `purpose`, which is the same after a restart or a renewal.
    pub fn lasting_secret(&self, purpose: &str) -> [u8; 32] {
        blake3::derive_key(purpose, self.seed.lasting_half())
    }
}

impl LastingKey {
    pub fn of(credential: &Credential) -> Self {
        let seed = credential.lasting_secret("statite lasting key");
        Self(Ed25519KeyPair::from_seed_unchecked(&seed).expect("any 32 bytes are an Ed25519 key"))
    }

    pub fn public(&self) -> LastingPublicKey {
        LastingPublicKey(self.0.public_key().as_ref().try_into().expect("an Ed25519 key has 32 bytes"))
    }

    pub fn sign(&self, message: &[u8]) -> Vec<u8> {
        self.0.sign(message).as_ref().to_vec()
    }
}

impl LastingPublicKey {
    pub fn has_signed(&self, message: &[u8], signature: &[u8]) -> bool {
        UnparsedPublicKey::new(&ED25519, self.0).verify(message, signature).is_ok()
    }
}
