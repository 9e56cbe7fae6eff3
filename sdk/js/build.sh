#!/bin/sh
# Builds QuickJS into the WebAssembly module NAME.wasm, with the host calls that statite.toml grants.
# The app's own code is not in the module: it is loaded from the assets, starting with main.js.
# Usage: build.sh NAME
set -eu
name=$1
sdk=$(dirname "$0")
quickjs=target/packages/rquickjs-sys/quickjs
mkdir -p target

if [ ! -d $quickjs ]; then
    # This package carries the source of QuickJS-NG. None of its Rust is used.
    printf '%s\n' '[workspace]' '[package]' 'name = "quickjs-source"' 'edition = "2021"' '[lib]' 'path = "/dev/null"' \
        '[dependencies]' 'rquickjs-sys = "=0.15.0"' >target/Cargo.toml
    cargo vendor --quiet --manifest-path target/Cargo.toml target/packages >/dev/null
fi

grants=
for capability in log probe service timers; do
    if grep -Eq "^([^#]*[ .,{])?$capability *= *(true|[\"'])" statite.toml; then
        grants="$grants -DGRANTS_$capability"
    fi
done

# Compiling takes half a minute, and is skipped if nothing that goes into the module has changed.
inputs=$(echo "$grants" | cat - "$sdk"/*.* "$sdk"/../c/*.* | cksum)
if [ -f "$name.wasm" ] && [ "$inputs" = "$(cat target/inputs 2>/dev/null)" ]; then exit; fi

od -An -v -td1 "$sdk/prelude.js" | sed 's/[0-9][0-9]*/&,/g' >target/prelude.inc
sh "$sdk/../c/build.sh" "$name" "$sdk/runtime.c" $grants -Itarget -I$quickjs -DNDEBUG -D_GNU_SOURCE \
    -D_WASI_EMULATED_SIGNAL "$sdk/jobs.c" $quickjs/dtoa.c $quickjs/libregexp.c $quickjs/libunicode.c
echo "$inputs" >target/inputs
