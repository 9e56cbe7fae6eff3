Fixed. **O180: a headset knew one address, so it was refused when that station was dead, frozen or cut off, although the site had another.**

## How it showed
By design, once a site could have two stations.

## Fix
The library takes several addresses, and [changes station](../../docs/terminal-protocol.md#two-stations) a second before a refusal is due.

- It dials the other first, and leaves the present one only when that answers. Otherwise a pause of one second at the only working station would end in a refusal.
- A station that is cut off from the sky still says `alive`, so that message now says for how long no host has answered it. Changing whenever service stops was considered.
  Every lost source would then cause a change, and the new terminal would begin its 600 ms wait to complain afresh.
- The headset keeps its seal, so the next station can still dispute a recovered log for it (R96). The hello names the seal's term apart from its own, because sources ignore a hello with a later term than theirs, and a wrong seal would then never be served.

## Cost
A station that hears some of the crew and not the source is left only after a refusal. On a slow link, an output that takes over 0.8 s can cause one needless change.
The page that stands in for a headset still uses only the station that served it.

## Tests
`audit/cases/clients/js_client_changes_station.py` has five faults, each with a busy and an idle headset, and a control that kills the source. `audit/cases/clients/js_client_keeps_its_seal.py` has the seal.
