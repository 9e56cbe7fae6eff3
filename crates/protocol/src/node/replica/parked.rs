//! A member of a parked session. It keeps its identity, its term and its disk, and has no copy and no ticks.
//!
//! To consensus that is a paused process. So nothing here is needed for safety: it only has to notice when the session
//! is wanted or a copy is lost, and waking for no reason costs only time. The source calls the roll of its crew, and
//! reads its stations' records. A follower wakes if the roll is not called.

use std::time::Duration;

use super::Replica;
use crate::context::Context;
use crate::wire::{Layout, MemberMessage, PARKED_REPORT_EVERY, PeerBody, Reason, RollCall, WakeCause};
use crate::workers::Workers;
use crate::{MemberId, Notice, Time};

/// A lost disk goes unnoticed for this long and all the tries. Each interval is counted from the host's start, so that
/// its sessions share their packets and wake-ups.
const ROLL_CALL_EVERY: Duration = Duration::from_secs(5);
/// Longer than a round trip to the far side of the Earth, and one more for a handshake.
const RETRY_AFTER: Duration = Duration::from_millis(600);
const TRIES: u32 = 3;
/// While no station at all answers. Each try goes through another host in range, and some of those may be dead.
const TRIES_FOR_ANY_STATION: u32 = 8;
const FOLLOWER_WAITS: Duration = ROLL_CALL_EVERY.saturating_add(RETRY_AFTER.saturating_mul(TRIES));
const RECORD_EVERY: Duration = Duration::from_secs(60);

pub(super) struct Parked {
    /// The source's clock when the roll was last called, and this host's.
    stamp: Time,
    called_at: Time,
    absent: Vec<MemberId>,
    roll: Rounds,
    reports: Rounds,
    record_at: Time,
    /// The sky by which the source was last advised.
    layout: Layout,
}

/// A question that is put at intervals, and repeated while it is unanswered.
#[derive(Default)]
struct Rounds {
    begins_at: Time,
    retry_at: Time,
    tries: u32,
}

enum Step {
    Wait,
    Begin,
    Retry,
    GiveUp,
}

impl Rounds {
    fn poll(&mut self, ctx: &mut Context, every: Duration, is_answered: bool, most_tries: u32) -> Step {
        let step = match () {
            () if !is_answered && self.tries > 0 => match ctx.is_due(self.retry_at) {
                false => return Step::Wait,
                true if self.tries < most_tries => Step::Retry,
                true => Step::GiveUp,
            },
            () if ctx.is_due(self.begins_at) => {
                (self.begins_at, self.tries) = (next_multiple(ctx.now, every), 0);
                Step::Begin
            }
            () => return Step::Wait,
        };
        self.tries = if matches!(step, Step::GiveUp) { 0 } else { self.tries + 1 };
        self.retry_at = ctx.now + RETRY_AFTER;
        ctx.wake_at(self.retry_at);
        step
    }
}

fn next_multiple(now: Time, interval: Duration) -> Time {
    (now + Duration::from_micros(1)).round_up(interval)
}

impl Replica {
    pub fn is_parked(&self) -> bool {
        self.parked.is_some()
    }

    pub(super) fn park(&mut self, ctx: &mut Context) {
        self.member.park(ctx);
        (self.workers, self.recovery) = (Workers::default(), None);
        self.parked = Some(Box::new(Parked {
            stamp: Time::ZERO,
            called_at: ctx.now,
            absent: Vec::new(),
            roll: Rounds::default(),
            reports: Rounds::default(),
            record_at: ctx.now,
            layout: ctx.host.configuration,
        }));
        ctx.notice(Notice::Parked);
    }

    /// Wakes the session if it is parked, and otherwise keeps it from parking for a moment.
    pub fn stay_awake(&mut self, ctx: &mut Context, cause: WakeCause) {
        self.member.parking.is_settling = false;
        if let Some(source) = &mut self.source {
            source.stay_awake(ctx, &mut self.member);
        }
        self.wake = ctx.now;
        if self.parked.take().is_none() {
            return;
        }
        self.member.unpark();
        ctx.notice(Notice::Waking(cause));
        let me = ctx.host.id;
        for host in self.member.consensus.crew().hosts().into_iter().filter(|&host| host != me) {
            ctx.send(host, PeerBody::Wake(cause));
        }
    }

    /// What a client that asks for the session should be told, while that is waking. A crew that has lost its majority is not.
    pub fn reason_to_wait(&self) -> Option<Reason> {
        let consensus = &self.member.consensus;
        (self.member.parked_at().is_some() && consensus.hears_leader())
            .then(|| if consensus.crew().is_confirmed() { Reason::Waking } else { Reason::Recovering })
    }

    /// Wakes a parked member for any message but those that parking explains. Returns whether to handle it.
    pub fn wake_for(&mut self, ctx: &mut Context, body: &PeerBody) -> bool {
        let Some(parked) = &self.parked else { return true };
        let is_late = |term, stamp| (term, stamp) <= (self.term(), parked.stamp);
        match body {
            PeerBody::Member { message, .. } => match message {
                MemberMessage::RollCall(_) | MemberMessage::Present(_) => return true,
                MemberMessage::Directive(it) if !is_late(it.term, it.stamp) => {}
                MemberMessage::Raft(it) if it.term > self.term() => {}
                _ => return false,
            },
            PeerBody::Wake(_)
            | PeerBody::NotYet(_)
            | PeerBody::FromStation(..)
            | PeerBody::ToStation(..)
            | PeerBody::Forwarded(_)
            | PeerBody::Ping(_)
            | PeerBody::Pong(_)
            | PeerBody::AskSpeed
            | PeerBody::Speed(_) => return true,
            _ => {}
        }
        self.stay_awake(ctx, WakeCause::Crew);
        true
    }

    /// A follower that has woken by itself does not answer, so the source wakes too.
    pub(super) fn on_roll_call(&mut self, ctx: &mut Context, from: MemberId, call: RollCall) {
        let member = &self.member;
        let may_park = member.parking.is_settling
            && member.local_clients().is_empty()
            && member.may_stay_parked(ctx)
            && self.directive.as_ref().is_some_and(|it| it.term == call.term && it.stamp <= call.stamp);
        if !may_park || call.term != self.term() || member.consensus.leader() != Some(from) {
            return;
        }
        if !self.is_parked() {
            self.park(ctx);
        }
        if let Some(parked) = self.parked.as_mut().filter(|it| it.stamp < call.stamp) {
            (parked.stamp, parked.called_at) = (call.stamp, ctx.now);
        }
        ctx.tell(self.member.consensus.me, from, MemberMessage::Present(call));
    }

    pub(super) fn on_present(&mut self, from: MemberId, call: RollCall) {
        if let Some(parked) = self.parked.as_mut().filter(|it| it.stamp == call.stamp) {
            parked.absent.retain(|&member| member != from);
        }
    }

    /// Returns whether it is still parked.
    pub(super) fn poll_parked(&mut self, ctx: &mut Context) -> bool {
        if let Some(cause) = self.keep_watch(ctx) {
            self.stay_awake(ctx, cause);
            ctx.wake_at(ctx.now);
        }
        self.is_parked()
    }

    fn keep_watch(&mut self, ctx: &mut Context) -> Option<WakeCause> {
        let (parked, member) = (self.parked.as_mut()?, &mut self.member);
        if self.is_contradicted || !member.may_stay_parked(ctx) || ctx.host.delays.is_disk_hung(ctx.now) {
            return Some(WakeCause::Crew);
        }
        if ctx.now >= parked.record_at {
            parked.record_at = next_multiple(ctx.now, RECORD_EVERY);
            member.record_parked_time(ctx);
        }
        let Some(source) = &mut self.source else {
            return ctx.is_due(parked.called_at + FOLLOWER_WAITS).then_some(WakeCause::Crew);
        };
        if let Some(cause) = source.cause_to_wake(ctx) {
            return Some(cause);
        }

        let (me, term) = (member.consensus.me, member.consensus.term());
        let step = parked.roll.poll(ctx, ROLL_CALL_EVERY, parked.absent.is_empty(), TRIES);
        match step {
            Step::GiveUp => return Some(WakeCause::Crew),
            Step::Begin => {
                parked.stamp = ctx.now;
                parked.absent = member.consensus.crew().members().filter(|&it| it != me).collect();
            }
            Step::Wait | Step::Retry => {}
        }
        for &follower in parked.absent.iter().filter(|_| !matches!(step, Step::Wait)) {
            ctx.tell(me, follower, MemberMessage::RollCall(RollCall { term, stamp: parked.stamp }));
        }

        if std::mem::replace(&mut parked.layout, ctx.host.configuration) != ctx.host.configuration {
            source.renew_advice(ctx, member);
        }
        let stations = source.stations(ctx.now);
        let answers = stations.iter().filter(|(_, has_answered)| *has_answered).count();
        let tries = if answers > 0 { TRIES } else { TRIES_FOR_ANY_STATION };
        let asks_all = match parked.reports.poll(ctx, PARKED_REPORT_EVERY, answers == stations.len(), tries) {
            // No client could find the session.
            Step::GiveUp if answers == 0 => return Some(WakeCause::Stations),
            Step::Wait | Step::GiveUp => return None,
            Step::Begin => true,
            Step::Retry => {
                source.renew_advice(ctx, member);
                false
            }
        };
        for (station, _) in stations.into_iter().filter(|(_, has_answered)| asks_all || !has_answered) {
            source.report_parked(ctx, station);
        }
        None
    }
}
