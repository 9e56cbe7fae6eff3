Open. **O931: An upgrade silently abandons a JavaScript `start` or `joined` that is still waiting.**

**Promises:** Q101 and Q102. javascript.md lists `start` and `joined` among the handlers, says "A handler may be `async`", and then: "An upgrade ... waits up to 0.5 s for the handlers. It is refused if any has not returned".

**Trigger:** `start` or `joined` awaits an effect, such as fetching the checklist, while the service answers 503 or is slow. The operator upgrades, with no flag.

**Harm:** the upgrade exits with 0. The handler never finishes, its answer is ignored, and the new version gets neither `start` nor `joined` again. The session serves for good without its checklist, and neither the client nor the operator is told. During `input`, the same upgrade is refused (the control).

**Cause:** only `handle` notes a waiting handler (sdk/js/prelude.js:179-213). The promises of `start` (line 171) and `joined` (line 202) are not kept, so `exported` (line 265) and the host's count (crates/membrane/src/wasm/upgrade.rs:92) do not see them.

**Runs:** 3 of 3 for each form. The control passed 3 of 3.

**Fix to try:** keep those promises, and have `exported` throw while one is pending. `--fail-unfinished` must then overrule that, so it needs a host call. Or export the clients whose `joined` is unfinished, as for an app that has not loaded, and run it again.

Found by the tester of apps and SDKs.

## Test
`audit/cases/run js_upgrade_abandons_a_handler`. Line numbers above are those of `193c9407`.
