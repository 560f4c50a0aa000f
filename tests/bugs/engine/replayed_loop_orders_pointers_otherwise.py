"""A step saves other values than it read, if its serial loop keeps a `std::set` of pointers and is then replayed.

Promise: D22, D38 and D1 (a fault never changes an answer). The program uses no clock, file or random number.
How bad: silently wrong saved values after one node is killed, or with no fault if the step creates an array. The array comes from the
second run and `main`'s variables from the first, so mass is not conserved, as it is for any order of the pointers in a plain loop.
Cause (inferred, as the control differs only in its comparator): `new` gives a body other addresses in the replay, and nothing checks that
a replay has written what the first run did. A checksum of each launch's writes, compared in its replay, would catch this, and also
`replayed_serial_loop_still_saves_other_values`.
0.4.0 is right, as it ran serial loops once, in the program. So this is a regression.
"""

import signal

from rig import Cluster, program, undecided, verdict

SOURCE = r"""
#include <tarn/tarn.hpp>
#include <cstdio>
#include <set>
struct Parcel { long mass; };
struct ByMass { bool operator()(Parcel* a, Parcel* b) const { return a->mass < b->mass; } };
std::set<Parcel*, ORDER> aloft;
int main(int, char** words) {
  const auto rain = tarn::create<long>(words[1], tarn::Domain(1000).distributed(tarn::Distribution::block, {10}));
  const auto imbalance = [&] {
    long total = -3999L * 4000 / 2;
    for (const long fallen : rain.get()) total += fallen;
    for (const Parcel* parcel : aloft) total += parcel->mass;
    return total;
  };
  tarn::step([&] {
    for (long hour = 0; hour < 4; ++hour)
      tarn::forall(rain.domain(), [=](tarn::Index k) {
        aloft.insert(new Parcel{1000 * hour + k});
        if (aloft.size() <= 20) return;
        const auto falling = std::next(aloft.begin(), k % 17);
        Parcel* parcel = *falling;
        rain(k) += parcel->mass;
        aloft.erase(falling);
        delete parcel;
      });
    std::printf("%ld\n", imbalance()), std::fflush(stdout);
    if (std::getchar() == 'c') tarn::create<long>(words[1] + std::string("-log"), tarn::Domain(1))(0) = rain(1);
  });
  std::printf("%ld", imbalance());
}
"""
by_mass, by_address = program(SOURCE, "-DORDER=ByMass"), program(
    SOURCE, "-DORDER=std::less<>", name="by_address"
)
cluster = Cluster(3)


def imbalance(built: object, name: str, how: str) -> str:
    job = cluster.start(built, name)
    if (within := job.stdout.readline().strip()) != "0":
        undecided(f"{name} saw {within} within its step")
    if how == "kill":
        cluster.signal(1, signal.SIGKILL)
    return job.communicate(how, timeout=120)[0]


if (
    control := [imbalance(by_mass, "mass", "create"), imbalance(by_address, "calm", "nothing")]
) != ["0", "0"]:
    undecided(f"the controls gave {control}")
said = imbalance(by_address, "creates", "create"), imbalance(by_address, "struck", "kill")
verdict(
    set(said) == {"0"},
    f"a budget that closed within its step is saved off by {said[0]} if the step creates an array, and by {said[1]} if a node is killed",
)
