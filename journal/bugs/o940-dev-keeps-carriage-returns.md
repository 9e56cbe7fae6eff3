Open. **O940: `statite dev APP < inputs.txt` misreads a file saved on Windows.**

**Promise:** Q153. `dev --help`: "Each line that you type is sent as one input", with `< inputs.txt` as an example.

**Trigger:** the file has CRLF line ends, or a byte-order mark.

**Harm:** each input keeps its `\r`, and the first the mark, with no warning. With `apps/logbook`, `add T7 oil changed` and then `show T7` answers `[]`, and `check` is an unknown command.

**Cause:** crates/cli/src/commands/dev.rs:106 splits at `\n` only.

**Runs:** 3 of 3 for each form. The control passed 3 of 3.

**Fix to try:** for a reactor, strip one `\r` from each line and a mark from the first.

Found by the tester of apps and SDKs.

## Test
`audit/cases/run dev_keeps_carriage_returns`. Line numbers above are those of `193c9407`.
