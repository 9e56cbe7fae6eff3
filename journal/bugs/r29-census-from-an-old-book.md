Open. **R29: a former crew does not ask hosts that were added after its disks were copied.** It served beside the real crew for good. It now waits for those hosts to call if one of its disks is new or a client has heard of them, and stops once they do.

## How it showed
Found by a tester of the operator's tools. Three hosts were added and the session moved to them. Then [R1](r1-former-crew-forks-a-session.md)'s faults hit the first three. About 1,360 turns had two values, although the real crew had no fault.

## Cause
A census lists hosts from the configuration, which is on the same old disks. Added hosts call their neighbours only every 5 s, and a confirmation takes 0.3 s. Nothing was asked after it.

## Fix
- A host with a new disk holds a confirmation up until it has run for 10 s, by when an added host that is up has called.
- The census goes on after the confirmation. Each source of a recovered session looks every 5 s for hosts that it has not heard from, and one that knows of a later commit [stops the crew](r26-former-crew-confirmed-without-the-later-disks.md).
  If two crews are serving and each has what the other lacks, both stop, and an operator chooses.
- A client's hello has the version of its signed configuration. If a client that could confirm the log has a newer one than the source, the recovery waits until the source has it too, and has asked the hosts that it lists.
  At first any newer version did so, and a lost revocation held a sound crew (`a_revoked_client_is_cut_off_and_stays_so_when_every_host_has_forgotten_the_configuration`). The hello now has a hash of the sky and addresses too, which must differ.
  A census also lists its hosts anew as soon as the configuration changes, where a confirmed crew took up to 5 s.

What is left: if no client that returns has heard of the change, the former crew serves for as long as every added host is silent, and for some seconds if none of its own disks is new. Its hosts, their files and its client's terminal are then exactly as after a power cut
in a cluster that never grew. Waiting 10 s after every power cut would close the second gap, and not the first. That was not done, since the promise on reopening is 2 s.

## Cost
A recovery takes up to 10 s longer if a host has come back with an empty disk over 5 s after the crew stopped. After a recovery, each new source asks every host near the site once, until an operator has accepted a loss.
A hello is a byte larger. A client that the log knows can hold a recovery for an operator by claiming a version, as it can by disputing the log.

## Tests
`audit/cases/former_crew_with_an_old_book.py`: `hosts_were_added` failed with "both serve", and `once_they_answer` with "the former crew goes on serving". `one_new_disk_holds_a_recovery_up_for_ten_seconds_and_needs_no_operator` has the wait.
`while_they_are_silent_and_the_terminal_has_heard_of_them` failed with "the former crew serves".
Expected to fail: `while_the_added_hosts_are_silent`.

## Attacks
Hosts that have been removed from the book are called by nobody. By reading, three such hosts that come back from old disks stay apart for good.
A tester ran the cases again, on the earlier code too, and read the late census without finding a way past it.
During a power cut a key was added, so that no host got the version, and the terminal was started from the operator's file. The recovery was held, whether the client came back before the hosts or 5 s after them, and `cluster apply` released it.
The build before served at once. That was before the hash, with which a key holds nothing up; the attack has not been repeated. A terminal whose file has been edited since it was signed claims no version, and held nothing up.
