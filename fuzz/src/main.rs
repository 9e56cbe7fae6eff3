//! libFuzzer's entry point. `STATITE_FUZZ` names the target; `fuzz/run` sets everything up.

#![no_main]

use std::sync::LazyLock;
use std::{env, fs, process};

use statite_fuzz::{TARGETS, Target};

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    let Some(target) = env::var("STATITE_FUZZ").ok().and_then(|name| Target::named(&name)) else {
        TARGETS.iter().for_each(|target| println!("{}", target.name));
        process::exit(0);
    };
    if let Ok(corpus) = env::var("STATITE_FUZZ_CORPUS") {
        for (number, seed) in (target.seeds)().iter().enumerate() {
            fs::write(format!("{corpus}/seed-{number}"), seed).expect("the corpus is a directory");
        }
    }
    target
});

libfuzzer_sys::fuzz_target!(init: LazyLock::force(&TARGET), |data: &[u8]| (TARGET.run)(data));
