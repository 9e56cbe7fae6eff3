# The 600 sessions, after the work on limits

Each question was written before its machines were borrowed.

## Step 1: what did the work on speed and on moves change on real machines?

**Question.** With 150 sessions on the same 54 machines, is the control still five times the bare path, as at `58693543`? Do sessions still leave stalling hosts more often than promise 9 allows?
One machine cannot say: it carries 48 sessions, its hosts all stall together, and its packets cross no network.

**Method.** One run of 200 s of `fleet-150.toml` for each commit, with the same seed.
