//! The console: one page that shows a lab, live from a small server or afterwards as `report.html`.
//!
//! A [`ViewBuilder`](view_builder::ViewBuilder) folds the lab's events into a [`View`](view::View), which
//! is all that the page knows. Its source is in `console/`, at the top of the repository.
//!
//! A real cluster has a page of its own, in [`fleet`].

mod cost;
mod fleet;
mod page;
mod report;
mod scene;
mod server;
mod view;
mod view_builder;

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use miette::{IntoDiagnostic, Result, miette};
use parking_lot::Mutex;
use statite_admin::Operator;
use statite_lab::Lab;

pub use self::report::write_report;
use self::server::Server;
use self::view_builder::ViewBuilder;

const USUAL_PORT: u16 = 7200;
/// How many seconds, handovers and faults a live console remembers.
const KEPT: usize = 1200;
const ASK_EVERY: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct ConsoleArgs {
    /// Where the console listens. It asks for no credential, and whoever reaches it can kill a host
    /// [default: 127.0.0.1:7200, or any free port if that is taken]
    #[arg(long, value_name = "IP:PORT")]
    console: Option<SocketAddr>,
}

/// A console that has bound its address. Binding comes before starting the lab, so that a wrong address fails at once.
pub struct Console {
    listener: TcpListener,
    address: SocketAddr,
}

impl ConsoleArgs {
    pub fn bind(&self) -> Result<Console> {
        Console::bind(self.console, "--console")
    }
}

impl Console {
    /// `flag` is the one that gives the address.
    pub fn bind(address: Option<SocketAddr>, flag: &str) -> Result<Self> {
        let on_loopback = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port));
        let listener = match address {
            Some(address) => TcpListener::bind(address),
            None => on_loopback(USUAL_PORT).or_else(|_| on_loopback(0)),
        };
        let listener = listener.map_err(|error| {
            miette!(
                help = format!("choose another address with {flag}"),
                "the console cannot listen: {error}"
            )
        })?;
        Ok(Self { address: listener.local_addr().into_diagnostic()?, listener })
    }

    pub fn url(&self) -> String {
        format!("http://{}/", self.address)
    }

    /// Serves until the process ends. With an `operator`, it also learns each session's state, and the
    /// names of those that the lab did not create.
    pub fn serve(self, name: &str, lab: &Lab, operator: Option<Operator>) -> Result<()> {
        let lab = lab.handle();
        let view_builder = Arc::new(Mutex::new(ViewBuilder::new(name, &lab.scenario, &lab.sky, KEPT)));
        let (events, following) = (lab.subscribe(), view_builder.clone());
        thread::spawn(move || events.iter().for_each(|event| following.lock().note(event)));
        if let Some(operator) = operator {
            let view_builder = view_builder.clone();
            thread::spawn(move || ask_hosts(operator, &view_builder));
        }
        Server::start(self.listener, lab, view_builder)
    }
}

fn ask_hosts(mut operator: Operator, view_builder: &Mutex<ViewBuilder>) {
    loop {
        thread::sleep(ASK_EVERY);
        let crews = view_builder.lock().crews();
        for session in operator.survey_of(&crews).sessions() {
            view_builder.lock().note_state(&session);
            if let Some(site) = operator.cluster().sky.site_named(&session.status().site) {
                view_builder.lock().introduce(session.id(), &session.status().name, site);
            }
        }
    }
}
