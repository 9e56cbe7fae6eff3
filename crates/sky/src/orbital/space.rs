//! Points in space, in kilometres from the Earth's centre, and the Earth's size and spin.

use std::ops::Sub;

pub const EARTH_MEAN_RADIUS_KM: f64 = 6371.0;
/// In km³/s².
pub const EARTH_GRAVITY: f64 = 398_600.441_8;
/// In radians per second, against the stars.
pub const EARTH_SPIN: f64 = 7.292_115_855_3e-5;
const LIGHT_KM_PER_MS: f64 = 299.792_458;
/// A laser that dips lower than this is lost in the atmosphere.
const LOWEST_BEAM_KM: f64 = 80.0;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Point(pub [f64; 3]);

impl Sub for Point {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(std::array::from_fn(|i| self.0[i] - other.0[i]))
    }
}

impl Point {
    pub fn dot(self, other: Self) -> f64 {
        (0..3).map(|i| self.0[i] * other.0[i]).sum()
    }

    pub fn length(self) -> f64 {
        self.dot(self).sqrt()
    }

    /// Turned eastwards about the Earth's axis.
    pub fn turned(self, radians: f64) -> Self {
        let ([x, y, z], (sin, cos)) = (self.0, radians.sin_cos());
        Self([x * cos - y * sin, x * sin + y * cos, z])
    }

    /// The angle between two points, seen from the Earth's centre.
    pub fn angle_to(self, other: Self) -> f64 {
        (self.dot(other) / (self.length() * other.length())).clamp(-1.0, 1.0).acos()
    }

    pub fn light_ms(self, other: Self) -> f64 {
        (self - other).length() / LIGHT_KM_PER_MS
    }

    /// Whether a straight line between two hosts stays above the atmosphere.
    pub fn sees(self, other: Self) -> bool {
        let along = self - other;
        let share = (self.dot(along) / along.dot(along).max(f64::MIN_POSITIVE)).clamp(0.0, 1.0);
        let lowest = self - Self(along.0.map(|x| x * share));
        lowest.length() >= EARTH_MEAN_RADIUS_KM + LOWEST_BEAM_KM
    }
}

/// The fastest that a host's direction from the Earth's centre turns against the ground.
pub fn greatest_sweep(mean_motion: f64, eccentricity: f64) -> f64 {
    mean_motion * (1.0 + eccentricity).powi(2) / (1.0 - eccentricity * eccentricity).powf(1.5) + EARTH_SPIN
}
