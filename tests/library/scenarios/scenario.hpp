// What scenarios share. They are tests that use the library as a program does, on the cluster that
// TARN_CLUSTER names.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <netdb.h>

#include <bit>
#include <functional>
#include <memory>
#include <string>
#include <tarn/tarn.hpp>
#include <vector>

#include "support/process.hpp"
#include "support/scratch.hpp"

namespace tarn::scenario {

using ::testing::AllOf;
using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

// An array of zeros, in place of any other of that name.
template <class T, int Rank>
Array<T, Rank> fresh(const std::string& name, const Domain<Rank>& domain) {
  tarn::remove(name);
  return create<T>(name, domain);
}

// A line of small blocks, so that even a short one lies on every node.
inline Domain<1> spread(Index size, Index block = 16) {
  return Domain{size}.distributed(Distribution::block_cyclic, {block});
}

// The message of the Error or VariablesChanged that `action` throws, or "no error".
std::string error_from(const std::function<void()>& action);

// Runs `role(number)` in another copy of this program, on the same cluster.
using Role = void (*)(int number);
std::unique_ptr<testing::Process> start_program(Role role, int number = 0);
// Runs roles 0 to count - 1 at once, and expects them to pass their checks.
void in_programs(int count, Role role);
void in_threads(int count, const std::function<void(int)>& role);

// A thread is in no step, so its operations come from outside as another program's do.
inline void from_outside(const std::function<void()>& action) {
  in_threads(1, [&](int) { action(); });
}

// A counter for each of a worker's threads. It is the C library's, so unlike one of the program's
// it doesn't make a loop serial, and shows what the runtime does with a parallel one.
inline volatile int& unwatched() { return h_errno; }

inline std::uint64_t mix(std::uint64_t a, std::uint64_t b) {
  std::uint64_t x = (a ^ std::rotl(b, 29)) * 0xd6e8feb86659fd93 + b + 1;
  x = (x ^ x >> 31) * 0xa0761d6478bd642f;
  return x ^ x >> 33;
}

}  // namespace tarn::scenario
