//! What a source asks of its site's stations: to note its commits, or to grant its recovery.

mod refill;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::station_link::StationLink;
use crate::context::Context;
use crate::member::{Consensus, Member};
use crate::wire::HostRequest;
use crate::{HostId, Index, Position, Rank, Seq, SiteName, StationId, StationRecord, Term, Time};

/// Every station is sent a note this often, whether or not anything waits for it.
const NOTE_EVERY: Duration = Duration::from_secs(1);
/// A request whose answer is awaited is repeated this often.
const REPEAT_AFTER: Duration = Duration::from_millis(50);
/// A source that no station has answered for this long does not count as serving. Its clients complain a little later,
/// and a handover would not help them.
const SILENT_AFTER: Duration = Duration::from_millis(500);

pub(super) struct Stations {
    site: SiteName,
    /// By number: those that the configuration or any record lists, unless they are revoked.
    links: BTreeMap<u32, StationLink>,
    /// See [`StationRecord::is_relied_on`].
    relied_on: BTreeSet<u32>,
    /// The site has never had a station. One whose stations are all revoked shows nothing, since they may have had a close.
    has_never_had_any: bool,
    /// The other hosts that are in range, and so can relay.
    pub in_range: Vec<HostId>,
    /// Where the log ended when this term began. An earlier commit is no mark, since a dead log that lacks it can have a
    /// later position.
    inherited: Index,
    /// The commit as of the last poll, if it may be noted.
    committed: Option<Rank>,
    /// The last effect that it has.
    committed_effects: Seq,
    ranks: Noting<Option<Rank>>,
    effects: Noting<Seq>,
    /// The stations that may have started afresh.
    prompted: BTreeSet<u32>,
}

/// How far something has been noted, how far that is waited for, and how far every station has been asked.
#[derive(Default)]
struct Noting<T> {
    noted: T,
    wanted: T,
    sent: T,
}

impl<T: Ord + Copy> Noting<T> {
    fn is_awaited(&self) -> bool {
        self.wanted > self.noted
    }

    fn is_unsent(&self) -> bool {
        self.wanted > self.noted.max(self.sent)
    }
}

/// What the stations say of a recovered log.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) enum Marks {
    /// The site has no station.
    #[default]
    Unlisted,
    /// These have noted more than the log holds.
    Ahead(Vec<StationId>),
    /// These have yet to answer, and any of them might have.
    Unread(Vec<StationId>),
    /// None that is relied on has a mark, or one that may have noted more has lost its record or been revoked.
    Missing,
    /// The log holds every mark.
    Held,
}

impl Stations {
    pub fn new(ctx: &Context, consensus: &Consensus) -> Self {
        let site = consensus.spec.site;
        // No host can hold the session with a configuration from before it was founded.
        let founding = ctx.host.stations.at(site).filter(|_| consensus.is_first_term());
        let mut stations = Self {
            site,
            links: BTreeMap::new(),
            relied_on: founding.collect(),
            has_never_had_any: false,
            in_range: Vec::new(),
            inherited: consensus.end().index - 1,
            committed: None,
            committed_effects: Seq(0),
            ranks: Noting::default(),
            effects: Noting::default(),
            prompted: BTreeSet::new(),
        };
        stations.follow_list(ctx);
        stations
    }

    /// Call it at the start of each poll.
    pub fn observe(&mut self, ctx: &Context, member: &Member) {
        self.follow_list(ctx);
        self.committed_effects = member.ledger().map_or(Seq(0), |ledger| ledger.effects.last());
        let consensus = &member.consensus;
        let (crew, end) = (consensus.crew(), consensus.committed_position());
        let may_note = crew.is_confirmed() && end.index >= self.inherited && end > consensus.spec.start();
        self.committed = may_note.then_some(Rank { generation: crew.confirmed, end });
        for link in self.links.values_mut() {
            let marks = [link.highest_mark, link.record.as_ref().and_then(|it| it.mark)];
            link.shows_loss = marks.into_iter().flatten().any(|mark| crew.has_lost_mark(mark));
        }
    }

    fn follow_list(&mut self, ctx: &Context) {
        let list = &ctx.host.stations;
        list.at(self.site).for_each(|number| self.add(number));
        self.links.retain(|_, link| !list.revoked.contains(&link.id));
        self.has_never_had_any = self.links.is_empty() && !list.revoked.iter().any(|it| it.site == self.site);
        // Every earlier station has been revoked, so none is left to list this one.
        self.relied_on.extend(self.links.keys().next());
    }

    fn add(&mut self, number: u32) {
        self.links.entry(number).or_insert_with(|| StationLink::new(StationId { site: self.site, number }));
    }

    pub fn on_answer(
        &mut self,
        ctx: &Context,
        from: StationId,
        record: StationRecord,
        relay: Option<HostId>,
    ) {
        let Some(link) = self.links.get_mut(&from.number).filter(|link| link.id == from) else { return };
        link.on_answer(ctx.now, record.clone(), relay);
        if record.is_relied_on {
            self.relied_on.extend(record.stations.iter().chain([&from.number]));
        }
        if self
            .committed
            .is_some_and(|it| record.covers(Rank { generation: it.generation, end: Position::GENESIS }))
        {
            self.ranks.noted = self.ranks.noted.max(record.mark);
            self.effects.noted = self.effects.noted.max(record.last_effect);
        }
        record.stations.into_iter().for_each(|number| self.add(number));
        self.follow_list(ctx);
    }

    pub fn lists(&self, station: StationId) -> bool {
        station.site == self.site && self.links.contains_key(&station.number)
    }

    /// Each station's record, once it has answered.
    pub fn records(&self) -> impl Iterator<Item = (StationId, Option<&StationRecord>)> {
        self.links.values().map(|link| (link.id, link.record.as_ref()))
    }

    pub fn committed(&self) -> Option<Rank> {
        self.committed
    }

    /// Whether what has been committed up to `rank` may be shown. If not, the stations are asked to note it.
    pub fn await_note(&mut self, rank: Rank) -> bool {
        self.ranks.wanted = self.ranks.wanted.max(Some(rank));
        self.is_noted(rank)
    }

    pub fn is_noted(&self, rank: Rank) -> bool {
        self.has_never_had_any || self.ranks.noted >= Some(rank)
    }

    /// Whether anything at all has been noted in this term.
    pub fn has_noted(&self) -> bool {
        self.is_noted(Rank::default())
    }

    /// Whether this effect may be sent once it is committed. If not, the stations are asked to note it.
    pub fn await_effect(&mut self, effect: Seq) -> bool {
        self.effects.wanted = effect.min(self.committed_effects);
        self.has_never_had_any || self.effects.noted >= effect
    }

    /// A station passes nothing on until it has a mark, so one that has lost its own must not wait for the next second.
    pub fn prompt(&mut self, station: StationId) {
        self.prompted.extend(self.lists(station).then_some(station.number));
    }

    /// All of them, if none is answering. Nothing is then shown.
    pub fn all_silent(&self, now: Time) -> Option<Vec<StationId>> {
        if self.has_never_had_any {
            return None;
        }
        let useful = self.links.values().filter(|link| self.relied_on.contains(&link.id.number));
        useful.map(|link| (link.useless_for(now) > SILENT_AFTER).then_some(link.id)).collect()
    }

    /// The latest generation that any station has granted. A crew of an earlier one is shut out.
    pub fn latest_generation(&self) -> Term {
        self.records().filter_map(|(_, record)| Some(record?.generation)).max().unwrap_or_default()
    }

    /// Whether some station can never grant the generation that has been confirmed without it.
    pub fn refuse_confirmed_generation(&self) -> bool {
        self.committed.is_some_and(|rank| {
            let is_too_low =
                |link| rank.generation < Term::FIRST_GENERATION && self.late_grant(link).is_some();
            self.links.values().any(|link| link.shows_loss || is_too_low(link))
        })
    }

    /// What to ask of a station that missed or has forgotten the recovery, if the log holds its mark.
    fn late_grant(&self, link: &StationLink) -> Option<HostRequest> {
        let generation = self.committed.filter(|_| !link.shows_loss)?.generation;
        let record = link.record.as_ref().filter(|it| it.is_relied_on && it.generation < generation)?;
        Some(HostRequest::Grant { generation, rank: record.mark?, accepts_loss: false })
    }

    /// The last effect that any source may have sent.
    pub fn last_effect(&self) -> Seq {
        self.records().filter_map(|(_, record)| Some(record?.last_effect)).max().unwrap_or_default()
    }

    /// Sends the notes that are due. A crew that is not confirmed only reads the records.
    pub fn send_notes(&mut self, ctx: &mut Context, consensus: &Consensus) {
        if self.committed.is_none() && consensus.crew().is_confirmed() {
            return;
        }
        let is_awaited = self.ranks.is_awaited() || self.effects.is_awaited();
        let is_new = self.ranks.is_unsent() || self.effects.is_unsent();
        let is_unanswered = self.links.values().all(|link| !link.unanswered_for(ctx.now).is_zero());
        let mut due = Vec::new();
        for (&number, link) in &self.links {
            let is_untold = |it: &StationRecord| self.relied_on.contains(&number) && !it.is_relied_on;
            let is_urgent = match (&link.record, self.committed) {
                (None, _) if self.ranks.noted.is_none() => true,
                (_, None) => false,
                (record, Some(_)) => {
                    is_awaited
                        || is_unanswered
                        || self.late_grant(link).is_some()
                        || link.needs_refill_since.is_some()
                        || self.holds_up_a_refill(link)
                        || self.prompted.contains(&number)
                        || record.as_ref().is_some_and(is_untold)
                }
            };
            let interval = if is_urgent { REPEAT_AFTER } else { NOTE_EVERY };
            if is_new || link.asked_at.is_none_or(|at| ctx.is_due(at + interval)) {
                due.push(number);
            }
        }
        for number in due {
            if let Some(grant) = self.late_grant(&self.links[&number]) {
                self.send(ctx, number, grant);
            }
            // Without its lease, a source may lack commits that a later one has shown.
            if let Some(refill) =
                self.refill_for(&self.links[&number]).filter(|_| consensus.has_lease(ctx.now))
            {
                self.send(ctx, number, HostRequest::Refill(refill.into()));
            }
            let request = self.committed.map_or(HostRequest::Read, |rank| HostRequest::Note {
                rank,
                last_effect: self.committed_effects,
                stations: self.list_for(number),
                is_relied_on: self.relied_on.contains(&number),
            });
            self.prompted.remove(&number);
            self.send(ctx, number, request);
        }
        if is_new {
            (self.ranks.sent, self.effects.sent) = (self.committed, self.committed_effects);
        }
    }

    pub fn send(&mut self, ctx: &mut Context, number: u32, request: HostRequest) {
        if let Some(link) = self.links.get_mut(&number) {
            link.send(ctx, request, &self.in_range);
        }
    }

    /// What they say of a recovered log of this rank.
    pub fn marks(&self, rank: Rank) -> Marks {
        let ahead = self.links.values().filter(|link| link.shows_loss || link.highest_mark > Some(rank));
        let ahead: Vec<_> = ahead.map(|link| link.id).collect();
        match self.unread() {
            _ if self.links.is_empty() => Marks::Unlisted,
            _ if !ahead.is_empty() => Marks::Ahead(ahead),
            unread if !unread.is_empty() => Marks::Unread(unread),
            _ if !self.records().any(|(_, record)| record.is_some_and(|it| it.is_relied_on)) => {
                Marks::Missing
            }
            _ if self.has_lost_a_record() => Marks::Missing,
            _ => Marks::Held,
        }
    }

    pub fn unread(&self) -> Vec<StationId> {
        self.records().filter(|(_, record)| record.is_none()).map(|(station, _)| station).collect()
    }

    /// Returns the stations that have yet to grant the generation. A grant shuts earlier generations out, so none is
    /// asked until every record has been read.
    pub fn await_grants(
        &mut self,
        ctx: &mut Context,
        generation: Term,
        rank: Rank,
        accepts_loss: bool,
    ) -> Vec<StationId> {
        let mut awaited = self.unread();
        if !awaited.is_empty() {
            return awaited;
        }
        for link in self.links.values_mut() {
            if link.record.as_ref().is_some_and(|record| record.generation != generation) {
                awaited.push(link.id);
                if link.asked_at.is_none_or(|at| ctx.is_due(at + REPEAT_AFTER)) {
                    link.send(ctx, HostRequest::Grant { generation, rank, accepts_loss }, &self.in_range);
                }
            }
        }
        awaited
    }
}

#[cfg(test)]
mod tests;
