//! How a copy gets its state: as a fresh instance, from a base, or by a delta sync from a donor.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use statite_membrane::{Bindings, Program, Wasm};
use statite_protocol::{BaseMetadata, BundleHash, CopySpec, HostId, Machine, Position, wire};
use statite_transfer::{Base, CutId, Fetched};

use super::bindings::HostBindings;
use super::instance::Instance;
use super::work::InitialState;

impl Instance {
    pub fn build(&self, copy_spec: &CopySpec, initial: InitialState) -> Result<Machine<Wasm>, String> {
        // Compiling goes on while a base is still arriving.
        let likely =
            matches!(initial, InitialState::Fetch(_)).then(|| self.program(copy_spec.bundle).ok()).flatten();
        let base = match initial {
            InitialState::Genesis => {
                let program = self.program(self.first_bundle)?;
                let app = Wasm::new(&program, self.bindings()).map_err(|error| error.to_string())?;
                self.reserve(app.memory_len() as u64)?;
                return Ok(Machine::new(app, BaseMetadata::default()));
            }
            InitialState::Base(position) => self.load(position)?,
            InitialState::Fetch(delivery) => {
                let fetched = self.fetch(|| delivery.recv()).map_err(|_| "its base did not arrive")?;
                self.cut.set(Some(fetched.cut));
                match fetched {
                    Fetched { kept: Some(base), .. } => base,
                    Fetched { position, .. } => self.load(position)?,
                }
            }
        };
        self.reserve(base.image.memory().len() as u64)?;
        self.restore(base, likely)
    }

    /// A delta sync that fails before it has changed anything leaves the copy where it was.
    pub fn delta_sync(
        &self,
        machine: Machine<Wasm>,
        donor: HostId,
        since: Option<CutId>,
    ) -> Result<Machine<Wasm>, String> {
        let Machine { app, base_metadata, .. } = machine;
        let program = app.program().clone();
        let mut image = app.into_image().map_err(|error| error.to_string())?;
        let (status, manager) = (self.status.clone(), &self.dependencies.transfer_manager);
        let is_discarded = move || status.discarded.load(Ordering::Relaxed);
        let (position, ledger) = match self.fetch(|| {
            manager.delta_sync_unless(self.session, donor, since, &mut image, is_discarded, |bytes| {
                self.reserve(bytes).is_ok()
            })
        }) {
            Ok((position, ledger, cut)) => {
                let by = if since.is_some() { "lines" } else { "pages" };
                tracing::info!(session = %self.session, %donor, %position, "made a delta sync by {by}");
                self.cut.set(Some(cut));
                (position, ledger)
            }
            Err(error) if error.spoiled => return Err(format!("a delta sync to {donor} broke off: {error}")),
            Err(error) => {
                tracing::info!(session = %self.session, %donor, %error, "made no delta sync");
                (base_metadata.position, wire::encode(&base_metadata))
            }
        };
        self.restore(Base { position, ledger, image }, Some(program))
    }

    fn program(&self, bundle: BundleHash) -> Result<Arc<Program>, String> {
        self.bindings().program(bundle)
    }

    /// `loaded` is reused if it is the version that the base needs. Otherwise the bundle is read.
    fn restore(&self, base: Base, loaded: Option<Arc<Program>>) -> Result<Machine<Wasm>, String> {
        let find = |bundle| match loaded.filter(|program| program.bundle().hash() == bundle) {
            Some(program) => Ok(program),
            None => self.program(bundle),
        };
        restore(base, self.first_bundle, find, self.bindings())
    }

    fn load(&self, position: Position) -> Result<Base, String> {
        let failed = |error: io::Error| {
            self.status.has_corrupt_base.store(is_corruption(&error), Ordering::Relaxed);
            self.status.lacks_memory.store(error.kind() == ErrorKind::OutOfMemory, Ordering::Relaxed);
            format!("cannot load the base at {position}: {error}")
        };
        let reader = self.dependencies.bases.load(self.session, position).map_err(failed)?;
        self.reserve(reader.preamble().memory_len)?;
        Base::read(reader).map_err(failed)
    }

    fn reserve(&self, bytes: u64) -> Result<(), String> {
        let fits = self.dependencies.memory.reserve(&self.status, bytes, true);
        let mib = bytes.div_ceil(1 << 20);
        fits.then_some(())
            .ok_or_else(|| format!("this host cannot spare {mib} MiB of memory; raise `limits.memory_mib`"))
    }

    fn bindings(&self) -> Box<HostBindings> {
        Box::new(HostBindings {
            dependencies: self.dependencies.clone(),
            session: self.session,
            status: self.status.clone(),
            peers: self.peers.clone(),
        })
    }
}

/// Whether reading a base failed for what the file holds.
pub(crate) fn is_corruption(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::UnexpectedEof)
}

/// The version of the app that a base belongs to. `first` is the version that the session started with.
pub(crate) fn bundle_of(base_metadata: &BaseMetadata, first: BundleHash) -> BundleHash {
    base_metadata.ledger.upgrades.bundle().unwrap_or(first)
}

pub(crate) fn restore(
    mut base: Base,
    first_bundle: BundleHash,
    find: impl FnOnce(BundleHash) -> Result<Arc<Program>, String>,
    bindings: Box<dyn Bindings>,
) -> Result<Machine<Wasm>, String> {
    let base_metadata =
        statite_migrate::read_base_metadata(&base.ledger).map_err(|error| error.to_string())?;
    statite_migrate::convert_header(&mut base.image).map_err(|error| error.to_string())?;
    if base_metadata.position != base.position {
        return Err(format!("the base at {} holds the ledger of {}", base.position, base_metadata.position));
    }
    let program = find(bundle_of(&base_metadata, first_bundle))?;
    let app = Wasm::restore(&program, base.image, bindings).map_err(|error| error.to_string())?;
    Ok(Machine::new(app, base_metadata))
}
