//! Reads bases and bundles to see that they are sound, and keeps nothing of them in memory.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use statite_protocol::{BaseCheck, BundleHash, Input, Position, SessionId};
use statite_sys::{Slices, Worker, prefer};

use crate::bundles::{read, read_file};
use crate::copy::is_corruption;
use crate::dependencies::Dependencies;

pub(crate) struct BaseChecker {
    dependencies: Arc<Dependencies>,
    /// Its queue is bounded: a member asks for one check at a time.
    worker: Worker,
    /// Many sessions share a bundle. Finding damage that comes later is the scrubber's job.
    sound_bundles: Arc<Mutex<BTreeSet<BundleHash>>>,
}

impl BaseChecker {
    pub fn new(dependencies: Arc<Dependencies>) -> Self {
        Self { dependencies, worker: Worker::new("base-checker"), sound_bundles: Arc::default() }
    }

    pub fn check(&mut self, session: SessionId, base: Position, bundle: BundleHash) {
        let (host, sound_bundles) = (self.dependencies.clone(), self.sound_bundles.clone());
        self.worker.run(move || {
            prefer(Slices::Long);
            let mut sound_bundles = sound_bundles.lock();
            let outcome = if sound_bundles.contains(&bundle) || is_bundle_sound(&host, &bundle) {
                sound_bundles.insert(bundle);
                check_base(&host, session, base)
            } else {
                BaseCheck::Failed
            };
            host.mailbox.input(Input::BaseChecked { session, base, outcome });
        });
    }
}

fn is_bundle_sound(host: &Dependencies, hash: &BundleHash) -> bool {
    read(&host.bundles, hash)
        .is_some_and(|it| it.parts().all(|part| read_file(&host.bundles, &part).is_some()))
}

fn check_base(host: &Dependencies, session: SessionId, base: Position) -> BaseCheck {
    if base == Position::GENESIS {
        return BaseCheck::Sound;
    }
    match host.bases.load(session, base).and_then(|reader| reader.finish(None)) {
        Ok(_) => BaseCheck::Sound,
        Err(error) => {
            tracing::warn!(%session, %base, %error, "cannot read a base");
            if is_corruption(&error) { BaseCheck::Corrupt } else { BaseCheck::Failed }
        }
    }
}
