Open. **O3261: a JavaScript input that leaves much garbage may fail on both tries, if one collection takes about half of `turn_time`.** The client is told that it failed.

- **How it showed.** In [O1720](o1720-js-second-try-repeats-its-collections.md)'s case with a share of 0.15, two of three sound inputs ran out of 524 ms in one run of three, on a busy machine. The input needs 65 to 160 ms without collections.
- **Cause.** Not traced. Second tries did collect in the other two runs, and two collections would use up the turn.
- **Test.** None yet, since it depends on the machine's speed. It was not tried on `58693543`, whose SDK is the same.

Found by a model.
