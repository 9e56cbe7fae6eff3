Open. **O935: JavaScript: after `continue`, a callback sees the wrong loop index.**

**Promise:** Q74, and javascript.md's "`src/main.js` is an ES module". No limit mentions this.

**Trigger:** plain code. A pass of `for (let i = 0; ...; i++)` makes a closure (a timer, a `.then` on an effect) and ends with `continue`.

**Harm:** a wrong answer with no error. The closure sees a later pass's `i`. The brake fails its check, and the client is told "redo bolts". Node.js says "redo brake". test262's `language/statements/for/scope-body-lex-boundary-continue.js` gives `[3, 3, 3]` for `[0, 1, 2]`.

**Cause:** upstream, in the QuickJS-NG 0.18.0 that sdk/js/build.sh:16 pins. Its parser closes the pass's variables at the end of the body, but `continue` jumps past that to `label_cont` (quickjs.c:30075-30077, under the comment "XXX: check continue case").

**Runs:** 3 of 3 for each form. The control passed 3 of 3.

**Fix to try:** move that `close_scopes` to after `label_cont`, by a patch in `build.sh`, or pin a release that has done so. Until then, say so under "Limits".

Found by the tester of apps and SDKs.

## Test
`audit/cases/run js_continue_shares_a_loop_variable`. Line numbers above are those of `193c9407`.
