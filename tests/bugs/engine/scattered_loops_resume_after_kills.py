"""Drawn scattered loops give a plain loop's values, output and first error while workers are killed and paused.

Each step meets a few faults, at drawn moments. It goes on until the first three kinds have been resumed. SEEDS=n draws
n clusters, from FIRST on, and ROUNDS=n runs each kind at least n times on each.
"""

import os
import random
import re
import select
import signal
import time

from _bodies import program
from rig import SCRATCH, Cluster, children, signal_each, undecided, verdict

built = program(
    r"""
#include <atomic>
#include <chrono>
#include <functional>
#include <random>
#include <thread>
using u64 = std::uint64_t;
constexpr Index kRows = 2048, kColumns = 2048, kBins = 50'000;

inline u64 mix(u64 v) {
  v = (v ^ v >> 32) * 0xd6e8feb86659fd93;
  return (v ^ v >> 32) * 0xd6e8feb86659fd93 >> 8;
}
// The bodies take arrays or plain vectors.
template <class T> struct Plain {
  std::vector<T>* values;
  Index width = 0;
  T& operator()(Index k) const { return (*values)[k]; }
  T& operator()(Index y, Index x) const { return (*values)[y * width + x]; }
};
template <class Field> u64 read_at(const Field& field, u64 bits) { return field(bits % kRows, bits / kRows % kColumns); }

void test(const std::string& seed) {
  std::mt19937_64 random(std::stoi(seed));
  const auto field = fresh<u64>("field", Domain(kRows, kColumns).distributed(tarn::Distribution::block, {32, 128}));
  std::vector<u64> values(kRows * kColumns);
  for (u64& value : values) value = random();
  field.put(values);
  const Plain<u64> plain_field{&values, kColumns};

  for (int kind = 0; std::scanf("%d", &kind) == 1;) {
    const u64 salt = random() >> 8;
    const Index rows = 500 + random() % 100, width = 1000 + random() % 300;
    Domain<2> domain(rows, width);
    if (random() % 3 > 0)
      domain = domain.distributed(random() % 3 ? tarn::Distribution::block : tarn::Distribution::cyclic, {Index(16 + random() % 50), 300});
    const auto out = fresh<u64>("out", domain), other = fresh<u64>("other", domain);
    const auto counts = fresh<long>("counts", Domain(kBins));
    const auto sums = fresh<double>("sums", Domain(kBins));
    const auto latest = fresh<u64>("latest", Domain(kBins));
    std::vector<u64> plain_out(rows * width), plain_other(rows * width), plain_latest(kBins);
    std::vector<long> plain_counts(kBins);
    std::vector<double> plain_sums(kBins);
    const auto each = [&](auto body) {
      for (Index y = 0; y < rows; ++y)
        for (Index x = 0; x < width; ++x) body(y, x);
    };
    const auto look_up = [=](auto field, auto out, auto counts) {
      return [=](Index y, Index x) {
        const u64 first = read_at(field, mix(salt + y * width + x));
        out(y, x) = first + read_at(field, first);
        counts(first % kBins) += 1;
      };
    };
    const auto scatter = [=](auto field, auto sums, auto latest) {
      return [=](Index y, Index x) {
        const u64 value = read_at(field, mix(2 * salt + y * width + x));
        if (value % 3 == 0) return;
        sums(value % kBins) += double(value >> 50) / 8;
        latest(mix(value) % kBins) = value + x;
      };
    };
    const auto term = [=](auto field) { return [=](Index y, Index x) { return mix(read_at(field, mix(3 * salt + y * width + x)) + y); }; };
    const auto scan = [=](auto field) { return [=](Index y, Index x) { return mix(mix(field(y, x) + salt) + x); }; };
    // Beyond memory, the random policy copies a block for many a call.
    const Index apart = std::stoi(seed) % 4 == 1 ? 100 : 1;
    const auto call = [=](Index y, Index x) {
      if (x % apart > 0) return;
      const u64 bits = mix(4 * salt + y * width + x);
      const Index row = bits % kRows, column = bits / kRows % kColumns;
      other(y, x) = tarn::on(field(row, column), [=] { return field(row, column) + 3 * field(row ^ 1, column); });
    };
    const auto plain_call = [&](Index y, Index x) {
      if (x % apart > 0) return;
      const u64 bits = mix(4 * salt + y * width + x);
      plain_other[y * width + x] = read_at(plain_field, bits) + 3 * read_at(plain_field, bits ^ 1);
    };
    // It can't be abandoned in memory, and it prints or fails now and then.
    const auto awkward = [=](auto field, auto counts, u64 prints, u64 fails) {
      return [=](Index y, Index x) {
        if (x % 4 > 0) return;
        std::vector<u64> seen(2, mix(5 * salt + y * width + x));
        if (y % 2 == 0) counts(seen[0] % kBins) += 2;
        seen[1] = read_at(field, seen[0]);
        counts(seen[1] % kBins) += 1;
        if (mix(seen[1]) % 100'000 < prints) std::printf("printed %ld %ld\n", y, x);
        if (y > rows / 2 && mix(seen[1]) % 100'000 < fails) throw std::runtime_error("at " + std::to_string(y * width + x) + ".");
      };
    };
    const Plain<u64> p_out{&plain_out, width}, p_latest{&plain_latest};
    const Plain<long> p_counts{&plain_counts};
    const Plain<double> p_sums{&plain_sums};
    u64 totals = 0, plain_totals = 0;
    bool is_right = true;
    std::function<void(Index, Index)> afterwards;

    if (kind != 6 && kind != 8) std::puts("begun");
    if (kind == 0) {
      tarn::forall(domain, look_up(field, out, counts));
    } else if (kind == 1) {
      tarn::step([&] {
        tarn::forall(domain, scatter(field, sums, latest));
        totals = tarn::reduce(domain, tarn::sum, term(field));
      });
    } else if (kind == 2) {
      tarn::step(tarn::deferred, [&] {
        tarn::forall(domain, look_up(field, out, counts));
        tarn::forall(domain, call);
        tarn::forall(domain, scatter(field, sums, latest));
        totals = tarn::reduce(field.domain(), tarn::sum, scan(field));
      });
    } else if (kind == 3 || kind == 4) {
      tarn::forall(domain, awkward(field, counts, kind == 4 ? 8 : 0, 0));
    } else if (kind == 5) {
      std::string expected = "none", error = "none";
      try { each(awkward(plain_field, p_counts, 0, 10)); } catch (const std::exception& thrown) { expected = thrown.what(); }
      try { tarn::forall(domain, awkward(field, counts, 0, 10)); } catch (const std::exception& thrown) { error = thrown.what(); }
      if (expected != "none") plain_counts.assign(kBins, 0);
      is_right = error.find(expected) != std::string::npos;
    } else if (kind == 8) {
      const auto gather = [=](auto out, auto other, auto counts) {
        return [=](Index y, Index x) {
          const u64 k = mix(salt + y * width + x), value = out(k % rows, k / rows % width);
          other(y, x) = value + out(value % rows, x);
          counts(value % kBins) += 5;
        };
      };
      tarn::step([&] {
        tarn::forall(domain, look_up(field, out, counts));
        std::puts("begun");
        tarn::forall(domain, gather(out, other, counts));
      });
      afterwards = gather(p_out, Plain<u64>{&plain_other, width}, p_counts);
    } else {
      // A replay of the first loop writes other values, or else another thread does.
      const auto copy = [=](Index y, Index x) {
        const u64 k = mix(salt + y * width + x);
        counts(read_at(field, k) % kBins) += 1;
        out(y, x) = other(k % rows, k / rows % width);
      };
      if (kind == 6) {
        tarn::step([&] {
          tarn::forall(domain, [=](Index y, Index x) { other(y, x) = std::chrono::steady_clock::now().time_since_epoch().count(); });
          std::puts("begun");
          tarn::forall(domain, copy);
        });
        plain_other = other.get();
      } else {
        std::thread writer([&] { usleep(random() % 50'000), other.put(std::vector<u64>(rows * width, 3)); });
        tarn::forall(domain, copy);
        writer.join();
        plain_other.assign(rows * width, out(0, 0));
      }
      each([&](Index y, Index x) {
        const u64 k = mix(salt + y * width + x);
        p_counts(read_at(plain_field, k) % kBins) += 1;
        p_out(y, x) = plain_other[k % rows * width + k / rows % width];
      });
      if (kind == 7) plain_other.assign(rows * width, 3);
    }
    std::puts("ended");

    if (kind == 0 || kind == 2 || kind == 8) each(look_up(plain_field, p_out, p_counts));
    if (afterwards) each(afterwards);
    if (kind == 1 || kind == 2) each(scatter(plain_field, p_sums, p_latest));
    if (kind == 1) each([&, body = term(plain_field)](Index y, Index x) { plain_totals += body(y, x); });
    if (kind == 2) each(plain_call);
    for (Index k = 0; kind == 2 && k < kRows * kColumns; ++k) plain_totals += scan(plain_field)(k / kColumns, k % kColumns);
    if (kind == 3 || kind == 4) each(awkward(plain_field, p_counts, kind == 4 ? 8 : 0, 0));
    is_right &= out.get() == plain_out && other.get() == plain_other && counts.get() == plain_counts && sums.get() == plain_sums &&
                latest.get() == plain_latest && totals == plain_totals;
    std::fprintf(stderr, "kind %d\n", kind);
    std::puts(is_right ? "same" : "WRONG");
  }
}
""",
    "-w",
)
KINDS, RESUMABLE, MOST_ROUNDS = range(9), {0, 1, 2}, 20


class Lines:
    """Reads without a buffer, so that waiting for the next line is exact."""

    def __init__(self, descriptor: int) -> None:
        self.descriptor = descriptor

    def has_more_within(self, seconds: float) -> bool:
        return bool(select.select([self.descriptor], [], [], seconds)[0])

    def until(self, *last: str) -> list[str]:
        lines, line = [], b""
        while not lines or lines[-1] not in last:
            if not (byte := os.read(self.descriptor, 1)):
                verdict(False, f"the program ended: {(SCRATCH / 'report').read_text()[-300:]}")
            line += byte
            if byte == b"\n":
                lines, line = [*lines, line.decode().strip()], b""
        return lines


def resumed_kinds() -> set[int]:
    steps = re.findall(r"(.*?)^kind (\d)$", (SCRATCH / "report").read_text(), re.S | re.M)
    return {int(kind) for report, kind in steps if " resumed=" in report}


first, resumed, handed = int(os.environ.get("FIRST", 0)), set(), 0
seeds = range(first, first + int(os.environ.get("SEEDS", 2)))
for seed in seeds:
    draw = random.Random(seed)
    memory = "16M" if seed % 2 else "256M"  # A node's part of the field is 8 MiB, in 256 blocks.
    cluster = Cluster(4, "--threads", 1 + (seed + 1) // 2 % 3, "--memory", memory)
    settings = {"TARN_REPORT": "2", "TARN_POLICY": "adaptive" if seed % 4 > 1 else "random"}
    child = cluster.start("sh", "-c", f"exec {built} {seed} 2>report", env=settings)
    said, calm = Lines(child.stdout.fileno()), 0.0

    def run(kind: int, faults: int) -> float:
        child.stdin.write(f"{kind}\n")
        child.stdin.flush()
        said.until("begun")
        began = time.monotonic()
        for _ in range(faults):
            if said.has_more_within(calm * draw.uniform(0.1, 0.8)):
                break
            workers = children(cluster.pid(draw.randrange(4)))
            if draw.random() < 0.85:
                signal_each(workers, signal.SIGKILL)
            else:
                signal_each(workers, signal.SIGSTOP)
                said.has_more_within(draw.uniform(0.3, 1.5))
                signal_each(workers, signal.SIGCONT)
        printed = said.until("ended")[:-1]
        taken = time.monotonic() - began
        *expected, result = said.until("same", "WRONG")
        # The manual lets an iteration that is run again print again, but no line may be lost.
        if result != "same" or set(printed) != set(expected):
            print((SCRATCH / "report").read_text()[-20_000:])
            verdict(False, f"seed {seed}, kind {kind}: {result}; {printed} for {expected}")
        return taken

    calm = min(run(0, 0), run(0, 0))
    for kind in [*KINDS] * int(os.environ.get("ROUNDS", 1)):
        run(kind, 4 if kind == 8 else draw.randint(1, 4))
    for _ in range(MOST_ROUNDS if seed == seeds[-1] else 0):
        for kind in RESUMABLE - resumed - resumed_kinds():
            calm = run(kind, 0)
            run(kind, 2)
    resumed |= resumed_kinds()
    handed += (SCRATCH / "report").read_text().count(" ranges_given=")
    if os.environ.get("VERBOSE"):
        print((SCRATCH / "report").read_text())
    child.communicate()
    cluster.down()
if not RESUMABLE <= resumed:
    undecided(f"only kinds {sorted(resumed)} were resumed")
verdict(True, f"all agreed; kinds {sorted(resumed)} were resumed, and {handed} loops gave ranges")
