Fixed. **T1380: a plain `resume` during an ordinary recovery asks for `--accept-loss`, although the session then confirms itself.**

Reported as a lead, and reproduced by the fixer of the commands. The command exited with 1 in the 2 s in which clients may object. That teaches operators to accept losses.

## Cause
It took every unconfirmed state for one that needs an operator.

## Fix
Without `--accept-loss`, it first waits while the recovery could end by itself, for 5 s or half of `--wait`.

## Cost
While a host, a station or the service is silent, the command says so that much later.

## Test
`audit/cases/run T1380`.
