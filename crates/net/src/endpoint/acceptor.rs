//! Admission control for incoming handshakes.
//!
//! Signatures are made and checked on the owner's thread. When a host rises, all the clients of a site call it
//! in the same instant, and answering them together would stall the sessions that it already has. So callers
//! queue, and one is admitted at a time. That also caps what a flood can cost.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quinn_proto::crypto::rustls::QuicServerConfig;
use quinn_proto::{Incoming, ServerConfig};

use super::Endpoint;
use crate::congestion::AckState;
use crate::link::{Link, Stage};

const ADMISSION_INTERVAL: Duration = Duration::from_millis(2);
/// What a caller may send while it waits: a few repeats of its first packet.
const WAITING_BYTES: u64 = 64 << 10;

/// Only a host has one.
pub(super) struct Acceptor {
    config: ServerConfig,
    waiting: VecDeque<Incoming>,
    next_admission: Instant,
}

impl Acceptor {
    pub fn new(mut config: ServerConfig) -> Self {
        config.incoming_buffer_size(WAITING_BYTES);
        Self { config, waiting: VecDeque::new(), next_admission: Instant::now() }
    }

    pub fn config(&self) -> Arc<ServerConfig> {
        Arc::new(self.config.clone())
    }

    pub fn set_tls(&mut self, tls: Arc<QuicServerConfig>) {
        self.config.crypto = tls;
    }

    pub fn deadline(&self) -> Option<Instant> {
        (!self.waiting.is_empty()).then_some(self.next_admission)
    }
}

impl Endpoint {
    /// Queues a caller, if there is room. Under pressure, callers must first show that they can receive
    /// at their address, so forged ones cannot take the remaining room.
    pub(super) fn queue_incoming(&mut self, incoming: Incoming) {
        let Some(acceptor) = &mut self.acceptor else { return self.quic.ignore(incoming) };
        let unauthenticated = self.handshakes + acceptor.waiting.len();
        let is_same_caller = |earlier: &&mut Incoming| earlier.remote_address() == incoming.remote_address();
        if let Some(earlier) = acceptor.waiting.iter_mut().find(is_same_caller) {
            // The caller timed out and dialled again. The new attempt takes the old one's place in the queue.
            self.quic.ignore(std::mem::replace(earlier, incoming));
        } else if unauthenticated >= self.config.max_handshakes
            || self.quic.open_connections() + acceptor.waiting.len() >= self.config.max_connections
        {
            self.quic.ignore(incoming);
        } else if unauthenticated >= self.config.max_handshakes / 2 && !incoming.remote_address_validated() {
            match self.quic.retry(incoming, &mut self.socket.outgoing) {
                Ok(transmit) => self.socket.send(&transmit),
                Err(error) => self.quic.ignore(error.into_incoming()),
            }
        } else {
            acceptor.waiting.push_back(incoming);
        }
    }

    /// Begins the next caller's handshake, if its turn has come.
    pub(super) fn admit(&mut self, now: Instant) {
        let Some(acceptor) = self.acceptor.as_mut().filter(|acceptor| acceptor.next_admission <= now) else {
            return;
        };
        let Some(incoming) = acceptor.waiting.pop_front() else { return };
        acceptor.next_admission = now + ADMISSION_INTERVAL;
        let (mut config, ack_state) = (acceptor.config.clone(), Arc::new(AckState::default()));
        config.transport_config(self.config.quic_transport(ack_state.clone()));
        match self.quic.accept(incoming, now, &mut self.socket.outgoing, Some(Arc::new(config))) {
            Ok((handle, quic)) => {
                self.handshakes += 1;
                self.links.insert(handle, Link::new(quic, ack_state, Stage::Accepting, now));
            }
            Err(error) => error.response.iter().for_each(|transmit| self.socket.send(transmit)),
        }
    }

    pub(super) fn drop_waiting(&mut self) {
        for incoming in self.acceptor.take().into_iter().flat_map(|acceptor| acceptor.waiting) {
            self.quic.ignore(incoming);
        }
    }
}
