Fixed. **O3: a save's log had no checksum.** With one flipped bit it replayed and restored, with an input that nobody had sent.

## How it showed

Found by the independent review of `171906a`.

"crack 10 mm" became "crack 00 mm" in `turns.log`, and the restored session served that. The case is `audit/cases/saves/save_with_a_flipped_bit.py`.

## Cause

The base, the bundles and the summary had hashes, and the log had none. A replay compares outputs, effects and samples of the state, which an input need not change.

## Fix

The summary has the BLAKE3 of every other file. `replay` and `restore` check them all before they run anything, and name the file that differs.

## Cost

A save now has a version, which is 2. An older save is refused with a message that says to use the build that made it. Each file is read once more when it is saved and when it is used.

## Tests

`a_flipped_bit_in_any_file_of_a_save_is_refused_with_that_files_name`, in `crates/cli/tests/operator/saves.rs`. Without the check, it printed `5 turns agree with the log`.
The first case now ends with `turns.log is damaged (it does not match its hash)`.

## Attacks

The first case was run again, and the bug did not show. The test that tampers with a log now checks both that the hash refuses it and, once resealed, that the replay names the turn. Nothing else was tried.
