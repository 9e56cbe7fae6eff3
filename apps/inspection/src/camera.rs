//! Joins the parts of each frame, gives frames to the workers, and keeps the last few minutes of them.

use std::collections::{BTreeSet, VecDeque};

use statite_sdk::jobs;

use crate::workers::Frame;

const RECORDED_BYTES: usize = 192 << 20;
const LARGEST_FRAME: usize = 400 << 10;
/// A worker that has this many frames to do is given no more, so that its results stay current.
const MOST_UNDECODED: usize = 12;
const MOST_UNCLASSIFIED: usize = 2;

#[derive(Default)]
pub struct Camera {
    /// Frames are then only recorded.
    pub is_vision_off: bool,
    arriving: Vec<u8>,
    recorded: VecDeque<Vec<u8>>,
    recorded_bytes: usize,
    /// Each worker's unanswered jobs.
    undecoded: BTreeSet<u64>,
    unclassified: BTreeSet<u64>,
    /// The frame that the decoder can take next, beside a key frame.
    next_to_decode: Option<u32>,
}

impl Camera {
    pub fn add_part(&mut self, part: &[u8]) {
        if self.arriving.len() <= LARGEST_FRAME {
            self.arriving.extend(part);
        }
    }

    pub fn discard_parts(&mut self) {
        self.arriving.clear();
    }

    pub fn end_frame(&mut self) -> Result<(), String> {
        let bytes = Vec::from_iter(self.arriving.drain(..));
        let frame = Frame::parse(&bytes).filter(|_| bytes.len() <= LARGEST_FRAME);
        let frame = frame.ok_or("a frame must have its header, and at most 400 KiB")?;
        if !self.is_vision_off {
            self.analyse(&frame, &bytes);
        }
        self.recorded_bytes += bytes.len();
        self.recorded.push_back(bytes);
        while self.recorded_bytes > RECORDED_BYTES {
            self.recorded_bytes -= self.recorded.pop_front().map_or(0, |oldest| oldest.len());
        }
        Ok(())
    }

    fn analyse(&mut self, frame: &Frame, bytes: &[u8]) {
        let submit = if frame.is_key { jobs::submit } else { jobs::submit_next };
        if (frame.is_key || self.next_to_decode == Some(frame.number))
            && self.undecoded.len() < MOST_UNDECODED
            && let Ok(job) = submit("video", bytes)
        {
            self.undecoded.insert(job);
            self.next_to_decode = frame.number.checked_add(1);
        }
        if frame.is_key && self.unclassified.len() < MOST_UNCLASSIFIED {
            self.unclassified.extend(jobs::submit("network", bytes));
        }
    }

    pub fn on_job_done(&mut self, job: u64) {
        self.undecoded.remove(&job);
        self.unclassified.remove(&job);
    }

    /// The last recorded key frame that is no later than frame `number`.
    pub fn key_frame_before(&self, number: u32) -> Option<Frame<'_>> {
        let frames = self.recorded.iter().filter_map(|bytes| Frame::parse(bytes));
        frames.rev().find(|frame| frame.is_key && frame.number <= number)
    }
}
