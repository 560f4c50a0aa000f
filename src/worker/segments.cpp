#include "worker/segments.hpp"

#include <xxhash.h>

#include "base/os/cpu_time.hpp"
#include "process_state/globals/globals.hpp"

namespace tarn::worker::segments {
namespace {

constexpr auto kBetweenLooks = std::chrono::milliseconds(250);
constexpr double kLeastPatienceNs = 2e9;  // Of processor time.
constexpr double kWaitsPerWork = 30;      // For a body that is stuck without using any.

// This worker's. No other launch runs beside a serial one.
std::atomic<Index> own_first = 0;
std::atomic<std::uint64_t> own_entry = 0;

// A body that lacks what an earlier iteration set up may never end. Giving up too soon costs only
// time.
struct Watchdog {
  std::atomic<Index> warm_iterations = 0;
  std::atomic<double> patience_ns = kLeastPatienceNs;
  // These belong to the loop's thread.
  Index progress = -1;
  double cpu_ns = 0;
  double age_ns = 0;
};

Status undivided() { return {Code::kNeedsSerial}; }

void watch(const std::weak_ptr<Launch>& weak, const std::shared_ptr<Watchdog>& dog) {
  const std::shared_ptr<Launch> launch = weak.lock();
  if (!launch || launch->is_over() || launch->is_idle()) return;
  const Index progress = dog->warm_iterations + launch->pieces()->started();
  const double cpu_ns = launch->host().idle_poll.working_cpu_ns();
  if (std::exchange(dog->progress, progress) != progress) {
    dog->cpu_ns = cpu_ns;
    dog->age_ns = launch->age_ns();
  } else if (std::max(cpu_ns - dog->cpu_ns, (launch->age_ns() - dog->age_ns) / kWaitsPerWork) >
             dog->patience_ns) {
    return launch->give_up(undivided());
  }
  launch->host().loop.after(kBetweenLooks, [weak, dog] { watch(weak, dog); });
}

std::uint64_t fingerprint(const Buffer& statics, const ambient::ThreadState& thread) {
  const Buffer encoded = wire::encode_flat(thread);
  return XXH3_64bits_withSeed(statics.data(), statics.size(),
                              XXH3_64bits(encoded.data(), encoded.size()));
}

}  // namespace

bool divide(const StartLaunch& message) {
  const auto* loop = std::get_if<LaunchedLoop>(&message.kind);
  return message.serial && loop != nullptr && !loop->lone_runner;
}

void warm_up(Launch& launch, ambient::Ambient& ambient, Index first,
             absl::FunctionRef<void(Index)> run) {
  own_first = first;
  if (first == 0) return;
  const auto dog = std::make_shared<Watchdog>();
  launch.host().loop.post([weak = launch.weak_from_this(), dog] { watch(weak, dog); });
  const double began_ns = os::process_cpu_ns();
  for (Index iteration = first - kWarmUpIterations; iteration < first; ++iteration) {
    run(iteration);
    ++dog->warm_iterations;
  }
  diagnostics::take_output();  // Another segment prints it.
  const double piece_ns = (os::process_cpu_ns() - began_ns) * kPieceIterations / kWarmUpIterations;
  dog->patience_ns = kLeastPatienceNs + 4 * piece_ns;
  const ambient::Left left = ambient.left_so_far();
  const Result<Buffer> statics = globals::written_so_far(left.places);
  if (!statics.ok()) return launch.give_up(undivided());
  own_entry = fingerprint(*statics, left.state);
}

void conclude(const Launch& launch, const ambient::Left& left, Outcome& outcome) {
  outcome.segments = {{own_first, own_entry, fingerprint(outcome.statics, left.state)}};
  if (launch.starts().main_homes_in(launch.pieces()->layout()).back() <= launch.host().self.node)
    return;
  outcome.statics = {};
  outcome.thread.reset();
}

bool join_up(std::vector<Segment> segments) {
  std::ranges::sort(segments, {}, &Segment::first);
  const auto is_torn = [](const Segment& one, const Segment& next) {
    return one.exit != next.entry;
  };
  return std::ranges::adjacent_find(segments, is_torn) == segments.end();
}

}  // namespace tarn::worker::segments
