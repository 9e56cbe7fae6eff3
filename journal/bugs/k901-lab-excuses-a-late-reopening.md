Open. **K901: The lab calls promise 11 "kept" where it has stopped checking it.**

**Promise.** Q140 ("kept" only if the run could have broken it). record.md: a fault is `fatal` if "every copy of some data is destroyed".

**Trigger.** `kill` of a `pair` with `disk = "torn-base"`. The case then stops the lab's hosts for 14 s by signal, to stand for a late reopening. The session reopens and serves every input, so no data was destroyed.

**Harm.** Promise 11 is "kept", with a gap of 17.5 s. With `disk = "kept"` the same gap is reported. The case has `timing = false`, so it shows the verdict's words and not the exit status.
Seen once each: a crew or a pair `emptied` gives PASSED with promises 4 and 11 "kept", though the session never served again.

**Cause.** `crates/lab/src/faults/excuse.rs:48` makes any disk but `kept` on a majority fatal. `crates/check/src/service/rare_refusal.rs:50,74` then skips the check for the rest of the run, and counts nothing as unchecked.

**Runs.** 3 of 3. The control passed 3 of 3.

**Fix to try.** Count each refusal that a fatal fault excuses as unchecked. End the excuse once the session has served again.

Found by a tester who followed up others' leads.

## Test
`audit/cases/run lab_excuses_a_late_reopening`. Line numbers above are those of `193c9407`.
