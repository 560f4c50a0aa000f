#include "worker/exchange/routes.hpp"

namespace tarn::exchange {

Routes::Routes(std::span<const placement::Transfer> routes) {
  for (const placement::Transfer& route : routes) shares_[route.block.fields()].push_back(route);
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
    absl::FunctionRef<NodeId(std::uint32_t)> home_of, double dither) const {
  struct Destination {
    std::size_t runs = 0;
    std::size_t bytes = 0;
    std::optional<BatchWriter> batch;
  };
  struct Part {
    NodeId node;
    std::uint32_t block;
    Access access;
    Bytes records;
  };
  std::vector<Destination> destinations;  // By number.
  std::vector<Part> parts;
  parts.reserve(sorted.runs.size());
  const auto add = [&](const Part& part) {
    if (part.records.empty()) return;
    if (number(part.node) >= destinations.size()) destinations.resize(number(part.node) + 1);
    ++destinations[number(part.node)].runs;
    destinations[number(part.node)].bytes += part.records.size();
    parts.push_back(part);
  };

  const bool is_planned = type.is_iteration() && !shares_.empty();
  for (const auto& [block, records] : sorted.runs) {
    std::size_t dealt = 0;
    const placement::BlockRef ref = type.block(block);
    if (const auto found = is_planned ? shares_.find(ref.fields()) : shares_.end();
        found != shares_.end()) {
      const std::size_t count = records.size() / type.bytes();
      double due = dither;
      for (const placement::Transfer& share : found->second) {
        due += share.amount * static_cast<double>(count);
        const std::size_t end = std::min(static_cast<std::size_t>(due), count) * type.bytes();
        add({share.to, block, share.access, records.subspan(dealt, end - dealt)});
        dealt = end;
      }
    }
    if (dealt < records.size())
      add({home_of(block), block, Access::kAtHome, records.subspan(dealt)});
  }

  for (const Part& part : parts) {
    Destination& to = destinations[number(part.node)];
    if (!to.batch) to.batch.emplace(type, BatchWriter::bytes_for(to.runs, to.bytes));
    to.batch->add(part.block, part.access, part.records);
  }
  std::vector<std::pair<NodeId, Buffer>> batches;
  for (std::size_t node = 0; node < destinations.size(); ++node)
    if (destinations[node].batch)
      batches.emplace_back(static_cast<NodeId>(node), destinations[node].batch->finish());
  return batches;
}

}  // namespace tarn::exchange
