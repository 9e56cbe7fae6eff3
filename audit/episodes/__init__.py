"""The disasters of ../disasters.py. Each draws its details from the seed, and returns what is due afterwards."""

from episodes.commands import careless_operator, deposed_save, documented_restore, drain_in_recovery, interrupted_close, new_key
from episodes.losses import long_turn, rotten_garbage, rotten_log, second_disk, thin_repair, unmounted
from episodes.mixtures import many_bad_hosts, one_bad_host
from episodes.parking import earlier_parking, fitful_sleep, forgotten_while_parked, parked_repair, parked_through, parked_timer, timely_waking
from episodes.recoveries import absent_clients, closed_crew, former_crew, hidden_crew, jumping_clocks, old_disks, only_newcomers
from episodes.recoveries import forgetful_crew, starved_recovery, two_recoveries, unseen_rollback
from episodes.survivors import false_loss, one_survivor, stale_survivor, survivor_is_lost_too

# Those with the most details to draw come twice.
NAMES = """former_crew former_crew hidden_crew closed_crew absent_clients two_recoveries rotten_log rotten_log rotten_garbage unmounted long_turn
second_disk thin_repair old_disks drain_in_recovery deposed_save documented_restore careless_operator jumping_clocks starved_recovery only_newcomers
interrupted_close new_key one_bad_host one_bad_host many_bad_hosts forgetful_crew""".split()
AMID_PARKING = """parked_through parked_through parked_repair earlier_parking parked_timer fitful_sleep timely_waking timely_waking
forgotten_while_parked""".split()
