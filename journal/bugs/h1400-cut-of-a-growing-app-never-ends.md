Fixed. **H1400: no base could be cut while an app's memory grew in every turn.**

## How it showed
A reviewer of `193c9407` suspected it from the code. A test then grew the memory by one page during each round of copying, and the cut had not ended after 40. Such a session gets no base, successor or repair until it stops growing. It was not tried on real hosts.

## Cause
A cut ends only if its copy is as long as the memory. The limit of 32 rounds covered pages that are written, and not those that are added.

## Fix
After 32 rounds, added pages are copied while the app waits, as written ones are.

## Cost
Such an app waits, once for each cut, for the pages that it added during one round.

## Test
`a_cut_ends_although_the_memory_grows_during_every_round`, which failed without the fix.
