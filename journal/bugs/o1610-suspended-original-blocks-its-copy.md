Fixed. **O1610: when stations have lost a record, a suspended original makes `resume --accept-loss` of its copy fail.**

- **Promise.** That command reopens a running session whose record is lost (O1405), and a reason is true.
- **Trigger.** A suspended session is saved and restored, and is kept. Both stations restart, one on a new disk.
- **Harm.** The command says that the original can still emit, and advises restoring the original's save, which lacks the copy's inputs. `add-stations --disks-are-current` works, but is the operator's word that no such session was restored.
- **Cause.** `of` in `node/state.rs` reports `Unmarked` in place of `Suspended`, so `SessionSurvey::may_run` is true.
- **Runs.** It failed in 3 runs of 3. The control passed twice. In its third run `resume` failed with "the hosts of session … have not recorded who owns its state", which is [O1650](o1650-resume-waits-for-a-note-that-needs-it.md). It passes on the build before that fix.

Found by the tester of stations.

    audit/cases/run suspended_original_blocks_its_copy

## Fix
`resume` and `restore` pass over another copy that waits for the operator's word, if its own record names another owner. The state stays as it is, since `add-stations --disks-are-current` must find that copy too.
