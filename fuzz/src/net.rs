//! What the transport reads before anything else does: fragments, lanes and credentials.

#[path = "../../crates/net/src/fragments.rs"]
mod fragments;
#[allow(dead_code, reason = "pacing decodes nothing")]
#[path = "../../crates/net/src/lanes.rs"]
mod lanes;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use bytes::Bytes;
use statite_net::{Authority, ClusterKey, Credential, Grant, HostId};

use crate::{SEPARATOR, pieces};

/// Each piece is taken both as a datagram and as the next part of a stream.
pub fn framing(data: &[u8]) {
    let (mut reassembly, mut deframer) = (fragments::Reassembly::default(), Some(lanes::Deframer::default()));
    for piece in pieces(data).map(Bytes::copy_from_slice) {
        let whole = reassembly.accept(piece.clone());
        assert!(whole.is_none_or(|message| message.len() <= data.len()));
        let emit = |lane: lanes::Lane, number, message: Bytes| {
            assert!(lane.0 < lanes::Lane::COUNT && message.len() <= data.len());
            // An endpoint takes no number beyond the next.
            number < u64::MAX
        };
        deframer.take_if(|deframer| deframer.feed(piece, emit).is_err());
    }
}

pub fn frames() -> Vec<Vec<u8>> {
    let mut datagrams = Vec::new();
    fragments::split(&[7; 50], 1, 20, |datagram| datagrams.push(datagram));
    vec![datagrams.join(SEPARATOR), [&b"\x01\x03\0\0\0ab"[..], b"c\0\0\0\0"].join(SEPARATOR)]
}

/// The input is taken as text, and as what the text of each kind of credential encodes.
pub fn token(data: &[u8]) {
    static PREFIXES: std::sync::LazyLock<Vec<String>> =
        std::sync::LazyLock::new(|| credentials().iter().map(|text| split(text).0.to_owned()).collect());
    let encoded = PREFIXES.iter().map(|prefix| prefix.clone() + &BASE64_URL_SAFE_NO_PAD.encode(data));
    for text in encoded.chain([String::from_utf8_lossy(data).into_owned()]) {
        text.parse::<ClusterKey>().ok();
        text.parse::<Authority>().ok();
        if let Ok(credential) = text.parse::<Credential>() {
            let again: Credential = credential.to_string().parse().expect("it reads what it writes");
            assert_eq!(again.identity(), credential.identity());
        }
    }
}

pub fn tokens() -> Vec<Vec<u8>> {
    let decode = |text: String| BASE64_URL_SAFE_NO_PAD.decode(split(&text).1).expect("it is base 64");
    credentials().map(decode).into()
}

fn credentials() -> [String; 5] {
    let (key, grant) = (
        ClusterKey::generate(),
        Grant { session: [1; 16], client: 2, site: "farm".parse().unwrap(), cell: <_>::default() },
    );
    let [token, host, operator] =
        [key.token(grant), key.host(HostId(1)), key.operator()].map(|c| c.to_string());
    [key.to_string(), key.authority().to_string(), token, host, operator]
}

pub fn split(credential: &str) -> (&str, &str) {
    credential.split_at(credential.find('.').expect("every kind has a prefix") + 1)
}
