//! Hands each message from another host to the part of this host that it is for.

use super::replica::Replica;
use super::{Node, answers};
use crate::bookings::BookingOrigin;
use crate::member::forward;
use crate::source::Source;
use crate::wire::{Forwarded, MemberMessage};
use crate::wire::{Holding, PeerBody, PeerMessage, ToStation};
use crate::{Action, HostId, Time};

impl PeerBody {
    /// Whether it only moves entries along.
    fn is_routine(&self) -> bool {
        match self {
            Self::Member { message: MemberMessage::Raft(message), .. } => message.moves_entries(),
            Self::Member { message, .. } => matches!(message, MemberMessage::Relay(_)),
            Self::Forwarded(forwarded) => forwarded.append.moves_entries(),
            _ => false,
        }
    }
}

impl Node {
    pub(super) fn on_peer(&mut self, now: Time, sender: HostId, PeerMessage { session, body }: PeerMessage) {
        if let Some(crew) = body.running_crew() {
            self.contradict(now, session, crew);
            self.report_given_up_log(now, session, crew);
        }
        let mut replica = self.replicas.get_mut(&session);
        if let Some(replica) = &mut replica {
            replica.note_event(now, body.is_routine());
        }
        let ctx = &mut self.host.at(now, session);
        match body {
            PeerBody::Member { from, to, message } => {
                if let Some(replica) =
                    replica.filter(|replica| replica.member.consensus.me == to && from.host() == sender)
                {
                    replica.on_member(ctx, from, message);
                }
            }
            PeerBody::Forwarded(forwarded) if forwarded.to.host() != ctx.host.id => forward(ctx, *forwarded),
            PeerBody::Forwarded(forwarded) => {
                let Forwarded { from, to, append, .. } = *forwarded;
                if let Some(replica) =
                    replica.filter(|replica| replica.member.consensus.me == to && append.is_append())
                {
                    replica.on_member(ctx, from, MemberMessage::Raft(append));
                }
            }
            PeerBody::Bookings(bookings) => self.host.bookings.hear(now, BookingOrigin::Peer, bookings),
            PeerBody::Accept(member) => {
                if let Some(source) = replica.and_then(|replica| replica.source.as_mut()) {
                    source.on_accept(now, sender, member);
                }
            }
            PeerBody::AskSpeed => self.on_speed_asked(now, sender, session),
            PeerBody::Speed(report) => {
                ctx.host.peer_speeds.on_report(now, sender, *report);
                replica
                    .and_then(|replica| replica.source.as_mut())
                    .into_iter()
                    .for_each(Source::request_review);
            }
            PeerBody::Decline => {
                if let Some(source) = replica.and_then(|replica| replica.source.as_mut()) {
                    source.on_decline(ctx, sender);
                }
            }
            PeerBody::Saved => {
                if replica.is_some_and(Replica::log_save) {
                    ctx.send(sender, PeerBody::SaveLogged);
                } else {
                    self.keep_save_for(now, sender, session);
                }
            }
            PeerBody::AskTerm(ancestor) => {
                // A crew that is not confirmed may be a stale one, with a term that the real one will never reach.
                if let Some(evidence) = self.evidence(ancestor).filter(|it| it.crew.is_confirmed()) {
                    self.host
                        .at(now, session)
                        .send(sender, PeerBody::Term(ancestor, evidence.committed.term));
                }
            }
            PeerBody::Term(ancestor, term) => ctx.act(Action::AncestorTerm { session, ancestor, term }),
            PeerBody::AskOwner(origin) => {
                if let Some((_, owner)) = self.newest_owner(origin) {
                    self.host.at(now, session).send(sender, PeerBody::Owner(owner));
                }
            }
            PeerBody::Owner(owner) => self.on_owner(now, session, owner),
            PeerBody::ToStation(station, request) => {
                self.relay_to_station(now, sender, station, ToStation { session, request: *request })
            }
            PeerBody::StationPong(station) => self.on_pong(now, session, station),
            PeerBody::FromStation(station, report) => {
                self.on_record(now, session, station, *report, Some(sender))
            }
            PeerBody::ShutOut(generation) => replica.into_iter().for_each(|it| it.shut_out(ctx, generation)),
            PeerBody::AskAnswer(effect) => answers::on_asked(ctx, sender, effect),
            PeerBody::Answer(asked, answer) => answers::on_reply(ctx, sender, asked, answer),
            PeerBody::AskCall(call, term) => super::calls::answer(ctx, sender, call, term),
            PeerBody::CallNews(call, term, news) => {
                if let Some(source) = replica.and_then(|replica| replica.source.as_mut()) {
                    source.on_call_news(call, term, *news);
                }
            }
            PeerBody::SaveKept => {
                self.recovered_replicas.entry(session).and_modify(|it| _ = it.save_kept_by.insert(sender));
            }
            PeerBody::SaveLogged => self.set_unlogged_save(now, session, false),
            PeerBody::ProbeReply(reply) => {
                let is_source =
                    matches!(reply.holding, Holding::Replica { leader, .. } if leader == Some(sender));
                let recovered = self.recovered_replicas.get_mut(&session).map(|recovered| {
                    recovered.wake = now;
                    &mut recovered.recovery
                });
                if let Some(recovery) = replica.and_then(|replica| replica.recovery.as_mut()).or(recovered) {
                    recovery.on_probe_reply(now, sender, *reply);
                }
                self.report_save(now, session, is_source.then_some(sender).as_slice());
            }
            PeerBody::Invite { needs, crew } => self.on_invite(now, sender, session, needs, &crew),
            PeerBody::Welcome(welcome) => self.on_welcome(now, sender, session, *welcome),
            PeerBody::RecoveryProbe(probe) => self.on_recovery_probe(now, sender, session, &probe),
            PeerBody::Release { member, tombstone, is_in_doubt } => {
                if self.identity(session) == Some(member)
                    && self.is_release_current(sender, session, &tombstone)
                {
                    self.on_release(now, session, *tombstone, is_in_doubt);
                }
            }
            PeerBody::Contradiction { by, evidence } => self.on_contradiction(now, by, session, &evidence),
            PeerBody::HaveTombstone => self.on_have_tombstone(now, sender, session),
            PeerBody::AskTombstone => self.on_tombstone_asked(now, sender, session),
            PeerBody::Tombstone(tombstone) => self.on_tombstone(now, sender, session, *tombstone),
            PeerBody::GivenUp(term) => replica.into_iter().for_each(|it| it.move_beyond(ctx, term)),
            PeerBody::Census { round } => {
                let answer = Box::new(self.census_answer(now, session));
                self.host.at(now, session).send(sender, PeerBody::CensusReply { round, answer });
            }
            PeerBody::CensusReply { round, answer } => {
                self.on_census_reply(now, sender, session, round, *answer)
            }
        }
    }
}
