"""What can happen to the two directories of a stopped host. Only docs/formats.md is taken as known."""

import shutil

LOG, BASES = "log", "bases"
SEGMENT_MAGIC = b"STATLOG\n"


def segments(disk):
    """The log's files that are in use, oldest first."""
    headers = {}
    for path in (disk / LOG).glob("*.log"):
        with open(path, "rb") as file:
            headers[path] = file.read(24)
    in_use = [path for path, header in headers.items() if header.startswith(SEGMENT_MAGIC)]
    return sorted(in_use, key=lambda path: int.from_bytes(headers[path][16:], "little"))


def flip(path, offset, draw):
    with open(path, "r+b") as file:
        file.seek(offset)
        byte = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([byte ^ 1 << draw.randrange(8)]))


def damage(path, offset, draw):
    """One bit, or more than a checksum could put right: some bytes, or the whole sector."""
    how = draw.choice(["bit", "bytes", "sector"])
    if how == "bit":
        return flip(path, offset, draw)
    with open(path, "r+b") as file:
        file.seek(offset if how == "bytes" else offset - offset % 512)
        file.write(draw.randbytes(40) if how == "bytes" else draw.choice([bytes(512), draw.randbytes(512)]))


def anywhere(harm, path, draw):
    """Files end in padding, where harm would test nothing."""
    data = path.read_bytes()
    if data.startswith(SEGMENT_MAGIC):
        # Every sector of a segment ends in a stamp, even in its padding.
        data = b"".join(data[at : at + 504] + bytes(8) for at in range(0, len(data), 512))
    if length := len(data.rstrip(b"\0")):
        harm(path, draw.randrange(length), draw)
        return True


def damage_input(disk, payload, draw):
    """Strikes an input that the log holds."""
    for path in segments(disk):
        if (offset := path.read_bytes().find(payload)) >= 0:
            damage(path, offset + draw.randrange(len(payload)), draw)
            return True


def damage_last_change(path, before, draw):
    """Strikes one of the last three sectors in which a file differs from what it held before, or all of them."""
    after = path.read_bytes() if path.exists() else b""
    changed = [at for at in range(0, len(after), 512) if after[at : at + 512] != before[at : at + 512]][-3:]
    for offset in draw.choice([changed, draw.sample(changed, bool(changed))]):
        damage(path, offset + draw.randrange(32), draw)
    return bool(changed)


def rot(disk, place, draw):
    """Damages one thing on a disk. False if the disk has no such thing."""
    log = segments(disk)
    files = {
        "a log's frame": log,
        "a segment's header": log,
        "a missing segment": log,
        "the missing last segment": log[-1:],
        "a base": sorted((disk / BASES).glob("*.base")),
        "a bundle": sorted((disk / BASES).glob("*.bundle")),
    }[place]
    if not files:
        return False
    path = draw.choice(files)
    if "missing" in place:
        path.unlink()
    elif "header" in place:
        damage(path, draw.randrange(64), draw)
    else:
        anywhere(damage, path, draw)
    return True


ROT_PLACES = ["a log's frame"] * 3 + ["a segment's header", "a missing segment", "the missing last segment", "a base", "a bundle"]


def unmount(disk, directory, leaves_mount_point):
    (disk / directory).rename(disk.with_name(f"{disk.name}.{directory}"))
    if leaves_mount_point:
        (disk / directory).mkdir()


def mount(disk, directory):
    """Whatever was written to the mount point is hidden."""
    shutil.rmtree(disk / directory, ignore_errors=True)
    disk.with_name(f"{disk.name}.{directory}").rename(disk / directory)


def replace(disk, directory, old_disk=None):
    """One of the two directories is put back from a copy, or else emptied."""
    shutil.rmtree(disk / directory, ignore_errors=True)
    if old_disk and (old_disk / directory).exists():
        shutil.copytree(old_disk / directory, disk / directory)
    else:
        (disk / directory).mkdir()
