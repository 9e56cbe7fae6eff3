//! Winograd's way to a 3 by 3 convolution, which makes 2 by 2 pixels with 16 products instead of 36.
//!
//! Each function takes and returns a square of equally long planes, row by row.

/// From 3 by 3 weights to 4 by 4 factors.
pub fn from_weights(planes: &[f32]) -> Vec<f32> {
    both_ways(planes, |[a, b, c]| [a, (a + c + b) / 2.0, (a + c - b) / 2.0, c])
}

/// From 4 by 4 pixels to 4 by 4 factors.
pub fn from_pixels(planes: &[f32]) -> Vec<f32> {
    both_ways(planes, |[a, b, c, d]| [a - c, b + c, c - b, b - d])
}

/// From 4 by 4 products to 2 by 2 pixels.
pub fn to_pixels(planes: &[f32]) -> Vec<f32> {
    both_ways(planes, |[a, b, c, d]| [a + b + c, b - c - d])
}

/// Applies `transform` to each column, and then to each row.
fn both_ways<const N: usize, const M: usize>(
    planes: &[f32],
    transform: impl Fn([f32; N]) -> [f32; M] + Copy,
) -> Vec<f32> {
    let plane = planes.len() / (N * N);
    let (mut halfway, mut done) = (vec![0.0; M * N * plane], vec![0.0; M * M * plane]);
    one_way(planes, &mut halfway, transform);
    for (from, to) in halfway.chunks(N * plane).zip(done.chunks_mut(M * plane)) {
        one_way(from, to, transform);
    }
    done
}

fn one_way<const N: usize, const M: usize>(
    from: &[f32],
    to: &mut [f32],
    transform: impl Fn([f32; N]) -> [f32; M],
) {
    let length = from.len() / N;
    let from: [_; N] = std::array::from_fn(|part| &from[part * length..][..length]);
    let mut parts = to.chunks_exact_mut(length);
    let mut to: [_; M] = std::array::from_fn(|_| &mut parts.next().expect("it has room")[..length]);
    for at in 0..length {
        to.iter_mut().zip(transform(from.map(|part| part[at]))).for_each(|(part, value)| part[at] = value);
    }
}
