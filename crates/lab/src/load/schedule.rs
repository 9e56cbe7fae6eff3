//! When each input is due and what it holds. The schedule depends only on the seed, never on how the system responds.

use std::time::Duration;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};

use crate::scenario::{Load, Quiet};

/// One client's inputs, for ever. Times count from the start of the load.
pub(crate) struct Schedule {
    random: SmallRng,
    video: Option<Video>,
    telemetry: Telemetry,
    quiet: Vec<Quiet>,
}

struct Telemetry {
    bytes: usize,
    interval: f64,
    sent: u64,
    next_s: f64,
}

struct Video {
    bytes: usize,
    interval: f64,
    /// The packets in an ordinary frame, on average.
    packets: f64,
    key_every: Option<u64>,
    key_factor: f64,
    frame: u64,
    frame_starts_s: f64,
    /// The fraction of a packet that earlier frames left over.
    owed: f64,
    in_frame: u64,
    sent_of_frame: u64,
}

impl Schedule {
    /// The schedule of a session's first client.
    pub fn technician(load: &Load, seed: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let video = (load.video_rate > 0.0).then(|| Video::new(load, &mut random));
        Self {
            telemetry: Telemetry::new(load.telemetry_rate, load, &mut random),
            video,
            random,
            quiet: load.quiet.clone(),
        }
    }

    pub fn guest(load: &Load, seed: u64) -> Self {
        Self::technician(&Load { video_rate: 0.0, telemetry_rate: load.guest_rate, ..load.clone() }, seed)
    }

    /// A quiet period delays every later input by its length.
    pub fn next_due(&self) -> Duration {
        let due =
            Duration::try_from_secs_f64(self.telemetry.next_s.min(self.video_s())).unwrap_or(Duration::MAX);
        self.quiet.iter().fold(due, |due, it| if due >= it.at { due.saturating_add(it.lasts) } else { due })
    }

    /// The payload that is due next.
    pub fn take(&mut self) -> Bytes {
        let video_first = self.video_s() < self.telemetry.next_s;
        let bytes = match &mut self.video {
            Some(video) if video_first => video.advance(),
            _ => self.telemetry.advance(&mut self.random),
        };
        let mut payload = vec![0; bytes];
        self.random.fill_bytes(&mut payload);
        payload.into()
    }

    fn video_s(&self) -> f64 {
        self.video.as_ref().map_or(f64::INFINITY, Video::next_s)
    }
}

impl Telemetry {
    fn new(rate: f64, load: &Load, random: &mut SmallRng) -> Self {
        let interval = rate.recip();
        Self {
            bytes: load.telemetry_bytes,
            interval,
            sent: 0,
            next_s: interval * random.random_range(0.01..1.0),
        }
    }

    /// Each packet is due at a random time in its slot, so that nothing can fall into step with the load.
    fn advance(&mut self, random: &mut SmallRng) -> usize {
        self.sent += 1;
        self.next_s = (self.sent as f64 + random.random::<f64>()) * self.interval;
        self.bytes
    }
}

impl Video {
    fn new(load: &Load, random: &mut SmallRng) -> Self {
        let interval = load.frame_rate.recip();
        let key_every =
            Some((load.key_frame_s * load.frame_rate).round() as u64).filter(|&frames| frames > 0);
        let mean_size = key_every.map_or(1.0, |frames| 1.0 + (load.key_frame_factor - 1.0) / frames as f64);
        let mut video = Self {
            bytes: load.video_bytes,
            interval,
            packets: load.video_rate * interval / mean_size,
            key_every,
            key_factor: load.key_frame_factor,
            // Cameras are not in step with each other.
            frame: random.random_range(0..key_every.unwrap_or(1)),
            frame_starts_s: (random.random::<f64>() - 1.0) * interval,
            owed: 0.0,
            in_frame: 0,
            sent_of_frame: 0,
        };
        video.find_packet();
        video
    }

    fn next_s(&self) -> f64 {
        self.frame_starts_s + self.interval * self.sent_of_frame as f64 / self.in_frame as f64
    }

    fn advance(&mut self) -> usize {
        self.sent_of_frame += 1;
        self.find_packet();
        self.bytes
    }

    fn find_packet(&mut self) {
        while self.sent_of_frame == self.in_frame {
            self.frame += 1;
            self.frame_starts_s += self.interval;
            let is_key = self.key_every.is_some_and(|frames| self.frame.is_multiple_of(frames));
            self.owed += self.packets * if is_key { self.key_factor } else { 1.0 };
            (self.in_frame, self.sent_of_frame) = (self.owed as u64, 0);
            self.owed = self.owed.fract();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn inputs(mut schedule: Schedule, seconds: u64) -> Vec<(Duration, Bytes)> {
        let all = std::iter::repeat_with(|| (schedule.next_due(), schedule.take()));
        all.take_while(|(due, _)| due.as_secs() < seconds).collect()
    }

    #[test]
    fn the_reference_load_has_its_rates_and_its_key_frames() {
        let inputs = inputs(Schedule::technician(&Load::default(), 7), 10);
        assert!(inputs.is_sorted_by_key(|(due, _)| *due));
        let video: Vec<_> = inputs.iter().filter(|(_, payload)| payload.len() == 1200).collect();
        assert_eq!(inputs.len() - video.len(), 35_000);
        assert!((4_920..=5_020).contains(&video.len()), "{}", video.len());

        let in_one_frame = |from: Duration| {
            video.iter().filter(|(due, _)| (from..from + Duration::from_micros(33_333)).contains(due)).count()
        };
        let busiest = video.iter().map(|(due, _)| in_one_frame(*due)).max().unwrap();
        assert!((78..=80).contains(&busiest), "{busiest}");
    }

    #[test]
    fn nothing_is_due_in_a_quiet_time() {
        let quiet = [(1, 2), (4, 1)]
            .map(|(at, lasts)| Quiet { at: Duration::from_secs(at), lasts: Duration::from_secs(lasts) });
        let inputs = inputs(Schedule::guest(&Load { quiet: quiet.into(), ..Load::default() }, 1), 6);
        let in_second = |second| inputs.iter().filter(|(due, _)| due.as_secs() == second).count();
        assert_eq!([0, 1, 2, 3, 4, 5].map(in_second), [60, 0, 0, 60, 0, 60]);
    }

    #[test]
    fn the_seed_alone_decides() {
        let of = |seed| inputs(Schedule::technician(&Load::default(), seed), 1);
        assert_eq!(of(1), of(1));
        assert_ne!(of(1), of(2));
    }

    #[test]
    fn a_guest_with_no_rate_has_nothing_due() {
        let schedule = Schedule::guest(&Load { guest_rate: 0.0, ..Load::default() }, 1);
        assert_eq!(schedule.next_due(), Duration::MAX);
    }
}
