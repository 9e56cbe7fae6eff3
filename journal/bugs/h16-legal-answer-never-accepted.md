Fixed. **H16: some legal answers of a service were never accepted,** so the call was repeated for ever and held up every later effect.

## How it showed

Found by a tester of the clients and connectors.

With 150 headers, a header of 70 KB, or a chunk extension of 80 bytes.

## Cause

The HTTP client has fixed limits of 128 headers and 20 bytes in a chunk's first line, and by default 64 KiB of headers.

## Fix

The transport drops the headers that nothing reads, and chunk extensions, before the client parses the answer (`service/trim.rs`). Answering 502 instead would have told the app of a failure when the effect had succeeded.

## Cost

Two more copies of each answer.

## Tests

`an_answer_is_taken_however_many_headers_and_chunk_extensions_it_has`.

## Attacks

With those on [O33](o33-answer-cut-by-a-reset.md), which found nothing.
