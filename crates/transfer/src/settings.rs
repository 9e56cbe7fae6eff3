//! The limits on a donor's use of memory and links.

#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// No new cut is taken while the unsent parts of earlier ones exceed this.
    pub cut_memory_bytes: u64,
    /// How much of each link this host's transfers may plan to use.
    pub link_share: f64,
    /// If false, every transfer goes as fast as the socket allows, regardless of other traffic.
    pub scheduled: bool,
}

impl Default for Settings {
    fn default() -> Self {
        Self { cut_memory_bytes: 1 << 30, link_share: 0.8, scheduled: true }
    }
}
