"""What is due once every host and client is back. Whatever that is, a session has one history, with every input that it acknowledged."""

SERVES = "it serves every client again, with no operator"
KEPT = "it may refuse, but then a save has every acknowledged input"
PART = "data may be gone, and it must then refuse, but what is left can be saved"
HONEST = "data may be gone, and it must then refuse"


def some(world, items, least=1):
    return world.draw.sample(items, world.draw.randint(least, len(items)))
