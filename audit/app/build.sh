#!/bin/sh
# Rebuilds witness.wasm, which is committed so that the audit needs no compiler.
cd "$(dirname "$0")" &&
    "${WASM_CC:-clang-19}" --target=wasm32 -O2 -mbulk-memory -nostdlib -Wl,--no-entry -Wl,--stack-first \
        -Wl,-z,stack-size=1048576 -o witness.wasm witness.c && chmod -x witness.wasm
