Fixed. **R1140: a restart, or a lost link, ended a member's disagreement with its source, and the wrong host could be barred as a donor.**

## How it showed
Testers saw it by reading the fix of O920. It needs a copy that is wrong, so it was reproduced with planted corruption in the protocol's stories, and not on real processes.

## Cause
`Divergences` was only in memory, and a source dropped an objection that it had not heard for a second. A member kept one host to blame: the source that it was following at its first divergence.

## Fix
A member stores its own and the objections that it has heard with its metadata. An objection ends when its host reports without it. That of a silent host ends only once a host other than the author is at the log's end ([R1211](r1211-dead-hosts-objection-stands.md)).
Each entry bars the source of its own term. If the member never heard that source, it takes no state until two hosts offer one.

A host that was seeded from the author between the entry and the first objection still counts as a third member.

## Cost
A session with one good copy stays stopped if a host that objected never rejoins its crew, or if a restarted member's base is wrong and the third disk is lost. Every state is kept.

## Tests
The three that use `with_a_wrong_source` in `protocol/tests/stories/divergence.rs`, and the one in `member/divergence.rs`.
