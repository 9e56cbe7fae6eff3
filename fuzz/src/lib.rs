//! A fuzz target for each decoder. A target passes bytes to the decoder, and what decodes on to the
//! code that would receive it. Any error is a pass; a panic, an overflow, a hang or an allocation
//! out of all proportion is a failure. Checksums are made to match, so that they hide nothing.

mod endpoints;
mod gossip;
mod membrane;
mod net;
mod protocol;
mod saves;
mod service;
mod store;
mod text;
mod transfer;

pub struct Target {
    pub name: &'static str,
    pub run: fn(&[u8]),
    /// Valid inputs to start from.
    pub seeds: fn() -> Vec<Vec<u8>>,
}

pub const TARGETS: &[Target] = &[
    Target { name: "client-messages", run: protocol::client_messages, seeds: protocol::forgeries },
    Target { name: "host-messages", run: protocol::host_messages, seeds: protocol::forgeries },
    Target { name: "peer-messages", run: protocol::peer_messages, seeds: protocol::forgeries },
    Target { name: "operator-messages", run: protocol::operator_messages, seeds: protocol::requests },
    Target { name: "recordings", run: membrane::recording, seeds: membrane::recordings },
    Target { name: "images", run: membrane::image, seeds: membrane::images },
    Target { name: "modules", run: membrane::module, seeds: membrane::modules },
    Target { name: "bundles", run: membrane::bundle, seeds: membrane::bundles },
    Target { name: "framing", run: net::framing, seeds: net::frames },
    Target { name: "tokens", run: net::token, seeds: net::tokens },
    Target { name: "envelopes", run: endpoints::envelope, seeds: endpoints::envelopes },
    Target { name: "control", run: endpoints::control, seeds: endpoints::controls },
    Target { name: "gossip", run: gossip::message, seeds: gossip::messages },
    Target { name: "saves", run: saves::save, seeds: saves::saves },
    Target { name: "service-answers", run: service::answer, seeds: service::answers },
    Target { name: "segments", run: store::segment, seeds: store::segments },
    Target { name: "bases", run: store::base, seeds: store::bases },
    Target { name: "transfer", run: transfer::conversation, seeds: transfer::conversations },
    Target { name: "terminal", run: text::terminal, seeds: text::headset_frames },
    Target { name: "scenarios", run: text::scenario, seeds: text::scenarios },
    Target { name: "elements", run: text::elements, seeds: text::element_sets },
];

impl Target {
    pub fn named(name: &str) -> Option<&'static Self> {
        TARGETS.iter().find(|target| target.name == name)
    }
}

/// Divides the inputs of targets that take several pieces.
const SEPARATOR: &[u8] = b"\xfe|\xfe";

fn pieces(data: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut rest = Some(data);
    std::iter::from_fn(move || {
        let data = rest?;
        let end = data.windows(SEPARATOR.len()).position(|window| window == SEPARATOR);
        rest = end.map(|end| &data[end + SEPARATOR.len()..]);
        Some(&data[..end.unwrap_or(data.len())])
    })
}
