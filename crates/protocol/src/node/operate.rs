//! What an operator can ask of a host.

use std::time::Duration;

use super::Node;
use super::admission::DRAINING;
use super::offers::Purpose;
use super::replica::Replica;
use crate::source::Source;
use crate::wire::{HostStatus, Request, Response, Tombstone, Trace};
use crate::{ClientId, HostId, HungDisk, Position, Progress, Saving, SessionId, SessionSpec, Time, Upgrade};

impl Node {
    pub fn operate(&mut self, now: Time, request: Request) -> Response {
        let (Request::LogOwner { session, .. }
        | Request::LogRejections { session, .. }
        | Request::LogSaving { session, .. }
        | Request::Bar { session, .. }
        | Request::AwaitUpgrades { session, .. }
        | Request::AwaitNote { session, .. }
        | Request::EndSuspension { session, .. }
        | Request::Upgrade { session, .. }
        | Request::UpgradeFailingInputs { session, .. }) = request
        else {
            return self.carry_out(now, request);
        };
        match self.carry_out(now, request.clone()) {
            Response::Done if !self.may_report_commit(now, session, request) => Response::Pending,
            response => response,
        }
    }

    /// An operator is shown a commit only once a station has noted it, which only the source can have done. A crew that is
    /// not confirmed has nothing noted, and promises nothing of its log.
    fn may_report_commit(&mut self, now: Time, session: SessionId, request: Request) -> bool {
        let needs_note = self.replicas.get(&session).map(|it| &it.member.consensus).is_some_and(|it| {
            it.crew().is_confirmed() && self.host.stations.at(it.spec.site).next().is_some()
        });
        !needs_note || self.source(now, session).is_ok_and(|source| source.may_report_commit(now, request))
    }

    fn carry_out(&mut self, now: Time, request: Request) -> Response {
        let done = match request {
            Request::Reserve(needs) => {
                match self.shortage(now, needs).or_else(|| self.lacks_time_for(now, needs)) {
                    Some(why) => Err(format!("this host cannot take the session: {why}")),
                    None => {
                        return Response::Reserved(self.offers.make(
                            now,
                            &mut self.host,
                            Purpose::Founding,
                            needs,
                        ));
                    }
                }
            }
            Request::Found(spec) => self.found(now, spec),
            Request::Speed => return self.speed_report(now).map_or(Response::Pending, Response::Speed),
            Request::Status => return Response::Status(self.status(now)),
            Request::Move { session, to } => {
                self.source(now, session).map(|source| source.request_move(now, to))
            }
            Request::Close { session, force } => self.source(now, session).map(|source| source.close(force)),
            Request::Resume { session, resume } => {
                self.source(now, session).and_then(|source| source.resume(resume))
            }
            Request::ShowLoss { session, mark } => {
                self.source(now, session).and_then(|it| it.show_loss(mark))
            }
            Request::SeedMark(session) => self.source(now, session).and_then(Source::seed_mark),
            Request::EndSuspension { session, position, drops_event } => {
                return self.end_suspension(now, session, position, drops_event);
            }
            Request::AwaitNote { session, through } => {
                let committed = self.replicas.get(&session).and_then(|it| it.member.ledger_position());
                return if committed.is_some_and(|it| it.index >= through) {
                    Response::Done
                } else {
                    Response::Pending
                };
            }
            Request::Drain(draining) => {
                self.operator_draining = draining;
                self.set_disk_failing(self.host.disk_failing);
                Ok(())
            }
            Request::Renew(_) if self.host.draining => Err(DRAINING.into()),
            Request::Renew(member) if self.offers.extend(now, member) => Ok(()),
            Request::Renew(_) => Err("the reservation lapsed, or the host restarted".into()),
            Request::CancelReservation(member) => {
                self.offers.cancel(member);
                Ok(())
            }
            Request::Inspect(session) => return Response::Trace(self.trace(session)),
            Request::Discard(session) => {
                self.discard(now, session);
                Ok(())
            }
            Request::AwaitTombstones if self.unsynced_record.is_some() => return Response::Pending,
            Request::AwaitTombstones => Ok(()),
            Request::LogOwner { session, owner } => return self.log_owner(now, session, owner),
            Request::StoreOwner { session, owner } => return self.store_owner(now, session, owner),
            Request::NewestOwner(origin) => return Response::Owner(self.newest_owner(origin)),
            Request::Callers(origin) => return Response::Callers(self.callers(now, origin)),
            Request::Objectors(session) => return Response::Objectors(self.objectors(now, session)),
            Request::Clients(session) => {
                let member = self.replicas.get(&session).map(|it| &it.member);
                let current =
                    member.filter(|it| it.consensus.has_lease(now) && it.consensus.crew().is_confirmed());
                let ledger = current.and_then(|it| it.ledger());
                return ledger.map_or(Response::Pending, |it| Response::Clients(it.clients.statuses()));
            }
            Request::AnnounceClose(session) => self.source(now, session).map(|it| it.announce_close(now)),
            Request::CloseAsAnnounced(session) => {
                self.source(now, session).and_then(|it| it.close_as_announced(now))
            }
            Request::CloseForSave { session, as_announced } => {
                self.source(now, session).and_then(|it| it.close_for_save(now, as_announced))
            }
            Request::LogRejections { session, rejections } => {
                return self.log_rejections(now, session, rejections);
            }
            Request::Bar { session, client } => return self.bar(now, session, client),
            Request::Upgrade { session, upgrade } => return self.upgrade(now, session, upgrade, false),
            Request::UpgradeFailingInputs { session, upgrade } => {
                return self.upgrade(now, session, upgrade, true);
            }
            Request::AwaitUpgrades { session, attempts } => {
                let committed = self.replicas.get(&session).and_then(|it| it.member.ledger());
                let has_all = committed.is_some_and(|it| it.upgrades.attempts == attempts);
                return if has_all { Response::Done } else { Response::Pending };
            }
            Request::LogSaving { session, saving } => return self.log_saving(now, session, saving),
            Request::RememberSave(session) => return self.remember_save(now, session),
        };
        done.map_or_else(Response::Refused, |()| Response::Done)
    }

    /// A host whose disk fails drains itself until it recovers.
    pub fn set_disk_failing(&mut self, failing: bool) {
        self.host.disk_failing = failing;
        self.host.draining = failing || self.operator_draining || !self.hung_disks.is_empty();
    }

    /// The host drains, but gives up no state as it would for a full disk: that would not end the hang.
    pub fn set_disk_hung(&mut self, disk: HungDisk, is_hung: bool) {
        self.hung_disks.retain(|&it| it != disk);
        self.hung_disks.extend(is_hung.then_some(disk));
        self.set_disk_failing(self.host.disk_failing);
    }

    pub fn hung_disk(&self, now: Time) -> Option<HungDisk> {
        let log = self.host.sync_times.is_hung(now).then_some(HungDisk::Log);
        log.or(self.hung_disks.first().copied())
    }

    pub(super) fn source(&mut self, now: Time, session: SessionId) -> Result<&mut Source, String> {
        let source = self.replicas.get_mut(&session).and_then(|replica| {
            replica.wake = now;
            replica.source.as_mut()
        });
        source.ok_or_else(|| format!("this host is not the source of session {session}"))
    }

    fn bar(&mut self, now: Time, session: SessionId, client: ClientId) -> Response {
        let ledger = self.replicas.get(&session).and_then(|replica| replica.member.ledger());
        if ledger.is_some_and(|it| it.clients.is_barred(client)) {
            return Response::Done;
        }
        if let Ok(source) = self.source(now, session) {
            source.bar(client);
        }
        Response::Pending
    }

    fn end_suspension(&mut self, now: Time, session: SessionId, at: Position, drops_event: bool) -> Response {
        let Some(Replica { member, source: Some(source), wake, .. }) = self.replicas.get_mut(&session) else {
            return Response::Pending;
        };
        *wake = now;
        match source.end_suspension(member, at, drops_event) {
            Ok(true) => Response::Done,
            Ok(false) => Response::Pending,
            Err(why) => Response::Refused(why),
        }
    }

    fn log_saving(&mut self, now: Time, session: SessionId, saving: Saving) -> Response {
        let Some(Replica { member, source: Some(source), wake, .. }) = self.replicas.get_mut(&session) else {
            return Response::Pending;
        };
        *wake = now;
        if source.log_saving(member, saving) { Response::Done } else { Response::Pending }
    }

    /// Any member with a copy can give the outcome. Until then the operator must find the source, if this is not it.
    fn upgrade(
        &mut self,
        now: Time,
        session: SessionId,
        upgrade: Upgrade,
        may_fail_inputs: bool,
    ) -> Response {
        let Some(Replica { member, source, wake, .. }) = self.replicas.get_mut(&session) else {
            return Response::Pending;
        };
        if let Some(outcome) = member.ledger().and_then(|ledger| ledger.upgrades.outcome(upgrade)) {
            return outcome.map_or_else(Response::Refused, |()| Response::Done);
        }
        *wake = now;
        let taken = source
            .as_mut()
            .map_or(Ok(()), |source| source.request_upgrade(now, member, upgrade, may_fail_inputs));
        taken.map_or_else(Response::Refused, |()| Response::Pending)
    }

    fn trace(&self, session: SessionId) -> Trace {
        if let Some(member) = self.replicas.get(&session).map(|replica| &replica.member) {
            let spec = SessionSpec::clone(&member.consensus.spec).into();
            Trace::Held {
                spec,
                progress: member.ledger().map(|it| Progress::of(it).in_version(member.version())),
                confirmed: member.is_confirmed(),
                owner: self.logged_owner(session),
            }
        } else if let Some(recovered) = self.recovered_replicas.get(&session) {
            Trace::Held {
                spec: SessionSpec::clone(&recovered.metadata.spec).into(),
                progress: None,
                confirmed: false,
                owner: None,
            }
        } else {
            self.tombstones.get(&session).map_or(Trace::Nothing, |it| Trace::Retired(it.clone().into()))
        }
    }

    fn objectors(&self, now: Time, session: SessionId) -> Vec<HostId> {
        if let Some(replica) = self.replicas.get(&session) {
            return replica.member.consensus.objectors(now).collect();
        }
        let stored = self.recovered_replicas.get(&session).map(|it| &it.metadata);
        let open = stored.into_iter().flat_map(|it| it.divergences.open_objections(now, it.member.host()));
        open.map(|(host, _)| host).collect()
    }

    fn discard(&mut self, now: Time, session: SessionId) {
        if let Some(crew) = self.newest_crew(session).cloned() {
            let owner = self.logged_owner(session);
            let spec = if let Trace::Held { spec, .. } = self.trace(session) { Some(spec) } else { None };
            let end =
                self.end_of_whole_log(session).filter(|_| crew.version >= crate::ProtocolVersion::SEVEN);
            let deleted_log = end.map(|end| Box::new((self.host.id, end)));
            self.retire(
                now,
                session,
                Tombstone { deleted_log, ..Tombstone::forced(crew, owner, spec.as_deref()) },
            );
            self.host.at(now, session).sync_within(Duration::ZERO);
        }
    }

    pub fn status(&mut self, now: Time) -> HostStatus {
        let mut sessions = Vec::new();
        sessions.extend(
            self.replicas.iter().map(|(&session, replica)| replica.status(&self.host.at(now, session))),
        );
        sessions.extend(
            self.recovered_replicas
                .iter()
                .map(|(&session, recovered)| recovered.status(&self.host.at(now, session))),
        );
        HostStatus {
            host: self.host.id,
            draining: self.host.draining,
            disk_failing: self.host.disk_failing || self.hung_disk(now).is_some(),
            sessions,
            unrecorded_saves: Vec::new(),
        }
    }
}
