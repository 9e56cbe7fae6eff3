Fixed. **S9: a forwarder could forge messages to a host that had just started.** They arrived as those of the host that passed them on.

## How it showed

Found by the independent review of `171906a`.

`a_forwarder_cannot_forge_a_message_to_a_host_that_has_just_started` sends an envelope with no seal through a second host.

## Cause

A new host holds a connection back until two clocks agree. What had arrived meanwhile was read outside the step that opens envelopes, and was delivered as it was.

## Fix

Envelopes are opened there too. That is the only other place from which a connection is taken into use.

## Cost

None.

## Tests

Without the fix that test printed "forged messages were delivered as host A's", 1,362 of them. It now passes.

## Attacks

The opening of envelopes was read for another way round it, and none was found. Nothing new was run against it.
