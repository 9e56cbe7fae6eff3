Fixed. **R29: a former crew did not ask hosts that were added after its disks were copied, and served beside the real one.**

## How it showed
Found by a tester of the operator's tools. Three hosts were added and the session moved to them. Then [R1](r1-former-crew-forks-a-session.md)'s faults hit the first three. About 1,360 turns had two values, although the real crew had no fault.

## Cause
A census lists hosts from the configuration, which is on the same old disks. Added hosts called their neighbours only every 5 s, and a confirmation took 0.3 s. Nothing was asked after it.

## Fix
[Stations](../stations.md) have the later marks, whichever hosts made them. Their records also name any station that was added, so an old configuration hides none of those.

`while_the_added_hosts_are_silent` in `audit/cases/recovery/former_crew_with_an_old_book.py` passes with the same faults. `hosts_with_an_old_configuration_ask_a_station_that_was_added` has the same for stations.

## Before there were stations
The rest of this page is about hosts alone. Rules and tests that it names may have gone.

- A host with a new disk holds a confirmation up until it has run for 10 s, by when an added host that is up has called.
- The census goes on after the confirmation. Each source of a recovered session looks every 5 s for hosts that it has not heard from, and one that knows of a later commit [stops the crew](r26-former-crew-confirmed-without-the-later-disks.md).
  If two crews are serving and each has what the other lacks, both stop, and an operator chooses.
- A client's hello has the version of its signed configuration. If a client that could confirm the log has a newer one than the source, the recovery waits until the source has it too, and has asked the hosts that it lists.
  At first any newer version did so, and a lost revocation held a sound crew (`a_revoked_client_is_cut_off_and_stays_so_when_every_host_has_forgotten_the_configuration`). The hello now has a hash of the sky and addresses too, which must differ.
  A census also lists its hosts anew as soon as the configuration changes, where a confirmed crew took up to 5 s.

- With old disks alone, the former crew still served for up to 5 s beside a real crew that had no fault. So once a configuration has been changed, each host calls its neighbours four times a second,
  and no recovery in a signed cluster is confirmed until a second after the first answer of each host that has just started. In four runs the configuration came within 0.1 s of the start.

What is left: if no client that returns has heard of the change, the former crew serves while no host that knows of it can reach one of the former crew's. Its hosts, their files and its client's terminal are then exactly as after a power cut
in a cluster that never grew. No wait of fixed length outlasts that silence, and to refuse in both is to need an operator after every power cut.

### Cost
A recovery after a restart takes up to a second longer, in any cluster whose file is signed. Once that file has been changed, each process sends up to 16 empty datagrams a second, and dials a neighbour that is down without pause.
So more clients are refused for a moment after a power cut. Five runs of the audit's plan `rot` on a busy machine had 14 to 29 refusals as `recovering`, against 4 to 8 before.
A recovery takes up to 10 s longer if a host has come back with an empty disk over 5 s after the crew stopped. After a recovery, each new source asks every host near the site once, until an operator has accepted a loss.
A hello is a byte larger. A client that the log knows can hold a recovery for an operator by claiming a version, as it can by disputing the log.

### Tests
`audit/cases/recovery/former_crew_with_an_old_book.py`: `hosts_were_added` failed with "both serve", and `once_they_answer` with "the former crew goes on serving". `one_new_disk_holds_a_recovery_up_for_ten_seconds_and_needs_no_operator` has the wait.
`while_they_are_silent_and_the_terminal_has_heard_of_them` failed with "the former crew serves".
`no_disk_is_new` broke that demand in three of seven runs, by how the restart fell between the calls, and kept it in four of four with the wait. It depends on a race, and decides nothing.
`nothing_is_ruled_out_until_added_hosts_have_had_a_second_to_call_one_that_has_just_started` has the wait.
These failed: `while_the_added_hosts_are_silent`.

### Attacks
Hosts that have been removed from the book are called by nobody. By reading, three such hosts that come back from old disks stay apart for good.
A tester ran the cases again, on the earlier code too, and read the late census without finding a way past it.
During a power cut a key was added, so that no host got the version, and the terminal was started from the operator's file. The recovery was held, whether the client came back before the hosts or 5 s after them, and `cluster apply` released it.
The build before served at once. That was before the hash, with which a key holds nothing up; the attack has not been repeated. A terminal whose file has been edited since it was signed claims no version, and held nothing up.
A tester checked that the cases' earlier faults and demands are unchanged by the addition of `no_disk_is_new`, and ran them all with the second's wait. After three power cuts, a session served again in 1.2 to 1.3 s, where it had taken 0.3 to 0.5 s.
