//! How a copy comes by its state: afresh, from a base, or by leaping to a donor's.

use std::sync::Arc;

use crossbeam_channel::Receiver;
use statite_courier::{Base, Fetched};
use statite_membrane::{Bindings, Program, Wasm};
use statite_protocol::{Blueprint, Bookmark, BundleHash, HostId, Machine, Position, wire};

use super::bindings::HostBindings;
use super::instance::Instance;

pub(crate) enum Seed {
    Genesis,
    Base(Position),
    /// Closed without a message if the fetch fails.
    Fetch(Receiver<Fetched>),
}

impl Instance {
    pub fn build(&self, blueprint: &Blueprint, seed: Seed) -> Result<Machine<Wasm>, String> {
        // Compiling goes on while a base is still arriving.
        let likely = matches!(seed, Seed::Fetch(_)).then(|| self.program(blueprint.bundle).ok()).flatten();
        let base = match seed {
            Seed::Genesis => {
                let program = self.program(self.first_bundle)?;
                let app = Wasm::new(&program, self.bindings()).map_err(|error| error.to_string())?;
                return Ok(Machine::new(app, Bookmark::default()));
            }
            Seed::Base(position) => self.load(position)?,
            Seed::Fetch(delivery) => {
                match self.fetch(|| delivery.recv()).map_err(|_| "its base did not arrive")? {
                    Fetched { kept: Some(base), .. } => base,
                    Fetched { position, .. } => self.load(position)?,
                }
            }
        };
        self.restore(base, likely)
    }

    /// A leap that fails before it has changed anything leaves the copy where it was.
    pub fn leap(&self, machine: Machine<Wasm>, donor: HostId) -> Result<Machine<Wasm>, String> {
        let Machine { app, bookmark, .. } = machine;
        let program = app.program().clone();
        let mut image = app.into_image().map_err(|error| error.to_string())?;
        let (position, ledger) =
            match self.fetch(|| self.supplies.courier.leap(self.session, donor, &mut image)) {
                Ok(reached) => reached,
                Err(error) if error.spoiled => return Err(format!("a leap to {donor} broke off: {error}")),
                Err(error) => {
                    tracing::info!(session = %self.session, %donor, %error, "made no leap");
                    (bookmark.position, wire::encode(&bookmark))
                }
            };
        self.restore(Base { position, ledger, image }, Some(program))
    }

    fn program(&self, bundle: BundleHash) -> Result<Arc<Program>, String> {
        Program::load(&self.bindings().bundle(bundle)?, self.supplies.engine)
            .map_err(|error| error.to_string())
    }

    /// `at_hand` spares reading the bundle, if the base is of that version.
    fn restore(&self, base: Base, at_hand: Option<Arc<Program>>) -> Result<Machine<Wasm>, String> {
        let find = |bundle| match at_hand.filter(|program| program.bundle().hash() == bundle) {
            Some(program) => Ok(program),
            None => self.program(bundle),
        };
        restore(base, self.first_bundle, find, self.bindings())
    }

    fn load(&self, position: Position) -> Result<Base, String> {
        let loaded = Base::load(self.session, position, &self.supplies.bases);
        loaded.map_err(|error| format!("cannot load the base at {position}: {error}"))
    }

    fn bindings(&self) -> Box<dyn Bindings> {
        Box::new(HostBindings {
            supplies: self.supplies.clone(),
            session: self.session,
            signs: self.signs.clone(),
            peers: self.peers.clone(),
        })
    }
}

/// The version of the app that a base is of, given the session's first.
pub(crate) fn bundle_of(bookmark: &Bookmark, first: BundleHash) -> BundleHash {
    bookmark.ledger.upgrades.bundle().unwrap_or(first)
}

pub(crate) fn restore(
    base: Base,
    first_bundle: BundleHash,
    find: impl FnOnce(BundleHash) -> Result<Arc<Program>, String>,
    bindings: Box<dyn Bindings>,
) -> Result<Machine<Wasm>, String> {
    let bookmark: Bookmark = wire::decode(&base.ledger).map_err(|error| error.to_string())?;
    if bookmark.position != base.position {
        return Err(format!("the base at {} holds the ledger of {}", base.position, bookmark.position));
    }
    let program = find(bundle_of(&bookmark, first_bundle))?;
    let app = Wasm::restore(&program, base.image, bindings).map_err(|error| error.to_string())?;
    Ok(Machine::new(app, bookmark))
}
