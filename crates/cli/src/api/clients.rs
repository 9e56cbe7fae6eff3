//! Letting a session's clients in, listing them, and revoking one.

use std::time::Duration;

use statite_admin::Operator;
use statite_http::StatusCode;
use statite_net::Grant;
use statite_protocol::wire::ClientStatus;
use statite_protocol::{Removal, SessionId};

use super::messages::{Client, ClientList, ClientState, LONGEST_TOKEN_S, NewToken, Revocation, Token};
use super::problem::{Code, Problem, require};
use super::routes::{Answer, Input};
use super::sessions::{CLOSED, Found, find};
use crate::output::timestamp;

/// Enough for an election.
const SOURCE_TIME: Duration = Duration::from_secs(5);

pub fn issue_token(input: &Input, operator: &mut Operator) -> Result<Answer, Problem> {
    let (id, NewToken { client, expires_in_s }) = (input.id()?, input.body()?);
    require(
        (1..=LONGEST_TOKEN_S).contains(&expires_in_s),
        format!("expires_in_s: expected 1 to {LONGEST_TOKEN_S}"),
    )?;
    let Found { session, cell, held } = find_open(operator, id)?;
    let cell = cell.ok_or_else(|| Code::Unavailable.because("no host that holds the session answers"))?;
    let grant = Grant { session: id.0, client, site: session.site, cell };
    // This only spares the caller a token that would be refused, so a session without a source is not waited for.
    let clients = held.filter(|it| it.status().has_lease).and_then(|held| {
        operator.catch_up_with(&[held.processes()[0]]);
        operator.clients_of(id, Duration::ZERO)
    });
    let revoked = &operator.cluster().file.revoked;
    let is_barred = |it: &ClientStatus| it.client.0 == client && it.removal == Some(Removal::Barred);
    if revoked.has_client(grant) || clients.iter().flatten().any(is_barred) {
        return Err(
            Code::ClientRevoked.because(format!("client {client} has been revoked; use another number"))
        );
    }
    let end = operator.time() + Duration::from_secs(expires_in_s.into());
    let token = input.settings.operators.credential.next_token(grant, &revoked.credentials, end);
    let token = token.expect("the server starts only with the API's credential");
    let expires_at = timestamp(token.certificate().expires.unwrap_or(end));
    Ok(Answer::new(StatusCode::CREATED, Token { token: token.to_string(), expires_at }))
}

pub fn list(input: &Input, operator: &mut Operator) -> Result<Answer, Problem> {
    let id = input.id()?;
    let found = find_open(operator, id)?;
    let clients =
        operator.clients_of(id, SOURCE_TIME).ok_or_else(|| without_source(&found, "cannot tell"))?;
    Ok(Answer::new(StatusCode::OK, ClientList { clients: clients.into_iter().map(Client::from).collect() }))
}

pub fn revoke(input: &Input, operator: &mut Operator) -> Result<Answer, Problem> {
    let (id, client) = (input.id()?, input.client()?);
    let found = find_open(operator, id)?;
    if !operator.bar(id, client, SOURCE_TIME) {
        return Err(without_source(&found, "is not known to have logged the revocation"));
    }
    Ok(Answer::new(StatusCode::OK, Revocation { id: id.to_string(), client: client.0 }))
}

fn find_open(operator: &mut Operator, id: SessionId) -> Result<Found, Problem> {
    let found = find(operator, id)?;
    if found.session.state == CLOSED {
        return Err(Code::SessionClosed.because(format!("session {id} has been closed")));
    }
    found.held.iter().for_each(|held| operator.look_first_at(held));
    Ok(found)
}

fn without_source(found: &Found, what: &str) -> Problem {
    Code::Unavailable.because(format!("the session {what}. When last seen it was {}", found.session.state))
}

impl From<ClientStatus> for Client {
    fn from(status: ClientStatus) -> Self {
        let state = match status.removal {
            Some(Removal::Barred) => ClientState::Revoked,
            Some(Removal::Expired) => ClientState::Expired,
            Some(Removal::FellBehind) => ClientState::FellBehind,
            None if status.is_connected => ClientState::Connected,
            None => ClientState::Away,
        };
        Self { client: status.client.0, state, saved_through: status.saved_through.0 }
    }
}
