//! A small app that does what each input says, and a client of it.

use std::fs;
use std::time::Duration;

use statite_client::{ClientEvent, Cluster, Options, Session};

use crate::fleet::Fleet;
use crate::service::Service;

/// Only a test that is going to fail waits this long.
const TIMEOUT: Duration = Duration::from_secs(60);

/// The app's answer to an input.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct State {
    pub count: u64,
    pub last_answer: u64,
    pub sum: u64,
}

pub struct Client(pub Session);

impl Fleet {
    /// Returns the session's id.
    pub fn create_probe(&self, name: &str, service: &Service) -> String {
        fs::create_dir_all(self.path("probe")).unwrap();
        fs::write(self.path("probe/probe.wasm"), wat::parse_str(include_str!("probe.wat")).unwrap()).unwrap();
        let grants = format!(
            "output = true\nclock = true\ntimers = true\nrandom = true\nservice = '{}'",
            service.address
        );
        let manifest = format!("name = 'probe'\nmodule = 'probe.wasm'\n[capabilities]\n{grants}");
        fs::write(self.path("probe/statite.toml"), manifest).unwrap();
        self.json(&format!("session create {name} --app probe"))["id"].as_str().unwrap().into()
    }

    pub fn client(&self, id: &str, number: u32) -> Client {
        self.client_with(id, number, Options::default())
    }

    pub fn client_with(&self, id: &str, number: u32, options: Options) -> Client {
        let token = self.text(&format!("token {id} --client {number}")).parse().unwrap();
        Client(Session::open(&Cluster::load(&self.path("cluster.toml")).unwrap(), token, options).unwrap())
    }
}

impl Client {
    /// Sends each letter as an input, and returns the answer to the last.
    #[track_caller]
    pub fn ask(&self, commands: &str) -> State {
        commands.bytes().for_each(|command| _ = self.0.send(vec![command]).unwrap());
        let mut outputs =
            std::iter::from_fn(|| self.0.next_event_within(TIMEOUT)).filter_map(|event| match event {
                ClientEvent::Output { payload, .. } => Some(payload),
                _ => None,
            });
        let Some(last) = outputs.nth(commands.len() - 1) else { panic!("no answer: {:?}", self.0.refusal()) };
        let word = |at: usize| u64::from_le_bytes(last[at..at + 8].try_into().unwrap());
        State { count: word(0), last_answer: word(8), sum: word(16) }
    }

    /// Failed inputs leave no event to be tried again, so the session serves once it is resumed or restored.
    pub fn suspend(&self) {
        (0..3).for_each(|_| _ = self.0.send("T").unwrap());
    }
}
