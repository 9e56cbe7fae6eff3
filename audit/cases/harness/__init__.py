"""What the cases are written with. ../README.md says how."""

from .cluster import Cluster, moving_sky, sky_of, still_sky
from .outcomes import advisory, case, demand, expected_to_fail, need, one_line, say, sleep_until, wait, wait_for
from .service import Service
from .witness import FormerCrew, Witness, mixed_cluster
