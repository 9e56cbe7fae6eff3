#!/bin/sh
# Rebuilds the modules, which are committed so that the audit needs no compiler.
cd "$(dirname "$0")" || exit
for app in witness target; do
    "${WASM_CC:-clang-19}" --target=wasm32 -O2 -mbulk-memory -nostdlib -Wl,--no-entry -Wl,--stack-first \
        -Wl,-z,stack-size=1048576 -o $app.wasm $app.c && chmod -x $app.wasm || exit
done
