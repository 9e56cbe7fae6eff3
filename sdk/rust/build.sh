#!/bin/sh
# Builds the Rust crate in the current directory into the WebAssembly module NAME.wasm.
# Usage: build.sh NAME
set -eu
name=$1
target=wasm32-unknown-unknown
cargo=cargo
flags=

if [ ! -d "$(rustc --print target-libdir --target $target)" ]; then
    # Debian ships no standard library for this target, but it ships the source from which to build one.
    if [ ! -d /usr/lib/rustlib/src/rust/library ]; then
        echo "No toolchain for $target. Run \`rustup target add $target\`," >&2
        echo "or on Debian install rustc-web, cargo-web, rust-web-src and lld-19." >&2
        exit 1
    fi
    export RUSTC=/usr/bin/rustc RUSTC_BOOTSTRAP=1
    export CARGO_TARGET_WASM32_UNKNOWN_UNKNOWN_LINKER="${WASM_LD:-wasm-ld-19}"
    cargo=/usr/bin/cargo
    flags=-Zbuild-std=std,panic_abort
fi

# A small stack keeps bases small. Paths are remapped so that the module does not depend on who built it.
export RUSTFLAGS="${RUSTFLAGS:-} -C link-arg=-zstack-size=262144 --remap-path-prefix=${CARGO_HOME:-$HOME/.cargo}=cargo"
RUSTFLAGS="$RUSTFLAGS --remap-path-prefix=$(cd "$(dirname "$0")" && pwd)=sdk"
$cargo build --release --target $target --target-dir target $flags
cp "target/$target/release/$(echo "$name" | tr - _).wasm" "$name.wasm"
chmod -x "$name.wasm"
