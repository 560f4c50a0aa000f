#include "store/catalog/lengths.hpp"

#include <algorithm>

namespace tarn::catalog {
namespace {

constexpr Duration kDeadline = std::chrono::seconds(1);
constexpr std::size_t kMaxKnown = 1 << 16;
constexpr std::size_t kMaxWaiting = 8192;

Status judge(const Lengths::Ends& written, const Result<ReadEnds::Reply>& reply) {
  if (!reply.ok()) {
    return fault(Code::kNoMajority, "cannot ask the catalog how long an array is: {}",
                 reply.status().message);
  }
  for (const auto& [array, end] : written) {
    const auto found = reply->ends.find(array);
    if (found == reply->ends.end() || end <= found->second.claimed) continue;
    return fault(Code::kDenied,
                 "the array is shorter than when it was opened, as the cluster was restored from "
                 "backups or a loss was accepted. Nothing was written; open it again");
  }
  return {};
}

}  // namespace

Lengths::Lengths(net::Transport& transport, const MapCache& cache)
    : router_(transport, cache.holders(), kDeadline) {}

void Lengths::check(Ends written, Then then) {
  std::erase_if(written, [this](const auto& item) {
    const auto found = known_.find(item.first);
    return new_ids_.contains(number(item.first)) ||
           (found != known_.end() && item.second <= found->second);
  });
  if (written.empty()) return then({});
  if (waiting_.size() >= kMaxWaiting)
    return then(fault(Code::kBusy, "too many writes are waiting for the catalog"));
  waiting_.emplace_back(std::move(written), std::move(then));
  ask_catalog();
}

void Lengths::note_leader(std::uint64_t era, const RangeSet& next_ids) {
  if (std::exchange(era_, era) != era) {
    new_ids_ = {};
    known_.clear();
  }
  new_ids_.add(next_ids);
}

void Lengths::ask_catalog() {
  if (waiting_.empty() || std::exchange(asking_, true)) return;
  ReadEnds request;
  for (const auto& [written, then] : waiting_) {
    for (const auto& [array, end] : written) request.arrays.insert(array);
  }
  router_.call(request, [this, arrays = request.arrays, questions = std::exchange(waiting_, {})](
                            const Result<ReadEnds::Reply>& reply) {
    if (reply.ok()) {
      note_leader(reply->era, {});
      if (known_.size() > kMaxKnown) known_.clear();
      for (const ArrayId array : arrays) {
        const auto found = reply->ends.find(array);
        known_[array] = found == reply->ends.end() ? UINT64_MAX : found->second.settled;
      }
    }
    for (const auto& [written, then] : questions) then(judge(written, reply));
    asking_ = false;
    ask_catalog();
  });
}

}  // namespace tarn::catalog
