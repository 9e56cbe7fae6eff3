//! The ground station: sockets, threads and a disk around [`statite_protocol::Station`], which makes every decision.
//!
//! One thread talks to the hosts in range (`dish`), and another syncs the disk (`syncer`). Clients that run in the
//! station note their own messages, on their own threads. All of them meet in the [`Witness`].

mod configuration;
mod directory;
mod dish;
mod error;
mod records;
mod retirement;
mod syncer;
#[cfg(test)]
mod tests;
mod witness;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use statite_cluster::Cluster;
use statite_net::{Credential, Identity, StationId};

use crate::directory::Directory;
use crate::dish::Dish;
pub use crate::error::StationError;
pub use crate::records::synced_length;
pub use crate::witness::Witness;

#[derive(Clone, Debug)]
pub struct Settings {
    /// Where its records are. It is made if it does not exist.
    pub directory: PathBuf,
    /// The local UDP address from which hosts are called, if not the cluster file's.
    pub bind: Option<SocketAddr>,
}

/// Notes, grants and forwards for every cell of one site. Dropping it stops it.
pub struct Station {
    id: StationId,
    witness: Arc<Witness>,
    threads: Vec<JoinHandle<()>>,
}

impl Station {
    /// `cluster` and its clones are brought up to date with what the directory holds, and later with what hosts have.
    pub fn open(cluster: Cluster, credential: Credential, settings: Settings) -> Result<Self, StationError> {
        let Identity::Station(id) = credential.identity() else {
            return Err(StationError::NotAStation(credential.identity()));
        };
        let directory = Arc::new(Directory::claim(&settings.directory, id, &cluster.file)?);
        let cluster = configuration::recall(&directory, &cluster);
        let cluster = configuration::learn_issuer(&directory, cluster, &credential, id.site, settings.bind);
        cluster.file.trust().check(&credential)?;
        let (records, file) = records::open(&directory)?;
        directory.mark()?;

        let dish = Dish::bind(id, &cluster, &credential, settings.bind)?;
        let witness = Arc::new(Witness::new(credential, cluster.clone(), records, file, dish.waker()));
        let mut station = Self { id, witness, threads: Vec::new() };
        station.witness.set_kept_damage(directory.has_kept_damage());
        let for_syncer = directory.clone();
        station.spawn("station-sync", move |witness| syncer::run(witness, &for_syncer))?;
        station.spawn("station-dish", move |witness| dish.run(witness))?;
        station.spawn("station-files", move |witness| configuration::keep(witness, &directory, &cluster))?;
        Ok(station)
    }

    pub fn id(&self) -> StationId {
        self.id
    }

    /// For [`statite_client::Driver::open_at_station`] and [`statite_terminal::Terminal::at_station`].
    pub fn witness(&self) -> Arc<Witness> {
        self.witness.clone()
    }

    /// Blocks until a write or a sync fails. The station answers nothing from then on.
    pub fn wait_for_failure(&self) -> StationError {
        self.witness.wait_for_failure()
    }

    /// The same without waiting.
    pub fn take_failure(&self) -> Option<StationError> {
        self.witness.take_failure()
    }

    fn spawn(
        &mut self,
        name: &str,
        work: impl FnOnce(&Witness) + Send + 'static,
    ) -> Result<(), StationError> {
        let witness = self.witness();
        let thread = thread::Builder::new().name(name.into()).spawn(move || work(&witness));
        self.threads.push(thread.map_err(StationError::Thread)?);
        Ok(())
    }
}

impl Drop for Station {
    fn drop(&mut self) {
        self.witness.stop(None);
        self.threads.drain(..).for_each(|thread| _ = thread.join());
    }
}
