//! What Ctrl-C and other signals do to a lab. However the process ends, the lab's cleaner removes its hosts and their data.

use std::sync::{Arc, OnceLock};
use std::time::Duration;
use std::{process, thread};

use miette::{IntoDiagnostic, Result};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;
use statite_lab::scenario::Scenario;
use statite_lab::{Handle, Lab, Options};

use crate::exit::COULD_NOT_RUN;

/// How long a lab that is still setting up gets to end by itself. Some of its steps can block for half a minute.
const SETUP_GRACE: Duration = Duration::from_secs(2);

/// The first signal ends the load, and the second ends the process. Until the load has begun there is nothing to
/// report, so one is enough. `tidy` is called if a signal ends the process.
pub fn start_lab(scenario: Scenario, options: Options, tidy: impl FnOnce() + Send + 'static) -> Result<Lab> {
    // This comes first, because a script's background jobs ignore SIGINT until they ask for it.
    let mut signals = Signals::new([SIGINT, SIGTERM, SIGHUP]).into_diagnostic()?;
    let started = Arc::new(OnceLock::<Handle>::new());
    let handle = started.clone();
    thread::spawn(move || {
        let mut signals = signals.forever();
        signals.next();
        if let Some(lab) = handle.get() {
            lab.stop();
            if !lab.is_set_up() {
                thread::sleep(SETUP_GRACE);
            }
            if lab.is_set_up() {
                signals.next();
            }
        }
        tidy();
        process::exit(COULD_NOT_RUN.into());
    });
    Ok(Lab::start(scenario, options).inspect(|lab| _ = started.set(lab.handle()))?)
}
