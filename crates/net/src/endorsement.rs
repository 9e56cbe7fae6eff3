//! A key's signature of the key that is to replace it.
//!
//! A host that has missed a whole replacement knows only the old key. This lets it recognise the new one.

use std::fmt;
use std::str::FromStr;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64;

use crate::keys::{Authority, ClusterKey, CredentialError, decode};
use crate::serde_text::serde_as_text;

const PREFIX: &str = "statite-endorsement.";
/// How many replacements a host can have missed, and still follow. So many fit in a handshake.
const LONGEST_CHAIN: usize = 12;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Endorsement {
    pub signer: Authority,
    pub successor: Authority,
    signature: Vec<u8>,
}

impl Endorsement {
    pub fn new(key: &ClusterKey, successor: Authority) -> Self {
        Self { signer: key.authority(), signature: key.sign(&document(&successor)), successor }
    }

    pub fn is_genuine(&self) -> bool {
        self.signer.has_signed(&document(&self.successor), &self.signature)
    }

    /// Those of `all` that lead to `newest`, oldest first.
    pub fn chain_to(newest: &Authority, all: &[Self]) -> Vec<Self> {
        let of = |key: &Authority| all.iter().find(|it| it.successor == *key);
        let links = std::iter::successors(of(newest), |it| of(&it.signer));
        let mut chain = Vec::from_iter(links.take(LONGEST_CHAIN).cloned());
        chain.reverse();
        chain
    }

    /// The keys to which `chain` leads from one that is `trusted`. A stranger may have sent it, so it is followed only up
    /// to the first wrong signature.
    pub fn successors(trusted: &[Authority], chain: &[Self]) -> Vec<Authority> {
        let mut found = Vec::new();
        for link in chain.iter().take(LONGEST_CHAIN) {
            let is_known = |key| trusted.contains(key) || found.contains(key);
            if is_known(&link.signer) && !is_known(&link.successor) {
                if !link.is_genuine() {
                    break;
                }
                found.push(link.successor.clone());
            }
        }
        found
    }
}

/// No cluster file can pass for this, since TOML has no zero byte.
fn document(successor: &Authority) -> Vec<u8> {
    [b"\0successor", &*successor.0].concat()
}

impl FromStr for Endorsement {
    type Err = CredentialError;

    fn from_str(text: &str) -> Result<Self, CredentialError> {
        decode(text, PREFIX, "a key's endorsement of another", |bytes| {
            let (signer, successor, signature) = postcard::from_bytes(&bytes).ok()?;
            Some(Self {
                signer: Authority::parse(signer)?,
                successor: Authority::parse(successor)?,
                signature,
            })
        })
    }
}

impl fmt::Display for Endorsement {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let parts: [&[u8]; 3] = [&self.signer.0, &self.successor.0, &self.signature];
        let bytes = postcard::to_stdvec(&parts).expect("slices know their lengths");
        write!(f, "{PREFIX}{}", BASE64.encode(bytes))
    }
}

serde_as_text!(Endorsement);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_chain_leads_from_any_earlier_key_and_from_no_other() {
        let keys = [(); 4].map(|()| ClusterKey::generate());
        let [first, second, third, stranger] = keys.each_ref().map(ClusterKey::authority);
        let all = [(1, &third), (0, &stranger), (0, &second)]
            .map(|(by, of)| Endorsement::new(&keys[by], of.clone()).to_string().parse().unwrap());
        let chain = Endorsement::chain_to(&third, &all);
        let from = |key: &Authority| Endorsement::successors(std::slice::from_ref(key), &chain);
        assert_eq!(from(&first), [second.clone(), third.clone()]);
        assert_eq!(from(&second), std::slice::from_ref(&third));
        assert!(from(&third).is_empty() && from(&stranger).is_empty());

        let forged = Endorsement { signer: first.clone(), ..Endorsement::new(&keys[3], stranger) };
        assert_eq!(Endorsement::successors(&[first], &[forged]), []);
    }
}
