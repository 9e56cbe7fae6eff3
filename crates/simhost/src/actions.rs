//! Carries out a driver's actions, and what follows from them.

use statite_protocol::{
    Action, BaseCheck, CopyId, CopySpec, HostId, Input, Machine, Origin, Position, SessionId,
};

use crate::copy::{Await, LiveCopy, Worked};
use crate::host::Host;
use crate::transfer::{Arrival, Base, Purpose, Step};

pub fn act<H: Host>(host: &mut H, action: Action) -> Result<(), H::Error> {
    match action {
        Action::Send { to, message } => host.send(to, None, message)?,
        Action::SendViaSite { to, message, route } => host.send(to, Some(route.via), message)?,
        Action::SendToStation { to, message } => host.send_to_station(to, message),
        Action::Reply { session, client, message, not_after } => {
            host.reply((session, client), message, not_after)?
        }
        Action::Call { session, term, call, .. } => host.call(session, term, call)?,
        Action::Request(request) => host.request(*request)?,
        Action::SendAhead { session, client, message, .. } => host.send_ahead((session, client), message)?,
        Action::Greet(_) => host.greet(),
        Action::Notice { session, notice } => host.observe(session, notice)?,
        // Calls and plans keep nothing here.
        Action::Forget { .. } | Action::AncestorTerm { .. } | Action::RenewCall { .. } => {}

        Action::Trial => {
            let (speed, cores) = host.trial();
            host.answer(Input::Trial(speed, cores));
        }
        Action::Plan { session, situation } => {
            let advice = Box::new(host.advise(session, situation));
            host.answer(Input::Advice { session, advice });
        }
        Action::ListHosts { session, site, crew, stopped_at, .. } => {
            let hosts = host.possible_holders(site.as_deref().unwrap_or_default(), &crew, stopped_at);
            host.answer(Input::Hosts { session, hosts });
        }

        Action::Write { ticket, writes, longest_delay } => host.write(ticket, writes, longest_delay)?,
        Action::ReadLog { session, from, max_bytes } => host.read_log(session, from, max_bytes),
        Action::SaveBase { session, transfer } => host.schedule(session, Step::Cut(transfer)),
        Action::CheckBase { session, base, .. } => {
            let is_sound = base == Position::GENESIS
                || host.read_base(session, base).and_then(|it| host.restore(session, it)).is_some();
            let outcome = if is_sound { BaseCheck::Sound } else { BaseCheck::Corrupt };
            host.answer(Input::BaseChecked { session, base, outcome });
        }
        Action::DropBase { session, base } => host.drop_base(session, base)?,
        Action::SetAside(left_out) => host.set_aside(left_out),
        Action::PrepareBundle { session, bundle, peers } => host.prepare_bundle(session, bundle, &peers),

        Action::Build(spec) => build(host, &spec),
        Action::Order { session, job } => {
            copy(host, session).expect("only a live copy is given jobs").jobs.push_back(job);
            work(host, session);
        }
        Action::DropCopy { session } => {
            host.workers().copies.remove(&session);
            host.on_copy_dropped(session);
            host.stop_workers(session);
        }
        Action::OrderWorker(order) => host.order_worker(*order)?,
        Action::StopWorkers { session } => host.stop_workers(session),

        Action::FetchBase(id, fetch) => {
            begin_transfer(host, fetch.session, fetch.donor, Purpose::Base(id, fetch))
        }
        Action::HurryFetch(fetch) => {
            if let Some(transfer) = host.workers().transfers.of_base(fetch.session) {
                host.hurry_transfer(transfer.number, fetch);
            }
        }
        Action::EndFetch { session } => {
            if let Some(transfer) = host.workers().transfers.of_base(session) {
                host.cancel_transfer(transfer.number);
                host.workers().transfers.end(transfer.number);
            }
        }
    }
    Ok(())
}

/// Has the copy do all the jobs that it can.
pub fn work(host: &mut impl Host, session: SessionId) {
    while let Some(worked) = host.run_job(session) {
        match worked {
            Worked::Done(report) => host.report(*report),
            Worked::AwaitsDonor(copy, donor, by) => {
                begin_transfer(host, session, donor, Purpose::DeltaSync(copy, by))
            }
        }
    }
}

pub fn take_step<H: Host>(host: &mut H, session: SessionId, step: Step<H::Base>) {
    match step {
        Step::Load(id, base) if is_copy(host, session, id) => restore(host, session, base),
        Step::Load(..) => {}
        Step::Cut(transfer) => {
            let base = copy(host, session).and_then(|copy| copy.cut()).map(Base::of);
            host.schedule(session, Step::Save(transfer, base));
        }
        Step::Save(transfer, base) | Step::Keep(transfer, base) => {
            let base = base.and_then(|base| Some(base.position()).filter(|_| host.store_base(session, base)));
            host.answer(Input::BaseStored { session, transfer, base });
        }
    }
}

pub fn end_transfer<H: Host>(host: &mut H, number: u64, arrival: Arrival<H::Base>) {
    let Some(transfer) = host.workers().transfers.end(number) else { return };
    let (session, is_untouched) = (transfer.session, matches!(arrival, Arrival::Nothing));
    let base = if let Arrival::Whole(base) = arrival { Some(base) } else { None };
    match transfer.purpose {
        Purpose::Base(id, _) => {
            if copy(host, session).is_some_and(|copy| copy.awaits() == Some(Await::Fetch)) {
                restore(host, session, base.clone());
            }
            host.schedule(session, Step::Keep(id, base));
        }
        Purpose::DeltaSync(id, _) if !is_copy(host, session, id) => {}
        Purpose::DeltaSync(..) if is_untouched => {
            let machine = copy(host, session).and_then(|copy| copy.runner.take_machine());
            install(host, session, machine);
        }
        // One that fails part of the way leaves the copy half patched.
        Purpose::DeltaSync(..) => restore(host, session, base),
    }
}

fn copy<H: Host>(host: &mut H, session: SessionId) -> Option<&mut LiveCopy<H::App>> {
    host.workers().copies.get_mut(&session)
}

fn is_copy(host: &mut impl Host, session: SessionId, id: CopyId) -> bool {
    copy(host, session).is_some_and(|copy| copy.id == id)
}

fn build<H: Host>(host: &mut H, spec: &CopySpec) {
    let session = spec.session;
    let other = host.workers().copies.insert(session, LiveCopy::new(spec));
    assert!(other.is_none(), "a session has one copy on a host");
    let base = match spec.from {
        Origin::Fetch if host.workers().transfers.of_base(session).is_some() => return,
        // The fetch has ended already, so the build fails, as it does on a real host.
        Origin::Fetch => None,
        Origin::Base(position) => host.read_base(session, position),
        Origin::Genesis => Some(H::Base::default()),
    };
    host.schedule(session, Step::Load(spec.copy, base));
}

fn begin_transfer(host: &mut impl Host, session: SessionId, donor: HostId, purpose: Purpose) {
    let transfer = host.workers().transfers.begin(session, donor, purpose);
    host.begin_transfer(transfer);
}

fn restore<H: Host>(host: &mut H, session: SessionId, base: Option<H::Base>) {
    let machine = base.and_then(|base| host.restore(session, base));
    install(host, session, machine);
}

/// Ends a copy's wait with this state, or with failure.
fn install<H: Host>(host: &mut H, session: SessionId, machine: Option<Machine<H::App>>) {
    let Some(copy) = copy(host, session) else { return };
    let report = copy.install(machine.ok_or_else(|| "the base is missing or corrupt".into()));
    host.report(report);
    work(host, session);
}
