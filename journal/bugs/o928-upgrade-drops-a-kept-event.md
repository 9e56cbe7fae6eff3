Open. **O928: The documented cure for a failing app silently drops the event that was kept for it.**

**Promises:** Q76 and Q101. app-interface.md: "If the app exports `statite_retry`, that event is not dropped", and "The new version gets the answers to unanswered effects". sessions.md: "After a failure of the app, resuming loses nothing", and "To fix an app that keeps failing, upgrade its suspended session and then resume it". O929 is about apps without `statite_retry`.

**Trigger:** no fault. The turn of a joining or an answer fails in an app that exports `statite_retry`, as every JavaScript app does. The operator upgrades the suspended session to a mended version, with no flag, and resumes it.

**Harm:** both commands exit with 0 and mention no loss, but neither version ever handles the event.
- JavaScript: `joined` never runs for that client, which is served from then on. It gets no checklist, and the app's list of the crew lacks it for good.
- Other languages: the service has applied a work order, and the app never gets its answer.
- By reading, a kept timer is lost in the same way.

A plain `resume` delivers both (the control).

**Cause:** `Wasm::discard` (crates/membrane/src/wasm.rs:361-381) marks the event as used up and keeps its only copy in `state.unfinished.events`. The upgrade checks only `unfinished.inputs`, and then resets all of `unfinished` (crates/membrane/src/wasm/upgrade.rs:92 and 102).

**Runs:** 4 of 4 for each form. The control passed 4 of 4.

**Fix to try:** carry `unfinished.events` over, with `failures` reset, and give them to the new version as ordinary events if it has no `statite_retry`. Or refuse the upgrade without `--fail-unfinished`, and name the event.

Found by the tester of apps and SDKs.

## Test
`audit/cases/run upgrade_drops_a_kept_event`. Line numbers above are those of `193c9407`.
