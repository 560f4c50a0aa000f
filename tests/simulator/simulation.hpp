// One seeded run of the store under faults. docs/internals/simulator.md says what it checks.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "simulator/ledger.hpp"

namespace tarn::sim {

struct Report {
  std::optional<std::string> violation;  // It names the seed.
  std::uint64_t digest = 0;              // Of every request sent. Equal runs have equal digests.
  Probes probes;
};

enum class Trace : std::uint8_t { kNone, kOperations, kMessages };

// A trace goes to standard output. If the store crashes, the seed goes to standard error.
Report simulate(std::uint64_t seed, Trace trace = Trace::kNone);

}  // namespace tarn::sim
