Fixed. **T3240: a closed session is listed as open and `silent`, and holds its name, once its site has been removed and two of its founders are silent.**

- **Cause.** [Keepers](../names-and-closes-on-hosts.md) do not hear of closes. A command asks the site's stations, and a removed site has none.
- **A fix brought it in,** that of [O2773](o2773-old-stations-give-a-name-away.md).
- **Fix.** A kept name counts only while its site is in the sky, and is otherwise dropped with the closed ones.
- **Left.** By reading, the name comes back if that site is added again with empty stations while two founders are silent. A forced close frees it.

Found by a model that was testing that fix.

    audit/cases/run T3240
