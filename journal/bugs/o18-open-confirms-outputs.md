Fixed. **O18: `open` silently confirmed outputs**, so a client could not resume from its last confirmation.

## How it showed
Found by the independent review of `171906a`.

A client had confirmed and saved output 10, and held 20 in memory. It reconnected with those 20, later restarted from what it had saved, and was refused as `out_of_step`.

## Cause
`Client::new` took the point that it resumed from as confirmed.

## Fix
It does so only with `confirm_on_delivery`, where having an output and confirming it are the same. A client that resumes with unconfirmed outputs does not know their size, so it takes
congestion for its own doing and reports no outage.

## Cost
The protocol has a new rule: send the last `confirm` again after `opened`. `open` used to make up for one that was lost with its connection. A client that does not, and has left 4 MiB unconfirmed,
is told `congested` until it next confirms. The JavaScript client repeats it.

## Tests
- The story `resuming_confirms_nothing`. Without the fix the third process is never served.
- `headset/test/client.test.js`, "a confirmation that may have been lost…", which fails without the repeat.
- The first case, `open_confirms_outputs`, run again: served.

## Attacks
The first case failed again, through the audit's client. On `opened` it confirmed whatever it had opened with, and the kept case hid that. The client now repeats only a confirmation that it has sent, and both pass.
