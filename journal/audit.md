# The audit

The project's own checkers share types, a client library and an author's assumptions with the runtime. The programs in
[`audit/`](../audit) share none of these. They were written from `docs/` by someone who wrote none of Statite: a
client, an app in C, the same app again in Python, a sink, a packet forwarder, a fault schedule and a checker.
`audit/test_checker.py` tells each kind of lie and sees it caught.

The one choice worth recording is that the app **broadcasts every turn** with its host calls' results. A receipt for the sender
alone would have been lighter, but then no record would hold a whole history. This way the clients' records are enough to run the
session again outside WebAssembly, and each client witnesses the other. Clients confirm only every 300 ms, so that a
few hundred outputs are unconfirmed at every fence. That is what exposed finding 1.

Every run has 3 sessions of 8 MiB, each with two clients on different terminals, 1,000 inputs a second of 0 to 65,536
bytes, and about 13 effects a second. Hosts alternate between Cranelift and Winch, and one rises every 7 s. That is far below
the reference load. The one machine had 32 cores and a load average of 50 to 145, and the audit ran at low priority, so **its times
are hints**. A wrong answer is wrong on any machine.

## The promises

The last round, on `ff997a7`, had 162 runs on one machine and two across six. It found nothing wrong and nothing late.

| Promise | How it was attacked and judged | Verdict |
|---|---|---|
| 1 One emitter | Sources frozen for 0.2 to 12 s, cut off one way and both, and their packets held for 2 s. Each term must have one host for both clients, and never go back | Held, as far as a client can see. The terminal drops stale terms, so a late packet would go unseen |
| 2 One value | Both clients' copies of every turn are compared, and so are outputs repeated after a terminal's death and effects repeated to the sink | Held in every record. Finding 1, since fixed, could have broken it |
| 3 Order | Output numbers, and the turn numbers inside them, through all faults | The same |
| 4 Acknowledged means kept | Disks emptied, rolled back, corrupted and truncated, also while every host was down; real power cuts. Each input must be the next that its client offered | Held |
| 5 Effects once | The sink hangs up after applying, answers 503, and stalls for up to 6 s. Its answers are random, and each must reach the app | Held |
| 6 No divergence | Every turn against the Python model, with floating point, `memory.grow`, timers and a final checksum of all state | Held |
| 7 Honest refusal | Every disk rolled back; every disk emptied; half of them spoilt. Reasons, `can_reopen` and `saved_through` | No session carried on from older state. One false refusal (finding 1, fixed), and one too hopeful (finding 4) |
| 8 Pause | Only where no fault was near, and without light delay | Not judged. On separate machines, 32 handovers paused for 6.1 ms at most |
| 9 No hiding | | Not judged: it needs a quiet machine and a faster client |
| 10 Abrupt loss | From each fault to a later input's being served, or a refusal | Held in the last round, with 1.99 s at worst. Before it, missed after several faults (findings 3 and 6) |
| 11 Refusal is rare | Any refusal with only single faults near it; sessions must reopen | Held in the last round, and they always reopened. Once broken on a saturated machine (finding 2), which was not tried again |
| 12 Overhead | The answering host against the audit's own table of passes; every input served | Held, but for finding 1. On one machine the forwarder enforces the windows, so only the runs across machines test the first half |
| 13 Catch-up, 14 flat cost | | Not audited |

The pages in `docs/` promise more.

| Page | Tried, and true | Not tried |
|---|---|---|
| Terminal protocol | A working client needs only this page. Resuming at a restarted terminal, also after 15 s away. `closed`, `out_of_step` (both causes), `no_host_in_range`, `lost`, `bad_token`, `bad_message`, `congested`, `too_many_clients`, `displaced`. Changing terminal without a goodbye. Opening never creates | `fell_behind`, the limit on connections |
| App interface, manifest | A working app needs only these. The clock never goes back, and timers are never early. A trap, an endless loop, a stack overflow and exhausted memory each end only their own session, as `app_failed` | WASI, assets, rejected modules, ungranted calls, limits on one turn's output |
| Operating | Keys, hosts, `create`, `token`, `move`, `close`. SIGTERM drains with no refusal. A saved session replays on all three engines. The service's headers, retries, stale terms and position. Writes that fail, and one slow disk | A disk that is really full, metrics, HTTPS, rolling upgrades |
| Protocol, formats | Crews repair themselves. Sessions reopen after every host is killed, with one bad disk. Damaged logs and bases crash nothing | Clocks that jump; the bounds on queues |
| Wire protocol | 4,000 packets of noise crash nothing and disturb no session | Malformed messages from a peer that has a certificate |
| Promises | Every test that the page names exists | That memory never shows another session's bytes |
| Architecture, sky, scenarios, fleet, record, console, tutorial | Written passes | The rest: they describe the code or the lab, which the audit avoids |

## Findings

1. **Two clients that were in step were refused for good, at a planned handover** (`e46dd5a`, `disks`, seed 113; once in 179
   handovers). The new source's digest of their outputs was not theirs. A pool thread scheduled a copy's next job before posting the
   last one's report, so two reports could swap, and the ledger took outputs in the wrong order. Only the digest in the clients' hellos
   stood between that and a wrong answer. The simulator could not see it, since the fault was in the host's threads. I first blamed a stale
   hello, and then the index that a fence inherits. Fixed in `b02a951`.
2. **Refusals after one fault, or none, on a saturated machine** (seeds 113 to 115). The courier ran at the lowest priority, so
   fetching 8 MiB took 7 s or timed out, and the source set first. `9520477` gives it the ordinary priority. Seeds 114 and 115 ran at a load of 145, at which leases lapsed too.
3. **After several faults a client can wait over 2 s with neither new service nor a refusal**, 3.24 s at worst (seeds 103, 111, 112). The library's
   timer started again at any acknowledgement, even of an input from before the fault. See finding 6.
4. **When every disk is emptied, clients are told `unreachable`, with `can_reopen`, for ever** (seed 105). No host is left that knows the session, so none
   can say `lost`. It is still so, and the page of promises now says it.
5. The page on the wire protocol said 800 ms where the code has 600, and the one on operating left out the `Statite-Term` of a request for a position.
6. **`150e553` did not close finding 3** (`89ef1ae`, the nine seeds in bold below; 2.04 to 3.09 s). The timer still starts again in three cases. The next source
   acknowledges inputs that were offered just after the last acknowledgement, and they count as new. An old input is acknowledged within the same
   term. Or inputs are acknowledged, and a second fault keeps their receipts back. Fixed in `7d2d451`: the nine seeds now pass, and so do 124 fresh ones of the same plans.
7. A successor that already has its base can lose its seat just before it must have one, and is invited back at once (seed 701: three swaps in 1.3 s, with no
   fault near). The planner protects it only from 9 s before the fence. No client noticed. It stands: protecting it earlier was tried, and `statite plan`
   then needed more bases (223 against 218 for the farm).
8. Since `b4d093d` the library takes 250 ms of steady acknowledgements for service, even of old inputs. Behind a long backlog, a client can
   therefore wait over 2 s for a new input with no refusal. That is sensible, but promise 10 does not say it. From reading; no run showed it.
9. The lab's `older` disk holds hard links to bases, and a host cuts a base short before it deletes it. A base that was retired after the copy
   was taken thus comes back torn, not old. From reading, and as old as the shredder. The audit's own old disks are real copies.

The audit had a fault too. It reported silences of 9 s in seed 112, for clients whose refusal from the fault before still
stood. It now follows refusals and reopenings, has a test for both sides of that, and judged the same record again.

It had two more in seed 1201. The checker let a killed terminal take the end of a blackout for its own, and so blamed three refusals on a single
fault while every host was off. It now reads each list of faults apart, and the same record passes. The other stands: a refused client whose terminal is killed hears no
`reopened`, so its later resumptions go untimed. They were timed by hand there, at 0.42 s or less. No one-machine plan deals both faults.

## Runs

"Wrong" counts breaches of 1 to 7 and inputs never served; "late" counts those of 10 to 12, for each client. Every run is listed.
Seeds 104, 105, 108 and 112 destroy data on purpose, so some inputs must go unserved.

### One machine, `25542b1`

| Plan | Seed | Inputs served of offered | Effects | Handovers | Faults | Slowest resumption | Refusals | Wrong | Late |
|---|---|---|---|---|---|---|---|---|---|
| `disks` | 101 | 144,428 of 144,428 | 1,871 | 22 | 9 | 1.04 s |  | 0 | 0 |
| `links` | 102 | 143,377 of 143,377 | 1,874 | 20 | 8 | 1.25 s |  | 0 | 0 |
| `crews` | 103 | 144,129 of 144,129 | 1,538 | 21 | 12 | 3.24 s | 6 `recovering`, 14 `unreachable` | 0 | 13 |
| `all-old` | 104 | 9,904 of 15,442 | 164 | 0 | 1 | 1.80 s | 6 `lost` | 0 | 0 |
| `all-empty` | 105 | 9,874 of 45,105 | 179 | 0 | 1 | 1.85 s | 6 `unreachable` | 0 | 0 |
| `hostile` | 106 | 89,793 of 89,793 | 1,255 | 6 | 0 |  |  | 0 | 0 |
| `absences` | 107 | 143,759 of 143,759 | 1,872 | 12 | 3 | 0.61 s |  | 0 | 0 |
| `gamble` | 108 | 24,846 of 33,976 | 319 | 4 | 10 | 1.99 s | 6 `lost`, 2 `recovering` | 0 | 0 |
| `empty-sky` | 109 | 144,224 of 144,224 | 1,675 | 7 | 1 | 1.80 s | 6 `no_host_in_range` | 0 | 0 |

A first trial without faults (seed 1, 45,283 inputs) passed. In seed 108, the sessions had ended before most of the faults.

### One machine, `e46dd5a`

| Plan | Seed | Inputs served of offered | Effects | Handovers | Faults | Slowest resumption | Refusals | Wrong | Late |
|---|---|---|---|---|---|---|---|---|---|
| `crews` | 111 | 144,090 of 144,090 | 1,426 | 11 | 8 | 2.14 s | 6 `recovering`, 20 `unreachable` | 0 | 4 |
| `gamble` | 112 | 59,373 of 97,638 | 586 | 5 | 7 | 2.07 s | 19 `unreachable`, 5 `recovering`, 6 `lost` | 0 | 2 |
| `disks` | 113 | 130,974 of 131,023 | 1,682 | 18 | 9 | 0.80 s | 2 `unreachable`, 2 `out_of_step` | 1 | 4 |
| `moves` | 114 | 144,047 of 144,047 | 1,648 | 61 | 0 |  | 34 `unreachable` | 0 | 34 |
| `moves` | 115 | 144,166 of 144,166 | 1,688 | 84 | 0 |  | 12 `unreachable` | 0 | 12 |

### Six machines, `e46dd5a`

Five virtual machines of 2 cores ran a host each, and a sixth the terminals, clients and sink, for 155 s with seed 201. Links had no added delay.
There were 24 faults: 3 power cuts of all five hosts, after one of which a disk was emptied; 4 power cuts of one host, two with the disk emptied;
5 partitions (a host from everything, a host from its peers, one way, two hosts from three, and the ground from all); a freeze; and 11 killed terminals.
A power cut dropped unsynced writes. The machines took 1.9 core-hours.

All 465,242 inputs were served, through 50 handovers, with 6,367 effects and 3,624 repeats compared. Nothing was wrong or late, and the three final
states matched. All 24 refusals came with a fault that hit several hosts. Median latency was 3.3 ms. The slowest resumption was 1.69 s, counted from
when a fault was known to have landed, which may be up to 0.8 s after it did. This commit still had finding 1.

### Four machines, each running audits of its own, `89ef1ae`

Each had 8 cores and ran three audits at a time, with about a quarter of its time idle. A row sums its seeds, and those in bold were late.
`gamble`, `all-old` and `all-empty` destroy data on purpose. No host crashed or reported a divergence.

| Plan | Seeds | Inputs served of offered | Handovers | Faults | Slowest resumption | Refusals | Wrong | Late |
|---|---|---|---|---|---|---|---|---|
| `calm` | 311 327 343 359 | 575,064 of 575,064 | 45 | 0 |  |  | 0 | 0 |
| `moves` | 305 321 337 353 | 576,302 of 576,302 | 2,987 | 0 |  |  | 0 | 0 |
| `disks` | 302 310 318 326 334 342 350 358 603 610 616 623 629 642 803 817 831 845 859 872 886 | 3,026,254 of 3,026,254 | 447 | 201 | 0.58 s |  | 0 | 0 |
| `links` | 303 315 319 331 335 347 351 604 611 617 630 636 643 804 818 832 846 873 887 | 2,738,012 of 2,738,012 | 402 | 150 | 1.24 s |  | 0 | 0 |
| `crews` | 301 307 313 317 323 329 333 339 345 349 355 602 609 615 622 628 635 **641** 802 813 816 827 830 841 844 855 858 869 883 885 | 4,318,594 of 4,318,594 | 705 | 368 | 2.04 s | 427 | 0 | 1 |
| `restless` | 401 403 405 407 409 411 412 414 416 **418** 420 422 425 427 429 431 433 435 600 605 607 613 618 620 624 626 631 633 637 639 644 646 801 805 815 819 829 833 843 847 857 860 871 874 884 888 | 6,624,377 of 6,624,377 | 25,562 | 462 | 2.08 s | 185 | 0 | 1 |
| `absences` | 306 322 338 354 808 822 849 863 877 891 | 1,438,571 of 1,438,571 | 161 | 40 | 0.45 s |  | 0 | 0 |
| `roaming` | 400 404 408 415 419 423 426 430 434 812 826 840 854 868 882 | 2,161,231 of 2,161,231 | 172 | 56 | 0.24 s |  | 0 | 0 |
| `blackouts` | 402 406 410 413 417 421 424 428 432 811 824 838 852 866 880 894 | 2,303,891 of 2,303,891 | 170 | 49 | 1.89 s | 295 | 0 | 0 |
| `writes` | 501 504 507 510 512 515 518 521 526 529 532 535 606 612 619 625 632 638 645 810 837 851 865 879 893 | 3,596,713 of 3,596,713 | 474 | 203 | 1.81 s | 180 | 0 | 0 |
| `bedlam` | 500 **502** 503 **505** 506 508 509 **511** 513 514 516 517 519 520 522 523 524 **525** 527 528 530 **531** 533 **534** 806 **820** 834 861 875 889 | 4,322,998 of 4,322,998 | 1,222 | 150 | 3.09 s | 480 | 0 | 10 |
| `empty-sky` | 308 324 340 356 825 839 853 867 881 895 | 1,438,336 of 1,438,336 | 74 | 10 | 1.80 s | 60 | 0 | 0 |
| `gamble` | 304 314 320 330 336 346 352 601 608 614 621 627 634 640 647 800 809 814 823 828 836 842 850 856 864 870 878 892 | 2,037,072 of 2,190,602 | 293 | 202 | 1.83 s | 382 | 0 | 0 |
| `all-old` | 309 325 341 357 | 39,869 of 53,842 | 0 | 4 | 1.80 s | 30 | 0 | 0 |
| `all-empty` | 312 328 344 | 31,344 of 433,154 | 0 | 3 | 1.81 s | 18 | 0 | 0 |
| `hostile` | 300 316 332 348 807 821 835 848 862 876 890 | 1,585,231 of 1,585,231 | 131 | 0 |  |  | 0 | 0 |

The records of an earlier round, between `e67236a` and `f8e1170`, were lost. It had found something, and what is not known. This round may not have found it again.

### Four machines together, `89ef1ae`

Three machines ran two hosts each, and a fourth the ground, for 130 s with seed 701, while an operator kept two of the sessions moving. There were 15 faults:
6 power cuts of one machine or all, three with a disk emptied; a partition one way; a disk held to 20 operations a second; and 7 killed terminals.
All 390,173 inputs were served, through 669 handovers. Nothing was wrong, and the slowest resumption was 1.86 s.

The verdict has two late refusals, during the partition. It was listed as a single fault, but that machine held two of the session's three voters.
Once, with no fault near, the clients of one host heard nothing from it for 1.0 s. One of its TCP connections to the sink stalled for the same second and another did not.
That suggests the network between the machines, but does not prove it. The two rounds took 14 core-hours.

### Six machines, each running audits of its own, `ff997a7`

Each had 8 cores and ran three audits at a time. Seeds below 1000 are the nine that were late before. A seed fixes the faults and not
their interleaving, so the fresh ones are the better evidence. No host crashed or reported a divergence.

| Plan | Seeds | Inputs served of offered | Handovers | Faults | Slowest resumption | Refusals | Wrong | Late |
|---|---|---|---|---|---|---|---|---|
| `calm` | 1009 1055 | 288,168 of 288,168 | 22 | 0 |  |  | 0 | 0 |
| `moves` | 1010 1056 | 287,936 of 287,936 | 1,477 | 0 |  |  | 0 | 0 |
| `disks` | 1011 1057 1097 | 432,073 of 432,073 | 54 | 31 | 0.47 s |  | 0 | 0 |
| `links` | 1012 1058 | 288,356 of 288,356 | 39 | 16 | 1.17 s |  | 0 | 0 |
| `crews` | 641 1001 1004 1007 1023 1026 1029 1032 1035 1038 1041 1044 1069 1072 1075 1078 1081 1084 1087 1090 1093 1101 1105 1108 1112 1115 1119 1122 1126 1129 1133 1136 1140 1143 1147 1150 | 5,184,759 of 5,184,759 | 838 | 448 | 1.87 s | 470 | 0 | 0 |
| `restless` | 418 1002 1005 1008 1024 1027 1030 1033 1036 1039 1042 1045 1070 1073 1076 1079 1082 1085 1088 1091 1094 1102 1104 1109 1111 1116 1118 1123 1125 1130 1132 1137 1139 1144 1146 1151 1153 | 5,327,920 of 5,327,920 | 18,813 | 381 | 1.90 s | 224 | 0 | 0 |
| `absences` | 1013 1059 | 287,271 of 287,271 | 36 | 8 | 0.43 s |  | 0 | 0 |
| `roaming` | 1014 1060 | 288,042 of 288,042 | 21 | 8 | 0.13 s |  | 0 | 0 |
| `blackouts` | 1015 1061 | 287,908 of 287,908 | 21 | 6 | 1.84 s | 36 | 0 | 0 |
| `writes` | 1018 1064 1098 | 432,541 of 432,541 | 62 | 22 | 1.80 s | 42 | 0 | 0 |
| `bedlam` | 502 505 511 525 531 534 820 1000 1003 1006 1022 1025 1028 1031 1034 1037 1040 1043 1046 1047 1048 1049 1050 1051 1052 1053 1054 1068 1071 1074 1077 1080 1083 1086 1089 1092 1095 1100 1103 1106 1107 1110 1113 1114 1117 1120 1121 1124 1127 1128 1131 1134 1135 1138 1141 1142 1145 1148 1149 1152 | 8,642,333 of 8,642,333 | 2,409 | 300 | 1.99 s | 1061 | 0 | 0 |
| `empty-sky` | 1016 1062 | 287,695 of 287,695 | 16 | 2 | 1.80 s | 12 | 0 | 0 |
| `gamble` | 1017 1063 1096 | 287,332 of 306,634 | 37 | 29 | 1.90 s | 44 | 0 | 0 |
| `all-old` | 1019 1065 | 20,858 of 22,738 | 0 | 2 | 0.35 s | 12 | 0 | 0 |
| `all-empty` | 1020 1066 | 22,113 of 287,671 | 0 | 2 | 1.81 s | 12 | 0 | 0 |
| `hostile` | 1021 1067 | 287,561 of 287,561 | 22 | 0 |  |  | 0 | 0 |

### Six machines together, `ff997a7`

Five ran a host each and the sixth the ground. Links had no added delay, and packets could be 60,000 bytes. Each host's machine sent the
ground a packet every 10 ms, and the gaps date the faults, but for two partitions among hosts.

| Seed | Length | Inputs served of offered | Effects | Handovers | Faults | Slowest resumption | Refusals | Wrong | Late |
|---|---|---|---|---|---|---|---|---|---|
| 1201 | 160 s | 480,512 of 480,512 | 6,287 | 44 | 31 | 1.81 s | 21 `unreachable` | 0 | 3 at first, by the checker's fault |
| 1202 | 86 s | 256,892 of 256,892 | 3,618 | 25 | 11 | 1.03 s |  | 0 | 0 |

Seed 1201 had five power cuts of one host, two with the disk emptied; two of all five, 0.4 s apart, one with a disk emptied; five partitions, as in seed 201;
and 11 killed terminals. Every refusal came while all hosts were off or out of reach. Only one of its single faults struck a source, so seed 1202 aimed at them:
three power cuts, two with the disk emptied, and three partitions (from everything, one way, and from the ground), besides five killed terminals. Five of the six struck a source.
It was replaced in 0.44 s, or in 1.03 s when only the ground had lost it. All final states matched. Median latency was 3.8 ms, and 26 handovers away from faults paused for 5.7 ms at most.

### Three more rounds

Each was on machines of 8 cores, three runs at a time, with [the loud app](../audit/loud.py) in about half. None found a wrong answer, a crash or a divergence. Inputs went unserved only where a plan destroys data.

| Commit | Runs on one machine; across six | Inputs served | Handovers | Faults | Missed |
|---|---|---|---|---|---|
| `b7c1cb2` | 120; 2 | 17.5 M | 11,086 | 868 | Promise 10 twice, promise 11 once |
| `1b5a53f` | 126; 1 | 19.3 M | 18,068 | 946 | Promise 10 three times |
| `7c2230f`, the last change to the product | 126; 1 | 19.8 M | 7,914 | 1,043 | **Promise 10 four times** |

- **Acknowledgements without outputs put off a refusal**, for up to 4.2 s (loud `bedlam`, seeds 3085 and 3065). A client could not tell that outputs were owed if none had been sent. Every `Emit` now says so (`1b5a53f`).
  That mended only the end of an outage, and the next round found that one never began while acknowledgements flowed (loud `crews`, seeds 5507 and 5019; `bedlam`, 5320). `7c2230f` counts the two together. Both have tests, and those five seeds now pass.
- **Promise 10 is still missed under the loud app**, in 4 of 90 runs with several faults at once. Outputs of old inputs that trickle for a quarter of a second count as steady service, and start the client's timer again. Refusals then came
  after 2.05 to 2.13 s (`crews` 7409 and 7508, `bedlam` 7514), and one session resumed after 2.96 s with none (`bedlam` 7214). No run with the usual app was late. This is not fixed.
- In the last run across machines, three handovers in the final 1.5 s paused one client for 28 to 39 ms and the other for 9. The cause is unknown.
- **An urgent base of 8 MiB took 5 s** on a machine with a load of 20, and a single freeze then caused a refusal (`restless`, seed 2062). Late probes had probably throttled it to 1% of its link. A late base now keeps 4%.
  It did not recur, which is weak evidence, and the new floor has no test. Over about thirty late senders would overfill one link.
- **Disks that were really nearly full** made their hosts drain within 1.4 s, with no refusal, even when that was all five.
- Two alarms were judged false: a refusal timed from before its terminal was killed (seed 4001), and acknowledgements that a fault had held until after their host had set (3085).

### Two rounds after the tail work

Neither found a wrong answer, a crash or a divergence, nor a refusal that promise 11 forbids. Inputs went unserved only where a plan destroys data.

| Commit | Runs on one machine; across six | Inputs served | Handovers | Faults | Missed |
|---|---|---|---|---|---|
| `e0b0e5f` | 114; 1 | 17.4 M | 10,580 | 917 | Promise 10 four times, by up to 0.10 s |
| `18ad9f3`, after the last change to the product | 120; 2 | 19.3 M | 10,370 | 1,039 | **Promise 10 once, by 0.04 s** |

- **A trickle early in an outage no longer starts the timer again** (`1314f7b`). The four seeds of the round before then passed. But outputs that trailed a fault by 0.3 s still put off its beginning (loud `crews`, seeds 9000, 9200, 9217 and 9417).
  An outage is now dated from when the client was last caught up, by at most 0.4 s. All 30 loud `crews` runs then passed, those four among them. No test pins that cap.
- **The miss that is left** is loud `blackouts`, seed 11214. The audit dates a blackout from before it kills the first host, and the source lived 0.17 s longer. The clients were congested, so the new allowance did not apply. By the checker's rule it stands.
- Across machines, pause p95 was 12 ms in the first round and **42 to 43 ms** in the second. Those were different machines, the times include Python's, and there is no control. The cause was not found.
- Two alarms were judged false: a refusal timed from before its terminal was killed (seed 9901), and a packet that a fault had held for 0.7 s, until after its host had set (11405).

### Two rounds after the work on cores

Neither found a wrong answer, a crash or a divergence, nor a refusal that promise 11 forbids. Inputs went unserved only where a plan destroys data. A sixth of the runs had a disk capped at 2,000 operations a second.

| Commit | Runs on one machine; across machines | Inputs served | Handovers | Faults | Missed |
|---|---|---|---|---|---|
| `82c6ca8` | 126; 1 | 19.1 M | 5,664 | 955 | Promise 10 twice: 2.17 s (loud `blackouts`, 11214) and 2.01 s (`blackouts`, 13507) |
| `bcaf44b`, after the last change to the product | 126; 1 | 18.9 M | 5,969 | 957 | **Promise 10 twice**: 2.02 s (loud `blackouts`, 15000) and 3.67 s (15900) |

- **Reading found a way to lose an acknowledged frame** that no run did, in [the log's several writers](a-core-and-a-queue.md#frames-that-overtake). They were removed.
- The small misses are all service that trailed a blackout. The first round's two seeds passed in the second with no change to the timer, so that was chance.
- In 15900 a terminal was killed just as its refusal fell due, and the new one began its wait afresh. Earlier rounds had called that a false alarm. It is now on the page of promises as an exception.
- Across machines, pause p95 was **45 ms** in the first round, with slow disks for part of it, and 10.4 in the second. There were only 27 and 12 samples, and no control.

### Two rounds after the lookout

On `d226bc2` there were 108 runs on one machine and one across seven, with 6 power cuts, 6 partitions and 14 killed terminals. They served 16.4 M inputs through 5,376 handovers and 762 faults.
**Nothing was wrong or late.** Inputs went unserved only where a plan destroys data. The record of the run across machines was judged there and not kept.

- **The client now dates an outage from when the newest served input was offered**, which no fault that still matters can precede. The three seeds that had missed promise 10 in blackouts passed, and so did 21 fresh blackout runs. The slowest answer took 1.97 s.
- The first version of that was too eager by an input's usual delay, and the simulator refused seed 92,586 after a single fault. The client was changed, not the test (`d226bc2`).
- **Promise 11 was nearly missed** (loud `links`, 17001). One inward cut of a source took 1.60 s to mend, because the new source fenced straight back to the old one. A client that had been lagging by 0.3 s would have been refused. Before this round
  that was true only of one that lagged on outputs.
- The lookout was at work in two fifths of the hosts sampled, and not across machines, where each had two cores. The pause there was 10.8 ms at worst, in 11 samples.

A smaller round followed the last change to the product, `f03329a`: 45 runs on one machine and one across seven, with 6.8 M inputs served, 2,259 handovers and 296 faults. Nothing was wrong or late, and the slowest answer took 1.91 s. Seed 17001 took 0.93 s, by chance.
Its pauses were 37 to 106 ms at p95, with Python's own time in them and no control. Those machines ran three audits at once, or had one core for each host.

### A round after the scrapyard

On `c98467f`, the last change to the product, there were 59 runs on one machine. They served 10.3 M inputs through 6,208 handovers and 467 faults. **Nothing was wrong or late**, and the slowest answer took 1.93 s. Inputs went unserved only where a plan destroys data.

- In 37 runs the hosts shared [a scrapyard](a-scrapyard.md), by a change to a copy of the audit's programs that was not kept. By inode numbers, 835 files passed from one host to another.
- Three runs cut a successor off from its clients, with no refusal. Seed 17001 took 1.14 s.
- **One claim was untrue.** The page on operating said that no file which a backup links to is changed. Log segments are, and the page now says so.
- Pause p95 was 8 to 87 ms with seven runs at once. Two runs on the quiet machine had worst pauses of 12 and 34 ms, in 21 samples. Python's time is in those, and there is no control.
- **Not attacked:** several machines, real power loss, full-size state, and a disk short of room. So the order of the scrapyard's renames and syncs is checked only by tests on a simulated disk, and by the lab's emulated power cuts.

### A round on clients, apps, the service and the operator

Every earlier round attacked only hosts, and the losses that were then found came from everywhere else. [`attacks.py`](../audit/README.md#attacks-that-are-not-on-hosts)
adds those attacks, amid the hosts' faults. `everything.py` ran three times on debug builds, with a load average of 50 to 320 on 32 cores, so **its times are hints**.

| Commit | Runs | Faults | Inputs acknowledged under the new attacks | Of those, failed | Clients: honest, lying, twin | Restored and rerun | Inputs served in the older plans |
|---|---|---|---|---|---|---|---|
| `9228d0c` | 19 | 113 | 261,589 | 173 | 1,158, 192, 121 | 14 | 1.36 M |
| `5a3693a` | 21 | 113 | 285,334 | 266 | 1,571, 464, 183 | 30 | 1.34 M |
| `c8a2877` | 21 | 117 | 301,990 | 1,082 | 5,394, 2,097, 636 | 76 | 1.39 M |

| Promise | How it was attacked and judged | Verdict |
|---|---|---|
| 1 One emitter | As before, and by bringing one saved state back twice | Held within each session. **Broken across a restore** (A and B below) |
| 2 One value, 3 order | Every client's copy of every turn, twins' and returning clients' included | Held |
| 4 Acknowledged means kept | Shared tokens with other bytes, lies, bursts, closes and restores. Each acknowledged input must be in the history with that process's bytes | Held |
| 5 Effects once | The service is down at a close and a restore, and answers 404 or 501 for its position. Answers make the app trap | None was lost or applied twice. **Some were held back without end** (C) |
| 6 No divergence | A failing turn first changes state, memory, timers, outputs and effects. The deepest call on both engines. 465 saves replayed | Held. Each failure was told before its acknowledgement, and no legal turn failed |
| 7 Honest refusal | Each final refusal needs a cause in the record. Every disk rolled back, then saved, closed by force and restored | Held. After any recovery a client that lies is told `lost`, though nothing is |
| 10 Abrupt loss | The older plans only | Held |
| 11 Refusal is rare | The older plans only | Missed in `loud.py`'s `endings` on the first two commits: `unreachable` for 0.2 s with no fault. The new attacks drew many such refusals too, in all sessions at once. The machine's load may explain both, but that was not shown |
| 15 Only an operator discards | Traps, loops, lies, crowds, expiry and clients that never confirm. Each session that nobody closed must still be there, and serve | Nothing was deleted. One session was `lost` (D) |

**Findings**, as they stood at `c8a2877`:

- **A. Two operators can bring one state back twice.** `session restore` and `session resume` each look and then act, and nothing orders them. Run at once, both succeed and two sessions serve (`races`).
- **B. A second restore succeeds while the first one's crew is out of reach**, because only hosts that answer are asked for other copies (`strays`). That story showed it in two runs of three. In the third, no host that answered could vouch for the original's close, so the restore was refused for that reason.
- **C. A closing session that is then recovered never closes.** Its clients have been told `closed` and have gone, so none can confirm its log. `session resume --accept-loss` frees it, but the advice is to wait or to discard its effects (`closes`).
- **D.** Under `bedlam`, two disks of one crew went bad 12 s apart, before it was whole again. The session was refused as `lost`, and could still be saved. That is within the documented limit, and the check was left as it is.
- **E.** Another program took a host's address in two runs, which are void. They showed that one host with another cluster's certificate got good tokens refused for good. `976107e` answers that, and has not been audited.

**The checks can fail.** `test_history.py` tells 18 lies. On `2a20481` the stories found sessions ended by traps and by liars, and with the traps left out, 80 acknowledged inputs that were not in the history
and five closes that succeeded while effects were owed. Two mistakes of the audit's own were corrected on the way: it took a client's `closed` for the end of a close, and gave a restored session turns that were its original's.

**Not attacked:** cells, full or rotting disks beyond the older plans, 10,000 clients in turn, sites and element sets, `Origin`, files' modes, an operator who accepts a real loss, and several machines.

### A round on cells, restored copies and immediate restarts

`everything.py` gained six runs: four with [two cells](../audit/cells.py) on each of six hosts, and two that kill hosts in mid-write and start them at once, with the log
written through io_uring. It ran on release builds of three commits. The load average was 30 to 90 on 32 cores, and the last two rounds overlapped, so **times are hints**.

| Commit | First seed | Runs | Faults | Inputs served under steady load | Inputs acknowledged in the stories | Restored and rerun | Runs that failed |
|---|---|---|---|---|---|---|---|
| `f83c99f` | 71500 | 27 | 209 | 1.99 M | 443,571 | 74 | None |
| `c0e07fd` | 71600 | 27 | 192 | 2.09 M | 420,877 | 62 | Two were late (G) |
| `3bcd52d` | 71700 | 27 | 188 | 1.97 M | 444,117 | 88 | One on promise 5 (F), and one was late (G) |

Of these, the runs with two cells had 112 faults and 1.6 M inputs, and the immediate restarts 136 faults and 0.9 M.

| Promise | How it was attacked | Verdict |
|---|---|---|
| 1 One emitter | As before, and 302 races between operators, 61 restores into another cell, and a second restore beside a frozen copy within a cell and across two | Held. A and B did not recur |
| 2 One value, 3 order, 6 no divergence | As before, with one process, a satellite, a cell or everything killed, frozen or cut off | Held |
| 4 Acknowledged means kept | A satellite's disks emptied or rolled back together. Every host killed four times running, 20 ms to 1.5 s apart | Held. It is not judged in the 8 runs whose faults destroyed data that a client had seen |
| 5 Effects once | As before. 170 closes without force, begun while the service was down | Held in 77 runs, and not tested in 3. **One run failed** (F). C did not recur |
| 7 Honest refusal | As before. A process that is given the other cell's disk must not start | Held. A client that lies after a recovery is still told `lost` |
| 10 Abrupt loss | Under steady load | Held, with 1.93 s at worst |
| 11 Refusal is rare | Under steady load | **Missed in 3 of 45 runs** (G). Every session whose data survived reopened |
| 12 Overhead | Under steady load | Held |
| 15 Only an operator discards | As before, in 36 runs | Held |
| 8, 9, 13, 14, 16 | | Not audited |

- **F. One story ended before its outputs had come** (`attacks.py --plan disks --seed 71701`). The app was seen to get answers in order up to number 164 of 216, and the service had applied
  all 216 once. The session then stalled for over 5 s, the story took the silence for the end, and its client left. So the record holds no wrong answer, and does not show that the last 52 arrived.
  Clients in six other clusters on the machine were refused in the same seconds. A story now waits for one more receipt before it ends, and the check is unchanged. That was tried once, with seed 71800, and passed.
- **G. 57 refusals after single faults or none**: 15 in `loud.py --plan rebounds --seed 71622`, 41 in `audit.py --plan satellites --seed 71623`, and one in `--plan disks --seed 71710`. In the first two,
  inputs waited up to 15 and 24 s. All three clusters refused within the same second, while two rounds were running at once. That points to the machine, but was not shown.

**`strays` now reaches its state in every run.** Drains keep the original's voters apart from the copy's crew, a refusal must name the copy, and a restore must succeed once that is closed.
It fails on `9228d0c`. Ten trial runs of the new plans, on other builds, are not counted above. Three of them are void: their frozen hosts died of a hang-up signal when the shell that had started them exited.

**Not attacked:** more than two cells, cells on several machines, adding a cell, a host's address that leads to another cluster (E), and loss of power under io_uring. A kill leaves the kernel to finish its writes.

### A round on upgrades, changes of configuration, far handovers, relays and overload

`everything.py` gained twelve runs, by someone who wrote none of what they attack. Two have 256 MiB of state. [The audit's README](../audit/README.md) describes them, and
`test_changes.py` shows each new check failing. All ran on one machine of 32 cores, with development builds and a load average of 20 to 210.
**The run on several machines was not made**: they were all spent on the fleet of 600. So no real power cut or partition has been audited since `ff997a7`, and none with full-size state.
Its commands were tried on one machine (seed 83001: two sessions of 256 MiB at 4,000 inputs a second, amid upgrades and changes, with single hosts and then all killed). All 799,802 inputs were served, with 17 refusals and nothing wrong.

| Commit | First seed | Runs | Faults | Inputs served under steady load | Inputs acknowledged in the stories | Upgrades | Runs that failed on safety or reopening | Runs that were only late |
|---|---|---|---|---|---|---|---|---|
| `ff89907` | 81000, the new runs only | 12 | 119 | 1.32 M | 38,674 | 128 | 81037 (J). In 81031 another program held a host's port | 81029, 81032, 81033 |
| `6f5d358` | 82000 | 39 | 315 | 3.28 M | 473,168 | 113 | 82023 (K), 82025 (L) | 82020 to 82022, 82029, 82031, 82032, 82037 |
| `327901f` | 82000 | 39 | 310 | 3.32 M | 469,018 | 92 | 82034 (M), 82004 and 82006 (N) | 82013, 82014, 82027, 82029 to 82032, 82037, 82038 |
| `96353fd` | 84000, stopped after 25 runs to free the machine | 25 | 228 | 2.69 M | 170,984 | 149 | None | 84022, 84023, 84027, 84033, 84037 |
| **`6e22a01`, after the last fix** | 85000 | 39 | 321 | 3.35 M | 533,359 | 137 | **None** | 85037 |

The last round took 9.6 minutes at a load average of about 20. Its one late run had a source killed 1.5 s into an upgrade of 256 MiB, and both clients were refused for under a second.
Promise 4 is not judged in three of its runs, whose faults destroy data on purpose. The verdicts below cover all five rounds, and only that refusal recurred in the last.
To repeat it: `audit/everything.py target/debug/statite out/audit --seed 85000`.

About 35 single runs, made while the attacks were being written or to follow up a finding, are not counted. One of them lost a session, as in M. Eight were late, as in H, I and N.

| Promise | How it was attacked | Verdict |
|---|---|---|
| 1 One emitter, 3 order | As before. Also the source or successor struck during a far handover, and the site's forwarder killed, frozen, and made to drop, repeat and hold copies | Held |
| 2 One value, 6 no divergence | Every turn rerun across upgrades, undone turns, commands and JavaScript | Held, except after the audit's operator had accepted a loss (N) |
| 4 Acknowledged means kept | Disks spoilt during upgrades, overload, relaying and striping, and at full size | Held whenever the crew had been repaired between two spoilt disks. **Five counted runs lost sessions or inputs because it had not** (J, K, M, N) |
| 5 Effects once | Effects unanswered across upgrades, and awaited in JavaScript across moves | Held |
| 7 Honest refusal | As before | Held: each loss was told as `lost` or `suspended`. An operator was told a stale state (L) |
| 10 Abrupt loss | Under steady load, and with a source killed during a backlog | Missed by up to 10 s behind a backlog (H), which the documents allow and the promise does not |
| 11 Refusal is rare | Under steady load | **Missed** over thin links (I), in upgrades of 256 MiB that take over 1.8 s, and after a restart of a terminal whose clock is wrong. The documents admit the last two |
| 12 Overhead | Under steady load | Held |
| 15 Only an operator discards | As before, and five sessions that outgrow hosts of one core | Held, but overload delays repair (M) |
| 16 Overload | The same. Copies were paused, and clients refused as `overloaded` | Sessions reopened with nothing lost, but for M. Which sessions are chosen, and the limits on time, were not audited |
| 8, 9, 13, 14 | | Not audited |
| Upgrades | Commands repeated and abandoned, imports that emit and then trap, exports that ruin the state, and unused bundles deleted after 1 s, while one host or all were killed | Held. No needed bundle was missed. That every unused one goes was not checked |
| Configuration and credentials | Sites inserted and removed, the key replaced every few seconds, and credentials and tokens of 30 s renewed, while hosts came back with old or empty disks | Held. No expired, revoked or retired token was served through a terminal that took its side. Adding hosts and cells, and revoking a host, were not attacked |
| Wrong clocks | One host an hour slow or two days fast, and one terminal an hour fast | Held. A clock that jumps was not tried |
| Commands, JavaScript | Moved a few times a second while reading, sleeping or awaiting; exits and exceptions | Held. Upgrading a JavaScript app was not tried |

- **H. On a busy machine a reopened client was served at a fifth of the rate at which it offered**, for 6 to 8 s at a time, and latency reached 10.7 s. The pacer took jitter for a queue. `42f1744` makes it adapt five times as fast.
- **I. Striped bases stayed at the throttle's floor.** Idle links of 10 Mbit/s carried 0.5 for 36 s, and sessions were refused with no fault. `e11365d` helps. The plan `relays` still missed a window at `327901f`, when it struck a base's receiver twice, and passed in the last two rounds.
- **J. A full-size voter got no base in 14 s, and then none in 15 s**, probably for the same reason. The audit went on spoiling disks every few seconds, and destroyed the only base. It now waits for the repair, and reports one of over 13 s. One took 15.8 s at `327901f`.
- **K. A repair removed a live voter and kept a dead one.** The next emptied disk, 5.4 s after the first, lost the session. Fixed in `3604000`.
- **L. `session close --wait 2s` ran for 21 s, and then called a closed session `closing`.** Its data was deleted by then, so every repeat said that there was no such session. Since `d9b5aa7` a repeat succeeds. The wait can still overrun.
- **M. Under overload a dead voter went unreplaced for up to 17 s**, and a second emptied disk 9.8 s after the first lost four sessions of five. A batch is bounded by a count that was fitted to earlier turns, and the crew cannot change while one runs. So when
  turns become slow, a repair waits for seconds at each step. I first blamed the fix for K, but it happens without that too. Since `bc69cd9` a batch ends after 30 ms. In four runs since, all 58 dead voters that had time to be replaced were, within 1.5 s.
- **N. Two runs lost data in the same ten seconds.** In each, a second disk was spoilt after 4 to 5 s in which no session had recovered. The audit's own network, which now measures itself, was up to 3.2 s behind. It has since been given priority over other work. Both seeds then
  passed, as did three more of `bedlam` and two runs that had been late. That points to the audit's network, but does not prove it.
- After a key was retired, every SIGHUP logged an error about a cluster file that was merely old. Fixed in `8a6b64c`.

## Tests that were changed after they failed

A fault test may be replaced only by one as strict, so each such change was read.

| Change | Verdict |
|---|---|
| `44be639`: the removed member's story cuts the source off later | As strict. The assertions are the same, and they now reach the state that they describe |
| `3624693`: the headset's outputs are checked inside the page | Stricter: it allows no repeat, and demands more inputs |
| `0aac6db`: a restarted donor keeps its credential | As strict, and what a real restart does. A host with a new credential is no longer covered |
| `0aac6db`: the throttle's model link drops at 20 ms of queue | **Not as strict**: deep buffers went untested. The throttle passes with caps of 0.1, 0.5 and 1,000 s too, so nothing was hidden |
| `8ad7e08`: a client with a backlog need only make progress | **Not as strict**: each acknowledgement renewed the excuse, without end |
| `7cc34a7`: healing speeds up slow hosts | **Not as strict**: a session no longer had to leave a slow host for a capable one |
| `fb1432a`: a backlog extends the time allowed for healing | **Not as strict**: any session's backlog excused every session's repair |
| `0a8ebe9`: answers those three | Accepted. Each allowance is now bounded by work that no protocol could avoid, and applies only where that work is |
| `36cdad7`: the test of a cut behind a leap | As strict, and it now fails where it would have hung |
| The host's test of a leap | It demands a leap and then the right state. The version that it replaced was never committed, so the two could not be compared |
| `0400e2f`: after reopening, a receipt may precede its acknowledgement | Accepted. The old order was never promised, and cannot hold for inputs of an earlier connection. Only those are excused, and all must now be acknowledged in the end |
| `3cd3ee3`: two tests of a changing address share their set-up | As strict. The lines only moved |
| `36f6bb8`: `baseline.toml` has a slower sky, longer windows and a ring | **Not as strict**, and its windows are not the reference's. It stands only as a new scenario: the old one, now `crowded.toml`, is a missed target until it passes |
| `f91a74b`: machines that blame different ones for an outage fail the run | Stricter |
| `9242d0d`: a wiped disk is renamed, and freed slowly | Accepted. The host loses the same files, and no later. Gone is a stall of the other hosts' disks, which came from sharing one and was no part of the fault. Latencies from before and after cannot be compared |
| `7d2d451`: the test of a trickle of old inputs | **Not quite as strict.** The old one had to go, since it skipped the polls that `deadline` asks for, and the new one has more cases. But it allows 1,990 ms where that allowed 1,900, and no longer demands that there is no refusal at 1,000. Both have since been put back |
| `7be1752`: the audit's own checker ends each fault within its own list | Accepted, by the runtime's author. One list's "healed" had been ending another list's fault |
| `a3bb034`: the test of a small saving | As strict. The bound on size and the round trip are the same. The other assertion went with the mode that it tested |
| `a8f3771`, `e1667ff`, `be6861f`: the simulator's drawn settings | As strict: faults, limits and the number of draws are the same. Two settings went with their features, and two took their places. Half of the seeds now sync without patience, and any seed may run differently than before |
| `02561d6`: `faults.toml` lasts 14 minutes and not 12 | As strict on faults, and **slightly looser overall**: quiet time dilutes the percentiles by up to a seventh. The least number of handovers had not grown with it, and now has; every recorded run exceeds it |
| `806d96c`, `6adc080`, `f3c650f`: `fleet-150.toml` is longer, with other limits on hosts | As strict as its first version, except that two outages weigh less in 15 minutes than in 5. `6adc080` by itself **loosened** hosts' memory, from 8,000 to 12,800 MiB. It fails all the same |
| `6adc080`: `fleet-24.toml` is twice as long | Stricter |
| `5e3df2e`: the lab leaves the disk's interrupt core empty | As strict on faults and limits. It is kinder to syncs, so latencies from before and after cannot be compared |
| `ebceb75`: only log files in use are damaged | Stricter on live data. The lab no longer damages blank files; the audit still does |
| `79786ce`: sessions are founded on the least burdened source | The tests are unchanged, but a kill may strike fewer sessions. In `source-loss.toml` twelve kills struck 104, as before |
| `62cc51f`: the simulator demands a copy of every voter, and has small entries for a third of its seeds | Stricter. The demand failed on one seed, and the product was changed. Seed 92,586 keeps its old entries |
| `fc306d8`: the planted early acknowledgement | The same bug, on the lines that moved. It was read and not run |
| `e0b0e5f`: the simulator excuses a client's withholding of confirmation | Justified, but **not quite as strict**: it also excused the check that a client is told something. That check has been put back, and the threshold raised. A second reading accepted it, though the check on waiting keeps that one excuse |
| `f464be9`: the fixed seeds are 800, not 400, after none of them aimed a fault at a leap | As strict. It is a superset with the same assertions |
| `1314f7b`: the client's tests deliver outputs | **Not quite as strict**: a refusal that was taken back would have passed, and the backlog case was eased. Both have been put back, and a second reading found them as strict. The old backlog case had to go, since it demanded the bug |
| `fd2097a`, `03d4c3c`, `3d0fb8a`: the lab keeps the disk's core awake, keeps its checkers off the live cores, and frees wiped disks more slowly | As strict on faults and limits. They are kinder to latency, so figures from before and after cannot be compared. The waking thread takes a core that cost does not count |
| `b1e9dab`, `bcaf44b`: the log's model restarted at index zero with a term, which no log can, and failed once in 20,000 cases | Leaving that index out was **not as strict**, since every founding writes it. It now has no term there, and a second reading accepted that. That this was the failure's cause is reasoned, not reproduced |
| `cbb9e1a`: the tests' disk reported a failed sync to every handle | **Not as strict**, and it hid a real risk. Put back in `bcaf44b` |
| `4de4206`: a slow host stretches processor time, not time on the clock | More faithful, but **kinder** wherever a speed is below 1. No limit changed. Latencies from before and after cannot be compared |
| `3783a47`: the lab's emulator keeps off the cores that hosts may claim | No limit changed. It is **kinder** to latency, so figures from before and after cannot be compared |
| `47b305d`, `7bcebee`: tests and probes expect failed inputs and suspension, not endings | As strict. The old ones demanded the bug, and the new ones also demand that nothing is deleted. A refusal may now admit a loss as `suspended` or `barred`, which still breaks promise 4 unless data was destroyed |
| `8457585`: the checkers' own tests; `ddd858e`: two tests of saving; `3202fc0`: the stack's test; `827cffa`: tests that gain cells; `eb54787`: the disk's limit | As strict |
| `0c48121`: the store's bound on disk is awaited | Accepted. The bound is the same, and the old test raced another thread |
| `5a7b9e9`: the fuzzer accepts no image after a failed turn | **Not quite as strict**: it does not check that a turn did fail |
| `ec4f186`, `f628140`: the simulator's incidents | The old seeds keep their plans, under a stricter oracle. With incidents, the 2 s limit on service is **off for the rest of the run** after a failed input in any weather but calm, and for every session once a run has had 17 terminals |
| `cbec08e`: the fence's test allows other messages than appends | Slightly looser than its first version: it now forbids only a request for votes |
| `827cffa`: the fleet's scenarios have 2 to 11 cells | Faults and limits read the same, but limits are per process, so a satellite's are **that many times looser**. Results from before and after cannot be compared |
| `50ccc0e`: overtaking reports are put in order | As strict. The old assertion lives on for reports that are wrongly numbered |
| `50ccc0e`: the simulator holds one report back for 200 ms | As strict. It strikes any kind of report, where the old fault needed a replay of several entries |
| `eb54787`, read again: the disk's limit | As strict. The limit is still met exactly, and one byte more is declined |
| `63e40da`: the plan's small machine is short of memory, not of log disk | **Not as strict**: it left no test in which the log disk decides. `1fbd456` put one back |
| `ac37add`: a closed session must find its witnesses; `e112ff0`: the fuzzer's missing image; `70055e2`: the fence's messages | Stricter. The last two answer `5a7b9e9` and `cbec08e` above |
| `48b4929`: an operator's word replaces a client's; `48efc0e`: 16 gaps, not 4 | As strict. Both follow the product. The second spells out only the first three gaps and their count, which covers the merge |
| `0d2e648`, `c0e07fd`: the simulator's excuses are timed, and for one client | Stricter than before them, and they answer `ec4f186` above. But two excuses were added for real misses after seeds had failed, which was **not as strict**. `3aa34fb` took both out, and those seeds fail |
| `fd2cd59`: a retirement can tell the oracle of a close | As strict. The host's log must prove the close, and effects and outputs are checked as for any other |
| `f83c99f`: the simulated operator prefers the real crew | Accepted. The real operator changed with it, and no assertion did |
| The fleet's scenarios, against `2a20481` | Three gain `cells` and nothing else. No other scenario of that commit has changed |
| `3edf385`: `long-haul.toml` is incompressible from the start | It stands only as a new scenario. The old one was not wrong, and as `long-haul-ageing.toml` it is still a missed target |
| `e0dac8d`: a fault while clients are quiet is timed from their next input | **Not quite as strict**: serving a quiet client hid another's wait. Put right in `4ad9717` |
| `ffbcc25`: a voter's log may take a detour | **Not as strict**: no story had commits depend on one. Killing a host on it stalled clients for 468 ms. `610978e` adds the story, and the stall is now under 170 ms |
| `e972e52`: the sky that must fail seeding has links of 30 Mbit/s, not 60 | Only the easier case was left. `610978e` pins 30, 35 and 60. The commit's other changes to tests are as strict |
| `f1b8989`: the machine that dies holds one host | Accepted: the old test could destroy two disks of three and demand service. `1c19d89` names the machine again |
| `9e61ec3`: the lab retries a creation that is declined as overloaded | It hid false refusals, which `82accdb` now counts. The wait for a late close is as strict |
| `883fea8`: one emitter is judged by departures; `36ee3df`: a dry run's excuse for overload; `6068b88`: promise 16's excuses | Accepted. Each follows the promise, and doubt counts against the system |
| `f0533dd`, `627b068`, `8e7181e`, `ef1137b`, `adc61d5`, `9792092`, `6c2fe5a`, `13d393c`, `2bdbf4a`: tests whose set-up or names changed | As strict or stricter |
| `17d1a01`, `1bb5199`: the simulator gains far hops and upgrades, and the model a fence that ends a change | Stricter. Pinned seeds also gain upgrades and relayed logs, so one may no longer reach its old bug |
| `05027c8`: four planted bugs follow the code | The same bugs, read and not run. One is now wider, and so easier to catch |
| `001a614`: the client is split into files; `6e22a01`: no emission as a closed session is deleted | Read as changes to the product. Every constant and condition of the first is as it was, and the second only adds tests |
| `b9855a7`: the machine that dies is the newest source's | Stricter: the outage must always hit a session |
| `a893f8e`: the throttle's test on a noisy machine | **Not as strict**, by design: a donor need only keep 8% of the link, where it had to keep 70%. A relay still must. That brings J closer again |
| The audit's own: large states wait for repair between faults; restarting a terminal with a wrong clock may refuse; its network has priority | Changed after J, seed 81029 and N. Read by another engineer. The first is accepted: the old test called three spoilt disks single faults, and the new one adds a limit on the repair. The second was **not as strict** and has been put back, so seed 81029 is a miss of promise 11; the last round ran with it. The third is accepted, since a late network was no fault of any plan |

The same reading covered the product from `89ef1ae` to `ff997a7`, and found nothing unsafe. Gathered appends are joined only within a term and without a gap, and leave
before any other message to that follower, so Raft sees only a slower link. Waiting for a lull changes when a source stops, and none of the conditions for its fence.

## Targets missed

The runs are in [the results](past-runs.md), with their commits.

| Step | Target | Limit | Reached |
|---|---|---|---|
| 2 | Cost with no compute, and on the farm | 0.55 and 0.75 times | 0.75 to 0.78, and 0.87 to 0.89 |
| 2 | The farm's pause | No worse | Equal in two pairs of 100 s, and 73.7 ms against 20.4 in a third. 42.2 ms in the one whole run |
| 2 | Disk for a copy | 350 MiB | 344 on the farm, but 380 in `dense` and 394 in the fleet |
| 2 | `dense.toml` passes | Pause p95 10 ms | 53 ms, and 24 late catch-ups |
| 3 | Drawn scenarios above a load of 1 | All keep 0.7/L of the state | 75 of 83 do |
| 3 | `plane-pass.toml` passes with three seeds | No refusal | 321 with seed 1. This is a regression: `8663c82` had none on the same machine |
| 3 | `slow-sky.toml` passes with three seeds | Pause p95 10 ms | 183 ms with seed 1, and inputs up to 17 s late |
| 3 | `overload.toml` passes | Pause p95 10 ms | 56.9 ms. Promise 16 was kept |
| 3 | `faults.toml` passes with three seeds | No breach of promise 11 | Two with seed 1, before `c555e7e` |
| 3 | `long-haul.toml` passes | Growth 1.10 | Not run at full size. With 32 MiB states on a busy machine, disk grew by 1.16. `long-haul-ageing.toml` has 1.19 in link bytes |
| 4 | The 600: pause and switch | p95 10 ms, or the pause within 3 ms of the control | 51.1 and 35.6 ms. The control was 43.4 and the bare path 31.0 |
| 4 | The 600: refusals without a fault, and late catch-ups | None | 4 and 96 |
| 4 | The 600: datagrams, and cores | 30,000 a second, and about 1,000 | Over for 23% of the ground's time. 1,728 held and 690 busy |
| 5 | `crossing.toml` passes | Far pause p95 10 ms | 14.5 ms, beside a control of 12.6 |
| 5 | The shell of 72 by 22, and killed forwarders | A real run of each | Run only with small states on a busy machine, with 55 refusals and with 0, 65 and 0 |
| 8 | The audit on five machines, every scenario on the final code, and the mutation run | | Not made |

Seeds 2 and 3 were run for none of these.

**The bottleneck** for the pause is stalls of the machines: the control is nearly as bad as the pause wherever it misses, except where sessions are refused or hosts cannot keep up. For refusals it is that bases and logs share one queue on each link, and that a donor can
only infer that queue from delays. On a busy machine it either starves its bases or overflows the queue. Queueing logs ahead of bases would remove the need to infer it.

## Checks of the list of promises

[The list](../audit/promise-list.md) is checked again whenever fixes land, by someone who wrote none of them. Every check is here, failed runs included.

The machine was shared, with load averages of 40 to 240 on its 32 cores. So **lateness is a hint only**, and each check says how far the audit's own network lagged.

The audit's 39 runs had found none of the known losses. They never struck a host that a session had left, their clients never went away during a recovery, and an operator accepted
every loss that was put to them. So it gained [disasters](../audit/README.md#disasters), in which nobody accepts a loss, and the plans `rot`, `mounts`, `jumps` and `memory`.
Faults on large states no longer wait for the repair, as they had since `f93af22`. The two runs that wait are kept beside those that do not.

### `171906a`, before any fix

`everything.py --seed 320000`, on a release build. The audit's network was never more than 0.2 s behind.

| Runs | Seeds | Verdict |
|---|---|---|
| The 39 old ones | 320000 to 320038 | Nothing wrong in 37. Two broke down, since the app in JavaScript could not be built without a network. 320012 was late by up to 1.2 s |
| Ten of disasters, 61 in all | 320053 to 320062 | **All ten were wrong.** The next table says how |
| `mounts` | 320043, 320047, 320051 | **Wrong:** every session was `lost` for good, or never served again (R3) |
| `disks`, `crews` and `rot` with 256 MiB at the reference load, with no wait for repair | 320039 to 320041 | Nothing wrong. All three were late: refusals after single faults, and 6.4 s without an answer behind a backlog (T4) |
| `rot`, `jumps`, `memory`, and new keys in two cells | The other eight | Nothing wrong in seven. 320052 broke down: a host took longer to die for lack of memory than the audit allowed. 320049 was late by 0.05 s |

| Disaster | Wrong, of those run | What the clients saw | Bug | A seed |
|---|---|---|---|---|
| `former_crew`, `hidden_crew` | 6 of 8 | Turns and effects with two values; or `suspended`, with less saved than was acknowledged | R1, R13 | 320057 |
| `closed_crew` | 1 of 3 | A closed session served again, and used effects' numbers twice | R1 | 320060 |
| `rotten_log` | 2 of 7 | The session carried on without acknowledged inputs | R2 | 320056 |
| `unmounted` | 1 of 1 | Nothing was left to save | R3 | 320054 |
| `long_turn` | 4 of 4 | `lost`, or `suspended` by a stale log | R4 | 320060 |
| `thin_repair` | 4 of 4 | Inputs were acknowledged, and then nothing was left to save | R5 | 320055 |
| `only_newcomers` | 3 of 3 | A new client was refused although nothing was lost | R17 | 320061 |
| `careless_operator` | 3 of 3 | Another session was closed | O1 | 320057 |
| `documented_restore` | 2 of 2 | The new session lacked acknowledged inputs | O2 | 320061 |
| `drain_in_recovery` | 3 of 3 | `lost`, after the drain had succeeded | O8 | 320055 |
| The other eight | 0 of 23 | | | |

While the disasters were written, each ran alone on the same build (seeds 321001 to 321020, 321101 to 321120, and 321201 to 321204). Those runs showed the same bugs, and `unseen_rollback`
showed R19: the session carried on from older state. Two broke down in the audit's own code. `deposed_save` and `new_key` never showed O4 or S2, which have [cases](../audit/cases) of their own.

Two things had not been attacked before. Cells had their key replaced 12 times amid faults, and hosts were refused memory by the kernel (`RLIMIT_DATA`), of which some died. Neither gave a wrong answer.
The kernel's own killer of processes was not used.

### `491f410`, after the first fixes of keys and terminals

Seeds 322001 to 322008: `new_key`, `interrupted_close`, the disasters at random, `changes` with one cell and two, `memory`, `roaming`, `hostile` and `links`. Nothing was wrong.
In 322003 a restarted terminal with a wrong clock refused its clients (T7). The audit's client now repeats its last `confirm` after `opened`, as the protocol has come to ask.

### While fixes landed

Each batch ran on a debug build, and was aimed at the newest fixes. The audit's network was at most 0.6 s behind.

| Commit | Seeds | Aimed at | Verdict |
|---|---|---|---|
| `b4e4be3` | 323000 to 323011 | Repair, damaged and missing disks, commands | Nothing wrong. Three steady runs were late, by up to 9 s. One of those seeds was then run on `171906a` and `2e194e7` side by side, and neither was late |
| `2e194e7` | 324000 to 324011, 324100 to 324103, 324111 to 324114 | Recovery | **Wrong:** a former crew served while one host was silent (R20, 324111), and kept its hosts (R21, 324100). A creation succeeded and was lost (O20, 324006). R17 in 324002, R19 in 324003 |
| `3b6f041` | 325000 to 325013 | Full disks, clocks, memory, 256 MiB | 325011 **left inputs unserved**, at a load average of 260. Side by side at one of 560, that seed and 325013 did so on both `171906a` and `938b603` |
| `938b603` | 326000 to 326004 | Damage, and faults at random | **Wrong:** damage to a last frame lost acknowledged inputs (R22, 326000) |
| `7a76e2d` | 327000 to 327006 | Recovery, with up to 14 hosts | Nothing wrong. But a case written against the fix had a former crew serve once the real one had set (R25) |
| `8c8143f` | 328000 to 328008, 328101 to 328103 | Empty directories, closes | **Wrong:** a `lost` session with a damaged log could not be saved (O22). `rotten_log` had not demanded that, and now does. `status` succeeded without a majority (O12, 328004) |

### `bfa1e0c`, the whole check

`everything.py --seed 330000 --jobs 8`, on a debug build, with load averages of 90 to 290. The audit's network was at most 0.64 s behind. Its 63 runs had 57 disasters.
No run had an output with two values, a lost input, a repeated effect or a divergence.

| Seeds | Verdict |
|---|---|
| 330054, 330061 | **Wrong:** a new client was refused after a plain restart (R17) |
| 330054, and 330056 as late | **Wrong:** a former crew was not deleted, and in the first the session could not move to its hosts (R21) |
| 330058 | **Wrong:** `status` succeeded while only one host ran (O12) |
| 330018, 330027 to 330032 | **Inputs were left unserved.** These seven ran beside the cases, at the highest load. Every such session was still being served in its run's last 0.3 s |
| 330009 | Broke down. A close now waits for a connected client that does not read, and the probes' clients did not read while the command ran. They do now, under the same limit of 10 s |
| 330062 | Nothing wrong, but most of its time went in a mistake of the audit's, which gave a second session too little memory |
| The other 50 | Nothing wrong |

26 of the 62 that ended were late. Three had 256 MiB at the reference load with no wait for repair: none was wrong, and all were late.

### `1b57278` and `4d6219f`

- **All the cases, at `1b57278`:** 107 kept their demand, 18 failed as they are marked to, and 12 were advisory. None failed otherwise.
- **Former crews, at `1b57278`,** seeds 331000 to 331003: R21 showed again in 331001 and 331002, and R17 in 331002.
- **The runs that had not ended well, at `4d6219f`,** with their own seeds and load averages of 25 to 130. The seven served every input, and three of them were late. That points to the machine, and does not undo the first result.
  330009 broke down again as it was, and passed once its clients read. 330062 had nothing wrong.
- **Fresh seeds, at `4d6219f`,** 332000 to 332003: nothing wrong. The cases of O20 and O22 now pass, and that of R22 still fails.

The same reading covered the one change that others made to the audit's client, `98da99b`: it repeats only a `confirm` that it really sent, which is as strict.

### `93cb9a9`, the whole check

A release build, with load averages of 20 to 120. The audit's network was at most 0.14 s behind in the late runs.

| Runs | Seeds | Verdict |
|---|---|---|
| `everything.py`: 63 runs with 76 disasters. Three had 256 MiB at the reference load | 417000 to 417062 | No output had two values, and no input was lost. **Wrong:** a new client was refused (R17; 417059, 417061, 417062), and `status` succeeded 0.6 s after all other hosts froze (O12; 417061) |
| The same | 417023, 417030, 417032, 417037, 417049, 417060 | Late. The longest silence was 7.3 s. In 417023 an answer was timed out of range, and in 417060 a former crew kept its hosts (R21) |
| The same | 417035, 417036 | Broke down, since they had no network with which to build the app in JavaScript. With one, nothing was wrong |
| The same | 417055 | Called wrong by a mistake of the checker's. It sought a restored session's 15 effects under that session's id, and 8 had been applied under the original's. It now counts each under its maker's, and the same record passes |
| More disasters, 29 in all | 418021 to 418023 | Nothing wrong |
| New: `stripes`, with 41 faults on donors, relays, receivers and pieces | 418001 to 418003 | Nothing wrong. In 418001 and 418003 clients were refused after single faults, and inputs waited up to 24 s. That was not traced, and resembles T11 |
| New: `pauses`, with 27 faults on hosts while a copy was paused | 418012 to 418014 | Nothing wrong. Before them, 418011 dealt no fault, since it misread the hosts' logs |
| New: the case `full_disks_at_random` | 419001 to 419012 | Nothing wrong |
| All the cases | | 117 kept their demand, 16 failed as they are marked to, and 13 were advisory. None failed otherwise. The 12 of `other_promises` are new, and try rows that nothing did |
| `sim --harsh` | 12,000 from 41700000 | 41708758 never served again, after a damaged entry and a kill in mid-recovery. It was not repeated on real hosts |

Reading the code found more than the seeds did. Each of these was shown on real processes, and passes with its trigger left out.

| | What happens | Case |
|---|---|---|
| R30 | A former crew whose clocks are as old as its disks does not ask the paused real crew, and both serve (R25 again) | `former_crew_with_old_clocks` |
| R31 | A former crew serves if the session left it across a gap in the sky (R25 again) | `former_crew_before_a_gap` |
| R29 | A former crew does not ask hosts that were added since, and both serve (R1 again) | `former_crew_with_an_old_book` |
| O39 | A forced close erases the record of the owner, and two restored copies serve | `forced_close_forgets_the_owner` |
| R32 | A closed session that is put back from backups serves beside its copy | `original_returns_beside_its_copy` |
| O37 | A save passes over the one disk that has every input, and the close deletes that | `save_skips_the_newest_disk` |
| H18 | Followers that cannot afford a session are never replaced, and one fault then stops it for good | `followers_that_cannot_afford_a_session` |
| H19 | After a power cut the largest session is refused memory on every host that had served it | `sessions_fit_only_in_one_order` |
| R34 | After 17 recoveries a member is never released, so a drain never ends | `many_power_cuts` |
| H17 | A restarted host declines a session of its own that has grown past a limit | `restart_past_a_limit` |
| O29 | A drain succeeds while a restore is founding a session on that host | `drain_misses_a_founding` |
| R33 | After an accepted loss, a host with the lost history becomes a voter and never catches up | `host_of_a_lost_history` |
| O32 | The app's clock leaps at a handover, so timers fire early | `clock_leaps_at_a_move` |
| O33 | An answer that a reset cut short reaches the app as whole | `answer_cut_by_a_reset` |
| O19 | JavaScript inputs are acknowledged, and neither handled nor reported as failed | `js_waits_for_a_joining` |
| O30 | A headset is told `closed` with half of its outputs | `closed_without_its_outputs` |
| O31 | Headsets that confirm promptly are ended as `fell_behind` | `prompt_clients_fall_behind` |
| O34 and O38 | A command's output is cut at 1 MiB, or dropped after a restore | `command_write_is_cut`, `restored_app_loses_output` |
| O28 | `status` succeeds while a whole crew is down | `status_misses_a_silent_crew` |
| O27 | An upgrade says that the old version runs, while a new one is on its way | `upgrade_back_is_overtaken` |
| O41 and O40 | A restore runs a dropped line again, or ends an app's hold on its inputs | `restore_runs_a_dropped_line`, `restore_ends_a_hold` |
| R28 | A service's rejections make a harmless restart `disputed` | `unlogged_rejection_disputes_recovery` |
| O42 and H14 | A restore is refused for good | None is kept. Their files name the tests |
| H15 | A large output never arrives over a slow link | `large_output_on_a_slow_link` |
| O35 | A client that waits for room is ended as `expired` | `waiting_client_expires` |

The kernel's own killer of processes has still not been used.

### `da18376`, after the fixes of that check

A release build, with load averages of 77 to 301. The audit's network was at most 0.77 s behind. Fixes that landed later, such as R40 and R41, were not in it.
No run had an output with two values, an effect applied twice or a divergence.

| Runs | Seeds | Verdict |
|---|---|---|
| `everything.py`: 65 runs with 59 disasters. Three had 256 MiB at the reference load | 517000 to 517064 | 35 passed. The others follow |
| The same | 517057, 517058, 517061 | **Wrong:** a new client was refused (R17) |
| The same | 517062 | **Wrong:** a restored session lacked acknowledged inputs. Damage that was aimed at a deleted session's input also made one entry of the live session unreadable on all three disks, probably since they shared a frame. The session was refused as `lost`, and its save failed and said that it was short. The audit then closed it by force. The check was left as it is |
| The same | 517050 | **Wrong:** two sessions were still working off inputs and effects when the run ended. One had waited a minute for an operator, since visitors had left as the power went (R51) |
| The same | 517022, 517027, 517030, 517040, 517041, 517045 to 517047, 517049 | **Inputs were left unserved,** and clients were refused or waited too long. Two of these had 256 MiB at the reference load |
| The same | 517018, 517020, 517021, 517023, 517028, 517029, 517031 to 517033, 517037 to 517039, 517042 to 517044, 517048 | Late |
| Once more each, with priority over the machine's other work | Those nine, 517050, and 517020, 517031, 517032 and 517048 | Nothing wrong and nothing late. That points to the machine, and does not undo the first results |
| `interrupted_close`, 44 times | 518001, 518002 | Nothing wrong |
| 215 cases | | 203 kept their demand, 7 failed as they are marked to, and 5 were advisory. None failed otherwise. Ten files were left out, most of which need a quiet machine |
| Attacks on the fixes of R9, R24 and R36 | | **Wrong:** hosts that had lost their base directory went on counting as copies (R50). Those bugs' files have the rest |

A recovery now waits for every client that was connected. That is a recorded cost of R19's fix, but promise 11 does not allow the wait, so it is open as R51.

Every line of the checkers and scenarios that had changed since `93cb9a9` was read, and one check had become weaker. `interrupted_close` demanded the last turn only of clients that were told `closed`,
and a close may now say `discarded` instead, which the history excuses after any silence of 2 s, however long ago. It now demands that turn of both, and these runs had that demand.
A short save now exits with 1 and is still replayed and judged, as it was when it exited with 0. The other changes are as strict as before.

### `0a8102b`, the whole check

A release build, with load averages of 26 to 141. The audit's network was at most 0.3 s behind. Fixes that landed later were not in it.
No seeded run had an output with two values, an effect applied twice, a divergence or a lost input. **Cases that were written from the code lost acknowledged inputs in two new ways.**

| Runs | Seeds | Verdict |
|---|---|---|
| The 65 of `everything.py`, with 76 disasters. Three had 256 MiB at the reference load | 617000 to 617064 | 56 passed. The others follow |
| The same | 617053, 617058 | **Wrong:** a new client was refused (R17) |
| The same | 617047 | **Wrong:** a client was served after its key had been retired. Every host had stored the retirement on a bare mount point |
| The same | 617052 | **Wrong:** a session stayed suspended, since the operator's commands took up to 60 s each. A host had run out of memory while it printed a panic's backtrace, and lived on without answering them. Small cases caused 6 such panics in 75 tries, and every host died as it should |
| The same | 617031, 617037, 617039 to 617041 | Late, at load averages of 26 to 106. Clients were refused after single faults, one waited 2.13 s, and one answer was timed out of range. The last three are those at the reference load |
| `stripes` amid upgrades, and `pauses` | 618011 to 618013 | Nothing wrong. 618011 was late. 618012 broke down, since the audit copied an emptied disk before its host had made the directory again. It now waits for that (`audit/test_faults.py`) |
| Failing file systems | 618003 to 618005 | Nothing wrong, with over 1,000 failed writes through io_uring. 618005 was late |
| The same | 618001, 618002 | **Inputs were left unserved** by a mistake of the script's: a power cut made directories immutable again, so hosts refused to start |
| The same, with 256 MiB at the reference load | 618006, twice | **Inputs were left unserved** both times, and clients waited up to 3.9 s. The second run was watched: disks were emptied faster than a recovery was confirmed, and it then waited for an operator, which is a cost of R26's fix |
| Disks of any age, 140 times | 619001 to 619005 | **Wrong** in 619001, and late in 619002: a host with an old disk never caught up (R58). In the first, one more emptied disk then left the session disputed. Its save was whole |
| 264 cases | | 226 kept their demand, 18 failed as they are marked to, and 20 were advisory. None failed otherwise. Two that need over 8 GiB were left out |
| At `58b60da`, against the fix of R58: disks of any age, 55 times, and 880 power cuts of one session | 620001, 620002 | Nothing wrong |

Two kinds of run were new, and their scripts are not kept. For *failing file systems*, each host had an ext4 of its own. That was shut down under it without a flush, or its files were made immutable, or its writes were cut short.
For *disks of any age*, copies were taken at random amid kills, partitions, drains and moves, and put back much later: whole, by directory or file by file.

Each of these was shown on real processes at least twice, and passes with its trigger left out.

| | What happens |
|---|---|
| R59 | A crew that an operator has given up comes back, confirms itself and serves without 30 acknowledged inputs, although the hosts that hold them answer |
| R60 | One host with a history that was given up passes for the real one. `session show` advises a save and a forced close, and the save is of the wrong history. Or a restart leaves the session `recovering` for good |
| R58 | After 17 recoveries an old disk never catches up. After 9, nor does one with a lost history, as in R33 |
| Rows 81 and 83 | A revocation or a key's retirement is confirmed while no host has its base disk mounted, and is gone once they have |

Other attacks on the same commit found more bugs. Their files say how, and the list names those that had been filed by then. The kernel's own killer of processes has still not been used.

### `55f4e69`, the whole check

A release build, with load averages of 38 to 391. The audit's network was at most 0.32 s behind. Fixes that landed later were not in it. About half of the runs had their disks in memory.
No seeded run had an output with two values, an effect applied twice, a divergence or a lost input. **Four ended with their sessions stopped, in a way that the fix of R26 brought in.**

| Runs | Seeds | Verdict |
|---|---|---|
| The 65 of `everything.py`, with 56 disasters. Three had 256 MiB at the reference load | 717000 to 717064 | 39 passed. The others follow |
| The same | 717018, 717038, 717042 | **Wrong:** a second disk went bad within 10 s of a recovery with one bad disk, and nothing more was served (R81, judged by the order of the faults). In 717018 clients stayed told `unreachable`. `0a8102b` passed all three seeds, though a seed does not fix the victims |
| The same | 717040 | **Inputs were left unserved** at the reference load. After a power cut with one emptied disk, and more faults, the session was out for 53 s. It reopened 11 s after that disk's host last restarted, too late for its backlog |
| The same | 717006, 717050, 717051 | **Wrong:** after a forced close, a save with unanswered effects could not be restored without `--accept-doubtful-effects`, with every host up. That is a recorded cost of R43's fix, and one of its cases demands it. The story `restores` gives no such flag, and was left as it is |
| The same | 717036 | **Wrong:** a restarted host could not lock its directory, and exited (H32) |
| The same | 717058 | **Wrong:** a new client was refused (R17) |
| The same | 717003 | Broke down. The audit hung as it ended a stall of its own service, so effects stayed unapplied. A story's process had probably ended while it waited for that. That has since been fixed (K1). The seed passed at a second try |
| The same | 717020, 717022, 717023, 717027, 717030 to 717033, 717039, 717041, 717043, 717045, 717046, 717049, 717062, 717063 | Late, at load averages of 76 to 391. Clients were refused after single faults, and answers were timed out of range. The longest wait was 8.1 s at the reference load and 6.2 s otherwise, and one repair of 256 MiB took 21 s |
| Beside `0a8102b`, at the same time | 717031, 717033 | The two builds were alike, and neither took over 2 s to resume. That points to the machine, and does not undo the first results |
| Failing file systems | 718001 | **Wrong:** disks were emptied at power cuts, 4 s and more apart, and nothing was served after the first. That resembles R81 and 717040 |
| Disks of any age, files deleted under a running host, and plain power cuts, 56 times | 719001 to 719004 | Nothing wrong |
| A change of build from `0a8102b` at a power cut, 7 times, after which older disks could return | 719001 | Nothing wrong |
| 77 cases | | 59 kept their demand, 12 failed as they are marked to, and 6 were advisory. None failed otherwise |

Those cases were `other_promises`, most that are expected to fail, and those of the fixes of H23, H24, H30, O48, O49, O53, O57, O58, O80, O81, R41, R52, R55, R58 to R60, R67, R74, S11 and S12. **The others were not run.**
So these verdicts rest, wholly or in part, on earlier runs of cases or on the bugs' own tests:

- rows 6, 11 to 13, 24, 25, 30 and 31, which need a quiet machine or the lab;
- rows 32, 39, 41 to 43, 45, 46, 48, 49, 51, 53, 56, 57, 59 to 61, 64, 66, 72, 75, 76, 78, 82, 84, 89, 91, 95, 112, 115, 117, 125 to 127, 134, 135 and 141;
- rows 98, 113 and 114. The story in JavaScript ran with the interpreter of `0a8102b`, so the later changes to that were not tried.

R81 and H32 were each shown again by a case, which passes with its trigger left out. The case of R81 passes on `0a8102b`, and that of H32 fails there too.
A power cut with one empty disk now costs about 10 s, as R26's file says. The kernel's own killer of processes has still not been used.

### `3a21ace`, the whole check

A release build, with load averages of 37 to 304. The audit's network was at most 0.24 s behind. Fixes that landed later were not in it.
No seeded run had an output with two values, an effect applied twice, a divergence or a lost input. **Cases that were written from the code served without acknowledged inputs in two new ways, and found five hangs.**

| Runs | Seeds | Verdict |
|---|---|---|
| The 65 of `everything.py`, with 60 disasters. Three had 256 MiB at the reference load | 817000 to 817064 | 46 passed, with 817039 at the reference load among them. The others follow |
| The same | 817012, 817041, 817042 | **Wrong:** sessions stopped for the rest of the run. Each time a second host's disk went bad before a recovery was confirmed, amid more power cuts (R81, judged by the order of the faults). 817041 was at the reference load |
| The same | 817004, 817006, 817050 | **Wrong:** after a forced close, a save could not be restored without a flag (O92) |
| The same | 817053, 817057, 817062 | **Wrong:** a new client was refused (R17) |
| The same | 817018, 817023, 817030, 817032, 817033, 817037, 817038, 817040, 817047, 817049 | Late. Clients were refused after single faults, and answers were timed out of range. The longest wait was 5.5 s, and 2.2 s with 256 MiB. 817040 was at the reference load |
| First tries that were spoilt | 817000, 817010, 817059 | Their hosts' directories were deleted under them by mistake. The first ended with three stories unfinished, the second broke down and the third was stopped. Each passed at a second try |
| The same | 817035 | Broke down, since it had no network to build its interpreter with. It passed with one |
| The seeds that had shown R81 | 717042 | Nothing wrong |
| The same | 717018, 717038, and 718001 with failing file systems | **Still wrong:** their sessions stopped for the rest of the run. Each had a second bad disk at a second power cut, which is the part of R81 that is open. That too is judged by the order of the faults |
| Disks that hang, and hosts without file descriptors, with and without power cuts that drop the hung writes. 59 faults, one run amid upgrades | 818001 to 818003 | Nothing wrong |
| Disks of any age, files deleted under a running host, and plain power cuts, 37 times | 819001 | Nothing wrong |
| The same under a moving sky, 25 times | 819002 | **Wrong** by a mistake of the script's: it put back a copy that lacked the log's mark, so that host refused to start, as documented, and a restore waited for it |
| One-way, partial and lossy cuts around the source, each lasting 18 s | 820001 | Nothing wrong and nothing late |
| 81 cases | | 65 kept their demand, 10 failed as they are marked to, and 6 were advisory. None failed otherwise |

Those cases were `other_promises`, and some or all of those of H9, H10, H14, H24, H25, H31 to H34, O10, O81, O82, O92, R1, R6, R9, R10, R17, R29, R51, R59, R65, R66, R73, R76, R81 to R84, S3, S11 and S12. **The others were not run.**
The list says which rows nothing tried. Rows 32, 39, 41, 43, 51, 53, 59 to 61, 66, 76, 84, 89, 91, 95, 117, 134 and 141 were tried only as far as the seeded runs reach them, and not by their own cases.
The scripts for hung disks and lasting cuts are not kept. A disk was hung by freezing an ext4 of its own.

Each of these was shown on real processes at least twice, and passes with its trigger left out. They are R93 (the first and third), R86, R90, R87, H38 and H39.

| | What happens | Why |
|---|---|---|
| 1 | Every disk is put back, and 70 new clients call. The client that saw more is present, but the session confirms the old log and serves without 30 acknowledged inputs | A member keeps the hellos of only the first 64 clients, so the objection is never read |
| 2 | A recovery waits for an operator, since a host has shown that the session went on. That host's disk is replaced, and the session serves without 30 acknowledged inputs | The census goes by each host's last answer, and the proof is not logged |
| 3 | 16 clients are served and 80 wait. A planned move cuts some of the 16 off, and after a plain power cut the session does not reopen | As in 1 |
| 4 | After a power cut, a host outside the crew starts on a new disk and dies within 10 s. The session does not reopen, even once that host is revoked | Its last answer goes on saying that it has just started |
| 5 | A voter's host is revoked while the session is `recovering`. It can then only be saved, closed by force and restored | The recovery still waits for that host, which can never answer |
| 6 | The source's log disk hangs. After 18 MiB of log the session stops until the disk returns, and is shown as `serving` by a host that calls itself healthy | The followers commit, and only an error makes a host drain |
| 7 | Only the source is cut off from the service. No effect is applied until the session moves | Calls that get no connection are only repeated |

The newest fixes that were attacked are those of R81, which led to 2 and 4, and by reading alone those of R29, R82 and R84. The kernel's own killer of processes has still not been used.

### `49a64b2`, most of the check

A release build, with load averages of 38 to 243. The audit's network was at most 0.24 s behind. Fixes that landed later were not in it.
No seeded run had an output with two values, an effect applied twice, a divergence or a lost input. **`faults.toml` passed with neither seed.**

| Runs | Seeds | Verdict |
|---|---|---|
| 60 of the 67 of `everything.py`, with 55 disasters. Three had 256 MiB at the reference load | 917000 to 917066, but for 917036, 917037, 917038, 917062, 917063, 917065 and 917066, for which there was no time | 36 passed. The others follow |
| The same | 917018, 917023, 917041 | **Wrong:** sessions stopped for the rest of the run. A second disk went bad at a further loss of the majority, before a recovery was confirmed (R81). The crews had logged two or three new disks, and no proof of a later crew. 917041 was at the reference load |
| The same | 917004, 917006, 917024, 917051 | **Wrong:** after a forced close, a save could not be restored without a flag (O92) |
| The same | 917053, 917055, 917058, 917060 | **Wrong:** a new client was refused (R17) |
| The same | 917045 | **Wrong:** with every host short of memory, an input failed on two hosts, and later a timer did. The session then stayed suspended, as documented, which row 27 does not allow. The checker also called the input lost, since it knows nothing of failed inputs. That input was reported as failed before it was acknowledged, and without it all 73,727 turns match the model |
| The same | 917013 | Broke down, since `client.py` sets `output_at` to a tuple when it connects, and the load ended before the next output. It passed with a copy in which that line was mended |
| The same | 917049 | Broke down, since one `token` command of the audit's found no host that held its session. That was probably during a power cut. Its record was judged afterwards: nothing wrong, and waits of up to 4.8 s |
| The same | 917010, 917020, 917027, 917032, 917033, 917039, 917040, 917042, 917047, 917048 | Late. Clients were refused after single faults, and answers were timed out of range. The longest wait was 3.8 s, and 6.3 s with 256 MiB. 917039 and 917040 were at the reference load. No control ran beside them |
| Disks that hang, and hosts without file descriptors, with and without power cuts. 11 faults | 918001 | Nothing wrong and nothing late |
| One-way, partial and lossy cuts around the source, five of 18 s each | 918002 | Nothing wrong and nothing late |
| The service is silent for 45 s, twice. The second time a source is killed and emptied | 918003 | Nothing wrong and nothing late |
| `faults.toml`, unchanged | 1 | **Failed, and was cut off before its report.** All 46 faults were injected. By the end of the load it had served 35 million inputs, and was up to 456 s behind. Clients were refused 733 times, also before the first fault. A limit of 1,000 s that had been put on the command ended it while it worked off the backlog, so final states were not compared. The only breaches that it printed until then were answers out of range |
| The same | 2 | **Failed, and was cut off in the same way.** All 46 faults were injected. By the end of the load it had served 36 million inputs, and had been up to 484 s behind. Clients were refused 680 times, and the only breaches that it printed were answers out of range |
| The finders' own cases for H38, H39, O92, O96, O106, O112, R86, R87, R90 and R93, with their controls | | All 32 kept their demand |
| The first 484 cases of CI, on a debug build of `f7f1be0`. That adds one fix of O100 to this commit | | 437 kept their demand, 25 failed as they are marked to, and 22 were advisory. None failed otherwise |

Those were some or all of the cases of H1, H3, H5, H6, H7, H9, H10, H11, H12, H13, H14, H15, H17, H18, H19, H21, H22, H23, H24, H25, H26, H27, H28, H29, H30, H31, H32, H33, H34, H36, H37, K5, K7, K8, O1, O2, O3, O4, O5, O6, O7, O8, O9, O10, O11, O12, O13, O14, O15, O16, O17, O18, O19, O20, O22, O27, O28, O29, O30, O31, O32, O33, O34, O35, O37, O38, O39, O40, O41, O43, O44, O45, O46, O48, O49, O50, O51, O52, O53, O54, O55, O56, O57, O58, O59, O60, O63, O64, O65, O68, O69, O71, O72, O73, O74, O75, O76, O77, O78, O79, O80, O81, O82, O83, O84, O85, O86, O87, O88, O89, O90, O91, O92, O94, O95, O96, O97, O99, O102, O103, O104, O105, O106, O107, O110, O111, O112, O113, O114, O115, O116, O117, O118, O119, O121, R1, R2, R3, R4, R5, R6, R9, R10, R11, R12, R15, R16, R17, R20, R21, R22, R23, R24, R25, R26, R27, R28, R29, R30, R31, R32, R33, R34, R36, R41, R43, R45, R50, R51, R52, R53, R54, R55, R56, R57, R58, R59, R60, R62, R63, R64, R65, R66, R67, R68, R69, R70, R71, R72, R73, R74, R75, R76, R77, R78, R79, R80, R81, R82, R83, R84, R87, S1, S2, S3, S5, S6, S7, S10, S11, S12, T2, T3, T5, T6, T7, T8, T9, T10, T11, T12, T14 and T15. **The others had not ended when this was written.**
The list says which rows nothing tried. Rows 32, 39, 41, 43, 45, 51, 53, 55, 58 to 61, 66, 76, 84, 89, 91, 95, 117, 126, 129, 134 and 141 were tried only as far as these runs reach them.
The suspension in 917045 has since been shown by a case, and is H42. So have two things that testers had seen once, which are H41 and H43.
The scripts for seeds 918001 to 918003 are not kept. The simulator and the README's two commands were not part of this check, and the kernel's own killer of processes has still not been used.

### `a70bb72`, the whole check

A release build, with load averages of up to 52. The audit's network was at most 0.4 s behind. Fixes that landed later were not in it.
No seeded run had an output with two values, an effect applied twice, a divergence or a lost input. **Eight ended wrong, each by a known bug.** No new bug was found.

| Runs | Seeds | Verdict |
|---|---|---|
| The 67 of `everything.py`, with stripes, paused copies and a new key in two cells under faults. Three had 256 MiB at the reference load | 1117000 to 1117066 | 56 passed, those three among them. The others follow |
| The same | 1117012, 1117042, 1117063 | **Wrong:** sessions stopped for the rest of the run. A second disk went bad at a further loss of the majority, before a recovery was confirmed (R81). The crews had logged two or three new disks, and no proof of a later crew |
| The same | 1117003, 1117005, 1117006, 1117050 | **Wrong:** a save could not be restored without a flag (O92, judged by the refusal's words) |
| The same | 1117057 | **Wrong:** a new client was refused (R17) |
| The same | 1117019, 1117029, 1117049 | Late. In the first, clients were told `lost` after most disks had been put back or emptied nine times. In the others they were refused 1.9 s after their terminal was killed. No control ran beside them |
| Errors in io_uring's completions (EIO, EFBIG, EPERM, and writes cut at a limit), each host on an ext4 of its own. Power cuts that shut those down, with the source's disk emptied at some. One run had upgrades and no inodes left, and one 256 MiB at the reference load | 1118001 to 1118003 | Nothing wrong and nothing late |
| Each host's `[protocol]` settings drawn afresh at every start, under several plans | 1119001 to 1119010 | Nothing wrong and nothing late |
| Power cuts aimed at fences, changes of crew and recoveries, beside a host that is cut off, with one old or empty disk. SIGTERM to all, and killed compilers. The aim often missed | 1120001 to 1120005, 1121001 | Nothing wrong and nothing late |
| 900 power cuts in a row; power cuts in a cell of 60 hosts, and with 60 sessions; eight lasting faults of links, such as a blocked bulk port | | All were served again. The first try with 60 sessions failed, since the script gave its app too little memory |
| Scripts for rows 42, 46, 48, 49, 64, 108, 115, 125, 128 and 130 | | Each held. The first try at row 108 had a wrong manifest |
| 281 runs of cases | | 244 kept their demand, 28 failed as they are marked to, and 9 were advisory. None failed otherwise |

A second checker, which shares no code with the audit's, agreed on the 14 runs from 1118001 on that have the audit's first app. It and the scripts above are not kept.
The cases were `other_promises`, and some or all of those of H1, H3, H4, H7, H9, H10, H12, H14, H19, H24, H29, H30, H37, H40, O1 to O8, O10 to O12, O15 to O18, O20, O28, O35, O49, O53, O55, O56, O82, O87, O88, O90, O92, O96, O99, O106, O110 to O112, O114, O115, O117, O119, O121 to O123,
R1 to R6, R9 to R11, R15 to R17, R20 to R24, R26 to R34, R36, R41, R45, R50 to R60, R63 to R71, R73, R76 to R84, R87, S1 to S3, S5, S11, T4 to T8, T10 to T12, T15 and T17. **The others were not run.**

These verdicts rest on what this check did not run:

- rows 13, 25, 31, 120 and 142 to 144, which it did not try;
- rows 36, 81, 83, 112, 121 and 133, whose breaks are known only from their bugs' own tests. So are all those of R4, R12, R19, R26, R72, R83, R91, R92, O2 and O21;
- rows 6, 11, 12, 24 and 30, which rest on cases in the lab or in virtual time, and not on the seeded runs.

Rows 32, 39, 41, 43, 51, 53, 58, 59, 84, 88, 91, 95, 117, 134, 135 and 141 were tried only as far as these runs reach them.
`faults.toml` was not run, the simulator only for the known failing seeds, and the kernel's own killer of processes has still not been used.

### `35fac96e`, part of the check

A release build, with load averages of 36 to 187, beside a run of CI. The audit's network was at most 0.63 s behind. Fixes that landed later were not in it.
No seeded run had an output with two values, an effect applied twice, a divergence or a lost input. **Seven ended wrong, and one broke down.** No new bug was shown, but the causes of most of those are inferred, and one may be new.

| Runs | Seeds | Verdict |
|---|---|---|
| 46 of the 67 of `everything.py`, and the plans `moves`, `absences` and `empty-sky`. Two had 256 MiB at the reference load | 1317000 to 1317069, but for those that end in 01, 03, 06, 22, 24, 25, 28, 36 to 38, 41, 46 to 48, 50 to 52, 61, 62, 65 and 66, for which there was no time | 27 passed, among them 1317039 at the reference load. The others follow |
| The same | 1317027, 1317042 | **Wrong:** sessions were `recovering` for the rest of the run. A second disk went bad at a further loss of the majority, which fits R81. The crews' logs were not read. On a quieter machine 1317027 passed, on this commit and on the build from before these fixes. **1317042 failed in three runs of three on this commit, and in none of three on that build.** The victims and the kinds of damage differed between runs, so it is not known whether a fix has made this likelier |
| The same | 1317018, 1317040 | **Wrong:** not every input was served. The sessions were serving, and still working off their backlogs when the runs ended. 1317040 was at the reference load, and had served 357,556 of 360,086 |
| The same | 1317005 | **Wrong:** a save could not be restored without a flag (O92 or O130, judged by the refusal's words) |
| The same | 1317053 | **Wrong:** a new client was refused (R17) |
| The same | 1317060 | **Wrong:** in `new_key`, the session did not move to the emptied host within 34 s. That host had the new configuration at once, and became a hot voter after 29 s. The sky was moving, so it was probably out of range. This was not confirmed |
| The same | 1317009 | **Broke down** at the highest load. A turn that loops had not failed after 12 s, its source set, and the audit's `close` failed. The limit counts processor time, so the turn was probably starved. The same seed then passed on this commit and on the build from before these fixes |
| The same | 1317012 to 1317015, 1317019 to 1317021, 1317023, 1317029, 1317031, 1317033, 1317043, 1317049, 1317063 | Late. Most were at load averages of over 100, and no control ran beside them |
| 71 runs of cases and scripts: `other_promises`, rows 42, 46, 48, 64, 108, 125, 128 and 130, and some or all of the cases of H40, H41, O82, O96, O99, O117, O122, O123, O130 to O133, O137 to O139, R29, R65 and R83 | | 63 kept their demand, 3 failed as they are marked to, and 5 were advisory. Two more, of O96 and O122, were cut off by a limit on the whole batch, and decide nothing |
| The later cases of O135, O141, O143, O144, O145 and R94 | | **Six failed,** which shows all but O145 in this commit. Those five bugs have been fixed since. The five controls passed, and the case of O145 missed its race |
| The first 481 cases of CI, on a debug build of this commit | | 440 kept their demand, 22 failed as they are marked to, and 19 were advisory. None failed otherwise. **The others had not ended when this was written** |

A second checker, which shares no code with the audit's, read 13 of the records. It agreed, except that in 1317040 the service had two more effects than the clients had yet seen turns for. That run ended with a backlog. This checker and the scripts for single rows are not kept.
CI's cases were some or all of those of H1, H3, H7, H9, H10, H11, H12, H13, H14, H15, H17, H18, H19, H21, H22, H23, H24, H25, H26, H27, H28, H29, H30, H31, H32, H33, H34, H36, H37, H40, H41, H42, K7, K8, O1, O2, O3, O4, O5, O6, O7, O8, O9, O10, O11, O12, O13, O14, O15, O16, O17, O18, O19, O20, O22, O27, O28, O29, O30, O31, O32, O33, O34, O35, O37, O38, O39, O40, O41, O43, O44, O45, O46, O48, O49, O50, O51, O52, O53, O55, O56, O57, O58, O59, O63, O64, O65, O68, O69, O71, O72, O73, O74, O75, O76, O77, O78, O79, O80, O81, O82, O83, O84, O85, O86, O87, O88, O89, O90, O91, O94, O95, O96, O97, O99, O102, O103, O104, O105, O106, O107, O110, O112, O113, O114, O115, O116, O117, O118, O119, O121, O122, O123, O126, O127, O130, O131, O132, O133, O137, O138, O139, R1, R2, R3, R4, R5, R6, R9, R10, R11, R12, R15, R16, R17, R20, R21, R22, R23, R24, R25, R26, R27, R28, R29, R30, R31, R32, R33, R34, R36, R41, R45, R50, R51, R52, R53, R54, R55, R56, R57, R58, R59, R60, R62, R63, R65, R66, R67, R68, R69, R70, R71, R72, R73, R74, R75, R76, R77, R78, R79, R80, R81, R82, R83, R84, R87, S1, S2, S3, S5, S6, S7, S10, S11, S12, T2, T3, T5, T6, T7, T8, T9, T10, T11, T12, T14 and T15.

These verdicts rest on what this check did not run:

- rows 13, 25, 31, 120 and 142 to 144, which it did not try, and row 115, which keeps its verdict from `a70bb72`;
- rows 36, 78, 81, 83, 86, 92, 94, 107, 112, 121, 133 and 138, whose breaks are known only from their bugs' own tests. So is every bug after "Also" or "by";
- rows 6, 11, 12, 24 and 30, which rest on CI's cases in the lab or in virtual time;
- rows 7, 26, 28, 29 and 34, whose limits on time could not be judged at this load.

Rows 32, 39, 41, 43, 45, 49, 51, 53, 54, 57 to 60, 66, 75, 76, 82, 84, 88, 91, 95, 96, 117, 124, 126, 127, 129, 134, 135 and 141 were tried only as far as these runs reach them, and otherwise keep their verdicts from `a70bb72`.
The fixes of H43, O124 to O129 and T17 were not aimed at, and no fix that landed after this commit was run. The open O91 and O100 fit no row, and O148 was filed later and is in none.
`faults.toml` was not run, nor were fresh seeds of the simulator, and the kernel's own killer of processes has still not been used.

### Stations, while they landed

This check followed main from `e18821d0` to `35420f39`, with debug builds, at load averages of 85 to 310, and of about 15 to 40 for the last two commits.
The first binary was built from `e18821d0` before that was rebased, and lacks the fix of S2 in `5729b265`. Runs of `audit.py` had two sessions of 500 inputs a second, mostly with one client at stations and one at a terminal.

**What the audit gained.** The plans `stations` and `stations-and-hosts`, a client that has both stations' addresses, wrong clocks at stations, and [power cuts](../audit/README.md#power-cuts).
Cuts of "all" links now include the stations'. Before, a kill lost no unsynced write at all. The cases undo such writes with a preloaded library, which sees only the calls that it replaces, and no names of files.
So the audit uses real file systems and shuts them down unflushed. A file written just before each cut must be gone afterwards, and always was. Direct writes that had reached the device survive this, so the two methods cover different things.

| Commit | Runs, with their seeds | Outcome |
|---|---|---|
| `e18821d0` | `stations` 1, and attacks under `stations-and-hosts` 6 | **Wrong:** a station aborted when it could write neither its records nor its log ([H50](bugs/h50-error-on-a-full-disk-aborts.md)). Nothing else |
| | `stations-and-hosts` 5, `links` 7 | Late in 5: a client stayed at a station that was cut off, and was refused. Stations did not yet report `unanswered_ms` |
| `668d8aba` | `stations` 11 amid changes and clocks, `jumps` 12, eight disasters 13 | Passed. `unseen_rollback` was refused |
| | `crews` 15 amid changes and clocks | Late by up to 1.1 s. The audit's client changed station without keeping the time itself, which the protocol asks of it. It now does |
| `9750af80` | `stations-and-hosts` 21 with two cells, `crews` 22, `all-old` 23, `moves` 25, attacks under `restless` 26, `crossings` 27 | Passed |
| | `all-empty` 24 | Refused, as it must be. The checker calls the refusal `suspended` late, since it came 7 s after the fault. `unreachable` had come in time |
| `df3344e3` | Thirteen disasters 33, `gamble` 34, `empty-sky` 45, and attacks under `bedlam` 35, `all-old` 41, `crews` 42 (commands and JavaScript) and `strays` 44 | Passed |
| | `stations` 37 | Late: clients were refused, at a terminal too, while every host's rounds took over 100 ms, in another run as well. The same seed at a higher priority passed |
| | `rebounds` 36 twice, 136, 137 | Late, by up to 17 s with seed 36, behind backlogs. See below |
| | `hostile` 43, twice | **Broke down** ([O203](bugs/o203-station-called-through-a-set-host.md)). The first guess was the stall that struck 37 in the same second. That was wrong |
| `8d0638cd` | `stations` 54 at the reference load and 256 MiB, `rebounds` 36, and `loud.py`'s `peril` 55 and `endings` 56 | Passed. After a station's fault, a new input was served within 0.53 s |
| `35420f39` | `stations` 63, `stations-and-hosts` 64, `hostile` 43 | Passed |
| | Attacks under `stations-and-hosts` 65 | **Wrong, by the story's demand:** a restore was refused without `--accept-doubtful-effects`. Within 3 s a station had been emptied, every host killed, one host emptied, and the session closed by force. The documents ask for the flag then, and the story never gives it. The story was left as it is, so this run can fail again |

**Power cuts.** Every session reopened with no operator, and no record broke a promise of safety. Times run from the start of the processes until a new input is served. The state was 1 MiB unless the row says otherwise.

| Commit, seeds | Cuts | With dead bystanders, a lost disk, only a newcomer | Crew overhead: median, worst | Crew has set: cuts, median, worst | Over 5 s |
|---|---|---|---|---|---|
| `e18821d0`, 2 to 4 | 104 | 86, 26, 45 | 3.0 s, 6.2 s | 12, 4.3 s, 5.4 s | Six. One is [R141](bugs/r141-move-restarts-a-recoverys-wait.md). In five the session was back within 4.5 s, and a returning client had over 30,000 outputs to take first |
| `668d8aba`, 14, at 256 MiB | 14 | 9, 4, 8 | 3.2 s, 5.5 s | 2, 6.4 s, 6.5 s | Both with a crew that had set, and two with a handover during the recovery, as in R141 |
| `df3344e3`, 31 and 32 | 75 | 61, 15, 39 | 2.7 s, 9.4 s | 11, 3.4 s, 6.9 s | Two with a crew that had set. In three, acknowledgements began within 3.5 s, behind a backlog of 5,000 inputs |
| `8d0638cd`, 51 to 53 | 130 | 92, 30, 68 | 2.3 s, 2.8 s | 10, 2.3 s, 2.6 s | None |
| `8d0638cd`, 14, at 256 MiB | 33 | 24, 13, 11 | 2.3 s, 2.8 s | 1, 4.6 s | None |
| `35420f39`, 61 and 62 | 35 | 28, 16, 19 | 2.3 s, 2.6 s | 3, 2.4 s, 2.5 s | None |

About one cut in twenty left a majority running, and needed no recovery. Most of a recovery's time is the 2 s that it allows for objections.

**By hand.** About 25 scripts used the commands with a station down, frozen, emptied, revoked, replaced or run twice, with a whole site dark, in an empty sky, with 110 sessions, and on a cluster that `bf8c219` had made and run.
That cluster's sessions, saves and unanswered effects came through the documented steps whole. The scripts found [O200](bugs/o200-failed-resume-acts-later.md) and [O202](bugs/o202-backup-from-before-stations.md), which both lost an acknowledged input,
and [R140](bugs/r140-silent-stations-look-like-service.md) and [O201](bugs/o201-interrupted-create-keeps-its-name.md). The random faults found none of these. Both losses needed an operator, who was asked for a decision before the stations had been heard.
Only the scripts that found something are kept, as cases. Each of those passed once its bug was fixed.
O202's fix made the documented order of the upgrade fail at `8d0638cd`. The order was changed, and worked at `35420f39`.

**Noticed and left alone.**

- On the busy machine, a session with a backlog sometimes served only 130 to 300 inputs a second for 10 to 20 s, and then thousands in one second. `bf8c219` was also refused as `overloaded` under `rebounds` 36, with latencies of up to 9 s against 16 s. The same seed passed on a quiet machine, at a later commit. The cause is not known.
- Hosts whose disks go back to before a station was revoked wait for that station, although the other stations have the newer configuration.
- With three of six hosts dead, `session create` and `session restore` took about 14 s.
- `status` counts the backup of a closed session among the open ones.

**Not run:** most of `everything.py`, power cuts at the reference load or with a log that is slow to replay, the lab, the Rust and JavaScript clients, `up`, `dev` and `demo`. In the power cuts every member of the crew came back, learners too.
The slow service that was to answer a repeated call with 409 never saw one, so conflicts were not tested.

### Version 4 and the new paths, while they landed

This check followed main from `c4d45de7` to `2a485992`, with debug builds. Load averages were 80 to 480, and up to 40% of the processors' time was taken by the machine's own host.
**So no limit on time could be judged.** No run lost an acknowledged input, gave one number two values, applied an effect twice or diverged. Most had two sessions of 200 to 500 inputs a second.

It found [O310](bugs/o310-reopening-claims-success.md) by trying a documented exit status, and [R311](bugs/r311-lines-against-another-cut.md), a possible silent divergence, by reading. Both are fixed. The random faults found neither.

**What the audit gained.** [A change of release](../audit/README.md#a-new-release) under load, the plan `tails`, and `--amid power`, `conflicts`, `deltas` and `priority`. Its client at stations now keeps its seal, and stories can use stations.
Before, only `power_cuts.py` lost unsynced writes, and no run tore one. The app is so cheap that a copy seldom takes lines unless `deltas` forces it. The case `headsets_share_a_station` is new too.

| Commit, and what it added | Runs, with their seeds | Outcome |
|---|---|---|
| `c4d45de7`: version 4, R4, R220 to R222, O175 | Power cuts 1, disasters 2, eleven plans 3 to 13, a new release 21 and 22, `crews` 23, `tails` 24, `restless` 25 | 4 and 25 ended with a backlog. The others passed or were late |
| `5504ce3c`: stations in one step, H42 | A new release 31 and 34, `stations-and-hosts` 32, `memory` 33, disasters 35, and 4 and 25 again | Passed or late |
| `c52ce13b`: one sync | 41 to 49, mostly with volatile caches, and 51 to 57 at stations | 42 ended with a backlog. 46 and 54 were spoilt by the audit. 51 and 52 follow |
| `f0993d9d`: the shared connection | 61 to 66, 71 to 75, and 52 to 54 again | Passed or late, but for 52. The tree was rebased while this binary was being built, so its commit is not certain |
| `e98aedd6`: turns on the live thread, joined messages, lines | 71 to 74, with 152 rounds of lines, and 52 twice | Passed or late, but for the first 52 |
| `2a485992`: parcels, messages passed on at a fence | 104 to 107 at loads of 270 to 310. Then 102 to 108, 111, 115 and 117, at 470 | **Ten of the fourteen ended with a backlog or without service** |
| The same, at loads of 80 to 270 | 102, 104, 105, 107, 111, 113 to 115, 117 to 120, 122, 124, 125, 128, 42 and 51. 101 at the reference load and 256 MiB | 101 ended with a backlog, having served 258,789 of 280,780. The others passed or were late |

Each run that the checker called wrong:

- **A backlog at the end.** The sessions were serving, at times only tens of inputs a second. In the second 105 this showed as "effects once": effects were still being applied, in order, when the run stopped, and the sessions listed the rest as unanswered.
  All these seeds but 101 later passed or were only late, which shows that they depend on load and no more. The one control, 107 on `befd53dd` beside 107 on `2a485992`, was about as late.
- **The first 105 had no service for 97 s.** Hosts were so starved that sources kept stepping down, and commands said that no host answered. The checker takes that for a discarded session. The hosts' logs show the sessions to the end.
- **25** was partly the new slow service's own backlog. It now stops being slow when the load ends, and demands the same.
- **46 and 54:** the library behind `--amid power` aborts when writes are made to fail. The two are no longer combined.
- **51:** after a forced close, a restore asked for `--accept-doubtful-effects`, as seed 65 did in the last check. Only stations had been struck, but starved hosts had left the session without a steady source. Nothing was lost.
- **52 broke down three times.** In the one whose logs were read, a turn that loops needed over 20 s to use its 1 s of processor time, and the probe gave up. At a load of 90 it passed, in 9 s beside 10 s for `befd53dd`.

**The migration.** Five runs took sessions from `bf8c219` with their clients, at up to 64 MiB, and a sixth did on `2a485992`. 96 kills left a host's conversion half done. Each run then put one host back on its old disk.

**Power cuts on ext4.** All 39 reopened with no operator. Six took over 5 s, the worst 13 s.

**By hand.** A late objection after two more recoveries and a move, and a dispute through a power cut. A left-out save, killed half way and restored. A cluster with every disk emptied, and one that was half started. A frozen crew at a site without stations. All behaved as documented.

**Noticed and left alone.**

- A starved session with a backlog still serves 10 to 100 inputs a second for many seconds, and then thousands. The last check saw the same. The cause is not known.
- With three hosts, one revoked and one emptied, no change of configuration can be confirmed. The revoked host still counts, and cannot be removed from a book of three. The command says to wait for a majority, which cannot come. Adding a host was not tried.

**Not run:** the lab, the simulator, the Rust and JavaScript clients, a release build, and a power cut during the migration. On `2a485992`, disasters 109, `hostile` 116, `gamble` 121 and `all-old` 123 were cut off before their verdicts.
The audit's network ignores marks, and whether any base took a spare route was not counted. Only one run had the reference load. Resuming a base from another donor had not landed.

**Afterwards, on `7112c21a`.** Twenty runs went beside a run of CI, at loads of up to 257: 101 to 117, 120, 121 and 123. None lost an input, gave two values or diverged. Six passed and nine were late. All 19 power cuts reopened within 4.1 s.
Five were wrong, since not every input was served. 103, 107, 108 and 112 were still working off a backlog, or had only just done so. In 101 the last input was not served in the 4.6 s that were left: the successors were too slow, and the source had set before one was hot.
**So no run at the reference load has passed in this check.**

## The review's reproductions, at `35fac96`

Of the independent review's 68 runs of scripts, 65 no longer showed their bug, and one showed [R17](bugs/r17-new-client-after-a-restart.md), which is open.
Two could not set their case up, and so prove nothing: `expired_host_credential_revived` and `js_inputs_lost_while_loading`. The cases of the same names in `audit/cases` carry their faults and demands.
Further runs of seed 1317042 are in [R81's file](bugs/r81-second-bad-disk-during-the-wait.md#attacks).
