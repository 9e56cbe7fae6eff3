Fixed. **T1401: answers that had piled up could make one entry of 16 MiB.**

## How it showed
A reviewer of `193c9407` suspected it from the code. Up to 256 answers of 64 KiB wait while an app is in a long turn. Nothing is acknowledged while so large an entry crosses a link. It was not tried on real hosts.

## Cause
A batch's limit of 64 KiB counted only the bytes of inputs.

## Fix
It counts every event's bytes.

## Cost
Such answers take more entries.

## Test
`answers_count_towards_the_size_of_a_batch`.
