//! A line-by-line trace of a run. Tracing never changes what happens.

use std::fmt;
use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Detail {
    /// Faults, hosts' notices, and what clients are told besides outputs.
    Story,
    /// Also every input to a state machine, and every action.
    Everything,
}

type Printer = Box<dyn FnMut(&str)>;

#[derive(Default)]
pub struct Trace(Option<(Detail, Printer)>);

impl Trace {
    pub fn off() -> Self {
        Self(None)
    }

    pub fn to(detail: Detail, print: impl FnMut(&str) + 'static) -> Self {
        Self(Some((detail, Box::new(print))))
    }

    pub(crate) fn print(&mut self, detail: Detail, now: Duration, line: fmt::Arguments<'_>) {
        if let Some((wanted, print)) = &mut self.0
            && *wanted >= detail
        {
            print(&format!("{:>10.6}  {line}", now.as_secs_f64()));
        }
    }
}

/// Adds a line to a world's trace.
macro_rules! trace {
    ($world:expr, $detail:ident, $($line:tt)+) => {
        $world.trace.print($crate::trace::Detail::$detail, $world.agenda.now(), format_args!($($line)+))
    };
}
pub(crate) use trace;
