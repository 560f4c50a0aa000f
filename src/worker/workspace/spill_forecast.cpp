#include "worker/workspace/spill_forecast.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <utility>

namespace tarn::workspace {
namespace {

constexpr double kEvidenceBytes = 32 << 20;  // Or a quarter of the room, if that is less.
// A loop need not write evenly, so one that is nearer to fitting than this is left to try.
constexpr double kFarTooLarge = 4;

std::string size_text(double bytes) {
  constexpr std::array kUnits = {"MiB", "GiB", "TiB", "PiB", "EiB"};
  std::size_t unit = 0;
  for (bytes /= 1 << 20; bytes >= 1024 && unit + 1 < kUnits.size(); ++unit) bytes /= 1024;
  return fmt::format("{:.1f} {}", bytes, kUnits.at(unit));
}

}  // namespace

std::optional<SpillForecast::Objection> SpillForecast::objection(std::uint64_t size,
                                                                 std::uint64_t room) {
  const std::lock_guard lock(mutex_);
  if (!loop_ || (has_sampled_ && !loop_->is_sampling())) return std::nullopt;
  const Sample now{loop_->progress(), static_cast<double>(size)};
  if (!first_) first_ = now;
  const auto free = static_cast<double>(room);
  const double grown = now.bytes - first_->bytes;
  if (grown < std::min(kEvidenceBytes, free / 4) || now.progress <= first_->progress)
    return std::nullopt;
  const double to_come = grown / (now.progress - first_->progress) * (1 - now.progress);
  const double array_bytes = loop_->array_bytes();
  const double needed = std::min(now.bytes + to_come, array_bytes / workers_);
  if (needed < kFarTooLarge * free) return std::nullopt;
  if (!std::exchange(has_sampled_, true)) {
    loop_->begin_sample();
    first_ = now;
    return std::nullopt;
  }
  return Objection{
      needed, fmt::format("Its arrays hold {}, and at the rate at which it writes them it needs "
                          "about {} of disk on "
                          "each of {} nodes, where one has {} free for it",
                          size_text(array_bytes), size_text(needed), workers_, size_text(free))};
}

bool SpillForecast::may_object(std::uint64_t room) {
  const std::lock_guard lock(mutex_);
  return loop_ && loop_->array_bytes() / workers_ >= kFarTooLarge * static_cast<double>(room);
}

void SpillForecast::end() {
  const std::lock_guard lock(mutex_);
  loop_.reset();
}

}  // namespace tarn::workspace
