//! The store's sizes and rates.

use std::time::Duration;

#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// The size of the log's files, and so the unit in which its space is reclaimed.
    pub segment_bytes: u64,
    /// The most that bases are written at, all together.
    pub base_bytes_per_second: u64,
    // The host's `share_file_pool`, which has the figures. It saves disk and stalls, and is off because
    // neighbours can read the pooled bytes. Turn it on where hosts of one cluster share a disk. See
    // journal/a-scrapyard.md.
    /// Whether unwanted files are pooled with those of stores in neighbouring directories.
    pub shares_file_pool: bool,
    /// How much of them is kept to be overwritten, in each pool.
    pub file_pool_bytes: u64,
    /// How often a segment of the log is read only to check it.
    pub scrub_interval: Duration,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            segment_bytes: 4 << 20,
            base_bytes_per_second: 400 << 20,
            shares_file_pool: false,
            file_pool_bytes: 2 << 30,
            scrub_interval: Duration::from_secs(10),
        }
    }
}
