//! What an operator can see of the session and do to it, and the faults that many stories share.

use statite_protocol::Input;
use statite_protocol::wire::*;
use statite_protocol::*;

use super::app::Tally;
use super::{Disk, Stage};

impl Stage {
    /// What the source says of the session.
    pub fn state(&mut self) -> Option<State> {
        let source = self.source()?;
        self.status(source)?.state
    }

    #[track_caller]
    pub fn await_state(&mut self, wanted: impl Fn(&State) -> bool) -> State {
        self.run_until("the state changes", |stage| stage.state().as_ref().is_some_and(&wanted));
        self.state().unwrap()
    }

    /// Waits for a source whose copy has reached the end of the log.
    #[track_caller]
    fn copy(&mut self) -> &Machine<Tally> {
        self.run_until("the source has a copy", |stage| {
            let Some(host) = stage.source() else { return false };
            let end = stage.status(host).unwrap().log_end;
            stage.hosts[host]
                .copy()
                .and_then(|copy| copy.cut())
                .is_some_and(|copy| copy.base_metadata.position >= end)
        });
        let source = self.source().unwrap();
        self.hosts[source].copy().and_then(|copy| copy.cut()).unwrap()
    }

    /// Every event that the source has used up, committed or not, and whether its turn finished.
    #[track_caller]
    pub fn history(&mut self) -> Vec<(Event, bool)> {
        self.copy().app.history.clone()
    }

    /// The source's ledger, committed or not.
    #[track_caller]
    pub fn ledger(&mut self) -> &Ledger {
        &self.copy().base_metadata.ledger
    }

    #[track_caller]
    pub fn resume(&mut self, resume: Resume) -> Response {
        // A source that has only just caught up has yet to open its pipeline.
        self.copy();
        self.run(5);
        if let Some(State::Suspended { position, .. }) = self.state() {
            return self.end_suspension(position, false);
        }
        let (source, session) = (self.source().unwrap(), self.spec.id());
        self.operate(source, Request::Resume { session, resume })
    }

    pub fn ask_to_end_suspension(&mut self, position: Position, drops_event: bool) -> Response {
        let request = Request::EndSuspension { session: self.spec.id(), position, drops_event };
        self.source().map_or(Response::Pending, |source| self.operate(source, request))
    }

    /// Asks until it is done or refused.
    #[track_caller]
    pub fn end_suspension(&mut self, position: Position, drops_event: bool) -> Response {
        let mut response = Response::Pending;
        self.run_until("the source answers", |stage| {
            response = stage.ask_to_end_suspension(position, drops_event);
            response != Response::Pending
        });
        response
    }

    pub fn seed_mark(&mut self) -> Response {
        let (source, session) = (self.source().unwrap(), self.spec.id());
        self.operate(source, Request::SeedMark(session))
    }

    pub fn close(&mut self, force: bool) {
        let (source, session) = (self.source().unwrap(), self.spec.id());
        assert_eq!(self.operate(source, Request::Close { session, force }), Response::Done);
    }

    /// Tells the hosts that are up.
    pub fn revoke(&mut self, host: u32) {
        let now = self.time();
        for node in self.hosts.iter_mut().filter_map(|host| host.node.as_mut()) {
            node.handle(now, Input::RevokedHosts([HostId(host)].into()));
        }
    }

    /// Moves the session by a fence.
    #[track_caller]
    pub fn move_to(&mut self, host: usize) {
        self.wanted_source = Some(host);
        self.run_until("the session has moved", |stage| stage.source() == Some(host));
        self.wanted_source = None;
    }

    /// It is never sent a base, so it never becomes a voter.
    pub fn add_lasting_learner(&mut self, host: usize) {
        self.hosts[host].transfers_stalled = true;
        self.wanted = vec![0, host, 1];
        self.run_until("the host is a learner", |stage| stage.status(host).is_some());
        self.run(200);
    }

    /// Cuts the source's power, and starts it again once another host leads.
    #[track_caller]
    pub fn restart_source(&mut self) {
        let source = self.source().unwrap();
        self.kill(source);
        self.run_until("another host leads", |stage| stage.source().is_some());
        self.start(source);
    }

    /// Nothing commits meanwhile, but host 0 keeps its lease.
    pub fn stall_followers(&mut self, stalled: bool) {
        self.hosts[1..].iter_mut().for_each(|host| host.disk_stalled = stalled);
    }

    /// The disks of hosts 0, 1 and 2.
    pub fn disks(&self) -> [Disk; 3] {
        [0, 1, 2].map(|host| self.hosts[host].disk.clone())
    }

    pub fn restart_with_disks(&mut self, disks: [Disk; 3]) {
        disks.into_iter().enumerate().for_each(|(host, disk)| self.restart_with(host, disk));
    }

    pub fn cut_power(&mut self) {
        self.restart_with_disks(self.disks());
    }

    pub fn is_deleted(&self) -> bool {
        self.hosts.iter().all(|host| host.disk.entries.is_empty() && host.disk.bases.is_empty())
    }
}
