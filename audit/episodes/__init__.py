"""The disasters of ../disasters.py. Each draws its details from the seed, and returns what is due afterwards."""

from episodes.commands import careless_operator, deposed_save, documented_restore, drain_in_recovery, interrupted_close, new_key
from episodes.losses import long_turn, rotten_garbage, rotten_log, second_disk, thin_repair, unmounted
from episodes.mixtures import many_bad_hosts, one_bad_host
from episodes.recoveries import absent_clients, closed_crew, former_crew, hidden_crew, jumping_clocks, old_disks, only_newcomers
from episodes.recoveries import forgetful_crew, starved_recovery, two_recoveries, unseen_rollback

# Those with the most details to draw come twice.
NAMES = """former_crew former_crew hidden_crew closed_crew absent_clients two_recoveries rotten_log rotten_log rotten_garbage unmounted long_turn
second_disk thin_repair old_disks drain_in_recovery deposed_save documented_restore careless_operator jumping_clocks starved_recovery only_newcomers
interrupted_close new_key one_bad_host one_bad_host many_bad_hosts forgetful_crew""".split()
