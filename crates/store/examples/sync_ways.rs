//! Compares ways of making a small append durable while many hosts share one disk.
//!
//!     sync_ways DIRECTORY HOSTS SYNCS_PER_SECOND [WAY...]

use std::fs;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::time::{Duration, Instant};

use rustix::fs::OFlags;
use rustix::time::{ClockId, clock_gettime};

const RUN: Duration = Duration::from_secs(2);
const WRITTEN_AHEAD: usize = 32 << 20;
const WAYS: [&str; 7] = [
    "raft-engine",
    "append",
    "append-direct",
    "written",
    "written-direct",
    "written-direct-4k",
    "written-direct-dsync",
];

#[repr(align(4096))]
struct Page([u8; 4096]);

fn committer(way: &str, path: &Path) -> Box<dyn FnMut() + Send> {
    if way == "raft-engine" {
        let config = raft_engine::Config {
            dir: path.display().to_string(),
            target_file_size: raft_engine::ReadableSize::mb(8),
            prefill_for_recycle: true,
            prefill_limit: Some(raft_engine::ReadableSize::mb(32)),
            ..Default::default()
        };
        let engine = raft_engine::Engine::open(config).unwrap();
        return Box::new(move || {
            let mut batch = raft_engine::LogBatch::default();
            batch.put(1, vec![1], vec![7; 960]).unwrap();
            engine.write(&mut batch, true).unwrap();
        });
    }
    let ahead = usize::from(way.contains("written")) * WRITTEN_AHEAD;
    fs::write(path, vec![0; ahead]).unwrap();
    fs::File::open(path).unwrap().sync_all().unwrap();
    let mut flags = OFlags::empty();
    flags.set(OFlags::DIRECT, way.contains("direct"));
    flags.set(OFlags::DSYNC, way.contains("dsync"));
    let mut options = fs::File::options();
    options.write(true).custom_flags(flags.bits() as i32);
    let file = options.open(path).unwrap();
    rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
    let len = if way.contains("4k") { 4096 } else { 1024 };
    let (page, mut offset) = (Box::new(Page([7; 4096])), 0);
    Box::new(move || {
        file.write_all_at(&page.0[..len], offset).unwrap();
        offset += len as u64;
        if !flags.contains(OFlags::DSYNC) {
            file.sync_data().unwrap();
        }
    })
}

fn drive(mut commit: impl FnMut(), interval: Duration) -> Vec<Duration> {
    let (start, mut latencies) = (Instant::now(), Vec::new());
    while start.elapsed() < RUN {
        let before = Instant::now();
        commit();
        latencies.push(before.elapsed());
        std::thread::sleep(interval.saturating_sub(before.elapsed()));
    }
    latencies
}

fn processor_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap()
}

fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let hosts: usize = arguments[1].parse().unwrap();
    let interval = Duration::from_secs(1) / arguments[2].parse().unwrap();
    let chosen = |way: &&str| arguments.len() == 3 || arguments.iter().any(|a| a == way);
    let directory = tempfile::tempdir_in(&arguments[0]).unwrap();
    for way in WAYS.into_iter().filter(chosen) {
        let path = |host| directory.path().join(format!("{way}-{host}"));
        let committers: Vec<_> = (0..hosts).map(|n| committer(way, &path(n))).collect();
        let before = processor_time();
        let start = |commit| std::thread::spawn(move || drive(commit, interval));
        let threads: Vec<_> = committers.into_iter().map(start).collect();
        let finished = threads.into_iter().flat_map(|t| t.join().unwrap());
        let mut all: Vec<_> = finished.collect();
        let cost = (processor_time() - before) / all.len() as u32;
        all.sort();
        let at = |q: f64| all[((all.len() - 1) as f64 * q) as usize].as_secs_f64() * 1e3;
        println!(
            "{way:22} {:6} syncs/s  p50 {:.2}  p99 {:.2}  p99.9 {:.2}  max {:.2} ms  {cost:.0?} each",
            all.len() as u64 / RUN.as_secs(),
            at(0.5),
            at(0.99),
            at(0.999),
            at(1.0),
        );
    }
}
