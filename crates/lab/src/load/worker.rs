//! A load thread: it serves several sessions' clients, each when it has something to do.

use std::os::fd::AsFd;
use std::time::Instant;

use nix::poll::{PollFd, PollFlags, ppoll};
use statite_check::Distribution;
use statite_client::Hub;
use statite_emulator::IdleMeter;

use super::connector::Connector;
use super::session_clients::SessionClients;
use crate::cores;
use crate::error::Error;
use crate::scenario::ClientPath;
use crate::world::{Session, World};

/// Divides the sessions among the load threads. A thread waits either for WebSockets or for the library's sockets.
pub(crate) fn divide_sessions(world: &World) -> Vec<Vec<&Session>> {
    let (headsets, others) = world
        .sessions
        .iter()
        .partition(|it| world.scenario.stations.path_of(it.number) == ClientPath::WebSocket);
    [others, headsets].into_iter().flat_map(|sessions| divide_evenly(world, sessions)).collect()
}

/// Gives each thread about the same input rate.
fn divide_evenly<'a>(world: &World, mut sessions: Vec<&'a Session>) -> Vec<Vec<&'a Session>> {
    let rate = |sessions: &[&Session]| sessions.iter().map(|it| it.plan.load.input_rate()).sum::<f64>();
    sessions.sort_by(|a, b| rate(&[b]).total_cmp(&rate(&[a])));
    let threads = world.testbed.cores.load_threads(&world.scenario, sessions.iter().map(|it| &it.plan));
    let mut shares = vec![Vec::new(); threads.min(sessions.len())];
    for session in sessions {
        let lightest = shares.iter_mut().min_by(|a, b| rate(a).total_cmp(&rate(b)));
        lightest.expect("there is a thread if there is a session").push(session);
    }
    shares
}

/// Runs a load thread. Returns how late it was for its clients' timers, which is the latency that the lab itself adds.
/// Given its own core, it polls instead of sleeping.
pub(crate) fn offer(world: &World, sessions: &[&Session], thread: usize) -> Result<Distribution, Error> {
    // The default would let every sleep run 50 µs over.
    let _ = nix::sys::prctl::set_timerslack(1);
    let polls = world.testbed.cores.load.get(thread).is_some_and(|&core| cores::keep_to(&[core]).is_ok());
    let mut all: Vec<_> = sessions.iter().map(|session| SessionClients::new(world, session)).collect();
    let outcome = serve(
        &mut all,
        Connector::new(world, thread),
        polls.then(|| world.testbed.emulator.idle_times().meter()),
    );
    all.iter_mut().for_each(SessionClients::close);
    outcome
}

/// Closes and removes each session as it finishes. After an error the unfinished ones remain in `all`.
fn serve(
    all: &mut Vec<SessionClients>,
    mut connector: Connector,
    mut polling: Option<IdleMeter>,
) -> Result<Distribution, Error> {
    let mut lateness = Distribution::default();
    all.iter_mut().try_for_each(|it| it.open(&mut connector))?;
    while let Some(next) = all.iter().map(SessionClients::next_turn).min() {
        let tick = connector.hub.next_tick();
        wait(all, &mut connector.hub, if polling.is_some() { Instant::now() } else { next.max(tick) });
        let (mut worked, now) = (false, Instant::now());
        for session_clients in all.iter_mut() {
            if now >= tick && (session_clients.next_turn() <= now || session_clients.may_have_arrivals()) {
                worked |= session_clients.take_turn(&mut connector, &mut lateness)?;
            } else if now < tick && session_clients.may_have_arrivals() {
                session_clients.receive()?;
                worked = true;
            }
        }
        if now >= tick {
            connector.hub.flush();
        }
        polling.iter_mut().for_each(|meter| meter.end_round(worked));
        all.extract_if(.., |session_clients| session_clients.is_finished())
            .for_each(|mut session_clients| session_clients.close());
    }
    Ok(lateness)
}

/// Sleeps until something arrives, or `until`. It may return early.
fn wait(all: &[SessionClients], hub: &mut Hub, until: Instant) {
    let websockets = all.iter().flat_map(SessionClients::websockets);
    let mut websockets: Vec<_> = websockets.map(|it| PollFd::new(it.as_fd(), PollFlags::POLLIN)).collect();
    if websockets.is_empty() {
        hub.wait(Some(until), None);
    } else {
        let _ = ppoll(&mut websockets, Some(until.saturating_duration_since(Instant::now()).into()), None);
    }
}
