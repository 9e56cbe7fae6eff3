//! Proof that a client was served in a term. A token alone lets its holder say anything.

use crate::wire::{self, Hello};
use crate::{ClientId, SessionSpec, Term};

/// Makes and checks the seals of one session.
#[derive(Clone, Copy, Default)]
pub(crate) struct SealKey([u8; 32]);

impl SealKey {
    /// The founders' identities are random, every disk of the session holds them however old it is, and no client
    /// is ever told them.
    pub fn of(spec: &SessionSpec) -> Self {
        Self(blake3::derive_key("statite 2027-01 seal of a term", &wire::encode_for_hash(&spec.founders)))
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
        hello.seal == self.seal(client, hello.sealed_term())
    }
}

impl Hello {
    pub(crate) fn sealed_term(&self) -> Term {
        if self.term == Term(0) { self.inherited_term } else { self.term }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{member, restarted, spec};

    #[test]
    fn a_seal_proves_one_term_of_one_client_of_one_session() {
        let (key, client) = (SealKey::of(&spec()), ClientId(1));
        let hello = Hello { term: Term(5), seal: key.seal(client, Term(5)), ..Hello::default() };
        assert!(key.proves(client, &hello));
        assert!(!key.proves(ClientId(2), &hello) && !key.proves(client, &Hello { term: Term(6), ..hello }));
        let other = SessionSpec { founders: [member(0), member(1), restarted(2)], ..spec() };
        assert!(!SealKey::of(&other).proves(client, &hello));
    }

    #[test]
    fn the_key_is_made_from_the_same_bytes_as_when_clients_got_their_seals() {
        let spec = SessionSpec { founders: [5, 6, 7].map(crate::MemberId), ..spec() };
        assert_eq!(SealKey::of(&spec).0, blake3::derive_key("statite 2027-01 seal of a term", &[3, 5, 6, 7]));
    }

    #[test]
    fn an_inherited_seal_proves_no_other_term() {
        let (key, client) = (SealKey::of(&spec()), ClientId(1));
        let hello = Hello { inherited_term: Term(5), seal: key.seal(client, Term(5)), ..Hello::default() };
        assert!(key.proves(client, &hello) && !key.proves(client, &Hello { term: Term(6), ..hello }));
    }
}
