Fixed. **S8: requests for metrics used up a host's descriptors,** until it could not write its log.

## How it showed

Found by the independent review of `171906a`.

`audit/cases/tools/metrics_exhaust_descriptors.py` asks as fast as it can, with 40 connections open.

## Cause

A connection that was closed to make room no longer counted, but kept its descriptor and its thread while it waited for the live thread.

## Fix

The HTTP server counts those too, and accepts no more while there are as many as its limit. That covers the terminal, the console and the sink as well.

## Cost

During such a flood, other requests wait in the kernel's queue.

## Tests

`requests_whose_handlers_are_stuck_hold_a_bounded_number_of_descriptors` counted 9 handlers for a bound of 8 without the fix. In the first case a host now has 80 descriptors at most, and the client no refusal.

## Attacks

The first case was run again on a busy machine, and a host again had 80 descriptors at most. Nothing else was tried.
