Fixed. **H1815: with the `ws` package as its WebSocket, the JavaScript client ended its process when it gave up a dial.**

**Cause.** Closing a socket that is still connecting raises an error event. The client had removed its listener, and `ws` is an `EventEmitter`, which throws an error that nobody listens to.
Browsers and Node.js's own WebSocket drop it, and the tests used only those.

**Fix.** A discarded socket keeps a listener that does nothing. Every socket is given up in that one function, the spare for the other station too. `headset/test/ws.test.js` uses the real package.
