Fixed. **H919: Hosts that bind `[::]` cannot reach each other by IPv4, and a mixed cluster file does not work.**

- **Promise broken.** Both configurations are accepted and the hosts start, but no session can be made. The errors blame hosts that are running.
- **Cause.** `crates/net/src/endpoint/lifecycle.rs:150-154` dials the plain IPv4 address. Replies come from `::ffff:a.b.c.d` (`endpoint/receive.rs:49`), and quinn-proto discards them as from another peer. Separately, `crates/cluster/src/cluster.rs:131` gives a caller the family of the first host.
- **Repeated.** Hosts on `[::]`: 4 of 4. One host listed by IPv6: 3 of 3. Both controls passed 4 of 4. One `[::]` host among IPv4 hosts worked.

**Fix.** IPv4 addresses are mapped on an IPv6 socket, as `quinn::Endpoint` does. A caller binds `[::]` if any host is listed by IPv6. Hosts of a mixed cluster must bind `[::]`, since no other socket has both families. It costs nothing.

Found by a check against outside specifications and public reports.

## Test
`audit/cases/run dual_stack_cannot_dial`. Line numbers above are those of `193c9407`.
