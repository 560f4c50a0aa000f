#include "caller/loops/serial_kernels.hpp"

#include <fmt/format.h>

#include <cstdlib>
#include <string_view>

#include "process_state/globals/start.hpp"
#include "worker/partials.hpp"

namespace tarn::loops {

bool is_set(const char* variable) {
  const char* value = std::getenv(variable);
  return value != nullptr && *value != '\0' && std::string_view(value) != "0";
}

Status refuse_deferred(std::string_view why) {
  return fault(Code::kBodyFailed,
               "its body would have to run serially, which a deferred step doesn't allow: {}. Or "
               "else put the loop in an inner step that is not deferred",
               why);
}

// TARN_SERIAL runs every loop in order in the program. That shows whether a result depends on
// running in parallel, and spares a serial loop its one failed try: 0.35 to 0.37 s for a first
// loop, against 0.64 s. It is off because a parallel loop then takes 0.41 s, not 0.07 s. Set it to
// check a suspect result. See journal/scratch-space.md.
SerialKernels::SerialKernels() : has_all_(is_set("TARN_SERIAL")) {}

bool SerialKernels::has(const worker::CodeAddress& kernel) const {
  const std::lock_guard lock(mutex_);
  return has_all_ || reasons_.contains(kernel);
}

bool SerialKernels::has_all() const {
  const std::lock_guard lock(mutex_);
  return has_all_;
}

std::optional<std::string> SerialKernels::reason_for(const worker::CodeAddress& kernel) const {
  const std::lock_guard lock(mutex_);
  const auto found = reasons_.find(kernel);
  return found == reasons_.end() ? std::nullopt : std::optional(found->second);
}

void SerialKernels::add(const worker::CodeAddress& kernel, std::string why) {
  const std::lock_guard lock(mutex_);
  reasons_.try_emplace(kernel, std::move(why));
}

void SerialKernels::add_in_doubt(const worker::CodeAddress& kernel, std::string why) {
  const std::lock_guard lock(mutex_);
  if (reasons_.try_emplace(kernel, std::move(why)).second) in_doubt_[kernel];
}

void SerialKernels::settle(const worker::CodeAddress& kernel, bool is_serial) {
  const std::lock_guard lock(mutex_);
  if (in_doubt_.erase(kernel) > 0 && !is_serial) reasons_.erase(kernel);
}

bool SerialKernels::note_need(const worker::CodeAddress& kernel, Index iteration) {
  const std::lock_guard lock(mutex_);
  const auto found = in_doubt_.find(kernel);
  if (found != in_doubt_.end()) found->second = iteration;
  return found != in_doubt_.end();
}

std::optional<Index> SerialKernels::need_of(const worker::CodeAddress& kernel) const {
  const std::lock_guard lock(mutex_);
  const auto found = in_doubt_.find(kernel);
  return found != in_doubt_.end() ? found->second : std::nullopt;
}

void SerialKernels::add_all() {
  const std::lock_guard lock(mutex_);
  has_all_ = true;
}

void SerialKernels::add_for_replays(const worker::CodeAddress& kernel) {
  const std::lock_guard lock(mutex_);
  in_replays_.insert(kernel);
}

bool SerialKernels::replays_serially(const worker::CodeAddress& kernel) const {
  const std::lock_guard lock(mutex_);
  return in_replays_.contains(kernel);
}

SerialWay SerialKernels::way_for(const Operation& operation) const {
  const std::lock_guard lock(mutex_);
  // A worker has threads of its own in their place, which a body could hand work to.
  if (has_all_ || !globals::has_started() || globals::start().has_threads)
    return SerialWay::kInProgram;
  const auto* loop = std::get_if<Operation::Loop>(&operation.kind);
  const bool is_long = loop != nullptr && detail::Lattice{.count = loop->layout.extents}.size() >
                                              worker::kOrderedChunk;
  const SerialWay first = is_long && (!operation.is_serial || operation.is_replay)
                              ? SerialWay::kInSegments
                              : SerialWay::kOnOneWorker;
  const auto known = first_ways_.find(operation.job.kernel);
  return known == first_ways_.end() ? first : std::max(first, known->second);
}

void SerialKernels::rule_out(const worker::CodeAddress& kernel, SerialWay way) {
  const std::lock_guard lock(mutex_);
  SerialWay& first = first_ways_[kernel];
  first = std::max(first,
                   way == SerialWay::kInSegments ? SerialWay::kOnOneWorker : SerialWay::kInProgram);
}

void SerialKernels::announce(const Operation& operation, bool is_divided) {
  const std::lock_guard lock(mutex_);
  const auto reason = reasons_.find(operation.job.kernel);
  if (reason != reasons_.end() && announced_.emplace(operation.what, is_divided).second)
    fmt::print(stderr, "tarn: {} runs serially, on one thread{}: {}\n", operation.what,
               is_divided ? " of each node" : "", reason->second);
}

void SerialKernels::announce_this_time(const std::string& what, const std::string& why) {
  const std::lock_guard lock(mutex_);
  if (announced_.emplace(what + why, false).second)
    fmt::print(stderr, "tarn: {} runs serially, on one thread, this time: {}\n", what, why);
}

}  // namespace tarn::loops
