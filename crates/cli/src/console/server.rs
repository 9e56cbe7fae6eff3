//! The console's three addresses: the page, `/view?site=N`, and `POST /kill`.

use std::net::TcpListener;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use miette::{Result, miette};
use parking_lot::Mutex;
use statite_http::{Request, Response, StatusCode, is_address_or_localhost};
use statite_lab::Handle;
use statite_lab::scenario::{DiskAfterKill, Fault, Kind, Target};
use statite_protocol::{HostId, SiteId};

use super::page;
use super::scene::Scene;
use super::view::{Live, View};
use super::view_builder::ViewBuilder;

const DOWN_FOR: Duration = Duration::from_secs(3);
/// A header that `POST /kill` requires, against CSRF: a page of another origin cannot set a custom header unless we
/// allow it.
const INTENT: &str = "Statite-Console";
pub const HEADERS: &[(&str, &str)] = &[("Cache-Control", "no-store"), ("X-Frame-Options", "DENY")];
pub const MAX_CONNECTIONS: usize = 64;

pub struct Server {
    on_loopback: bool,
    lab: Handle,
    view_builder: Arc<Mutex<ViewBuilder>>,
    /// Kept here because the view builder learns of a kill a moment after the request.
    last_kill: Mutex<Option<Instant>>,
}

impl Server {
    /// Serves on a thread of its own until the process ends.
    pub fn start(listener: TcpListener, lab: Handle, view_builder: Arc<Mutex<ViewBuilder>>) -> Result<()> {
        let http = statite_http::Server::new(listener, MAX_CONNECTIONS)
            .map_err(|error| miette!("cannot start the console: {error}"))?;
        let on_loopback = http.address().ip().is_loopback();
        let server = Self { on_loopback, lab, view_builder, last_kill: Mutex::default() };
        let respond = move |request: Request| {
            let response = server.answer(&request);
            request.respond(response.with_headers(HEADERS))
        };
        thread::spawn(move || http.serve(respond));
        Ok(())
    }

    fn answer(&self, request: &Request) -> Response {
        if self.on_loopback
            && let Some(refusal) = refusal_of_host_name(request)
        {
            return refusal;
        }
        match (request.method(), request.path()) {
            ("GET" | "HEAD", "/") => Response::new(StatusCode::OK, "text/html", page::live()),
            ("GET" | "HEAD", "/view") => {
                let site = request.query().strip_prefix("site=").and_then(|number| number.parse().ok());
                let view = self.view(site.filter(|&site| site < self.lab.sky.site_count()).map(SiteId));
                Response::new(
                    StatusCode::OK,
                    "application/json",
                    serde_json::to_string(&view).expect("a view is plain data"),
                )
            }
            ("POST", "/kill") if request.header(INTENT).is_none() => {
                Response::text(StatusCode::FORBIDDEN, format!("Send the header `{INTENT}`."))
            }
            ("POST", "/kill") => match self.kill() {
                Ok(host) => Response::text(StatusCode::OK, format!("Killed {host} and wiped its disk.")),
                Err(problem) => Response::text(StatusCode::CONFLICT, problem),
            },
            (_, "/" | "/view") => Response::method_not_allowed("GET, HEAD"),
            (_, "/kill") => Response::method_not_allowed("POST"),
            _ => Response::text(StatusCode::NOT_FOUND, "The console is at /."),
        }
    }

    fn view(&self, site: Option<SiteId>) -> View {
        let last_kill = *self.last_kill.lock();
        let (now, victim, view_builder) =
            (self.lab.clock.now(), self.victim(last_kill), self.view_builder.lock());
        let (view, down) = (view_builder.view(), view_builder.down());
        drop(view_builder);
        let site = site.or_else(|| view.sessions.iter().find_map(|session| session.site)).unwrap_or_default();
        let scene = Scene::of(&self.lab.sky, site, now);
        View { live: Some(Live { now_s: now.as_secs_f64(), down, victim, scene }), ..view }
    }

    fn victim(&self, last_kill: Option<Instant>) -> Option<HostId> {
        let victim = self.view_builder.lock().victim(self.lab.clock.now().as_secs_f64());
        victim.filter(|_| last_kill.is_none_or(|at| at.elapsed() > DOWN_FOR))
    }

    fn kill(&self) -> Result<HostId, String> {
        // Held throughout, so that two requests at once kill one host.
        let mut last_kill = self.last_kill.lock();
        let host =
            self.victim(*last_kill).ok_or("No host can be killed now: wait until the last fault is over.")?;
        let fault =
            Fault::new(Kind::Kill { disk: DiskAfterKill::Emptied }, Target::Host(host.0), Some(DOWN_FOR));
        self.lab.inject(fault).map_err(|error| error.to_string())?;
        *last_kill = Some(Instant::now());
        Ok(host)
    }
}

/// Another site's page could otherwise reach the console, by pointing its own name at this address.
pub fn refusal_of_host_name(request: &Request) -> Option<Response> {
    let is_allowed = request.header("Host").is_some_and(is_address_or_localhost);
    (!is_allowed)
        .then(|| Response::text(StatusCode::FORBIDDEN, "Open the console by its address, or as localhost."))
}
