Fixed. **O190: `statite up` said that its hosts were up, and `session create` then said that no host answers.** The browser's test "under orbits" failed in 4 of 13 runs on a busy machine.

## Cause
`up` spoke as soon as every host listened. All their first packets then pass through the link emulator, which has one live thread when there are no sessions.
With 60 hosts and a load over 100, `bf8c219` failed in 5 of 5 runs when `session create` came at once. In the first 3 s the hosts' live threads ran for 4 s in all,
and the emulator's thread ran for 0.2 s and waited for a core for 2.3 to 4.2 s. An operator gives up dialling after 1 s.

## Fix
`up` and `dev` ask every host for its status through the emulator, for up to 30 s, before they say anything.

Left alone: an operator's 1 s of dialling, which keeps commands quick when hosts are down.
