//! What compiling a module came to, kept on disk so that it is not done again and again.
//!
//! These files only save work, so one that cannot be read or written is done without. Another build of the program
//! starts afresh.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use super::build::this_build;
use super::compiler::{self, Code};
use super::{Budget, CACHE, Program, Reason, Rejection, Summary, check, inspect};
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

/// A host's record of the code of large modules, and of the bundles that it could not compile. None is refused for good,
/// since the fault may have been the machine's.
pub struct Verdicts {
    directory: PathBuf,
    secret: [u8; 32],
    can_spare: Box<dyn Fn(u64) -> bool + Send + Sync>,
}

impl Verdicts {
    /// Code in the directory is run only if it was written with the same `secret`.
    pub fn kept_in(directory: &Path, secret: [u8; 32]) -> Self {
        Self { directory: directory.to_owned(), secret, can_spare: Box::new(|_| true) }
    }

    /// Keeps code only if this says that the disk can spare so many bytes.
    pub fn within_room(self, can_spare: impl Fn(u64) -> bool + Send + Sync + 'static) -> Self {
        Self { can_spare: Box::new(can_spare), ..self }
    }

    /// [`Program::load`], unless that has failed lately. Code that is on the disk is not compiled again.
    pub fn load(&self, bundle: &Bundle, engine: Engine) -> Result<Arc<Program>, Rejection> {
        Program::cached_or(bundle, engine, || {
            // A module that has been compiled is safe to inspect.
            let link = |code: &Code| Program::link(bundle, engine, inspect(bundle)?, code.modules(engine)?);
            // Code that was made for another processor is compiled again.
            if let Some(program) = self.kept_code(bundle, engine).and_then(|code| link(&code).ok()) {
                return Ok(program);
            }
            self.compile(bundle, engine, |code| {
                let _ = self.keep_code(bundle, engine, code);
                link(code)
            })
        })
    }

    /// Puts a large module's code on the disk, for a later [`load`](Self::load). The bundle's assets need not be loaded.
    pub fn compile_ahead(&self, bundle: &Bundle, engine: Engine) -> Result<(), String> {
        let slot = CACHE.lock().slot((bundle.hash(), engine));
        let program = slot.lock();
        if !bundle.is_slow_to_compile()
            || program.strong_count() > 0
            || self.kept_code(bundle, engine).is_some()
        {
            return Ok(());
        }
        let kept = self.compile(bundle, engine, |code| Ok(self.keep_code(bundle, engine, code)));
        kept.map_err(|rejection| rejection.to_string())?
            .map_err(|error| format!("cannot store the app's code: {error}"))
    }

    /// Deletes the code of a bundle that is no longer wanted.
    pub fn forget(&self, bundle: [u8; 32]) {
        let _ = fs::remove_file(self.code_path(bundle));
    }

    fn compile<T>(
        &self,
        bundle: &Bundle,
        engine: Engine,
        finish: impl FnOnce(&Code) -> Result<T, Rejection>,
    ) -> Result<T, Rejection> {
        let path = self.directory.join(format!("{}.{engine}.refusal", name(&bundle.hash())));
        let (last_wait, why) = read(&path).unwrap_or_default();
        // A wall clock that has gone back only ends the wait early.
        let age = fs::metadata(&path).and_then(|file| file.modified()).ok().and_then(|at| at.elapsed().ok());
        if age.is_some_and(|age| age < last_wait) {
            return Err(Reason::FailedLately(why).into());
        }
        let began = Instant::now();
        let outcome = check(bundle).and_then(|_| {
            let code = compiler::compile(bundle, engine, Budget::to_run(bundle))?;
            if bundle.is_slow_to_compile() {
                tracing::info!(?bundle, took = ?began.elapsed(), "compiled an app");
            }
            finish(&code)
        });
        let _ = match &outcome {
            Ok(_) => fs::remove_file(&path),
            Err(rejection) => {
                let wait = next_wait(last_wait, rejection);
                fs::write(&path, format!("{}\n{}", wait.as_secs(), rejection.0[0]))
            }
        };
        outcome
    }

    fn keep_code(&self, bundle: &Bundle, engine: Engine, code: &Code) -> io::Result<()> {
        if !bundle.is_slow_to_compile() {
            return Ok(());
        }
        if !(self.can_spare)(code.bytes()) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        code.write(&self.code_path(bundle.hash()), &self.code_key(bundle, engine)?)
    }

    fn kept_code(&self, bundle: &Bundle, engine: Engine) -> Option<Code> {
        let path = bundle.is_slow_to_compile().then(|| self.code_path(bundle.hash()))?;
        Code::read(&path, &self.code_key(bundle, engine).ok()?)
    }

    fn code_path(&self, bundle: [u8; 32]) -> PathBuf {
        self.directory.join(format!("{}.code", blake3::Hash::from(bundle)))
    }

    /// It depends on all that the code does.
    fn code_key(&self, bundle: &Bundle, engine: Engine) -> io::Result<[u8; 32]> {
        let label = (bundle.hash(), engine, this_build()?);
        Ok(blake3::keyed_hash(&self.secret, format!("{label:?}").as_bytes()).into())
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
    blake3::Hasher::new().update(this_build().unwrap_or_default()).update(bytes).finalize().to_string()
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
