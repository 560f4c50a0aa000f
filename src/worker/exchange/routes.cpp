#include "worker/exchange/routes.hpp"

#include "placement/holding.hpp"

namespace tarn::exchange {
namespace {

// To queue a run costs as much as to sort some dozens of records again. But a run's header takes
// less room than the gaps of more singles than this.
constexpr std::size_t kLongestShortRun = 4;
constexpr std::size_t kFewestShortRuns = 64;

bool has_mostly_short_runs(RecordType type, const RecordSorter::Sorted& sorted) {
  const std::size_t count = std::ranges::count_if(sorted.runs, [&](const auto& run) {
    return run.second.size() <= kLongestShortRun * type.bytes();
  });
  return count >= std::max(kFewestShortRuns, sorted.runs.size() / 2);
}

}  // namespace

Routes::Routes(std::span<const placement::Transfer> routes,
               std::span<const placement::Handover> handovers) {
  for (const placement::Transfer& route : routes) shares_[route.block.fields()].push_back(route);
  for (placement::Handover handover : handovers) {
    std::vector<placement::Handover>& of_group = handovers_[handover.blocks.fields()];
    if (!of_group.empty()) handover.fraction += of_group.back().fraction;
    of_group.push_back(handover);
  }
}

Routes::Taker Routes::runner_of(const placement::BlockGroup& group, std::uint32_t block) const {
  const auto found = handovers_.find(group.fields());
  if (found == handovers_.end() || shares_.contains({group.slot, block, group.calls}))
    return {group.owner};
  const float lot = static_cast<float>(placement::mix(block + 1) >> 40) * 0x1p-24F;
  const auto taker =
      std::ranges::upper_bound(found->second, lot, {}, &placement::Handover::fraction);
  if (taker == found->second.end()) return {group.owner};
  return {taker->to, taker->fetches ? Access::kFetching : Access::kAtHome};
}

std::vector<NodeId> Routes::holders_of(const placement::BlockRef& block) const {
  std::vector<NodeId> holders;
  if (const auto found = shares_.find(block.fields()); found != shares_.end())
    for (const placement::Transfer& share : found->second)
      if (share.access == Access::kOnCopy) holders.push_back(share.to);
  return holders;
}

std::vector<std::pair<NodeId, Buffer>> Routes::deal(
    RecordType type, const RecordSorter::Sorted& sorted,
    absl::FunctionRef<Taker(std::uint32_t)> runner_for, double dither, const Packing& packing,
    std::optional<NodeId> self) const {
  const std::size_t record_bytes = type.bytes();
  const std::size_t most_single_bytes =
      has_mostly_short_runs(type, sorted) ? kLongestShortRun * record_bytes : 0;
  const bool is_planned = type.is_iteration() && !shares_.empty();

  struct Destination {
    BatchWriter::Size size;
    std::optional<BatchWriter> batch;
  };
  struct Portion {
    NodeId node;
    std::uint32_t block;
    Access access;
    Bytes records;
  };
  std::vector<Destination> destinations;  // By number.
  std::vector<Portion> parts;
  std::vector<std::pair<NodeId, std::uint32_t>> singles;  // With their place among the runs.
  const auto size_for = [&](NodeId node) -> BatchWriter::Size& {
    if (number(node) >= destinations.size()) destinations.resize(number(node) + 1);
    return destinations[number(node)].size;
  };
  const auto add = [&](const Portion& part) {
    if (part.records.empty()) return;
    size_for(part.node).add(part.records);
    parts.push_back(part);
  };
  most_single_bytes > 0 ? singles.reserve(sorted.runs.size()) : parts.reserve(sorted.runs.size());

  for (std::uint32_t place = 0; place < sorted.runs.size(); ++place) {
    const auto& [block, records] = sorted.runs[place];
    const std::size_t count = records.size() / record_bytes;
    std::size_t dealt = 0;
    const Taker runner = runner_for(block);
    const placement::BlockRef ref = type.block(block);
    if (const auto found = is_planned ? shares_.find(ref.fields()) : shares_.end();
        found != shares_.end()) {
      double due = dither;
      for (const placement::Transfer& share : found->second) {
        due += share.amount * static_cast<double>(count);
        const std::size_t end = std::min(static_cast<std::size_t>(due), count) * record_bytes;
        add({share.to, block, share.access, records.subspan(dealt, end - dealt)});
        dealt = end;
      }
    } else if (records.size() <= most_single_bytes && runner.access == Access::kAtHome) {
      size_for(singles.emplace_back(runner.node, place).first).add_singles(block, count);
      continue;
    }
    if (dealt < records.size()) add({runner.node, block, runner.access, records.subspan(dealt)});
  }

  const Packing plain(type.words());
  const auto batch_for = [&](NodeId node) -> BatchWriter& {
    Destination& to = destinations[number(node)];
    return to.batch ? *to.batch : to.batch.emplace(type, to.size, node == self ? plain : packing);
  };
  for (const Portion& part : parts) batch_for(part.node).add(part.block, part.access, part.records);
  for (const auto& [node, place] : singles)
    batch_for(node).add_singles(sorted.runs[place].first, sorted.runs[place].second);
  std::vector<std::pair<NodeId, Buffer>> batches;
  for (std::size_t node = 0; node < destinations.size(); ++node)
    if (destinations[node].batch)
      batches.emplace_back(static_cast<NodeId>(node), destinations[node].batch->finish());
  return batches;
}

}  // namespace tarn::exchange
