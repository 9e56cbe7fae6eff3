Partly fixed. **K1451: cases fail in their set-ups when a hypervisor slows the machine's cores.**

## How it showed
Found by the lead. Each control failed in one full run of CI. In T905's logs the source found itself too slow, and moved the session to the host that the case was about to kill. T906's logs were not kept, and its message fits the same cause.

## Cause
Their load is 45% of a core, at the best speed that the case has measured. The machine is virtual, and lost about 8% of its busy time to its hypervisor in that run. A core that falls to half its speed makes this load an overload, and moving away is then right.

## Fix
Until its fault, each case leaves out the inputs that fall due while three are unacknowledged. On a steady core that is the same load. The faults and demands have not changed.

In the next run `dead_hosts_objection_stands:control` failed in its set-up, with every host stalling for 100 ms and more. A minute later the hypervisor was taking 53% of all time, and 45 cases were running.
A fifth of the time still counted as idle, so the runner kept starting more. It now discounts idle time by what has been withheld.
In the same minutes `first_source_keeps_a_spoiled_session:in_the_first_term` and T901's `it_cannot_be_moved` failed in their set-ups too. So a case that is already running can still fail when that begins.

A neighbouring case could slow a core in the same way, and a failure did not say which had happened. Cases now [own the cores that they declare](../ci-time.md#cases-own-the-cores-that-they-declare),
and each failure is printed with the time that the hypervisor withheld and the machine's longest stall.

## What is left
Owning a core does not keep the hypervisor from taking it. A case that is running then can still fail. Its report now shows that, and it still counts as a failure.

## Cost
On such a machine the cases take longer. The cases of T901 and T907 have loads of 56% and 60%, and so the same weakness. Their loads are part of their demands.

## Test
`audit/cases/run T905 T906`. With `193c9407` both still break their demands.
