//! Who a session's clients are, and barring one.

use std::time::Duration;

use statite_protocol::wire::{ClientStatus, Request, Response};
use statite_protocol::{ClientId, SessionId};

use super::{Call, Operator, Reply};

impl Operator {
    /// `None` unless a source with the lease answers in time.
    pub fn clients_of(&mut self, session: SessionId, time: Duration) -> Option<Vec<ClientStatus>> {
        self.within(time, |operator| match operator.ask_source(session, Request::Clients(session))? {
            Response::Clients(clients) => Some(clients),
            _ => None,
        })
    }

    /// Has the session refuse this client for good. Returns whether that was committed and noted in time.
    pub fn bar(&mut self, session: SessionId, client: ClientId, time: Duration) -> bool {
        let request = Request::Bar { session, client };
        self.within(time, |it| it.ask_source(session, request.clone()).filter(|it| *it == Response::Done))
            .is_some()
    }

    fn ask_source(&mut self, session: SessionId, request: Request) -> Option<Response> {
        let (source, _) = self.source_of(session).ok()?;
        if let Ok(Reply::Node(response)) = self.call(source, &Call::Node(request)) {
            Some(response)
        } else {
            None
        }
    }
}
