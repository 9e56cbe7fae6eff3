#!/bin/sh
# Rebuilds the modules, which are committed so that the audit needs no compiler for them.
cd "$(dirname "$0")" || exit
cc=${WASM_CC:-clang-19}

# It links without -O, since that would run any wasm-opt that is installed, and the audit patches these modules' bytes.
build() {
    module=$1 target=--target=$2 linking=$3 && shift 3
    "$cc" "$target" -O2 -mbulk-memory -c -o "$module.o" "$@" &&
        "$cc" "$target" $linking -Wl,--stack-first -Wl,-z,stack-size=1048576 -o "$module.wasm" "$module.o" &&
        rm "$module.o" && chmod -x "$module.wasm" || exit
}
bare="-nostdlib -Wl,--no-entry"
build witness wasm32 "$bare" witness.c
build editions wasm32 "$bare" -DEDITIONS witness.c
build target wasm32 "$bare" target.c
build command wasm32-wasi -Wl,--strip-all command.c
