# Windows from real element sets

A sky with element sets puts its sites on the WGS 84 ellipsoid and measures elevation from the local vertical. A sky of Walker shells alone
keeps its sphere.

## The problem

A fence is planned to fall at least 8 s before its source sets. Against Skyfield 1.55, windows from real element sets were out by more than that, so a real
satellite could set before its planned handover.

`crates/sky/tests/sky/skyfield` holds the comparison: six real satellites, from 350 to 8,000 km, over five places from 39° S to 78° N, for two
days each, above 25°. That makes 116 windows. A window's error is that of its worse end.

| Model | Median | Worst |
|---|---|---|
| A sphere of 6,371 km | 3.27 s | 25.3 s |
| The ellipsoid | 13 ms | 51 ms |
| The ellipsoid, and SGP4 with the constants of WGS 72 | 8 ms | 66 ms |

The sphere was nearly all of it: it puts a site at middle latitudes about 20 km too far from the equator. The last row is what is built, because element sets are fitted
with those constants, though the choice hardly shows. Our windows end on multiples of 7.8 ms.

## What was left alone

- **UT1.** The Earth's angle is taken from UTC, which can be 0.9 s of rotation out, or 400 m at the equator. The figures above include that.
- **Shells.** Their altitudes count from a sphere, as in the testbed whose vocabulary they use, and no real satellite contradicts them. Changing it would only
  make earlier results harder to compare.
- **The age of the element sets.** Agreeing with Skyfield says that we propagate them rightly. It does not say that the satellite is still there.

The search for windows takes long strides while a host is far away. Its bound assumed that the vertical points away from the Earth's centre, and now allows for the
angle between the two.
