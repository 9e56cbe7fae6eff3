Fixed. **H31: an indented line after an answer's status was taken for a header, so an app could be given part of an answer.** The fix of [H25](h25-folded-header-wedges-effects.md) brought this in, and left two legal forms that blocked every effect.

## How it showed
Found by a tester of that fix.

A service put ` Content-Length: 1` after its status line, and the app was given `o` for `ok`. RFC 9112 says to ignore such a line or to reject the answer.
Answers with `Transfer-Encoding: identity, chunked`, or in HTTP/1.2, were never accepted, and the service was called 80 times in 8 s.

## Cause
Space was trimmed from both ends of a header's name. `identity` was dropped only where it stood alone, and the HTTP library knows only versions 1.0 and 1.1.

## Fix
Such a line is dropped, as is `identity` in a list. A later minor version is read as 1.1 (`service/trim.rs`).

## Cost
None.

## Tests
`audit/cases/run H31`. All three failed without the fix, the first with "the app was given [b'o']".

## Attacks
Only its author's: the forms in H25's file, again.
Someone else found [H33](h33-blank-indent-ends-the-headers.md). Several indented lines, an interim answer in HTTP/1.2, empty codings and `Content-Encoding: identity` held.
