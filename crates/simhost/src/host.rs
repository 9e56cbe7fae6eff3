//! What a world must supply to have hosts in it.

use std::collections::BTreeMap;
use std::time::Duration;

use statite_protocol::wire::{HostMessage, PeerMessage, ToStation, Unreleased};
use statite_protocol::{
    App, BundleHash, Call, CallRequest, ClientId, Cores, Fetch, HostId, Index, Input, JobReport, LeftOut,
    Machine, Notice, Position, SessionId, Speed, Term, Ticket, Time, WorkerOrder, Write,
};
use statite_sky::{Advice, Situation, SkyTime, StationId};

use crate::copy::{LiveCopy, Worked};
use crate::transfer::{Base, Step, Transfer, Transfers};

/// What a process has under way besides its driver. It is lost with the process.
pub struct Workers<A> {
    pub copies: BTreeMap<SessionId, LiveCopy<A>>,
    pub transfers: Transfers,
}

impl<A> Default for Workers<A> {
    fn default() -> Self {
        Self { copies: BTreeMap::new(), transfers: Transfers::default() }
    }
}

/// One running process in its world. The world says how long things take, what goes wrong, and what is checked.
pub trait Host: Sized {
    type App: App;
    type Base: Base<Self::App>;
    /// A broken promise.
    type Error;

    fn workers(&mut self) -> &mut Workers<Self::App>;
    /// Hands the driver an answer, after the time that such an answer takes.
    fn answer(&mut self, input: Input);
    fn observe(&mut self, session: SessionId, notice: Notice) -> Result<(), Self::Error>;

    /// With `via`, a duplicate goes through the site to that host.
    fn send(&mut self, to: HostId, via: Option<HostId>, message: PeerMessage) -> Result<(), Self::Error>;
    fn send_to_station(&mut self, to: StationId, message: ToStation);
    fn reply(
        &mut self,
        to: (SessionId, ClientId),
        message: HostMessage,
        not_after: Time,
    ) -> Result<(), Self::Error>;
    /// For the client's station. It is dropped if the client has a connection of its own.
    fn send_ahead(&mut self, to: (SessionId, ClientId), message: Box<Unreleased>) -> Result<(), Self::Error>;
    fn call(&mut self, session: SessionId, term: Term, call: Call) -> Result<(), Self::Error>;
    /// A world whose app calls no named service does not need this.
    fn request(&mut self, request: CallRequest) -> Result<(), Self::Error> {
        unreachable!("this world has no service for {request:?}")
    }
    /// Every two hosts are connected already.
    fn greet(&mut self) {}

    fn advise(&mut self, session: SessionId, situation: Situation) -> Advice;
    fn possible_holders(&mut self, site: &str, crew: &[HostId], stopped_at: SkyTime) -> Vec<HostId>;
    fn trial(&mut self) -> (Speed, Cores);

    fn write(
        &mut self,
        ticket: Ticket,
        writes: Vec<(SessionId, Write)>,
        longest_delay: Duration,
    ) -> Result<(), Self::Error>;
    fn read_log(&mut self, session: SessionId, from: Index, max_bytes: usize);
    /// `None` if it is missing or damaged.
    fn read_base(&mut self, session: SessionId, position: Position) -> Option<Self::Base>;
    /// Returns whether the disk took it.
    fn store_base(&mut self, session: SessionId, base: Self::Base) -> bool;
    fn drop_base(&mut self, session: SessionId, position: Position) -> Result<(), Self::Error>;
    fn set_aside(&mut self, left_out: Box<LeftOut>);
    fn prepare_bundle(&mut self, session: SessionId, bundle: BundleHash, peers: &[HostId]);

    /// `None` if the base is damaged.
    fn restore(&mut self, session: SessionId, base: Self::Base) -> Option<Machine<Self::App>>;
    /// Has the copy do its [next job](LiveCopy::next_job), if it has one and may run now.
    fn run_job(&mut self, session: SessionId) -> Option<Worked>;
    /// Hands the driver a report, once the copy has had the time for its job.
    fn report(&mut self, report: JobReport);
    fn on_copy_dropped(&mut self, _: SessionId) {}

    /// A world whose app submits no jobs needs neither of these.
    fn order_worker(&mut self, order: WorkerOrder) -> Result<(), Self::Error> {
        unreachable!("this world has no workers for {order:?}")
    }
    fn stop_workers(&mut self, _: SessionId) {}

    /// Gives the step to [`take_step`](crate::take_step), once its time has passed.
    fn schedule(&mut self, session: SessionId, step: Step<Self::Base>);
    /// Asks the donor for what it [gives](Transfer::given), carries that here, and calls
    /// [`end_transfer`](crate::end_transfer).
    fn begin_transfer(&mut self, transfer: Transfer);
    fn hurry_transfer(&mut self, number: u64, fetch: Fetch);
    /// The transfer may be ended now. Afterwards that does nothing.
    fn cancel_transfer(&mut self, number: u64);
}
