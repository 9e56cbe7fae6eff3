Partly fixed. **H918: an HTTP cache in front of the service made a plain power cut `disputed`.**
A cache that also ignores queries and spelling still does. That is left by decision, since ignoring its answer could hide a real loss.

Found by a check against outside specifications and public reports.

## Cause
Every session asks for its position at one URL, and nothing forbade a cache to answer.

## Fix
The request has `Cache-Control: no-cache, no-store`. But a cache may ignore that, as Varnish does by default.
A service raises its term to the request's, so a position with another term may be a cache's. The host then asks once more, with a random query, and concludes nothing meanwhile.
If that gets no position, the first stands. So a service that compares the whole path keeps its check, and no proof of a rollback is thrown away.

Some caches ignore queries too, and some services know no address with one. So if that request does not bring the right term either, the host asks with a random choice of the path's letters percent-encoded.
That is the same path to most servers, and a new one to a cache that goes by the request's bytes. An answer counts only if it has the request's term, which no stored copy can have.

A cache may also decode paths. So before that position stands, the host asks at `/.statite/position/SESSION/TERM`, which no earlier session or recovery has asked for. That answer too counts only if it has the request's term.
Anything else leaves the first position standing, so a service that knows only the plain path can still object.

A dispute that rests on a position with another term is not final. The log keeps the term of that question, and each source repeats it with that term every 5 s, which raises the service's term no further.
Only the service can answer with that term. If its answer fits the log, its objection is withdrawn, and the recovery goes on by itself.

## What no rule can tell
One form is left, for as long as the cache keeps its answer: such a cache, in front of a service that knows only the plain path and does not say `no-store`. Every `GET` that the service would answer is then answered by the cache. Take two histories:

1. The disks are whole. The cache holds another session's position, P.
2. Hosts and stations were put back, and only the service knows. Its position is P, with an older term, since it need not raise that. The host's first request fetches P, and the cache stores it.

Every request gets P in both, and the disks look alike. A host that serves in the first serves old disks in the second, so it refuses in both, and deletes nothing.

| Tried on paper | Why not |
|---|---|
| Ask for a session that does not exist, and discard P if that gets it too | It shows that there is a cache, and not whose P is. It would pass the case, and serve in the second history |
| Keep asking with each source's own term | Each question raises the service's term. A crew that has been contradicted could so shut out the real one |
| `POST`, which no cache answers | A service could take it for an effect |

## Cost
Up to three more requests in such a recovery, which waits up to 5 s for each. There are 32,768 spellings, so two sessions can draw the same one.

## Tests
`audit/cases/run H918`, and the stories in `cached_positions.rs`.

## A fix that was undone
`b20520d0` asked again, with a random query, if a position came with `Age`. A tester read that this throws away a fresh position that proves a rollback, so old disks could serve if the second request was late. That was not run, but would be worse than this bug.
`audit/cases/run H918` has caches with and without `Age`, and rollbacks whose second request is refused or late. `behind_a_cache_that_also_decodes_paths` is the form that is left, and is expected to fail.

`94e9dc8c` made the requests with a query and a spelling in one call. That gave [R1620](r1620-late-spelling-loses-a-rollbacks-proof.md), and was undone too.

## A second reading
A model that had not written the argument looked for a rule, on paper. The argument holds for as long as the cache keeps P, and so for good with a cache that never lets go.
A position names no session, a log cannot check a digest of more effects than it has, and any header that should bypass a cache (`Authorization`, `Cookie`) can be ignored as `Cache-Control` is.

It does not hold afterwards, and the session then still waited for an operator. Repeating the question with its first term was that reader's proposal.

Such a cache can also hide a rollback, by giving a position that the old log has reached. The service then counts as one that keeps no position.
