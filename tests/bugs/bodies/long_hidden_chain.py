"""Blocks to which only disguised pointers lead are whole in main and in later loops.

No later block takes their place, and a body that merely leaks as much goes on working.
"""

from rig import Cluster, program, verdict

subject = program(
    r"""
#include <tarn/tarn.hpp>
#include <cstdlib>
#include <iostream>
#include <list>
using tarn::Domain, tarn::Index;

std::uintptr_t head;
std::list<Index> kept;
std::string latest;

std::uintptr_t& behind(std::uintptr_t link) { return *reinterpret_cast<std::uintptr_t*>(~link); }
void add(std::size_t size) {
  const std::uintptr_t link = ~reinterpret_cast<std::uintptr_t>(std::malloc(size));
  behind(link) = std::exchange(head, link);
}
long length() {
  long count = 0;
  for (std::uintptr_t link = head; link != 0; link = behind(link)) ++count;
  return count;
}

int main(int, char** words) {
  const Index count = std::atol(words[1]), size = std::atol(words[2]), every = std::atol(words[3]);
  tarn::forall(Domain(1), [=](Index) {
    for (Index k = 1; k <= count; ++k) {
      add(size);
      if (k % every == 0) kept.push_back(1);
    }
  });
  for (char letter : {'a', 'b', 'c'}) tarn::forall(Domain(1), [=](Index) { latest = std::string(size - 1, letter), kept.push_back(1); });
  const long sum = tarn::reduce(Domain(1), tarn::sum, [](Index) {
    long sum = latest[0] - 'c';
    for (const Index one : kept) sum += one;
    return sum;
  });
  std::cout << (sum == count / every + 3 ? "kept" : "wrong");
  std::cout << (tarn::reduce(Domain(1), tarn::sum, [](Index) { return length(); }) == count ? " whole" : " wrong");
  std::cout << std::flush;
  const long found = length();
  std::cout << (found == count ? " whole" : " wrong");
}
"""
)
cluster = Cluster(3)
NEVER = 1 << 30
faults = []
for arguments in (
    (2000, 8, NEVER),
    (20000, 8, NEVER),
    (40000, 24, 10),
    (20000, 24, 2000),  # Some share a page with the list's nodes.
    (20, 1 << 20, NEVER),
    (50000, 500, NEVER),
):
    done = cluster.run(subject, *arguments)
    if done.stdout != "kept whole whole" or done.returncode:
        faults.append(
            f"{arguments} ended with {done.returncode}: {done.stdout} {done.stderr[-200:]}"
        )
verdict(not faults, "; ".join(faults) or "each chain is whole")
