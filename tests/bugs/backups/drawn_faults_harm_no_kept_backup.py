"""Two clusters back up, prune and restore in one folder amid drawn faults, and every kept backup still restores.

A round has each episode once, in a drawn order. SEED and ROUNDS give other runs. EVERY_CALL=1 instead cuts the power
at each call of a backup or prune that changes a file, which takes many minutes.
"""

import atexit
import itertools
import os
import random
import re
import shutil
import signal
import tempfile
from pathlib import Path
from subprocess import Popen
from typing import Callable

from _mounts import mount, unmount
from _gate import calls, holding, is_held, waiter
from _model import ARRAYS, ROWS, Folder, Site, expect, fresh
from _nodes import kill
from rig import SCRATCH, TARN, must, verdict

SEED, ROUNDS = int(os.environ.get("SEED", 1)), int(os.environ.get("ROUNDS", 1))
ROOMY = "size=256m,nr_inodes=100000"
draw = random.Random(SEED)

# Commands use `point`. The checks reach the disk, and what lies beneath it, by paths of their own.
point, disk, beneath = (SCRATCH / name for name in ("mnt", "disk", "beneath"))
for path in point, disk, beneath:
    path.mkdir()
    atexit.register(unmount, path)
must("mount", "-t", "tmpfs", "-o", ROOMY, "none", disk)
mount(point, beneath)
mount(disk, point)
target = point / "tarn"
CHANGES, READS = f"@(create|write|rename|remove) {target}/*", f"open {target}/*"
PACKS, PULSE = f"create {target}/data/[0-9]*/[0-9]/*", f"open {target}/data/*/pulse"
sites = [Site(), Site()]
folders = {path: Folder(path / "tarn", sites) for path in (disk, beneath)}
usual_calls = {"backup": 1, "prune": 1, "restore": 30}
Fault = Callable[[Site, Popen[str]], None]


def present() -> Folder:
    return folders[disk if point.samefile(disk) else beneath]


def check() -> None:
    for folder in folders.values():
        folder.check()


def run(site: Site, kind: str, *flags: object) -> str:
    """Gives the output, or "" on failure. A killed command's last orders may get in its way at first."""
    for _ in range(3):
        with holding(CHANGES, last=-1):
            done = site.tarn("backup", target, *flags)
        print(f"  {sites.index(site)} {kind}", *flags, ":", (done.stdout + done.stderr).strip())
        if done.returncode == 0:
            usual_calls[kind] = max(calls(), 1)
            return done.stdout
    return ""


def back_up(site: Site, *flags: str) -> None:
    site.change(draw.choice(ARRAYS), draw.randrange(ROWS))
    said = re.search(r"Backup (\d+) holds", run(site, "backup", *flags))
    expect(said, "a backup failed with no fault")
    check()
    folder = present()
    new = folder.kept.get(int(said[1]))
    expect(new and (new.site, new.age + 1) == (site, len(site.history)), f"{said[0]} old values")
    other = sites[1 - sites.index(site)]
    theirs = [one for _, one in sorted(folder.kept.items()) if one.site is other]
    if theirs and folder.is_sound() and not any(one.may_go for one in folder.kept.values()):
        found = other.restored(target)
        expect(found == other.history[theirs[-1].age], f"another's newest is hidden: {found}")


def prune(site: Site, count: int, of_all: bool = False) -> None:
    folder, whose = present(), None if of_all else site
    own = [one for one in folder.kept.values() if whose in (None, one.site)]
    had_whole = any(one.is_whole for one in own) and not any(one.may_go for one in own)
    is_sound = folder.is_sound()
    said = run(site, "prune", "--prune", count, *["--all-clusters"] * of_all)
    expect(said or not is_sound, "a prune failed with no fault")
    folder.learn_new()
    surplus = folder.surplus(count, whose)
    for number in surplus:
        folder.kept[number].may_go |= number not in folder.numbers()
    check()
    expect(not is_sound or not set(surplus) & set(folder.kept), f"a prune left some of {surplus}")
    has_whole = any(one.is_whole and whose in (None, one.site) for one in folder.kept.values())
    expect(has_whole or not had_whole, "a prune deleted the last whole backup")


def kill_command(site: Site, command: Popen[str]) -> None:
    command.kill()
    command.wait()


def kill_node(site: Site, command: Popen[str]) -> None:
    kill(site, *(node for node in range(3) if site.pid(node) == waiter()))
    site.up()


def cut_power(site: Site, command: Popen[str]) -> None:
    kill_command(site, command)
    kill(site, 0, 1, 2)
    site.up()


def swap_mount(*_: object) -> None:
    mount(disk, point) if point.samefile(beneath) else unmount(point)


def fill_disk(*_: object) -> None:
    facts = os.statvfs(disk)
    size = f"size={(facts.f_blocks - facts.f_bfree) * facts.f_bsize}"
    limit = draw.choice([size, f"nr_inodes={facts.f_files - facts.f_ffree}"])
    if sites[0].run("mount", "-o", f"remount,{limit}", disk).returncode:
        fill_disk()  # A node has written more meanwhile.


def overtake(site: Site, command: Popen[str]) -> None:
    command.send_signal(signal.SIGSTOP)
    back_up(site)
    back_up(draw.choice(sites))
    back_up(site, "--full")
    prune(site, 1)


def disturb(site: Site, kind: str, fault: Fault, at: str = "", call: int | None = None) -> bool:
    """Holds one call of the command for the fault. False if the command made fewer."""
    folder, prefix = present(), f"back-{next(fresh)}/"
    words = {
        "backup": ("backup", target),
        "prune": ("backup", target, "--prune", 1),
        "restore": ("restore", target, "live/", "--as", prefix),
    }[kind]
    if kind == "backup":
        site.change(draw.choice(ARRAYS), draw.randrange(ROWS))
    age = len(site.history) - 1
    if call is None:
        call = 0 if at else int(draw.random() * usual_calls[kind])

    def allow_pruning() -> None:
        folder.learn_new()
        for number in folder.surplus(1, site) if kind == "prune" else []:
            folder.kept[number].may_go = True

    allow_pruning()
    with holding(at or (READS if kind == "restore" else CHANGES), call, call):
        command = site.start(TARN, *words)
        if was_held := is_held(command):
            fault(site, command)
    command.send_signal(signal.SIGCONT)
    said = "".join(command.communicate()).strip()
    print(f"  {sites.index(site)} {kind}, call {call}, {was_held and fault.__name__}: {said}")
    allow_pruning()
    check()
    if kind == "backup" and command.returncode == 0:
        new = (folder.kept | folder.gone).get(int(re.search(r"Backup (\d+) holds", said)[1]))
        expect(new and new.site is site and new.age >= age, f"no such backup was made: {said}")
    if kind == "restore":
        found = site.ask(f"take('{prefix}')")
        is_right = found == site.history[age] or (not found and command.returncode)
        expect(is_right, f"a restore gave {found}, and said: {said}")
    return was_held


def amid(site: Site, kind: str, fault: Fault, call: int | None = None) -> bool:
    if kind != "backup":
        back_up(site)
    return disturb(site, kind, fault, call=call)


def on_a_full_disk(site: Site) -> None:
    back_up(site)
    disturb(site, "backup", fill_disk)
    fill_disk()
    prune(site, 1)
    must("mount", "-o", f"remount,{ROOMY}", disk)


def after_an_interruption(site: Site, kind: str, fault: Fault) -> None:
    """A command then waits for a pulse, between its look at the folder and what it does there."""
    disturb(site, "backup", cut_power, PACKS)
    disturb(site, kind, fault, PULSE)


def in_the_wrong_folder(site: Site, episode: Callable[..., object], *more: object) -> None:
    """What begins in an empty folder takes the number of a backup that the mount hides."""
    shutil.rmtree(beneath / "tarn", ignore_errors=True)
    folders[beneath] = Folder(beneath / "tarn", sites)
    unmount(point)
    for _ in range(2):
        back_up(site)
    prune(site, 1)
    mount(Path(tempfile.mkdtemp(dir=SCRATCH)), point)
    episode(site, *more)


def flip_a_byte(site: Site, in_pack: bool) -> None:
    back_up(site)
    back_up(site, "--full")
    folder = present()
    number = max(folder.kept)
    sizes = {path: size for path, (size, _) in folder.files(number).items()}
    files = [path for path in sizes if (sizes[path] > 20000) == in_pack]
    path = draw.choice(sorted(files, key=lambda path: (path.parent, sizes[path])))
    contents = bytearray(path.read_bytes())
    contents[int(draw.random() * len(contents))] ^= 1 << draw.randrange(8)
    path.write_bytes(contents)
    print("  flipped a byte of", path)
    folder.kept[number].excused = 1 if in_pack else len(ARRAYS)
    check()
    prune(site, 1)
    back_up(site)
    prune(site, 1)


def add_foreign_files(site: Site) -> None:
    back_up(site)
    folder = present()
    data = f"data/{max(folder.kept):06}"
    for place in "", "manifests", "data", "data/2024", data, f"{data}/0", f"{data}/photos":
        for name in "notes.txt", f"{draw.getrandbits(64):016x}":
            path = folder.path / place / name
            folder.foreign[path] = draw.randbytes(40)
            path.parent.mkdir(exist_ok=True)
            path.write_bytes(folder.foreign[path])
    back_up(site)
    prune(site, 1)


def nights(site: Site, of_all: bool) -> None:
    for other in draw.sample(sites * 2, 3):
        back_up(other)
    prune(site, draw.randint(1, 2), of_all)


EPISODES = [
    *(
        (amid, kind, fault)
        for kind in ("backup", "prune", "restore")
        for fault in (kill_command, kill_node, cut_power, swap_mount)
    ),
    (amid, "backup", overtake),
    (amid, "prune", overtake),
    (after_an_interruption, "backup", overtake),
    (in_the_wrong_folder, disturb, "backup", swap_mount, PACKS),
    (in_the_wrong_folder, after_an_interruption, "prune", swap_mount),
    (on_a_full_disk,),
    (flip_a_byte, True),
    (flip_a_byte, False),
    (add_foreign_files,),
    (nights, False),
    (nights, True),
]

for site in sites:
    back_up(site)
if "EVERY_CALL" in os.environ:
    for kind in "prune", "backup":
        for call in itertools.count():
            back_up(sites[0])
            if not amid(sites[0], kind, cut_power, call):
                break
            prune(sites[0], 1)
else:
    for _ in range(ROUNDS):
        for episode, *more in draw.sample(EPISODES, len(EPISODES)):
            print(*(getattr(word, "__name__", word) for word in (episode, *more)), flush=True)
            episode(draw.choice(sites), *more)
            if not point.samefile(disk):
                swap_mount()
verdict(True, f"seed {SEED} made {len(present().kept | present().gone)} backups, and harmed none")
