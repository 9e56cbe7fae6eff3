//! One session makes 100,000 handovers, and nothing about it may grow.
//!
//!     cargo run --release -p statite-sim --example endurance [HANDOVERS]

use std::alloc::System;
use std::error::Error;

use statite_sim::{Plan, Trace, World};
use stats_alloc::{INSTRUMENTED_SYSTEM, StatsAlloc};

#[global_allocator]
static HEAP: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;

/// The oracle's memory of recent history takes about this many handovers to fill.
const WARM_UP: u64 = 1_000;
const STRETCHES: u64 = 10;
const ALLOWED_GROWTH: f64 = 1.1;

fn main() -> Result<(), Box<dyn Error>> {
    let total: u64 = std::env::args().nth(1).map_or(Ok(100_000), |count| count.parse())?;
    let length = (total / STRETCHES).max(1);
    let mut world = World::new(Plan::endurance(1), Trace::off());

    let mut before = world.run_until_handover(WARM_UP)?;
    let mut rows = Vec::new();
    println!(
        "| Handovers | Mean heap, bytes | Mean disks, bytes | Link bytes each | Events each |\n|---|---|---|---|---|"
    );
    for _ in 0..STRETCHES {
        let (mut heap, mut disks, mut now) = (0, 0, before);
        for _ in 0..length {
            now = world.run_until_handover(now.handovers + 1)?;
            heap += (HEAP.stats().bytes_allocated - HEAP.stats().bytes_deallocated) as u64;
            disks += now.disk_bytes;
        }
        let row = [heap, disks, now.link_bytes - before.link_bytes, now.events - before.events]
            .map(|sum| sum / length);
        println!("| {} | {} | {} | {} | {} |", now.handovers, row[0], row[1], row[2], row[3]);
        rows.push(row);
        before = now;
    }
    println!("{} elections in all", before.elections);
    let grew = rows[0]
        .iter()
        .zip(&rows[rows.len() - 1])
        .any(|(&first, &last)| last as f64 > first as f64 * ALLOWED_GROWTH);
    if grew { Err("something grew by more than a tenth".into()) } else { Ok(()) }
}
