Fixed. **O1306: a host that refused a record of version 4 had already renamed its marks.**

A tester noticed it, and left it as a lead. The earlier release then refused those directories too, although docs/formats.md says that such an exit changes no file.

## Cause
Earlier logs are checked while they are converted. One of version 4 needs no conversion, and was first read after the marks had been renamed.

## Fix
The marks are renamed after the records have been checked, and before the store is opened. It costs nothing.

## Test
`audit/cases/run O1306`.
