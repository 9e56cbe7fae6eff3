Fixed. **O2805: the headset page did not carry on at a site's other station.** It was refused until its own station returned.

Found by a model, which used the page in Chromium at `58693543`, and killed its station.

- **Cause.** The page dialled only the address that served it. It knew no other, its policy allowed no other, and the other station would have refused its origin.
- **Fix.** `--other-station` tells a station where browsers reach the other. That mends all three, and the page gives both addresses to the client. **A site whose stations lack the flag behaves as before.**
- **Cost.** One flag on each station. For an IPv6 address the page's policy can name only the port.

| Not chosen | Why |
|---|---|
| Stations tell each other their addresses | A real one listens on `0.0.0.0`, and does not know the name by which headsets reach it. This would work only on loopback |
| Dialling whatever `--allow-origin` lists | Those are pages, and any program that listens there would be given the token |
| An address in the page's URL | The policy would have to allow any host, and the other station would still need a flag |

**Left alone.** The page cannot be reloaded while its station is down. The other station's page cannot read its stored position, and offers to join afresh.

    cd headset && node --test --test-name-pattern "other station" test/page.test.js
