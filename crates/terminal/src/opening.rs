//! A headset's first message, and the check of its token. Both can wait, so they have the connection's own thread.

use std::sync::Arc;
use std::time::{Duration, Instant};

use statite_client::{Credential, Grant, OpenError};
use statite_http::Slot;
use statite_net::Invalid;
use statite_protocol::SessionId;

use crate::Shared;
use crate::messages::{Code, Fault, FromHeadset, Open};
use crate::registry::Registration;
use crate::socket::{self, End, Socket, read_by};

const OPEN_WITHIN: Duration = Duration::from_secs(5);

/// A connection that has shown a good token.
pub(crate) struct Headset {
    pub socket: Socket,
    slot: Slot,
}

pub(crate) struct Opening {
    pub token: Credential,
    pub grant: Grant,
    pub request: Open,
    pub registration: Registration,
}

impl Headset {
    /// Returns at once.
    pub fn close(self, end: End) {
        statite_sys::spawn("closing", move || {
            self.slot.set_protected(false);
            socket::close(self.socket, end);
        });
    }
}

/// Returns once an event loop has the headset, or it has been turned away.
pub(crate) fn admit(mut socket: Socket, slot: Slot, shared: &Arc<Shared>) {
    match read_opening(&mut socket, shared) {
        Ok(opening) => {
            slot.set_protected(true);
            shared.loops.take(Headset { socket, slot }, opening, shared);
        }
        Err(end) => socket::close(socket, end),
    }
}

fn read_opening(socket: &mut Socket, shared: &Shared) -> Result<Opening, End> {
    let deadline = Instant::now() + OPEN_WITHIN;
    let request = loop {
        match FromHeadset::parse(read_by(socket, deadline)?)? {
            Some(FromHeadset::Open(request)) => break request,
            Some(_) => return Err(Code::BadMessage.because("the first message must be `open`").into()),
            None => {}
        }
    };
    let token = check_token(&request.token, shared)?;
    let grant =
        token.grant().ok_or_else(|| Code::BadToken.because(OpenError::NotAToken(token.identity())))?;
    if shared.settings.site.is_some_and(|served| served != grant.site) {
        return Err(Code::BadToken.because(format!("the token is for another site, {}", grant.site)).into());
    }
    // No host may have answered, or the operator may be about to add its site or cell.
    statite_client::locate(&shared.cluster, &token, shared.settings.bind)
        .map_err(|it| Code::Unavailable.because(it))?;
    let registration =
        shared.registry.take(&token).ok_or_else(|| Code::Unavailable.because("the terminal is full"))?;
    tracing::info!(session = SessionId(grant.session).to_string(), client = grant.client, "opened");
    Ok(Opening { token, grant, request, registration })
}

/// Hosts check it too, but while none can be reached a forged token would occupy one of the terminal's limited
/// connections.
pub(crate) fn check_token(text: &str, shared: &Shared) -> Result<Credential, Fault> {
    let token: Credential = text.parse().map_err(|error| Code::BadToken.because(error))?;
    let known = shared.cluster.newest().file.every_authority();
    let names_known_key = token.certificate().issuer.is_some_and(|it| known.contains(&it));
    let check = || shared.cluster.newest().file.trust().check(&token);
    let mut checked = check();
    // The cluster may have a key that this terminal has not heard of. Anybody can cause this, so it is done one at a time.
    if checked == Err(Invalid::UnknownAuthority) && token.grant().is_some() && !names_known_key {
        let busy = || Code::Unavailable.because("the terminal is asking hosts for the cluster's keys");
        let _turn = shared.catching_up.try_lock().ok_or_else(busy)?;
        let is_worthless = statite_client::catch_up(&shared.cluster.newest(), &token, shared.settings.bind);
        checked = check();
        if checked == Err(Invalid::UnknownAuthority) && !is_worthless {
            return Err(Code::Unavailable.because(
                "the terminal does not know the key that issued the token, and too few hosts answer to tell whether \
                 the cluster does",
            ));
        }
    }
    checked.map(|()| token).map_err(|invalid| Code::BadToken.because(format!("the token {invalid}")))
}
