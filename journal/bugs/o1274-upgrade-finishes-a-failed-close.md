Fixed. **O1274: the upgrade deletes inputs that were acknowledged after a forced close had failed under `193c9407`.**

- **Promise.** B12, and CHANGELOG.md: "A forced close that failed deletes nothing later".
- **Trigger.** Under `193c9407`, `close --force` reaches one voter and one station, and exits with 1. The other two acknowledge 20 inputs. Everything is stopped before the partition heals, and started with the new build.
- **Harm.** The session is deleted on all hosts, its client is told `discarded`, and it cannot be saved.
- **Cause.** That release recorded the failed close at the station in the form that now means that it succeeded. If the close reaches no station, nothing is lost.
- **Runs.** It failed with both binaries live and from the archive. The control passes.

Found by the tester of the operator's tools.

## Fix
The stored value keeps the meaning that it really had: somebody tried to close the session by force. It still shuts a crew out. Only a new value, which is written once a close has succeeded, has hosts delete anything.

## Cost
A host that missed an earlier release's forced close keeps its data until the command is repeated.

## Test
The case failed without the fix.

    audit/cases/run O1274
