#include "worker/execute/whereabouts.hpp"

#include "base/os/cpu_time.hpp"
#include "worker/launch/launch.hpp"

namespace tarn::worker {
namespace {

// A thread that has had little of a core is probably just waiting for one, or for data.
constexpr std::int64_t kLeastCpuNs = 500'000'000;
constexpr Duration kLongestWithoutCpu = std::chrono::seconds(60);

// The body writes it unawares. A torn value is not seen twice.
[[gnu::no_sanitize_thread]] Point4 peek(const volatile Index* index) {
  return {index[0], index[1], index[2], index[3]};
}

}  // namespace

std::optional<Whereabouts::Place> Whereabouts::look(const Launch& launch) const {
  if (launch_ != &launch) return std::nullopt;
  return Place{entries_, peek(index_.data()), iteration_};
}

std::optional<Overrun> Whereabouts::find_overrun(const Launch& launch, Time now) {
  const std::optional<Place> place = look(launch);
  if (!place || place->iteration == kNoIteration) return std::nullopt;
  if (std::exchange(seen_, place) != place) {
    seen_since_ = now;
    cpu_ns_then_.reset();
    return std::nullopt;
  }
  if (!cpu_ns_then_) cpu_ns_then_ = cpu_ns();
  const Duration lasted = now - seen_since_;
  // A tile waits for its blocks in place, and a false alarm would slow the rest of its stencil.
  const bool may_be_waiting = lasted < kLongestWithoutCpu || place->iteration == Overrun::kOfTile;
  const bool may_need_program = launch.is_serial() && launch.message().job.ambient.has_threads;
  if (cpu_ns() - *cpu_ns_then_ < kLeastCpuNs && may_be_waiting && !may_need_program)
    return std::nullopt;
  if (place->iteration != kAtOwnIndex) return Overrun{place->iteration, lasted.count()};
  return Overrun{launch.pieces()->layout().position_of(place->index), lasted.count()};
}

std::int64_t Whereabouts::cpu_ns() const {
  clockid_t clock{};
  pthread_getcpuclockid(thread_, &clock);
  return static_cast<std::int64_t>(os::cpu_ns(clock));
}

}  // namespace tarn::worker
