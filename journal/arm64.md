# A second instruction set

A base is meant to be the same bytes on any processor, and a replay to give the same digests. Three engines on
x86-64 show that the code generator does not matter. They say nothing of what differs between processors: the
bits of a NaN, the size of a stack frame, the ordering of memory during a live cut.

## The test

    apt-get install rustc-web cargo-web rust-web-src gcc-aarch64-linux-gnu libc6-dev-arm64-cross qemu-user
    cargo xtask arm64

Debian's compiler builds the standard library from source, so no toolchain for the target is needed. The product
built for ARM64 without a change.

Moving a session to one ARM64 host would prove too little. Bases are cut from projections, so the x86-64 host
that it returned to would probably have been seeded by another x86-64 host. `crates/host/tests/arm64.rs` uses three
of each. The x86-64 hosts (Cranelift, Winch and Pulley) drain, stop and are wiped, leaving the session wholly on
ARM64 (Cranelift). They come back empty, and the ARM64 hosts drain and stop. A client sends throughout.

## Result

It passed the first time, in 25 s. The session, with 8 MiB of state and 200 inputs a second, was served by hosts
1, 2, 3, 5 and 0, of which 3 and 5 were ARM64. All 5,461 outputs, every effect and the final state digest equalled
those of a run on x86-64 that never moved, and no projection on either side diverged.

It passed again with ARM64 hosts of `d0d6cd67`, with 5,703 outputs from five hosts in turn.

## What it does not show

This is the only result in the repository that used a second instruction set, and it used qemu-user, not
silicon. So it says nothing about speed. Nor does it test weak memory ordering, which an x86-64 machine does not
emulate, or kernels with 16 or 64 KiB pages. Winch and Pulley were not run on ARM64.
