Fixed. **O89: an upgrade reported a JavaScript input as failed if its handler had not returned after 0.5 s, although its work was in the new version's data.** Such an upgrade is now refused, unless the operator accepts that report with `--fail-unfinished`.

## How it showed
Found by a tester of an earlier fix.

With no fault, a handler stored its note and slept, and the session was upgraded. The new version had the note, and the input was reported as failed.
So was one that `exportData` woke, which had stored its note and answered, and had only to return through two `await`s.

## Cause
A waiting handler cannot pass to the new version, and its earlier turns cannot be undone, since other inputs have seen them. [O72](o72-export-handles-a-failed-input.md) spares only a handler that has returned.

## Fix
An upgrade holds new inputs and waits up to 0.5 s for the unfinished ones, while timers and answers run. With handlers that stored and then slept for 0.2 s, three upgrades had reported 30 inputs, and now report none.
It waits no longer because clients whose inputs are held complain after 0.6 s, and are refused after 1.8 s, which the upgrade itself also counts towards.

If any input is still unfinished after the export, the upgrade fails. The export ran on a duplicate, so the old version carries on as it was, with its handlers still waiting. That holds for any app that uses `input_continues`.

No upgrade that goes ahead can give the right report. One handler stores its note and then waits. Another counts the request, waits, and would then store its note. Each has changed the state and waits for the same thing, and only the app knows which change was the work.
But an app with a long poll, or with a handler that hangs, would never be upgraded, and an upgrade is its only repair. So `--fail-unfinished` does what every upgrade used to do, and the refusal says what that risks.
Those reports say that the input was not undone ([O93](o93-failed-does-not-say-undone.md)). An app avoids the flag by ending its long polls in `exportData`.

Running a woken handler's last jobs after `exportData` has its result is what lost notes in [O56](o56-upgrade-between-two-steps.md). Running them on a further duplicate and comparing the exports was not built. It would spare only the second of the two inputs above.

## Cost
An upgrade pauses inputs for up to 0.5 s more if any is unfinished. If one still is, it also pauses them for the export, and is then refused. That includes a suspended session, whose inputs cannot finish.
The flag is a new request, `UpgradeFailingInputs`, at the end of the list, which earlier hosts cannot decode. The log is unchanged, since only the source decides.

## Tests
`an_upgrade_comes_before_its_handler_returns` and `the_export_wakes_a_handler_that_awaits_its_work` in `audit/cases/javascript/js_inputs_are_accounted_for.py` failed without the refusal. Both now also demand that no input is reported, and go on to upgrade, with the flag and without.
So did `an_upgrade_fails_and_changes_nothing_if_an_input_is_unfinished_after_the_export`. The story `an_upgrade_holds_new_inputs_until_those_that_await_an_answer_are_finished` failed without the wait.
The cases of H23 and O56 upgrade over unfinished inputs on purpose, and now give the flag.

## Attacks
With the wait, four upgrades of a module whose inputs each stay unfinished for 0.2 s failed none, where the build before failed 40. With a long poll, killing the command, moving the session or restarting the source during an upgrade left no input held, and every count was right.

With the refusal, a handler that the refused export had woken left no output, was woken by a later input, and was stored once. The cases of O72, whose export ends its handler, need no flag.
A tester restarted the source 0.3, 0.7 and 1.2 s into upgrades without the flag, while an input was unfinished. None went through, and no input was reported as failed. Once it had finished, an upgrade carried its work over once.
The tester found the changed cases as strict: those that were given `--fail-unfinished` run what they ran before, and the two of this bug now also demand the refusal.
