//! How long a state takes between two hosts, and how it is lost on the way.

use std::time::Duration;

use statite_protocol::{Delta, Fetch, HostId, SessionId, Urgency};
use statite_simhost::{Arrival, Purpose, Step, Transfer, end_transfer, take_step};

use crate::event::{HostEvent, PendingOperation};
use crate::report::Checked;
use crate::rng::ms;
use crate::world::World;

/// How long a transfer that gets nothing waits before it gives up.
const TIMEOUT: Duration = ms(1_000);

impl World {
    pub(super) fn after(
        &mut self,
        id: HostId,
        delay: Duration,
        session: SessionId,
        operation: PendingOperation,
    ) {
        self.later(id, delay, HostEvent::PendingOperation(session, operation));
    }

    pub(super) fn ask_donor(&mut self, id: HostId, transfer: Transfer) {
        let comparing = if transfer.fetch().is_some() { Duration::ZERO } else { self.plan.transfer / 8 };
        self.after(id, self.network.hop() + comparing, transfer.session, PendingOperation::Give(transfer));
        transfer.fetch().into_iter().for_each(|fetch| self.hurry(id, transfer.number, fetch));
    }

    pub(super) fn hurry(
        &mut self,
        id: HostId,
        number: u64,
        Fetch { session, urgency: Urgency { within, .. }, .. }: Fetch,
    ) {
        let takes =
            2 * self.network.hop() + self.plan.transfer.max(self.rng.span(within / 4, within * 3 / 4));
        self.after(id, takes, session, PendingOperation::Arrive(number));
    }

    fn reaches(&mut self, id: HostId, donor: HostId) -> bool {
        self.network.connects(id, donor, self.agenda.now()) && self.running(donor).is_some()
    }

    pub(super) fn run_operation(
        &mut self,
        id: HostId,
        session: SessionId,
        operation: PendingOperation,
    ) -> Checked {
        match operation {
            PendingOperation::EndLongTurn => self.end_long_turn(id, session),
            PendingOperation::Give(transfer) => _ = self.give(id, transfer),
            PendingOperation::Arrive(number) => _ = self.arrive(id, number),
            PendingOperation::Step(step) => {
                let writes = matches!(step, Step::Save(..) | Step::Keep(..));
                take_step(&mut self.around(id), session, step);
                if writes {
                    self.note_disk(id, session)?;
                }
            }
        }
        Ok(())
    }

    fn give(
        &mut self,
        id: HostId,
        transfer @ Transfer { number, session, donor, .. }: Transfer,
    ) -> Option<()> {
        self.process(id)?.workers.transfers.get(number)?;
        if !self.reaches(id, donor) {
            self.after(id, TIMEOUT, session, PendingOperation::Arrive(number));
            return None;
        }
        let host = self.host(donor);
        let copy = host.process.as_ref()?.workers.copies.get(&session);
        let given = transfer.given(copy, |from| host.disk.newest_sound_base(session, from));
        let given = given.map(|base| (number, (base, host.boot)));
        match transfer.fetch() {
            Some(_) if given.is_some() => {}
            Some(_) => self.after(id, self.network.hop(), session, PendingOperation::Arrive(number)),
            None => {
                let takes = self.network.hop() + self.plan.transfer / 8;
                self.after(id, takes, session, PendingOperation::Arrive(number));
            }
        }
        self.process(id)?.in_transit.extend(given);
        Some(())
    }

    fn arrive(&mut self, id: HostId, number: u64) -> Option<()> {
        let Transfer { donor, purpose, .. } = self.process(id)?.workers.transfers.get(number)?;
        let arrival = match self.process(id)?.in_transit.remove(&number) {
            Some((base, boot)) if self.reaches(id, donor) && self.host(donor).boot == boot => {
                Arrival::Whole(base)
            }
            Some(_) => Arrival::Part,
            None => Arrival::Nothing,
        };
        if let Purpose::DeltaSync(_, Delta::Lines) = purpose {
            self.tally.count(match arrival {
                Arrival::Whole(_) => "rounds of lines",
                Arrival::Part => "rounds of lines that broke off",
                Arrival::Nothing => "rounds of lines that never began",
            });
        }
        end_transfer(&mut self.around(id), number, arrival);
        Some(())
    }
}
