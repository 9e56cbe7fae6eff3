Fixed. **R89: a client that had been told `unreachable` was not told when the reason became `recovering`.** So it could not know that the session was waiting for its hosts, or for the client itself.

## How it showed
Found by a tester of the clients. Every host is down for 2 s, and one comes back. The client goes on saying that no host in range serves the session, which is also what it says of one that never existed.

## Cause
The client reported only the first refusal of an outage, unless a later one was final or needed an operator.

## Fix
`unreachable` and `no_host_in_range` are the client's own guesses. The first reason that a host gives replaces either (`client/refusal.rs`), which also covers `overloaded` and `too_many_clients`.
A guess never replaces a host's reason, so a host that comes and goes causes no stream of refusals.

## Cost
One outage can bring one more `refused` message.

## Tests
`a_client_that_was_told_unreachable_is_told_once_that_the_session_is_recovering` fails without the fix.

## Attacks
Its author ran fresh simulator seeds, plain and harsh.
A tester brought one real host back after 2, 3 and 10 s, and the client was told `recovering` 2.1 s later each time, which the earlier build never says. A host that ran for only 2 s at a time changed nothing that it was told.
