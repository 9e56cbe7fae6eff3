Fixed. **O1307: the example systemd units could leave a host stopped, or start it without its disk.**

Noticed by reading, while other bugs were being fixed. The units have not been run under systemd.

## Cause
They kept systemd's defaults. Those do not wait for a data directory's mount, stop restarting a service that fails too often, allow 1,024 open files, and stop a whole service when the kernel kills one of its processes for lack of memory.

## Fix
Both have `RequiresMountsFor`, `StartLimitIntervalSec=0` and `LimitNOFILE`. The host's has `OOMPolicy=continue`, since it compiles in child processes.

## Test
`audit/test_units.py`, which only reads them.
