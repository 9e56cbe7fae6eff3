//! Proof that a client was served in a term. A token alone lets its holder say anything.

use crate::wire::{self, Hello};
use crate::{ClientId, SessionSpec, Term};

/// Makes and checks the seals of one session.
#[derive(Clone, Copy, Default)]
pub(super) struct SealKey([u8; 32]);

impl SealKey {
    /// The founders' identities are random, every disk of the session holds them however old it is, and no client
    /// is ever told them.
    pub fn of(spec: &SessionSpec) -> Self {
        Self(blake3::derive_key("statite 2027-01 seal of a term", &wire::encode(&spec.founders)))
    }

    pub fn seal(&self, client: ClientId, term: Term) -> u64 {
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        hasher.update(&client.0.to_le_bytes()).update(&term.0.to_le_bytes());
        let mut seal = [0; 8];
        hasher.finalize_xof().fill(&mut seal);
        u64::from_le_bytes(seal)
    }

    /// Whether a source of this session has really served the client in the term that it names.
    pub fn proves(&self, client: ClientId, hello: &Hello) -> bool {
        hello.seal == self.seal(client, hello.term)
    }
}
