//! See named_services.py.

use std::{collections::BTreeMap, mem, time::Duration};

use statite_sdk::{App, Client, Request, Response, broadcast, give_up};

#[derive(Default)]
struct Caller {
    paths: BTreeMap<u64, String>,
    last_body: Vec<u8>,
}

impl App for Caller {
    fn start(_: &[u8]) -> Self {
        Self::default()
    }

    fn input(&mut self, _: Client, payload: &[u8]) {
        let line = String::from_utf8_lossy(payload);
        let [method, service, path, note] = Vec::from_iter(line.splitn(4, ' '))[..] else { return };
        let request = match method {
            "GET" => Request::get(service, path),
            "PUT" => Request::put(service, path).body(mem::take(&mut self.last_body)),
            _ => {
                Request::post(service, path).header("Content-Type", "application/json").body(r#"{"part":7}"#)
            }
        };
        let request = if path.contains("hurry") { request.timeout(Duration::from_secs(1)) } else { request };
        match request.header("X-Note", note).send() {
            Ok(effect) => _ = self.paths.insert(effect, path.into()),
            Err(_) => broadcast(format!("{path} declined")).unwrap(),
        }
    }

    fn overdue(&mut self, effect: u64) {
        broadcast(format!("{} overdue", self.paths[&effect])).unwrap();
        if self.paths[&effect].contains("drop") {
            give_up(effect);
        }
    }

    fn response(&mut self, effect: u64, response: Response) {
        let (path, Response { status, body, is_cut, .. }) = (&self.paths[&effect], &response);
        let start = String::from_utf8_lossy(if body.len() < 1000 { body } else { &[] });
        let seen = response.header("X-Seen").unwrap_or_default();
        broadcast(format!("{path} {status} {} {}|{seen}|{start}", body.len(), u8::from(*is_cut))).unwrap();
        self.last_body = response.body;
    }
}

statite_sdk::app!(Caller);
