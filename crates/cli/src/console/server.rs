//! The console's three addresses: the page, `/view?site=N`, and `POST /kill`.

use std::io::Cursor;
use std::net::{IpAddr, TcpListener};
use std::sync::Arc;
use std::time::{Duration, Instant};

use miette::{IntoDiagnostic, Result, miette};
use parking_lot::Mutex;
use statite_lab::Handle;
use statite_lab::scenario::{Aftermath, Fault, Kind, Target};
use statite_protocol::{HostId, SiteId};
use tiny_http::{Header, Method, Request, Response};

use super::chronicle::Chronicle;
use super::page;
use super::scene::Scene;
use super::view::{Live, View};

const DOWN_FOR: Duration = Duration::from_secs(3);
/// A page of another origin cannot set a header of its own without our consent.
const INTENT: &str = "Statite-Console";

type Answer = Response<Cursor<Vec<u8>>>;

pub struct Server {
    http: tiny_http::Server,
    on_loopback: bool,
    lab: Handle,
    chronicle: Arc<Mutex<Chronicle>>,
    /// The chronicle hears of a kill a moment after it was asked for.
    last_kill: Option<Instant>,
}

impl Server {
    pub fn new(listener: TcpListener, lab: Handle, chronicle: Arc<Mutex<Chronicle>>) -> Result<Self> {
        let on_loopback = listener.local_addr().into_diagnostic()?.ip().is_loopback();
        let http = tiny_http::Server::from_listener(listener, None)
            .map_err(|error| miette!("cannot start the console: {error}"))?;
        Ok(Self { http, on_loopback, lab, chronicle, last_kill: None })
    }

    pub fn run(mut self) {
        while let Ok(request) = self.http.recv() {
            let answer = self.answer(&request);
            // A browser that has gone needs no answer.
            let _ = request.respond(answer);
        }
    }

    fn answer(&mut self, request: &Request) -> Answer {
        let header =
            |name| request.headers().iter().find(|it| it.field.equiv(name)).map(|it| it.value.as_str());
        if self.on_loopback && !header("Host").is_some_and(names_this_machine) {
            return answer(403, "text/plain", "Open the console by its address, or as localhost.".into());
        }
        let (path, query) = request.url().split_once('?').unwrap_or((request.url(), ""));
        match (request.method(), path) {
            (Method::Get, "/") => answer(200, "text/html", page::live()),
            (Method::Get, "/view") => {
                let site = query.strip_prefix("site=").and_then(|number| number.parse().ok());
                let view = self.view(site.filter(|&site| site < self.lab.sky.site_count()).map(SiteId));
                answer(200, "application/json", serde_json::to_string(&view).expect("a view is plain data"))
            }
            (Method::Post, "/kill") if header(INTENT).is_none() => {
                answer(403, "text/plain", format!("Send the header `{INTENT}`."))
            }
            (Method::Post, "/kill") => match self.kill() {
                Ok(host) => answer(200, "text/plain", format!("Killed {host} and wiped its disk.")),
                Err(problem) => answer(409, "text/plain", problem),
            },
            _ => answer(404, "text/plain", "The console is at /.".into()),
        }
    }

    fn view(&self, site: Option<SiteId>) -> View {
        let (now, victim, chronicle) = (self.lab.clock.now(), self.victim(), self.chronicle.lock());
        let (view, down) = (chronicle.view(), chronicle.down());
        drop(chronicle);
        let site = site.or_else(|| view.sessions.iter().find_map(|session| session.site)).unwrap_or_default();
        let scene = Scene::of(&self.lab.sky, site, now);
        View { live: Some(Live { now_s: now.as_secs_f64(), down, victim, scene }), ..view }
    }

    fn victim(&self) -> Option<HostId> {
        let victim = self.chronicle.lock().victim(self.lab.clock.now().as_secs_f64());
        victim.filter(|_| self.last_kill.is_none_or(|at| at.elapsed() > DOWN_FOR))
    }

    fn kill(&mut self) -> Result<HostId, String> {
        let host = self.victim().ok_or("No host can be killed now: wait until the last fault is over.")?;
        let fault = Fault::new(Kind::Kill { disk: Aftermath::Emptied }, Target::Host(host.0), Some(DOWN_FOR));
        self.lab.inject(fault).map_err(|error| error.to_string())?;
        self.last_kill = Some(Instant::now());
        Ok(host)
    }
}

/// Any other name is a stranger's site that has pointed its DNS at our loopback.
fn names_this_machine(host: &str) -> bool {
    let name = host.rsplit_once(':').filter(|(_, port)| !port.ends_with(']')).map_or(host, |(name, _)| name);
    name == "localhost" || name.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
}

fn answer(status: u16, kind: &str, body: String) -> Answer {
    let header = |name: &str, value: &str| Header::from_bytes(name, value).expect("the header is ASCII");
    Response::from_string(body)
        .with_status_code(status)
        .with_header(header("Content-Type", &format!("{kind}; charset=utf-8")))
        .with_header(header("Cache-Control", "no-store"))
        .with_header(header("X-Frame-Options", "DENY"))
}
