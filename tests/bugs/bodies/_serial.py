"""Compares a loop on Tarn with the same code in a plain loop.

Each program is built twice. With -DCONTROL it avoids the fault, and must be right. Without, it is right if it agrees
with the plain loop or, where `may_refuse` allows, if it doesn't compile or is refused with a message from Tarn.
"""

import re
import subprocess
import tempfile
from typing import NoReturn

from rig import SCRATCH, TARN, Cluster, run, undecided, verdict

PRELUDE = r"""
#include <tarn/tarn.hpp>
#include <cstdio>
#include <cstring>
#include <string>
#include <vector>
using tarn::Domain;
using tarn::Index;

template <class T, int Rank>
tarn::Array<T, Rank> fresh(const std::string& name, Domain<Rank> domain) {
  tarn::remove(name);
  return tarn::create<T>(name, domain);
}

// Prints whether got[i] has the bits of want(i) everywhere.
template <class T, class Want>
void compare(const char* what, const std::vector<T>& got, Want want) {
  long wrong = 0;
  char first[100] = "";
  for (Index i = 0; i < std::ssize(got); ++i) {
    const T wanted = want(i);
    if (std::memcmp(&wanted, &got[i], sizeof wanted) != 0 && wrong++ == 0)
      std::snprintf(first, sizeof first, "at %ld, %.17g for %.17g", long(i), double(got[i]), double(wanted));
  }
  if (wrong > 0) std::printf("WRONG %s: %ld of %zu; %s\n", what, wrong, got.size(), first);
  else std::printf("same %s\n", what);
  std::fflush(stdout);
}
inline void compare(const char* what, double got, double want) {
  compare(what, std::vector{got}, [=](Index) { return want; });
}

void allow_serial(const char* reason) { std::fprintf(stderr, "<failing %s>\n", reason); }

// Prints whether the work fails with these words. It may first run serially only for the reason given, if any.
void fails(const char* what, const char* words, auto work, const char* serial_for = "") {
  allow_serial(serial_for);
  try {
    work();
    std::printf("WRONG %s: it did not fail\n", what);
  } catch (const std::runtime_error& error) {  // An Error, or VariablesChanged.
    std::strstr(error.what(), words) ? std::printf("same %s\n", what) : std::printf("WRONG %s: %s\n", what, error.what());
  }
  std::fputs("</failing>\n", stderr);
}

void test();
int main() {
  try {
    test();
  } catch (const std::runtime_error& error) {
    std::printf("REFUSED %s\n", std::string(error.what(), std::strcspn(error.what(), "\n")).c_str());
  }
}
"""


def build(name: str, source: str, *flags: object):
    (SCRATCH / f"{name}.cpp").write_text(PRELUDE + source)
    return run(TARN, "c++", *flags, f"{name}.cpp", "-o", name, limit=300)


def starting(text: str, word: str) -> list[str]:
    return [line for line in text.splitlines() if line.startswith(word)]


def with_own_folder(env: dict[str, str] | None) -> dict[str, str]:
    """So that no run finds the files that another's bodies have left."""
    return {"TMPDIR": tempfile.mkdtemp(dir=SCRATCH)} | (env or {})


def start_timer(seconds: int) -> subprocess.Popen[bytes]:
    """A process that ends after that long on an idle machine, and later in proportion if workers wait for cores."""
    spin = f"ulimit -c 0 -t {seconds}; while :; do :; done"
    return subprocess.Popen(["nice", "-n", "10", "bash", "-c", spin], start_new_session=True)


def check(
    source: str,
    *flags: object,
    may_refuse: bool = True,
    threads: int = 1,
    limit: float = 40,
    core_limit: int | None = None,
    env: dict[str, str] | None = None,
) -> NoReturn:
    cluster = Cluster(3, "--threads", threads, "--memory", "256M")
    built = build("control", source, "-DCONTROL", *flags)
    if built.returncode:
        undecided(f"the control does not compile: {built.stderr[-300:]}")
    done = cluster.run("./control", env=with_own_folder(env), limit=limit)
    if (
        done.returncode
        or not starting(done.stdout, "same")
        or starting(done.stdout, "WRONG")
        or starting(done.stdout, "REFUSED")
    ):
        undecided(f"the control exited {done.returncode}: {(done.stdout + done.stderr)[-300:]}")

    built = build("subject", source, *flags)
    if built.returncode:
        verdict(
            may_refuse,
            "it does not compile: "
            + " ".join(
                [line for line in built.stderr.splitlines() if "error" in line or "tarn:" in line][
                    :1
                ]
            ),
        )
    timer = start_timer(core_limit) if core_limit else None
    done = cluster.run("./subject", env=with_own_folder(env), limit=limit)
    is_late = timer is not None and timer.poll() is not None
    if timer:
        timer.kill()
    print(done.stdout + done.stderr)
    if wrong := starting(done.stdout, "WRONG"):
        verdict(False, "with no error, " + "; ".join(line.removeprefix("WRONG ") for line in wrong))
    if refused := starting(done.stdout, "REFUSED"):
        verdict(may_refuse, refused[0].removeprefix("REFUSED "))
    if done.returncode == 124:
        verdict(False, f"the program had not ended after {limit} s, and said nothing")
    if is_late:
        verdict(False, f"the program had not ended after {core_limit} s of a core's time")
    if done.returncode < 0 or (done.returncode and not starting(done.stderr, "tarn")):
        verdict(False, f"the program ended with status {done.returncode}: {done.stderr[-200:]}")
    if done.returncode:
        verdict(may_refuse, starting(done.stderr, "tarn")[-1])
    verdict(
        bool(starting(done.stdout, "same")),
        "; ".join(done.stdout.splitlines()) or "it printed nothing",
    )


def holds(
    source: str, *flags: object, env: dict[str, str] | None = None, may_be_serial: bool = False
) -> NoReturn:
    """For a program that makes its own comparisons. By default a loop may run serially only if `fails` names the reason."""
    cluster = Cluster(3, "--threads", 2, "--memory", "256M")
    built = build("subject", source, *flags)
    if built.returncode:
        undecided(f"it does not compile: {built.stderr[-300:]}")
    done = cluster.run("./subject", env=with_own_folder(env))
    print(done.stdout + done.stderr)
    faults = starting(done.stdout, "WRONG") + starting(done.stdout, "REFUSED")
    allowed = ""
    for line in done.stderr.splitlines():
        if marker := re.fullmatch("</?failing ?(.*)>", line):
            allowed = marker[1]
        elif "serially" in line and not may_be_serial and not (allowed and allowed in line):
            faults.append(line)
    if done.returncode:
        faults.append(f"it ended with status {done.returncode}")
    same = len(starting(done.stdout, "same"))
    verdict(same > 0 and not faults, "; ".join(faults) or f"{same} comparisons hold")
