#!/bin/sh
# Builds C sources into the WebAssembly module NAME.wasm.
# Usage: build.sh NAME SOURCES_AND_FLAGS...   or, for the compiler's version: build.sh --version
# WASM_CC names the compiler, such as wasi-sdk's clang. For a program with a `main`, pass -mexec-model=command.
set -eu
name=$1
shift

cc=${WASM_CC:-$(command -v clang-19 || command -v clang || true)}
if [ -z "$cc" ]; then
    echo "No C compiler for WebAssembly. Set WASM_CC to wasi-sdk's clang," >&2
    echo "or on Debian install clang-19, lld-19, wasi-libc and libclang-rt-19-dev-wasm32." >&2
    exit 1
fi
[ "$name" != --version ] || exec "$cc" --version

sdk=$(dirname "$0")
wipe=$(mktemp)
trap 'rm -f "$wipe"' EXIT
"$cc" --target=wasm32-wasi -O2 -mbulk-memory -c -o "$wipe" "$sdk/wipe.c"

# Given a plain -O2, clang also runs any wasm-opt that it finds, which drops the names that backtraces need.
# With the stack first in memory, overflowing it traps instead of overwriting the app's data.
"$cc" --target=wasm32-wasi -mexec-model=reactor -Xclang -O2 -mbulk-memory -I"$sdk" \
    -Wl,--wrap=free,--wrap=statite_payload,"$wipe" \
    -Wl,--stack-first -Wl,-z,stack-size=262144 -Wl,--strip-debug -o "$name.wasm" "$@"
chmod -x "$name.wasm"
