Open. **O1622: a timer runs between a long collection's steps and the input's second try, which then fails.**

- **Promise.** O1428 is claimed fixed: the input runs before other events, but for an answer or a joining.
- **Trigger.** No fault. A collection has more steps than fit in a batch, and a timer makes garbage. With one step the case passes.
- **Harm.** Sound inputs fail, and three suspend the session. In one run with six clients, three slow steps and no timer, 6 of 150 inputs failed too.
- **Cause.** While steps are left, `Connections::apply_back_pressure` holds all inputs. The batch in which they end therefore lacks the input, and `Machine::next_event` runs the timer that is due.
- **Runs.** Every run.

Found by the tester of the fixes to apps and effects.

    audit/cases/run timer_overtakes_a_second_try

Its case is not in CI yet. The commit "Keep the next fixes and their cases" has it among its parents.
