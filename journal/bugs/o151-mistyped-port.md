Fixed. **O151: a service at port `80800` or `8080x` was accepted, and its effects went to port 80.**

## Cause
The manifest checked only the characters. The HTTP client takes a port that it cannot read for the default.

## Fix
The `url` crate parses the address, and anything that it would have to correct is refused, as are port 0 and an empty port. A stored bundle with such an address still opens. Hosts answer its effects with 403 and the reason, and call nothing.

## Cost
A dependency. The lock file keeps `idna_adapter` at 1.0, which has no Unicode tables, since addresses are ASCII.

## Tests
`audit/cases/run O151`, and `a_service_must_be_a_valid_url_unless_it_is_already_stored`.
