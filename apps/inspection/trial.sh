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
export STATITE
sh trial/prepare.sh
exec node --experimental-websocket --no-warnings trial/main.js "$@"
