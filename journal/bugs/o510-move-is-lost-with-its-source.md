Fixed. `session move --to HOST` waited out its time and failed if the source changed before the fence.

The command asked only the first source, which keeps the request in memory. An election, or a move for another reason, lost it. This showed as tests that failed now and then on a busy machine.

The command now asks again in each new term. Without `--to` it does not, since any change of source is then what was asked for. The case is `O510`.
