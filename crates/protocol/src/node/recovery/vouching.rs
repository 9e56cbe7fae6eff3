//! Whether a log may do without the voters that are silent, or that have lost theirs.
//!
//! Those may have committed more. But nothing was shown before a station had noted it, so the log is enough if it reaches
//! every mark, and no station can have forgotten one. The stations grant the new generation before the crew re-forms.
//! That shuts out notes that are still on their way, and no log is copied to other disks until it is known to be whole.

use std::time::Duration;

use crate::census::Census;
use crate::context::Context;
use crate::source::{Marks, Stations};
use crate::wire::Continuity;
use crate::{End, HostId, Rank, SiteName, StationId, StationRecord, Term, Time};

/// An operator repeats the request, so that it cannot act long after its command has failed.
const REQUEST_LIFE: Duration = Duration::from_secs(3);
const STATIONS_WITHIN: Duration = Duration::from_secs(3);

/// Why a session is not recovered without some of its voters.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
pub(in crate::node) enum Obstacle {
    #[error(
        "no host that answers has a state and all the log after it; save what is left, close the session by force, and restore it"
    )]
    NoUsableLog,
    #[error("it has been closed, and a close is final")]
    Closed,
    #[error("{0} is in a crew that is running it")]
    Running(HostId),
    #[error("station {0} has not answered, and may know of a loss. Start it, or revoke it")]
    Silent(StationId),
    #[error(
        "station {0} has noted more than the logs that are left hold. With --accept-loss, the difference is lost"
    )]
    Ahead(StationId),
    #[error(
        "station {0} has restarted or been revoked since it last heard the session, so the logs that are left may lack acknowledged inputs. With --accept-loss, any such are lost"
    )]
    Broken(StationId),
    #[error(
        "no station can say whether the logs that are left lack acknowledged inputs. With --accept-loss, any such are lost"
    )]
    Unmarked,
}

pub(super) struct Vouching {
    site: SiteName,
    /// With when they were first asked. Most recoveries never do that.
    stations: Option<(Stations, Time)>,
    /// The generation that they have been asked to grant.
    generation: Option<Term>,
    /// Until when an operator's request stands, and whether it accepts a loss.
    request: (Time, bool),
    /// As of the last poll.
    pub obstacle: Option<Obstacle>,
}

impl Vouching {
    pub fn new(site: SiteName) -> Self {
        Self { site, stations: None, generation: None, request: (Time::ZERO, false), obstacle: None }
    }

    pub fn take_request(&mut self, now: Time, accept_loss: bool) -> Option<Obstacle> {
        if !self.is_requested(now) || self.request.1 != accept_loss {
            self.obstacle = None;
        }
        self.request = (now + REQUEST_LIFE, accept_loss);
        self.obstacle
    }

    pub fn is_requested(&self, now: Time) -> bool {
        now < self.request.0
    }

    pub fn accepts_loss(&self, now: Time) -> bool {
        self.is_requested(now) && self.request.1
    }

    pub fn on_record(
        &mut self,
        ctx: &Context,
        from: StationId,
        answer: (StationRecord, Continuity),
        relay: Option<HostId>,
    ) {
        if let Some((stations, _)) = &mut self.stations {
            stations.on_answer(ctx, from, answer, relay);
        }
    }

    pub fn is_closed(&self) -> bool {
        let mut records = self.stations.iter().flat_map(|(it, _)| it.records());
        records.any(|(_, record)| record.is_some_and(|it| it.facts.end != End::Open))
    }

    pub fn latest_generation(&self) -> Term {
        self.stations.as_ref().map_or(Term(0), |(it, _)| it.latest_generation())
    }

    /// Whether a log of this rank may carry on, or with `None` whether any could. If not, there is an
    /// [`obstacle`](Self::obstacle), or the stations have had no time to answer.
    pub fn allows(&mut self, ctx: &mut Context, census: Option<&Census>, rank: Option<Rank>) -> bool {
        let Some(census) = census else { return false };
        let (now, accepts_loss, is_closed) = (ctx.now, self.accepts_loss(ctx.now), self.is_closed());
        let (stations, since) = self.stations.get_or_insert_with(|| (Stations::of(ctx, self.site), now));
        stations.in_range = census.answering(now);
        stations.read(ctx);

        let running = census.evidence().find(|&(host, it)| {
            it.is_running && it.crew.is_confirmed() && census.has_answered_lately(now, host)
        });
        let doubt = match (rank.map(|it| stations.marks(it)), stations.broken()) {
            (Some(Marks::Ahead(ahead)), _) => Some(Obstacle::Ahead(ahead[0])),
            (_, Some(station)) => Some(Obstacle::Broken(station)),
            (marks, None) => (marks == Some(Marks::Missing) || stations.records().next().is_none())
                .then_some(Obstacle::Unmarked),
        };
        let unread = stations.unread().first().copied();
        self.obstacle = (is_closed.then_some(Obstacle::Closed))
            .or(running.map(|(host, _)| Obstacle::Running(host)))
            .or(doubt.filter(|_| !accepts_loss))
            .or(unread.filter(|_| now >= *since + STATIONS_WITHIN).map(Obstacle::Silent));
        self.obstacle.is_none() && unread.is_none()
    }

    /// The new crew's generation, once every station has granted it. It is beyond the terms that are `known`, and is drawn
    /// from `first` on. A loss is granted later, as part of the confirmation, so that the service and clients are heard.
    pub fn granted_generation(
        &mut self,
        ctx: &mut Context,
        (known, first): (Term, Term),
        rank: Rank,
    ) -> Option<Term> {
        let (latest, accepts_loss) = (self.latest_generation(), self.accepts_loss(ctx.now));
        self.generation.take_if(|asked| *asked <= known || *asked < latest);
        let generation =
            *self.generation.get_or_insert_with(|| known.max(latest).max(first).jump(ctx.host.random()));
        let (stations, _) = self.stations.as_mut()?;
        (accepts_loss || stations.await_grants(ctx, generation, rank, false).is_empty()).then_some(generation)
    }
}
