Open. **O929: `resume` drops the answer or timer on which the app failed.**

**Promise:** Q100; docs/sessions.md:67. docs/app-interface.md says the opposite, so the two pages disagree.

**Faults needed:** the app traps on an effect's answer or on a timer. It is upgraded to a fixed version and resumed.

**Harm:** the event never reaches the app, so it never learns what became of an applied effect. `resume` says only "is serving".

**Cause** (by reading, unless it says otherwise): `crates/protocol/src/machine.rs:436` uses the event up.

**Runs at 193c9407:** two forms 5 of 5 each. The control passed 5 of 5.

**Fix to try:** keep the event and try it again at `resume`, with a flag to drop it.

Found by a review of the code and the journal, and then reproduced.

## Test
`audit/cases/run resume_drops_the_failed_event`. Line numbers above are those of `193c9407`.
