"""A step doesn't conflict over a failure that its closure never saw, after which the library found another way."""

from rig import Cluster, program, verdict

job = program(
    r"""
#include <unistd.h>
#include <iostream>
#include <thread>
#include <tarn/tarn.hpp>
using tarn::Index;
int main(int, char** words) {
  const std::string how = words[1];
  const auto wide = tarn::create<long>(how + "/wide", tarn::Domain(320));
  const auto sums = tarn::create<long>(how + "/sums", tarn::Domain(1));
  const auto other = tarn::create<long>(how + "/other", tarn::Domain(1));
  const auto intrude = [&] { std::thread([&] { other(0) = 1; }).join(); };
  // The first loop is wrongly guessed not to write, so the second runs beside it and sees zeros.
  const auto convoy = [&] {
    tarn::forall(tarn::Domain(16), [=](Index k) { wide(k) = 1; });
    tarn::reduce_later(tarn::Domain(16), tarn::sum, [=, reads = how == "stale-read"](Index k) -> long {
      return wide(k) == 1 ? 0 : reads ? long(other(0)) : std::getchar();
    }).get();
    intrude();
  };
  // The first way runs on every node, and the second only where the result is.
  const auto along = [&] {
    const long node = tarn::reduce(sums.domain(), tarn::max, [](Index) -> long { return getppid(); });
    tarn::reduce(tarn::Domain{64, 1}.distributed(tarn::Distribution::block_cyclic, {1, 1}), tarn::along(sums, 0), tarn::sum,
                 [=](Index, Index) -> long { return getppid() == node ? 1 : std::getchar(); });
    intrude();
  };
  try {
    how == "along" ? tarn::step({}, along) : tarn::step(tarn::deferred, convoy);
    std::cout << wide(0) + sums(0);
  } catch (const tarn::Error& error) {
    std::cout << error.what();
  }
}
"""
)
cluster = Cluster(3)
said = {how: cluster.run(job, how, input="").stdout for how in ("stale-read", "refusal", "along")}
verdict(said == {"stale-read": "1", "refusal": "1", "along": "64"}, str(said))
