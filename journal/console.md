# The console and the report are one page

**The problem.** People needed to watch a run, and to read one afterwards, with the same plots in both. Nothing may come from the
internet, and building must need only Rust.

**What was chosen.** The lab's events are folded into one view in Rust. The page draws a view and holds no state of its own. Live,
it asks for a new one twice a second; `report.html` is the same page with the last view inside it. The page is plain JavaScript
and SVG, so there is no build step and no generated file that could go stale, apart from the coastline (56 kB).

Streaming the events to the page was the other way. It was not built: a page that opens late or reconnects would need the history
anyway, and the report would need a second fold.

**Why a successor was chosen** is pieced together by the same function as in `statite session show`. The lab heard only hosts'
notices, which lack the candidates and the arrival of a base. The console could have worked the candidates out again from the
sky, but would then show what placement should have seen instead of what it did. So a host now tells its environment both.

**Doors.** `statite up` looked like a matter of writing three files. But the emulator takes a terminal to be one socket, and
answers the port that it last heard from, so two commands at once, or a technician and an expert behind one `statite terminal`,
would have taken each other's packets. A door is one address with a row of 128 terminals behind it, lent out by port. There is one for
operators and one at each site, and the cluster file names them, so a real client meets the ground link's delay and windows
without being told to.

**Wrong guesses.**

- The card for the pause first turned amber when promise 9 was missed too. It then said "missed" beside 8.4 ms and a limit of 10.
  It now judges only the figure that it shows.
- The map first had a fixed scale, which suited hosts at 550 km. At 2,500 km the source itself was off the edge.
- The browser test first read the answer to the kill button, and waited for ever. It now finds the victim on the map, as a person would.

**Open.** The browser test failed once, on an overloaded machine, and did not then say why; it now prints the violations. Four of four
repeats of its run, at a load average of 140, broke promise 11 and no safety promise. In the one that was read, a base of 16 MiB that
was due in 0.8 s took 9.1 s, so the source set before its successor was hot. The test was left as strict as it was.
