//! Quantiles. All are by nearest rank, so each is a value that was measured.

use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

pub(crate) fn millis(span: Duration) -> f64 {
    span.as_micros() as f64 / 1e3
}

/// The quantiles that reports give. They are null where nothing was measured.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Spread {
    pub count: u64,
    pub p50: Option<f64>,
    pub p95: Option<f64>,
    pub p99: Option<f64>,
    pub p999: Option<f64>,
    pub max: Option<f64>,
}

impl Spread {
    pub fn of(values: impl IntoIterator<Item = f64>) -> Self {
        let mut values: Vec<f64> = values.into_iter().collect();
        values.sort_by(f64::total_cmp);
        let rank = |quantile: f64| (values.len() as f64 * quantile).ceil() as usize;
        Self::from_quantiles(values.len() as u64, |quantile| values[rank(quantile) - 1])
    }

    /// Raises each quantile to the other's, and keeps the count.
    pub(crate) fn at_least(self, other: Self) -> Self {
        let higher = |own: Option<f64>, other: Option<f64>| own.into_iter().chain(other).reduce(f64::max);
        Self {
            count: self.count,
            p50: higher(self.p50, other.p50),
            p95: higher(self.p95, other.p95),
            p99: higher(self.p99, other.p99),
            p999: higher(self.p999, other.p999),
            max: higher(self.max, other.max),
        }
    }

    fn from_quantiles(count: u64, value_at: impl Fn(f64) -> f64) -> Self {
        let [p50, p95, p99, p999, max] =
            [0.5, 0.95, 0.99, 0.999, 1.0].map(|q| (count > 0).then(|| value_at(q)));
        Self { count, p50, p95, p99, p999, max }
    }
}

/// A histogram of durations, each rounded up by at most a thousandth.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub struct Distribution(Histogram<u64>);

impl Distribution {
    pub fn add(&mut self, span: Duration) {
        self.add_micros(span.as_micros() as u64, 1);
    }

    pub fn merge(&mut self, other: &Self) {
        other.counts().for_each(|(micros, count)| self.add_micros(micros, count));
    }

    pub fn spread_ms(&self) -> Spread {
        Spread::from_quantiles(self.0.len(), |quantile| self.0.value_at_quantile(quantile) as f64 / 1e3)
    }

    /// Microseconds, each with how often it occurred, in rising order.
    pub fn counts(&self) -> impl Iterator<Item = (u64, u64)> {
        self.0.iter_recorded().map(|it| (it.value_iterated_to(), it.count_at_value()))
    }

    fn add_micros(&mut self, micros: u64, count: u64) {
        if self.0.record_n(micros, count).is_err() {
            self.0.saturating_record_n(micros, count);
        }
    }
}

impl Default for Distribution {
    fn default() -> Self {
        Self(Histogram::new(3).expect("three digits are within its range"))
    }
}

impl From<Vec<(u64, u64)>> for Distribution {
    fn from(counts: Vec<(u64, u64)>) -> Self {
        let mut distribution = Self::default();
        counts.into_iter().for_each(|(micros, count)| distribution.add_micros(micros, count));
        distribution
    }
}

impl From<Distribution> for Vec<(u64, u64)> {
    fn from(distribution: Distribution) -> Self {
        distribution.counts().collect()
    }
}
