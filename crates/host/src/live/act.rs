//! Carrying out the node's actions, in the order given.

use std::time::Instant;

use statite_client::operator::Happening;
use statite_net::{Lane, Peer};
use statite_protocol::wire::{self, HostMessage, MemberMessage, PeerBody, PeerMessage};
use statite_protocol::{
    Action, Charter, ClientId, CopyId, HostId, Input, Notice, Order, Origin, ServiceAnswer, SessionId, Time,
};

use super::Live;
use crate::HostError;
use crate::copy::{Blueprint, Job, LiveCopy, Seed};
use crate::service::Caller;

/// A lost packet holds up only those sessions that share its lane.
const LANES: u8 = 16;

impl Live {
    pub(super) fn act(&mut self, actions: &mut Vec<Action>) -> Result<(), HostError> {
        for action in actions.drain(..) {
            match action {
                Action::Send { to, message } => self.send(to, &message),
                Action::Reply { session, client, message, not_after } => {
                    self.reply(session, client, &message, not_after)
                }
                Action::Write { patience, ticket, writes } => {
                    self.context.log.submit(ticket, writes, patience)?
                }
                Action::ReadLog { session, from, max_bytes } => {
                    self.context.log.request(session, from, max_bytes)
                }
                Action::Build { session, copy, charter, from, peers } => {
                    self.build(session, copy, &charter, from, peers)
                }
                Action::Order { session, copy, order } => self.order(session, copy, order),
                Action::DropCopy { session } => self.drop_copy(session),
                Action::FetchBase { session, donor, within, vital } => {
                    self.shelf.fetch(session, donor, within);
                    if vital {
                        self.shelf.insist(session);
                    }
                }
                Action::DropBase { session, base } => self.shelf.drop_base(session, base),
                Action::Forget { session } => {
                    self.copies.remove(&session);
                    self.callers.remove(&session);
                    self.planner.forget(session);
                    self.shelf.forget(session);
                }
                Action::Call { session, term, call, not_after } => match self.callers.get_mut(&session) {
                    Some(caller) => caller.call(
                        term,
                        call,
                        self.context.clock.instant(not_after).unwrap_or_else(Instant::now),
                    ),
                    None => self.context.mailbox.input(Input::Service {
                        session,
                        term,
                        answer: ServiceAnswer::Failed,
                    }),
                },
                Action::Plan { session, mut situation } => {
                    self.siblings.widen(Instant::now(), session, &mut situation);
                    self.planner.plan(session, situation);
                }
                Action::Notice { session, notice } => self.notice(session, notice),
            }
        }
        Ok(())
    }

    fn send(&mut self, to: HostId, message: &PeerMessage) {
        let bytes = wire::encode(message);
        if matches!(message.body, PeerBody::Member { message: MemberMessage::Fence(_), .. }) {
            // This term's last outputs leave before the next term can begin.
            self.endpoint.flush();
            // A datagram waits for no lost packet before it. The lane is for when it is lost itself.
            let _ = self.endpoint.send_datagram(to, &bytes);
        }
        if self.endpoint.send(to, Lane(message.session.0[0] % LANES), bytes).is_err() {
            self.context.metrics.unsent.inc();
        }
    }

    /// The process may have been frozen since the poll, so the lease is checked again.
    fn reply(&mut self, session: SessionId, client: ClientId, message: &HostMessage, not_after: Time) {
        let in_time = self.context.clock.now() < not_after;
        let to = self.clients.get(&(session, client)).filter(|_| in_time);
        if to.is_none_or(|&to| self.endpoint.send_datagram(Peer::Client(to), &wire::encode(message)).is_err())
        {
            self.context.metrics.unsent.inc();
        }
    }

    fn build(
        &mut self,
        session: SessionId,
        copy: CopyId,
        charter: &Charter,
        from: Origin,
        peers: Vec<HostId>,
    ) {
        let bundle = charter.bundle;
        let seed = match from {
            Origin::Genesis => Seed::Genesis,
            Origin::Base(position) => Seed::Base(position),
            Origin::Fetch => Seed::Fetch(self.shelf.watch_fetch(session)),
        };
        self.drop_copy(session);
        self.greet_at = Some(Instant::now());
        let blueprint = Blueprint { session, copy, bundle, seed, peers };
        self.copies.insert(session, LiveCopy::start(&self.context, blueprint));
        self.callers.entry(session).or_insert_with(|| Caller::new(&self.context, session, charter));
    }

    fn drop_copy(&mut self, session: SessionId) {
        self.copies.remove(&session);
        self.shelf.copy_dropped(session);
    }

    fn order(&mut self, session: SessionId, id: CopyId, order: Order) {
        let Some(copy) = self.copies.get(&session).filter(|copy| copy.id == id) else { return };
        match order {
            Order::Run(batch) => copy.give(Job::Run(batch)),
            Order::Replay { entries, eager } => copy.give(Job::Replay { entries, eager }),
            Order::Leap { donor } => copy.give(Job::Leap { donor }),
            Order::SaveBase => self.shelf.save(session, copy.cutter()),
        }
    }

    fn notice(&mut self, session: SessionId, notice: Notice) {
        if matches!(notice, Notice::CrewChanged(_) | Notice::Duty(_)) {
            self.greet_at = Some(Instant::now());
        }
        let context = &self.context;
        log(session, &notice);
        context.metrics.count(&notice);
        context.environment.observe(session, &notice);
        context.feed.push(context.clock.steady_wall(), session, Happening::Notice(notice));
    }
}

/// The message is the notice's name, so that a log can be searched by it.
fn log(session: SessionId, notice: &Notice) {
    let whole = format!("{notice:?}");
    let (name, detail) = whole.split_at(whole.find([' ', '(']).unwrap_or(whole.len()));
    let detail = detail.trim_start();
    match notice {
        Notice::Diverged { .. } => tracing::error!(%session, %detail, "{name}"),
        Notice::CopyFailed(_) | Notice::Sealed | Notice::TurnFailed { .. } | Notice::Suspended(_) => {
            tracing::warn!(%session, %detail, "{name}")
        }
        _ => tracing::info!(%session, %detail, "{name}"),
    }
}
