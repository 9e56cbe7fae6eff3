Fixed. **O1650: `resume --accept-loss` cannot reopen a restored session whose stations have lost a record, if it has a commit that none has noted.**

- **Promise.** That command reopens a running session whose record is lost (O1405).
- **Harm.** It fails with "the hosts of session … have not recorded who owns its state".
- **Cause.** The command first names the session as its state's owner. The source answered that only once a station had noted its commits, and none does before the command's next step.

The tester of stations met it once in the control of [O1610](o1610-suspended-original-blocks-its-copy.md). An input that is sent while the stations are down brings it about.

## Fix
A source that waits for the operator's word reports its own session's ownership without a note, as a recovered one does. Giving the state to another still needs one.

    audit/cases/run O1650
