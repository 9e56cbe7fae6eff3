Fixed. **H1300: `log_cache_kib = 9223372036854775807` made hosts panic.**

A tester saw it once, and left it as a lead.

## Cause
No number in `host.toml` was checked. Sizes and times overflowed where something was added to them, and `cores = nan` limited nothing.

## Fix
A host refuses to start with a value out of range, and names the setting and its range (`HostConfig::check_ranges`). The four delays under `[protocol]` may be up to 1 s, `datagram_bytes` 1 to 65,536, and the three sizes of logs 1 PiB. A file that had more must be corrected.

## Test
`audit/cases/run H1300` tries each setting beyond its range, and serves and drains with the largest sizes and times.
