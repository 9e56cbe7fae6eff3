//! Bases on their way between hosts, and onto disks.

use std::time::Duration;

use statite_protocol::{CopyId, HostId, Input, SessionId};

use super::HostEvent;
use super::copy::Await;
use super::disk::Base;
use crate::dice::ms;
use crate::report::Checked;
use crate::world::World;

/// How long a transfer that gets nothing waits before it gives up.
const PATIENCE: Duration = ms(1_000);

/// One session's work in progress. Each piece has a number, and an errand whose number is no longer
/// here has been cancelled.
#[derive(Debug, Default)]
pub struct Transfers {
    fetch: Option<Fetch>,
    storing: Vec<u64>,
}

#[derive(Debug)]
struct Fetch {
    number: u64,
    donor: HostId,
    ends: Duration,
    /// What the donor cut, and in which of its lives.
    cut: Option<(Base, u32)>,
}

#[derive(Debug)]
pub enum Errand {
    Cut { number: u64 },
    Arrive { number: u64 },
    Store { number: u64, base: Option<Base> },
    Restore { copy: CopyId, base: Option<Base> },
    CutForLeap { copy: CopyId, donor: HostId },
    Land { copy: CopyId, donor: HostId, base: Option<Base> },
}

impl World {
    fn transfers(&mut self, id: HostId, session: SessionId) -> Option<&mut Transfers> {
        Some(self.process(id)?.transfers.entry(session).or_default())
    }

    pub(super) fn fetch(&mut self, id: HostId, session: SessionId, donor: HostId, within: Duration) {
        let (now, hop, fresh) = (self.agenda.now(), self.network.hop(), self.dice.bits());
        let ends = now + 2 * hop + self.plan.transfer.max(self.dice.span(within / 4, within * 3 / 4));
        let Some(Transfers { fetch, .. }) = self.transfers(id, session) else { return };
        let number = match fetch {
            Some(fetch) if fetch.donor == donor => {
                fetch.ends = fetch.ends.min(ends);
                fetch.number
            }
            _ => fetch.insert(Fetch { number: fresh, donor, ends, cut: None }).number,
        };
        if number == fresh {
            self.later(id, hop, HostEvent::Errand(session, Errand::Cut { number }));
        }
        self.later(id, ends - now, HostEvent::Errand(session, Errand::Arrive { number }));
    }

    pub(super) fn store(&mut self, id: HostId, session: SessionId, base: Option<Base>) {
        let (number, delay) = (self.dice.bits(), self.disk_delay(id) + self.plan.transfer / 4);
        self.transfers(id, session).into_iter().for_each(|transfers| transfers.storing.push(number));
        self.later(id, delay, HostEvent::Errand(session, Errand::Store { number, base }));
    }

    fn reaches(&mut self, id: HostId, donor: HostId) -> bool {
        self.network.connects(id, donor, self.agenda.now()) && self.running(donor).is_some()
    }

    fn cut_at(&mut self, id: HostId, donor: HostId, session: SessionId) -> Option<Base> {
        self.reaches(id, donor).then(|| self.copy(donor, session)?.cut())?
    }

    fn fetching(&mut self, id: HostId, session: SessionId, number: u64) -> Option<&mut Fetch> {
        self.transfers(id, session)?.fetch.as_mut().filter(|fetch| fetch.number == number)
    }

    fn is_copy(&mut self, id: HostId, session: SessionId, copy: CopyId) -> bool {
        self.copy(id, session).is_some_and(|live| live.id == copy)
    }

    pub(super) fn run_errand(&mut self, id: HostId, session: SessionId, errand: Errand) -> Checked {
        match errand {
            Errand::Cut { number } => _ = self.cut_for_fetch(id, session, number),
            Errand::Arrive { number } => _ = self.finish_fetch(id, session, number),
            Errand::Store { number, base } => _ = self.finish_storing(id, session, number, base),
            Errand::Restore { copy, base } if self.is_copy(id, session, copy) => {
                self.restore(id, session, base.as_ref());
            }
            Errand::CutForLeap { copy, donor } => {
                let base = self.cut_at(id, donor, session);
                let delay = if self.reaches(id, donor) {
                    self.network.hop() + self.plan.transfer / 8
                } else {
                    PATIENCE
                };
                self.later(id, delay, HostEvent::Errand(session, Errand::Land { copy, donor, base }));
            }
            Errand::Land { copy, donor, base } if self.is_copy(id, session, copy) => match base {
                None => self.resume(id, session),
                Some(base) if self.reaches(id, donor) => self.restore(id, session, Some(&base)),
                Some(_) => self.restore(id, session, None),
            },
            Errand::Restore { .. } | Errand::Land { .. } => {}
        }
        Ok(())
    }

    fn cut_for_fetch(&mut self, id: HostId, session: SessionId, number: u64) -> Option<()> {
        let donor = self.fetching(id, session, number)?.donor;
        match self.cut_at(id, donor, session) {
            Some(base) => self.fetching(id, session, number)?.cut = Some((base, self.host(donor).life)),
            None => {
                let delay = if self.reaches(id, donor) { self.network.hop() } else { PATIENCE };
                self.later(id, delay, HostEvent::Errand(session, Errand::Arrive { number }));
            }
        }
        Some(())
    }

    fn finish_fetch(&mut self, id: HostId, session: SessionId, number: u64) -> Option<()> {
        let Fetch { donor, cut, .. } =
            self.transfers(id, session)?.fetch.take_if(|fetch| fetch.number == number)?;
        let whole = |(_, life): &(Base, u32)| self.reaches(id, donor) && self.host(donor).life == *life;
        let base = cut.filter(whole).map(|(base, _)| base);
        if self.copy(id, session).is_some_and(|copy| copy.awaits == Some(Await::Fetch)) {
            self.restore(id, session, base.as_ref());
        }
        // A fetched base is written as it arrives, so it may be stored before the copy reports.
        let number = self.dice.bits();
        self.transfers(id, session)?.storing.push(number);
        let delay = if self.dice.percent(30) { Duration::ZERO } else { self.disk_delay(id) };
        self.later(id, delay, HostEvent::Errand(session, Errand::Store { number, base }));
        Some(())
    }

    fn finish_storing(
        &mut self,
        id: HostId,
        session: SessionId,
        number: u64,
        base: Option<Base>,
    ) -> Option<()> {
        let storing = &mut self.transfers(id, session)?.storing;
        storing.remove(storing.iter().position(|&other| other == number)?);
        let base = base.filter(|_| self.agenda.now() >= self.host(id).full_disk_until);
        let position = base.as_ref().map(|base| base.position);
        base.into_iter().for_each(|base| self.host(id).disk.store_base(session, base));
        self.tell_node(id, Input::BaseStored { session, base: position });
        Some(())
    }
}
