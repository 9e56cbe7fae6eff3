//! Files work orders with the `orders` service. The hosts add its token, which the app never sees.

use std::collections::BTreeMap;
use std::io::Write;

use base64::Engine;
use base64::engine::{GeneralPurpose, general_purpose::STANDARD};
use base64::write::EncoderWriter;
use serde::{Deserialize, Serialize};
use serde_json::json;
use statite_sdk::calls::Request;

use crate::camera::Camera;

const LARGEST_PHOTOGRAPH: usize = 8 << 20;

#[derive(Deserialize)]
struct Order {
    reference: String,
    note: String,
    /// Where the fault can be seen in the recording.
    frame: u32,
}

/// What the technician is told of an order.
#[derive(Serialize)]
#[serde(tag = "type", rename = "filed")]
pub struct Filed<'a> {
    reference: Option<String>,
    #[serde(flatten)]
    outcome: Outcome<'a>,
}

#[derive(Serialize)]
#[serde(tag = "outcome", rename_all = "snake_case")]
pub enum Outcome<'a> {
    Answered { status: u16, id: Option<u64> },
    NotSent { why: &'a str },
    Unknown { why: &'a str },
}

#[derive(Default)]
pub struct Orders {
    /// The start of the next order's body. Each part of the photograph is encoded as it comes, so that no turn is long.
    body: Option<EncoderWriter<'static, GeneralPurpose, Vec<u8>>>,
    photograph_bytes: usize,
    /// The reference of each order that has no answer yet, by its call.
    unanswered: BTreeMap<u64, String>,
}

impl Orders {
    pub fn add_to_photograph(&mut self, part: &[u8]) {
        self.photograph_bytes = self.photograph_bytes.saturating_add(part.len());
        let body =
            self.body.get_or_insert_with(|| EncoderWriter::new(br#"{"photograph":""#.into(), &STANDARD));
        if self.photograph_bytes <= LARGEST_PHOTOGRAPH {
            body.write_all(part).expect("a Vec accepts any bytes");
        }
    }

    pub fn discard_photograph(&mut self) {
        (self.body, self.photograph_bytes) = (None, 0);
    }

    pub fn file(&mut self, order: &[u8], camera: &Camera) -> Result<(), String> {
        let body = self.body.take().filter(|_| self.photograph_bytes <= LARGEST_PHOTOGRAPH);
        self.discard_photograph();
        let Order { reference, note, frame } =
            serde_json::from_slice(order).map_err(|error| error.to_string())?;
        let mut body = body.ok_or("an order must follow a photograph of at most 8 MiB")?;
        let mut body = body.finish().expect("a Vec accepts any bytes");
        let still = camera.key_frame_before(frame);
        let still = still.map(|it| json!({ "frame": it.number, "h264": STANDARD.encode(it.h264) }));
        let order = json!({ "reference": reference, "note": note, "still": still });
        body.extend(format!(r#"","order":{order}}}"#).bytes());
        let request = Request::post("orders", "/work-orders").header("Content-Type", "application/json");
        self.unanswered.insert(request.body(&body).send().map_err(|error| error.to_string())?, reference);
        Ok(())
    }

    pub fn end<'a>(&mut self, call: u64, outcome: Outcome<'a>) -> Filed<'a> {
        Filed { reference: self.unanswered.remove(&call), outcome }
    }
}
