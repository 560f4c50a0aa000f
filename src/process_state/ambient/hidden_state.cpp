#include "process_state/ambient/hidden_state.hpp"

#include <atomic>

#include "process_state/globals/heap.hpp"
#include "process_state/globals/start.hpp"

namespace tarn::ambient {
namespace {

constexpr std::size_t kCount = HiddenState{}.values.size();
constexpr auto kPosition = static_cast<std::size_t>(Hider::kStrtok);

constinit std::array<std::atomic<std::uint64_t>, kCount> own_values{};
constinit std::atomic<std::uint32_t> own_used = 0;
constinit std::atomic<const char*> own_cause = nullptr;

// Whether the other process has the same there, or else faults.
bool is_shared(globals::Address address) {
  if (!globals::heap::is_tracked(address))
    return globals::has_started() && find_range(globals::start().own_modules, address) != nullptr;
  const globals::heap::Lock lock;
  const globals::Zone zone = lock.arena().zone_of(address);
  return zone == globals::Zone::kBodies ? lock.arena().find(address).has_value()
                                        : zone != globals::Zone::kSystemInitialisers;
}

// A position may lie in a stack, or in a block that has stayed in its worker.
HiddenState checked(HiddenState state) {
  std::uint64_t& position = state.values[kPosition];
  if (position != 0 && !is_shared(position)) position = kLostPosition;
  return state;
}

}  // namespace

HiddenState HiddenState::capture() {
  HiddenState state{.used = own_used};
  for (std::size_t k = 0; k < kCount; ++k) state.values[k] = own_values[k];
  return checked(state);
}

void HiddenState::go_on_from(const HiddenState& left) {
  for (std::size_t k = 0; k < kCount; ++k) {
    if ((left.used >> k & 1) != 0) values[k] = left.values[k];
  }
  used |= left.used;
}

void HiddenState::adopt() const {
  const HiddenState state = checked(*this);
  for (std::size_t k = 0; k < kCount; ++k) own_values[k] = state.values[k];
  own_used = used;
}

void HiddenState::install() const {
  const HiddenState state = checked(*this);
  for (std::size_t k = 0; k < kCount; ++k) {
    if ((used >> k & 1) != 0) own_values[k] = state.values[k];
  }
}

std::uint64_t hidden_value(Hider hider) { return own_values[static_cast<std::size_t>(hider)]; }

void set_hidden_value(Hider hider, std::uint64_t value, bool by_body) {
  own_values[static_cast<std::size_t>(hider)] = value;
  if (by_body) own_used |= 1U << static_cast<unsigned>(hider);
}

void note_threads_cause(const char* cause) { own_cause = cause; }

const char* threads_cause() { return own_cause; }

}  // namespace tarn::ambient
