//! How much evidence a record holds for each promise. Finding no violation in no evidence proves nothing.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::Promise;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Coverage {
    /// How many observations could have broken each promise. A promise with none is absent.
    pub samples: BTreeMap<Promise, u64>,
    /// How many inputs, outputs, effects, final states or reopenings the record can neither confirm nor refute, because
    /// their session was not being served when the record ended.
    pub unchecked: BTreeMap<Promise, u64>,
}

impl Coverage {
    /// Whether the absence of a violation means that the promise was kept.
    pub fn tests(&self, promise: Promise) -> bool {
        self.samples.contains_key(&promise) && !self.unchecked.contains_key(&promise)
    }

    pub(crate) fn sampled(&mut self, promise: Promise, count: u64) {
        add(&mut self.samples, promise, count);
    }

    pub(crate) fn left_unchecked(&mut self, promise: Promise, count: u64) {
        add(&mut self.unchecked, promise, count);
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        other.samples.iter().for_each(|(&promise, &count)| self.sampled(promise, count));
        other.unchecked.iter().for_each(|(&promise, &count)| self.left_unchecked(promise, count));
    }
}

fn add(counts: &mut BTreeMap<Promise, u64>, promise: Promise, count: u64) {
    if count > 0 {
        *counts.entry(promise).or_default() += count;
    }
}
