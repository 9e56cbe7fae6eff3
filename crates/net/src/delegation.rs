//! The credential of the HTTP API, which issues tokens without the cluster's key.
//!
//! The cluster's key certifies the API's key as an intermediate authority, with X.509 name constraints that allow only
//! clients and the API itself. Whatever that key issues is presented together with this certificate, and ends when this
//! certificate expires or is revoked.

use std::collections::BTreeSet;
use std::time::SystemTime;

use rcgen::{CertificateParams, GeneralSubtree, Issuer, NameConstraints};

use crate::certificate::{Certificate, FIRST_KEY_SUFFIX, Fingerprint};
use crate::identity::{API_NAME, CLIENT_DOMAIN, Grant, Identity};
use crate::keys::{Credential, Seed, authority_params, common_name, holder_params};

impl Credential {
    /// As [`ClusterKey::next_token`](crate::ClusterKey::next_token), but `None` unless this is the API's credential. The
    /// token expires no later than that.
    pub fn next_token(
        &self,
        grant: Grant,
        revoked: &BTreeSet<Fingerprint>,
        expires: SystemTime,
    ) -> Option<Self> {
        let intermediate = self.certificate.intermediate().filter(|_| self.identity() == Identity::Api)?;
        let seed = Seed(rand::random());
        let shared = format!("{}{FIRST_KEY_SUFFIX}", Fingerprint::of_tokens(grant, revoked));
        let params = holder_params(Identity::Client(grant), [shared], Some(expires));
        let certificate = certify(&self.seed, &intermediate, &seed, params);
        Some(Self { seed, certificate, issuer: self.issuer.clone() })
    }
}

/// The certificate of `holder`, signed by the key that `intermediate` certifies.
pub(crate) fn certify(
    signer: &Seed,
    intermediate: &[u8],
    holder: &Seed,
    params: CertificateParams,
) -> Certificate {
    let issuer = Issuer::new(as_intermediate(CertificateParams::default()), signer.key_pair());
    let own = params.signed_by(&holder.key_pair(), &issuer);
    let chain = [own.expect("the parameters are valid").der(), intermediate].concat();
    Certificate::parse(&chain).expect("it was made just now")
}

/// An intermediate authority with the names and the expiry of `holder`.
pub(crate) fn as_intermediate(holder: CertificateParams) -> CertificateParams {
    let mut params = authority_params();
    params.distinguished_name = common_name("api");
    (params.subject_alt_names, params.not_after) = (holder.subject_alt_names, holder.not_after);
    let permitted_subtrees =
        [API_NAME, CLIENT_DOMAIN, &FIRST_KEY_SUFFIX[1..]].map(|it| GeneralSubtree::DnsName(it.into())).into();
    params.name_constraints = Some(NameConstraints { permitted_subtrees, excluded_subtrees: Vec::new() });
    params
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use statite_sky::{CellId, HostId};

    use super::*;
    use crate::{ClusterKey, Invalid, Trust};

    fn grant() -> Grant {
        Grant { session: [7; 16], client: 1, site: "farm".parse().unwrap(), cell: CellId(2) }
    }

    fn year(number: u64) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_secs(number * 365 * 86_400)
    }

    #[test]
    fn the_key_of_the_api_certifies_nobody_but_clients() {
        let key = ClusterKey::generate();
        let (trust, api) = (Trust::from(key.authority()), key.issue(Identity::Api, None));
        let is_accepted = |identity| {
            let intermediate = api.certificate.intermediate().unwrap();
            trust.has_issued(&certify(
                &api.seed,
                &intermediate,
                &Seed([1; 32]),
                holder_params(identity, [], None),
            ))
        };
        assert!(trust.check(&api).is_ok() && is_accepted(Identity::Client(grant())));
        for other in [
            Identity::Operator,
            Identity::Host(HostId(1).into()),
            Identity::Station("farm/1".parse().unwrap()),
            Identity::Forwarder { site: grant().site, cell: CellId(0) },
        ] {
            assert!(!is_accepted(other), "{other}");
        }
    }

    #[test]
    fn no_other_credential_issues_tokens() {
        let key = ClusterKey::generate();
        let token = key.issue(Identity::Api, None).next_token(grant(), &[].into(), year(70)).unwrap();
        assert!(
            [&token, &key.operator()].iter().all(|it| it.next_token(grant(), &[].into(), year(70)).is_none())
        );
        for claimed in token.certificate.chain() {
            let made = certify(&token.seed, &claimed, &token.seed, holder_params(Identity::Api, [], None));
            assert!(!Trust::from(key.authority()).has_issued(&made));
        }
    }

    #[test]
    fn a_token_ends_with_the_credential_that_issued_it() {
        let (old_key, key) = (ClusterKey::generate(), ClusterKey::generate());
        let first = old_key.issue(Identity::Api, None);
        let api: Credential = key.renew(&first, Some(year(70))).to_string().parse().unwrap();
        let issue = |api: &Credential, end| -> Credential {
            api.next_token(grant(), &[].into(), year(end)).unwrap().to_string().parse().unwrap()
        };
        assert_eq!([60, 80].map(|end| issue(&api, end).certificate.expires), [60, 70].map(year).map(Some));

        let mut trust =
            Trust { retired: [old_key.authority().fingerprint()].into(), ..key.authority().into() };
        let token = issue(&api, 60);
        assert_eq!((token.grant(), trust.check(&token)), (Some(grant()), Ok(())));
        assert_eq!(trust.check(&issue(&first, 60)), Err(Invalid::Retired));
        trust.revoked_keys.insert(key.next_token(grant(), &[].into(), None).certificate.fingerprint);
        let next = api.next_token(grant(), &trust.revoked_keys, year(60)).unwrap();
        assert_eq!([&api, &token, &next].map(|it| trust.check(it).is_ok()), [true, false, true]);
        trust.revoked_keys.insert(first.certificate.fingerprint);
        assert_eq!([&api, &next].map(|it| trust.check(it)), [Err(Invalid::Revoked); 2]);
    }

    #[test]
    fn a_second_certificate_must_be_the_issuer_of_the_first() {
        let key = ClusterKey::generate();
        let (token, api) = (key.token(grant()), key.issue(Identity::Api, None));
        let both = [token.certificate.bytes(), &api.certificate.intermediate().unwrap()].concat();
        assert!(!Trust::from(key.authority()).has_issued(&Certificate::parse(&both).unwrap()));
    }
}
