//! The host-side view of the reference app in `apps/maintenance`: its bundle, its [`Settings`], its [`Output`]s, and
//! the [`Reference`] run against which a session that has moved is compared.

mod output;
mod reference;
mod settings;

pub use maintenance_format::FINAL_INPUT;
pub use output::{Kind, Output};
pub use reference::{Mismatch, Reference, Verified};
pub use settings::Settings;
use statite_membrane::{Assets, Bundle, BundleError, Manifest};

const MANIFEST: &str = include_str!("../../../apps/maintenance/statite.toml");
const MODULE: &[u8] = include_bytes!("../../../apps/maintenance/maintenance.wasm");

/// The app, with its effects going to `service`, such as `http://127.0.0.1:8080`.
pub fn bundle(service: &str) -> Result<Bundle, BundleError> {
    let mut manifest = Manifest::parse(MANIFEST)?;
    manifest.capabilities.service = Some(service.to_owned());
    Bundle::new(&manifest, MODULE, &Assets::new())
}
