// What the cases share. Each checks its answers, and throws if one is wrong.
#pragma once

#include <algorithm>
#include <filesystem>
#include <functional>
#include <string>
#include <tarn/tarn.hpp>
#include <vector>

namespace kernels {

using tarn::Domain;
using tarn::Index;
using Word = std::uint64_t;

enum class Size : std::uint8_t { kSmall, kLarge };

// Tarn's figure, and in the same unit that of a hand-written loop or the physical limit.
struct Figure {
  double tarn = 0;
  double limit = 0;
  double p99 = 0;  // For latencies.
};

struct Case {
  const char* name;
  const char* unit;
  const char* target;
  Figure (*run)(Size);
};

std::vector<Case> stencil_cases();
std::vector<Case> table_cases();
std::vector<Case> reshaping_cases();
std::vector<Case> latency_cases();

// What a program started by the case "start" does.
inline constexpr const char* kFirstLoopFlag = "--first-loop";
void run_first_loop();

int nodes();
// The cluster's own, so that it is on the same disk.
std::filesystem::path scratch_folder();

void require(bool is_right, const char* what);

double seconds_for(const std::function<void()>& action);
// The best of a few runs, or of one if it is slow.
double best_seconds_for(const std::function<void()>& action);
// Runs `action(k)` on a thread for each node at once, so that they share memory as nodes do.
void on_every_core(const std::function<void(int)>& action);
// Runs a step, and abandons it rather than wait for its save.
void unsaved(const std::function<void()>& closure);

// Millions a second a node.
inline double rate(Index count, double seconds) {
  return static_cast<double>(count) / seconds / nodes() / 1e6;
}

template <class T, int Rank>
tarn::Array<T, Rank> fresh(const std::string& name, const Domain<Rank>& domain) {
  tarn::remove("kernels/" + name);
  return tarn::create<T>("kernels/" + name, domain);
}

inline Word scrambled(Word bits) {
  bits = (bits ^ bits >> 32) * 0xd6e8feb86659fd93;
  bits = (bits ^ bits >> 32) * 0xd6e8feb86659fd93;
  return bits ^ bits >> 32;
}

// Hand-written loops are compiled for the widest vectors that the processor has.
template <class Loop>
struct Widest {
  template <int Bytes>
  static void run(const Loop& loop) {
    loop();
  }
};

// The seconds for `loop(k)` to run on every core.
template <class Loop>
double by_hand(const Loop& loop) {
  return best_seconds_for([&] {
    on_every_core([&](int k) {
      const auto mine = [&] { loop(k); };
      using Mine = decltype(mine);
      tarn::detail::Versions<Widest<Mine>, Mine&>::kAll[tarn::detail::vector_level()](mine);
    });
  });
}

// A vector for each core, of `value(core, position)`.
template <class T, class Value>
std::vector<std::vector<T>> shares_of(Index count, const Value& value) {
  std::vector<std::vector<T>> shares(nodes());
  on_every_core([&](int k) {
    shares[k].resize(count);
    for (Index position = 0; position < count; ++position) shares[k][position] = value(k, position);
  });
  return shares;
}

}  // namespace kernels
