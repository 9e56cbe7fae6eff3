//! The protocol's rules, each tested by a scripted scenario (a story) that would fail without it.
//!
//! The simulator finds faults that nobody thought of. These stories pin down the ones that somebody
//! did, by holding exactly the message, sync or base that matters.

mod absence;
mod afresh;
mod answers;
mod backlogs;
mod batches;
mod bursts;
mod closing;
mod crew;
mod crossing;
mod damage;
mod disputes;
mod divergence;
mod effects;
mod elections;
mod endings;
mod failures;
mod fence;
mod finishing;
mod forgotten_closes;
mod former_crews;
mod jobs;
mod kept_outputs;
mod late_reports;
mod lease;
mod limping;
mod live_data;
mod log_paths;
mod lost_records;
mod machine;
mod new_disks;
mod other_histories;
mod outages;
mod owners;
mod presence;
mod recovery;
mod redundancy;
mod reopening;
mod repair;
mod rollbacks;
mod second_recoveries;
mod slow_hosts;
mod slow_links;
mod stage;
mod stalls;
mod stations;
mod status;
mod suspensions;
mod tokens;
mod tombstones;
mod undo;
mod unseen_rollbacks;
mod upgrades;
