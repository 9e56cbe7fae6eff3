//! The compute: a fixed-point low-pass filter over each packet's samples, then a floating-point
//! resonator that picks the gearbox's frequency out of the result.

const TAPS: [i32; 16] = [-3, -5, 0, 19, 57, 109, 157, 178, 178, 157, 109, 57, 19, 0, -5, -3];
/// Twice the damping times the cosine of the resonator's frequency.
const TUNING: f64 = 1.8916;
/// The square of the damping, which keeps the resonator stable.
const DECAY: f64 = 0.9801;

/// The resonator's last two outputs. They carry over from input to input, so one wrong bit would spread.
#[derive(Default)]
pub struct Filters {
    last: f64,
    before: f64,
}

impl Filters {
    /// Slides over the samples, round and round, for `steps`, and returns the amplitude reached.
    pub fn run(&mut self, samples: &[u8], steps: u64) -> f64 {
        let mut padded = [0; TAPS.len()];
        let samples = if samples.len() < TAPS.len() {
            padded[..samples.len()].copy_from_slice(samples);
            &padded
        } else {
            samples
        };
        let Self { mut last, mut before } = *self;
        for window in samples.windows(TAPS.len()).cycle().take(steps as usize) {
            let smooth: i32 = window.iter().zip(TAPS).map(|(&sample, tap)| i32::from(sample) * tap).sum();
            (last, before) = (f64::from(smooth) - DECAY * before + TUNING * last, last);
        }
        *self = Self { last, before };
        (last * last + before * before).sqrt()
    }
}
