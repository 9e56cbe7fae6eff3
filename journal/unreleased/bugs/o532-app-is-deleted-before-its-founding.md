*This is about commit `b38d524f`, which [was never released](../README.md).*

Open. **O532: if `session create` takes longer than `keep_unused_bundles`, it can succeed with a session that never serves.** The default is 24 h, so this needs a far shorter setting. Nothing is acknowledged, and so nothing is lost.

## How it showed
In two runs of `audit/disasters.py --amid parking`, seeds 8185 and 8187, which keep unused bundles for 1 s. On a starved machine the command took 37 and 29 s. Each session stayed `loading`, and could not be saved.

## Cause
In 8187 a founder logged that it had deleted the app, 11 s before the founding, and later that no host could supply it. 8185 was not traced.
A founding could be refused if the host lacks the app. That has not been tried.

## Tests
None.
