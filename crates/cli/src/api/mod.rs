//! The HTTP API for a customer's backend. It stores nothing, so any number of servers can run, and be killed at any time.

mod apps;
mod clients;
mod description;
mod messages;
mod operators;
mod problem;
mod routes;
mod secrets;
mod sessions;

use std::io;
use std::net::TcpListener;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use parking_lot::Mutex;
use statite_http::{Request, Response, Server};

use self::apps::KnownApps;
pub use self::description::description;
pub use self::operators::Operators;
use self::problem::{Code, Problem};
use self::routes::Answer;
pub use self::secrets::Secrets;
use crate::output::millis;

/// Each has a thread and a few descriptors.
const MOST_REQUESTS: usize = 128;
const MOST_IDLE_CONNECTIONS: usize = 256;
/// Room for the longest arguments, if JSON escapes every byte.
const LONGEST_BODY: usize = 512 << 10;

/// What a server has read from its files, and has learnt since.
pub struct Settings {
    pub secrets: Secrets,
    pub operators: Operators,
    pub cluster_path: PathBuf,
    pub apps: KnownApps,
}

pub struct Api {
    settings: Mutex<Arc<Settings>>,
    requests: AtomicUsize,
}

impl Api {
    pub fn new(settings: Settings) -> Arc<Self> {
        Arc::new(Self { settings: Mutex::new(settings.into()), requests: AtomicUsize::new(0) })
    }

    /// Requests that have begun end with the old settings.
    pub fn reload(&self, settings: Settings) {
        *self.settings.lock() = settings.into();
    }

    pub fn serve(self: Arc<Self>, listener: TcpListener) -> io::Result<()> {
        Server::new(listener, MOST_IDLE_CONNECTIONS)?.serve(move |first| {
            let mut next = Some(first);
            while let Some(request) = next {
                next = self.handle(request)?;
            }
            Ok(())
        });
        Ok(())
    }

    /// Returns the connection's next request.
    fn handle(&self, request: Request) -> io::Result<Option<Request>> {
        let (settings, began) = (self.settings.lock().clone(), Instant::now());
        if !settings.secrets.admit(request.header("Authorization")) {
            let problem = Code::Unauthorized
                .because("send `Authorization: Bearer SECRET`, with one of this server's secrets");
            return request.respond(response_to(Err(problem))).map(|()| None);
        }
        let (request, body) = request.read_body(LONGEST_BODY)?;
        let answer = if self.requests.fetch_add(1, Relaxed) < MOST_REQUESTS {
            let _kept_open = request.protect();
            routes::dispatch(&request, &body, &settings)
        } else {
            Err(Code::Busy
                .because(format!("this server is working on {MOST_REQUESTS} requests; repeat this one")))
        };
        self.requests.fetch_sub(1, Relaxed);
        drop(settings);
        let (method, path, ms) = (request.method(), request.path(), millis(began.elapsed()));
        match &answer {
            Ok(answer) => tracing::info!(status = answer.status.as_u16(), ms, "{method} {path}"),
            Err(it) => {
                tracing::warn!(status = it.code.status().as_u16(), ms, why = it.message, "{method} {path}")
            }
        }
        request.respond_and_read_next(response_to(answer))
    }
}

fn response_to(answer: Result<Answer, Problem>) -> Response {
    let headers = answer.as_ref().err().map(Problem::headers).unwrap_or_default();
    let Answer { status, body } =
        answer.unwrap_or_else(|problem| Answer::new(problem.code.status(), problem));
    let response = Response::new(status, "application/json", body)
        .with_headers(&[("Cache-Control", "no-store"), ("X-Content-Type-Options", "nosniff")]);
    headers.iter().fold(response, |response, (name, value)| response.with_headers(&[(name, value)]))
}
