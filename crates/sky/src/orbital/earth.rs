//! The Earth's shape, and what can be seen from a place on it.

use super::space::{EARTH_MEAN_RADIUS_KM, Point};
use crate::sites::Location;

#[derive(Clone, Copy)]
pub struct Earth {
    equator_km: f64,
    flattening: f64,
}

impl Earth {
    /// What the altitude of a Walker shell is measured from.
    pub const SPHERE: Self = Self { equator_km: EARTH_MEAN_RADIUS_KM, flattening: 0.0 };
    /// What real latitudes refer to. On the sphere, real windows would be several seconds out.
    pub const WGS84: Self = Self { equator_km: 6378.137, flattening: 1.0 / 298.257_223_563 };

    /// Someone at sea level, in the frame that turns with the Earth.
    pub fn observer(self, location: Location) -> Observer {
        let (sin, cos) = location.latitude.to_radians().sin_cos();
        let squash = (1.0 - self.flattening).powi(2);
        // The length of the vertical, from the surface down to the axis.
        let vertical = self.equator_km / (cos * cos + squash * sin * sin).sqrt();
        let east = location.longitude.to_radians();
        let position = Point([vertical * cos, 0.0, vertical * squash * sin]).turned(east);
        let up = Point([cos, 0.0, sin]).turned(east);
        Observer { location, position, up, tilt: position.angle_to(up) }
    }

    /// The place on the line from the Earth's centre to `point`, in the frame that turns with the Earth.
    pub fn beneath(self, point: Point) -> Location {
        let [x, y, z] = point.0;
        let latitude = z.atan2(x.hypot(y) * (1.0 - self.flattening).powi(2));
        Location { latitude: latitude.to_degrees(), longitude: y.atan2(x).to_degrees() }
    }
}

pub struct Observer {
    pub location: Location,
    pub position: Point,
    /// The unit vertical, from which elevations count.
    up: Point,
    /// The angle between the vertical and the line from the Earth's centre: at most 0.2°.
    tilt: f64,
}

impl Observer {
    /// Whether `host` is at least `elevation` radians above the horizon.
    pub fn sees(&self, host: Point, elevation: f64) -> bool {
        let line = host - self.position;
        line.dot(self.up) >= line.length() * elevation.sin()
    }

    /// A host that is no higher than `radius` and is seen is within this angle, at the Earth's centre.
    pub fn footprint(&self, radius: f64, elevation: f64) -> f64 {
        let lowest = elevation - self.tilt;
        (self.position.length() / radius * lowest.cos()).min(1.0).acos() - lowest
    }
}
