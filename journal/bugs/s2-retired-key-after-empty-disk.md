Partly fixed. **S2: a host with an empty disk trusted the retired key again.** It did not rejoin, and the holder of that key could read a session through it. What remains needs a host that reaches nobody who has seen the retirement.

## How it showed

Found by the independent review of `171906a`.

`audit/cases/configuration/retired_key_after_empty_disk.py` replaces the key, and restarts one host with an empty disk and its first cluster file.

## Cause

Only the stored configuration knew of the new key. And a version signed by the old key with a higher number beat the one that retired it.

## Fix

- A credential carries its issuer's certificate, and a host believes that key without an introduction. If it is newer than the first key of its configuration, the host starts by accepting only that key. If the configuration lacks it, the host serves nobody until a peer has sent one that has it.
- Once a key is retired, nothing that it signed counts, and no key that it added. No key can retire one that it added, and no rival can retire the issuer of a host's credential (`cluster/src/authorities.rs`).
- `authority add` works although the holder of a leaked key has added one first.
- A host that missed every step has only the old key. Once two hosts have answered with a key that it lacks, or have said that its own is retired, it serves nobody on either port, and says what it needs in its log and in `/health`.

- Nor can the holder keep that host from asking by calling in its neighbours' names. A neighbour that is connected only from somewhere other than its address in the book is checked there every 5 s, by a handshake
  that offers no version, and so replaces no connection (`Endpoint::check_address`). Dialling it in the usual way would make two hosts behind address translation replace each other's connections for ever.
- `retire` signed again whatever the holder had changed, and a revocation among that was permanent. It now lists what the hosts have and the operator's file lacks, and needs `--other-changes keep` or `undo`.
  From `authority add` on, commands leave those changes out of that file, and the new key signs no revocation among them (`Change::amend`). Undoing them by default would silently drop another operator's revocations.
- A retirement could drop a revocation that had been confirmed. It now needs a majority of the hosts to answer, or `--without-majority`. While two keys are trusted, a revocation with the old one exits with 1 unless a majority has it,
  and one that is repeated with the new key is signed by that. Before, it was only sent again.
- A tester found that it still dropped revocations and layouts that were confirmed after it had asked the hosts, while it waited for a silent one. It now announces itself (`Call::AnnounceRetirement`), and then asks again.
  From then on a host takes what the old key signs, but does not confirm it. Declining the retirement instead would let the holder of a leaked key put it off for ever.

- **A host serves no operator until it has compared versions with a peer that it knew before,** after a start, a freeze or a minute alone (`host/src/configuration/contact.rs`). Until then it also takes offers only from such a peer, holds its bulk port, and sets aside messages in a known peer's name.
  So the holder can no longer read a session through it, or move its peers away. SIGHUP stands in for a peer for an hour, so the last host's sessions can still be saved.
- A peer is known by a key that follows from the half of its seed that renewals keep. Its certificate's key would not do: after every credential had been renewed during a power cut, no host would know any other. Nor would the fingerprint in its certificate, which the issuer chooses.
  A host also learns up to 64 keys from its peers, and dials those while its neighbours are silent. Otherwise the one survivor of a plane would need a person.
  At first each key was stored at once. A case then failed in which hosts were killed just after their first start, and one no longer answered operators, by all signs because it had stored only a peer that stayed down. So a host stores its first keys only once it has them all, or after 13 s.
- Every revocation exits with 1 unless a majority has it, whichever key signs it. That replaced two special rules. The announcement of a retirement is now on disk. A change of the hosts hands the former hosts' revocations on before those stop counting.
- Letting only the added key sign was considered. `retire` would still need a round to make sure that a majority knows of that key, which is the announcement, and commands that work today would fail.
- **[Stations keep confirmed changes](../majorities-and-lost-disks.md).** `retire --without-majority` asks them, so it keeps a confirmed revocation if any one answers. Hosts that have renewed their credentials, and missed the retirement together, hear of it from a station.

These remain. In each, the host sees the same in two histories, and must serve in one of them. The last four cases in `audit/cases/configuration/retirement_out_of_reach.py` run both histories of each row, and find the hosts' configuration and health equal.

| What remains | The history in which that is wrong | The history in which it is needed |
|---|---|---|
| Two hosts that missed the retirement, and reach only each other, accept the old key. So does one whose peer's own credential was stolen too | The key was retired through the others | The others are dead, the key is good, and these two are a crew that has to reopen within 5 s |
| A host that knows no keys believes the first peer that answers | It has an empty disk and an old credential, and the holder poses as a peer | The first start of a cluster |
| A holder who reaches a host while it is in touch can make that last, by having their own keys stored. That includes its first minute alone | The key has leaked, and is about to be retired elsewhere | The operator has issued a host a new credential |
| An unconfirmed revocation is dropped if no host that has it answers `retire`. With `--without-majority` a confirmed one can be, if every station that has it is silent too. The command that is at risk exits with 1, and the host logs what it drops | Another operator signed it | The holder signed it, to revoke every host for good (`nothing_that_a_leaked_key_has_signed_outlasts_its_retirement`) |

The first could be narrowed to clients by serving operators only in touch with a majority. But no revocation, save or `status` would then work on the smaller side of a partition, and each of 1,600 hosts would have to hear from 800.

## Cost

A host that is alone needs SIGHUP before it serves any command. Each host signs and checks about three challenges every 5 s.
While two keys are trusted, a renewed host that starts refuses the older for up to 1 s. A host's bulk port opens only once it has compared versions, which takes 1 s if a neighbour is down.
A host keeps a connection open to each of its three or four neighbours. One that is shut out and has also missed a change of hosts needs the cluster file and SIGHUP.
An operator whose file is out of date must choose at `retire`, even if nothing has leaked. A neighbour behind address translation costs a handshake every 5 s.
With half of the hosts silent, retiring a leaked key takes a second flag. A revocation that is repeated with the new key takes a version number.
A retirement takes two more rounds of calls. If it stops after its announcement, commands with the old key exit with 1 until it is finished.

## Tests

In `cli/tests/operator/leak.rs`:

- `a_host_with_a_new_credential_and_the_first_file_refuses_the_old_key_even_when_it_is_alone` and `a_host_that_missed_every_step_serves_nobody_and_says_what_it_needs`. Without the fix both printed "gave up waiting until it says what it needs".
- `a_leaked_key_is_replaced_while_hosts_come_back_with_their_own_disks`, and with `old_disks` and `empty_disks`. They have two cells under load, a host down at each step, rival versions, and a restart of every host.
  Without the fix they stopped at "the cluster trusts two keys already". With it, in one run of each, no client was refused, and the longest waits were 0.42 to 0.60 s.

`cluster/tests/files.rs` has the rules, and `a_bulk_port_that_is_held_admits_nobody_and_closes_its_connections` the port. In the first case, host 2 now rejoins by itself and the retired key reads nothing.

`the_old_key_cannot_keep_a_host_from_asking_by_calling_in_its_neighbours_names` printed "gave up waiting until it says what it needs" without its fix.
`retiring_a_key_undoes_what_its_holder_had_changed` was expected to fail with "the holder's revocation stands". It now has the holder move a host too, and demands the list and then the undoing. `retiring_a_key_can_keep_what_another_operator_had_changed` is the other choice.

Both cases in `audit/cases/configuration/retirement_drops_a_revocation.py` printed "was confirmed, and the retirement dropped it" without their fixes. The finder's race of twelve revocations failed before and passed three times after. It is not kept, since a copy of it passed twice without the fix.
`once_its_retirement_is_announced_the_old_key_has_no_change_confirmed` has the hosts' part. O82's case of a revocation with the old key through two hosts of four now expects it to exit with 1.

`a_host_that_missed_the_retirement_and_reaches_nobody_refuses_the_old_key` was expected to fail, and now passes. `audit/cases/configuration/host_misses_a_retirement.py` has a host that was down, one that was frozen, a holder who runs hosts at its peers' addresses, and a host whose neighbours stay dead.
`made_through_such_a_host_before_the_key_was_added` replaces `a_revocation_that_the_retirement_lacks_outlasts_the_key_that_signed_it`, which demanded what the last row above rules out.

## Attacks

Three holes were found. Each has a test in `leak.rs` that failed before its fix, and the fixes were then only read, with nothing found.

- An idle host that was frozen through every step never found out, and went on trusting the old key beside hosts that knew better. A host now calls its neighbours every 5 s, and at once when it has been frozen
  (`a_host_that_was_frozen_through_every_step_finds_out_without_a_restart`).
- A host that had found out still took a version of the old key that moved its peers to other addresses, where the holder could answer for them. It now takes none that moves, adds or revokes a host, except from its own file
  (`the_old_key_cannot_rid_a_host_of_the_peers_that_have_shown_it_to_be_out_of_date`).
- A peer with a foreign key counted against a host for ever, even once revoked, so that the next one shut it out alone. A revoked or removed peer no longer counts, and a lone refusal lapses after a minute
  (`a_peer_that_has_been_revoked_does_not_count_among_those_that_shut_a_host_out`).

Restarting every host at once, with one, two, three and all four renewed, reopened the session each time. Rival chains of keys were only read, and nothing was found.

A tester read `--other-changes` and found nothing, and checked that `retiring_a_key_undoes_what_its_holder_had_changed` demands all that it did before. A retirement on bare mount points held ([S11](s11-revocation-on-a-bare-mount-point.md)).

Another tester wrote a revocation into the cluster file and applied it with the old key, through one host of three. That exited with 0, and a retirement through the other two dropped it. `apply` now exits with 1 there, as `revoke` does.
`written_into_the_file_and_applied_through_a_host_that_the_retirement_misses` failed before that.
Six retirements without `--force`, each amid 30 revocations with the old key, lost none that was confirmed, and nor did one more run of the finder's races. A retirement that was killed before it had changed the file was simply repeated.
One that stopped after its announcement, to list another's change, said that nothing was changed, although the old key's next revocation then exited with 1. The new key's was confirmed, and a second `retire` kept both.
`once_its_retirement_is_announced_the_old_key_has_no_change_confirmed` failed in a build whose hosts ignored the announcement.

## A retired key's operator saved a session, with both stations up

Found by a review of the code and the journal. Two hosts were down during `retire --force`, and returned with their old credentials while the other three were down. This form is fixed.

**Cause.** The stations refused those hosts during the handshake. Anybody can end a handshake, so the hosts learnt nothing.

**Fix.** A station calls such a host again from an endpoint that accepts only retired keys, and sends it the stamp of its configuration (`cluster/src/retirement.rs`).
A host that knows the stamp's key as an added one then serves nobody until it has a new credential. Sending the whole configuration would be simpler, but would give it to the retired key's holder.
Serving the older key's operators only after hearing from a majority or a station was rejected: the holder can pose as a station, and most hosts of a large constellation hear from neither.

**Two more forms** were found by reading, and then reproduced and fixed.
- A station whose disk was newer than the retirement had only the old key's fingerprint, and could not make the call. It now calls whoever *claims* a retired key, unchecked. That endpoint sends only the stamp, and believes nothing.
- A host that had been told forgot it at a restart, and served the old key while the stations were down. It now stores it.

**Cost.** Up to two more handshakes a second from each station, for each such host in range. While two keys are trusted, one station can shut out the hosts in its range that have not been renewed, and a restart no longer undoes that.

**Test.** `audit/cases/run retired_key_reads_a_session`. Each form saved the session without its fix.

## What is beyond any design
A host cannot refuse a retired key while nobody whom it reaches has seen the retirement, and it has to serve in the same state if there was none. That is the table above. Only a time limit on the key would end it, at the price of every long partition.

## Hosts that missed `add` too
Such a host knew only the old key, so it refused the station that came to tell it.

**Fix.** `add` has the old key sign the new one (`net/src/endorsement.rs`), and every later cluster file keeps that in `endorsements`. A station's notice carries the chain of them, in its handshake and again beside its stamp.
A host lets in a station whose issuer that chain leads to from a key that it trusts, and believes a stamp whose key it leads to. It takes no configuration that way, and trusts the new key for nothing else.
A process keeps the first genuine endorsement of each key, so neither a rival version nor the holder of the old key can remove one. A file without the field is signed and read as before.

| Option | Outcome |
|---|---|
| Believe a handshake that the host has refused | Rejected. Anybody could shut a host out |
| A station keeps its old credential for this call | Rejected. That puts a secret in its data directory, and does nothing for a station that is new or emptied |
| Send the signed version that added the key | Rejected. It gives the configuration to the retired key's holder, is too large for a handshake, and is in no later cluster file |
| Believe any station whose stamp has an unknown key | Rejected. One stolen station credential could shut out every host in range, with no replacement under way |
| An X.509 cross-certificate | Rejected. It gets the station through TLS, but does not give the new key's fingerprint, which the stamp has |

**Cost.** About 1 kB in the cluster file for each replacement. A stranger's handshake can cost one more signature check for each genuine endorsement, and one for a forged one.

**Left alone.** A key that an earlier release added has no endorsement until `add` is repeated, which needs the old key. A handshake carries the last 12.

**Tests.** `from_hosts_that_missed_the_new_key_too` was expected to fail, and now passes. `from_hosts_that_missed_two_keys_beside_emptied_stations` needs a chain, and has it only from the cluster file.

## A second reading
A model that had not written the argument read it and the code, and ran nothing.

**It holds for a host that reaches nobody who has seen the retirement.** That host has no message by which to tell, and a time limit on keys would stop every long partition. That form belongs in the fault model.

**More than that was left.** Two hosts that missed the retirement vouch for each other. If they reached exactly one host that had it, and no station, they still served the retired key: a refusal counts only from two hosts, and only stations sent the notice.

## One renewed host is enough
**Fix.** A host with a valid credential sends the stations' notice (`cluster/src/retirement.rs`), and it is believed of a host whose credential is from a later key.
- It calls a host that it has dialled and found to claim a retired key.
- It also calls a host from whose listed address a handshake has failed, once any key is retired. A host dials the next two and only the previous one, so the one that knows may never dial it. And one that missed `add` ends the handshake before it shows its certificate.
- The second endpoint has the first one's instance number. Otherwise it would be refused as a second process with that credential.

| Option | Outcome |
|---|---|
| One refusal shuts a host out | Rejected. A host that missed `add` cannot check who refuses it, so anybody on the path could do that |
| Believe a notice from any host | Rejected. During a replacement, one stolen credential of the old key could shut out every host that is not renewed |
| Dial back, and notify only what that finds | Rejected. Two hosts that have each retired some key would dial each other for ever |
| Dial the previous two hosts | Rejected. It misses a former member of a crew that is no neighbour |

**Cost.** One renewed host can now shut out those that are not renewed, as one station could. Each notice takes a thread, at most 64 at once.

**Left alone.** A host behind address translation is told only by those that dial it. A host that has been told does not pass that on, since its credential is of the retired key.

**Tests.** `from_hosts_that_reach_one_renewed_host_and_no_station` and `from_hosts_that_missed_the_new_key_and_reach_one_renewed_host` saved the session without the fix.
