//! Decoded pictures, and smaller copies of them.

use rusty_h264_common::YuvFrame;
use rusty_h264_decoder::Decoder;

/// Decodes one picture of a stream that has no B-frames.
pub fn decode(decoder: &mut Decoder, h264: &[u8]) -> Result<YuvFrame, String> {
    let frame = decoder.decode(h264).map_err(|error| error.to_string())?.ok_or("it holds no picture")?;
    if frame.width.min(frame.height) < 224 {
        return Err("pictures must have 224 pixels or more each way".into());
    }
    Ok(frame)
}

pub struct Plane {
    pub samples: Vec<u8>,
    pub width: usize,
}

impl Plane {
    /// A frame's Y, U and V.
    pub fn all_of(frame: YuvFrame) -> [Self; 3] {
        let (width, half) = (frame.width, frame.width / 2);
        [(frame.y, width), (frame.u, half), (frame.v, half)].map(|(samples, width)| Self { samples, width })
    }

    pub fn height(&self) -> usize {
        self.samples.len() / self.width
    }

    pub fn at(&self, x: usize, y: usize) -> u8 {
        self.samples[y * self.width + x]
    }

    /// Half as wide and half as high. Each sample is the mean of four.
    pub fn halved(&self) -> Self {
        let mut samples = Vec::with_capacity(self.samples.len() / 4);
        for rows in self.samples.chunks_exact(2 * self.width) {
            let (upper, lower) = rows.split_at(self.width);
            let sum = |pair: &[u8]| u16::from(pair[0]) + u16::from(pair[1]);
            let squares = upper.chunks_exact(2).zip(lower.chunks_exact(2));
            samples.extend(squares.map(|(upper, lower)| ((sum(upper) + sum(lower) + 2) / 4) as u8));
        }
        Self { samples, width: self.width / 2 }
    }
}
