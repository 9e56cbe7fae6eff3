"""Makes the trial's video, photograph and weights, and works out the right answers with ffmpeg and NumPy."""

import json
import os
import shutil
import subprocess
import sys
import zlib
from pathlib import Path
from typing import Any

import numpy as np
from safetensors.numpy import load_file, save_file

Array = Any
Weights = dict[str, Array]

APP = Path(__file__).resolve().parent.parent
MEDIA, WEIGHTS = APP / "target/media", APP / "assets/resnet.safetensors"
FOOTAGE = os.environ.get("FOOTAGE", "/usr/lib/python3/dist-packages/imageio/resources/images/cockatoo.mp4")
MODEL = os.environ.get("MODEL", "timm/resnet18.a1_in1k")

WIDTH, HEIGHT, FRAMES, KEY_EVERY = 1280, 720, 270, 30
MARKER, MODULE_PIXELS, MARKER_MODULES, MARGIN_MODULES = "gearbox-7", 8, 21, 4
SIDE = 224


def ffmpeg(*words: str | Path) -> bytes:
    return subprocess.check_output(["ffmpeg", "-v", "error", "-y", *words])


def encode_video() -> None:
    """As a headset would: 4.8 Mbit/s, no B-frames, and a key frame each second. A QR code drifts over the footage."""
    if FOOTAGE != "pattern" and not Path(FOOTAGE).exists():
        sys.exit(f"There is no {FOOTAGE}. Install Debian's python3-imageio, or set FOOTAGE to any video.")
    pattern = ["-f", "lavfi", "-i", f"testsrc2=s={WIDTH}x{HEIGHT}"]
    source = pattern if FOOTAGE == "pattern" else ["-stream_loop", "-1", "-i", FOOTAGE]
    subprocess.check_call(["qrencode", f"-s{MODULE_PIXELS}", f"-m{MARGIN_MODULES}", f"-o{MEDIA}/marker.png", MARKER])
    graph = f"[0]scale={WIDTH}:{HEIGHT},settb=1/30,setpts=N[footage];[footage][1]overlay=x=20+7.5*t:y=100+30*t"
    encoder = "-r 30 -an -pix_fmt yuv420p -c:v libx264 -threads 1 -profile:v baseline -preset veryfast -tune zerolatency"
    rate = f"-frames:v {FRAMES} -b:v 4800k -maxrate 4800k -bufsize 1200k -x264-params keyint={KEY_EVERY}:scenecut=0:aud=1"
    ffmpeg(*source, "-i", MEDIA / "marker.png", "-filter_complex", graph, *f"{encoder} {rate}".split(), MEDIA / "video.h264")
    ffmpeg(*source, "-frames:v", "1", "-vf", "scale=3840:2160,noise=alls=6", "-q:v", "2", MEDIA / "photograph.jpg")


def corners(frame: int) -> list[list[float]]:
    margin, side = MARGIN_MODULES * MODULE_PIXELS, MARKER_MODULES * MODULE_PIXELS
    left, top = 20 + frame / 4 + margin, 100 + frame + margin
    return [[left, top], [left + side, top], [left + side, top + side], [left, top + side]]


def random_resnet18() -> Weights:
    """It recognises nothing, but takes as long to run as the real one."""
    normal = np.random.default_rng().normal
    weights = {"fc.weight": normal(0, 0.05, (1000, 512)), "fc.bias": normal(0, 0.05, 1000)}

    def add(name: str, norm: str, outputs: int, inputs: int, size: int) -> None:
        weights[f"{name}.weight"] = normal(0, (inputs * size * size) ** -0.5, (outputs, inputs, size, size))
        for part, mean in (("weight", 1), ("bias", 0), ("running_mean", 0), ("running_var", 1)):
            weights[f"{norm}.{part}"] = normal(mean, 0.1, outputs)

    add("conv1", "bn1", 64, 3, 7)
    for layer, (inputs, outputs) in enumerate([(64, 64), (64, 128), (128, 256), (256, 512)], 1):
        for block, step in ((0, 1), (0, 2), (1, 1), (1, 2)):
            name = f"layer{layer}.{block}"
            add(f"{name}.conv{step}", f"{name}.bn{step}", outputs, inputs if (block, step) == (0, 1) else outputs, 3)
        if inputs != outputs:
            add(f"layer{layer}.0.downsample.0", f"layer{layer}.0.downsample.1", outputs, inputs, 1)
    return {name: values.astype(np.float32) for name, values in weights.items()}


def windows(x: Array, size: int, stride: int) -> Array:
    padded = np.pad(x, [(0, 0), (size // 2, size // 2), (size // 2, size // 2)])
    return np.lib.stride_tricks.sliding_window_view(padded, (size, size), (1, 2))[:, ::stride, ::stride]


def logits(weights: Weights, x: Array) -> list[float]:
    def convolve(x: Array, name: str, norm: str, stride: int) -> Array:
        kernel = weights[f"{name}.weight"]
        x = np.tensordot(kernel, windows(x, kernel.shape[2], stride), ([1, 2, 3], [0, 3, 4]))
        parts = ("weight", "bias", "running_mean", "running_var")
        gain, bias, mean, variance = (weights[f"{norm}.{part}"][:, None, None] for part in parts)
        return (x - mean) / np.sqrt(variance + 1e-5) * gain + bias

    x = windows(convolve(x, "conv1", "bn1", 2).clip(0), 3, 2).max((3, 4))
    steps = 3 if "layer1.0.conv3.weight" in weights else 2
    for layer, number in sorted({(name[5], int(name.split(".")[1])) for name in weights if name.startswith("layer")}):
        block, shortcut, stride = f"layer{layer}.{number}", x, 2 if layer != "1" and number == 0 else 1
        if f"{block}.downsample.0.weight" in weights:
            shortcut = convolve(x, f"{block}.downsample.0", f"{block}.downsample.1", stride)
        for step in range(1, steps + 1):
            x = convolve(x.clip(0), f"{block}.conv{step}", f"{block}.bn{step}", stride if step == steps - 1 else 1)
        x = (x + shortcut).clip(0)
    return (weights["fc.weight"] @ x.mean((1, 2)) + weights["fc.bias"]).tolist()


def network_input(frame: Array) -> Array:
    rows = np.arange(SIDE)[:, None] * HEIGHT // SIDE
    columns = (WIDTH - HEIGHT) // 2 + rows.T
    y = 1.164 * (frame[: WIDTH * HEIGHT].reshape(HEIGHT, WIDTH)[rows, columns] - 16.0)
    u, v = frame[WIDTH * HEIGHT :].reshape(2, HEIGHT // 2, WIDTH // 2)[:, rows // 2, columns // 2] - 128.0
    colours = np.stack([y + 1.596 * v, y - 0.392 * u - 0.813 * v, y + 2.017 * u], -1).clip(0, 255) / 255
    return ((colours - [0.485, 0.456, 0.406]) / [0.229, 0.224, 0.225]).transpose(2, 0, 1).astype(np.float32)


def main() -> None:
    for directory in (MEDIA, WEIGHTS.parent):
        directory.mkdir(parents=True, exist_ok=True)
    if MODEL == "random":
        save_file(random_resnet18(), WEIGHTS)
    else:
        from huggingface_hub import hf_hub_download

        shutil.copyfile(hf_hub_download(MODEL, "model.safetensors"), WEIGHTS)
    encode_video()
    frames = np.frombuffer(ffmpeg("-i", MEDIA / "video.h264", "-f", "rawvideo", "-"), np.uint8).reshape(FRAMES, -1)
    weights = load_file(WEIGHTS)
    answers = [
        {
            "checksum": zlib.crc32(frame),
            "marker": {"text": MARKER, "corners": corners(number)},
            "logits": None if number % KEY_EVERY else logits(weights, network_input(frame)),
        }
        for number, frame in enumerate(frames)
    ]
    (MEDIA / "answers.json").write_text(json.dumps(answers))


if __name__ == "__main__":
    main()
