//! A host's requests to named services, and the servers at their other end.

use std::time::Duration;

use statite_protocol::{CallRequest, HostId, HttpAnswer, Input, Position, RequestEnd};

use crate::calls::KEYED;
use crate::event::HostEvent;
use crate::network::{End, Topic};
use crate::report::Checked;
use crate::rng::ms;
use crate::world::World;

/// A request that has yet to write a byte. The host may be frozen or killed first.
#[derive(Debug)]
pub struct Connecting {
    request: CallRequest,
    claimed_in: Position,
    expires: Duration,
}

#[derive(Clone, Copy, PartialEq)]
enum Fate {
    Answered,
    Refused,
    /// These two may come before or after the server has carried the call out.
    Dropped,
    GatewayError,
    BodyBreaksOff,
}

impl World {
    pub(super) fn begin_request(&mut self, id: HostId, request: CallRequest) -> Checked {
        let log_end = self.host(id).disk.written_end(request.session);
        let claimed_in = self.session(request.session)?.oracle.requested(id, log_end, &request)?;
        let (expires, delay) = (self.agenda.now() + request.within, self.rng.pick(&[1, 1, 10, 300].map(ms)));
        let delay = delay.min(request.within);
        self.later(id, delay, HostEvent::Connected(Box::new(Connecting { request, claimed_in, expires })));
        Ok(())
    }

    pub(super) fn write_request(&mut self, id: HostId, connecting: Connecting) -> Checked {
        let (now, Connecting { request, .. }) = (self.agenda.now(), &connecting);
        let faults = [Fate::Refused, Fate::Refused, Fate::Dropped, Fate::GatewayError, Fate::BodyBreaksOff];
        let fate =
            if !self.is_healing() && self.rng.percent(25) { self.rng.pick(&faults) } else { Fate::Answered };
        let arrival = self.network.carry(End::Host(id), End::Sink, Topic::Other, now);
        let (at, end) = match arrival.filter(|_| fate != Fate::Refused && now < connecting.expires) {
            Some((arrival, _)) => self.serve_request(id, &connecting, arrival, fate)?,
            None => (now, RequestEnd::Unsent("it could not connect".into())),
        };
        let ended = Input::RequestEnded { session: request.session, id: request.id, end };
        self.later(id, at - now, HostEvent::Input(ended));
        Ok(())
    }

    /// Returns when and how the request ends for its host.
    fn serve_request(
        &mut self,
        id: HostId,
        Connecting { request, claimed_in, expires }: &Connecting,
        arrival: Duration,
        fate: Fate,
    ) -> Checked<(Duration, RequestEnd)> {
        let is_slow = !self.is_healing() && self.rng.percent(20);
        let work = if is_slow { self.rng.pick(&[400, 400, 1_500, 7_000].map(ms)) } else { ms(5) };
        let is_applied = matches!(fate, Fate::Answered | Fate::BodyBreaksOff) || self.rng.percent(50);
        let (now, is_keyed) = (self.agenda.now(), request.call.service == KEYED);
        let way_back = self.network.carry(End::Sink, End::Host(id), Topic::Other, now).map(|(at, _)| at);
        let seen = self.session(request.session)?.oracle.call_written(request, *claimed_in)?;

        let earlier = seen.applied.filter(|_| is_keyed);
        let is_running = earlier.is_some_and(|(_, finished)| arrival < finished);
        let leaves = if earlier.is_some() { arrival } else { arrival + work };
        seen.applied = seen.applied.or(is_applied.then_some((arrival, leaves)));
        let status = match fate {
            Fate::GatewayError => 504,
            _ if is_running => 409,
            _ if request.call.body[0].is_multiple_of(8) => 422,
            _ => 201,
        };
        let (has_broken_off, headers) =
            (fate == Fate::BodyBreaksOff, vec![("write".into(), seen.writes.to_string())]);
        let answer = HttpAnswer { status, headers, body: request.call.body.clone(), is_cut: has_broken_off };
        seen.answers.extend(matches!(status, 201 | 422).then(|| answer.clone()));

        let returns = way_back.map(|it| it.max(leaves)).filter(|it| it < expires);
        let (at, end) = match returns.filter(|_| fate != Fate::Dropped) {
            Some(at) => (
                at,
                RequestEnd::Answered {
                    answer,
                    has_broken_off,
                    retry_after: is_running.then(|| ms(200)),
                    is_direct: false,
                },
            ),
            None => (leaves.min(*expires), RequestEnd::Lost("the connection broke".into())),
        };
        seen.is_in_doubt |= status == 504 || matches!(end, RequestEnd::Lost(_));
        let is_repeat = seen.writes > 1;
        self.tally.count(if is_repeat { "calls repeated" } else { "calls written" });
        Ok((at, end))
    }
}
