# The 600 sessions, after the work on limits

Each question was written before its machines were borrowed.

## Step 1: what did the work on speed and on moves change on real machines?

**Question.** With 150 sessions on the same 54 machines, is the control still five times the bare path, as at `58693543`? Do sessions still leave stalling hosts more often than promise 9 allows?
One machine cannot say: it carries 48 sessions, its hosts all stall together, and its packets cross no network.

**Method.** One run of 200 s of `fleet-150.toml` for each commit, with the same seed.

## Step 2: should the threads that an input waits for go first?

**Question.** In step 1, sessions left machines on which the live thread waited for a core 60% of the time, while bases were sent and saved. Does a higher priority for it, and for stations, shorten the worst input of a second?
That depends on machines of 8 cores whose network takes their own cores, and on many bases at once.

**Method.** One run of `fleet-150.toml` with no outage, in which `renice` changes the threads' priorities on all machines every 5 s, in turn.
