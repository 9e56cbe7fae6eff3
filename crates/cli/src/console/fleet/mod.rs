//! The console of a real cluster. It asks what `statite status` asks, and nothing that it serves can change anything.

mod snapshot;
mod watcher;

use std::sync::Arc;
use std::thread;

use miette::{Result, miette};
use statite_admin::Operator;
use statite_http::{Request, Response, Server, StatusCode};

use self::watcher::Watcher;
use super::server::{HEADERS, MAX_CONNECTIONS, refusal_of_host_name};
use super::{Console, page};

impl Console {
    /// Serves until the process ends.
    pub fn serve_fleet(self, operator: Operator) -> Result<()> {
        let server = Server::new(self.listener, MAX_CONNECTIONS)
            .map_err(|error| miette!("cannot start the console: {error}"))?;
        let watcher = Arc::new(Watcher::default());
        let for_requests = watcher.clone();
        let respond = move |request: Request| {
            let response = refusal_of_host_name(&request).unwrap_or_else(|| answer(&request, &for_requests));
            request.respond(response.with_headers(HEADERS))
        };
        thread::spawn(move || server.serve(respond));
        watcher.keep_asking(operator)
    }
}

fn answer(request: &Request, watcher: &Watcher) -> Response {
    match (request.method(), request.path()) {
        ("GET" | "HEAD", "/") => Response::new(StatusCode::OK, "text/html", page::fleet()),
        ("GET" | "HEAD", "/fleet.json") => Response::new(StatusCode::OK, "application/json", watcher.json()),
        ("GET" | "HEAD", _) => Response::text(StatusCode::NOT_FOUND, "The console is at /."),
        _ => Response::method_not_allowed("GET, HEAD"),
    }
}
