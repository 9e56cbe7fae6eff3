Fixed. **H33: a line of only space after an answer's status ended its headers, so an app was given them as part of the body.** It is what the fix of [H31](h31-indented-line-cuts-an-answer.md) left.

## How it showed
Found by a tester of that fix. A service put a line with one space after its status line, and the app was given `Content-Length: 2\r\n\r\nok` for `ok`. RFC 9112 says to ignore such a line or to reject the answer.

## Cause
Space was trimmed from the end of the line before anything looked at its start, so it passed for the empty line.

## Fix
Such a line is dropped (`service/trim.rs`).

## Cost
An answer with no headers at all, whose empty line has a space in it, is no longer understood. It is illegal.

## Tests
`audit/cases/run H33`, which fails without the fix.

## Attacks
A tester's service sent lines of only spaces or tabs in an interim answer, twice after the status, and after headers of a chunked answer. The app was given the right body.
