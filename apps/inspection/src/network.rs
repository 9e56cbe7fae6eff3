//! Says what is in view, with a ResNet of any depth whose weights have the names that timm and torchvision give them.

use std::fs;

use rusty_h264_decoder::Decoder;
use safetensors::SafeTensors;
use serde::{Deserialize, Serialize};

use crate::layers::{Convolution, Features};
use crate::picture::{Plane, decode};

const SIDE: usize = 224;
/// ImageNet's mean and deviation, for red, green and blue.
const NORMAL: [(f32, f32); 3] = [(0.485, 0.229), (0.456, 0.224), (0.406, 0.225)];

/// The likeliest of ImageNet's 1,000 classes, and its logit.
#[derive(Clone, Serialize, Deserialize)]
pub struct Label {
    pub class: usize,
    pub score: f32,
}

pub struct Network {
    stem: Convolution,
    blocks: Vec<Block>,
    classifier: Convolution,
}

struct Block {
    steps: Vec<Convolution>,
    shortcut: Option<Convolution>,
}

impl Network {
    pub fn load() -> Self {
        let file = fs::read("/assets/resnet.safetensors").expect("prepare.py has fetched the weights");
        let weights = &SafeTensors::deserialize(&file).expect("the weights are a safetensors file");
        let layer = |layer| (0..).map_while(move |number| Block::load(weights, layer, number));
        let [kernel, bias] = ["fc.weight", "fc.bias"].map(|it| tensor(weights, it).expect("it is a ResNet"));
        Self {
            stem: convolution(weights, "conv1", "bn1", 2).expect("it is a ResNet"),
            blocks: (1..=4).flat_map(layer).collect(),
            classifier: Convolution::new(&kernel, bias, 1, 1),
        }
    }

    pub fn classify(&self, key_frame: &[u8]) -> Result<Label, String> {
        let input = normalised(Plane::all_of(decode(&mut Decoder::new(), key_frame)?));
        let stem = self.stem.apply(&input).relu().max_pooled();
        let features = self.blocks.iter().fold(stem, |x, block| block.apply(x));
        let logits = self.classifier.apply(&features.mean()).values.into_iter().enumerate();
        let (class, score) = logits.max_by(|a, b| a.1.total_cmp(&b.1)).expect("there are classes");
        Ok(Label { class, score })
    }
}

impl Block {
    fn load(weights: &SafeTensors, layer: u32, number: u32) -> Option<Self> {
        let load = |name: &str, norm: &str, stride| {
            let [name, norm] = [name, norm].map(|name| format!("layer{layer}.{number}.{name}"));
            convolution(weights, &name, &norm, stride)
        };
        let stride = if layer > 1 && number == 0 { 2 } else { 1 };
        // The last step but one is the first of 3 by 3.
        let count = (1..)
            .take_while(|n| weights.tensor(&format!("layer{layer}.{number}.conv{n}.weight")).is_ok())
            .last()?;
        let step = |n| load(&format!("conv{n}"), &format!("bn{n}"), if n + 1 == count { stride } else { 1 });
        let steps = (1..=count).map(step).collect::<Option<_>>()?;
        Some(Self { steps, shortcut: load("downsample.0", "downsample.1", stride) })
    }

    fn apply(&self, input: Features) -> Features {
        let first = self.steps[0].apply(&input);
        let last = self.steps[1..].iter().fold(first, |x, step| step.apply(&x.relu()));
        let shortcut = self.shortcut.as_ref().map(|it| it.apply(&input)).unwrap_or(input);
        last.plus(&shortcut).relu()
    }
}

/// The batch normalisation that follows it is folded into its kernel and bias.
fn convolution(weights: &SafeTensors, name: &str, norm: &str, stride: usize) -> Option<Convolution> {
    let name = format!("{name}.weight");
    let (mut kernel, size) = (tensor(weights, &name)?, weights.tensor(&name).ok()?.shape()[2]);
    let part = |part| tensor(weights, &format!("{norm}.{part}"));
    let (gain, mut bias) = (part("weight")?, part("bias")?);
    let (mean, variance) = (part("running_mean")?, part("running_var")?);
    let each = kernel.len() / bias.len();
    for (channel, values) in kernel.chunks_mut(each).enumerate() {
        let scale = gain[channel] / (variance[channel] + 1e-5).sqrt();
        values.iter_mut().for_each(|value| *value *= scale);
        bias[channel] -= mean[channel] * scale;
    }
    Some(Convolution::new(&kernel, bias, size, stride))
}

fn tensor(weights: &SafeTensors, name: &str) -> Option<Vec<f32>> {
    let stored = weights.tensor(name).ok()?;
    Some(stored.data().as_chunks().0.iter().map(|&bytes| f32::from_le_bytes(bytes)).collect())
}

/// The picture's middle square as the network's input. Its colours are BT.601's, in their limited range.
fn normalised(planes: [Plane; 3]) -> Features {
    let (width, height) = (planes[0].width, planes[0].height());
    let side = width.min(height);
    let mut values = Vec::with_capacity(3 * SIDE * SIDE);
    for (row, column) in (0..SIDE).flat_map(|row| (0..SIDE).map(move |column| (row, column))) {
        let (x, y) = ((width - side) / 2 + column * side / SIDE, (height - side) / 2 + row * side / SIDE);
        let luma = 1.164 * (f32::from(planes[0].at(x, y)) - 16.0);
        let [u, v] = [1, 2].map(|plane| f32::from(planes[plane].at(x / 2, y / 2)) - 128.0);
        let colours = [luma + 1.596 * v, luma - 0.392 * u - 0.813 * v, luma + 2.017 * u];
        for (colour, (mean, deviation)) in colours.into_iter().zip(NORMAL) {
            values.push((colour.clamp(0.0, 255.0) / 255.0 - mean) / deviation);
        }
    }
    Features { side: SIDE, values }
}
