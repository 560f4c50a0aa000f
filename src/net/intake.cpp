#include "net/intake.hpp"

#include <algorithm>

namespace tarn::net {
namespace {

constexpr std::size_t kLeastBytes = std::size_t{8} << 20;
constexpr std::size_t kMostBytes = std::size_t{128} << 20;
constexpr std::size_t kMemoryPerByte = 16;

}  // namespace

Intake::Intake(std::uint64_t memory_bytes)
    : most_bytes_(memory_bytes == 0
                      ? kMostBytes
                      : std::clamp(memory_bytes / kMemoryPerByte, kLeastBytes, kMostBytes)) {}

Responder Intake::count(Link& link, std::size_t bytes, Responder respond) {
  bytes_ += bytes;
  if (bytes_ > most_bytes_ && link.stop_reading()) held_.push_back(link.weak_from_this());
  std::shared_ptr<void> counted(nullptr,
                                lifetime_.guard([this, bytes](void* /*none*/) { release(bytes); }));
  return
      [counted = std::move(counted), respond = std::move(respond)](Result<Payload> result) mutable {
        counted.reset();
        respond(std::move(result));
      };
}

// One link at a time while the node is nearly full, so that they take turns.
void Intake::release(std::size_t bytes) {
  bytes_ -= bytes;
  while (bytes_ <= most_bytes_ && !held_.empty()) {
    if (const auto link = held_.front().lock()) link->resume_reading();
    held_.pop_front();
    if (bytes_ > 0) return;
  }
}

}  // namespace tarn::net
