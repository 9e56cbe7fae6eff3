Fixed. **O2809: the console stays green while `status` warns.** `/fleet.json` has the facts.

- **Trigger.** Let credentials near their end, or cut the link between a site's stations.
- **Cause.** The console's page does not show those facts.
- **Fix.** The snapshot has the lines that `status` prints of stations, credentials, configurations and orbits, from the same functions. The page shows them above the totals, and says "Current, with warnings" in amber.
  Sessions, failing disks and builds had their own places on the page already.

Found by a model, which used the page in Chromium at `58693543`. `headset/test/fleet.test.js` shows it, with silent stations.
