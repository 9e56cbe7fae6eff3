Open. **O2723: a station replaces its good TLS certificate with a chain that no headset accepts, and logs success.** Every new connection then fails. A script that renews both stations shuts the site's headsets out, and no metric or alert says so.

- **Trigger.** SIGHUP after `cat cert.pem chain.pem`, where the first file lacks its last newline. An intermediate that has expired is taken too.
- **Cause.** The parser ends a section at a line that begins with its end marker, and passes over the rest of that line. `read_pem` in `crates/http/src/tls.rs` checks only the last marker, and `check_dates` only the first certificate.
- **Suggested fix.** Compare the number of `BEGIN CERTIFICATE` markers with the number parsed, and check the dates of the whole chain. `Service::certificates` in `crates/cluster/src/services.rs` loses a joined authority in the same way.

Found by a model, on real processes at `58693543`.

    audit/cases/run O2723
