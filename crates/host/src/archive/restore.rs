//! Restores a save as a new session. The log is replayed here, so hosts get nothing but a base.

use bytes::Bytes;
use statite_admin::{NewSession, Operator, OperatorError};
use statite_membrane::Engine;
use statite_protocol::{Ancestor, Ledger, Needs, SessionSpec, SiteId, wire};
use statite_transfer::Base;

use super::replay::{Run, app_error};
use super::{Archive, ArchiveError, Saved};

/// The state at the end of a save.
pub struct SavedState {
    pub saved: Saved,
    /// As the original session had it.
    pub ledger: Ledger,
    bundle: Bytes,
    first_base: Base,
}

impl Archive {
    pub fn final_state(&self, engine: Engine) -> Result<SavedState, ArchiveError> {
        let saved = self.summary()?;
        let Run { machine, divergence, .. } = self.run(&saved, engine, |_, _| Ok(()))?;
        if let Some(divergence) = divergence {
            return Err(ArchiveError::Diverged(divergence));
        }
        let (ledger, base_metadata) =
            (machine.base_metadata.ledger.clone(), machine.base_metadata.into_restored());
        let bundle = machine.app.program().bundle().bytes().clone();
        let image = machine.app.into_image().map_err(app_error)?;
        let first_base =
            Base { position: base_metadata.position, ledger: wire::encode(&base_metadata), image };
        Ok(SavedState { saved, ledger, bundle, first_base })
    }
}

impl SavedState {
    /// Founds a session with this state. The caller must have made sure that the original cannot emit.
    pub fn restore(
        &self,
        operator: &mut Operator,
        name: &str,
        site: SiteId,
    ) -> Result<SessionSpec, OperatorError> {
        let original = &self.saved.spec;
        let parent = Ancestor { session: original.id(), effects: self.ledger.effects.last() };
        let ancestors: Vec<_> = original.ancestors.iter().copied().chain([parent]).collect();
        let new = NewSession {
            // The original may have failed before its first turn was done.
            args: original.args.clone(),
            needs: Needs { state_bytes: self.first_base.image.memory().len() as u64, ..Needs::default() },
            ..NewSession::new(name, site, self.bundle.clone())
        };
        operator.restore(&new, &ancestors, &|session, output| self.first_base.write(session, output))
    }
}
