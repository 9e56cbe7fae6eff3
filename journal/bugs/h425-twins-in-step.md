Fixed. **H425: a headset that opened again at the same station could go unserved.**

Its earlier connection had to be open still, and its first hellos had to be lost, as they are during a failover. It was then refused as `unreachable` for as long as the earlier connection lasted.
Its complaints also had the session handed over every 0.3 s. Nothing was lost.

A station has all its clients say hello at once, to wake hosts less often. A host keeps one hello for each token, and answers where that token last spoke. So of two connections, the one that the station polled first was never heard.
It takes the third connection with a token to show this, since that reuses the first one's place in the station's list. Two attempts with only two connections passed.

A client that has yet to be served now keeps its own time for hellos. Keeping both hellos on the host would not have been enough, since the answer would still go to the other connection.
A run of about 280 joinings under faults found it once. The case is `H425`.
