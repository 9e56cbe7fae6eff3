Fixed. **O38: what a restored app sent before its clients had joined again was dropped.**

## How it showed

Found by a tester of the operator's tools.

A WASI command was saved while it worked on an acknowledged input. The restored one printed the result to nobody. No client can be there in time, since its token needs the new id.
A tester of the clients found the same. Other apps lost what they sent when a timer was due or an inherited effect was answered.

## Cause

A restore empties the ledger's clients, and an output for a client without an account goes nowhere. The app still knew its clients, and a command still had the mark that one had joined.

## Fix

A restored ledger has an empty account for each of the original's clients. It is away, and collects outputs. For every other purpose the client has not joined: it cannot confirm a recovery, and the app is told when it does join.
A command's writes block again until a client joins, since that may be one with another number.

## Cost

One field in an account. A client of the original that stays away from the restored session until it expires, or until 32 MiB wait for it, is now refused under that number, as it would have been by the original.
If nothing was sent to it, it can still join at any time.

## Tests

Case `restored_app_loses_output`, for a command and for a reactor. Without the fix, the clients got only `pong`, and only the second of two answers.
`a_restored_session_keeps_outputs_for_the_originals_clients_until_they_expire` covers outputs to one client, and expiry.

## Attacks

The first case was run again, and the bug did not show. A tester found two holes:

- A client of the original that was connected, and told to wait for room, expired as if it were away. That was [O35](o35-connected-client-expires.md) again. Its hellos now start its time away afresh.
  `client_waits_for_room` failed with `ending expired`.
- One that first came during a close was told `closed`, and not given what had been kept for it. That is fixed with [O30](o30-closed-without-its-outputs.md).

A command was closed and restored 71 times, and a JavaScript app 25 times, while they worked on inputs, with power cuts and an unreliable service. Every result reached the client once.
