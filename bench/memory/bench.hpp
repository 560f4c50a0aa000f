// What the parts of the benchmark share.
#pragma once

#include <fmt/format.h>

#include <tarn/tarn.hpp>

#include "meter.hpp"
#include "support/local_cluster.hpp"

namespace tarn::testing {

inline constexpr double kMiB = 1 << 20;
inline constexpr Index kLevels = 32;

struct Bench {
  int nodes = 4;
  int threads = 1;
  Index lat = 1280;
  Index lon = 2560;
  int cycles = 4;
  double ratio = 4;
  Index blocks = 225'000;
  std::string expected;
  std::shared_ptr<LocalCluster> cluster;

  Index elements() const { return kLevels * lat * lon; }
  double bytes() const { return static_cast<double>(elements() * sizeof(double)); }

  void start(Index memory_mib);
  std::vector<pid_t> pids() const;
  // Prints what the work costs. Its reads and writes are for each of so many `cycles`.
  Cost time(const std::string& what, const std::function<void()>& work, int cycles = 1) const;
};

inline void require(bool right, const std::string& what) {
  if (!right) throw std::runtime_error(what + " gave a wrong answer");
}

inline std::uint64_t scramble(std::uint64_t number) {
  number = (number + 1) * 0x9e3779b97f4a7c15;
  number = (number ^ number >> 32) * 0xd6e8feb86659fd93;
  return number ^ number >> 32;
}

template <class T = double, int Rank>
Array<T, Rank> fresh(const std::string& name, const Domain<Rank>& domain) {
  tarn::remove(name);
  return create<T>(name, domain);
}

// The parts that have files of their own.
void smooth(const Bench& bench);
void rough(const Bench& bench);
void float32(const Bench& bench);
void many_blocks(const Bench& bench);

}  // namespace tarn::testing
