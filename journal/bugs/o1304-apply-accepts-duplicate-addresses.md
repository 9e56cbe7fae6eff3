Fixed. **O1304: `apply` accepted one address for two ports, and a host that was listed twice.**

A tester noticed it, and left it as a lead.

## Cause
Only `keys new` looked for duplicates.

## Fix
Both use `AddressBook::duplicate`. A revoked host's address is free for its replacement. A book that has a duplicate already must lose it at the next edit.

## Test
`audit/cases/run O1304`.
