"""Readers of all its arrays together hold up an exclusive step, and the writes behind it, for 5 s.

Promise: readers can hold up a write to an array for 5 s (docs/operate/users.md).
"""

import time

from _lab import Lab
from rig import program, verdict

job = program(
    r"""
#include <unistd.h>
#include <chrono>
#include <cstdio>
#include <thread>
#include <tarn/tarn.hpp>
using namespace std::chrono;
double now() { return duration<double>(steady_clock::now().time_since_epoch()).count(); }
int main(int, char** words) {
  const std::string role = words[1];
  const tarn::Domain one(1);
  std::vector<tarn::Array<long, 1>> a;
  for (const std::string name : {"a", "b", "c", "d", "e", "f"}) {
    a.push_back(role == "init" ? tarn::create<long>(name, one) : tarn::open<long, 1>(name));
    if (role == "init") tarn::share(name, tarn::kEverybody, tarn::Right::read);
  }
  if (role == "init") return 0;
  const int which = std::atoi(words[2]);
  const auto in = a[which];
  const auto out = tarn::create<long>(std::to_string(getpid()), one);
  double longest = 0;
  for (const double end = now() + 40; now() < end; std::this_thread::sleep_for(100ms)) {
    const double began = now();
    if (role == "read") tarn::forall(one, [=](tarn::Index k) { const long seen = in(k); std::this_thread::sleep_for(milliseconds(4300 - 370 * which)); out(k) = seen; });
    if (role == "add") in(0) += 1;
    if (role == "step") tarn::step(tarn::exclusive(a[0], a[1], a[2], a[3], a[4], a[5]), [&] { a[0](0) = a[5](0); });
    longest = std::max(longest, now() - began);
  }
  std::printf("%.1f", longest);
}
"""
)
lab = Lab()
ann, bob = lab.user("ann"), lab.user("bob")
ann.must(job, "init")
adders = [ann.start(job, "add", k) for k in range(6)]
for k in range(6):
    for _ in range(2):
        bob.start(job, "read", k)
time.sleep(8)
step = ann.start(job, "step", 0).communicate()[0]
waits = [adder.communicate()[0] for adder in adders]
verdict(
    max(map(float, [step, *waits])) < 7,
    f"the longest waits of single increments, by array: {waits} s; of the step: {step}",
)
