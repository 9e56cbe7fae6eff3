Fixed. **H1809: calls stay on a kept connection to a service's old address, which answers 503, after its name has moved.** Nothing is lost. The call goes through at the next handover.

- **Cause,** by reading. `host/src/service/resolver.rs` looks the name up again every 10 s, but the HTTP client's pool goes by the name, and reuses the connection for as long as the server keeps it open.
- **Fix.** A kept connection is used only while the name still leads to the addresses that it did. Giving it up after any answer that is repeated was tried first, but would keep it if the old address answered 404, and costs a busy service a connection for each 503. A named service gets a new lookup and a new connection for every request.

Found in a trial of the product as a new user would use it.

    audit/cases/run H1809
