Fixed. **O2920: an input that the app finished during a close was never reported as `settled`.**

Found by a model, by reading. An input waits for a slow call, an operator closes the session, and the answer comes. The client's last word on the input was `pending`.

## Cause
A page of pending inputs goes only with the answer to a hello. Once the close is final, a hello is answered with a bare `Ended(Closed)`.

## Fix
`closed` is given only when none of the client's inputs is unfinished. So the client settles all that it has reported as pending before it reports that, and all that were acknowledged before it opened, of which an earlier connection may have been told.
Having the source send one more page would not have reached a client that is answered from a tombstone.

## Cost
A client that has reconnected gets one `settled` before `closed`, even if nothing was pending. The protocol already says to ignore such numbers.

## Tests
`audit/cases/run O2920`, and `a_close_settles_what_this_connection_or_an_earlier_one_may_have_reported`.
