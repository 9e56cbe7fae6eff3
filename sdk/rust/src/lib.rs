//! Write Statite apps in Rust.
//!
//! An app is a value that handles one event at a time. It keeps its state in its own fields, has no code
//! to save or restore them, and cannot tell when it moves to another host.
//!
//! ```ignore
//! use statite_sdk::{App, Client};
//!
//! struct Counter(u64);
//!
//! impl App for Counter {
//!     fn start(_args: &[u8]) -> Self {
//!         Counter(0)
//!     }
//!
//!     fn input(&mut self, from: Client, _payload: &[u8]) {
//!         self.0 += 1;
//!         from.send(self.0.to_string()).expect("one short output is within the limits");
//!     }
//! }
//!
//! statite_sdk::app!(Counter);
//! ```
//!
//! Each function here needs a capability in the app's manifest. A module that uses one without its
//! grant is rejected when it is loaded.

pub mod calls;
#[doc(hidden)]
pub mod glue;
pub mod jobs;
mod live;
mod sys;
mod upgrade;

use std::{
    fmt,
    time::{Duration, SystemTime},
};

pub use live::{Departure, Transient};
pub use upgrade::{Export, Import};

/// Each method is one turn. Nothing that a turn emits is seen until the turn is on two hosts' disks.
pub trait App: Sized + 'static {
    /// The first turn, with the arguments that the session was created with.
    fn start(args: &[u8]) -> Self;

    /// A client attached for the first time, or has joined afresh after it was removed. It gets this turn's broadcasts and all later ones.
    fn joined(&mut self, _client: Client) {}

    /// A client has left. This and [`returned`](Self::returned) are called only with `presence` in [`app!`].
    fn left(&mut self, _client: Client, _why: Departure) {}

    /// A client is back, before its next input. If it is `afresh` it has lost all that it knew, and may not have been away.
    fn returned(&mut self, _client: Client, _afresh: bool) {}

    /// Each client's inputs arrive exactly once and in order.
    fn input(&mut self, from: Client, payload: &[u8]);

    /// A timer set with [`set_timer`] is due.
    fn timer(&mut self, _id: u64) {}

    /// The service answered the [`effect`] with this number. Answers arrive in order. See also [`answer_is_cut`].
    fn answer(&mut self, _effect: u64, _status: u16, _body: &[u8]) {}

    /// The session is being closed. No input follows, and the app has this long for the results of its calls and
    /// effects. It is called only with `closing` in [`app!`].
    fn closing(&mut self, _within: Duration) {}
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Client(pub u32);

impl Client {
    /// Sends an output of up to 64 KiB to this client. It is dropped if the client is gone, which
    /// [`try_send`](Self::try_send) tells. Needs `output`.
    pub fn send(self, payload: impl AsRef<[u8]>) -> Result<(), Error> {
        self.try_send(payload).map(drop)
    }

    /// The same, but gives `false` if the client never joined, or has expired or been removed.
    pub fn try_send(self, payload: impl AsRef<[u8]>) -> Result<bool, Error> {
        let payload = payload.as_ref();
        // SAFETY: the host only reads the slice.
        checked(unsafe { sys::send(self.0, payload.as_ptr(), payload.len()) }).map(|outcome| outcome == 0)
    }
}

/// Why the host declined a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Error {
    TooLarge,
    /// Too many outputs in one turn, timers, or unanswered effects, calls or jobs.
    TooMany,
    /// A reserved timer id, a track over 15, a path that would leave the service, a bad header, or a call that a worker cannot make.
    Invalid,
    NotFound,
}

impl fmt::Display for Error {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::TooLarge => "the message is over 64 KiB, the job's arguments or the transient output are over 1 MiB, or the call is over 12 MiB",
            Self::TooMany => "too many outputs in one turn, timers, or unanswered effects, calls or jobs",
            Self::Invalid => "the timer id, track, method, path or header is not allowed, or the call cannot be made here",
            Self::NotFound => "there is no such asset, worker or service",
        })
    }
}

impl std::error::Error for Error {}

fn checked(result: impl Into<i64>) -> Result<u64, Error> {
    match result.into() {
        value @ 0.. => Ok(value as u64),
        -1 => Err(Error::TooLarge),
        -2 => Err(Error::TooMany),
        -4 => Err(Error::NotFound),
        _ => Err(Error::Invalid),
    }
}

/// Sends an output to every client that has joined. Needs `output`.
pub fn broadcast(payload: impl AsRef<[u8]>) -> Result<(), Error> {
    let payload = payload.as_ref();
    // SAFETY: the host only reads the slice.
    checked(unsafe { sys::broadcast(payload.as_ptr(), payload.len()) }).map(drop)
}

/// The time since the session started. It never goes back. Needs `clock`.
pub fn clock() -> Duration {
    Duration::from_nanos(sys::clock())
}

/// The current host's time of day, which may jump when the session moves. Needs `wall_clock`.
pub fn wall_clock() -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_nanos(sys::wall_clock())
}

/// Fills `bytes` with cryptographically secure randomness. Needs `random`.
pub fn random(bytes: &mut [u8]) {
    // SAFETY: the host writes only within the slice.
    unsafe { sys::random(bytes.as_mut_ptr(), bytes.len()) }
}

/// A value that is local to the current host. Needs `probe`.
pub fn probe() -> u64 {
    sys::probe()
}

/// Asks for [`App::timer`] once [`clock`] reaches `at`. Setting an id again moves it. Needs `timers`.
pub fn set_timer(id: u64, at: Duration) -> Result<(), Error> {
    checked(sys::timer_set(id, at.as_nanos().try_into().unwrap_or(u64::MAX))).map(drop)
}

/// Needs `timers`.
pub fn cancel_timer(id: u64) {
    sys::timer_cancel(id)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Level {
    Error,
    Warn,
    Info,
    Debug,
}

/// Writes a line to the current host's log. Needs `log`.
pub fn log(level: Level, line: impl AsRef<str>) {
    let line = line.as_ref();
    // SAFETY: the host only reads the string.
    unsafe { sys::log(level as u32, line.as_ptr(), line.len()) }
}

/// Reads a file from the bundle, by its path below the assets directory. Needs `assets`.
pub fn asset(name: &str) -> Result<Vec<u8>, Error> {
    let mut bytes = vec![0; asset_part(name, 0, &mut [])?];
    asset_part(name, 0, &mut bytes)?;
    Ok(bytes)
}

/// Copies what fits of an asset from `offset` on, and returns the asset's whole length. It needs no room for the rest.
pub fn asset_part(name: &str, offset: usize, into: &mut [u8]) -> Result<usize, Error> {
    // SAFETY: the host only reads the name, and writes only within the slice.
    let len = unsafe { sys::asset_read(name.as_ptr(), name.len(), offset, into.as_mut_ptr(), into.len()) };
    Ok(checked(len)? as usize)
}

/// Posts `body` to `path` of the granted service, once this turn is safe, and returns the effect's number.
/// The answer comes to [`App::answer`]. Needs `service`.
pub fn effect(path: &str, body: impl AsRef<[u8]>) -> Result<u64, Error> {
    let body = body.as_ref();
    // SAFETY: the host only reads the path and the body.
    checked(unsafe { sys::effect(path.as_ptr(), path.len(), body.as_ptr(), body.len()) })
}

/// In [`App::answer`], whether the body is only the start of the service's: it was over 64 KiB, broke off, or was not kept.
pub fn answer_is_cut() -> bool {
    // SAFETY: the call touches no memory.
    unsafe { sys::answer_is_cut() != 0 }
}

/// Exports an [`App`]'s handlers from the module. Use it once. Add `export`, `import`, `jobs` or `calls` for each of [`Export`],
/// [`Import`], [`jobs::Jobs`] and [`calls::Calls`] that the app implements, `presence` for [`App::left`], and `closing` for
/// [`App::closing`].
#[macro_export]
macro_rules! app {
    (@export $slot:ident $app:ty) => {
        #[unsafe(no_mangle)]
        extern "C" fn statite_export() {
            $slot.with(|slot| slot.export())
        }
    };
    (@import $slot:ident $app:ty) => {
        #[unsafe(no_mangle)]
        extern "C" fn statite_import(len: usize) {
            $slot.with(|slot| slot.import(len))
        }
    };
    (@jobs $slot:ident $app:ty) => {
        ::std::thread_local! {
            static WORKER: $crate::jobs::WorkerSlot<<$app as $crate::jobs::Jobs>::Worker> =
                const { $crate::jobs::WorkerSlot::new() };
        }

        #[unsafe(no_mangle)]
        extern "C" fn statite_job_done(job: u64, status: u32, len: usize) {
            $slot.with(|slot| slot.turn(len, |app, body| $crate::jobs::deliver(app, job, status, body)))
        }

        #[unsafe(no_mangle)]
        extern "C" fn statite_worker_start(len: usize) {
            WORKER.with(|worker| worker.start(len))
        }

        #[unsafe(no_mangle)]
        extern "C" fn statite_job_run(flags: u32, len: usize) {
            WORKER.with(|worker| worker.run(flags, len))
        }
    };
    (@calls $slot:ident $app:ty) => {
        #[unsafe(no_mangle)]
        extern "C" fn statite_call_done(call: u64, status: i32, len: usize) {
            $slot.with(|slot| slot.turn(len, |app, body| $crate::calls::deliver(app, call, status, body)))
        }
    };
    (@closing $slot:ident $app:ty) => {
        #[unsafe(no_mangle)]
        extern "C" fn statite_closing(within: u64) {
            let within = ::std::time::Duration::from_nanos(within);
            $slot.with(|slot| slot.turn(0, |app, _| $crate::App::closing(app, within)))
        }
    };
    (@presence $slot:ident $app:ty) => {
        #[unsafe(no_mangle)]
        extern "C" fn statite_left(client: u32, why: u32) {
            $slot.with(|slot| slot.turn(0, |app, _| $crate::App::left(app, $crate::Client(client), why.into())))
        }

        #[unsafe(no_mangle)]
        extern "C" fn statite_returned(client: u32, afresh: u32) {
            let client = $crate::Client(client);
            $slot.with(|slot| slot.turn(0, |app, _| $crate::App::returned(app, client, afresh != 0)))
        }
    };
    ($app:ty $(, $feature:ident)*) => {
        const _: () = {
            use $crate::{App, Client, glue::Slot};

    ::std::thread_local!(static SLOT: Slot<$app> = const { Slot::new() });

            $($crate::app!(@$feature SLOT $app);)*

            #[unsafe(no_mangle)]
            extern "C" fn statite_start(len: usize) {
                SLOT.with(|slot| slot.start(len))
            }

            #[unsafe(no_mangle)]
            extern "C" fn statite_joined(client: u32) {
                SLOT.with(|slot| slot.turn(0, |app, _| App::joined(app, Client(client))))
            }

            #[unsafe(no_mangle)]
            extern "C" fn statite_input(client: u32, len: usize) {
                SLOT.with(|slot| slot.turn(len, |app, payload| App::input(app, Client(client), payload)))
            }

            #[unsafe(no_mangle)]
            extern "C" fn statite_timer(id: u64) {
                SLOT.with(|slot| slot.turn(0, |app, _| App::timer(app, id)))
            }

            #[unsafe(no_mangle)]
            extern "C" fn statite_answer(effect: u64, status: u32, len: usize) {
                SLOT.with(|slot| slot.turn(len, |app, body| App::answer(app, effect, status as u16, body)))
            }
        };
    };
}
