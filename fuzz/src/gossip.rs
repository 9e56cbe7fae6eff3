//! What hosts tell each other of the configuration.

use std::sync::LazyLock;
use std::time::SystemTime;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use statite_cluster::gossip::Message;
use statite_cluster::{ClusterFile, Configuration, Signed};
use statite_net::{AddressBook, AddressRule, ClusterKey, HostId};

use crate::{SEPARATOR, pieces};

/// The cluster's key and two that may replace it. They are fixed, because inputs name them.
static KEYS: LazyLock<[ClusterKey; 3]> = LazyLock::new(|| {
    let sample = ClusterKey::generate().to_string();
    let prefix = crate::net::split(&sample).0;
    let text = |byte| format!("{prefix}{}", BASE64_URL_SAFE_NO_PAD.encode([byte; 32]));
    [1, 2, 3].map(|byte| text(byte).parse().expect("any 32 bytes are a key"))
});

fn first_file() -> ClusterFile {
    let rule = AddressRule { base: [127, 1, 0, 1].into(), count: 9, cells: 2, live_port: 1, bulk_port: 2 };
    let book = AddressBook::following(rule);
    ClusterFile::new(KEYS[0].authority(), SystemTime::UNIX_EPOCH, book, <_>::default())
}

/// Each piece is a message, or else a key's number and a text, which is offered with that key's signature.
pub fn message(data: &[u8]) {
    let mut known = Configuration::unsigned(first_file());
    for message in pieces(data).filter_map(|piece| Message::decode(piece).or_else(|| signed_offer(piece))) {
        match message {
            Message::Challenge(_) => {}
            Message::Proof(proof) => _ = proof.answers(HostId(0), [0; 16]),
            Message::Have(stamp) => _ = (known.stamp.may_lack(&stamp), known.may_trust_more_than(&stamp)),
            Message::Want => _ = Configuration::unsigned(first_file()).recall(known.offer()),
            Message::Offer(offer) => known = known.merge(&offer).unwrap_or(known),
            Message::Disk(_) | Message::Standing(_) | Message::Retirement(..) => {}
            Message::InDoubt(_) | Message::NothingToPassOn | Message::FirstDisk(_) => {}
        }
    }
}

fn signed_offer(piece: &[u8]) -> Option<Message> {
    let (&key, text) = piece.split_first()?;
    let signature = KEYS[usize::from(key) % KEYS.len()].sign(text);
    let signed = postcard::from_bytes(&postcard::to_stdvec(&(text, signature)).ok()?).ok()?;
    Some(Message::Offer(vec![signed]))
}

pub fn messages() -> Vec<Vec<u8>> {
    let plain = [
        Message::Have(Configuration::unsigned(first_file()).stamp),
        Message::Offer(vec![Signed::new(&ClusterFile { version: 1, ..first_file() }, &KEYS[0])]),
        Message::Want,
    ]
    .map(|message| message.encode());

    let adding =
        |key: usize| ClusterFile { version: 2, next_authority: Some(KEYS[key].authority()), ..first_file() };
    let mut retiring = ClusterFile { version: 3, authority: KEYS[1].authority(), ..first_file() };
    retiring.revoked.authorities.insert(KEYS[0].authority().fingerprint());
    retiring.revoked.hosts.insert(HostId(1));
    let texts = [(0, adding(1)), (0, adding(2)), (1, retiring)].map(|(key, file)| {
        [vec![key], toml::to_string(&file).expect("a cluster file is TOML").into_bytes()].concat()
    });
    vec![plain.join(SEPARATOR), [&texts[..], &plain].concat().join(SEPARATOR)]
}
