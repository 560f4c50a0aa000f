"""After an accepted loss, a running program's loops read no value that the array has lost, even if a lost call is retried."""

import random
import signal
import subprocess
import time

from _nodes import (
    accept_arrays,
    applied,
    lose_disk,
    prepare,
    replicas,
    settle,
    start,
    status,
    until,
)
from rig import TARN, Cluster, must, program, undecided, verdict

SHELL = program(
    r"""
#include <tarn/tarn.hpp>
#include <iostream>
int main(int, char** words) {
  auto a = tarn::open<std::int64_t, 1>("a");
  const tarn::Index at = std::atol(words[1]);
  for (std::string word; std::cin >> word; std::cout << std::endl) try {
    if (word == "set") a(at) = 7;
    if (word == "set-neighbour") a(at + 1) = 9, std::cout << "saved";
    if (word == "get") std::cout << +a(at);
    if (word == "loop")
      std::cout << tarn::reduce(a.domain(), tarn::sum, [=](tarn::Index i) { return std::int64_t(a(i)) * (i == at); });
  } catch (const tarn::Error& error) {
    std::cout << "error: " << error.what();
  }
}
"""
)


def send(shell: subprocess.Popen[str], line: str) -> None:
    print(line, file=shell.stdin, flush=True)


def ask(shell: subprocess.Popen[str], line: str) -> str:
    send(shell, line)
    return shell.stdout.readline().strip()


def change(cluster: Cluster, *words: object) -> None:
    must(TARN, *words, env=cluster.env)
    time.sleep(3)
    settle(cluster)


def is_in_group(cluster: Cluster, at: int, group: int) -> bool:
    before = max(applied(cluster)[group].values())
    prepare(cluster, f"for _ in range(30): tarn.open('a').fetch_add({at}, 1)")
    return max(applied(cluster)[group].values()) >= before + 30


def attempt(resumes: bool) -> tuple[bool, str]:
    cluster = Cluster(3)
    # The groups split now, and so not later.
    change(cluster, "add")
    change(cluster, "drain", 3)
    prepare(cluster, "tarn.create('a', (256 * 1024,), 'int64', block=(1024,))[...] = 1")
    home = status(cluster)["groups"][-1]
    at = next(
        at
        for at in random.sample(range(0, 256 * 1024, 1024), 256)
        if is_in_group(cluster, at, home["id"])
    )
    reader, writer = (cluster.start(SHELL, at, env={"TARN_WAIT": "120"}) for _ in range(2))
    ask(writer, "set")

    # The followers' short pause only makes sure that the writer is suspended before it has an answer.
    followers = {0, 1, 2} - {home["leader"]}
    for node in followers:
        cluster.signal(node, signal.SIGSTOP)
    send(writer, "set-neighbour")
    time.sleep(0.1)
    writer.send_signal(signal.SIGSTOP)
    time.sleep(4)
    for node in followers:
        cluster.signal(node, signal.SIGCONT)
    time.sleep(5)
    prepare(cluster, f"assert tarn.open('a')[{at + 1}] == 9")
    if (early := ask(reader, "loop")) != "7":
        undecided(f"before the loss, the loop gave {early}")

    change(cluster, "add")
    until(lambda: home["leader"] not in replicas(cluster)[home["id"]], 60)
    settle(cluster)
    holders = replicas(cluster)[home["id"]]
    if home["leader"] in holders:
        undecided("the block did not move off the node that read it")
    lose_disk(cluster, *holders)
    start(cluster, *holders)
    time.sleep(2)
    must(TARN, "recover", "--yes", "--accept-loss", env=cluster.env)
    accept_arrays(cluster)
    writer.send_signal(signal.SIGCONT if resumes else signal.SIGKILL)
    print("the writer:", writer.stdout.readline())
    change(cluster, "drain", 4)
    if not until(lambda: status(cluster)["groups"][-1]["leader"] == home["leader"], 30):
        undecided("the block did not return to the node that read it")
    stored, looped = ask(reader, "get"), [ask(reader, "loop") for _ in range(3)]
    if stored != "0":
        undecided(f"after the loss, the element is {stored}")
    fresh = ask(cluster.start(SHELL, at), "loop")
    cluster.down()
    right = all(one == "0" or one.startswith("error") for one in looped)
    return (
        right,
        f"the element is 0. The running program's loops read it as {looped}, and a new program's as {fresh}",
    )


right, saw = attempt(resumes=False)
if not right:
    undecided(f"the control failed: {saw}")
verdict(*attempt(resumes=True))
