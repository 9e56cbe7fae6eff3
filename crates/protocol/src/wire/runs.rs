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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire;

    #[derive(Debug, PartialEq, serde::Serialize, Deserialize)]
    struct Runs(#[serde(with = "super")] Vec<Range<Seq>>);

    #[test]
    fn runs_arrive_as_they_were_sent_and_none_may_end_beyond_the_last_number() {
        let runs = Runs(vec![Seq(3)..Seq(5), Seq(9)..Seq(10)]);
        assert_eq!(wire::decode::<Runs>(&wire::encode(&runs)).unwrap(), runs);
        assert!(wire::decode::<Runs>(&wire::encode(&vec![(u64::MAX, 1_u64)])).is_err());
    }
}
