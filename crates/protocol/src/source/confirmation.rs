//! A recovered log may have been read from old disks. The session does nothing with it until every station has granted
//! the recovery, and the other hosts, the clients and the outside service have had time to object. If the stations'
//! marks cannot vouch for it, or anyone has seen more than the log holds, it also needs an operator.

use std::collections::BTreeSet;
use std::time::Duration;

use super::effects::Effects;
use super::rivals::Rivals;
use super::stations::{Marks, Stations};
use crate::context::Context;
use crate::member::{LocalClient, LocalClients, SealKey};
use crate::wire::{Hello, Resume, State};
use crate::{
    ClientId, Clients, Crew, Dispute, HostId, Lasting, Ledger, Note, Objection, Position, ProtocolVersion,
    Rank, Seq, ServicePosition, StationId, Term, Time,
};

/// How long clients that the log has as away get to object, once one client has confirmed it.
const OBJECTION_WINDOW: Duration = Duration::from_millis(300);
/// Each source listens for objections for at least this long itself.
const LEAST_LISTENING: Duration = Duration::from_millis(500);
/// The service is asked last, and gets at least this long.
const SERVICE_WITHIN: Duration = Duration::from_secs(1);

pub(super) struct Confirmation {
    reformed: Term,
    /// That of the recovered log.
    rank: Rank,
    /// These three are as of the last look.
    marks: Marks,
    unread: Vec<StationId>,
    awaited_grants: Vec<StationId>,
    /// The log shows that no turn, effect or call can have followed it.
    needs_no_mark: bool,
    /// An operator has said so.
    are_disks_current: bool,
    /// This source or an earlier one has confirmed the disks, and only the ledger has yet to say so.
    is_crew_confirmed: bool,
    /// As of the last look. No confirmation makes up for that, and a grant would end the stations' doubt.
    may_have_ended: bool,
    /// The recovery did without a voter's disk, so one old disk among the others could hide a loss.
    needs_witnesses: bool,
    crew_waits_until: Time,
    /// Until when others may object, and whether that time is up.
    objections_until: Option<Time>,
    has_waited: bool,
    /// Likewise for the service, once it has been asked.
    service_until: Option<Time>,
    /// The source is out of range, where it hears neither clients nor the service.
    is_afar: bool,
    is_final: bool,
    vouched_at: Option<Time>,
    /// The clients that were connected when the log ended, and have not confirmed it. Each may have seen more.
    awaited: BTreeSet<ClientId>,
    /// As of the newest entry.
    dispute: Dispute,
    /// An operator's acceptance of possible loss, which replaces the clients' confirmation.
    waiver: Option<Resume>,
    /// What the ledger is to have as its [lost effects](Note::LostEffects), if that changes.
    lost_effects: Option<u64>,
    /// Some station's count of effects will not begin again at this confirmation, so the lost ones must stay in it.
    keeps_lost_effects: bool,
    /// The highest mark of the stations that have yet to grant the recovery, as of the last look.
    highest_mark: Option<Rank>,
    /// The mark up to which an operator was last shown a loss.
    shown_mark: Option<Rank>,
    rivals: Rivals,
    has_open_calls: bool,
    /// The stations could not show that the log has every claim to a call, or an operator has accepted that it may not.
    may_lack_claims: bool,
    /// An earlier source has logged that an operator accepts a loss.
    was_waived: bool,
    /// What the log and the stations know, as of the last look. `None` if the session's version cannot log that.
    lasting: Option<Lasting>,
    /// Nothing more is waited for, as of the last look.
    is_concluded: bool,
}

impl Confirmation {
    /// `None` if the log needs no confirmation.
    pub fn of(newest: &Ledger, crew: &Crew, crew_waits_until: Time) -> Option<Self> {
        (newest.vouched < crew.reformed)
            .then(|| Self::new(newest, crew, newest.dispute.clone(), crew_waits_until))
    }

    pub fn new(newest: &Ledger, crew: &Crew, dispute: Dispute, crew_waits_until: Time) -> Self {
        let is_final = newest.is_final;
        let may_send_more = newest.effects_to_call().next().is_some() || newest.owes_calls();
        Self {
            reformed: crew.reformed,
            rank: crew.rank(),
            crew_waits_until,
            marks: Marks::default(),
            unread: Vec::new(),
            awaited_grants: Vec::new(),
            needs_no_mark: is_final && !may_send_more,
            are_disks_current: false,
            is_crew_confirmed: crew.is_confirmed(),
            may_have_ended: false,
            needs_witnesses: crew.short_of_a_disk > crew.confirmed,
            objections_until: None,
            has_waited: false,
            service_until: None,
            is_afar: false,
            is_final,
            vouched_at: None,
            awaited: newest.clients.connected().collect(),
            dispute,
            waiver: None,
            lost_effects: None,
            keeps_lost_effects: crew.is_confirmed(),
            highest_mark: None,
            shown_mark: None,
            rivals: Rivals { is_early: true, ..Rivals::default() },
            has_open_calls: newest.calls.summary().count > 0,
            may_lack_claims: crew.loss_accepted >= crew.reformed,
            was_waived: crew.loss_accepted >= crew.reformed,
            lasting: (crew.version >= ProtocolVersion::SEVEN)
                .then(|| Lasting { track_jumps: newest.clients.track_jumps, ..Lasting::default() }),
            is_concluded: false,
        }
    }

    /// Whether the service is all that is waited for.
    pub fn awaits_service(&self) -> bool {
        self.service_until.is_some()
    }

    /// Whether this source is amid the waits that a successor would have to begin again. A wait for a station or an
    /// operator may never end, so it counts only for as long as the service's would have.
    pub fn is_listening(&self, now: Time) -> bool {
        let until = self.service_until.or(self.objections_until.map(|it| it + SERVICE_WITHIN));
        !self.is_afar && until.is_some_and(|until| (self.crew_waits_until..until).contains(&now))
    }

    /// Nothing is concluded until the next review has taken this into account.
    pub fn set_rivals(&mut self, rivals: Rivals) {
        (self.rivals, self.is_concluded) = (rivals, false);
    }

    /// Whether the other hosts or the stations have shown that no crew holds more.
    pub fn is_newest(&self) -> bool {
        self.rivals.are_ruled_out()
            || (self.has_waited && self.marks == Marks::Held && self.rivals.ahead.is_empty())
    }

    /// The crew's confirmation may be committed before the ledger's. From then on the stations note this very log.
    pub fn follow(&mut self, crew: &Crew) {
        if crew.confirmed >= self.reformed {
            (self.rank, self.is_crew_confirmed) = (crew.rank(), true);
            self.keeps_lost_effects = true;
            self.was_waived |= crew.loss_accepted >= self.reformed;
            self.may_lack_claims |= self.was_waived;
        }
    }

    /// The time for clients and the service to object runs only while they can be heard.
    pub fn set_afar(&mut self, is_afar: bool) {
        if std::mem::replace(&mut self.is_afar, is_afar) && !is_afar {
            (self.objections_until, self.service_until, self.is_concluded) = (None, None, false);
        }
    }

    /// Whether turns must wait for a source in range, even once the crew is confirmed.
    pub fn awaits_range(&self) -> bool {
        self.is_afar && !self.waiver.as_ref().is_some_and(|it| it.without_service)
    }

    pub fn read_marks(&mut self, stations: &Stations) {
        (self.marks, self.unread) = (stations.marks(self.rank), stations.unread());
        if self.marks == Marks::Held && self.needs_witnesses && !stations.restarted().is_empty() {
            self.marks = Marks::Unwitnessed(stations.restarted());
        }
        self.may_have_ended = stations.may_have_forgotten_an_end();
        // An operator's word says nothing of a close that came after it.
        if self.may_have_ended && !stations.is_any_vouched_for() {
            (self.are_disks_current, self.waiver) = (false, None);
            self.is_concluded &= self.marks_agree();
        }
        self.keeps_lost_effects |= stations.is_shut_out;
        // Only a session that has been raised records any, so this one's disks may be from before that.
        let recorded = stations.recorded_lasting();
        if recorded != Lasting::default() {
            self.lasting.get_or_insert_default().merge(recorded);
        }
        self.may_lack_claims |= matches!(self.marks, Marks::Missing | Marks::Unwitnessed(_));
        let records = stations.records().filter_map(|(_, record)| record);
        self.highest_mark = records.filter(|it| it.generation < self.reformed).filter_map(|it| it.mark).max();
        if self.highest_mark > Some(self.accepted_rank()) {
            (self.waiver, self.is_concluded) = (None, false);
        }
    }

    /// The highest mark that the log holds, or that an operator has given up.
    fn accepted_rank(&self) -> Rank {
        self.waiver.as_ref().and_then(|it| it.up_to).map_or(self.rank, |it| it.max(self.rank))
    }

    pub fn show_loss(&mut self, mark: Rank) -> Result<(), String> {
        match self.shown_mark.replace(mark) {
            Some(earlier) if earlier != mark => Err("an operator was last shown another loss".into()),
            _ => Ok(()),
        }
    }

    /// An operator's word would otherwise stand until that station returned, and then waive a loss that nobody was shown.
    fn check_all_are_read(&self) -> Result<(), String> {
        self.unread.first().map_or(Ok(()), |station| {
            Err(format!("station {station} has not answered, and may know of a loss. Start it, or revoke it"))
        })
    }

    /// The session's state, if the stations are what it waits for.
    pub fn awaits_stations(&self) -> Option<State> {
        match &self.marks {
            _ if !self.awaited_grants.is_empty() => Some(State::AwaitsStations(self.awaited_grants.clone())),
            Marks::Unread(stations) => Some(State::AwaitsStations(stations.clone())),
            _ if self.marks_agree() => None,
            Marks::Ahead(stations) => Some(State::BehindStations(stations.clone())),
            Marks::Unwitnessed(stations) => Some(State::Unwitnessed(stations.clone())),
            marks => Some(State::Unmarked { has_stations: *marks != Marks::Unlisted }),
        }
    }

    /// No operator can do without the stations' grants, since only those shut earlier generations out.
    fn marks_agree(&self) -> bool {
        match self.marks {
            Marks::Held => true,
            Marks::Missing | Marks::Unwitnessed(_) => {
                self.needs_no_mark
                    || self.are_disks_current
                    || self.waiver.is_some()
                    || (self.is_crew_confirmed && !self.may_have_ended)
            }
            Marks::Ahead(_) => self.waiver.is_some(),
            Marks::Unlisted | Marks::Unread(_) => false,
        }
    }

    pub fn seed_mark(&mut self) -> Result<(), String> {
        if let Marks::Ahead(stations) = &self.marks {
            return Err(format!(
                "its disks are not current: station {} has noted more than they hold",
                stations[0]
            ));
        }
        self.check_all_are_read()?;
        self.are_disks_current = true;
        Ok(())
    }

    /// The other hosts, if some have objected.
    pub fn awaited_rivals(&self) -> Option<&Rivals> {
        let Rivals { ahead, running, irreconcilable, .. } = &self.rivals;
        let stands = running.is_some() || irreconcilable.is_some();
        (stands || (!ahead.is_empty() && self.waiver.is_none())).then_some(&self.rivals)
    }

    /// Whether some disk may have entries that follow on from this log. Anyone with a token can object, so that alone
    /// is no sign of one.
    pub fn is_in_doubt(&self) -> bool {
        !self.is_newest()
            || matches!(self.marks, Marks::Ahead(_))
            || self.dispute.has_seal
            || self.dispute.service.is_some()
    }

    /// Whether only an operator can let the session carry on, and none has.
    pub fn is_disputed(&self) -> bool {
        !self.dispute.is_empty() && self.waiver.is_none()
    }

    pub fn is_disputed_by_service(&self) -> bool {
        self.dispute.service.is_some() && self.waiver.is_none()
    }

    pub fn withdraw_services_objection(&mut self) -> Note {
        self.dispute.service = None;
        Note::Disputed(Box::new(self.dispute.clone()))
    }

    pub fn waive(&mut self, resume: Resume) -> Result<(), String> {
        if self.marks == Marks::Unlisted {
            return Err("its hosts know of no station, and one may know of a loss".into());
        }
        if let Some(host) = self.rivals.running {
            return Err(format!(
                "host {} is a member of a crew that holds more than the recovered log, and both would serve. \
                 If that crew is running, this one came from old disks",
                host.0
            ));
        }
        match self.rivals.irreconcilable {
            Some((HostId(host), true)) => {
                return Err(format!(
                    "host {host} shows that the session has been closed, which is final. Save this copy, close it by \
                     force, and restore it as a new session"
                ));
            }
            Some((HostId(host), false)) => {
                return Err(format!(
                    "host {host} knows of another recovery of the session that has served, and only a station's grant \
                     can give that one up. Try again once its stations answer"
                ));
            }
            None => {}
        }
        if let Some((applied, held)) = self.unwaived_service(Some(&resume)) {
            return Err(format!(
                "the service has applied {applied} effects, which are not the {held} that the recovered log holds. \
                 Carrying on would reuse their numbers: save the session, close it by force, and restore it"
            ));
        }
        if let Some(client) = self.unbarred_objector(&resume) {
            return Err(format!(
                "client {} has seen something that the recovered log lacks, and must be barred first",
                client.0
            ));
        }
        if !resume.accept_loss {
            return Err("it is not confirmed that the recovered log holds every acknowledged input, \
                        so resuming needs that risk to be accepted"
                .into());
        }
        self.check_all_are_read()?;
        self.waiver = Some(Resume { up_to: resume.up_to.or(self.highest_mark), ..resume });
        Ok(())
    }

    /// Notes everyone who contradicts the log.
    pub fn hear_objections(
        &mut self,
        ledger: &Ledger,
        local_clients: &LocalClients,
        effects: &Effects,
        seals: SealKey,
    ) -> Option<Note> {
        let before = self.dispute.clone();
        for (&client, local_client) in local_clients {
            let hello = &local_client.hello;
            if let Some(objection) = objection(&ledger.clients, client, hello)
                && (may_object_unproven(&ledger.clients, client) || seals.proves(client, hello))
            {
                self.dispute.clients.entry(client).or_insert(objection);
                self.dispute.has_seal |= seals.proves(client, hello);
            }
        }
        if let Some(seen) = effects.position.flatten()
            && self.dispute.service != Some((seen.effects, ledger.effects.last()))
            && ledger.is_contradicted_by(seen)
        {
            self.dispute.service = Some((seen.effects, ledger.effects.last()));
        }
        (self.dispute != before).then(|| Note::Disputed(Box::new(self.dispute.clone())))
    }

    /// Finds out whether anything more is waited for. Returns whether the service should now be asked for its position.
    ///
    /// A grant shuts earlier generations out of its station, and that question shuts earlier terms out of the service.
    /// They come last, so that a crew which anyone else would have contradicted cannot cut off the real one.
    pub fn review(
        &mut self,
        ctx: &mut Context,
        ledger: &Ledger,
        local_clients: &LocalClients,
        stations: &mut Stations,
        awaits_position: bool,
    ) -> bool {
        let until =
            *self.objections_until.get_or_insert(self.crew_waits_until.max(ctx.now + LEAST_LISTENING));
        self.has_waited = ctx.is_due(until);
        let clients_agree = match &self.waiver {
            Some(resume) => self.unbarred_objector(resume).is_none(),
            // Its clients have been told of the close and have gone, and none can have seen more than it holds.
            None if self.is_final || self.has_waited => self.dispute.is_empty(),
            None => self.dispute.is_empty() && self.clients_agree(ctx, &ledger.clients, local_clients),
        };
        let has_heard_hosts = self.rivals.are_ruled_out() || (self.waiver.is_some() && !self.rivals.is_early);
        let hosts_agree = (self.has_waited || has_heard_hosts) && self.awaited_rivals().is_none();
        (self.is_concluded, self.awaited_grants) = (false, Vec::new());
        if !(clients_agree && hosts_agree && self.marks_agree())
            || self.unwaived_service(self.waiver.as_ref()).is_some()
        {
            return false;
        }
        self.awaited_grants = stations.await_grants(ctx, self.reformed, self.accepted_rank(), false);
        if !self.awaited_grants.is_empty() {
            return false;
        }
        let until = *self.service_until.get_or_insert(until.max(ctx.now + SERVICE_WITHIN));
        // After a loss the service may have applied effects that the log lacks, so only an operator can do without it.
        let does_without = match &self.waiver {
            Some(resume) if resume.without_service => true,
            // The state's owner calls these effects under this session's keys. This log cannot account for what the service
            // has made of them, and the question would shut the owner's calls out.
            _ if self.marks == Marks::Held && !ledger.may_call() => true,
            // A log that would have been confirmed without the operator's word is no worse for it. A source out of
            // range cannot ask the service, and turns wait for one that has.
            waiver => (waiver.is_none() || self.is_unopposed()) && (self.is_afar || ctx.is_due(until)),
        };
        self.is_concluded = does_without || !awaits_position;
        !self.is_concluded
    }

    /// Nothing is concluded until the next review.
    pub fn put_off(&mut self) {
        self.is_concluded = false;
    }

    fn is_unopposed(&self) -> bool {
        self.marks == Marks::Held && self.rivals.ahead.is_empty() && self.dispute.is_empty()
    }

    /// Once the log is confirmed, returns the crew that says so.
    pub fn conclude(&self, crew: &Crew) -> Option<Crew> {
        self.is_concluded.then(|| {
            let crew = Crew {
                confirmed: self.reformed,
                outgoing: Vec::new(),
                hosts_ahead: [].into(),
                version: crew.version.max(self.least_version()),
                ..crew.clone()
            };
            if self.waiver.is_some() { crew.accepting_loss() } else { crew }
        })
    }

    fn lasting_after_a_loss(&self) -> Option<&Lasting> {
        self.lasting.as_ref().filter(|_| self.was_waived || self.waiver.is_some())
    }

    /// The one that [its notes](Self::into_notes) need.
    fn least_version(&self) -> ProtocolVersion {
        self.lasting_after_a_loss().map_or(ProtocolVersion::FIRST, |_| ProtocolVersion::SEVEN)
    }

    /// The stations have noted `lacked` effects beyond those that the log has or counts as lost.
    /// Returns whether the count can start again from zero.
    pub fn count_lost_effects(
        &mut self,
        ledger: &Ledger,
        lacked: u64,
        position: Option<ServicePosition>,
    ) -> bool {
        let is_none_lost = !self.keeps_lost_effects && position.is_some_and(|it| ledger.accounts_for(it));
        let lost =
            if is_none_lost { 0 } else { self.lost_effects.unwrap_or(0).max(ledger.lost_effects + lacked) };
        self.lost_effects = Some(lost).filter(|&lost| lost != ledger.lost_effects);
        is_none_lost
    }

    /// What the ledger must be told of the confirmation.
    pub fn into_notes(self) -> Vec<Note> {
        let lost = self.lost_effects.map(Note::LostEffects);
        let doubts_calls = self.has_open_calls && (self.may_lack_claims || self.waiver.is_some());
        let lost = lost.into_iter().chain(doubts_calls.then_some(Note::CallsInDoubt));
        let lasting = self.lasting_after_a_loss().cloned();
        let lost = lost.chain(
            lasting.map(|it| Note::AfterLoss(Lasting { track_jumps: it.track_jumps + 1, ..it }.into())),
        );
        let barred = self.waiver.into_iter().flat_map(|resume| resume.bar).map(Note::Barred);
        barred.chain(lost).chain([Note::Vouched(self.reformed)]).collect()
    }

    fn clients_agree(&mut self, ctx: &mut Context, clients: &Clients, local_clients: &LocalClients) -> bool {
        let mut vouching = 0;
        for (&client, local_client) in local_clients.iter().filter(|(_, it)| it.hello.is_final(self.reformed))
        {
            // A new client cannot confirm the log, since it has seen nothing. Nor can a process that lost the
            // client's state.
            let remembers = clients.get(client).is_some_and(|it| local_client.hello.remembers(clients, it));
            vouching += usize::from(remembers);
            if remembers || clients.iter().count() == 0 {
                self.vouched_at.get_or_insert(ctx.now);
                self.awaited.remove(&client);
            }
        }
        let has_waited = |at| vouching == clients.iter().count() || ctx.is_due(at + OBJECTION_WINDOW);
        self.awaited.is_empty() && self.vouched_at.is_some_and(has_waited)
    }

    /// A service that has applied more than the log holds has proof of a loss. One whose record only differs may have
    /// missed some of the effects that failed, so an operator can do without it.
    fn unwaived_service(&self, resume: Option<&Resume>) -> Option<(Seq, Seq)> {
        let does_without = resume.is_some_and(|resume| resume.without_service);
        self.dispute.service.filter(|(applied, held)| applied > held || !does_without)
    }

    fn unbarred_objector(&self, resume: &Resume) -> Option<ClientId> {
        self.dispute.clients.keys().copied().find(|client| !resume.bar.contains(client))
    }
}

/// What clients show against a log that has been confirmed without them. Each needs the seal of a term that a recovery
/// cut short, and must have had no turn since. So a client that lies can do no more than it could during that recovery.
pub(super) fn late_dispute(
    (crew, term): (&Crew, Term),
    clients: &Clients,
    local_clients: &LocalClients,
    seals: SealKey,
) -> Option<Dispute> {
    let unanswered = local_clients.iter().filter(|(_, it)| !it.answered);
    let objections = unanswered.filter_map(|(&client, LocalClient { hello, .. })| {
        let last_seen = Position { term: hello.sealed_term(), ..Position::LAST };
        (crew.may_lack(last_seen, term) && clients.get(client).is_none_or(|it| it.predates_recovery))
            .then(|| objection(clients, client, hello).filter(|_| seals.proves(client, hello)))?
            .map(|objection| (client, objection))
    });
    let dispute = Dispute { clients: objections.collect(), service: None, has_seal: true };
    (!dispute.is_empty()).then_some(dispute)
}

/// A process that was restarted has no seal. Its word counts if the log knows its client, or knows no client whose
/// word would be better. Otherwise anyone with a token could stop the recovery.
fn may_object_unproven(clients: &Clients, client: ClientId) -> bool {
    clients.get(client).is_some() || clients.departed(client).is_some() || clients.iter().count() == 0
}

fn objection(clients: &Clients, client: ClientId, hello: &Hello) -> Option<Objection> {
    (!clients.is_barred(client) && !hello.is_held_by(clients, client)).then(|| Objection {
        inputs_acknowledged: hello.acknowledged,
        inputs_held: clients.saved_through(client),
        outputs_seen: hello.outputs,
        outputs_held: clients.get(client).map_or(Seq(0), |account| clients.outputs(account).last()),
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{at, members, ms, recovered_crew, spec};
    use crate::{Digest, Step};

    fn unopposed() -> Confirmation {
        let mut confirmation =
            Confirmation::of(&Ledger::default(), &recovered_crew(at(1, 5), 9), ms(0)).unwrap();
        confirmation.set_rivals(Rivals::default());
        Confirmation { marks: Marks::Missing, ..confirmation }
    }

    fn with_silent_host() -> Confirmation {
        Confirmation { rivals: Rivals { silent: vec![HostId(5)], ..Rivals::default() }, ..unopposed() }
    }

    fn with(dispute: Dispute) -> Confirmation {
        Confirmation { dispute, ..unopposed() }
    }

    /// Released hosts keep their old state only while it is.
    #[test]
    fn a_log_is_in_doubt_before_the_census_and_for_a_silent_host_a_seal_or_the_service() {
        assert!(!unopposed().is_in_doubt());
        assert!(
            Confirmation::of(&Ledger::default(), &recovered_crew(at(1, 5), 9), ms(0)).unwrap().is_in_doubt()
        );
        assert!(with_silent_host().is_in_doubt());
        assert!(with(Dispute { has_seal: true, ..Dispute::default() }).is_in_doubt());
        assert!(with(Dispute { service: Some((Seq(2), Seq(1))), ..Dispute::default() }).is_in_doubt());
    }

    #[test]
    fn a_confirmed_crew_has_accepted_a_loss_only_if_an_operator_has() {
        let crew = Crew { outgoing: members(&[0, 1, 3]), ..recovered_crew(at(1, 5), 9) };
        let concluded = |waiver| {
            Confirmation { waiver, is_concluded: true, ..with_silent_host() }.conclude(&crew).unwrap()
        };
        let crews = [None, Some(Resume::default())].map(concluded);
        assert!(crews.iter().all(|it| it.is_confirmed() && !it.is_joint()));
        assert_eq!(crews.map(|it| it.loss_accepted), [Term(0), Term(9)]);
    }

    #[test]
    fn an_operator_can_do_without_a_service_unless_it_has_applied_more_than_the_log_holds() {
        let resume = Resume { accept_loss: true, without_service: true, ..Resume::default() };
        let may = |applied| {
            let dispute = Dispute { service: Some((Seq(applied), Seq(2))), ..Dispute::default() };
            with(dispute).waive(resume.clone()).is_ok()
        };
        assert_eq!([1, 2, 3].map(may), [true, true, false]);
    }

    #[test]
    fn a_log_is_not_the_newest_while_a_host_is_ahead_whatever_the_stations_say() {
        let rivals = Rivals { ahead: vec![HostId(5)], ..Rivals::default() };
        assert!(!Confirmation { rivals, marks: Marks::Held, has_waited: true, ..unopposed() }.is_newest());
    }

    #[test]
    fn no_operator_can_resume_a_crew_beside_one_that_is_running() {
        let resume = Resume { accept_loss: true, ..Resume::default() };
        let rivals = Rivals { running: Some(HostId(5)), ..Rivals::default() };
        assert!(unopposed().waive(resume.clone()).is_ok());
        assert!(Confirmation { rivals, ..unopposed() }.waive(resume).is_err());
    }

    #[test]
    fn an_objection_needs_a_seal_only_from_a_stranger_to_a_log_that_knows_other_clients() {
        let (client, seals) = (ClientId(1), SealKey::of(&spec()));
        let heard = |history: &[Step], is_sealed: bool| {
            let mut ledger = Ledger::default();
            history.iter().for_each(|step| ledger.then(step.clone()));
            let seal = if is_sealed { seals.seal(client, Term(1)) } else { 0 };
            let hello = Hello { acknowledged: Seq(5), term: Term(1), seal, ..Hello::default() };
            let local = LocalClient {
                hello,
                at: ms(0),
                answered: false,
                warned: false,
                complaint: None,
                calm_since: ms(0),
            };
            let mut confirmation = unopposed();
            confirmation.hear_objections(&ledger, &[(client, local)].into(), &Effects::after(Seq(0)), seals);
            (confirmation.is_disputed(), confirmation.is_in_doubt())
        };
        let joins = Step::Joined(client);
        let has_expired = [
            Step::Joined(ClientId(2)),
            joins.clone(),
            Step::Note(Note::Left(client)),
            Step::Note(Note::Expired(client)),
        ];
        for history in [&[][..], &[joins], &has_expired] {
            assert_eq!(heard(history, false), (true, false));
        }
        assert_eq!([false, true].map(|it| heard(&has_expired[..1], it)), [(false, false), (true, true)]);
    }

    #[test]
    fn a_service_that_is_ahead_of_the_log_is_noted_once() {
        let (mut confirmation, mut effects) = (unopposed(), Effects::after(Seq(0)));
        effects.position = Some(Some(ServicePosition { effects: Seq(1), digest: Digest(1), term: Term(1) }));
        let is_noted = [(); 2].map(|()| {
            let (ledger, clients) = Default::default();
            confirmation.hear_objections(&ledger, &clients, &effects, SealKey::default()).is_some()
        });
        assert_eq!((is_noted, confirmation.is_disputed()), ([true, false], true));
    }
}
