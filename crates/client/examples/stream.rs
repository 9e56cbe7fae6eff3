//! Measures a [`Session`]: it sends inputs of one size at a steady rate, and prints what they cost this process.
//!
//!     cargo run --release -p statite-client --example stream -- cluster.toml TOKEN BYTES PER_SECOND SECONDS

use std::error::Error;
use std::time::{Duration, Instant};
use std::{env, thread};

use bytes::Bytes;
use nix::time::ClockId;
use statite_client::{Cluster, Options, Session};

fn main() -> Result<(), Box<dyn Error>> {
    let [_, cluster, token, bytes, rate, seconds] = &Vec::from_iter(env::args())[..] else {
        return Err(
            "give the cluster file, a token, the bytes of an input, inputs a second, and seconds".into()
        );
    };
    let (input, rate) = (Bytes::from(vec![b'.'; bytes.parse()?]), rate.parse::<u32>()?);
    let count = rate * seconds.parse::<u32>()?;
    let session = Session::open(&Cluster::load(cluster.as_ref())?, token.parse()?, Options::default())?;
    let session = &*Box::leak(Box::new(session));
    thread::spawn(|| while session.next_event().is_some() {});
    let mut last = session.send(input.clone())?;
    session.wait_until_saved(last)?;

    // The sleeps of this thread are not the library's.
    let cpu = || {
        let (all, own) = (ClockId::CLOCK_PROCESS_CPUTIME_ID.now()?, ClockId::CLOCK_THREAD_CPUTIME_ID.now()?);
        nix::Result::Ok(Duration::from(all).saturating_sub(own.into()))
    };
    let (began, cpu_before, mut in_send) = (Instant::now(), cpu()?, Duration::ZERO);
    for number in 0..count {
        thread::sleep((began + Duration::from_secs(number.into()) / rate) - Instant::now());
        let called = Instant::now();
        last = session.send(input.clone())?;
        in_send += called.elapsed();
    }
    session.wait_until_saved(last)?;
    println!(
        "{:.0} inputs a second; each took {:.1?} in `send`, and {:.1?} of the other threads",
        f64::from(count) / began.elapsed().as_secs_f64(),
        in_send / count,
        (cpu()? - cpu_before) / count
    );
    Ok(())
}
