Fixed. **O17: a good token got the final `bad_token`,** after a cell was added or from one host with a fast clock. A retired token was told to keep trying.

## How it showed

Found by the independent review of `171906a`.

`new_cell_bad_token.py`, `one_wrong_clock_ends_clients.py` and `retired_token_told_to_retry.py`, in `audit/cases`.

## Cause

The terminal took its own old file, and any one host's word, for facts. A retired key failed in TLS just as an unknown one does, and that hid the host's earlier reason.

## Fix

- A terminal asks hosts for the configuration when a token names a cell or a key that it lacks, as it did for a site. Cell 0 admits other cells' clients for that alone. A site or a cell that is still missing is `unavailable`.
- A host says whether a refusal rests on a revocation or a retired key. That is final, if the host has seen the client's present token. An expiry is final only if the terminal's time shows it too.
- A client trusts its own token's issuer to certify hosts, so a program with an old cluster file can connect and catch up.

A terminal that has never heard of any new key tells a retired token that no host is reachable. It cannot tell the hosts from strangers, so it cannot believe their refusal.

## Cost

A token of an unknown key holds its connection for up to 1.5 s, and others like it are `unavailable` meanwhile. A forged token of an unknown key is told to keep trying while a host in range is silent. A terminal whose clock is far behind tells an expired token to keep trying.

## Tests

In `cli/tests/operator/terminal.rs`, without the fix: `an_idle_terminal_whose_file_lacks_a_tokens_cell_gets_a_newer_one` got `bad_token`; `one_host_with_a_fast_clock_does_not_end_a_good_token` failed on `needs_new_token`;
and `a_headset_hears_that_its_key_is_retired_and_a_terminal_with_the_first_file_serves_the_new_key` printed "no `error` came". The three first cases now pass.

The existing test of SIGHUP expected `bad_token` for a good token of a new key. It now freezes the hosts first, so that only the reload can bring the key.

## Attacks

A good token of a new key still got `bad_token` when no host answered, and also when the only hosts up had missed that key. The token of an unknown key is now `unavailable` unless every host in range refuses it
(`hosts_that_missed_a_new_key_do_not_end_its_tokens`, which got `bad_token` before). A token that names a known key and lacks its signature is refused without asking. This was then only read, and nothing was found.

When several hosts' clocks were fast together, a terminal followed their time and ended good tokens as expired. Its own clock must now show the expiry too
(`hosts_that_agree_on_a_wrong_time_do_not_end_a_token_that_is_good_by_the_clients_clock`, which failed on `needs_new_token` before). That too was only read.

Two tests had demanded `bad_token` for an unknown key with no host to ask, and now demand `unavailable`. One of them also forges a known key's signature, and demands `bad_token` for that.

`the_terminal_says_why_it_turns_a_client_away` had come to allow `unavailable` for damaged tokens and an operator's credential too. It again demands `bad_token` for those at once.
