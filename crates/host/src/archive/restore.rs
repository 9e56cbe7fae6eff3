//! Restores a save as a new session. The log is replayed here, so hosts get nothing but a base.

use statite_admin::{AssetSource, NewSession, Operator, OperatorError};
use statite_membrane::{Bundle, Engine};
use statite_protocol::{
    Ancestor, App, BaseMetadata, Divergence, Ledger, Needs, Seq, SessionSpec, SiteId, Term, Trusting, wire,
};
use statite_transfer::Base;

use super::replay::{Run, app_error};
use super::{Archive, ArchiveError, Saved};

/// The state at the end of a save.
pub struct SavedState {
    pub saved: Saved,
    /// As the original session had it.
    pub ledger: Ledger,
    /// The latest term that the original is known to have reached.
    pub term: Term,
    /// How many of the unanswered effects may never have been committed. The original may have made others under their
    /// keys, and the service would give the answers to those.
    pub doubtful_effects: u64,
    /// How many of the effects that it calls were made after the replay began to differ, and may not have the source's bytes.
    pub diverged_effects: u64,
    /// How many of those the log has no key for, so that the service may have applied each under another.
    pub rekeyed_effects: u64,
    /// The entry that even a trusted replay could not run. The state ends before it.
    pub stopped_by: Option<Divergence>,
    /// The app gets no other, whether it had it in the original or in a session that the original was restored from.
    pub had_last_turn: bool,
    pub bundle: Bundle,
    base_metadata: BaseMetadata,
    first_base: Base,
}

impl Archive {
    pub fn final_state(&self, engine: Engine) -> Result<SavedState, ArchiveError> {
        self.final_state_trusting(engine, Trusting::Source)
    }

    pub fn final_state_trusting(
        &self,
        engine: Engine,
        trusted: Trusting,
    ) -> Result<SavedState, ArchiveError> {
        let archive = self.current()?;
        let mut saved = archive.verify()?;
        if trusted == Trusting::Source && archive.disagreement()?.is_some() {
            return Err(ArchiveError::Disputed);
        }
        let term = saved.through.term;
        let mut run = archive.run(&saved, engine, Trusting::Source, |_, _| Ok(()))?;
        let agreed_effects = run.divergence.is_some().then_some(run.committed_effects);
        if run.divergence.is_some() && trusted == Trusting::Replay {
            drop(run);
            run = archive.run(&saved, engine, trusted, |_, _| Ok(()))?;
        }
        let stopped_by = run.divergence.take_if(|_| trusted == Trusting::Replay);
        if stopped_by.is_some() {
            // That entry has left the app half changed.
            saved.through = run.machine.base_metadata.position;
            run = archive.run(&saved, engine, trusted, |_, _| Ok(()))?;
        }
        let Run { mut machine, divergence, committed_effects, .. } = run;
        if let Some(divergence) = divergence {
            return Err(ArchiveError::Diverged(divergence));
        }
        let would_drop_event =
            machine.app.keeps_event_for_next_version() || machine.dropped_event().is_some();
        let (ledger, mut base_metadata) =
            (machine.base_metadata.ledger.clone(), machine.base_metadata.into_restored());
        // All that a restored ledger shows of an earlier last turn is that it owes none to an app which asks for one.
        let had_last_turn = ledger.has_had_last_turn()
            || (!saved.spec.ancestors.is_empty()
                && ledger.started
                && machine.app.closing_time().is_some()
                && !ledger.owes_last_turn());
        if machine.app.is_amid_input() {
            base_metadata.ledger.forget_tickets();
        }
        if would_drop_event {
            base_metadata.inherit_suspension(&ledger);
        }
        if let Some(agreed) = agreed_effects {
            base_metadata.ledger.forget_successes_after(agreed);
        }
        machine.app.leave_session(ledger.last_answer_told());
        // A recovery commits all that its log has, although the crew that wrote that log may have dropped its end.
        let committed_effects = if ledger.vouched < saved.reformed { Seq(0) } else { committed_effects };
        let doubtful_effects = ledger.effects.last().beyond(committed_effects.max(ledger.last_answer_told()));
        let may_differ = |effect: &Seq| agreed_effects.is_some_and(|agreed| *effect > agreed);
        let count = |is_counted: fn(Option<bool>) -> bool| {
            let doubted = base_metadata.ledger.effects_to_call().filter(may_differ);
            doubted.filter(|&effect| is_counted(base_metadata.ledger.has_logged_bytes(effect))).count() as u64
        };
        let (diverged_effects, rekeyed_effects) = (count(|it| it != Some(true)), count(|it| it.is_none()));
        statite_membrane::admit(machine.app.program().bundle()).map_err(app_error)?;
        let bundle = machine.app.program().bundle().clone();
        let image = machine.app.into_image().map_err(app_error)?;
        let first_base =
            Base { position: base_metadata.position, ledger: wire::encode(&base_metadata), image };
        Ok(SavedState {
            term,
            saved,
            ledger,
            doubtful_effects,
            diverged_effects,
            rekeyed_effects,
            stopped_by,
            had_last_turn,
            bundle,
            base_metadata,
            first_base,
        })
    }
}

impl SavedState {
    /// How many effects the app has not had the answers to.
    pub fn unanswered_effects(&self) -> u64 {
        self.ledger.effects.last().beyond(self.ledger.last_answer_told())
    }

    /// Those of them that it calls, unless another session has had them rejected since.
    pub fn effects_to_call(&self) -> Vec<Seq> {
        self.base_metadata.ledger.effects_to_call().collect()
    }

    /// How many of the others the service has carried out. The save has their answers.
    pub fn succeeded_effects(&self) -> u64 {
        self.base_metadata.ledger.logged_successes()
    }

    /// Founds a session with this state. The caller must have made sure that the original cannot emit.
    pub fn restore(
        &self,
        operator: &mut Operator,
        name: &str,
        site: SiteId,
    ) -> Result<SessionSpec, OperatorError> {
        let original = &self.saved.spec;
        let parent =
            Ancestor { session: original.id(), effects: self.ledger.effects.last(), term: self.term };
        let ancestors: Vec<_> = original.ancestors.iter().copied().chain([parent]).collect();
        let new = NewSession {
            // The original may have failed before its first turn was done.
            args: original.args.clone(),
            needs: Needs { state_bytes: self.first_base.image.memory().len() as u64, ..Needs::default() },
            claims_name: true,
            ..NewSession::new(name, site, self.bundle.bytes().clone())
        };
        operator.assets = AssetSource::Memory(self.bundle.loaded_parts());
        operator.restore(&new, &ancestors, &|session, output| self.first_base.write(session, output))
    }
}
