Fixed. **O44: a repeated `cluster authority retire` said "the cluster has one key", while every host still trusted two.**

## How it showed
Found by a tester of the operator's tools.

`audit/cases/configuration/retire_that_no_host_heard.py` retires a key while the hosts are down, starts them, and repeats the command.

## Cause
The first run had changed the operator's cluster file, and the second judged by that.

## Fix
If the file has retired a key and no host is known to have its version, the command says so and sends that version again.

## Cost
None.

## Tests
The first case, which failed with "hosts have versions [2, 2, 2], and it says: the cluster has one key".

## Attacks
It was repeated with no host up, which failed, and with one of three up, which succeeded. The others then got the version from that one. Once a host has it, a repeat says that the cluster has one key, and fails.
