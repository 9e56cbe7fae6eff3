Fixed. **S1: a renewal renewed every copy of a host's old credential.** The holder of an expired credential of a retired key joined a crew and got the session.

## How it showed

Found by the independent review of `171906a`.

`audit/cases/configuration/expired_host_credential_revived.py` takes a host's new certificate from the first half of a handshake, and puts it with the old private key.

## Cause

`keys renew` kept the private key, so that a revocation would cover renewals. But a host shows its certificate to any caller.

## Fix

A renewal has a new key. Its certificate names the first key of its line, and revocations go by that, so they still cover renewals.

Reading found a second way. Both ends of a connection signed the same challenge to present a renewal, so a copy of a host's old credential could connect to that host and send its renewal back. Each end now has its own challenge. `a_renewal_that_was_signed_for_the_other_end_of_the_connection_is_not_taken` fails if they share one.

The first fix drew a wholly new seed. The key for stateless resets comes from the seed, so the first restart after a renewal went unnoticed for 3 s, and
`a_source_with_a_wrong_clock_refuses_no_good_credential_and_accepts_no_expired_one` failed in both of two runs. A renewal now keeps 16 of the seed's 32 bytes, from which that key comes. The other 128 bits are as strong as Ed25519 itself.

## Cost

The protocol's version is 3, and this build does not speak 2: hosts, terminals and commands are upgraded together. Credentials and tokens also carry the cluster's certificate, and are nearly twice as long.
Those of earlier builds are still read. One that an earlier build renewed shares its key with its predecessors until it is renewed again.

## Tests

`an_old_copy_of_a_credential_cannot_use_the_certificate_of_its_renewal` in `net` fails on its last assertion if a renewal keeps the seed. In the case above, the thief's host now does not start, with `KeyMismatch`.

## Attacks

The case in `audit/cases` was run on the unfixed build, where the thief joined the crew, so it carries its faults over. Its first form no longer sets up, since it offers version 2 and expects the thief's host to start.

The half of the seed that renewals keep is used only for stateless resets. So the holder of an old copy who also sees a host's packets can end its connections, though not read or forge anything. That was found by reading, and left.
