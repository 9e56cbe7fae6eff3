// Prints what the project's JavaScript client tells its `congested` handler. It sends a burst, and then one input a second.
import { Session } from "../../../headset/public/client.js";

const session = new Session(...process.argv.slice(2), {
  congested: (congested) => console.log(`congested ${congested}`),
  acknowledged: () => session.pending || console.log("all saved"),
});
for (let count = 0; count < 4; count++) session.send(new Uint8Array(65536));
setInterval(() => session.pending || session.send(new Uint8Array(1)), 1000);
