Fixed. **O1712: `restore --accept-divergence` had the service apply an effect twice, and said that it kept the original's keys.**

**Trigger.** A source with damaged memory makes an effect of the damaged bytes. The service applies it, and the session stops before the app has the answer.

**Cause.** A key ends with a digest of its effect. The log does not hold effects, so the restore made this one by replay, with other bytes and so another key.

**First fix.** Such a restore was refused, unless `--accept-doubtful-effects` was given. With the flag the service still applied both, and the refusal also came when the bytes were the same.

**Fix.** An entry that makes effects notes the number of its first, and the digest of each (`protocol/src/machine/effect_digests.rs`). A replay that is trusted over its source gives its effects those digests, and the restored base keeps them.
The flag is now needed only if the bytes really differ, since the service then keeps the damaged effect and skips the right one.

| Option | Verdict |
|---|---|
| Log the effects themselves | Up to 64 KiB each, on three disks, for what replay gives for free |
| Leave the digest out of keys | A recovery from old disks would give a new effect a lost one's key |
| Match effects by number alone | Once a replay makes one more or fewer, each later effect would take another's key, and be skipped. So an entry's digests count only if its first number and its count agree |

**What no log can tell.** Where the counts differ, nothing shows which effects are the same, and entries of earlier releases have no digests. That restore is still refused without the flag, and says that both may be applied.

**Cost.** About 9 bytes for each effect and 4 for its entry, and one more hash of each effect on the source. A save that diverges is replayed once more.

Found by the tester of the operator's tools. Test: `audit/cases/run O1712`.

A model that had not written the fix judged what is left to be a limit, and no open loss. The source's keys cannot be worked out there, the restore is refused by default, and the flag's risk is stated.
