"""Beyond memory, a body takes a few passes over the disk, whatever it holds and however it mixes reads and calls.

An iteration with a destructor, an allocation or an earlier `on` could not become a record, so it was suspended. A thread has room for
a few thousand of those, and each such handful cost a sweep of the blocks. The scratch folder must be on a real disk.
"""

import time

from _large import bytes_read
from rig import Cluster, program, undecided, verdict

SIZE = 8 * (72 << 20)
# For each body, about four passes for each level of dependent reads. Suspended, they took hundreds.
MOST_PASSES = {"vector": 4, "string": 4, "read-call": 8, "call-read": 8}
SOURCE = r"""
#include <cstdio>
#include <string>
#include <tarn/tarn.hpp>
#include <vector>
using tarn::Index;
using Word = std::uint64_t;
constexpr Index kSize = 72 << 20, kLookups = kSize / 64;
inline Word mix(Word v) {
  v = (v + 1) * 0x9e3779b97f4a7c15;
  v = (v ^ v >> 32) * 0xd6e8feb86659fd93;
  return v ^ v >> 32;
}
int main(int, char** words) {
  const std::string name = words[1];
  if (name == "fill") {
    const auto a = tarn::create<Word>("a", tarn::Domain(kSize));
    tarn::forall(a.domain(), [=](Index i) { a(i) = mix(i); });
    return 0;
  }
  const auto a = tarn::open<Word, 1>("a");
  const auto check = [&](const char* wanted, auto body, auto plainly) {
    if (name != wanted) return;
    Word sum = 0;
    for (Index k = 0; k < kLookups; ++k) sum += plainly(mix(mix(k) % kSize));
    std::puts(tarn::reduce(tarn::Domain(kLookups), tarn::sum, body) == sum ? "right" : "wrong");
  };
  const auto low = [](Word first) { return first % 1024; };
  const auto next = [](Word first) { return mix(first % kSize) % 1024; };
  check("vector", [=](Index k) {
    std::vector<Word> weights(1 + k % 3, 1024);
    return a(mix(k) % kSize) % weights[k % weights.size()];
  }, low);
  check("string", [=](Index k) noexcept {
    std::string text(k % 50, 'x');
    text += std::to_string(1024);
    const Word first = a(mix(k) % kSize);
    return first % (1020 + text.size() - k % 50);
  }, low);
  check("read-call", [=](Index k) {
    const Index at = a(mix(k) % kSize) % kSize;
    return tarn::on(a(at), [=] { return a(at) % 1024; });
  }, next);
  check("call-read", [=](Index k) {
    const Index at = mix(k) % kSize;
    const auto [first, limit] = tarn::on(a(at), [=] { return std::pair<Word, int>(a(at), 1024); });
    return a(first % kSize) % limit;
  }, next);
}
"""

lookups = program(SOURCE)
cluster = Cluster(3, "--threads", 2, "--memory", "64M")
if cluster.run(lookups, "fill").returncode:
    undecided("the array could not be filled")


def cost(body: str) -> tuple[bool, str]:
    before, passes = bytes_read(cluster), 0.0
    child = cluster.start(lookups, body)
    while child.poll() is None and passes < MOST_PASSES[body]:
        time.sleep(0.1)
        passes = max(passes, (bytes_read(cluster) - before) / SIZE)
    if child.returncode:
        return False, f"{body} failed: {child.stderr.read()[-200:]}"
    if child.returncode is None:
        child.kill()
        return False, f"{body} had not ended after {passes:.1f} passes"
    said = child.stdout.read().strip()
    return said == "right", f"{body} was {said} after {passes:.1f} passes"


costs = [cost(body) for body in MOST_PASSES]
verdict(all(is_right for is_right, _ in costs), "; ".join(text for _, text in costs))
