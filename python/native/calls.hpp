// Lets Python call the library without holding the GIL, and without ignoring Ctrl-C.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>

#include "native/binding/object.hpp"

namespace tarn::python {

// A C-contiguous Python buffer, which stays in place while this lives.
class Memory {
 public:
  Memory() = default;
  Memory(const Object& buffer, bool writable);

  std::span<std::byte> bytes() const { return bytes_; }

 private:
  std::shared_ptr<Py_buffer> view_;
  std::span<std::byte> bytes_;
};

enum class Effect : std::uint8_t { kReads, kWrites };

// Runs `work` on another thread, and throws what it throws. If a signal handler raises meanwhile,
// so does this, at once, and `work` goes on alone: so it must own all that it uses. It is destroyed
// with the GIL held. Later calls wait for abandoned work that writes, and settle it if its outcome
// is unknown, so writes stay in order.
void run(Effect effect, std::function<void()> work);

// For clearing up after Ctrl-C. It starts the work as a write that is abandoned at once.
void run_unawaited(std::function<void()> work);
bool is_handling_ctrl_c();
// At exit. It gives abandoned writes a moment to end.
void linger_for_abandoned();

// For work to call between its parts. Throws if it has been abandoned.
void stop_if_abandoned();

// Like run(), for work that returns a value.
template <class Work>
auto call(Effect effect, Work work) {
  const auto result = std::make_shared<std::optional<decltype(work())>>();
  run(effect, [result, work = std::move(work)]() mutable { result->emplace(work()); });
  return std::move(**result);
}

}  // namespace tarn::python
