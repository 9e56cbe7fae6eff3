Open. **R130: a session with a large state can reopen later than 5 s after a power cut,** by up to 60 ms of replay for each MiB. That is fixed for states up to about 30 MiB. Nothing is lost, and no operator is needed.

## How it showed
In the simulator, a host that took 25 ms a turn was still replaying 218 entries 5 s after the power came back.

## Cause
A member saved a base when its log had grown by so many bytes, whatever replaying them would cost. A recovery is not confirmed until a copy has reached the log's end.

## Fix
A hot member also saves one once its copy has used 1 s of processor time since the last, or 60 ms for each MiB of state if that is more.
The simulator counts replay in the 5 s again, except for its states of 256 MiB.

## What is left
By arithmetic, not measured: the reference load takes 4% of a core, so its 146 to 290 s of log take 6 to 12 s to replay. A limit of 2 s would have each member save 256 MiB every 50 s.
At about 0.4 s for a base, that adds a fifth to what the turns cost, on every copy, and a session with 80 µs turns would save every 6 s. Power cuts are too rare for that.
Storing only the lines that have changed since the base would make it cheap.

## Tests
`an_app_with_dear_turns_and_small_inputs_reopens_within_5_s`. `a_state_of_256_mib_reopens_within_5_s` is expected to fail.
