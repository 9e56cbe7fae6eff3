//! The host's side of an instance: what each capability does, whichever interface the app calls it through.

use std::{
    cmp::Ordering,
    collections::BTreeSet,
    time::{Duration, UNIX_EPOCH},
};

use bytes::Bytes;
use statite_protocol::{BundleHash, ClientId, Effect, Emission, Handling, Headers, OpenCalls};
use statite_sys::thread_time;
use wasmtime::{Memory, ResourceLimiter};

use crate::{
    Bindings, Bundle, Capability, LogLevel,
    abi::Declined,
    clock::ClockEstimate,
    failure::Failure,
    limits,
    process::{Phase, Reading, Written},
    state::State,
    tape::{Kind, Revision, Tape},
    time_limit::TimeLimit,
    worker::InWorker,
};

pub(crate) struct Membrane {
    pub bundle: Bundle,
    pub state: State,
    pub clock_estimate: ClockEstimate,
    pub tape: Tape,
    pub turn: Turn,
    /// Set as soon as the store exists.
    pub memory: Option<Memory>,
    /// Set while writes must be marked.
    pub cards: Option<Memory>,
    /// The host refused the last request for memory.
    pub lacks_memory: bool,
    /// The operating system refused this turn memory that the host had granted.
    pub machine_lacks_memory: bool,
    pub reading: Reading,
    /// Those for which outputs are kept, if the host has said. Only recording reads it.
    pub clients: Option<Vec<ClientId>>,
    /// The known tickets of unfinished inputs, if the host has said. Only recording depends on it.
    pub tickets: Option<BTreeSet<(ClientId, u64)>>,
    /// As of the end of the last turn. Only recording reads it.
    pub open_calls: OpenCalls,
    pub worker: Option<Box<InWorker>>,
    bindings: Box<dyn Bindings>,
    /// Text that the app has begun to log but not ended with a newline. Empty between turns.
    line: Vec<u8>,
    line_level: LogLevel,
}

/// What lasts for one turn.
#[derive(Default)]
pub(crate) struct Turn {
    pub payload: Bytes,
    pub is_answer_cut: bool,
    pub answer_headers: Headers,
    /// In an input's turn, until the app has said that it continues.
    pub input_from: Option<ClientId>,
    /// The app has left work for the steps of a [retry](crate::unfinished).
    pub continues: bool,
    /// The app is being given the oldest kept event, which is removed when this turn ends.
    pub takes_kept_event: bool,
    pub asks_for_suspension: bool,
    /// The caller's own vector, which may hold earlier turns' emissions.
    pub emitted: Vec<Emission>,
    pub time_limit: TimeLimit,
    pub refused_growth: Option<u64>,
    pub spent: Spent,
    /// While the app hands its data to a new version: that data so far, and the most that the new one could hold.
    pub exported: Option<(Vec<u8>, usize)>,
    /// The next three fields are used only by commands. This is how much more standard input the turn may read.
    pub readable: usize,
    pub phase: Phase,
    pub written: Written,
}

#[derive(Default)]
pub(crate) struct Spent {
    emissions: usize,
    emitted_bytes: usize,
    logged_bytes: usize,
    endings: u32,
    pub calls: usize,
    pub call_bytes: usize,
}

impl Membrane {
    pub fn new(bundle: Bundle, state: State, bindings: Box<dyn Bindings>) -> Self {
        Self {
            bundle,
            clock_estimate: ClockEstimate::starting_at(state.clock),
            state,
            tape: Tape::default(),
            turn: Turn::default(),
            memory: None,
            cards: None,
            lacks_memory: false,
            machine_lacks_memory: false,
            reading: Reading::Nothing,
            clients: None,
            tickets: None,
            open_calls: OpenCalls::default(),
            worker: None,
            bindings,
            line: Vec::new(),
            line_level: LogLevel::Info,
        }
    }

    /// Exchanges what belongs to the host and not to the app's state, with an instance that this one replaces.
    pub fn trade_host_side(&mut self, other: &mut Self) {
        std::mem::swap(&mut self.bindings, &mut other.bindings);
        std::mem::swap(&mut self.clients, &mut other.clients);
        std::mem::swap(&mut self.open_calls, &mut other.open_calls);
        std::mem::swap(&mut self.clock_estimate, &mut other.clock_estimate);
        std::mem::swap(&mut self.lacks_memory, &mut other.lacks_memory);
        std::mem::swap(&mut self.machine_lacks_memory, &mut other.machine_lacks_memory);
    }

    pub fn reserve_memory(&mut self, bytes: usize) -> Result<(), Failure> {
        self.lacks_memory = !self.bindings.reserve_memory(bytes as u64, self.tape.is_replaying());
        if self.lacks_memory { Err(Failure::HostMemory((bytes as u64).div_ceil(1 << 20))) } else { Ok(()) }
    }

    pub fn borrow_memory(&mut self, bytes: usize) -> Result<(), Failure> {
        self.lacks_memory = !self.bindings.borrow_memory(bytes as u64, self.tape.is_replaying());
        if self.lacks_memory { Err(Failure::HostMemory((bytes as u64).div_ceil(1 << 20))) } else { Ok(()) }
    }

    pub fn return_memory(&mut self) {
        self.bindings.return_memory();
    }

    /// The bundle with this hash, from the host.
    pub fn find_bundle(&mut self, hash: BundleHash) -> Result<Bundle, String> {
        self.bindings.bundle(hash)
    }

    pub fn grants(&self, capability: Capability) -> bool {
        self.bundle.manifest().capabilities.grants(capability)
    }

    /// The limit for a turn that has `limit` when it is recorded.
    pub fn time_limit(&self, limit: Duration) -> TimeLimit {
        match self.tape.is_replaying() {
            true => TimeLimit::for_replay(limit, self.bindings.replay_time_factor()),
            false => TimeLimit::of(limit),
        }
    }

    /// Says whether a turn that a tick has found running may go on.
    pub fn tick(&mut self) -> Result<(), Failure> {
        if self.bindings.is_discarded() {
            return Err(Failure::Discarded);
        }
        self.turn.time_limit.tick(thread_time())
    }

    pub fn clock(&mut self) -> Result<u64, Failure> {
        let reading = self.tape.number(Kind::Clock, || self.clock_estimate.now().max(self.state.clock))?;
        if reading < self.state.clock {
            return Err(Failure::Diverged("the recorded monotonic clock went back"));
        }
        self.advance_clock(reading);
        if self.tape.is_replaying() {
            self.clock_estimate = ClockEstimate::starting_at(reading);
        }
        Ok(reading)
    }

    pub fn advance_clock(&mut self, reached: u64) {
        self.state.clock = self.state.clock.max(reached);
        self.clock_estimate.observe(reached);
    }

    /// Nanoseconds since 1970.
    pub fn wall_clock(&mut self) -> Result<u64, Failure> {
        self.tape.number(Kind::WallClock, || {
            self.bindings.wall_clock().duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos() as u64
        })
    }

    pub fn probe(&mut self) -> Result<u64, Failure> {
        self.tape.number(Kind::Probe, || self.bindings.probe())
    }

    pub fn random(&mut self, target: &mut [u8]) -> Result<(), Failure> {
        self.tape.fill(Kind::Random, target, |target| self.bindings.random(target))
    }

    pub fn output(&mut self, to: Option<ClientId>, payload: &[u8]) -> Result<(), Declined> {
        self.charge_emission(payload)?;
        self.turn.emitted.push(Emission::Output { to, payload: Bytes::copy_from_slice(payload) });
        Ok(())
    }

    /// Returns the effect's number.
    pub fn effect(&mut self, path: &[u8], body: &[u8]) -> Result<u64, Declined> {
        let path =
            str::from_utf8(path).ok().filter(|path| stays_in_service(path)).ok_or(Declined::Invalid)?;
        if self.state.effects_emitted - self.state.effects_answered >= limits::UNANSWERED_EFFECTS {
            return Err(Declined::TooMany);
        }
        self.charge_emission(body)?;
        let effect = Effect { path: path.to_owned(), body: Bytes::copy_from_slice(body) };
        self.turn.emitted.push(Emission::Effect(effect));
        self.state.effects_emitted += 1;
        Ok(self.state.effects_emitted)
    }

    /// A failed turn is undone, so to the app a kept timer is still set, and can be moved or cancelled.
    pub fn withdraw_kept_timer(&mut self, id: u64) -> Result<(), Failure> {
        if let Some(place) = self.state.unfinished.find_timer(id)
            && !(place == 0 && self.turn.takes_kept_event)
            && self.tape.has(Revision::WithdrawnTimers)?
        {
            self.state.unfinished.withdraw(place);
        }
        Ok(())
    }

    pub fn input_continues(
        &mut self,
        client: ClientId,
        ticket: u64,
    ) -> Result<Result<(), Declined>, Failure> {
        if self.turn.input_from != Some(client) {
            return Ok(Err(Declined::Invalid));
        }
        let is_open = self.tickets.as_ref().is_some_and(|tickets| tickets.contains(&(client, ticket)));
        if self.tape.is_true_of(Kind::OpenTicket, ticket, is_open)? {
            return Ok(Err(Declined::Invalid));
        }
        let has_room = match self.state.unfinished.inputs.cmp(&limits::UNFINISHED_INPUTS) {
            Ordering::Less => true,
            // Otherwise no input could wake the others, and so make room.
            Ordering::Equal => self.turn.continues && self.tape.has(Revision::RoomToWake)?,
            Ordering::Greater => false,
        };
        if !has_room {
            return Ok(Err(Declined::TooMany));
        }
        self.turn.input_from = None;
        self.state.unfinished.inputs += 1;
        if let Some(tickets) = &mut self.tickets {
            tickets.insert((client, ticket));
        }
        self.turn.emitted.push(Emission::Handling(Handling::Continues { client, ticket }));
        Ok(Ok(()))
    }

    pub fn input_ended(
        &mut self,
        client: ClientId,
        ticket: u64,
        failure: Option<String>,
    ) -> Result<(), Failure> {
        let fewer = self.state.unfinished.inputs.checked_sub(1);
        // The ticket may be an earlier version's, or have been ended already. But the known tickets only set a floor:
        // earlier releases dropped those from before a restore, and an expired client's.
        let correction = self.tickets.as_mut().and_then(|tickets| {
            let (was_open, left) = (tickets.remove(&(client, ticket)), tickets.len() as u32);
            fewer.map_or(was_open, |fewer| fewer < left).then_some(left)
        });
        self.turn.spent.endings = self.turn.spent.endings.wrapping_add(1);
        if let Some(left) =
            self.tape.optional(Kind::Unfinished, self.turn.spent.endings, correction)?.or(fewer)
        {
            self.state.unfinished.inputs = left;
            self.turn.emitted.push(Emission::Handling(Handling::Ended { client, ticket, failure }));
        }
        Ok(())
    }

    pub fn export(&mut self, part: &[u8]) -> Result<Result<(), Declined>, Failure> {
        let Some((data, limit)) = &mut self.turn.exported else { return Ok(Err(Declined::Invalid)) };
        if data.len() + part.len() > *limit {
            // An app that ignored the error would hand over only some of its data.
            *limit = 0;
            return Ok(Err(Declined::TooLarge));
        }
        // In whole MiB, since an app may export a few bytes at a time.
        let [before, after] = [0, part.len()].map(|more| (data.len() + more).next_multiple_of(1 << 20));
        if after > before {
            self.borrow_memory(after - before)?;
        }
        self.turn.exported.iter_mut().for_each(|(data, _)| data.extend_from_slice(part));
        Ok(Ok(()))
    }

    fn charge_emission(&mut self, bytes: &[u8]) -> Result<(), Declined> {
        if bytes.len() > limits::MESSAGE_BYTES {
            return Err(Declined::TooLarge);
        }
        self.charge_emitted_bytes(bytes.len())
    }

    pub fn charge_emitted_bytes(&mut self, bytes: usize) -> Result<(), Declined> {
        if self.worker.is_some() {
            return Err(Declined::Invalid);
        }
        let spent = &mut self.turn.spent;
        if spent.emissions == limits::TURN_EMISSIONS
            || spent.emitted_bytes + bytes > limits::TURN_EMITTED_BYTES
        {
            return Err(Declined::TooMany);
        }
        spent.emissions += 1;
        spent.emitted_bytes += bytes;
        Ok(())
    }

    /// Adds to the log, a line at a time. The app cannot tell whether anything was written.
    pub fn log(&mut self, level: LogLevel, text: &[u8]) {
        if self.tape.is_replaying() || !self.grants(Capability::Log) {
            return;
        }
        if level != self.line_level {
            self.end_line();
            self.line_level = level;
        }
        let logged = &mut self.turn.spent.logged_bytes;
        let text = &text[..text.len().min(limits::TURN_LOG_BYTES - *logged)];
        *logged += text.len();
        for &byte in text {
            if byte == b'\n' { self.end_line() } else { self.line.push(byte) }
        }
    }

    pub fn end_line(&mut self) {
        if !self.line.is_empty() {
            // Control characters would let an app forge lines, or drive an operator's terminal.
            let line = String::from_utf8_lossy(&self.line).replace(char::is_control, " ");
            self.bindings.log(self.line_level, &line);
            self.line.clear();
        }
    }
}

/// Whether appending `path` to the granted address names something below that address and nothing else.
/// The part of a service under `/.statite` is for hosts.
pub(crate) fn stays_in_service(path: &str) -> bool {
    let plain = |byte: u8| byte.is_ascii_alphanumeric() || b"/-._~!$&'()*+,=:@%?".contains(&byte);
    let route = path.split('?').next().unwrap_or_default().to_ascii_lowercase();
    let hides_structure = ["%2e", "%2f", "%5c", "%25"].iter().any(|escape| route.contains(escape));
    path.starts_with('/')
        && path.len() <= limits::PATH_BYTES
        && path.bytes().all(plain)
        && !hides_structure
        && !route.contains("/.")
}

/// `memory.grow` must give one answer everywhere. So it fails exactly at the limit, and a host that
/// cannot supply memory below the limit fails the turn instead of telling the app.
impl ResourceLimiter for Membrane {
    fn memory_growing(&mut self, _: usize, desired: usize, maximum: Option<usize>) -> wasmtime::Result<bool> {
        let refused = maximum.filter(|&maximum| desired > maximum);
        self.turn.refused_growth = refused.map(|maximum| maximum as u64);
        // The memory that an instance is put around is its maker's to account for.
        if refused.is_none() && self.memory.is_some() {
            self.reserve_memory(desired)?;
        }
        Ok(refused.is_none())
    }

    fn memory_grow_failed(&mut self, error: wasmtime::Error) -> wasmtime::Result<()> {
        self.machine_lacks_memory = error.is::<std::io::Error>();
        Err(error)
    }

    fn table_growing(&mut self, _: usize, _: usize, _: Option<usize>) -> wasmtime::Result<bool> {
        // Only instantiation asks, with a size that inspection has bounded.
        Ok(true)
    }
}

#[cfg(test)]
mod tests {
    use super::stays_in_service;

    #[test]
    fn an_effect_cannot_leave_its_service() {
        for path in ["/", "/orders/7", "/a.b?next=../x&y=%2F"] {
            assert!(stays_in_service(path), "{path}");
        }
        let escapes = ["", "@evil/", ".evil.com/", "/../admin", "/%2E%2e/admin", "/a%2f..", "/a\\..\\b"];
        for path in escapes.into_iter().chain(["/.statite/position", "/a HTTP/1.1\r\nHost: evil", "/a#b"]) {
            assert!(!stays_in_service(path), "{path}");
        }
    }
}
