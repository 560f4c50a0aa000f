// Which of a node's programs may work, and for how much of the time.
//
// It depends only on what the programs tell every node and on their memory, so nodes come to the
// same order without asking each other. See docs/internals/sharing.md.
#pragma once

#include <string_view>
#include <vector>

#include "node/worker_protocol.hpp"

namespace tarn::node {

struct Claim {
  ProgramId program{};
  std::string_view user;
  Demand demand;
  std::uint64_t need = 0;  // Of memory: what it wants if its load is heavy, or else what it has.
};

// A quick loop on a crowded node takes long too, so a program may think its load heavy when it is
// not. To hold it back would keep it so. This tells by the processor time that its worker has had.
class Appetite {
 public:
  // At each tick, with all that the worker has used. Gives how much of that is new.
  double look(double used_s);
  // After that, with the mean of what look() gave for the loads that are said to be heavy.
  void judge(double mean_s, double tick_s, double pace);
  bool is_large() const;

 private:
  double used_s_ = 0;
  double new_s_ = 0;
  double excess_s_ = 0;
};

struct Grant {
  double pace = 1;    // As in SetAllowance. It is 0 while the program waits for memory.
  double weight = 1;  // For memory_shares().
  // The position of a program that it gives way to, for its class or for its memory.
  std::optional<std::size_t> behind;
  bool is_awaited = false;  // Others of its class wait for its memory.
};

// One for each claim. `memory_bytes` is for all of them, or 0 for no limit.
std::vector<Grant> admit(const std::vector<Claim>& claims, std::uint64_t memory_bytes);

}  // namespace tarn::node
