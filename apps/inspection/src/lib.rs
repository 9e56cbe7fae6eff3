//! A technician's headset sends video and telemetry, and gets overlays back. Experts watch, and work orders go to the
//! company's server. README.md describes the messages.

mod camera;
mod layers;
mod network;
mod orders;
mod picture;
mod telemetry;
mod video;
mod winograd;
mod workers;

use serde::Serialize;
use serde_json::Value;
use statite_sdk::calls::{Answer, Calls, LaterCalls};
use statite_sdk::jobs::{JobError, Jobs};
use statite_sdk::{App, Client, Transient};

use crate::camera::Camera;
use crate::network::Label;
use crate::orders::{Orders, Outcome};
use crate::telemetry::Telemetry;
use crate::video::Marker;
use crate::workers::{Finding, Vision};

/// Every other client is an expert.
const TECHNICIAN: Client = Client(0);
/// The tracks of transient outputs.
const OVERLAYS: u32 = 0;
const PREVIEWS: u32 = 1;

#[derive(Default)]
struct Inspection {
    overlay: Overlay,
    camera: Camera,
    orders: Orders,
}

#[derive(Default, Serialize)]
struct Overlay {
    telemetry: Telemetry,
    /// The latest of each, with the frame that it was found in.
    markers: Option<(u32, Vec<Marker>)>,
    label: Option<(u32, Label)>,
}

statite_sdk::app!(Inspection, calls, jobs, presence);

impl App for Inspection {
    fn start(args: &[u8]) -> Self {
        let mut app = Self::default();
        app.camera.is_vision_off = args == b"no-vision";
        app
    }

    fn input(&mut self, from: Client, payload: &[u8]) {
        let outcome =
            if from == TECHNICIAN { self.handle(payload) } else { Err("experts only watch".into()) };
        if let Err(why) = outcome {
            tell(from, &Finding::Error { why });
        }
    }

    /// A headset that has lost its record will not finish what it was sending.
    fn returned(&mut self, client: Client, afresh: bool) {
        if client == TECHNICIAN && afresh {
            self.camera.discard_parts();
            self.orders.discard_photograph();
        }
    }
}

impl Calls for Inspection {
    fn call_answered(&mut self, call: u64, answer: Answer) {
        let stored: Value = serde_json::from_slice(answer.body).unwrap_or_default();
        let outcome = Outcome::Answered { status: answer.status, id: stored["id"].as_u64() };
        tell(TECHNICIAN, &self.orders.end(call, outcome));
    }

    fn call_not_sent(&mut self, call: u64, why: &str) {
        tell(TECHNICIAN, &self.orders.end(call, Outcome::NotSent { why }));
    }

    /// Orders do not depend on each other, and the technician can look this one up before filing it again.
    fn call_unknown(&mut self, call: u64, why: &str) -> LaterCalls {
        tell(TECHNICIAN, &self.orders.end(call, Outcome::Unknown { why }));
        LaterCalls::GoAhead
    }
}

impl Inspection {
    fn handle(&mut self, input: &[u8]) -> Result<(), String> {
        match input {
            [b'T', packet @ ..] => {
                if self.overlay.telemetry.add(packet)? {
                    Transient::on(OVERLAYS).broadcast(json(&self.overlay)).expect("an overlay is small");
                    self.overlay.telemetry.begin_interval();
                }
            }
            [b'v', part @ ..] => self.camera.add_part(part),
            [b'V', last_part @ ..] => {
                self.camera.add_part(last_part);
                self.camera.end_frame()?;
            }
            [b'P', part @ ..] => self.orders.add_to_photograph(part),
            [b'O', order @ ..] => self.orders.file(order, &self.camera)?,
            _ => return Err("an input must begin with T, v, V, P or O".into()),
        }
        Ok(())
    }
}

impl Jobs for Inspection {
    type Worker = Vision;

    fn job_done(&mut self, job: u64, result: Result<&[u8], JobError>) {
        self.camera.on_job_done(job);
        let result = match result {
            Ok(result) => result,
            Err(error) => return tell(TECHNICIAN, &Finding::Error { why: error.why }),
        };
        let end = result.iter().position(|&byte| byte == b'\n').expect("a worker wrote it");
        let finding = serde_json::from_slice(&result[..end]).expect("a worker wrote it");
        tell(TECHNICIAN, &finding);
        match finding {
            Finding::Sight { frame, sight } => {
                if let Some(markers) = sight.markers {
                    self.overlay.markers = Some((frame, markers));
                }
                let preview = [&frame.to_le_bytes(), &result[end + 1..]].concat();
                Transient::on(PREVIEWS).broadcast(preview).expect("a preview is small");
            }
            Finding::Label { frame, label } => self.overlay.label = Some((frame, label)),
            Finding::Skipped { .. } | Finding::Error { .. } => {}
        }
    }
}

fn tell(client: Client, message: &impl Serialize) {
    client.send(json(message)).expect("a message is small");
}

fn json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("it is plain data")
}
