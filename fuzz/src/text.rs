//! What people and browsers write: a headset's frames, scenarios and orbital elements.

#[allow(dead_code, reason = "the answers to a headset decode nothing")]
#[path = "../../crates/terminal/src/messages.rs"]
mod messages;

use std::io::{self, Read, Write};
use std::time::Duration;

use statite_lab::scenario::Source;
use statite_protocol::MAX_PAYLOAD;
use statite_sky::{ElementSets, HostId, SiteId, SkyConfig};
use tungstenite::protocol::{Role, WebSocketConfig};
use tungstenite::{Message, WebSocket};

/// A socket on which the given bytes arrive, and that takes any answer.
struct Arriving<'a>(&'a [u8]);

impl Read for Arriving<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer)
    }
}

impl Write for Arriving<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub fn terminal(data: &[u8]) {
    let config = WebSocketConfig::default().max_frame_size(Some(2 * MAX_PAYLOAD)).read_buffer_size(4096);
    let mut socket = WebSocket::from_raw_socket(Arriving(data), Role::Server, Some(config));
    let framed = std::iter::from_fn(|| socket.read().ok());
    for message in framed.chain([Message::text(String::from_utf8_lossy(data).into_owned())]) {
        messages::FromHeadset::parse(message).ok();
    }
}

pub fn headset_frames() -> Vec<Vec<u8>> {
    let open =
        r#"{"type":"open","token":"t","resume":{"acknowledged":1,"outputs":2,"digest":"00000000000000ff"}}"#;
    let frame = |kind: u8, body: &[u8]| [&[kind, 0x80 | body.len() as u8, 0, 0, 0, 0], body].concat();
    let confirm = frame(0x81, br#"{"type":"confirm","through":3}"#);
    vec![open.into(), [frame(0x81, open.as_bytes()), frame(0x82, b"\0\0\0\0\0\0\0\x01hi"), confirm].concat()]
}

pub fn scenario(data: &[u8]) {
    let source = Source { name: "fuzzed".into(), text: String::from_utf8_lossy(data).into_owned() };
    if let Ok(scenario) = source.parse(&[]) {
        look_at(&scenario.sky);
    }
}

pub fn scenarios() -> Vec<Vec<u8>> {
    let shell = "duration = '10s'\n[sky]\nplaces = [{ name = 'farm', latitude = 50, longitude = 5 }]\n\
                 shells = [{ planes = 4, sats = 5, altitude_km = 550, inclination = 53, min_elevation = 29 }]";
    let texts =
        [include_str!("../../scenarios/smoke.toml"), include_str!("../../scenarios/faults.toml"), shell];
    let bare = |text: &str| text.lines().filter(|line| !line.starts_with('#')).collect::<Vec<_>>().join("\n");
    texts.map(|text| bare(text).into()).into()
}

pub fn elements(data: &[u8]) {
    // The last digit of a line is a checksum, and would turn away nearly every edit.
    let mend = |line: &str| match line.as_bytes() {
        [start @ .., _] if line.len() == 69 && line.is_ascii() => {
            let worth = |&c: &u8| char::from(c).to_digit(10).unwrap_or(u32::from(c == b'-'));
            format!("{}{}\n", &line[..68], start.iter().map(worth).sum::<u32>() % 10)
        }
        _ => format!("{line}\n"),
    };
    let text = Some(String::from_utf8_lossy(data).lines().map(mend).collect());
    let place = toml::from_str("name = 'farm'\nlatitude = 51.3\nlongitude = 160.2").expect("it is a place");
    let elements = Some(ElementSets { text, min_elevation: 25.0, ..<_>::default() });
    look_at(&SkyConfig { places: vec![place], elements, ..SkyConfig::default() });
}

pub fn element_sets() -> Vec<Vec<u8>> {
    let lines = "ISS (ZARYA)\n\
        1 25544U 98067A   08264.51782528 -.00002182  00000-0 -11606-4 0  2927\n\
        2 25544  51.6416 247.4627 0006703 130.5360 325.0288 15.72125391563537\n";
    let record = r#"{"NORAD_CAT_ID":25544,"EPOCH":"2020-07-12T01:19:07.402656","MEAN_MOTION":15.495,
        "ECCENTRICITY":0.0001771,"INCLINATION":51.6435,"RA_OF_ASC_NODE":225.4,"ARG_OF_PERICENTER":44.9,
        "MEAN_ANOMALY":5.1,"EPHEMERIS_TYPE":0,"CLASSIFICATION_TYPE":"U","ELEMENT_SET_NO":999,
        "REV_AT_EPOCH":23587,"BSTAR":0.0049,"MEAN_MOTION_DOT":0.0028,"MEAN_MOTION_DDOT":0}"#;
    vec![lines.into(), lines.repeat(3).into(), format!("[{record},{record}]").into()]
}

fn look_at(config: &SkyConfig) {
    let Ok(sky) = config.build() else { return };
    sky.windows(SiteId(0), Duration::ZERO, Duration::from_millis(100));
    sky.route(HostId(0), HostId(1), Duration::ZERO);
}
