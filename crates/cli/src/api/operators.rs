//! Each request borrows an operator's client. They are kept, so that the next request finds its connections open.

use miette::{IntoDiagnostic, Result};
use parking_lot::Mutex;
use statite_admin::{Operator, OperatorError};
use statite_cluster::Cluster;
use statite_net::Credential;

/// Each may have a connection to every host, so those of a burst are not all kept.
const MOST_IDLE: usize = 8;

pub struct Operators {
    pub credential: Credential,
    /// The others are forked from it.
    first: Mutex<Operator>,
    idle: Mutex<Vec<Operator>>,
}

impl Operators {
    pub fn new(cluster: &Cluster, credential: Credential) -> Result<Self> {
        let first = Operator::new(cluster, credential.clone(), None).into_diagnostic()?;
        Ok(Self { credential, first: first.into(), idle: Mutex::default() })
    }

    pub fn with_one<T>(&self, work: impl FnOnce(&mut Operator) -> T) -> Result<T, OperatorError> {
        let idle = self.idle.lock().pop();
        let mut operator = idle.map_or_else(|| self.first.lock().fork(), Ok)?;
        operator.reset();
        // All share what any has learnt.
        let newest = operator.cluster().newest();
        if newest.configuration.stamp != operator.cluster().configuration.stamp {
            operator.use_cluster(newest);
        }
        let result = work(&mut operator);
        let mut idle = self.idle.lock();
        if idle.len() < MOST_IDLE {
            idle.push(operator);
        }
        Ok(result)
    }
}
