// Which of a node's programs may work, and for how much of the time.
//
// It depends only on what the programs tell every node and on their memory, so nodes come to the
// same order without asking each other. See docs/internals/node.md.
#pragma once

#include <string_view>
#include <vector>

#include "node/worker_protocol.hpp"

namespace tarn::node {

inline constexpr double kFewestAtOnce = 3;

struct Claim {
  ProgramId program{};
  std::string_view user;
  Demand demand;
  std::uint64_t need = 0;  // Of memory: what it wants if its load is heavy, or else what it has.
  std::optional<double> appetite;  // Its processor time in each second that it is not held.
  bool is_brief = false;           // Its load has not been heavy for long, so it may well end soon.
};

struct Grant {
  double pace = 1;    // As in SetAllowance. It is 0 while the program waits for memory.
  double weight = 1;  // For memory_shares().
  // The position of a program that it gives way to, for its class or for its memory.
  std::optional<std::size_t> behind;
  bool is_awaited = false;  // Others of its class wait for its memory.
};

// One for each claim. `memory_bytes` is for all of them, or 0 for no limit.
// Of the highest class, `at_once` programs work at a time on average.
std::vector<Grant> admit(const std::vector<Claim>& claims, std::uint64_t memory_bytes,
                         double at_once = kFewestAtOnce);

// Its next value, after a tick in which that part of the node's cores was wanted. More at once
// would only take busy cores from the node and from quick loops, but programs that mostly wait need
// more.
double next_at_once(double at_once, double busy, std::size_t programs);

}  // namespace tarn::node
