//! Runs each target on its seeds, and on the inputs in `found/`. Each of those crashes its decoder when
//! the check that `unchecked.patch` takes out is missing.

use std::fs;
use std::path::Path;

use statite_fuzz::{TARGETS, Target};

#[test]
fn every_target_takes_its_seeds() {
    for target in TARGETS {
        (target.seeds)().iter().take(3).for_each(|seed| (target.run)(seed));
    }
}

#[test]
fn inputs_that_would_crash_an_unchecked_decoder_do_not() {
    let list = |path: &Path| fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path());
    for directory in list(&Path::new(env!("CARGO_MANIFEST_DIR")).join("found")) {
        let target = Target::named(directory.file_name().unwrap().to_str().unwrap()).unwrap();
        for file in list(&directory) {
            println!("{}", file.display());
            (target.run)(&fs::read(file).unwrap());
        }
    }
}
