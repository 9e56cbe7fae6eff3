#!/bin/sh
# Builds QuickJS into the WebAssembly module NAME.wasm, with the host calls that statite.toml grants.
# The app's own code is not in the module: it is loaded from the assets, starting with main.js.
# Compiling takes half a minute, so modules are kept in ~/.cache/statite/js, or under XDG_CACHE_HOME, for all projects.
# Usage: build.sh NAME   or, to get QuickJS's source for an editor or a linter: build.sh --fetch
set -eu
name=$1
sdk=$(dirname "$0")
cache=${XDG_CACHE_HOME:-$HOME/.cache}/statite/js
quickjs=target/packages/rquickjs-sys/quickjs

fetch() {
    mkdir -p target
    # This package carries the source of QuickJS-NG. None of its Rust is used.
    printf '%s\n' '[workspace]' '[package]' 'name = "quickjs-source"' 'edition = "2021"' '[lib]' 'path = "/dev/null"' \
        '[dependencies]' 'rquickjs-sys = "=0.15.0"' >target/Cargo.toml
    cargo vendor --quiet --manifest-path target/Cargo.toml target/packages >/dev/null
}
[ "$name" != --fetch ] || { fetch; exit; }

grants=
for capability in log probe service timers; do
    if grep -Eq "^([^#]*[ .,{])?$capability *= *(true|[\"'])" statite.toml; then
        grants="$grants -DGRANTS_$capability"
    fi
done

compile() {
    fetch
    od -An -v -td1 "$sdk/prelude.js" | sed 's/[0-9][0-9]*/&,/g' >target/prelude.inc
    sh "$sdk/../c/build.sh" "$1" "$sdk/runtime.c" $grants -Itarget -I$quickjs -DNDEBUG -D_GNU_SOURCE \
        -D_WASI_EMULATED_SIGNAL "$sdk/jobs.c" $quickjs/dtoa.c $quickjs/libregexp.c $quickjs/libunicode.c
}

# A module is kept under the hash of all that goes into it. This script is part of that, and names QuickJS's version.
compiler=$(sh "$sdk/../c/build.sh" --version)
sources=$(cd "$sdk/.." && find -L js c -type f -exec sha256sum {} + | LC_ALL=C sort)
kept=$cache/$(echo "$compiler $grants $sources" | sha256sum | cut -c-32)
mkdir -p "$kept"
exec 9>"$kept/lock"
flock 9
if ! (cd "$kept" && sha256sum --check --status sum 2>/dev/null); then
    compile "$kept/quickjs"
    (cd "$kept" && sha256sum quickjs.wasm >sum)
fi
cmp -s "$kept/quickjs.wasm" "$name.wasm" || cp "$kept/quickjs.wasm" "$name.wasm"
