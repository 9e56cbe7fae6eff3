Open. **O926: After the upgrade, a session whose service address bf8c219 could call loses every effect.**

**Promise.** Q130 (clients and services carry on), Q58, Q8 (unanswered effects are never deleted). CHANGELOG.md says only that an address "must be a valid URL", with nothing under "What to do", and nothing of running sessions.

**Trigger.** A bf8c219 session whose `service` has a character in its path that is not strictly URL syntax, such as `http://host:7200/farms[7]`. It works there. Upgrade by CHANGELOG.md. No fault.

**Harm.** The three committed effects that were unanswered at the upgrade, and each later one, are answered by the host itself and never sent (the service had 2 of 6). `status` exits with 0.
It cannot be mended: `session upgrade` refuses the same address ("must be a valid URL") and any other ("must be granted the same service"), so the app cannot be upgraded at all either.

**Cause.** `crates/host/src/service/http.rs:141` substitutes a 403 whenever `is_service_url` (`crates/membrane/src/manifest.rs:279`) sees any syntax violation, though only a bad host or port is dangerous. Line 210 also stops asking the service's position.

**Runs.** 4 of 4. Control: 0 of 4.

**Fix to try.** For stored bundles check only the host and port. If an address really cannot be called, hold the effects as a stuck call, and let an upgrade replace it.

Found by the tester of the operator's tools.

## Test
`audit/cases/run upgrade_drops_effects_of_a_lax_address`. Line numbers above are those of `193c9407`.
