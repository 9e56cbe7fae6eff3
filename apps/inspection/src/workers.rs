//! The jobs. They run outside turns, on the source alone.

use rusty_h264_decoder::Decoder;
use serde::{Deserialize, Serialize};
use statite_sdk::jobs::{Job, Worker};

use crate::network::{Label, Network};
use crate::video::{self, Sight};

/// A job's result is this as a line of JSON, and then any preview.
#[derive(Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Finding {
    Sight {
        frame: u32,
        sight: Sight,
    },
    Label {
        frame: u32,
        label: Label,
    },
    /// The decoder lacks the frames that this one builds on.
    Skipped {
        frame: u32,
    },
    Error {
        why: String,
    },
}

pub enum Vision {
    /// `None` until a key frame.
    Video(Option<Box<Decoder>>),
    Network(Box<Network>),
}

impl Worker for Vision {
    fn start(name: &str) -> Self {
        if name == "network" { Self::Network(Network::load().into()) } else { Self::Video(None) }
    }

    fn run(&mut self, job: Job) -> Vec<u8> {
        let found = self.find(&job).unwrap_or_else(|why| (Finding::Error { why }, Vec::new()));
        [serde_json::to_vec(&found.0).expect("it is plain data"), found.1].join(&b'\n')
    }
}

impl Vision {
    fn find(&mut self, job: &Job) -> Result<(Finding, Vec<u8>), String> {
        let Frame { number: frame, is_key, h264 } =
            Frame::parse(job.args).ok_or("the frame has no header")?;
        let slot = match self {
            Self::Network(network) => {
                return Ok((Finding::Label { frame, label: network.classify(h264)? }, Vec::new()));
            }
            Self::Video(slot) => slot,
        };
        let skipped = (Finding::Skipped { frame }, Vec::new());
        let usable = slot.take().filter(|_| !job.has_lost_state);
        let Some(mut decoder) = usable.or_else(|| is_key.then(Box::default)) else { return Ok(skipped) };
        let found = if job.is_warm_up {
            crate::picture::decode(&mut decoder, h264).map(|_| skipped)?
        } else {
            let (sight, preview) = video::look(&mut decoder, frame, h264)?;
            (Finding::Sight { frame, sight }, preview)
        };
        *slot = Some(decoder);
        Ok(found)
    }
}

/// As the headset sends it: a `u32` number, 1 for a key frame or else 0, and one access unit in Annex B form.
pub struct Frame<'a> {
    pub number: u32,
    pub is_key: bool,
    pub h264: &'a [u8],
}

impl<'a> Frame<'a> {
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let (&[number @ .., is_key], h264) = bytes.split_first_chunk::<5>()?;
        Some(Self { number: u32::from_le_bytes(number), is_key: is_key == 1, h264 })
    }
}
