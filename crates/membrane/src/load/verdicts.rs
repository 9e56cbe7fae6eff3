//! What compiling a module came to, kept on disk so that it is not done again and again.
//!
//! These files only save work, so one that cannot be read or written is done without. Another build of the program
//! starts afresh.

use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
    thread,
    time::Duration,
};

use super::{Budget, Program, Reason, Rejection, Summary, check, compiler};
use crate::{Bundle, Engine, asyncify::cache_directory};

/// How long a host waits before it compiles a module again. The wait doubles with each failure.
const AFTER_INTERRUPTION: Duration = Duration::from_secs(1);
const AFTER_REFUSAL: Duration = Duration::from_secs(600);
/// Sessions wait for the module, and an interruption says nothing against it.
const LONGEST_AFTER_INTERRUPTION: Duration = Duration::from_secs(30);
const LONGEST_WAIT: Duration = Duration::from_secs(24 * 3600);

/// Says whether every kind of host would load the bundle. That takes seconds the first time that a module is seen.
pub fn admit(bundle: &Bundle) -> Result<Summary, Rejection> {
    let summary = check(bundle)?;
    let directory = cache_directory("admitted");
    let passed = directory.join(name(bundle.module()));
    if !passed.exists() {
        let budget = Budget::to_admit(bundle);
        thread::scope(|scope| {
            let runs =
                Engine::ALL.map(|engine| scope.spawn(move || compiler::compile(bundle, engine, budget)));
            runs.into_iter().try_for_each(|run| run.join().expect("only the child can panic").map(drop))
        })?;
        let _ = fs::create_dir_all(directory).and_then(|()| fs::write(passed, ""));
    }
    Ok(summary)
}

/// A host's record of the bundles that it could not compile. None is refused for good, since the fault may have been
/// the machine's.
pub struct Refusals {
    directory: PathBuf,
}

impl Refusals {
    pub fn kept_in(directory: &Path) -> Self {
        Self { directory: directory.to_owned() }
    }

    /// [`Program::load`], unless that has failed lately.
    pub fn load(&self, bundle: &Bundle, engine: Engine) -> Result<Arc<Program>, Rejection> {
        Program::cached_or(bundle, engine, || {
            let path = self.directory.join(format!("{}.{engine}.refusal", name(&bundle.hash())));
            let (last_wait, why) = read(&path).unwrap_or_default();
            // A wall clock that has gone back only ends the wait early.
            let age =
                fs::metadata(&path).and_then(|file| file.modified()).ok().and_then(|at| at.elapsed().ok());
            if age.is_some_and(|age| age < last_wait) {
                return Err(Reason::FailedLately(why).into());
            }
            let outcome = Program::compile(bundle, engine, Budget::to_run(bundle));
            let _ = match &outcome {
                Ok(_) => fs::remove_file(&path),
                Err(rejection) => {
                    let wait = next_wait(last_wait, rejection);
                    fs::write(&path, format!("{}\n{}", wait.as_secs(), rejection.0[0]))
                }
            };
            outcome
        })
    }
}

fn next_wait(last: Duration, rejection: &Rejection) -> Duration {
    let (least, most) = match rejection.0[..] {
        [Reason::Interrupted(_)] => (AFTER_INTERRUPTION, LONGEST_AFTER_INTERRUPTION),
        _ => (AFTER_REFUSAL, LONGEST_WAIT),
    };
    last.saturating_mul(2).clamp(least, most)
}

fn read(path: &Path) -> Option<(Duration, String)> {
    let text = fs::read_to_string(path).ok()?;
    let (seconds, why) = text.split_once('\n')?;
    Some((Duration::from_secs(seconds.parse().ok()?), why.to_owned()))
}

/// A file's name for these bytes under this build.
fn name(bytes: &[u8]) -> String {
    let build = fs::metadata("/proc/self/exe").map(|file| (file.len(), file.mtime())).unwrap_or_default();
    blake3::Hasher::new().update(format!("{build:?}").as_bytes()).update(bytes).finalize().to_string()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_soon_compiles_again_however_often_its_compiler_has_been_killed() {
        let killed = Reason::Interrupted("signal 9".into()).into();
        let wait = (0..20).fold(Duration::ZERO, |last, _| next_wait(last, &killed));
        assert!(wait < Duration::from_secs(60), "it waits for {wait:?}");
    }
}
