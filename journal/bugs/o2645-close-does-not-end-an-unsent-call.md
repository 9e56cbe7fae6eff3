Fixed. **O2645: a close does not end a call that has not been sent.**

A model found it by reading the manual's table of results. With the server down and no deadline, the close waited for ever, and the call left whenever the server returned.

## Cause
A close ended only the calls behind an unknown one.

## Fix
Once turns have stopped, a call ends as not sent if its sender has tried it, has no request open, and knows that none under any claim wrote a byte. That is the rule for a deadline, with another trigger. The session stays `unsaved`, and the command names the call.
A call that may have arrived is still repeated if its service honours keys.

The app is not told. It has had 5 s or its `closing_time` for the server to return, and the operator is the one who can still act.

## Cost
A close no longer delivers a call after a long outage of its server. The operator must.

## Tests
`audit/cases/effects/close_does_not_end_an_unsent_call.py`, and the story `a_close_ends_a_call_as_not_sent_only_once_no_request_can_write_a_byte`.
