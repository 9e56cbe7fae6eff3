//! An upgrade is one turn, with one tape, in two instances: the old version exports its data, and the new one
//! imports it. The clock, the timers and the counts of effects and jobs pass from one to the other.

use std::{mem, sync::Arc};

use statite_protocol::{AppVersion, BundleHash, Emission, Event, Trap};

use super::Wasm;
use crate::{
    Capability, Program, SystemBindings, abi,
    failure::{Failure, explain},
    membrane::{Membrane, Turn},
    tape::Revision,
};

impl Wasm {
    /// While recording, a failure leaves this instance as it was. In replay it is known to succeed.
    pub(super) fn upgrade(
        &mut self,
        bundle: BundleHash,
        may_fail_inputs: bool,
        emitted: &mut Vec<Emission>,
    ) -> Result<(), Trap> {
        if self.broken {
            return Err(explain(&Failure::Broken.into(), None));
        }
        if self.membrane().state.unfinished.is_importing() && !may_fail_inputs {
            return Err(Trap::new(
                "the app has not finished importing the last upgrade's data; resume the session if it is suspended \
                 and try again, or give --fail-unfinished to lose what it has not imported",
            ));
        }
        let found = self.membrane().find_bundle(bundle).map_err(hosts_fault)?;
        let program = Program::load(&found, self.program.engine()).map_err(hosts_fault)?;
        self.check_successor(&program).map_err(Trap::new)?;

        let mut new = Self::new_on(self.stack.clone(), &program, Box::new(SystemBindings::default()))
            .map_err(hosts_fault)?;
        self.membrane().reserve_memory(new.memory_len()).map_err(hosts_fault)?;
        if !self.membrane().state.started {
            // Its start has failed, so there is no data, and the new version will be given the start.
            trade_bindings_and_tape(self, &mut new);
            *self = new;
            return Ok(());
        }
        let outcome = match self.membrane().tape.is_replaying() {
            true => self.replay_upgrade(new),
            false => self.record_upgrade(new, may_fail_inputs),
        };
        self.membrane().return_memory();
        outcome.map(|own| emitted.extend(own))
    }

    /// A failure is a divergence, as in any other turn that is replayed, so the old memory need not outlast the export.
    fn replay_upgrade(&mut self, mut new: Self) -> Result<Vec<Emission>, Trap> {
        let outcome = self.export_to(&mut new, true).and_then(|turn| {
            *self = new;
            self.import(turn).inspect_err(|_| self.broken = true)
        });
        outcome.map_err(|trap| Trap::new(trap.why))
    }

    /// Projections never run an upgrade that fails, so not even the export may change this instance.
    fn record_upgrade(&mut self, mut new: Self, may_fail_inputs: bool) -> Result<Vec<Emission>, Trap> {
        let bytes = self.memory_len();
        self.membrane().borrow_memory(bytes).map_err(hosts_fault)?;
        let image = self.image().map_err(hosts_fault)?;
        let mut old = self.twin(image, Box::new(SystemBindings::default())).map_err(hosts_fault)?;
        trade_bindings_and_tape(self, &mut old);
        old.membrane().tickets = self.membrane().tickets.clone();
        let turn = old
            .export_to(&mut new, may_fail_inputs)
            .inspect_err(|_| trade_bindings_and_tape(self, &mut old))?;
        drop(old);
        let emitted = new.import(turn).inspect_err(|_| trade_bindings_and_tape(self, &mut new))?;
        *self = new;
        Ok(emitted)
    }

    fn check_successor(&mut self, new: &Arc<Program>) -> Result<(), String> {
        let service = |program: &Program| program.bundle().manifest().capabilities.service.clone();
        if service(&self.program) != service(new) {
            return Err(
                "the new version must be granted the same service, which has the effects so far".into()
            );
        }
        let has_data = self.membrane().state.started;
        for (program, version, handler) in
            [(&self.program, "running", abi::EXPORT), (new, "new", abi::IMPORT)]
        {
            if has_data && !program.outline.summary.handlers.contains(&handler.name) {
                return Err(format!("the {version} version does not export `{}`", handler.name));
            }
        }
        Ok(())
    }

    /// The bindings and the tape end up with `new` if this succeeds, and stay here if not.
    fn export_to(&mut self, new: &mut Self, may_fail_inputs: bool) -> Result<Turn, Trap> {
        let room = new.program.outline.summary.max_memory as usize;
        let turn = Turn { exported: Some((Vec::new(), room)), ..Turn::default() };
        let mut turn = self.run_half(new.program.bundle().hash(), turn).map_err(during("exporting"))?;
        let Some((data, _)) = turn.exported.take().filter(|&(_, limit)| limit == room) else {
            return Err(Trap::new(format!("the data is more than the new version's {room} bytes of memory")));
        };

        let mut state = self.membrane().state.clone();
        // Only the app knows whether the data has their work, so to report them as failed is a guess.
        if let count @ 1.. = state.unfinished.inputs
            && !may_fail_inputs
        {
            return Err(Trap::new(format!(
                "the app has not finished with {count} of its inputs; try again, or give --fail-unfinished to have \
                 them reported as failed, although the new version may have some or all of their work"
            )));
        }
        if mem::take(&mut turn.continues) && !may_fail_inputs {
            return Err(Trap::new(
                "the app has unfinished work, such as its start or a client's joining; try again, or give \
                 --fail-unfinished to abandon that work"
                    .to_owned(),
            ));
        }
        state.files.clear();
        (state.closed, state.cannot_close) = (0, false);
        state.jobs.cancel_all();
        let has_timers = new.membrane().grants(Capability::Timers);
        (state.holds_inputs, state.unfinished) = (false, state.unfinished.for_next_version(has_timers));
        if state.unfinished.is_retrying()
            && !self
                .membrane()
                .tape
                .has(Revision::InheritedEvents)
                .map_err(|failure| explain(&failure.into(), None))?
        {
            state.unfinished = Default::default();
        }
        if !has_timers {
            state.timers = Default::default();
        }
        let bundle = self.program.bundle();
        let version = AppVersion { name: bundle.manifest().name.clone(), bundle: bundle.hash() };
        new.replaced = Some((version, turn.spent.calls));
        new.membrane().state = state;
        new.membrane().tickets = Some(Default::default());
        trade_bindings_and_tape(self, new);
        Ok(Turn { payload: data.into(), ..turn })
    }

    /// `turn` is as the export left it. Returns what both versions emitted.
    fn import(&mut self, turn: Turn) -> Result<Vec<Emission>, Trap> {
        let bundle = self.program.bundle().hash();
        let turn = self.run_half(bundle, turn).map_err(during("importing"))?;
        self.end_import(bundle, &turn)
            .map_err(|failure| during("importing")(explain(&failure.into(), None)))?;
        Ok(turn.emitted)
    }

    fn end_import(&mut self, bundle: BundleHash, turn: &Turn) -> Result<(), Failure> {
        let has_steps = turn.continues && self.instances[self.running as usize].can_retry();
        let membrane = self.membrane();
        if has_steps && membrane.tape.has(Revision::StepsAfterImport)? {
            membrane.state.unfinished.continue_in_steps();
            if membrane.tape.has(Revision::UnfinishedImport)? {
                membrane.state.unfinished.note_import(bundle);
            }
        }
        membrane.tape.finish()
    }

    /// Each half has the time that its version's start has.
    fn run_half(&mut self, bundle: BundleHash, turn: Turn) -> Result<Turn, Trap> {
        let start_time = self.program.bundle().manifest().limits.start_time;
        let store = self.store.get_mut();
        let time_limit = store.data().time_limit(start_time);
        store.data_mut().turn = Turn { time_limit, refused_growth: None, ..turn };
        store.set_epoch_deadline(1);
        let instance = &self.instances[self.running as usize];
        let outcome = self.stack.run(|| instance.handle(store, &Event::Upgrade { bundle }));

        // Whatever the outcome, an instance that has exported is in no state that the log knows.
        self.broken = outcome.is_err() || store.data().turn.exported.is_some();
        store.data_mut().end_line();
        let turn = mem::take(&mut store.data_mut().turn);
        outcome.map_err(|error| explain(&error, turn.refused_growth)).map(|()| turn)
    }

    pub(super) fn membrane(&mut self) -> &mut Membrane {
        self.store.get_mut().data_mut()
    }
}

fn trade_bindings_and_tape(a: &mut Wasm, b: &mut Wasm) {
    let (a, b) = (a.membrane(), b.membrane());
    a.trade_host_side(b);
    mem::swap(&mut a.tape, &mut b.tape);
}

fn hosts_fault(why: impl ToString) -> Trap {
    Trap { why: why.to_string(), depends_on_host: true }
}

fn during(half: &str) -> impl FnOnce(Trap) -> Trap {
    move |trap| Trap { why: format!("while {half} the data, {}", trap.why), ..trap }
}
