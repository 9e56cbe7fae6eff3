//! How a copy comes by its state: afresh, from a base, or by leaping to a donor's.

use std::sync::Arc;

use crossbeam_channel::Receiver;
use statite_courier::{Base, Fetched};
use statite_membrane::{Bindings, Bundle, Program, Wasm};
use statite_protocol::{Blueprint, Bookmark, HostId, Machine, Position, wire};

use super::bindings::HostBindings;
use super::instance::Instance;
use crate::bundles;

pub(crate) enum Seed {
    Genesis,
    Base(Position),
    /// Closed without a message if the fetch fails.
    Fetch(Receiver<Fetched>),
}

impl Instance {
    pub fn build(&self, blueprint: &Blueprint, seed: Seed) -> Result<Machine<Wasm>, String> {
        // Compiling goes on while a base is still arriving.
        let bundle = self.bundle(blueprint.charter.bundle, &blueprint.peers)?;
        let program = Program::load(&bundle, self.supplies.engine).map_err(|error| error.to_string())?;
        let base = match seed {
            Seed::Genesis => {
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
        restore(&program, base, self.bindings())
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
        restore(&program, Base { position, ledger, image }, self.bindings())
    }

    fn bundle(&self, hash: [u8; 32], peers: &[HostId]) -> Result<Bundle, String> {
        if let Some(bundle) = bundles::read(&self.supplies.bundles, &hash) {
            return Ok(bundle);
        }
        let mut failures = String::new();
        for &peer in peers.iter().take_while(|_| !self.is_discarded()) {
            match self.supplies.courier.fetch_bundle(hash, peer) {
                Ok(bytes) => return Bundle::decode(bytes).map_err(|error| error.to_string()),
                Err(error) => failures += &format!("; {peer}: {error}"),
            }
        }
        Err(format!("the app's bundle cannot be had, so deploy it again{failures}"))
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
        })
    }
}

pub(crate) fn restore(
    program: &Arc<Program>,
    base: Base,
    bindings: Box<dyn Bindings>,
) -> Result<Machine<Wasm>, String> {
    let bookmark: Bookmark = wire::decode(&base.ledger).map_err(|error| error.to_string())?;
    if bookmark.position != base.position {
        return Err(format!("the base at {} holds the ledger of {}", base.position, bookmark.position));
    }
    let app = Wasm::restore(program, base.image, bindings).map_err(|error| error.to_string())?;
    Ok(Machine::new(app, bookmark))
}
