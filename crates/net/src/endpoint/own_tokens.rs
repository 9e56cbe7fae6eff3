//! The station's end of a connection that its clients share.
//!
//! The station's credential opens the connection, and entitles it to no session. Each client's token is proved on it
//! when that client first has something for the host.

use std::collections::BTreeMap;
use std::time::Instant;

use quinn_proto::ConnectionHandle;
use statite_sky::{HostId, ProcessId};

use super::control::{Control, prove};
use super::timing::{ASK_AGAIN_AFTER, PROOF_INTERVAL};
use super::{Endpoint, SendError, check_datagram};
use crate::certificate::Certificate;
use crate::event::{Event, Slot, TokenEvent};
use crate::keys::Credential;
use crate::rejection::Rejection;
use crate::tokens::{AboutToken, Presented, Refusal};

#[derive(Default)]
pub(super) struct OwnTokens {
    tokens: BTreeMap<Slot, Credential>,
    last: Slot,
}

impl Endpoint {
    /// Lets a client use this endpoint, which must be [shared](crate::Config::is_shared).
    pub fn add_token(&mut self, token: Credential) -> Slot {
        self.own_tokens.last.0 = self.own_tokens.last.0.checked_add(1).unwrap_or(1);
        self.own_tokens.tokens.insert(self.own_tokens.last, token);
        self.own_tokens.last
    }

    /// The client is served on the old token until each host has checked the new one.
    pub fn renew_token(&mut self, slot: Slot, token: Credential) {
        self.own_tokens.tokens.insert(slot, token);
        for handle in self.links.handles() {
            self.prove_again(handle, slot);
        }
    }

    pub fn remove_token(&mut self, slot: Slot) {
        self.own_tokens.tokens.remove(&slot);
        for handle in self.links.handles() {
            let link = self.links.get_mut(handle);
            if link.shared.as_mut().is_some_and(|it| it.presented.remove(&slot).is_some()) {
                link.end_packet();
                self.send_control(handle, &Control::Token(slot, AboutToken::Closed));
            }
        }
    }

    /// The certificate that is presented in a slot.
    pub fn certificate_in(&self, slot: Slot) -> &Certificate {
        self.own_tokens.tokens.get(&slot).unwrap_or(&self.config.credential).certificate()
    }

    /// [`send_datagram`](Self::send_datagram) for the client in a slot, which is not connected until the host has
    /// admitted its token.
    pub fn send_datagram_as(&mut self, slot: Slot, to: HostId, bytes: &[u8]) -> Result<(), SendError> {
        if slot == Slot::OWN {
            return self.send_datagram(to, bytes);
        }
        check_datagram(bytes)?;
        let handle = self.route(to.into())?.current().ok_or(SendError::NotConnected)?;
        let link = self.links.touch_own_packets(handle);
        let new = || Presented { is_admitted: false, owes_proof: false, not_before: Instant::now() };
        let shared = link.shared.as_mut().ok_or(SendError::NotConnected)?;
        if !shared.presented.entry(slot).or_insert_with(new).is_admitted {
            self.prove_again(handle, slot);
            return Err(SendError::NotConnected);
        }
        link.send_datagram_as(slot, bytes).then_some(()).ok_or(SendError::Full)
    }

    fn presented(&mut self, handle: ConnectionHandle, slot: Slot) -> Option<&mut Presented> {
        self.links.get_mut(handle).shared.as_mut()?.presented.get_mut(&slot)
    }

    fn prove_again(&mut self, handle: ConnectionHandle, slot: Slot) {
        if let Some(presented) = self.presented(handle, slot).filter(|it| !it.owes_proof) {
            presented.owes_proof = true;
            let at = presented.not_before;
            self.review_by(at);
        }
    }

    /// Sends the proof that has waited longest, if it is time for one.
    pub(super) fn prove_next_token(&mut self, handle: ConnectionHandle, now: Instant) {
        let link = self.links.get_mut(handle);
        let Some(shared) = &mut link.shared else { return };
        let owed = shared.presented.iter_mut().filter(|(_, it)| it.owes_proof);
        let Some((&slot, presented)) = owed.min_by_key(|(_, it)| it.not_before) else { return };
        let due = presented.not_before.max(shared.next_proof_at);
        if now < due {
            return self.review_by(due);
        }
        (presented.not_before, shared.next_proof_at) = (now + ASK_AGAIN_AFTER, now + PROOF_INTERVAL);
        if let Some((certificate, signature)) =
            self.own_tokens.tokens.get(&slot).and_then(|it| prove(it, &link.quic))
        {
            self.send_control(handle, &Control::Token(slot, AboutToken::Proof { certificate, signature }));
        }
        self.review_by(now + PROOF_INTERVAL);
    }

    pub(super) fn on_answer_about_token(
        &mut self,
        handle: ConnectionHandle,
        host: ProcessId,
        slot: Slot,
        answer: AboutToken,
    ) {
        let current = blake3::hash(self.certificate_in(slot).bytes());
        let Some(presented) = self.presented(handle, slot) else { return };
        match answer {
            AboutToken::Verdict { hash, refusal } if current == hash => {
                (presented.is_admitted, presented.owes_proof) = (refusal.is_none(), false);
                let event = match refusal {
                    None => TokenEvent::Connected,
                    Some(Refusal { is_final, why }) => {
                        TokenEvent::Rejected(Rejection::of_own_credential(&why, is_final))
                    }
                };
                self.events.push(Event::Token { slot, host, event });
            }
            AboutToken::Unknown => presented.is_admitted = false,
            _ => {}
        }
    }
}
