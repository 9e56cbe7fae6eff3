//! The overloads of links and of processors together.

use statite_check::Overload;

use crate::setup::Setup;
use crate::{load, processors};

impl Setup {
    /// The times in which promise 16 applies, in order. A scenario has none unless it says that it expects them.
    pub fn overloads(&self) -> Vec<Overload> {
        if self.scenario.expect.kept_under_overload.is_none() {
            return Vec::new();
        }
        let mut overloads = [load::overloads(self), processors::overloads(self)].concat();
        overloads.sort_by_key(|overload| overload.from);
        overloads
    }
}
