Fixed in the SDKs. **T1814: an upgrade left its data in the new version's memory, so every later base was twice the size.**

- **Cause.** The app reads the data into a buffer, builds its state, and frees the buffer. WebAssembly memory never shrinks, and a base leaves out only pages of zeroes.
- **The export** leaves nothing. It runs in an instance that is thrown away, whether or not the upgrade succeeds.

## Fix
- Rust: the SDK owns the buffer, and wipes it.
- C and JavaScript: the app or the engine owns it. `sdk/c/wipe.c` wraps `free`, and wipes the buffer, and any other block of over 64 KiB that is freed before the next payload. That covers the text which a JavaScript app decodes before it parses.

The host does nothing new, so old logs replay as they did, and the wiping is replayed like any other write.

## Options
- **The host wipes what `payload` wrote**, behind a mark on the tape. That would cover modules that are already built, but it cannot know that the bytes are dead. A C app may read its state straight into place, and a JavaScript app may keep the array.
  Those leave the same memory and make the same calls as an app that has freed its buffer. It would destroy their state.
- **Bases store a repeated range once.** The data is seldom the state byte for byte, and never aligned with it.
- **Wiping every large block that is freed, always.** An app that takes a large scratch block for each turn and touches little of it would pay for all of it.
- **A host call that reads the data in pieces** needs no buffer, and is the only cure for the second item below. Every app would have to be rewritten to use it. It is not built.

## What is left
- A module that was built with an earlier SDK still leaves the data when it imports. Only the new version matters: a session shrinks at its next upgrade to a module that has the fix.
- The new version's `memory_mib` must still hold the data and the state together, and hosts still reserve that much.
- In Rust, copies that the app's own `import` makes and frees are not wiped.

The tests are in `crates/cli/tests/authoring/imports.rs`, for `cargo xtask test-apps`. The case is `audit/cases/run T1814`.

## A second reading
A model that had not written the argument found no safe rule for older modules. An app that has freed its buffer and one that keeps it leave the same memory and make the same calls, and their next turns are not known.
A host could recognise the code of one SDK's builds, but a wrong match would destroy state. The harm is size alone, and rebuilding ends it. So this is an upgrade step, and neither a fault nor an open bug.
