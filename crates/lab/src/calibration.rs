//! How this machine's processor compares with the reference one.

use std::sync::LazyLock;
use std::time::Instant;

use statite_membrane::{Engine, Trial};

/// The time that a fixed computation takes here, divided by its time on the reference processor. Measured once.
pub(crate) fn slowness() -> Result<f64, &'static str> {
    static MEASURED: LazyLock<Result<f64, String>> = LazyLock::new(|| {
        let mut trial = Trial::new(Engine::Cranelift).map_err(|error| error.to_string())?;
        let mut time = || {
            let began = Instant::now();
            trial.long_turn();
            began.elapsed()
        };
        let mut times: [_; 501] = std::array::from_fn(|_| time());
        times.sort();
        Ok(times[times.len() / 2].div_duration_f64(Trial::REFERENCE_TIME))
    });
    MEASURED.as_ref().copied().map_err(String::as_str)
}
