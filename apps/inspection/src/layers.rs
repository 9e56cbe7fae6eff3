//! The layers of a convolutional network. Nearly all of the time goes into `gemm`'s product of matrices.

use gemm::{Parallelism, gemm};

use crate::winograd;

/// A square picture, row by row, with each pixel's channels together.
pub struct Features {
    pub side: usize,
    pub values: Vec<f32>,
}

impl Features {
    fn channels(&self) -> usize {
        self.values.len() / self.side.pow(2)
    }

    pub fn relu(mut self) -> Self {
        self.values.iter_mut().for_each(|value| *value = larger(*value, 0.0));
        self
    }

    pub fn plus(mut self, other: &Self) -> Self {
        self.values.iter_mut().zip(&other.values).for_each(|(value, other)| *value += other);
        self
    }

    /// The largest of each 3 by 3 pixels, at every second pixel. No value may be negative.
    pub fn max_pooled(&self) -> Self {
        let patches = self.patches(3, 2);
        Self { side: patches.side, values: reduce(&patches.values, 9, self.channels(), larger) }
    }

    /// One pixel, which is the mean of all.
    pub fn mean(&self) -> Self {
        let pixels = self.side.pow(2);
        let sums = reduce(&self.values, pixels, self.channels(), |sum, value| sum + value);
        Self { side: 1, values: sums.into_iter().map(|sum| sum / pixels as f32).collect() }
    }

    /// Gives every `stride`th pixel the channels of the `size` by `size` around it, with zeros beyond the edge.
    fn patches(&self, size: usize, stride: usize) -> Self {
        let (side, channels) = (self.side.div_ceil(stride), self.channels());
        let around = |at: usize| (0..size).map(move |step| (at * stride + step).wrapping_sub((size - 1) / 2));
        let mut values = Vec::with_capacity((side * size).pow(2) * channels);
        for pixel in 0..side * side {
            for y in around(pixel / side) {
                for x in around(pixel % side) {
                    if x < self.side && y < self.side {
                        values.extend(&self.values[(y * self.side + x) * channels..][..channels]);
                    } else {
                        values.resize(values.len() + channels, 0.0);
                    }
                }
            }
        }
        Self { side, values }
    }
}

pub struct Convolution {
    /// For each channel of the output, weights in the order of a patch. Or 16 such matrices of [`winograd`]'s factors.
    kernel: Vec<f32>,
    bias: Vec<f32>,
    size: usize,
    stride: usize,
}

impl Convolution {
    /// `weights` are in PyTorch's order: output channel, input channel, row, column.
    pub fn new(weights: &[f32], bias: Vec<f32>, size: usize, stride: usize) -> Self {
        let by_place = |weights: &[f32]| {
            let mut reordered = Vec::with_capacity(weights.len());
            (0..size * size)
                .for_each(|at| reordered.extend(weights.chunks_exact(size * size).map(|it| it[at])));
            reordered
        };
        let kernel = match (size, stride) {
            (3, 1) => winograd::from_weights(&by_place(weights)),
            _ => Vec::from_iter(weights.chunks(weights.len() / bias.len()).map(by_place)).concat(),
        };
        Self { kernel, bias, size, stride }
    }

    pub fn apply(&self, input: &Features) -> Features {
        if (self.size, self.stride) == (3, 1) {
            return self.apply_to_tiles(input);
        }
        let patches = input.patches(self.size, self.stride);
        let mut values = self.bias.repeat(patches.side.pow(2));
        add_product(&mut values, &patches.values, &self.kernel, patches.channels());
        Features { side: patches.side, values }
    }

    fn apply_to_tiles(&self, input: &Features) -> Features {
        let (tiles, depth, channels) = (input.patches(4, 2), input.channels(), self.bias.len());
        let by_place = (0..16).flat_map(|place| tiles.values.chunks(depth).skip(place).step_by(16));
        let factors = winograd::from_pixels(&Vec::from_iter(by_place).concat());
        let count = tiles.side.pow(2);
        let mut products = vec![0.0; 16 * count * channels];
        let pairs = factors.chunks(count * depth).zip(self.kernel.chunks(channels * depth));
        for (sums, (pixels, weights)) in products.chunks_mut(count * channels).zip(pairs) {
            add_product(sums, pixels, weights, depth);
        }
        let (corners, side) = (winograd::to_pixels(&products), input.side);
        let mut values = Vec::with_capacity(side * side * channels);
        for (y, x) in (0..side * side).map(|pixel| (pixel / side, pixel % side)) {
            let (corner, tile) = (y % 2 * 2 + x % 2, y / 2 * tiles.side + x / 2);
            let sums = &corners[(corner * count + tile) * channels..];
            values.extend(sums.iter().zip(&self.bias).map(|(sum, bias)| sum + bias));
        }
        Features { side, values }
    }
}

/// Adds the dot product of each row of `pixels` with each row of `weights`. Both have `depth` columns.
fn add_product(sums: &mut [f32], pixels: &[f32], weights: &[f32], depth: usize) {
    let (rows, columns) = (pixels.len() / depth, weights.len() / depth);
    assert_eq!(sums.len(), rows * columns, "the layers do not fit together");
    // SAFETY: with these strides between columns and between rows, each matrix lies within its slice.
    #[rustfmt::skip]
    unsafe {
        gemm(
            rows, columns, depth,
            sums.as_mut_ptr(), 1, columns as isize, true,
            pixels.as_ptr(), 1, depth as isize,
            weights.as_ptr(), depth as isize, 1,
            1.0, 1.0, false, false, false, Parallelism::None,
        )
    };
}

/// One instruction in WebAssembly, which `f32::max` is not.
fn larger(one: f32, other: f32) -> f32 {
    if one < other { other } else { one }
}

/// Makes one pixel of each `pixels` in a row.
fn reduce(values: &[f32], pixels: usize, channels: usize, combine: impl Fn(f32, f32) -> f32) -> Vec<f32> {
    let mut reduced = vec![0.0; values.len() / pixels];
    for (result, group) in reduced.chunks_mut(channels).zip(values.chunks(pixels * channels)) {
        for pixel in group.chunks(channels) {
            result.iter_mut().zip(pixel).for_each(|(result, &value)| *result = combine(*result, value));
        }
    }
    reduced
}
