#!/bin/sh
set -eu
mkdir -p assets
RUSTFLAGS='-C target-feature=+simd128' sh ../../sdk/rust/build.sh inspection
