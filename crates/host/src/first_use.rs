//! When the log directory was first used, which a recovery compares with its crew's last service.
//!
//! A machine with a new disk may well have lost the time too. So the process that marks a directory dates the mark
//! again whenever its clock is corrected.

use std::time::{Duration, Instant, UNIX_EPOCH};

use statite_cluster::Cluster;
use statite_sky::SkyTime;

use crate::directories::LogMark;
use crate::threads::{Spawner, Worker};

pub(crate) struct FirstUse {
    mark: LogMark,
    worker: Worker,
}

impl FirstUse {
    pub fn new(mark: LogMark, spawner: &Spawner) -> Self {
        Self { mark, worker: Worker::new("mark", spawner) }
    }

    pub fn sky_time(&mut self, cluster: &Cluster, now: Instant) -> SkyTime {
        if let Some(made_at) = self.mark.made_at {
            let now_since_1970 = cluster.time(now).duration_since(UNIX_EPOCH).unwrap_or_default();
            let since = now_since_1970.saturating_sub(now.duration_since(made_at)).as_secs();
            // Each of the two has been rounded down.
            if since.abs_diff(self.mark.since()) > 1 {
                self.worker.run(self.mark.redate(since));
            }
        }
        let epoch = cluster.file.epoch.duration_since(UNIX_EPOCH).unwrap_or_default();
        Duration::from_secs(self.mark.since()).saturating_sub(epoch)
    }
}
