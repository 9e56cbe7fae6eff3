# Nothing that lasts is numbered by its position in a file

Sessions and tokens hold their site's name. A cluster file states which satellite each host is and which instant its schedule counts from, so an edit either keeps those or is refused.

## The problem

A session held its site's position in the cluster file's list. Inserting a site moved every later site's sessions to a neighbour, with no error. The same was true of more than sites:

| Followed from | Changed by | Now |
|---|---|---|
| A session's and a token's site | Inserting or reordering sites | `SiteName` |
| A site's local address in `site_binds` | The same | A table by name |
| How late a site sees a train | The same | `lags_s`, by name |
| Which satellite a host is | Any new download of a catalogue | `elements.hosts`, by catalogue number |
| The instant that orbit time counts from | The same | `elements.time_zero` |
| The numbers of a shell's hosts | Inserting or reordering shells | `first_host`, which is checked |

`keys new` writes the last four, so scenarios need none of them. It also used to begin the schedule when it was run, although element sets count from their newest epoch, which put
every satellite where it had been the catalogue's age ago. The two instants are now one.

## The options for sites

- **Numbers that the operator assigns** can be reused by mistake, and nothing would notice.
- **A hash of the name** is short, but a host that lacks the site could not say which it lacks.
- **The name** was chosen. A token keeps it in one DNS label, in hexadecimal, which limits it to 31 bytes. Positions remain inside a process, as `SiteId`, for its tables.

## A site that a host does not know

Refusing to start would stop every other site's sessions too. So the host keeps the session, counts no host as in range, and says why in its log and its health.

The first version advised keeping the present members and nothing more. A test then wiped one. It rejoined, and had no base 40 s later, because a follower whose base is not urgent
waits for the crew to be steady, and this crew never is. The advice now makes those bases due at once.

## What is not detected

Hosts do not compare cluster files. One whose copy gives a site another position plans by it, and clients that disagree do not find it.
