//! A signed version whose signature has been checked against the authorities that it names itself.

use statite_net::Authority;

use crate::file::ClusterFile;
use crate::layout_origin::LayoutOrigin;
use crate::signed::{Signed, Unusable};
use crate::stamp::{Hash, hash};

#[derive(Debug)]
pub(crate) struct Version {
    pub file: ClusterFile,
    pub signed: Signed,
    pub signer: Authority,
    pub hash: Hash,
    pub layout_origin: LayoutOrigin,
}

impl Version {
    pub fn open(signed: Signed) -> Result<Self, Unusable> {
        let file = signed.parse()?;
        let signer = signed.signer(&file.trust().authorities).ok_or(Unusable::Untrusted)?.clone();
        let hash = hash(&signed.text);
        let own = LayoutOrigin::new(file.version, hash);
        // The next version must be able to change the layout, whatever this one claims.
        let layout_origin =
            LayoutOrigin::named_in(&signed.text).filter(|it| it.version <= own.version).unwrap_or(own);
        Ok(Self { hash, layout_origin, file, signed, signer })
    }

    /// The authority that its signer adds. A key that has only been added cannot add another.
    pub fn adds(&self) -> Option<&Authority> {
        self.file
            .next_authority
            .as_ref()
            .filter(|&next| self.signer == self.file.authority && *next != self.signer)
    }
}
