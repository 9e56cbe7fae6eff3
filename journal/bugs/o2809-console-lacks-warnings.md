Open. **O2809: the console stays green while `status` warns.** `/fleet.json` has the facts.

- **Trigger.** Let credentials near their end, or cut the link between a site's stations.
- **Cause.** The console's page does not show those facts.
- **Suggested fix.** Have the console show the warnings of `status`, from the same code.

Found by a model, which used the page in Chromium at `58693543`. No test shows it.
