"""An operator who keeps changing the cluster as docs/changing-a-cluster.md says, whatever is happening to its hosts."""

import itertools
import random
import re
import threading
import time

from intruders import Intruders

# Short enough that every credential and token of the load would expire during the run, if it were not renewed.
LIFETIME, RENEW_EVERY_S, GUEST_S, CLOCKS_AGREE_S = "30s", 4, 5, 2


class Changes:
    def __init__(self, ground):
        self.ground, self.deployment, self.draw = ground, ground.deployment, random.Random(f"changes {ground.options.seed}")
        self.key, self.numbers, self.renewing = self.deployment.directory / "cluster.key", itertools.count(), threading.Lock()
        self.guarded = self.deployment.create_session("guarded", self.deployment.write_app(ground.out / "guarded", ground.service))
        self.intruders = Intruders(ground)

    def has_load(self):
        return any(driver.is_alive() for driver in self.ground.drivers)

    def ask(self, *words):
        status, printed = self.deployment.ask(*words)
        self.ground.faults.add("command", list(map(str, words)), status, {key: printed.get(key) for key in ("version", "errors")})
        return status == 0 and printed

    def insist(self, attempt):
        while self.has_load():
            if outcome := attempt():
                return outcome
            time.sleep(0.3)

    def is_everywhere(self):
        shown = self.deployment.ask("cluster", "show")[1]
        rows = [row.get("configuration") for row in shown.get("hosts", [])]
        return rows.count("current") == self.ground.options.hosts * self.ground.options.cells

    def change(self, what, *words):
        """Whether every host has come to know of the change."""
        is_done = self.insist(lambda: self.ask("cluster", *words, "--key", self.key))
        if is_done and self.insist(self.is_everywhere):
            self.ground.faults.add("reached", what)
            return True

    def renew(self):
        with self.renewing:
            if self.ground.hosts:
                credentials = sorted(self.deployment.directory.glob("*-*.credential"))
                self.deployment.run("keys", "renew", *credentials, "--key", self.key, "--expires", LIFETIME)
            for program in [*self.ground.hosts, *self.ground.stations]:
                program.reload()
            self.ground.issue_tokens("--key", self.key, "--expires", LIFETIME)
        self.ground.faults.add("reached", "renewal")

    def keep_renewing(self):
        while self.has_load():
            self.renew()
            time.sleep(RENEW_EVERY_S)

    def guest(self, *flags):
        number = next(self.numbers)
        return self.intruders.admit(number, self.deployment.token(self.guarded, number, "--site", "farm", "--key", self.key, *flags))

    def edit_the_sky(self):
        """A site comes or goes before the one in use, so that its place in the list changes."""
        self.insist(lambda: self.ask("cluster", "pull"))
        text = self.deployment.cluster.read_text()
        sites = '["farm"]' if '"annex"' in text else '["annex", "farm"]'
        text = re.sub(r"(?ms)^sites = \[.*?\]", f"sites = {sites}", text, count=1)
        draft = self.deployment.directory / "draft.toml"
        draft.write_text(re.sub(r"(?m)^hop_ms = .*", f"hop_ms = {self.draw.uniform(2, 5):.2f}", text))
        if self.ask("cluster", "apply", draft, "--key", self.key):
            self.ground.faults.add("reached", "new sky")
        self.ask("cluster", "pull")

    def let_expire(self):
        guest = self.guest("--expires", f"{GUEST_S}s")
        threading.Timer(GUEST_S + CLOCKS_AGREE_S, self.intruders.shut_out, (guest, "its token had expired")).start()
        self.ground.faults.add("reached", "expiry")

    def revoke_client(self):
        guest = self.guest()
        if self.change("revoked client", "revoke", "client", self.guarded, guest.number):
            self.intruders.shut_out(guest, "it was revoked")

    def revoke_token(self):
        guest, path = self.guest(), self.ground.out / "stolen.token"
        path.write_text(guest.token)
        if self.change("revoked token", "revoke", "credential", path):
            self.intruders.shut_out(guest, "its token was revoked")

    def replace_key(self):
        """The guest stays connected with the old key, as a thief would, so the retirement has to be forced."""
        guest, new = self.guest(), self.deployment.directory / f"{next(self.numbers)}.key"
        if not self.change("second key", "authority", "add", new):
            return
        self.deployment.install()
        self.intruders.take_cluster_file()
        for terminal in self.ground.terminals:
            terminal.reload()
        time.sleep(1)
        with self.renewing:
            self.key = new
        self.deployment.run("keys", "renew", self.deployment.directory / "operator.credential", "--key", new)
        # Twice, since a host or a terminal may have been frozen or starting the first time.
        for _ in range(2):
            self.insist(self.is_everywhere)
            for terminal in self.ground.terminals:
                terminal.reload()
            self.renew()
            time.sleep(1.5)
        if self.change("retired key", "authority", "retire", "--force"):
            self.intruders.shut_out(guest, "its key was retired")

    def keep_changing(self, until):
        steps = [self.edit_the_sky, self.edit_the_sky, self.let_expire, self.revoke_client, self.revoke_token]
        # Hosts on other machines cannot be handed new credentials from here. Without that slow step, guests would crowd the session.
        steps += [self.replace_key] * bool(self.ground.hosts)
        try:
            while time.time() + 8 < until:
                for step in self.draw.sample(steps, len(steps)):
                    if time.time() + 8 < until:
                        step()
                        time.sleep(0 if self.ground.hosts else 1)
            self.insist(lambda: False)
        finally:
            self.intruders.stop()
