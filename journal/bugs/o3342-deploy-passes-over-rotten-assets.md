Fixed. **O3342: `deploy` and `restore` succeed and leave a rotten part of an app's large assets on every host that has the app in memory.** If it is the same part on each, a power cut then stops the session until the next `deploy`.

- **Promise.** 47, and [manifest.md](../../docs/manifest.md#large-assets): all parts are read "at once when a command offers the app's files again". The changelog says that `deploy` replaces parts that have rotted.
- **Trigger.** A part is damaged on a host that runs the app, or did within the last minute.
- **Harm.** Small. The host finds the damage in its own time, at a part every 5 s, which is up to 43 minutes for 2 GiB. With the same part damaged on three hosts, `deploy --wait` said "ready to run", and after a restart 11 s later the session stayed `loading`. So did a session that had just been restored.
- **Cause.** `Call::CheckParts` (`host/src/admin_handler/mod.rs`) reads nothing if the assets are in memory, since the host repairs its disk from there. But it repairs only what a read has shown to be damaged.
- **No fix brought it in.** It is what is left of [O2906](o2906-deployment-trusts-a-rotten-part.md). `58693543` reads nothing on any host.
- **Fix.** Hosts always read the parts. A command asks each host once for each app on each of its threads, so `create --from` does not repeat it for every session.
- **Cost.** `create --app` waits for its founders to read the assets, even if they run the app. The command has just read and hashed the same bytes itself.

Found by a model. In the control no host has the app in memory.

    audit/cases/run O3342
