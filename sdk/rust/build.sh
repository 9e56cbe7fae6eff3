#!/bin/sh
# Builds the Rust crate in the current directory into the WebAssembly module NAME.wasm.
# Usage: build.sh NAME [TARGET]
# On wasm32-unknown-unknown the standard library has no clocks, randomness or files, and the module imports no WASI.
set -eu
name=$1
target=${2:-wasm32-wasip1}
cargo=cargo
flags=

if [ ! -d "$(rustc --print target-libdir --target "$target")" ]; then
    # Debian ships no standard library for this target, but it ships the source from which to build one.
    if [ ! -d /usr/lib/rustlib/src/rust/library ]; then
        echo "No toolchain for $target. Run \`rustup target add $target\`," >&2
        echo "or on Debian install rustc-web, cargo-web, rust-web-src, lld-19 and wasi-libc." >&2
        exit 1
    fi
    export RUSTC=/usr/bin/rustc RUSTC_BOOTSTRAP=1
    export CARGO_TARGET_WASM32_UNKNOWN_UNKNOWN_LINKER="${WASM_LD:-wasm-ld-19}"
    export CARGO_TARGET_WASM32_WASIP1_LINKER="${WASM_LD:-wasm-ld-19}"
    if [ "$target" = wasm32-wasip1 ]; then
        RUSTFLAGS="${RUSTFLAGS:-} -C link-self-contained=no -L /usr/lib/wasm32-wasi"
    fi
    cargo=/usr/bin/cargo
    flags=-Zbuild-std=std,panic_abort
fi

# A small stack keeps bases small. Paths are remapped so that the module does not depend on who built it.
# They may have spaces, at which Cargo would split RUSTFLAGS.
set -f
encoded=$(printf '%s\037' ${RUSTFLAGS:-} -C link-arg=-zstack-size=262144 "--remap-path-prefix=${CARGO_HOME:-$HOME/.cargo}=cargo")
sdk=$(cd "$(dirname "$0")" && pwd)
export CARGO_ENCODED_RUSTFLAGS="$encoded--remap-path-prefix=$sdk=sdk"
$cargo build --release --target "$target" --target-dir target $flags
cp "target/$target/release/$(echo "$name" | tr - _).wasm" "$name.wasm"
chmod -x "$name.wasm"
