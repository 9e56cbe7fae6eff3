Fixed. **K901: The lab calls promise 11 "kept" where it has stopped checking it.**

**Promise.** Q140 ("kept" only if the run could have broken it). record.md: a fault is `fatal` if "every copy of some data is destroyed".

**Trigger.** `kill` of a `pair` with `disk = "torn-base"`. The case then stops the lab's hosts for 14 s by signal, to stand for a late reopening. The session reopens and serves every input, so no data was destroyed.

**Harm.** Promise 11 is "kept", with a gap of 17.5 s. With `disk = "kept"` the same gap is reported. The case has `timing = false`, so it shows the verdict's words and not the exit status.
Seen once each: a crew or a pair `emptied` gives PASSED with promises 4 and 11 "kept", though the session never served again.

**Cause.** `crates/lab/src/faults/excuse.rs:48` makes any disk but `kept` on a majority fatal. `crates/check/src/service/rare_refusal.rs:50,74` then skips the check for the rest of the run, and counts nothing as unchecked.

**Runs.** 3 of 3. The control passed 3 of 3.

Found by a tester who followed up others' leads.

## Fix
A fatal fault counts as an outage, from its beginning, once the session has served an input that was due after the fault's end. So the late reopening is reported, and later refusals are judged too.
If the session is still refused at the end, promises 4 and 11 are "not tested".

## Cost
A run in which a session survives such a fault and reopens late now fails.

## Test
`audit/cases/run lab_excuses_a_late_reopening`. Line numbers above are those of `193c9407`.
Also `a_fatal_fault_that_the_session_survives_excuses_no_more_than_an_outage`, and `a_session_that_never_serves_after_a_fatal_fault_has_not_kept_its_inputs_or_reopened`.
`a_session_that_stops_owing_nothing_keeps_its_promises` demanded "kept" of promise 4 after a fatal fault. It now demands that after an outage, and "not tested" after the fatal fault.
