Fixed. **S6: a rival version undid `authority add`.** Hosts that had been renewed were cut off from each other, even across restarts.

## How it showed

Found by the independent review of `171906a`.

In `audit/cases/configuration/rival_version_drops_new_key.py`, a second operator applies a later version, signed without knowing of the new key.

## Cause

The authorities in force were those of the winning version alone.

## Fix

Added keys merge as a set, as revocations do, and only a retirement removes one. `apply` keeps the keys in force, and signs a new version if the newest lacks a revocation or the next key.
`pull` refuses to write a file that would lack them, and says to run `apply`.

## Cost

A key that was added by mistake stays trusted until another retires the old key.

## Tests

`a_rival_version_keeps_a_key_that_hosts_have_been_renewed_under`, in which `apply` was confirmed by one host of four without the fix, and `a_rival_version_does_not_undo_an_added_key`. In the first case the session is now served.

## Attacks

The first case was run again, and fails on the unfixed build. Every host was restarted at once at each stage of renewing, and the session reopened. The rules for rival keys were read, and no hole was found.
