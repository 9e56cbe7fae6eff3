Fixed. **O1080: a stranded session was called missing.**

An independent tester of the operator's tools showed it on real processes at `193c9407`. The report and its case were lost, so the present case was written from the title.

## How it showed
After `apply --force` had removed its cell, commands said that the session's hosts had none of its data, and advised `close --force`. All three disks had it.

## Cause
A host of the last crew counted as silent only if it had been asked and had not answered. One that is not in the configuration is never asked, and so counted as having nothing.

## Fix
Such a session is `stranded`, and commands name the hosts and the cell to put back.

## Cost
`state` in `--json` has one more value.

## Test
`audit/cases/run O1080`.
