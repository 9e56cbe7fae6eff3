Fixed. **H20: a host whose compiler was killed again and again waited up to a day before it tried that module again,** even after a restart. Its sessions could not load meanwhile.

## How it showed
Found by a tester of the fix of [H1](h1-module-takes-hosts-down.md), by reading. The long wait has not been shown with real hosts.

## Cause
The wait after an interruption doubled up to the same limit as the wait after a refusal.

## Fix
It doubles only up to 30 s.

## Cost
A host that is short of memory starts a compiler that may be killed twice a minute for each such module.

## Tests
`a_host_soon_compiles_again_however_often_its_compiler_has_been_killed`, which found a wait of 86,400 s without the limit.

## Attacks
Three real hosts had every compiler killed for 100 s after a restart. They came to try once in 30 s, and served the session 22 s after the killing ended.
