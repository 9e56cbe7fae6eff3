#!/bin/sh
# Builds the app, and makes its weights, the trial's video and the right answers. Run it in the app's directory.
set -eu
export PYTHONPATH="$PWD/target/python"
packages="numpy==2.4.6 safetensors==0.8.0"
[ "${MODEL:-}" = random ] || packages="$packages huggingface_hub==0.36.2"
for package in $packages; do
    [ -d "$PYTHONPATH/${package%==*}" ] || python3 -m pip install --quiet --disable-pip-version-check --target "$PYTHONPATH" "$package"
done
OPENBLAS_NUM_THREADS=1 python3 -B trial/prepare.py
sh build.sh
