//! Decodes every frame, makes a small picture of it for experts, and reads QR codes ten times a second.

use jpeg_encoder::{ColorType, Encoder};
use rusty_h264_decoder::Decoder;
use rxing::common::HybridBinarizer;
use rxing::multi::MultipleBarcodeReader;
use rxing::qrcode::cpp_port::QrReader;
use rxing::{BinaryBitmap, Luma8LuminanceSource};
use serde::{Deserialize, Serialize};

use crate::picture::{Plane, decode};

/// Decoding takes most of a frame's time, and the rest is needed to catch up after a move.
const SEARCH_EVERY: u32 = 3;
const PREVIEW_QUALITY: u8 = 85;
const PREVIEW_WIDTH: usize = 320;
/// With these limits an overlay stays small.
const MOST_MARKERS: usize = 8;
const LONGEST_MARKER: usize = 256;

#[derive(Clone, Serialize, Deserialize)]
pub struct Marker {
    pub text: String,
    /// In the frame's pixels, clockwise from the code's top left.
    pub corners: [[i32; 2]; 4],
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Sight {
    /// The CRC-32 of the decoded frame, which is the same for every H.264 decoder.
    pub checksum: u32,
    /// `None` if the frame was not searched.
    pub markers: Option<Vec<Marker>>,
}

/// Returns what is in the frame, and a JPEG file of it.
pub fn look(decoder: &mut Decoder, frame: u32, h264: &[u8]) -> Result<(Sight, Vec<u8>), String> {
    let [y, u, v] = Plane::all_of(decode(decoder, h264)?);
    let mut checksum = crc32fast::Hasher::new();
    [&y, &u, &v].into_iter().for_each(|plane| checksum.update(&plane.samples));
    let y = y.halved();
    let sight = Sight {
        checksum: checksum.finalize(),
        markers: frame.is_multiple_of(SEARCH_EVERY).then(|| markers(&y)),
    };
    Ok((sight, preview([y, u, v])))
}

fn markers(halved: &Plane) -> Vec<Marker> {
    let source =
        Luma8LuminanceSource::new(halved.samples.clone(), halved.width as u32, halved.height() as u32);
    let mut image = BinaryBitmap::new(HybridBinarizer::new(source.expect("the samples fill the plane")));
    let codes = QrReader.decode_multiple(&mut image).unwrap_or_default();
    let read = codes.iter().filter(|code| code.getText().len() <= LONGEST_MARKER).filter_map(|code| {
        let &[top_left, top_right, bottom_left, bottom_right] = code.getPoints().first_chunk()?;
        let corners = [top_left, top_right, bottom_right, bottom_left]
            .map(|corner| [corner.x, corner.y].map(|it| (2.0 * it) as i32));
        Some(Marker { text: code.getText().into(), corners })
    });
    read.take(MOST_MARKERS).collect()
}

/// The planes must have one size.
fn preview(mut planes: [Plane; 3]) -> Vec<u8> {
    while planes[0].width > PREVIEW_WIDTH {
        planes = planes.each_ref().map(Plane::halved);
    }
    let [y, u, v] = &planes;
    let pixels = y.samples.iter().zip(&u.samples).zip(&v.samples).flat_map(|((&y, &u), &v)| [y, u, v]);
    let mut jpeg = Vec::new();
    Encoder::new(&mut jpeg, PREVIEW_QUALITY)
        .encode(&Vec::from_iter(pixels), y.width as u16, y.height() as u16, ColorType::Ycbcr)
        .expect("the pixels fill the picture");
    jpeg
}
