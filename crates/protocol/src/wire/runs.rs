//! Runs of numbers, each sent as its distance from the one before and its length. So their size depends on how they
//! are spread, and not on how large the numbers have grown.

use std::ops::Range;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serializer};

use crate::Seq;

pub(super) fn serialize<S: Serializer>(runs: &[Range<Seq>], serializer: S) -> Result<S::Ok, S::Error> {
    let mut end = Seq(0);
    serializer.collect_seq(runs.iter().map(|run| {
        let gap = run.start.beyond(std::mem::replace(&mut end, run.end));
        (gap, run.end.beyond(run.start))
    }))
}

pub(super) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Range<Seq>>, D::Error> {
    let mut end = 0_u64;
    let runs = Vec::<(u64, u64)>::deserialize(deserializer)?.into_iter().map(|(gap, length)| {
        let start = end.checked_add(gap)?;
        end = start.checked_add(length)?;
        Some(Seq(start)..Seq(end))
    });
    runs.collect::<Option<_>>().ok_or_else(|| D::Error::custom("a run ends beyond the last number"))
}
