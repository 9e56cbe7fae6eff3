# Installs what the steps need and the machine lacks. Only Debian's packages and Rust's components go outside the clone.

CARGO_DENY_VERSION=0.19.0
TOOLS=$PWD/target/tools
export PATH=$PATH:$TOOLS/prometheus/usr/bin PYTHONPATH=$PWD/target/python DEBIAN_FRONTEND=noninteractive

# Steps run side by side, and apt fails if another is running.
apt_get() { flock "$WORK/apt.lock" apt-get --quiet "$@"; }

install_packages() {
  local installed
  installed=$(dpkg-query --show --showformat '${db:Status-Status}\n' "$@" 2>/dev/null | grep -c '^installed' || true)
  [ "$installed" -eq $# ] || { apt_get update && apt_get install --yes --no-install-recommends "$@"; }
}

pip_install() { python3 -m pip install --quiet --disable-pip-version-check --upgrade --target "$@"; }

install_languages() {
  command -v cc >/dev/null || install_packages build-essential
  python3 -m pip --version >/dev/null 2>&1 || install_packages python3 python3-pip
  command -v npm >/dev/null || install_packages nodejs npm
  cargo fmt --version >/dev/null 2>&1 || rustup component add rustfmt
  cargo clippy --version >/dev/null 2>&1 || rustup component add clippy
}

install_test_tools() {
  local packages=(binaryen clang-19 lld-19 wasi-libc libclang-rt-19-dev-wasm32 libstb-dev ffmpeg qrencode)
  # Apps are compiled for WebAssembly. Debian's Rust goes in /usr/bin, beside rustup's, and only builds apps.
  rustup target add wasm32-unknown-unknown wasm32-wasip1 2>/dev/null || packages+=(rustc-web cargo-web rust-web-{src,llvm})
  command -v wat2wasm >/dev/null || packages+=(wabt)
  command -v chromium >/dev/null || packages+=(chromium fonts-dejavu-core)
  install_packages "${packages[@]}"
  python3 -c 'import cryptography' 2>/dev/null || pip_install target/python cryptography
  command -v promtool >/dev/null || unpack_promtool
  if ! cmp --silent .ci/openapi-requirements.txt "$TOOLS/openapi/pinned"; then
    pip_install "$TOOLS/openapi" --requirement .ci/openapi-requirements.txt
    cp .ci/openapi-requirements.txt "$TOOLS/openapi/pinned"
  fi
}

# Its package would start a server, so it is only unpacked.
unpack_promtool() (
  mkdir -p "$TOOLS/prometheus"
  cd "$TOOLS/prometheus"
  apt_get update
  apt_get download "$(apt-cache show promtool >/dev/null 2>&1 && echo promtool || echo prometheus)"
  dpkg --extract ./*.deb .
)

install_linters() {
  install_packages clang-tidy-19 wasi-libc
  local pinned=(.ci/lint/requirements.txt .ci/lint/package-lock.json)
  if ! cat "${pinned[@]}" | cmp --silent - "$TOOLS/linters/pinned"; then
    pip_install "$TOOLS/linters" --requirement .ci/lint/requirements.txt
    cp .ci/lint/package*.json "$TOOLS/linters"
    (cd "$TOOLS/linters" && npm ci --no-audit --no-fund)
    cat "${pinned[@]}" >"$TOOLS/linters/pinned"
  fi
}

CARGO_DENY=$TOOLS/cargo-deny-$CARGO_DENY_VERSION/bin/cargo-deny

# Debian 12 does not have it, and compiling it takes minutes.
install_cargo_deny() {
  [ ! -x "$CARGO_DENY" ] || return 0
  if command -v micromamba >/dev/null; then
    micromamba create --quiet --yes --prefix "${CARGO_DENY%/bin/*}" --channel conda-forge "cargo-deny==$CARGO_DENY_VERSION"
  else
    cargo install --quiet --locked --debug --root "${CARGO_DENY%/bin/*}" "cargo-deny@$CARGO_DENY_VERSION"
  fi
}
