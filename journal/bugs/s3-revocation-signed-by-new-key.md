Fixed. **S3: a host that missed `authority add` ignored later revocations.** It went on serving a revoked operator and a revoked token.

## How it showed

Found by the independent review of `171906a`.

`audit/cases/configuration/revocation_signed_by_new_key.py` adds a key and revokes with it while one host is down.

## Cause

Peers offered only the newest version, which the new key had signed, and had dropped the one that introduced that key. When the offer failed, the host counted itself as caught up.

## Fix

Offers keep every version that adds a key, and the one in which each retired key added its successor.

A host that hears of a peer with other revocations or keys now holds its clients and operators until it has them, whether it has just started or not (`host/src/configuration/admission.rs`). One peer can hold it for 0.4 s, or 3 s as it starts,
and once a minute at most. If two hosts stay ahead for longer, it serves nobody and says so. An operator can still give it a configuration.

During those first moments it still exchanges the log with other hosts.

## Cost

A revocation can pause a client until its next hello. With four hosts on a busy machine and 20 revocations, a client's longest wait was 92 to 97 ms in three runs, against 57 ms in one run before. There were no refusals.
Stamps are longer, and offers hold one more file for each key that the cluster has had.

## Tests

`a_host_that_missed_a_new_key_takes_the_revocations_that_it_has_signed` printed "gave up waiting until it has caught up" without the fix. `a_process_that_has_missed_any_number_of_keys_can_follow_a_peers_offer` and the tests in `admission.rs` have the rules.
In the first case every host now has the newest version, and refuses the operator and the token.

## Attacks

The first case was run again, and fails on the unfixed build. A host that is frozen or cut off, and not restarted, could miss a change for good; S2 has that and its fix.
By reading, a revoked host can exchange the log with one that has just started, for the round trip that it takes to hear from a neighbour, or for as long as none answers. That was left, as the first of S2's limits.
