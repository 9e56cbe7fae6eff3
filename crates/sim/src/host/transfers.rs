//! Bases on their way between hosts, and onto disks.

use std::time::Duration;

use statite_protocol::{CopyId, Fetch, HostId, Index, Input, SessionId, TransferId};
use statite_simhost::Await;

use super::disk::Base;
use crate::event::{HostEvent, PendingOperation};
use crate::report::Checked;
use crate::rng::ms;
use crate::world::World;

/// How long a transfer that gets nothing waits before it gives up.
const TIMEOUT: Duration = ms(1_000);

/// A base that is crossing the network. Once it has, it reaches the disk whether or not it is still wanted.
#[derive(Debug)]
pub struct Incoming {
    transfer: TransferId,
    donor: HostId,
    stored_from: Option<Index>,
    /// What the donor cut, and in which incarnation of its process.
    cut: Option<(Base, u32)>,
}

impl World {
    pub(super) fn fetch(&mut self, id: HostId, transfer: TransferId, fetch: Fetch) {
        let incoming = Incoming { transfer, donor: fetch.donor, stored_from: fetch.stored_from, cut: None };
        self.process(id).map(|process| process.fetches.insert(fetch.session, incoming));
        self.later(
            id,
            self.network.hop(),
            HostEvent::PendingOperation(fetch.session, PendingOperation::Cut(transfer)),
        );
        self.hurry(id, fetch);
    }

    pub(super) fn hurry(&mut self, id: HostId, Fetch { session, within, .. }: Fetch) {
        let takes =
            2 * self.network.hop() + self.plan.transfer.max(self.rng.span(within / 4, within * 3 / 4));

        let Some(incoming) = self.process(id).and_then(|process| process.fetches.get_mut(&session)) else {
            return;
        };

        let arrive = PendingOperation::Arrive(incoming.transfer);
        self.later(id, takes, HostEvent::PendingOperation(session, arrive));
    }

    pub(super) fn save(&mut self, id: HostId, session: SessionId, transfer: TransferId) {
        let base = self.copy(id, session).and_then(|copy| Base::cut(copy));
        let delay = self.disk_delay(id) + self.plan.transfer / 4;
        self.later(id, delay, HostEvent::PendingOperation(session, PendingOperation::Store(transfer, base)));
    }

    fn reaches(&mut self, id: HostId, donor: HostId) -> bool {
        self.network.connects(id, donor, self.agenda.now()) && self.running(donor).is_some()
    }

    fn cut_at(&mut self, id: HostId, donor: HostId, session: SessionId) -> Option<Base> {
        self.reaches(id, donor).then(|| Base::cut(self.copy(donor, session)?))?
    }

    fn incoming(&mut self, id: HostId, session: SessionId, transfer: TransferId) -> Option<&mut Incoming> {
        self.process(id)?.fetches.get_mut(&session).filter(|incoming| incoming.transfer == transfer)
    }

    fn is_copy(&mut self, id: HostId, session: SessionId, copy: CopyId) -> bool {
        self.copy(id, session).is_some_and(|live| live.id == copy)
    }

    pub(super) fn run_operation(
        &mut self,
        id: HostId,
        session: SessionId,
        operation: PendingOperation,
    ) -> Checked {
        match operation {
            PendingOperation::EndLongTurn => self.end_long_turn(id, session),
            PendingOperation::Cut(transfer) => _ = self.cut_for_fetch(id, session, transfer),
            PendingOperation::Arrive(transfer) => _ = self.finish_fetch(id, session, transfer),
            PendingOperation::Store(transfer, base) => {
                self.finish_storing(id, session, transfer, base);
                self.note_disk(id, session)?;
            }
            PendingOperation::Restore { copy, base } if self.is_copy(id, session, copy) => {
                self.restore(id, session, base.as_ref());
            }
            PendingOperation::CutForDeltaSync { copy, donor } => {
                let base = self.cut_at(id, donor, session);
                let delay = if self.reaches(id, donor) {
                    self.network.hop() + self.plan.transfer / 8
                } else {
                    TIMEOUT
                };
                self.later(
                    id,
                    delay,
                    HostEvent::PendingOperation(
                        session,
                        PendingOperation::FinishDeltaSync { copy, donor, base },
                    ),
                );
            }
            PendingOperation::FinishDeltaSync { copy, donor, base } if self.is_copy(id, session, copy) => {
                match base {
                    None => self.resume(id, session),
                    Some(base) if self.reaches(id, donor) => self.restore(id, session, Some(&base)),
                    Some(_) => self.restore(id, session, None),
                }
            }
            PendingOperation::Restore { .. } | PendingOperation::FinishDeltaSync { .. } => {}
        }
        Ok(())
    }

    fn cut_for_fetch(&mut self, id: HostId, session: SessionId, transfer: TransferId) -> Option<()> {
        let &mut Incoming { donor, stored_from, .. } = self.incoming(id, session, transfer)?;
        let stored_from = stored_from.filter(|_| self.reaches(id, donor));
        let stored = stored_from.and_then(|from| self.host(donor).disk.newest_sound_base(session, from));
        match stored.or_else(|| self.cut_at(id, donor, session)) {
            Some(base) => self.incoming(id, session, transfer)?.cut = Some((base, self.host(donor).boot)),
            None => {
                let delay = if self.reaches(id, donor) { self.network.hop() } else { TIMEOUT };
                self.later(
                    id,
                    delay,
                    HostEvent::PendingOperation(session, PendingOperation::Arrive(transfer)),
                );
            }
        }
        Some(())
    }

    fn finish_fetch(&mut self, id: HostId, session: SessionId, transfer: TransferId) -> Option<()> {
        self.incoming(id, session, transfer)?;
        let Incoming { donor, cut, .. } = self.process(id)?.fetches.remove(&session)?;
        let whole = |(_, boot): &(Base, u32)| self.reaches(id, donor) && self.host(donor).boot == *boot;
        let base = cut.filter(whole).map(|(base, _)| base);
        if self.copy(id, session).is_some_and(|copy| copy.awaits() == Some(Await::Fetch)) {
            self.restore(id, session, base.as_ref());
        }
        // A fetched base is written as it arrives, so it may be stored before the copy reports.
        let delay = if self.rng.percent(30) { Duration::ZERO } else { self.disk_delay(id) };
        self.later(id, delay, HostEvent::PendingOperation(session, PendingOperation::Store(transfer, base)));
        Some(())
    }

    fn finish_storing(&mut self, id: HostId, session: SessionId, transfer: TransferId, base: Option<Base>) {
        let base = base.filter(|_| self.agenda.now() >= self.host(id).full_disk_until);
        let position = base.as_ref().map(|base| base.position);
        base.into_iter().for_each(|base| self.host(id).disk.store_base(session, base));
        self.tell_node(id, Input::BaseStored { session, transfer, base: position });
    }
}
