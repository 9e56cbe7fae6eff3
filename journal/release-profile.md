# The release profile

Release builds use neither link-time nor profile-guided optimisation. The first saves 2 to 4% for a build that takes five times as long, and a plain `cargo build` cannot have the second.

## The problem

A live thread's profile is flat: no function of ours has over 1%, and a thread that wakes finds its caches cold. So a smaller and better laid out program looked like the way to speed up all of it at once. [An earlier trial](sharing-a-machine.md) had found no gain.

## Link-time optimisation

`lto = true` and `codegen-units = 1`, on `f4916833`. Each figure is one run on 32 cores.

| | Without | With |
|---|---|---|
| A release build, s | 164 | 847 |
| `cost.toml`, hosts' µs an input | 55.3 | 53.5 |
| Of that, live threads | 29.7 | 28.0 |
| `farm.toml`, hosts' µs an input | 97.8 | 91.1 |

The farm's pair says little: 25 s were stolen from the first run and 11 from the second, and a quiet run of a slightly later commit without it gave 91.6.
It can do nothing for the kernel, which has a third of a live thread, or for the app's own code.

The README's first command makes a release build, and so does every benchmark. Fourteen minutes for that is too dear, so the change was committed and taken back. Whoever builds once for a fleet can have it without an edit:

    CARGO_PROFILE_RELEASE_LTO=true CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1 cargo install --locked --path crates/cli

Thin LTO was not timed, nor either setting by itself. Thin LTO works in parallel, so it is the next thing to try.

## Profile-guided optimisation

**It was not built, and its gain is not known.** These reasons come from reading.

- A profile would have to be committed. It names functions by symbols that change with the compiler's version and with dependencies' features, so it would go stale without a word.
- `-C profile-use` takes a path, and Cargo runs the compiler in each dependency's own directory. So the path must be absolute, which a checked-in `.cargo/config.toml` cannot give.
- Stable Cargo cannot give a flag to one profile only.

It suits a published binary, made by a job that builds, runs `farm.toml` and builds again. The project publishes none yet.
