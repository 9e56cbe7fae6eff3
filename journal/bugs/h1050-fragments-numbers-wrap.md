Fixed. **H1050: Fragments of two messages were joined once their numbers had wrapped.**

Found by a tester who read the code. It showed only in a unit test: it takes 2^32 messages on one connection that loses few of them.

**Cause.** A partial message was kept until others pushed it out, and was matched by its 32-bit number alone. On a connection that clients share,
one client's bytes could so be joined to another's.

**Fix.** A partial message is dropped once a number 2^16 away has arrived. Only fragmented messages take a number, so the receiver sees the numbers move. It costs nothing.

## Test
`a_fragment_is_not_joined_to_one_from_before_the_numbers_wrapped` in `crates/net/src/fragments.rs`.
