//! A hash from two numbers to a fraction, which is the same on every host.

/// A fraction in `[0, 1)` that looks unrelated to the one for any other pair (SplitMix64's finaliser).
pub(crate) fn scatter(salt: u64, subject: u64) -> f64 {
    let mix = |mut x: u64| {
        x = x.wrapping_add(0x9e37_79b9_7f4a_7c15);
        x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        x ^ (x >> 31)
    };
    (mix(mix(salt) ^ subject) >> 11) as f64 / (1u64 << 53) as f64
}
