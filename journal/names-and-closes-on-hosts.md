# Keeping names and closes on hosts

**This is a design from reading the code. Nothing of it is in the product, and nothing was measured.**

## The problem
A session's name and its close are on its crew and its site's stations, and nowhere else. If the stations are put back while the crew is silent, a name is given away ([O2773](bugs/o2773-old-stations-give-a-name-away.md)), or a closed session serves again ([O2778](bugs/o2778-old-stations-and-hosts-undo-a-close.md), and the limit of [O1405](bugs/o1405-emptied-stations-forget-a-forced-close.md)).
Waiting for every host that could know is no cure, since some are always dead ([O2380](bugs/o2380-dead-satellites-and-restarted-stations.md)).

## What wider storage can do
| Bug | Who could have been told, and then answers | So |
|---|---|---|
| O2773 | Three hosts that run throughout | Storing the name on them is enough |
| O1405 | Four hosts that run throughout | Storing the close on them is enough, if a restarted station reads it before it notes or grants anything |
| O2778 | Nobody. Of six hosts, three are put back and three are down. Both stations are put back | No storage helps. Those who answer have the same bytes as after a power cut with three dead hosts |

So O2778's case needs a wait: a recovery that is not [witnessed](witnessed-recoveries.md) must hear from a majority of the hosts that keep closes. That is no wait for any one dead host. But promise 17 would lose every general power cut after which half of those stay down.

## The design
- A few *keepers* for each site, chosen from all hosts by a hash. A majority of all hosts would cost each creation 800 syncs in a large sky.
- `claim_name` and `record_end` give the same facts to a majority of the keepers.
- A station that has restarted reads a majority of them, as it now copies its site's other stations. Commands then need no new rule.

## What makes it more than an hour's work
- Keepers change with the hosts, so their facts must be handed on, or a removed host takes them away.
- A plain close is recorded by the source, and by no command. Unless keepers learn of it too, old stations would turn every closed session into one that holds its name.
- Hosts have no store for facts of sessions that they do not hold, and no rule for deleting them.
- Keepers are out of a station's range, so its reads must be relayed.
- It adds to the rule by which stations' doubt ends, which belongs in the model first.

Having only commands read the keepers needs neither of the last two, and fixes O2773 alone.
