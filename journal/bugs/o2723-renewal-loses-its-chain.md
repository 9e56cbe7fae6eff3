Fixed. **O2723: a station replaced its good TLS certificate with a chain that no headset accepts, and logged success.** A script that renewed both stations shut the site's headsets out.

Found by a model, on real processes at `58693543`. It took `cat cert.pem chain.pem` where the first file lacked its last newline, or an intermediate that had expired.

- **Cause.** The PEM parser sees a marker only at the start of a line, and passes over the rest without a word. Only the first certificate's dates were checked.
- **Fix.** Joined files are read whole, also with a byte order mark between them. So are a service's `certificates`, if only the newline is missing. A renewal is refused if it brings any certificate that is out of date, or lacks the first one's issuer. At a start these are warnings.
- **Rejected.** Refusing every expired certificate: issuers have appended expired cross-signatures for years, and a refused renewal also ends in an outage. So one that is in use already passes with a warning. Verifying the chain needs the headsets' roots, which a station does not have.
- **Cost.** Dropping an intermediate on purpose now takes a restart.
- **Left alone.** A lone certificate from a new issuer is taken, since that may be a root. Signatures and names are not checked.

    audit/cases/run O2723
