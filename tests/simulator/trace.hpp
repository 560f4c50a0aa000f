// What a run prints: its trace, and its seed if it crashes.
#pragma once

#include <spdlog/spdlog.h>

#include <cstdint>
#include <memory>

#include "simulator/simulation.hpp"
#include "simworld/world.hpp"

namespace tarn::sim {

// While it lives, all that the store and the simulator log is stamped with simulated time.
class Tracer {
 public:
  Tracer(World& world, std::uint64_t seed, Trace trace);
  Tracer(const Tracer&) = delete;
  Tracer& operator=(const Tracer&) = delete;
  ~Tracer();

 private:
  std::shared_ptr<spdlog::logger> replaced_;
};

}  // namespace tarn::sim
