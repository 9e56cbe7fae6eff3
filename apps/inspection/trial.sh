#!/bin/sh
# Builds the app, prepares its video and weights, and runs the trial. README.md describes the settings.
set -eu
[ -z "${STATITE:-}" ] || STATITE=$(realpath "$STATITE")
[ ! -f "${FOOTAGE:-}" ] || FOOTAGE=$(realpath "$FOOTAGE")
cd "$(dirname "$0")"
if [ -z "${STATITE:-}" ]; then
    (cd ../.. && cargo build --release --package statite)
    STATITE=$PWD/../../target/release/statite
fi
export STATITE PYTHONPATH="$PWD/target/python"

packages="numpy==2.4.6 safetensors==0.8.0"
[ "${MODEL:-}" = random ] || packages="$packages huggingface_hub==0.36.2"
for package in $packages; do
    [ -d "$PYTHONPATH/${package%==*}" ] || python3 -m pip install --quiet --disable-pip-version-check --target "$PYTHONPATH" "$package"
done
OPENBLAS_NUM_THREADS=1 python3 -B trial/prepare.py
"$STATITE" check --build
exec node --experimental-websocket --no-warnings trial/main.js "$@"
