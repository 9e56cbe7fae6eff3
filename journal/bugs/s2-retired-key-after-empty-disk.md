Fixed. **S2: a host with an empty disk trusted the retired key again.** It did not rejoin, and the holder of that key could read a session through it.

## How it showed

`audit/cases/retired_key_after_empty_disk.py` replaces the key, and restarts one host with an empty disk and its first cluster file.

## Cause

Only the stored configuration knew of the new key. And a version signed by the old key with a higher number beat the one that retired it.

## Fix

- A credential carries its issuer's certificate, and a host believes that key without an introduction. If it is newer than the first key of its configuration, the host starts by accepting only that key. If the configuration lacks it, the host serves nobody until a peer has sent one that has it.
- Once a key is retired, nothing that it signed counts, and no key that it added. No key can retire one that it added, and no rival can retire the issuer of a host's credential (`cluster/src/authorities.rs`).
- `authority add` works although the holder of a leaked key has added one first.
- A host that missed every step has only the old key. Once two hosts have answered with a key that it lacks, or have said that its own is retired, it serves nobody on either port, and says what it needs in its log and in `/health`.

Three things remain by design. What the holder changes before the key is retired is signed again by `retire`, because it cannot be told from an operator's change, and a revocation among it is permanent.
A host that missed the retirement and reaches nobody who knows of it accepts the old key. And a host with only the old key can be kept from finding out by a holder that calls in every neighbour's name before it has dialled them.

## Cost

While two keys are trusted, a renewed host that starts refuses the older for up to 1 s. A host's bulk port opens only once it has compared versions, which takes 1 s if a neighbour is down.
A revocation that only the old key has signed is lost if no host that has it answers `retire --force`.

## Tests

In `cli/tests/operator/leak.rs`:

- `a_host_with_a_new_credential_and_the_first_file_refuses_the_old_key_even_when_it_is_alone` and `a_host_that_missed_every_step_serves_nobody_and_says_what_it_needs`. Without the fix both printed "gave up waiting until it says what it needs".
- `a_leaked_key_is_replaced_while_hosts_come_back_with_their_own_disks`, and with `old_disks` and `empty_disks`. They have two cells under load, a host down at each step, rival versions, and a restart of every host.
  Without the fix they stopped at "the cluster trusts two keys already". With it, in one run of each, no client was refused, and the longest waits were 0.42 to 0.60 s.

`cluster/tests/files.rs` has the rules, and `a_bulk_port_that_is_held_admits_nobody_and_closes_its_connections` the port. In the first case, host 2 now rejoins by itself and the retired key reads nothing.

## Attacks

None yet.
