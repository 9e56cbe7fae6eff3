# One path for one session and for many, and three answers to a lookup

## The problem
Models that tested `58693543` found 17 bugs in commands and the API with two causes. Most took no fault.

1. A command on many sessions judged from one survey what was left to do, by rules of its own. The single commands had learnt better over several rounds, as in O912, and the copies had not.
2. A lookup had two results, so a silent station or a rival at another site became "there is none".

## Many sessions
A survey now only lists candidates. Each is looked at again in its turn, and the single command says whether it was done already.

| Option | Result |
|---|---|
| Mend each rule for skipping | Rejected. That is a second copy of each command's conditions, which is how the bugs came |
| Drop the guess altogether | Not enough. A dry run would list sessions that need nothing. And the pace begins with one session so that a mistake hits one, but a thousand skips would either have opened it wide or run one by one |
| Keep the guess for the dry run and the pace only | Chosen. A wrong guess changes no exit status |

`save` and `resume` still skip by themselves: one by its own index, the other by the fresh look.

### Who checks the version
| Option | Result |
|---|---|
| Look again just before the request | Leaves a round trip open. Sessions at version 6 have only this |
| A field in each request that closes | There are three such requests, and each new one could forget it |
| A request that holds the version for some seconds | Lapses if the command is paused |
| A request that wraps another | A recursive type, whose depth a caller chooses |
| A call that wraps a request | Chosen. The host reads its status and carries the request out with nothing between |

An upgrade needed no message. Its number already means "only if no other has been tried since this status".

The first design looked again after a failure, and skipped the session if it then ran another version. That would have called an unnoted upgrade skipped, which is O2681 again. So a refusal by the source is a plain failure, and the repeat leaves the session out.

## Lookups
A station's silence counts as unknown unless another of its site, which has lost nothing, answers. `Records::silent_witnesses` is the one place that says so.
No type with three variants was added, since `NameError` has them already as `Unknown` and `Unsure`.

A final answer must stay true. `name_taken` is given only for a rival that can no longer withdraw, and only once the refusal is at the stations.
A new field in the stations' records was considered for that. A withdrawn name does the same, and stations of version 6 can store it.

More doubt makes [O2380](bugs/o2380-dead-satellites-and-restarted-stations.md) worse, so stations now pass on what they speak for. Passing on only "the whole site" would have passed its case, and helped no cluster whose stations had ever been down together.

None of this was timed at full size.

## Noticed and left alone
- `create --from` applies `--name-is-unused` to every name.
- `session create` can still name a rival that then withdraws. Its message is not final, as the API's is.
- A repeated `save --all` leaves an empty line in `index.tsv`, and may list a session twice.
