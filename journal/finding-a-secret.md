# Finding a secret in an answer

## The problem

A host overwrites its secret in whatever a server says. It did so with one regular expression, which listed spellings for each mark.
Testers found six holes: HTML's other names, leading zeroes, a header's name, UTF-16, a shortened secret, and the key as Basic's user.
Twice it also spoiled an answer that had no secret (O2724, O2729).

## Options

| Option | |
|---|---|
| More spellings in the pattern | Each nesting, such as `&amp;#47;`, multiplies them. It cannot say "over half", or that a match is unfinished |
| The library's automaton, driven by hand | It reports an unfinished match, and leaves the other two |
| **Decode, then compare** | Chosen. One decoder undoes an escape as soon as the text ends with one, so any nesting comes out. The secret goes through it too |

A run of over half of a text includes its middle character. So the search tries that character at each place and extends both ways, and needs no index.
The text is also searched undecoded, since `100%` before a secret that begins with `41` would swallow its start.

## How much of a secret is an echo?

Any 8 characters was the first idea. But `sk_live_` has 8, and all of an issuer's JSON web tokens share their first 36. Answers hold those by right.
Over half leaves at least half unknown, and spoils only an answer that is nearly the secret. For the same reason `USER:PASSWORD` counts only whole, and its secret half in parts.

## Which half of a Basic secret?

Nothing in `a:b` says. Masking only the password would leak the keys of `KEY:X`, which the last release masked. Masking both spoils every answer that names the user.
So the entry can say, and without that a user is masked if it has room for a key. That default is still a rule of thumb, and errs towards masking.

## Left alone

`%uXXXX` in a path is refused by the host, and not by the turn. A turn that declined it would replay stored entries differently.
A secret in Base64 of UTF-16, in Base32, or hashed is not found. The search was not timed.
