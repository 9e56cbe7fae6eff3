//! Searches the ground model with bounds from the command line, which may be far larger than the tests'.
//!
//!     cargo run --release -p statite-model --example explore_ground -- turns=2 recoveries=2 bad_disks=3 stations=2
//!
//! With `residual=1`, a loss is allowed once two disks are bad and a station has forgotten something.

use statite_model::check;
use statite_model::ground::{GroundModel, LAST_COPY, NO_OPERATOR, NOTHING_LOST, ONLY_THE_RESIDUAL};

fn main() -> Result<(), String> {
    let mut model =
        GroundModel { demands: &[NOTHING_LOST, LAST_COPY, NO_OPERATOR], ..GroundModel::default() };
    let mut threads = 8;
    for argument in std::env::args().skip(1) {
        let setting = argument.split_once('=').and_then(|(name, value)| Some((name, value.parse().ok()?)));
        let (name, value) = setting.ok_or(format!("write {argument} as name=number"))?;
        match name {
            "threads" => threads = value,
            "turns" => model.bounds.turns = value,
            "moves" => model.bounds.moves = value,
            "closes" => model.bounds.closes = value,
            "recoveries" => model.bounds.recoveries = value,
            "accepted_losses" => model.bounds.accepted_losses = value,
            "late_notes" => model.bounds.late_notes = value,
            "backups" => model.bounds.backups = value,
            "bad_disks" => model.bounds.bad_disks = value,
            "station_power_cuts" => model.bounds.station_power_cuts = value,
            "old_stations" => model.bounds.old_stations = value,
            "empty_stations" => model.bounds.empty_stations = value,
            "revocations" => model.bounds.revocations = value,
            "stations" => model.has_second_station = value > 1,
            "old_book" => model.has_old_book = value > 0,
            "syncs_marks" => model.syncs_marks = value > 0,
            "vouched_for" => model.is_vouched_for = value > 0,
            "repeats_generations" => model.repeats_generations = value > 0,
            "residual" if value > 0 => model.demands = &[ONLY_THE_RESIDUAL, NO_OPERATOR],
            _ => return Err(format!("{argument} sets nothing in {model:?}")),
        }
    }
    let verdict = check(model, threads.into());
    println!("{verdict}");
    verdict.counterexample.map_or(Ok(()), |found| Err(format!("\"{}\" does not hold", found.property)))
}
